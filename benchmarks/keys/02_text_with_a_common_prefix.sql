-- The key is skewed, and its first characters hardly differ.
SELECT a.segment, a.country, count(*) AS transfers, sum(t.amount) AS amount
FROM transfers t
JOIN accounts a ON a.iban = t.payer_iban
GROUP BY a.segment, a.country;
