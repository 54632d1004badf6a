-- The stars are one artist in 200, and have most of the plays. The venues are few too.
SELECT u.born, count(*) AS plays
FROM plays p
JOIN tracks t ON t.track_id = p.track_id
JOIN albums a ON a.album_id = t.album_id
JOIN artists r ON r.artist_id = a.artist_id
JOIN users u ON u.user_id = p.user_id
WHERE r.is_star AND u.plan = 'venue'
GROUP BY u.born;
