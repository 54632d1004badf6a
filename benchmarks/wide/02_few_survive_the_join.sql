-- A condition across both tables keeps few rows, whose texts are then searched.
SELECT c.degree, count(*) AS applications, sum(strpos(c.resume, 'tone')) AS in_resume, sum(strpos(a.letter, 'tone')) AS in_letter
FROM applications a
JOIN candidates c ON c.candidate_id = a.candidate_id
WHERE a.asked_salary BETWEEN c.wanted_salary - 500 AND c.wanted_salary + 500
GROUP BY c.degree;
