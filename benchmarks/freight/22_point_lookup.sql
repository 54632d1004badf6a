-- One shipment, found by a column that is not the join's key. The cost is all overhead, unless
-- its key fails to reach the scan of the largest table.
SELECT c.scan_id, c.event, c.scanned_at, d.code, d.city
FROM shipments s
JOIN scans c ON c.shipment_id = s.shipment_id
JOIN depots d ON d.depot_id = c.depot_id
WHERE s.tracking_number = 'PW000000000421'
ORDER BY c.scan_id;
