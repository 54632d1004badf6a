-- A short fact finds its lines by a sparse id and a number, and their products by a ragged text.
SELECT p.category, r.reason, count(*) AS returned, sum(r.refund) AS refunds, sum(l.price) AS prices
FROM returns r
JOIN order_lines l ON l.order_id = r.order_id AND l.line_no = r.line_no
JOIN products p ON p.sku = l.sku
GROUP BY p.category, r.reason;
