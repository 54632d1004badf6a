-- By rows the documents are the smallest side by far, and by bytes the largest. Each match copies
-- a whole document.
SELECT d.kind, count(*) AS claims, sum(strpos(d.body, k.reason)) AS first_mentions
FROM documents d
JOIN claims k ON k.customer_id = d.customer_id
WHERE strpos(d.body, k.reason) > 0
GROUP BY d.kind
ORDER BY d.kind;
