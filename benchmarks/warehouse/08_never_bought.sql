-- An anti join on a UUID that is often NULL, and then many groups on another.
SELECT c.tier, count(DISTINCT v.session_id) AS sessions
FROM visits v
JOIN customers c ON c.customer_id = v.customer_id
WHERE NOT EXISTS (SELECT 1 FROM orders o WHERE o.customer_id = c.customer_id AND o.placed_at >= TIMESTAMP '2026-07-01')
GROUP BY c.tier;
