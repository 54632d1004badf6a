-- One table is joined twice, by a text and by three integers.
SELECT payer.country AS from_country, payee.country AS to_country, count(*) AS transfers, sum(t.amount) AS amount
FROM transfers t
JOIN accounts payer ON payer.iban = t.payer_iban
JOIN accounts payee ON payee.serial = t.payee_serial AND payee.branch = t.payee_branch AND payee.bank = t.payee_bank
WHERE payer.opened_on < payee.opened_on
GROUP BY payer.country, payee.country;
