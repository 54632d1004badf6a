-- Two large tables meet on a text and a number that is computed from a timestamp.
SELECT b.period, count(*) AS overdrafts, sum(t.amount - b.balance) AS shortfall
FROM transfers t
JOIN balances b ON b.iban = t.payer_iban
               AND b.period = CAST(extract(year FROM t.booked_at) * 100 + extract(month FROM t.booked_at) AS integer)
WHERE t.amount > b.balance
GROUP BY b.period;
