-- Few rows grow at every step.
SELECT count(*) AS paths, count(DISTINCT f.artist_id) AS artists
FROM users u
JOIN friends a ON a.user_id = u.user_id
JOIN friends b ON b.user_id = a.friend_id
JOIN follows f ON f.user_id = b.friend_id
WHERE u.email LIKE 'listener.77%';
