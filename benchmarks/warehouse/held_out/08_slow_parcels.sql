-- A join on a ragged text, with a condition on the times of both sides.
SELECT e.hub, count(*) AS events, sum(p.grams) AS grams
FROM parcels p
JOIN tracking_events e ON e.tracking_no = p.tracking_no AND e.happened_at > p.sent_at + INTERVAL '4 days'
WHERE p.carrier <> 'freight'
GROUP BY e.hub;
