-- A semi join of two facts on an optional UUID and the day of a timestamp.
SELECT o.channel, count(*) AS orders, sum(o.total) AS total
FROM orders o
WHERE EXISTS (SELECT 1 FROM visits v WHERE v.customer_id = o.customer_id AND CAST(v.seen_at AS date) = CAST(o.placed_at AS date))
GROUP BY o.channel;
