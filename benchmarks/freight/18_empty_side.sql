-- Three customers in ten are dormant, so their shipments should be as many. There are none, and
-- all work on the scans is wasted.
SELECT count(*) AS scans, max(k.scanned_at) AS last_scan
FROM customers c
JOIN shipments s ON s.customer_id = c.customer_id
JOIN scans k ON k.shipment_id = s.shipment_id
WHERE c.status = 'dormant';
