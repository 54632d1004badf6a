-- Two long columns are searched for parts of words.
SELECT medium, count(*) AS clicks, min(title) AS first_title
FROM clicks
WHERE url LIKE '%/tas%' AND title NOT LIKE '%ee%'
GROUP BY medium;
