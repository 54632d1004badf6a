-- Every column of a few rows.
SELECT *
FROM clicks
WHERE status = 503
ORDER BY load_ms DESC, click_id
LIMIT 25;
