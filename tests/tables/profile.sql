-- Large enough for a slow query to take seconds of processor time. A third of the scans are of one
-- customer in zone 0, and a quarter are of no parcel.

CREATE TABLE scans AS
SELECT
    i AS id,
    CASE WHEN i % 4 <> 0 THEN (hash(i) % 1000000)::bigint END AS parcel,
    CASE WHEN i % 3 = 0 THEN 'O''Neill & Sons' ELSE 'customer ' || hash(i) % 50000 END AS customer,
    CASE WHEN i % 3 = 0 THEN 0 ELSE (hash(i + 1) % 10)::bigint END AS zone,
    md5(i::varchar) AS note
FROM range(6000000) AS t(i);

CREATE TABLE bands AS SELECT i AS id, i % 10 AS zone FROM range(400) AS t(i);
