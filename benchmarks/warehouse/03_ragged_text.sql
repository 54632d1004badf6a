-- The longest fact meets its parent on a text of three lengths.
SELECT p.carrier, e.event, count(*) AS events, max(e.happened_at) AS latest, sum(p.grams) AS grams
FROM tracking_events e
JOIN parcels p ON p.tracking_no = e.tracking_no
GROUP BY p.carrier, e.event;
