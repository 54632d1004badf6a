-- The totals of two facts meet on a ragged text, and neither side is dropped.
SELECT s.sku IS NULL AS never_seen, b.sku IS NULL AS never_sold, count(*) AS products, sum(s.visits) AS visits, sum(b.units) AS units
FROM (SELECT g.sku, count(*) AS visits FROM visits v JOIN pages g ON g.path = v.path WHERE g.sku IS NOT NULL GROUP BY g.sku) s
FULL JOIN (SELECT sku, sum(quantity) AS units FROM order_lines GROUP BY sku) b ON b.sku = s.sku
GROUP BY 1, 2;
