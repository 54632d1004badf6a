-- The same answer with no hot key: the shipments and invoices meet by their own key first, and are
-- summed for each customer before they meet the customers.
SELECT b.service, CAST(sum(b.invoices) AS BIGINT) AS invoices, sum(b.billed) AS billed
FROM (
  SELECT s.customer_id, s.service, count(*) AS invoices, sum(i.amount) AS billed
  FROM shipments s
  JOIN invoices i ON i.shipment_id = s.shipment_id
  WHERE i.shipment_id IS NOT NULL
  GROUP BY s.customer_id, s.service
) b
JOIN customers c ON c.customer_id = b.customer_id
WHERE c.segment = 'enterprise'
GROUP BY b.service;
