-- An anti join on a pair of integers, between a fact's parent and a dimension.
SELECT s.name, count(*) AS lines, sum(l.price) AS prices
FROM order_lines l
JOIN orders o ON o.order_id = l.order_id
JOIN shops s ON s.shop_id = o.shop_id
WHERE NOT EXISTS (SELECT 1 FROM stock k WHERE k.depot_id = l.depot_id AND k.product_id = l.product_id AND k.on_hand > 0)
GROUP BY s.name;
