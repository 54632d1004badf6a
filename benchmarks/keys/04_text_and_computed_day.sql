-- A small table is found by a short text and the day of a timestamp.
SELECT t.currency, sum(t.amount * r.rate) AS converted
FROM transfers t
JOIN exchange_rates r ON r.currency = t.currency AND r.valid_on = CAST(t.booked_at AS date)
GROUP BY t.currency;
