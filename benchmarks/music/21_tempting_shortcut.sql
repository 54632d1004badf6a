-- Joining the two small tables first, on their city, multiplies them.
SELECT r.label_id, count(*) AS local_fans
FROM users u
JOIN artists r ON r.city_id = u.city_id
JOIN follows f ON f.user_id = u.user_id AND f.artist_id = r.artist_id
WHERE u.born > 2000 AND r.label_id < 10
GROUP BY r.label_id;
