-- A bank's payments, whose tables meet on text, on several columns, or on keys that must be
-- computed. No two large tables are stored in the order of the key that joins them.
CREATE MACRO iban(n) AS country(n % 9) || digits(n % 97, 2) || '5001' || digits(n * 613, 14);
CREATE MACRO bank_of(n) AS (n % 200)::INT;
CREATE MACRO branch_of(n) AS (n // 200 % 50)::INT;
CREATE MACRO serial_of(n) AS n // 10000 * 13;
CREATE MACRO mail_host(n) AS word(n) || '.example';
CREATE MACRO email(n) AS word(n % 5000) || '.' || n || '@' || mail_host(zipf(n, 1, 4000));
CREATE MACRO merchant(n) AS 'M' || to_hex(n * 11 + 4096);
CREATE MACRO currency(n) AS country(n) || 'D';
CREATE MACRO reference(n) AS token(n, 2)::UUID::VARCHAR;

CREATE TABLE accounts AS
SELECT iban(n) AS iban, bank_of(n) AS bank, branch_of(n) AS branch, serial_of(n) AS serial,
       email(n) AS email, country(n % 9) AS country,
       one_of(n, 3, ['personal', 'student', 'business', 'trust', 'public body']) AS segment,
       DATE '2005-01-01' + even(n, 4, 7000)::INT AS opened_on
FROM (SELECT scattered(i, size(400000)) AS n FROM numbers(400000));
CREATE TABLE transfers AS
SELECT i AS transfer_id, reference(i) AS reference, iban(leaning(i, 5, size(400000))) AS payer_iban,
       bank_of(payee) AS payee_bank, branch_of(payee) AS payee_branch, serial_of(payee) AS payee_serial,
       merchant(zipf(i, 6, size(20000))) AS merchant_code, currency(zipf(i, 7, 30)) AS currency,
       TIMESTAMP '2024-01-01' + to_seconds(i * 63000000 // size(2000000)) AS booked_at,
       money(i, 8, 5000) AS amount, one_of(i, 9, ['card', 'app', 'standing order', 'counter']) AS channel,
       'INV/' || (2024 + invoice % 2) || '/' || (invoice // 2) || '/' || word(zipf(i, 10, 900)) AS memo,
       CASE even(i, 11, 4) WHEN 0 THEN upper(email(payee)) WHEN 1 THEN ' ' || email(payee) ELSE email(payee) END AS notify
FROM (SELECT i, zipf(i, 12, size(400000)) AS payee, leaning(i, 13, size(900000)) AS invoice FROM numbers(2000000));
CREATE TABLE confirmations AS
SELECT reference(CASE WHEN unit(i, 14) < 0.03 THEN zipf(i, 15, size(2000000)) ELSE scattered(i, size(2000000)) END) AS reference,
       one_of(i, 16, ['settled', 'pending', 'returned', 'held']) AS status, money(i, 17, 9) AS fee
FROM numbers(1400000);
CREATE TABLE invoices AS
SELECT (2024 + n % 2)::INT AS fiscal_year, n // 2 AS invoice_no, iban(zipf(n, 18, size(400000))) AS issuer_iban,
       money(n, 19, 9000) AS total, one_of(n, 20, ['net 30', 'net 14', 'prepaid', 'net 90']) AS terms
FROM (SELECT scattered(i, size(800000)) AS n FROM numbers(800000));
CREATE TABLE balances AS
SELECT iban(n // 3) AS iban, (202401 + n % 3 * 4)::INT AS period, money(n, 21, 90000) AS balance
FROM (SELECT scattered(i, size(1200000)) AS n FROM numbers(1200000));
CREATE TABLE merchants AS
SELECT merchant(i) AS merchant_code, 'trade ' || word(zipf(i, 22, 300)) AS trade, country(leaning(i, 23, 9)) AS country
FROM numbers(20000);
CREATE TABLE branches AS
SELECT bank_of(i) AS bank, branch_of(i) AS branch, digits(bank_of(i), 3) || '-' || digits(branch_of(i), 2) AS sort_code,
       'region ' || leaning(i, 24, 40) AS region
FROM range(10000) t(i);
CREATE TABLE exchange_rates AS
SELECT currency(i % 30) AS currency, DATE '2024-01-01' + (i // 30)::INT AS valid_on,
       (0.5 + unit(i, 25))::DECIMAL(6, 4) AS rate
FROM range(30 * 731) t(i);
CREATE TABLE mail_hosts AS
SELECT mail_host(i) AS host, one_of(i, 26, ['free', 'employer', 'school', 'disposable']) AS kind FROM range(4000) t(i);
