-- No column of the key is selective alone.
SELECT a.segment, t.currency, count(*) AS transfers, max(t.amount) AS largest
FROM transfers t
JOIN accounts a ON a.bank = t.payee_bank AND a.branch = t.payee_branch AND a.serial = t.payee_serial
GROUP BY a.segment, t.currency;
