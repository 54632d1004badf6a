-- A null-aware anti join below an ordinary one.
SELECT c.country, count(*) AS users
FROM users u
JOIN cities c ON c.city_id = u.city_id
WHERE u.user_id NOT IN (SELECT referrer_id FROM users WHERE referrer_id IS NOT NULL)
  AND u.user_id IN (SELECT user_id FROM plays WHERE day_id > 27380)
GROUP BY c.country;
