-- The filter keeps twenty customers of thousands, and with them half of the shipments.
-- No statistics of either table show that.
SELECT s.service, count(*) AS invoices, sum(i.amount) AS billed
FROM customers c
JOIN shipments s ON s.customer_id = c.customer_id
JOIN invoices i ON i.shipment_id = s.shipment_id
WHERE c.segment = 'enterprise'
GROUP BY s.service
ORDER BY s.service;
