-- The filter on a rank keeps three rows a customer, not a share of the shipments, and one window
-- partition is a third of the table.
SELECT c.event, count(*) AS scans, sum(ranked.price) AS revenue
FROM (
  SELECT shipment_id, price,
         row_number() OVER (PARTITION BY customer_id ORDER BY price DESC, shipment_id) AS place
  FROM shipments
) ranked
JOIN scans c ON c.shipment_id = ranked.shipment_id
WHERE ranked.place <= 3
GROUP BY c.event
ORDER BY c.event;
