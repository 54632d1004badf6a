-- The small side is the one that is preserved, and one of its rows has a third of the other side
-- as matches, of which it needs only one.
SELECT c.country, count(*) AS customers
FROM customers c
WHERE EXISTS (SELECT 1 FROM shipments s WHERE s.customer_id = c.customer_id AND s.mode = 'road')
GROUP BY c.country
ORDER BY c.country;
