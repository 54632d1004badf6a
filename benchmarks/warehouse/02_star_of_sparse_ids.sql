-- A fact meets its parent on a rising id, and two dimensions on a random id and a UUID.
SELECT c.country, p.category, sum(l.quantity * l.price) AS revenue, count(*) AS lines
FROM order_lines l
JOIN orders o ON o.order_id = l.order_id
JOIN products p ON p.product_id = l.product_id
JOIN customers c ON c.customer_id = o.customer_id
WHERE o.status <> 'cancelled' AND c.tier IN ('loyal', 'business')
GROUP BY c.country, p.category;
