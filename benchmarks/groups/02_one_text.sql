-- The key is a random text of 32 characters, and the largest groups are wanted.
SELECT trace, count(*) AS copies, max(reading) AS highest
FROM messages
GROUP BY trace
ORDER BY copies DESC, trace
LIMIT 20;
