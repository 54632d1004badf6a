-- Nothing in the catalog describes a count. The filter is guessed to keep a third of the
-- groups, and keeps one.
SELECT s.tracking_number, stuck.scans, c.name
FROM (SELECT shipment_id, count(*) AS scans FROM scans GROUP BY shipment_id HAVING count(*) > 10) stuck
JOIN shipments s ON s.shipment_id = stuck.shipment_id
JOIN customers c ON c.customer_id = s.customer_id
ORDER BY s.tracking_number;
