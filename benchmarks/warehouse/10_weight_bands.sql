-- A small table of bands is found by a word and a range.
SELECT p.shop_id, sum(b.fee) AS postage, count(*) AS parcels
FROM parcels p
JOIN postage b ON b.carrier = p.carrier AND p.grams >= b.from_grams AND p.grams < b.to_grams
GROUP BY p.shop_id;
