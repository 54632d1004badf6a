-- One customer, chosen by name, is expected to have the average number of shipments. This one has
-- a third of them all.
SELECT k.event, count(*) AS scans, sum(s.weight_kg) AS kg
FROM customers c
JOIN shipments s ON s.customer_id = c.customer_id
JOIN scans k ON k.shipment_id = s.shipment_id
WHERE c.name = 'Everything Online'
GROUP BY k.event
ORDER BY k.event;
