-- The freight join of this name, on keys that lie in no order. Multiplying modulo a prime above all
-- ids scatters them and keeps them distinct, so the answer is the same.
SELECT s.service, count(*) AS invoices, sum(i.amount) AS billed
FROM customers c
JOIN shipments s ON s.customer_id = c.customer_id
JOIN invoices i ON i.shipment_id * 123456791 % 68719476731 = s.shipment_id * 123456791 % 68719476731
WHERE c.segment = 'enterprise'
GROUP BY s.service;
