-- The group is cut out of a text that is often NULL.
SELECT split_part(referrer, '/', 3) AS host, count(*) AS clicks, sum(revenue) AS revenue
FROM clicks
WHERE referrer IS NOT NULL
GROUP BY split_part(referrer, '/', 3)
ORDER BY clicks DESC, host
LIMIT 30;
