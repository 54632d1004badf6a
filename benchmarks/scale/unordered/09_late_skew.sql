-- The freight join of this name, on keys that are scattered as in the other file here.
SELECT s.service, count(*) AS scans, max(c.scanned_at) AS last_scan
FROM scans c
JOIN shipments s ON s.shipment_id * 123456791 % 68719476731 = c.shipment_id * 123456791 % 68719476731
GROUP BY s.service;
