-- A dimension with a history is found by a ragged text and a span of time.
SELECT o.channel, sum(l.quantity * (r.price - l.price)) AS discount
FROM order_lines l
JOIN orders o ON o.order_id = l.order_id
JOIN prices r ON r.sku = l.sku AND o.placed_at >= r.valid_from AND o.placed_at < r.valid_to
GROUP BY o.channel;
