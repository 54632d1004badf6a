-- Each join pads rows with NULLs, which are the next join's key.
SELECT parent.sector, count(*) AS charges, sum(c.amount) AS charged
FROM charges c
LEFT JOIN stays s ON s.stay_id = c.stay_id
LEFT JOIN guests g ON g.guest_id = s.guest_id
LEFT JOIN companies firm ON firm.company_id = g.company_id
LEFT JOIN companies parent ON parent.company_id = firm.parent_id
GROUP BY parent.sector;
