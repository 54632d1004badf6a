-- A sorted page of wide rows, well down the list.
SELECT p.*, e.name, e.profile
FROM postings p
JOIN employers e ON e.employer_id = p.employer_id
WHERE p.contract <> 'internship'
ORDER BY p.salary DESC, p.posting_id
LIMIT 50 OFFSET 1000;
