-- The key is a random 64-bit number.
SELECT copies, count(*) AS messages, sum(bytes) AS bytes
FROM (SELECT fingerprint, count(*) AS copies, sum(bytes) AS bytes FROM messages GROUP BY fingerprint) grouped
GROUP BY copies;
