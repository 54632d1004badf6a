-- Every wide row is kept, and a text of either side is chosen.
SELECT i.verdict, count(*) AS pairs, sum(length(coalesce(i.notes, a.letter))) AS characters,
       sum(a.skills + a.experience + a.writing + a.reasoning + a.teamwork) AS points, sum(a.attachment_bytes) AS bytes
FROM applications a
LEFT JOIN interviews i ON i.application_id = a.application_id
GROUP BY i.verdict;
