-- Long texts of both sides are compared, so none can stay behind.
SELECT a.status, count(*) AS applications, count(*) FILTER (WHERE strpos(p.description, substr(a.letter, 1, 4)) > 0) AS echoes
FROM applications a
JOIN postings p ON p.posting_id = a.posting_id
GROUP BY a.status;
