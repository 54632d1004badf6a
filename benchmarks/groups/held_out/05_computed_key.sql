-- The key is a sensor's minute, and a second grouping by sensor follows.
SELECT sensor_id, count(*) AS minutes, max(bytes) AS busiest
FROM (
  SELECT sensor_id, sum(bytes) AS bytes FROM messages GROUP BY sensor_id, date_trunc('minute', measured_at)
) minutes
GROUP BY sensor_id
ORDER BY minutes DESC, sensor_id
LIMIT 50;
