-- Tables that lie in the order of their keys, wholly or in part.

CREATE MACRO pick(i, salt, n) AS (hash(i * 1009 + salt) % n)::bigint;

-- One id in ten is missing.
CREATE TABLE parcels AS
SELECT i AS id, i % 7 AS size, pick(i, 1, 100) AS depot, 'P' || lpad(i::text, 9, '0') AS label,
    DATE '2020-01-01' + (i // 1000)::int AS day
FROM range(2000000) t(i) WHERE i % 10 <> 3;

-- Three for each id, and some for ids that no parcel has. In the last tenth, most are of one parcel.
CREATE TABLE sightings AS
SELECT i AS id, CASE WHEN pick(i, 2, 50) = 0 THEN NULL WHEN i > 5400000 AND pick(i, 3, 3) > 0 THEN 1800000
    ELSE i // 3 + 500 END AS parcel, i % 11 AS kind
FROM range(6000000) t(i);

CREATE TABLE bills AS
SELECT i AS id, if(pick(i, 4, 4) = 0, NULL, i + pick(i, 5, 3)) AS parcel, i % 1000 AS amount,
    'P' || lpad(i::text, 9, '0') AS label
FROM range(2000000) t(i);
CREATE TABLE receipts AS SELECT i + pick(i, 6, 3) AS bill, i % 5 AS method FROM range(2000000) t(i);

-- Its order ends after 60% of its rows.
CREATE TABLE returns AS
SELECT i AS id, if(i < 3600000, i // 3, pick(i, 7, 2000000)) AS parcel FROM range(6000000) t(i);
CREATE TABLE complaints AS SELECT i AS id, pick(i, 8, 2000000) AS parcel FROM range(4000000) t(i);

CREATE TABLE depots AS SELECT i AS id, i % 10 AS region FROM range(100) t(i);
