-- A window over each customer's orders, and then a join on the same UUID.
SELECT c.country, count(*) AS repeats, sum(o.total - o.previous) AS growth
FROM (
    SELECT customer_id, total, lag(total) OVER (PARTITION BY customer_id ORDER BY placed_at, order_id) AS previous
    FROM orders
    WHERE customer_id IS NOT NULL
) o
JOIN customers c ON c.customer_id = o.customer_id
WHERE o.previous IS NOT NULL
GROUP BY c.country;
