-- A window over each session gives the steps from one event to the next.
SELECT event, next_event, count(*) AS steps
FROM (
  SELECT event, lead(event) OVER (PARTITION BY session_id ORDER BY click_id) AS next_event
  FROM clicks
  WHERE clicked_on >= DATE '2026-05-01'
) steps
GROUP BY event, next_event;
