-- Nearly half of the kept side has a NULL key.
SELECT g.tier, count(*) AS stays, count(g.guest_id) AS known, sum(s.price) AS revenue
FROM stays s
LEFT JOIN guests g ON g.guest_id = s.guest_id
GROUP BY g.tier;
