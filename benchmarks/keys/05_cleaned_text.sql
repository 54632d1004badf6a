-- The key must be trimmed and folded to lower case first.
SELECT a.segment, count(*) AS notices, sum(t.amount) AS amount
FROM transfers t
JOIN accounts a ON a.email = lower(trim(t.notify))
WHERE t.channel <> 'card'
GROUP BY a.segment;
