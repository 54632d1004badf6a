-- The key is NULL throughout the table's first three fifths, and never after.
SELECT k.kind, extract(year FROM s.arrived_on) AS arrival_year, count(*) AS stays, sum(s.price) AS revenue
FROM stays s
LEFT JOIN cards k ON k.card_id = s.card_id
GROUP BY k.kind, extract(year FROM s.arrived_on);
