-- Three anti joins, written with the least selective first.
SELECT t.is_explicit, count(*) AS tracks
FROM tracks t
WHERE NOT EXISTS (SELECT 1 FROM tickets k WHERE k.isrc = t.isrc)
  AND NOT EXISTS (SELECT 1 FROM plays p WHERE p.track_id = t.track_id)
  AND NOT EXISTS (SELECT 1 FROM entries e WHERE e.track_id = t.track_id)
GROUP BY t.is_explicit;
