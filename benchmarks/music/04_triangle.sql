-- A cycle of one table with itself.
SELECT count(*) AS triangles
FROM friends a
JOIN friends b ON b.user_id = a.friend_id
JOIN friends c ON c.user_id = b.friend_id AND c.friend_id = a.user_id
JOIN users u ON u.user_id = a.user_id
WHERE u.born = 1984;
