-- An anti join of two large tables on a text.
SELECT t.currency, count(*) AS unconfirmed, sum(t.amount) AS amount
FROM transfers t
WHERE NOT EXISTS (SELECT 1 FROM confirmations c WHERE c.reference = t.reference AND c.status <> 'held')
GROUP BY t.currency;
