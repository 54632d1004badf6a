-- Four outer joins, whose keys are NULL in 45 to 90% of the rows.
SELECT a.network, c.sector, count(*) AS stays, sum(s.price - coalesce(v.discount, 0)) AS revenue, count(g.country) AS located
FROM stays s
LEFT JOIN agents a ON a.agent_id = s.agent_id
LEFT JOIN companies c ON c.company_id = s.company_id
LEFT JOIN vouchers v ON v.voucher = s.voucher
LEFT JOIN guests g ON g.guest_id = s.guest_id
GROUP BY a.network, c.sector;
