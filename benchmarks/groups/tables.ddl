-- Messages from sensors, whose keys are nearly unique: grouping by them shrinks the table by a
-- tenth or so. One message in twelve is sent again, and a few of those thousands of times.
CREATE TABLE messages AS
SELECT i AS message_id, (hash(n, seed()) >> 1)::BIGINT AS fingerprint, token(n, 1) AS trace,
       upper(to_hex(n * 2654435761 % 1099511627776)) AS receipt,
       'plant/' || word(zipf(sensor, 2, 300)) || '/line/' || sensor % 40 || '/sensor/' || sensor || '/batch/' || even(n, 3, 100000) AS topic,
       sensor AS sensor_id, even(n, 4, 1000000)::INT AS sequence,
       TIMESTAMP '2026-01-01' + to_milliseconds(n * 2592000000 // size(2000000) + even(n, 5, 60000)) AS measured_at,
       zipf(n, 6, 60000)::INT AS gateway_id, (1024 + even(n, 7, 64000))::INT AS port,
       one_of(n, 8, ['heat', 'pressure', 'flow', 'voltage', 'vibration', 'level']) AS quantity,
       'firmware ' || zipf(sensor, 9, 50) AS firmware, null_for(0.3, n, 10, even(n, 11, size(20000000))) AS order_id,
       money(i, 12, 10000) AS reading, unit(i, 13) AS noise, (40 + leaning(i, 14, 1400))::INT AS bytes
FROM (SELECT i, n, leaning(n, 15, size(100000)) AS sensor
      FROM (SELECT i, CASE WHEN unit(i, 16) < 1 / 12 THEN scattered(zipf(i, 17, size(2000000)), size(2000000)) ELSE i END AS n
            FROM numbers(2000000)));
