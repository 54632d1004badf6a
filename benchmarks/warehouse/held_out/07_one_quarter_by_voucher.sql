-- A quarter of one fact leads through a UUID and a sparse id to a random id.
SELECT p.category, sum(l.quantity) AS units, sum(l.quantity * p.list_price) AS listed
FROM payments y
JOIN orders o ON o.checkout_id = y.checkout_id
JOIN order_lines l ON l.order_id = o.order_id
JOIN products p ON p.product_id = l.product_id
WHERE y.method IN ('voucher', 'invoice') AND y.paid_at >= TIMESTAMP '2025-10-01' AND y.paid_at < TIMESTAMP '2026-01-01'
GROUP BY p.category;
