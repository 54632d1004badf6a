-- A window picks one wide row for each candidate.
SELECT status, count(*) AS candidates, max(letter) AS last_letter, max(attachment) AS last_attachment
FROM (
  SELECT status, letter, attachment,
         row_number() OVER (PARTITION BY candidate_id ORDER BY sent_at DESC, application_id) AS place
  FROM applications
) ranked
WHERE place = 1
GROUP BY status;
