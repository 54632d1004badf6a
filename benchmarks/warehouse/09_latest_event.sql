-- A window picks each parcel's last event, which is then joined.
SELECT p.carrier, e.event, count(*) AS parcels
FROM (
    SELECT tracking_no, event, row_number() OVER (PARTITION BY tracking_no ORDER BY happened_at DESC, event) AS place
    FROM tracking_events
) e
JOIN parcels p ON p.tracking_no = e.tracking_no
WHERE e.place = 1
GROUP BY p.carrier, e.event;
