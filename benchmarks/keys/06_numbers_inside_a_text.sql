-- Both columns of the key are parsed out of a memo.
SELECT i.terms, count(*) AS payments, sum(i.total - t.amount) AS outstanding
FROM transfers t
JOIN invoices i ON i.fiscal_year = CAST(split_part(t.memo, '/', 2) AS integer)
               AND i.invoice_no = CAST(split_part(t.memo, '/', 3) AS bigint)
GROUP BY i.terms;
