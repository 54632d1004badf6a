-- Many to many, through a bridge whose first family has half of its rows.
SELECT g.genre_id, count(*) AS plays
FROM plays p
JOIN track_genres b ON b.track_id = p.track_id
JOIN genres g ON g.genre_id = b.genre_id
JOIN days d ON d.day_id = p.day_id
WHERE g.family = 'family 0' AND d.weekday = 7
GROUP BY g.genre_id;
