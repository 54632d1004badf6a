-- The scans are spread evenly over the shipments until the last files, in which most are of one
-- parcel that is stuck in a sorter. The first slices show nothing of it.
SELECT s.service, count(*) AS scans, max(c.scanned_at) AS last_scan
FROM scans c
JOIN shipments s ON s.shipment_id = c.shipment_id
GROUP BY s.service
ORDER BY s.service;
