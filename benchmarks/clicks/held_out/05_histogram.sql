-- The groups are computed from numbers.
SELECT load_ms / 500 AS half_seconds, CASE WHEN screen_width * screen_height > 1000000 THEN 'large' ELSE 'small' END AS screen,
       count(*) AS clicks, sum(page_bytes) AS bytes, sum(scrolled_percent) AS scrolled
FROM clicks
WHERE status IN (200, 304)
GROUP BY 1, 2;
