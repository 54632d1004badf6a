-- Two large tables meet on a depot and a random 64-bit id.
SELECT l.depot_id, sum(l.quantity * (l.price - s.unit_cost)) AS margin, count(*) FILTER (WHERE s.on_hand < l.quantity) AS short
FROM order_lines l
JOIN stock s ON s.depot_id = l.depot_id AND s.product_id = l.product_id
GROUP BY l.depot_id;
