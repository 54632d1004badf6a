-- Both sides are preserved, so neither can simply be broadcast, and one has a hot NULL.
SELECT i.status, p.method, count(*) AS pairs, sum(i.amount) AS billed, sum(p.amount) AS paid
FROM invoices i
FULL JOIN payments p ON p.invoice_id = i.invoice_id
GROUP BY i.status, p.method
ORDER BY i.status NULLS LAST, p.method NULLS LAST;
