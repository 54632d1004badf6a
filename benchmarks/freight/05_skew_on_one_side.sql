-- A shuffle by customer sends a third of the shipments to one task. The other side is an
-- aggregate, whose size is a guess until it is done.
SELECT s.service, count(*) AS shipments, sum(s.price) AS revenue
FROM shipments s
JOIN (SELECT customer_id, min(amount) AS least FROM invoices GROUP BY customer_id) i
  ON i.customer_id = s.customer_id AND s.price > i.least
GROUP BY s.service
ORDER BY s.service;
