-- Nearly a third of the invoices name no shipment. They match nothing, but the outer join keeps
-- them, and they all hash alike.
SELECT s.service, count(*) AS invoices, sum(i.amount) AS billed
FROM invoices i
LEFT JOIN shipments s ON s.shipment_id = i.shipment_id
GROUP BY s.service
ORDER BY s.service NULLS LAST;
