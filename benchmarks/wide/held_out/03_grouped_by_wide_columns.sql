-- Long texts stand in the grouping only because they are to be shown.
SELECT p.posting_id, p.title, p.link, p.description, count(*) AS applications, max(a.fit) AS best_fit
FROM postings p
JOIN applications a ON a.posting_id = p.posting_id
WHERE a.status IN ('shortlisted', 'hired')
GROUP BY p.posting_id, p.title, p.link, p.description
ORDER BY applications DESC, p.posting_id
LIMIT 25;
