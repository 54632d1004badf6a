-- Three joins, each on another text.
SELECT m.trade, a.segment, sum(c.fee) AS fees
FROM transfers t
JOIN merchants m ON m.merchant_code = t.merchant_code
JOIN accounts a ON a.iban = t.payer_iban
JOIN confirmations c ON c.reference = t.reference
WHERE c.status = 'returned' AND m.country <> a.country
GROUP BY m.trade, a.segment;
