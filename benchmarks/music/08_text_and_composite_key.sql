-- A key of two texts, which come from different tables.
SELECT y.country, count(*) AS plays, sum(y.rate) AS owed
FROM plays p
JOIN tracks t ON t.track_id = p.track_id
JOIN royalties y ON y.isrc = t.isrc AND y.country = p.country
WHERE p.heard > 200
GROUP BY y.country;
