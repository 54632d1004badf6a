-- Two names for one column.
SELECT x, y, count(*) FROM (SELECT k AS x, k AS y FROM a) t GROUP BY x, y;
SELECT x, y, count(*), grouping(x, y) FROM (SELECT k AS x, k AS y FROM a) t GROUP BY CUBE (x, y);
SELECT k, k FROM a UNION ALL SELECT k, v FROM b;
SELECT tags, unnest(tags), unnest(tags) FROM types;
SELECT t.x, t.y, b.id FROM (SELECT k AS x, k AS y FROM a) t FULL JOIN b ON t.x = b.k AND t.y = b.id;

-- Keys that are computed, on either side of an outer join.
SELECT a.id, b.id, c.id FROM a LEFT JOIN b ON a.k = b.k JOIN c ON coalesce(b.v, 20) = c.v;
SELECT a.id, b.id, c.id FROM a LEFT JOIN b ON a.k = b.k RIGHT JOIN c ON a.k + 1 = c.k;
SELECT a.id, b.id, c.id FROM a JOIN b ON a.k = b.k JOIN c ON a.v + b.v = c.v;
SELECT a.id, b.id FROM a FULL JOIN b ON a.k = b.k AND a.s IS NOT DISTINCT FROM b.s;
SELECT a.id, one FROM a LEFT JOIN (SELECT k, 1 AS one FROM b) t ON a.k = t.k AND a.id = t.one;
SELECT id, sum(v) OVER (PARTITION BY k % 2 ORDER BY -id), count(*) OVER (PARTITION BY 1) FROM a;
SELECT id FROM (SELECT id FROM a ORDER BY -id LIMIT 6 OFFSET 1) t ORDER BY id DESC LIMIT 3 OFFSET 4;

-- Tables that travel with the query.
SELECT count(*), sum(n) FROM generate_series(1, 3000000, 7) t (n) WHERE n % 3 = 0;
SELECT a.id, n FROM a JOIN range(10, 0, -3) t (n) ON n = a.id;
SELECT count(*) FROM range(0);
SELECT a.id, t.name FROM a LEFT JOIN (VALUES (1, 'one'), (NULL, 'none'), (2, NULL)) t (k, name) USING (k);

-- Subplans that are computed once.
WITH t AS (SELECT k, sum(v) AS total, count(*) AS n FROM a GROUP BY k) SELECT x.k, y.n FROM t x JOIN t y ON x.total < y.total;
WITH t AS (SELECT id, random() AS r FROM a) SELECT count(*) FROM t x JOIN t y ON x.r = y.r WHERE x.id > 2;
WITH t AS (SELECT id FROM a LIMIT 4) SELECT count(*) FROM t x JOIN t y USING (id);
WITH t AS (SELECT id, row_number() OVER (ORDER BY k) AS n FROM a) SELECT count(*) FROM t x JOIN t y USING (id, n);
SELECT count(DISTINCT r) FROM (SELECT random() AS r UNION ALL SELECT random()) t;
WITH RECURSIVE most AS (SELECT max(id) AS id FROM a), t (n) AS (SELECT id - 5 FROM most UNION ALL SELECT n + 1 FROM t, most WHERE n < id) SELECT x.n, y.n FROM t x JOIN t y ON x.n = y.n + 1;

-- A name that is defined twice, or that hides another.
SELECT (WITH t AS (SELECT id, random() AS r FROM a) SELECT count(*) FROM t x JOIN t y USING (r)), (WITH t AS (SELECT id, random() AS r FROM b) SELECT count(*) FROM t x JOIN t y USING (r));
WITH t AS (SELECT id FROM a WHERE id < 4) SELECT * FROM t, (WITH t AS (SELECT id * 10 AS id FROM t) SELECT t.id FROM t) u;
WITH a AS (SELECT id + 100 AS id FROM a) SELECT * FROM a;
-- error: 42712
WITH t AS (SELECT 1), t AS (SELECT 2) SELECT * FROM t;

-- Rows that are read twice, and are correlated themselves or part of a recursion.
-- duckdb: SELECT id, (SELECT count(*) FROM b WHERE b.k = a.k) FROM a
SELECT id, (WITH t AS (SELECT random() AS r FROM b WHERE b.k = a.k) SELECT count(*) FROM t x JOIN t y USING (r)) FROM a;
-- duckdb: SELECT id, (SELECT count(*) FROM b WHERE b.k = a.k) FROM a
SELECT id, (SELECT count(*) FROM (SELECT random() AS r FROM b WHERE b.k = a.k) t WHERE (SELECT count(*) FROM c WHERE c.id + 1 > t.r) > 0) FROM a;
-- duckdb: SELECT id, least(2, (SELECT count(*) FROM b WHERE b.id > a.id)) FROM a
SELECT id, (SELECT count(*) FROM (SELECT b.id FROM b WHERE b.id > a.id ORDER BY random() LIMIT 2) t WHERE (SELECT count(*) FROM b u WHERE u.id >= t.id) > 0) FROM a;
-- duckdb: SELECT * FROM range(1, 6)
WITH RECURSIVE t (n, id) AS (SELECT 1::bigint, 0::bigint UNION ALL SELECT n + 1, id FROM (SELECT n, b.id FROM t, b WHERE n < 5 ORDER BY n LIMIT 1) s WHERE (SELECT count(*) FROM b u WHERE u.id >= s.id) > 0) SELECT n FROM t;
-- duckdb: SELECT * FROM range(1, 6)
WITH RECURSIVE t (n, id) AS (SELECT 1::bigint, 0::bigint UNION ALL SELECT n + 1, id FROM (SELECT n, b.id, row_number() OVER (ORDER BY n) AS r FROM t, b WHERE n < 5) s WHERE r = 1 AND (SELECT count(*) FROM b u WHERE u.id >= s.id) > 0) SELECT n FROM t;
-- error: 0A000
WITH RECURSIVE t (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM (SELECT n, random() AS r FROM t WHERE n < 5) s WHERE (SELECT count(*) FROM b WHERE b.id > s.r) > 0) SELECT n FROM t;
-- duckdb: VALUES (10)
SELECT id FROM a WHERE 0 NOT IN (SELECT CASE WHEN random() < 0.5 THEN 0 END FROM b WHERE b.id = a.id);

-- A sort key that several items are called after.
-- duckdb: SELECT DISTINCT t::date, t FROM (SELECT TIMESTAMP '2024-01-01' + (id * 7 % 11) * INTERVAL '5 hours' AS t FROM a) s ORDER BY 1, 2 DESC
SELECT DISTINCT t::date, t FROM (SELECT TIMESTAMP '2024-01-01' + (id * 7 % 11) * INTERVAL '5 hours' AS t FROM a) s ORDER BY t::date, 2 DESC;
-- error: 42702
SELECT DISTINCT t::date, t FROM (SELECT TIMESTAMP '2024-01-01' AS t FROM a) s ORDER BY t;
-- error: 42702
SELECT id::text, id::float FROM a ORDER BY id;

-- Maps have no order.
-- error: 42883
SELECT min(MAP {'k': id}) FROM a;
-- duckdb: SELECT id, (SELECT b.v FROM b WHERE b.id = a.id) FROM a
SELECT id, (SELECT MAP {'k': b.v} FROM b WHERE b.id = a.id)['k'] FROM a;

-- A series' column is `value`, or is called by its alias.
-- duckdb: SELECT * FROM range(2, 4)
SELECT * FROM generate_series(1, 3) x JOIN generate_series(2, 5) y USING (value);
