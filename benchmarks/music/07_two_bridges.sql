-- Two relations of many to many meet on a key that is unique in neither.
SELECT g.family, count(*) AS entries
FROM entries e
JOIN track_genres b ON b.track_id = e.track_id
JOIN genres g ON g.genre_id = b.genre_id
JOIN playlists l ON l.playlist_id = e.playlist_id
JOIN users u ON u.user_id = l.owner_id
WHERE l.is_public AND u.plan <> 'free'
GROUP BY g.family;
