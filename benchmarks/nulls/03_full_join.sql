-- Both sides are large and kept, and a third of one has a NULL key.
SELECT c.kind, s.stay_id IS NULL AS unassigned, count(*) AS pairs, sum(c.amount) AS charged, sum(s.nights) AS nights
FROM stays s
FULL JOIN charges c ON c.stay_id = s.stay_id
GROUP BY c.kind, s.stay_id IS NULL;
