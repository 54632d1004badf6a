-- Every column of a few thousand joined rows goes to the client.
SELECT a.*, c.name, c.email, c.phone, c.address, c.resume, i.notes
FROM interviews i
JOIN applications a ON a.application_id = i.application_id
JOIN candidates c ON c.candidate_id = a.candidate_id
WHERE i.round = 5 AND i.verdict = 'absent' AND a.source = 'referral';
