-- A long text is cut before it is grouped, beside another.
SELECT split_part(url, '?', 1) AS page, title, count(*) AS entries
FROM clicks
WHERE is_entry
GROUP BY split_part(url, '?', 1), title
ORDER BY entries DESC, page, title
LIMIT 20;
