-- A year is one day in 150 of the calendar, and half of the plays.
SELECT d.month, u.plan, count(*) AS plays, sum(t.seconds) AS seconds
FROM plays p
JOIN days d ON d.day_id = p.day_id
JOIN users u ON u.user_id = p.user_id
JOIN tracks t ON t.track_id = p.track_id
WHERE d.year = 2024
GROUP BY d.month, u.plan;
