-- Two arms of three and four tables, each filtered only at its tip.
SELECT k.zone, count(*) AS plays, sum(p.heard) AS heard
FROM plays p
JOIN users u ON u.user_id = p.user_id
JOIN cities c ON c.city_id = u.city_id
JOIN countries k ON k.country = c.country
JOIN tracks t ON t.track_id = p.track_id
JOIN albums a ON a.album_id = t.album_id
JOIN artists r ON r.artist_id = a.artist_id
JOIN labels l ON l.label_id = r.label_id
WHERE l.is_major AND k.zone IN ('zone 2', 'zone 3')
GROUP BY k.zone;
