-- An outer join of a fact with another fact's totals, on a UUID.
SELECT o.status, count(*) AS orders, count(p.checkout_id) AS paid, sum(o.total - coalesce(p.amount, 0)) AS owed
FROM orders o
LEFT JOIN (SELECT checkout_id, sum(amount) AS amount FROM payments WHERE accepted GROUP BY checkout_id) p
    ON p.checkout_id = o.checkout_id
GROUP BY o.status;
