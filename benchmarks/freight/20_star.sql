-- Five dimensions. Hubs, trunk lanes and the own fleet are few and keep much of the traffic, and
-- retail customers are most and keep little, so the best order is the reverse of the expected.
SELECT d.region, count(*) AS shipments, sum(s.price) AS revenue
FROM shipments s
JOIN depots o ON o.depot_id = s.origin_depot_id
JOIN lanes l ON l.lane_id = s.lane_id
JOIN carriers r ON r.carrier_id = s.carrier_id
JOIN customers c ON c.customer_id = s.customer_id
JOIN depots d ON d.depot_id = s.destination_depot_id
WHERE o.kind = 'hub' AND l.kind = 'trunk' AND r.is_own_fleet AND c.segment = 'retail'
GROUP BY d.region
ORDER BY d.region;
