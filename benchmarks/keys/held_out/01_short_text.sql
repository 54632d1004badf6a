-- A skewed code of a few characters finds a small table.
SELECT m.trade, t.channel, count(*) AS transfers, sum(t.amount) AS amount
FROM transfers t
JOIN merchants m ON m.merchant_code = t.merchant_code
GROUP BY m.trade, t.channel;
