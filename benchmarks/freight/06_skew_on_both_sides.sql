-- The customers with the most shipments also have the most contracts, so a join that looks like
-- one to one yields fifteen rows a shipment, most of them for one key.
SELECT k.kind, count(*) AS pairs, sum(s.price * k.discount_percent) AS cents_off
FROM shipments s
JOIN contracts k ON k.customer_id = s.customer_id
GROUP BY k.kind
ORDER BY k.kind;
