-- Two mark joins.
SELECT u.plan, count(*) AS users
FROM users u
WHERE u.born < 1955
  AND (EXISTS (SELECT 1 FROM plays p WHERE p.user_id = u.user_id AND p.device = 'watch')
    OR EXISTS (SELECT 1 FROM follows f WHERE f.user_id = u.user_id AND f.artist_id < 3))
GROUP BY u.plan;
