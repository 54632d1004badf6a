-- No statistics describe the key, and its rows are wide.
SELECT k.topic, c.country, count(*) AS tickets, max(k.body) AS last
FROM tickets k
JOIN users u ON u.email = lower(k.sender)
JOIN cities c ON c.city_id = u.city_id
WHERE c.people > 100000
GROUP BY k.topic, c.country;
