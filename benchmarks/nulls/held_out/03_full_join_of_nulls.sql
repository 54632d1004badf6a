-- NULL is the commonest key of both sides, and matches nothing.
SELECT c.kind, r.source, count(*) AS pairs, sum(c.amount) AS charged
FROM charges c
FULL JOIN reviews r ON r.stay_id = c.stay_id
GROUP BY c.kind, r.source;
