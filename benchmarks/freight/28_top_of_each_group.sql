-- The filter on a rank keeps three rows a customer, not a share of the shipments, and one window
-- partition is a third of the table.
SELECT c.event, count(*) AS scans, sum(top.price) AS revenue
FROM (
  SELECT shipment_id, price,
         row_number() OVER (PARTITION BY customer_id ORDER BY price DESC, shipment_id) AS place
  FROM shipments
) top
JOIN scans c ON c.shipment_id = top.shipment_id
WHERE top.place <= 3
GROUP BY c.event
ORDER BY c.event;
