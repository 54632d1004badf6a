-- Three filters that say the same thing. Taken as independent, they pass a hundredth of what they
-- do, so the shipments look small enough to broadcast.
SELECT i.currency, count(*) AS invoices, sum(i.amount) AS billed
FROM shipments s
JOIN invoices i ON i.shipment_id = s.shipment_id
WHERE s.service = 'overnight' AND s.mode = 'air' AND s.priority = 1
GROUP BY i.currency
ORDER BY i.currency;
