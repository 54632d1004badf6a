-- Millions of long texts are grouped, of which a few have most rows.
SELECT url, count(*) AS clicks, sum(dwell_seconds) AS dwell_seconds
FROM clicks
GROUP BY url
ORDER BY clicks DESC, url
LIMIT 20;
