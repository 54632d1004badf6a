-- A dashboard's query, which can skip most of the table by time.
SELECT date_trunc('hour', clicked_at) AS hour_began, count(*) AS clicks, count(DISTINCT session_id) AS sessions
FROM clicks
WHERE site_id = 3 AND clicked_on BETWEEN DATE '2026-04-06' AND DATE '2026-04-12'
GROUP BY date_trunc('hour', clicked_at);
