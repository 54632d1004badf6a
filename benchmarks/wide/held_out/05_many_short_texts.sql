-- Seven short texts of one side are copied to each match.
SELECT a.source, min(c.name) AS name, min(c.email) AS email, max(c.phone) AS phone, max(c.address) AS address,
       max(c.town) AS town, min(c.headline) AS headline, max(c.degree || a.attachment) AS attachment
FROM candidates c
JOIN applications a ON a.candidate_id = c.candidate_id
GROUP BY a.source;
