-- Many groups on a UUID and a text, of which few are returned.
SELECT c.email, sum(l.quantity * l.price) AS spent, count(*) AS lines
FROM orders o
JOIN order_lines l ON l.order_id = o.order_id
JOIN customers c ON c.customer_id = o.customer_id
GROUP BY c.customer_id, c.email
ORDER BY spent DESC, c.email
LIMIT 100;
