-- Tables whose sizes and keys provoke each pivot. Every one has NULL keys and duplicate keys, and
-- every pair has rows that match nothing. `id` is unique, so an answer shows each lost row.

CREATE MACRO keyed(rows, first_key, keys) AS TABLE
SELECT
    i AS id,
    CASE WHEN i % 97 <> 13 THEN first_key + (hash(i + rows) % keys)::bigint END AS k,
    i % 10 AS v
FROM range(rows) AS t(i);

CREATE TABLE large AS FROM keyed(2000000, 0, 1000000);
CREATE TABLE medium AS FROM keyed(600000, 700000, 500000);
CREATE TABLE little AS FROM keyed(200, 999900, 150);

-- Small enough for a client to compare every row of their join.
CREATE TABLE port AS FROM keyed(6000, 0, 4000);
CREATE TABLE starboard AS FROM keyed(4000, 2000, 3000);

-- A third of the rows have one key, which `medium` has too.
CREATE MACRO hot_key() AS (SELECT min(k) FROM medium);
CREATE TABLE hot AS SELECT id, if(id % 3 = 0, hot_key(), k) AS k, v FROM large;
CREATE TABLE hot_at_last AS SELECT id, if(id > 1333333, hot_key(), k) AS k, v FROM large;
CREATE TABLE hot_null AS SELECT id, if(id % 3 = 0, NULL, k) AS k, v FROM large;
CREATE TABLE warm AS SELECT id, if(id % 10000 = 0, hot_key(), k) AS k, v FROM medium;

-- Few rows, and many bytes.
CREATE TABLE wide AS SELECT *, repeat(md5(id::varchar), 2000) AS note FROM little;
