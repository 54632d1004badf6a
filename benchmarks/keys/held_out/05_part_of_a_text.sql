-- The key is the host of an address, and the other join is on a text with several matches.
SELECT h.kind, b.period, count(*) AS accounts, sum(b.balance) AS balance
FROM accounts a
JOIN mail_hosts h ON h.host = split_part(a.email, '@', 2)
JOIN balances b ON b.iban = a.iban
GROUP BY h.kind, b.period;
