-- Plays of an artist whom the listener follows. Either way round the loop starts with a fan-out.
SELECT p.device, count(*) AS plays
FROM follows f
JOIN plays p ON p.user_id = f.user_id
JOIN tracks t ON t.track_id = p.track_id
JOIN albums a ON a.album_id = t.album_id AND a.artist_id = f.artist_id
WHERE a.released < 1990
GROUP BY p.device;
