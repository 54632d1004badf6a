-- A test for NULL above an outer join, on a column that is never NULL in its table, and inside an
-- OR that no single table can evaluate.
SELECT s.service, count(*) AS unbilled_or_disputed, sum(s.price) AS at_risk
FROM shipments s
LEFT JOIN invoices i ON i.shipment_id = s.shipment_id
LEFT JOIN claims k ON k.shipment_id = s.shipment_id
WHERE i.invoice_id IS NULL OR i.status = 'disputed' OR k.status = 'open'
GROUP BY s.service
ORDER BY s.service;
