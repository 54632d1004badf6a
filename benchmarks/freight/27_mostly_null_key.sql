-- The two sides are the same table, and the same size until the NULL keys are dropped. Then one is
-- a twenty-fifth of the other.
SELECT sent.service, count(*) AS returned, max(back.price) AS dearest_return
FROM shipments sent
JOIN shipments back ON back.return_of_shipment_id = sent.shipment_id
GROUP BY sent.service
ORDER BY sent.service;
