-- Each row is compared with the average of its group.
SELECT count(*) AS plays
FROM old_plays p
JOIN tracks t ON t.track_id = p.track_id
WHERE t.is_explicit AND t.seconds < 80
  AND p.heard > (SELECT avg(q.heard) FROM plays q WHERE q.track_id = t.track_id);
