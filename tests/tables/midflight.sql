-- Tables whose trouble lies where no sample looks: in the last rows, or in a few rare keys.

CREATE MACRO pick(i, salt, n) AS (hash(i * 1009 + salt) % n)::bigint;

-- One event in twenty has a leg. 100,000 in the slice that is read last each have 2,000 more,
-- all of which `hubs` drops.
CREATE TABLE events AS
SELECT i, if(i BETWEEN 380000 AND 479999, 1 + i % 200, pick(i, 1, 400000) * 201) AS k FROM range(4000000) t(i);
CREATE TABLE legs AS
SELECT if(i < 20000, i * 201, 1 + i % 200) AS k, i % 1000 AS h, if(i < 20000, 0, 9) AS load
FROM range(420000) t(i);
CREATE TABLE hubs AS SELECT i AS h, 5 AS cap FROM range(1000) t(i);

CREATE TABLE parcels AS SELECT i * 201 AS k, i % 7 AS v FROM range(400000) t(i);
CREATE TABLE notes AS SELECT i * 300 AS k, i % 7 AS v, repeat(md5(i::text), 7) AS note FROM range(400000) t(i);

-- Node 0 follows, and is followed by, all the others, which lie on a ring.
CREATE TABLE follows AS
SELECT unnest([0, i, i]) AS src, unnest([i, 0, i % 60000 + 1]) AS dst FROM range(1, 60001) t(i);
