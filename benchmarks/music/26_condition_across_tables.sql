-- No table can be filtered alone.
SELECT u.plan, count(*) AS plays
FROM plays p
JOIN users u ON u.user_id = p.user_id
JOIN tracks t ON t.track_id = p.track_id
JOIN albums a ON a.album_id = t.album_id
WHERE a.released = u.born + 17 AND p.heard > t.seconds
GROUP BY u.plan;
