-- One campaign of 500 matches no shipment for nine tenths of the table, and then most of them.
-- Extrapolating from the first slices says that the join is empty.
SELECT d.region, count(*) AS invoices, sum(i.amount) AS billed
FROM campaigns m
JOIN shipments s ON s.campaign_id = m.campaign_id
JOIN invoices i ON i.shipment_id = s.shipment_id
JOIN depots d ON d.depot_id = s.destination_depot_id
WHERE m.kind = 'flash'
GROUP BY d.region
ORDER BY d.region;
