-- A lane has two rates on average, but a busy lane has 24. Joined first, as its size invites, the
-- rates multiply the shipments before the claims thin them out.
SELECT k.reason, count(*) AS quotes, max(r.price_per_kg * s.weight_kg) AS dearest
FROM shipments s
JOIN rates r ON r.lane_id = s.lane_id
JOIN claims k ON k.shipment_id = s.shipment_id
GROUP BY k.reason
ORDER BY k.reason;
