-- Tables whose trouble lies where no sample looks: in the last rows, or in a few rare keys.

CREATE MACRO pick(i, salt, n) AS (hash(i * 1009 + salt) % n)::bigint;

-- One event in twenty has a leg. The last 20,000 each have 100,000, of which `hubs` keeps one.
CREATE TABLE events AS
SELECT i, if(i >= 3980000, 10000, pick(i, 1, 400000)) AS k FROM range(4000000) t(i);
CREATE TABLE legs AS
SELECT if(i < 20000, i, 10000) AS k, i % 1000 AS h, if(i < 20000, 0, 9) AS load
FROM range(120000) t(i);
CREATE TABLE hubs AS SELECT i AS h, 5 AS cap FROM range(1000) t(i);

CREATE TABLE parcels AS SELECT i AS k, i % 7 AS v FROM range(400000) t(i);
CREATE TABLE notes AS SELECT i * 300 AS k, i % 7 AS v, repeat(md5(i::text), 7) AS note FROM range(400000) t(i);

-- Node 0 follows, and is followed by, all the others, which lie on a ring.
CREATE TABLE follows AS
SELECT unnest([0, i, i]) AS src, unnest([i, 0, i % 60000 + 1]) AS dst FROM range(1, 60001) t(i);
