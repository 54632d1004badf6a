-- Six tables in a row with a filter at each end. The errors of the estimates multiply along it,
-- and the end that looks the more selective is the less.
SELECT v.kind, count(*) AS pickups, sum(p.amount) AS paid
FROM payments p
JOIN invoices i ON i.invoice_id = p.invoice_id
JOIN shipments s ON s.shipment_id = i.shipment_id
JOIN scans c ON c.shipment_id = s.shipment_id
JOIN vehicles v ON v.vehicle_id = c.vehicle_id
JOIN carriers r ON r.carrier_id = v.carrier_id
WHERE p.method = 'direct debit' AND i.status = 'disputed' AND r.is_own_fleet
GROUP BY v.kind
ORDER BY v.kind;
