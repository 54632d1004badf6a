-- Only the join above the window says which partitions matter.
SELECT u.born, count(*) AS users, sum(w.heard) AS heard
FROM (SELECT user_id, heard, row_number() OVER (PARTITION BY user_id ORDER BY play_id) AS nth
      FROM old_plays) w
JOIN users u ON u.user_id = w.user_id
WHERE w.nth = 1 AND u.city_id = 12
GROUP BY u.born;
