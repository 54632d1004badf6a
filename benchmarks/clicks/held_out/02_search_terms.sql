-- Most of the column is empty, and the rest is grouped with a distinct count.
SELECT search_terms, count(DISTINCT visitor_id) AS visitors, sum(revenue) AS revenue
FROM clicks
WHERE search_terms <> ''
GROUP BY search_terms
ORDER BY visitors DESC, search_terms
LIMIT 40;
