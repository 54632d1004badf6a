-- What every `tables.ddl` may use. DuckDB runs this first, with `scale()` and `seed()` given.
-- A random choice is a function of the row's number `i`, a `salt` for the column, and the seed.
CREATE MACRO size(n) AS greatest(n * scale(), 10)::BIGINT;
CREATE MACRO unit(i, salt) AS hash(i, salt, seed()) % 1000000007 / 1000000007;

-- A number from 0 to n - 1: evenly, by Zipf's law, and with a milder lean towards 0.
CREATE MACRO even(i, salt, n) AS floor(unit(i, salt) * n)::BIGINT;
CREATE MACRO zipf(i, salt, n) AS floor(pow(n + 1, unit(i, salt)))::BIGINT - 1;
CREATE MACRO leaning(i, salt, n) AS floor(pow(unit(i, salt), 3) * n)::BIGINT;

-- A permutation of 0 to n - 1, so that a table is not stored in the order of its key.
CREATE MACRO scattered(i, n) AS (i * 2654435761 + seed()) % n;
CREATE MACRO one_of(i, salt, choices) AS choices[1 + leaning(i, salt, len(choices))];
CREATE MACRO null_for(share, i, salt, value) AS CASE WHEN unit(i, salt) >= share THEN value END;
CREATE MACRO money(i, salt, most) AS (leaning(i, salt, most * 100) / 100)::DECIMAL(12, 2);
CREATE MACRO digits(n, width) AS lpad(n::VARCHAR, width, '0');
CREATE MACRO token(n, salt) AS md5(n || ' ' || salt || ' ' || seed());
CREATE MACRO country(n) AS chr((65 + n // 26)::INT) || chr((65 + n % 26)::INT);
CREATE MACRO word(n) AS translate((n * 37 + 100)::VARCHAR, '0123456789', 'etaonisrlu');

-- The numbers from 0 to size(n) - 1, for n of up to four million. Unlike `range`, a table is
-- scanned by all threads.
CREATE SCHEMA scratch;
CREATE TABLE scratch.numbers AS SELECT i FROM range(size(4000000)) t(i);
CREATE MACRO numbers(n) AS TABLE SELECT i FROM scratch.numbers WHERE i < size(n);
