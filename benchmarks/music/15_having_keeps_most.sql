-- A filter on groups that, for once, drops next to nothing.
SELECT a.released, sum(n.plays) AS plays
FROM (SELECT track_id, count(*) AS plays FROM old_plays GROUP BY track_id HAVING sum(heard) > 5) n
JOIN tracks t ON t.track_id = n.track_id
JOIN albums a ON a.album_id = t.album_id
JOIN artists r ON r.artist_id = a.artist_id
WHERE r.label_id = 77
GROUP BY a.released;
