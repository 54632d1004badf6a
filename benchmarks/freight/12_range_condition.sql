-- The dates pick exactly one rate for each shipment, of up to 24 with its key. No statistics
-- describe a comparison between two tables.
SELECT l.kind, count(*) AS shipments, sum(r.price_per_kg * s.weight_kg) AS at_list_price
FROM shipments s
JOIN rates r ON r.lane_id = s.lane_id AND s.booked_on BETWEEN r.valid_from AND r.valid_to
JOIN lanes l ON l.lane_id = s.lane_id
GROUP BY l.kind
ORDER BY l.kind;
