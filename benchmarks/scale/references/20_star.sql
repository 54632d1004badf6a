-- The same answer with no hot key: the shipments are summed for each customer before they meet the
-- customers.
SELECT b.region, CAST(sum(b.shipments) AS BIGINT) AS shipments, sum(b.revenue) AS revenue
FROM (
  SELECT s.customer_id, d.region, count(*) AS shipments, sum(s.price) AS revenue
  FROM shipments s
  JOIN depots o ON o.depot_id = s.origin_depot_id
  JOIN lanes l ON l.lane_id = s.lane_id
  JOIN carriers r ON r.carrier_id = s.carrier_id
  JOIN depots d ON d.depot_id = s.destination_depot_id
  WHERE o.kind = 'hub' AND l.kind = 'trunk' AND r.is_own_fleet
  GROUP BY s.customer_id, d.region
) b
JOIN customers c ON c.customer_id = b.customer_id
WHERE c.segment = 'retail'
GROUP BY b.region;
