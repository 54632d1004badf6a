-- Round trips of three lanes. Any two of them meet at the hubs far more often than the counts of
-- distinct depots suggest, and only the third closes the cycle.
SELECT a.kind, count(*) AS round_trips, min(a.distance_km + b.distance_km + c.distance_km) AS shortest
FROM lanes a
JOIN lanes b ON b.origin_depot_id = a.destination_depot_id
JOIN lanes c ON c.origin_depot_id = b.destination_depot_id AND c.destination_depot_id = a.origin_depot_id
GROUP BY a.kind
ORDER BY a.kind;
