-- Fifteen numbers of every row pass through a join.
SELECT c.country, sum(a.skills * c.years_worked) AS skills, sum(a.experience) AS experience, sum(a.schooling) AS schooling,
       sum(a.languages) AS languages, sum(a.distance) AS distance, sum(a.tenure) AS tenure, sum(a.writing) AS writing,
       sum(a.reasoning) AS reasoning, sum(a.arithmetic) AS arithmetic, sum(a.teamwork) AS teamwork,
       sum(a.referees) AS referees, sum(a.notice) AS notice, max(a.fit) AS fit, max(a.risk) AS risk,
       sum(a.asked_salary - c.wanted_salary) AS above_wish
FROM applications a
JOIN candidates c ON c.candidate_id = a.candidate_id
GROUP BY c.country;
