-- Each group keeps two texts.
SELECT substr(receipt, 1, 1) AS initial, count(*) AS messages, max(trace) AS last_trace
FROM (SELECT min(receipt) AS receipt, max(trace) AS trace FROM messages GROUP BY fingerprint) grouped
GROUP BY substr(receipt, 1, 1);
