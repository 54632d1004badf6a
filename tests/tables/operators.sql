-- Tables for the checker's operators. Each column is encoded, packed or grouped in another way.
-- The last rows of `weight`, `fee` and `place` are unlike the rest, so a narrow form fails late.

CREATE TABLE scans AS
SELECT
    i AS id,
    CASE WHEN i % 101 <> 3 THEN (hash(i) % 900000)::bigint END AS parcel,
    if(i % 4 = 0, 7, (hash(i + 1) % 2100)::integer) AS depot,
    CASE WHEN i % 53 <> 1 THEN ['in', 'out', 'held', '', 'zurück zum Absender'][1 + i % 5] END AS status,
    'place ' || if(i < 1400000, i % 300, i) AS place,
    CASE WHEN i % 71 <> 2 THEN TIMESTAMP '2025-01-01' + to_seconds((hash(i + 2) % 9000000)::bigint) END AS seen,
    DATE '2025-01-01' + (i // 5000)::integer AS day,
    if(i < 1499000, (hash(i + 3) % 2001)::bigint - 1000, (1499500 - i) * 10000000000000000) AS weight,
    (if(i < 1499900, (hash(i + 4) % 90000)::bigint - 500, i * 1000000000000)::decimal(24, 0) * 0.01)::decimal(26, 2) AS fee,
    ((hash(i + 5) % 10000)::decimal(7, 0) * 0.01)::decimal(9, 2) AS price,
    md5(i::varchar) AS code
FROM range(1500000) AS t(i);

CREATE TABLE depots AS SELECT i::integer AS id, i % 25 AS region FROM range(2000) AS t(i);
