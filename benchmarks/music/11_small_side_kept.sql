-- A small table is kept whole against the largest.
SELECT r.label_id, count(p.play_id) AS plays
FROM artists r
LEFT JOIN albums a ON a.artist_id = r.artist_id
LEFT JOIN tracks t ON t.album_id = a.album_id
LEFT JOIN plays p ON p.track_id = t.track_id
WHERE r.city_id BETWEEN 700 AND 720
GROUP BY r.label_id;
