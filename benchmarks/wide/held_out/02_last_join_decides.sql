-- The texts come from the first tables, and only the last join drops most rows.
SELECT p.contract, count(*) AS neighbours, max(c.resume) AS resume, min(p.requirements) AS requirements, max(a.letter) AS letter
FROM applications a
JOIN postings p ON p.posting_id = a.posting_id
JOIN candidates c ON c.candidate_id = a.candidate_id AND c.town = p.town
GROUP BY p.contract;
