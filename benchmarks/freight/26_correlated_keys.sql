-- The shipment decides the customer, so the second equality removes nothing. Taken as independent,
-- it shrinks the estimate by the number of customers.
SELECT p.method, count(*) AS payments, sum(s.weight_kg) AS kg
FROM shipments s
JOIN invoices i ON i.shipment_id = s.shipment_id AND i.customer_id = s.customer_id
JOIN payments p ON p.invoice_id = i.invoice_id
GROUP BY p.method
ORDER BY p.method;
