-- One NULL in the list empties the answer, wherever that NULL was read. The claims have some, and
-- the returns, as they are filtered, have none.
SELECT 'never claimed' AS which, count(*) AS shipments
FROM shipments
WHERE shipment_id NOT IN (SELECT shipment_id FROM claims)
UNION ALL
SELECT 'never returned', count(*)
FROM shipments
WHERE shipment_id NOT IN (SELECT return_of_shipment_id FROM shipments WHERE return_of_shipment_id > 0)
ORDER BY which;
