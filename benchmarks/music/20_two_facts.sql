-- Two large tables share a user and a track, and nothing else.
SELECT p.device, count(*) AS again
FROM plays p
JOIN old_plays o ON o.user_id = p.user_id AND o.track_id = p.track_id
JOIN users u ON u.user_id = p.user_id
WHERE u.plan = 'paid'
GROUP BY p.device;
