-- Two common values that almost never meet. The shipments look worth a shuffle of all the scans,
-- and are a handful.
SELECT c.event, count(*) AS scans, max(s.weight_kg) AS heaviest
FROM shipments s
JOIN scans c ON c.shipment_id = s.shipment_id
WHERE s.service = 'standard' AND s.mode = 'sea'
GROUP BY c.event
ORDER BY c.event;
