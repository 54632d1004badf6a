-- A hundred rows, known only at the end of an aggregate, choose from two large tables.
SELECT b.genre_id, count(*) AS entries
FROM (SELECT track_id FROM old_plays GROUP BY track_id ORDER BY count(*) DESC, track_id LIMIT 100) top
JOIN entries e ON e.track_id = top.track_id
JOIN track_genres b ON b.track_id = top.track_id
GROUP BY b.genre_id;
