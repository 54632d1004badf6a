-- Two facts meet on a random UUID. Both arrive in the order of time.
SELECT o.channel, p.method, count(*) AS payments, sum(p.amount) AS paid
FROM orders o
JOIN payments p ON p.checkout_id = o.checkout_id
WHERE p.accepted
GROUP BY o.channel, p.method;
