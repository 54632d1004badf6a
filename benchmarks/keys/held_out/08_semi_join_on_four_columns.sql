-- The key has a text and three integers, and the subquery has many duplicates.
SELECT t.channel, count(*) AS transfers, sum(t.amount) AS amount
FROM transfers t
WHERE EXISTS (
  SELECT 1 FROM transfers large
  WHERE large.amount > 4000 AND large.currency = t.currency AND large.payee_bank = t.payee_bank
    AND large.payee_branch = t.payee_branch AND large.payee_serial = t.payee_serial)
GROUP BY t.channel;
