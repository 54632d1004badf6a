-- Tables for the checker. Ids are unique and dense, so an answer shows each lost or doubled row.
-- Keys repeat, are sometimes NULL, and on both sides sometimes match nothing.

CREATE TABLE parcels AS
SELECT
    i AS id,
    CASE WHEN i % 97 <> 13 THEN (hash(i) % 180000)::bigint END AS route,
    if(i % 3 = 0, 7, (hash(i + 1) % 2200)::bigint) AS depot,
    i % 10 AS class,
    md5(i::varchar) || md5((-i)::varchar) AS label
FROM range(600000) AS t(i);

CREATE TABLE legs AS
SELECT
    i AS id,
    CASE WHEN i % 89 <> 5 THEN 40000 + (hash(i + 2) % 180000)::bigint END AS route,
    i % 7 AS day,
    md5((i + 600000)::varchar) AS note
FROM range(200000) AS t(i);

CREATE TABLE depots AS SELECT i AS id, i % 25 AS region FROM range(2000) AS t(i);
