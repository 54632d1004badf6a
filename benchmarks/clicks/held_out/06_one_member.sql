-- A rare value is looked for in a column without order.
SELECT clicked_at, event, url, referrer, user_agent
FROM clicks
WHERE member_id BETWEEN 30000 AND 30030
ORDER BY click_id;
