-- Few groups, and several measures with conditions.
SELECT clicked_on, count(*) AS clicks, count(*) FILTER (WHERE status >= 400) AS errors, sum(revenue) AS revenue,
       avg(load_ms) AS load_ms
FROM clicks
WHERE NOT is_robot
GROUP BY clicked_on;
