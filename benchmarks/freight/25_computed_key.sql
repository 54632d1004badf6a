-- The key is computed from text, so its distinct values are unknown, and no range of it can be
-- used to skip files.
SELECT k.reason, count(*) AS claims, sum(s.price) AS revenue
FROM claims k
JOIN shipments s ON CAST(substr(s.tracking_number, 3) AS BIGINT) = k.shipment_id
GROUP BY k.reason
ORDER BY k.reason;
