-- Two aggregates and a filtered table meet on one key.
SELECT u.born, sum(p.plays) AS plays, sum(f.artists) AS artists
FROM (SELECT user_id, count(*) AS plays FROM plays GROUP BY user_id) p
JOIN (SELECT user_id, count(*) AS artists FROM follows GROUP BY user_id) f ON f.user_id = p.user_id
JOIN users u ON u.user_id = p.user_id
WHERE u.city_id = 40
GROUP BY u.born;
