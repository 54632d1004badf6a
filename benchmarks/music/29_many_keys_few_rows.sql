-- Half of the tracks, and a twentieth of the plays.
SELECT u.plan, count(*) AS plays, max(t.title) AS title
FROM plays p
JOIN tracks t ON t.track_id = p.track_id
JOIN users u ON u.user_id = p.user_id
WHERE t.isrc > 'QZ0030000000'
GROUP BY u.plan;
