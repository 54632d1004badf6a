-- There are as many delivery scans as shipments, so hardly any shipment should lack one. The
-- latest mostly do, and they go on into another join.
SELECT r.name, count(*) AS undelivered
FROM shipments s
JOIN carriers r ON r.carrier_id = s.carrier_id
WHERE NOT EXISTS (SELECT 1 FROM scans c WHERE c.shipment_id = s.shipment_id AND c.event = 'delivery')
GROUP BY r.name
ORDER BY undelivered DESC, r.name
LIMIT 20;
