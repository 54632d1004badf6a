-- Each semi join holds the next.
SELECT u.plan, count(*) AS users
FROM users u
WHERE u.user_id IN (
  SELECT p.user_id FROM plays p WHERE p.track_id IN (
    SELECT e.track_id FROM entries e WHERE e.playlist_id IN (
      SELECT l.playlist_id FROM playlists l WHERE l.is_public AND l.owner_id < 2000000)))
GROUP BY u.plan;
