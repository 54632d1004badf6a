-- The build side is a union of three kinds of thing.
SELECT p.device, count(*) AS plays
FROM plays p
JOIN (SELECT owner_id AS user_id FROM playlists WHERE is_public
      UNION SELECT referrer_id FROM users WHERE born = 1999
      UNION SELECT user_id FROM follows WHERE artist_id = 300) k ON k.user_id = p.user_id
GROUP BY p.device;
