-- Only a hundred joined rows need their long texts.
SELECT a.application_id, a.fit, a.letter, c.name, c.resume, p.title, p.description
FROM applications a
JOIN candidates c ON c.candidate_id = a.candidate_id
JOIN postings p ON p.posting_id = a.posting_id
ORDER BY a.fit DESC, a.application_id
LIMIT 100;
