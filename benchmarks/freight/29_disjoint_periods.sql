-- Each filter keeps a fair share of its table, but the periods barely overlap. Only the invoices
-- of the last days of June find a shipment.
SELECT c.segment, count(*) AS invoices, sum(i.amount) AS billed
FROM shipments s
JOIN invoices i ON i.shipment_id = s.shipment_id
JOIN customers c ON c.customer_id = s.customer_id
WHERE s.booked_on < DATE '2024-07-01' AND i.issued_on >= DATE '2024-07-01'
GROUP BY c.segment
ORDER BY c.segment;
