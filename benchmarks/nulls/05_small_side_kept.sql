-- The kept side is the smaller one, and the larger one's NULL keys are of no use.
SELECT g.country, count(*) AS guests
FROM guests g
LEFT JOIN stays s ON s.guest_id = g.guest_id AND s.nights > 1
WHERE s.stay_id IS NULL
GROUP BY g.country;
