-- Three outer joins, of which the first finds a match for one row in ten.
SELECT c.country, count(*) AS users, count(l.playlist_id) AS playlists
FROM users u
LEFT JOIN users r ON r.user_id = u.referrer_id
LEFT JOIN cities c ON c.city_id = r.city_id
LEFT JOIN playlists l ON l.owner_id = u.user_id AND l.is_public
GROUP BY c.country;
