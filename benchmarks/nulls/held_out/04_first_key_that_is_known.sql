-- The key is taken from whichever earlier outer join found one.
SELECT g.tier, count(*) AS stays, sum(s.price) AS revenue
FROM stays s
LEFT JOIN cards k ON k.card_id = s.card_id
LEFT JOIN guests g ON g.guest_id = coalesce(s.guest_id, k.guest_id)
GROUP BY g.tier;
