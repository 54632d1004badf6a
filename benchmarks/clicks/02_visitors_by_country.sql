-- A distinct count for each of some skewed groups.
SELECT country, device, count(DISTINCT visitor_id) AS visitors
FROM clicks
GROUP BY country, device;
