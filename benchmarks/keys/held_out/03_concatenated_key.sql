-- One side's key is put together from two numbers.
SELECT b.region, count(*) AS transfers, sum(t.amount) AS amount
FROM transfers t
JOIN branches b
  ON b.sort_code = lpad(CAST(t.payee_bank AS text), 3, '0') || '-' || lpad(CAST(t.payee_branch AS text), 2, '0')
GROUP BY b.region;
