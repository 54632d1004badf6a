-- Duplicates are removed by three small integers and a text.
SELECT quantity, count(*) AS messages, sum(port) AS ports
FROM (SELECT DISTINCT gateway_id, port, sequence, quantity FROM messages) once
GROUP BY quantity;
