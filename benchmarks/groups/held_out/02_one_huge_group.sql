-- Three rows in ten have a NULL key, and the others are nearly alone.
SELECT order_id, sum(reading) AS total, count(*) AS messages
FROM messages
GROUP BY order_id
ORDER BY total DESC, order_id
LIMIT 30;
