-- Two large tables meet on a random text of 36 characters.
SELECT t.channel, c.status, count(*) AS transfers, sum(t.amount) AS amount, sum(c.fee) AS fees
FROM transfers t
JOIN confirmations c ON c.reference = t.reference
GROUP BY t.channel, c.status;
