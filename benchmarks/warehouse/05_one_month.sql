-- A month of one fact, late rows included, is followed through a pair of keys and a text.
SELECT s.country, count(DISTINCT p.tracking_no) AS parcels, count(*) AS delays
FROM orders o
JOIN shops s ON s.shop_id = o.shop_id
JOIN parcels p ON p.shop_id = o.shop_id AND p.receipt_no = o.receipt_no
JOIN tracking_events e ON e.tracking_no = p.tracking_no
WHERE o.placed_at >= TIMESTAMP '2026-03-01' AND o.placed_at < TIMESTAMP '2026-04-01' AND e.event = 'delayed'
GROUP BY s.country;
