-- The same answer with no hot key: the scans are summed for each shipment first.
SELECT s.service, CAST(sum(c.scans) AS BIGINT) AS scans, max(c.last_scan) AS last_scan
FROM (
  SELECT shipment_id, count(*) AS scans, max(scanned_at) AS last_scan FROM scans GROUP BY shipment_id
) c
JOIN shipments s ON s.shipment_id = c.shipment_id
GROUP BY s.service;
