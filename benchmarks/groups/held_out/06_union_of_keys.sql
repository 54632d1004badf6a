-- Two overlapping selections of long texts are united.
SELECT count(*) AS messages, max(topic) AS last_topic, sum(gateway_id) AS gateways
FROM (
  SELECT topic, gateway_id FROM messages WHERE bytes < 300
  UNION
  SELECT topic, gateway_id FROM messages WHERE noise < 0.4
) either;
