-- Each group has a state of seven values.
SELECT count(*) AS messages, sum(total) AS total, sum(highest - lowest) AS spread, max(noise) AS noise,
       sum(bytes) AS bytes, max(last_id - first_id) AS longest_gap
FROM (
  SELECT sum(reading) AS total, min(reading) AS lowest, max(reading) AS highest, avg(noise) AS noise,
         sum(bytes) AS bytes, min(message_id) AS first_id, max(message_id) AS last_id
  FROM messages
  GROUP BY sensor_id, sequence
) grouped;
