-- Here NULL equals NULL, and it is the commonest key. Dropping NULLs early, as a runtime filter
-- or an estimate would, loses most of the answer.
SELECT s.service, count(*) AS twice_the_least
FROM shipments s
JOIN (SELECT contract_id, min(price) AS least FROM shipments GROUP BY contract_id) k
  ON (k.contract_id IS NOT DISTINCT FROM s.contract_id) AND s.price > 2 * k.least
GROUP BY s.service
ORDER BY s.service;
