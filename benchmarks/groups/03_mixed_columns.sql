-- Five columns of four types make the key.
SELECT quantity, count(*) AS messages, sum(total) AS total, max(copies) AS most_copies
FROM (
  SELECT quantity, sum(reading) AS total, count(*) AS copies
  FROM messages
  GROUP BY sensor_id, measured_at, quantity, firmware, port
) grouped
GROUP BY quantity;
