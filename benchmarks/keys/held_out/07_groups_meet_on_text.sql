-- Two aggregates are joined on the text that they are grouped by.
SELECT paid.payer_iban, paid.amount, billed.total
FROM (SELECT payer_iban, sum(amount) AS amount FROM transfers GROUP BY payer_iban) paid
JOIN (SELECT issuer_iban, sum(total) AS total FROM invoices GROUP BY issuer_iban) billed
  ON billed.issuer_iban = paid.payer_iban
WHERE paid.amount > billed.total
ORDER BY paid.amount DESC, paid.payer_iban
LIMIT 50;
