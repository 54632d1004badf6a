-- The result is 7% of the shipments, where 20 customers of thousands promise a few dozen
-- rows. They stream to the client while the plan can still change.
SELECT s.tracking_number, c.name, s.booked_on, s.price, i.invoice_id, i.amount
FROM shipments s
JOIN customers c ON c.customer_id = s.customer_id
LEFT JOIN invoices i ON i.shipment_id = s.shipment_id
WHERE c.segment = 'enterprise' AND s.service = 'express';
