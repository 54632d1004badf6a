-- Neither side holds the key as it is compared.
SELECT c.status, count(*) AS transfers, max(t.booked_at) AS latest
FROM transfers t
JOIN confirmations c ON upper(substr(c.reference, 10)) = upper(right(t.reference, 27))
WHERE t.amount > 100
GROUP BY c.status;
