-- Tables whose trouble shows only once a join has run for a while: in the last rows, or in one key.

CREATE MACRO pick(i, salt, n) AS (hash(i * 1009 + salt) % n)::bigint;

-- One event in four has a leg. The last 5,000 each have 2,000, whose load no depot can take.
CREATE TABLE events AS
SELECT
    i AS id,
    CASE WHEN i >= 795000 THEN 0 WHEN i % 97 <> 13 THEN 1 + pick(i, 1, 80000) END AS leg,
    pick(i, 2, 1100) AS depot,
    pick(i, 3, 4000) AS driver,
    md5(i::varchar) AS label
FROM range(800000) AS t(i);

CREATE TABLE legs AS
SELECT i AS id, if(i < 20000, i + 1, 0) AS leg, i % 1000 AS depot, if(i < 20000, i % 6, 9) AS load
FROM range(22000) AS t(i);

CREATE TABLE depots AS SELECT i AS id, i % 25 AS region, 4 + i % 3 AS cap FROM range(1000) AS t(i);

-- Driver 0 follows, and is followed by, 2,000 others. Some edges are there twice.
CREATE TABLE follows AS
SELECT unnest([0, i]) AS src, unnest([i, 0]) AS dst FROM range(1, 2001) AS t(i)
UNION ALL
SELECT pick(i, 4, 4000), CASE WHEN i % 89 <> 5 THEN pick(i, 5, 4000) END FROM range(60000) AS t(i);
