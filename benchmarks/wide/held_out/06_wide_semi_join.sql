-- Whole rows are wanted of the few candidates that pass two subqueries.
SELECT c.*
FROM candidates c
WHERE c.candidate_id IN (SELECT candidate_id FROM applications WHERE status = 'hired' AND fit > 0.98)
  AND NOT EXISTS (SELECT 1 FROM applications a WHERE a.candidate_id = c.candidate_id AND a.letter LIKE '%tone%');
