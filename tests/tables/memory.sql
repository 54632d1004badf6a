-- Tables that do not fit a small worker, in one way or another.

-- Half of the rows have the key 0.
CREATE TABLE facts AS
SELECT i AS id,
       CASE WHEN i % 2 = 0 THEN 0 ELSE i END AS skewed,
       (hash(i) % 1000)::BIGINT AS amount,
       CASE WHEN i % 5 <> 0 THEN (hash(i, 1) % 100)::BIGINT END AS sparse,
       i % 3 AS third,
       repeat(md5(i::VARCHAR), 3) AS text
FROM range(6000000) AS t(i);

CREATE TABLE few AS SELECT i AS id, i * 50000 AS bound FROM range(10) AS t(i);
