-- The key is a text of up to ten characters, and few groups pass.
SELECT count(*) AS repeated, sum(total) AS total, min(receipt) AS first_receipt
FROM (SELECT receipt, sum(reading) AS total FROM messages GROUP BY receipt HAVING count(*) >= 3) grouped;
