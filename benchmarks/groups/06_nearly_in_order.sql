-- The key rises with the table, but for some late rows.
SELECT count(*) AS instants, sum(messages) AS messages, max(highest) AS highest
FROM (
  SELECT measured_at, count(*) AS messages, max(reading) AS highest FROM messages GROUP BY measured_at HAVING count(*) > 1
) grouped;
