-- The period lies in both branches of a union.
SELECT d.year, u.plan, count(*) AS plays
FROM (SELECT * FROM plays UNION ALL SELECT * FROM old_plays) p
JOIN days d ON d.day_id = p.day_id
JOIN users u ON u.user_id = p.user_id
WHERE d.month = 12 AND u.born < 1960
GROUP BY d.year, u.plan;
