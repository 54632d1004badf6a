-- The subquery has a huge NULL group, and the second key is composite with NULLs in either part.
SELECT g.tier, count(*) AS stays, sum(coalesce(extras.amount, 0)) AS extras
FROM stays s
LEFT JOIN (SELECT stay_id, sum(amount) AS amount FROM charges GROUP BY stay_id) extras ON extras.stay_id = s.stay_id
LEFT JOIN guests g ON g.guest_id = s.guest_id AND g.company_id = s.company_id
GROUP BY g.tier;
