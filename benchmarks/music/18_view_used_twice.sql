-- An aggregate of a join is compared with itself a year on.
WITH monthly AS (
  SELECT t.album_id, d.year, d.month, count(*) AS plays
  FROM plays p JOIN days d ON d.day_id = p.day_id JOIN tracks t ON t.track_id = p.track_id
  GROUP BY t.album_id, d.year, d.month)
SELECT a.month, count(*) AS risen
FROM monthly a
JOIN monthly b ON b.album_id = a.album_id AND b.month = a.month AND b.year = a.year + 1
WHERE b.plays > 2 * a.plays
GROUP BY a.month;
