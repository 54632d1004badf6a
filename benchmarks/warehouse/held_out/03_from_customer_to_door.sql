-- A chain whose every link is another kind of key.
SELECT c.tier, p.carrier, count(*) AS deliveries, min(e.happened_at) AS first_delivery
FROM customers c
JOIN orders o ON o.customer_id = c.customer_id
JOIN parcels p ON p.shop_id = o.shop_id AND p.receipt_no = o.receipt_no
JOIN tracking_events e ON e.tracking_no = p.tracking_no
WHERE e.event = 'delivered'
GROUP BY c.tier, p.carrier;
