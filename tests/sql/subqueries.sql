-- Scalar subqueries, uncorrelated.
SELECT id, (SELECT max(v) FROM b), (SELECT max(v) FROM nothing), (SELECT count(*) FROM nothing) FROM a;
SELECT id FROM a WHERE k = (SELECT k FROM c WHERE id = 2);
SELECT id, (SELECT v FROM c WHERE id = 99), (SELECT v FROM c ORDER BY id DESC LIMIT 1) FROM a;
SELECT (SELECT id FROM nothing) IS NULL, (SELECT 1), (SELECT count(*) FROM a HAVING count(*) > 99);
SELECT sum((SELECT max(v) FROM b)), sum((SELECT max(v) FROM c)) FROM a;
-- error: 21000
SELECT id FROM a WHERE k = (SELECT k FROM b);
-- error: 21000
SELECT (SELECT k FROM b WHERE k IS NULL);

-- Scalar subqueries, correlated. An outer row without matches still has a count.
SELECT id, (SELECT count(*) FROM b WHERE b.k = a.k) FROM a;
SELECT id FROM a WHERE (SELECT count(*) FROM b WHERE b.k = a.k) = 0;
SELECT id, (SELECT coalesce(sum(v), -1) + count(v) + a.id FROM b WHERE b.k = a.k) FROM a;
SELECT id, (SELECT count(*) FROM b WHERE b.k = a.k HAVING count(*) < 2) FROM a;
SELECT id, (SELECT count(*) FROM b WHERE b.k < a.k) FROM a;
SELECT id, (SELECT count(*) FROM b WHERE b.k = a.k OR a.k IS NULL) FROM a;
SELECT id, (SELECT count(*) FROM b WHERE b.k IS NOT DISTINCT FROM a.k AND a.v > 0) FROM a;
SELECT id, (SELECT count(*) FROM b WHERE a.v > 0) FROM a;
SELECT id, (SELECT sum(b.v * a.v) FROM b WHERE b.k = a.k) FROM a;
SELECT id, (SELECT count(DISTINCT v) FROM b WHERE b.k + 1 = a.k) FROM a;
SELECT id, (SELECT max(n) FROM (SELECT count(*) AS n FROM b WHERE b.id > a.id GROUP BY k) g) FROM a;
SELECT id, (SELECT count(*) FROM c WHERE c.k = a.k GROUP BY c.v) FROM a;
SELECT id, (SELECT s FROM b WHERE b.id = a.id), (SELECT a.k + 1), (SELECT a.k WHERE a.v > 10) FROM a;
SELECT id, (SELECT id FROM b WHERE b.k = a.k ORDER BY v DESC NULLS LAST, id LIMIT 1) FROM a;
SELECT id, (SELECT id FROM b WHERE b.k <= a.k ORDER BY id LIMIT 1 OFFSET 1) FROM a;
SELECT id, (SELECT id FROM b ORDER BY abs(b.v - a.v) NULLS LAST, id LIMIT 1) FROM a;
SELECT id, (SELECT DISTINCT v FROM c WHERE c.k = a.k) FROM a;
SELECT id, (SELECT count(*) FROM a WHERE a.k = outside.k) FROM a outside;
SELECT id, (SELECT count(*) FROM a WHERE a.id < 3) FROM a;
-- Only the rows that ask can have too many answers.
SELECT id FROM a WHERE k > 2 AND (SELECT v FROM b WHERE b.k = a.k) > 8;
-- duckdb: SELECT id, CASE WHEN k > 2 THEN (SELECT max(v) FROM b WHERE b.k = a.k) END FROM a
SELECT id, CASE WHEN k > 2 THEN (SELECT v FROM b WHERE b.k = a.k) END FROM a;
-- error: 21000
SELECT id, (SELECT v FROM b WHERE b.k = a.k) FROM a;

-- Three-valued logic.
SELECT id, k IN (SELECT k FROM b), k IN (SELECT k FROM c), k IN (SELECT k FROM nothing) FROM a;
SELECT id, k NOT IN (SELECT k FROM b), k NOT IN (SELECT k FROM c), k NOT IN (SELECT k FROM nothing) FROM a;
SELECT id FROM a WHERE id = 1 OR k NOT IN (SELECT k FROM b);
SELECT id FROM a WHERE NOT (k IN (SELECT k FROM c) AND v > 0);
SELECT id FROM a WHERE (k IN (SELECT k FROM b)) IS NULL;
SELECT id FROM a WHERE v NOT IN (SELECT v FROM b WHERE b.k = a.k);
SELECT id, v NOT IN (SELECT v FROM b WHERE b.k < a.k) FROM a;
SELECT id, v IN (SELECT count(*) FROM b WHERE b.k = a.k) FROM a;
SELECT id, CASE WHEN s IN (SELECT s FROM b WHERE b.id <> a.id) THEN 'yes' ELSE 'no' END FROM a;
SELECT 1 IN (SELECT k FROM b), 99 IN (SELECT k FROM b), NULL IN (SELECT k FROM nothing);
SELECT id, v > ANY (SELECT v FROM b), v >= ALL (SELECT v FROM c), v < ALL (SELECT v FROM b) FROM a;
SELECT id, v <> ANY (SELECT v FROM b WHERE b.k = a.k), v = ALL (SELECT v FROM b WHERE b.k = a.k) FROM a;
SELECT id FROM a WHERE v <= ALL (SELECT v FROM b WHERE b.k > a.k);
SELECT id FROM a WHERE v > ALL (SELECT v FROM nothing);
SELECT id, EXISTS (SELECT 1 FROM b), EXISTS (SELECT 1 FROM nothing), EXISTS (SELECT 1 FROM b WHERE a.v > 10) FROM a;
SELECT id FROM a WHERE EXISTS (SELECT count(*) FROM nothing WHERE nothing.k = a.k);
SELECT id FROM a WHERE EXISTS (SELECT 1 FROM b WHERE b.k = a.k OFFSET 1);

-- Several columns.
SELECT id FROM a WHERE (k, v) IN (SELECT k, v FROM b);
-- duckdb: SELECT id FROM a WHERE NOT EXISTS (SELECT 1 FROM b WHERE b.k > 0 AND (a.k = b.k AND a.v = b.v) IS NOT FALSE)
SELECT id FROM a WHERE (k, v) NOT IN (SELECT k, v FROM b WHERE k > 0);
-- duckdb: SELECT id, (SELECT CASE max(CASE WHEN a.k + 0 = b.k AND a.s = b.s THEN 2 WHEN (a.k = b.k AND a.s = b.s) IS NULL THEN 1 ELSE 0 END) WHEN 2 THEN true WHEN 0 THEN false END FROM b WHERE b.k > 0) FROM a
SELECT id, (k + 0, s) IN (SELECT k, s FROM b WHERE k > 0) FROM a;
-- duckdb: SELECT id FROM a WHERE NOT EXISTS (SELECT 1 FROM b WHERE (a.id = b.id AND a.k = b.k AND a.v = b.v AND a.s = b.s) IS NOT FALSE)
SELECT id FROM a WHERE (id, k, v, s) NOT IN (SELECT * FROM b);

-- In every clause.
SELECT k, count(*) FROM a GROUP BY k HAVING count(*) > (SELECT count(*) FROM b WHERE b.k = a.k);
SELECT k, (SELECT max(v) FROM b WHERE b.k = a.k), sum(v) FROM a GROUP BY k;
SELECT k FROM a GROUP BY k HAVING max(v) IN (SELECT v FROM b);
SELECT sum((SELECT count(*) FROM b WHERE b.k = a.k)) FROM a;
SELECT (SELECT count(*) FROM b WHERE b.k = a.k) AS n, count(*) FROM a GROUP BY 1;
SELECT id FROM a ORDER BY (SELECT count(*) FROM b WHERE b.k = a.k), id LIMIT 4;
SELECT id, rank() OVER (ORDER BY (SELECT count(*) FROM b WHERE b.k = a.k)) FROM a;
SELECT a.id, b.id FROM a JOIN b ON a.k = b.k AND EXISTS (SELECT 1 FROM c WHERE c.k = a.k AND c.v < b.v);
SELECT a.id, b.id FROM a LEFT JOIN b ON a.k = b.k AND b.v IN (SELECT v FROM c);
-- duckdb: SELECT a.id, m.b FROM a LEFT JOIN (SELECT a.id, b.id AS b FROM a, b WHERE b.id = (SELECT max(id) FROM b WHERE b.k = a.k)) m USING (id)
SELECT a.id, b.id FROM a LEFT JOIN b ON b.id = (SELECT max(id) FROM b WHERE b.k = a.k);
-- duckdb: SELECT a.id, m.b FROM a LEFT JOIN (SELECT a.id, b.id AS b FROM a, b WHERE a.k = b.k AND EXISTS (SELECT 1 FROM c WHERE c.k = a.k AND c.v < b.v)) m USING (id)
SELECT a.id, b.id FROM b RIGHT JOIN a ON a.k = b.k AND EXISTS (SELECT 1 FROM c WHERE c.k = a.k AND c.v < b.v);
SELECT * FROM (VALUES (1, (SELECT max(v) FROM b)), (2, 3)) t(x, y);

-- Nested, and with every operator inside.
SELECT id FROM a WHERE EXISTS (SELECT 1 FROM b WHERE b.k = a.k AND EXISTS (SELECT 1 FROM c WHERE c.k = b.k AND c.v = a.v));
SELECT id FROM a WHERE NOT EXISTS (SELECT 1 FROM c WHERE c.k < 3 AND NOT EXISTS (SELECT 1 FROM b WHERE b.k = c.k AND b.v >= a.v));
SELECT id, (SELECT sum((SELECT count(*) FROM c WHERE c.k = b.k AND c.v > a.v)) FROM b WHERE b.id < a.id) FROM a;
SELECT id, (SELECT count(*) FROM (SELECT v FROM b WHERE b.k = a.k UNION SELECT v FROM c WHERE c.k > a.k) u) FROM a;
SELECT id, (SELECT count(*) FROM (SELECT v FROM b EXCEPT ALL SELECT v FROM c WHERE c.k = a.k) u) FROM a;
SELECT id, (SELECT count(c.id) FROM b LEFT JOIN (SELECT * FROM c WHERE c.v > a.v) c ON c.k = b.k) FROM a;
-- duckdb: SELECT id, (SELECT count(*) FROM b WHERE b.v > a.v) + (SELECT count(*) FROM c WHERE NOT EXISTS (SELECT 1 FROM b WHERE b.v > a.v AND b.id = c.id)) FROM a
SELECT id, (SELECT count(*) FROM (SELECT * FROM b WHERE b.v > a.v) b FULL JOIN c ON c.id = b.id) FROM a;
SELECT id, (SELECT max(r) FROM (SELECT rank() OVER (ORDER BY v) AS r FROM b WHERE b.k <= a.k) w) FROM a;

-- LATERAL.
SELECT a.id, m.id FROM a, LATERAL (SELECT id FROM b WHERE b.k = a.k) m;
SELECT a.id, m.* FROM a, LATERAL (SELECT count(*) AS n, max(v) AS top FROM b WHERE b.k = a.k) m;
SELECT a.id, m.* FROM a LEFT JOIN LATERAL (SELECT id, a.v + v AS w FROM b WHERE b.k >= a.k ORDER BY id LIMIT 2) m ON true;
SELECT a.id, m.n FROM a JOIN LATERAL (SELECT count(*) AS n FROM b WHERE b.k = a.k) m ON m.n < a.k;
SELECT a.id, y FROM a, LATERAL (SELECT a.k + 1 AS x) p, LATERAL (SELECT x * 2 AS y) q;
SELECT a.id, x FROM a, LATERAL (VALUES (a.k), (a.v)) t(x);
SELECT a.id, c.id, m.id FROM a, c JOIN LATERAL (SELECT id FROM b WHERE b.k = a.k AND b.v = c.v) m ON true;
SELECT id, tag FROM types, unnest(tags) t(tag);

-- Outer rows that could come out differently twice are computed once.
SELECT count(*), min(n) FROM (
    SELECT (SELECT count(*) FROM b WHERE b.id > x.r - 1) AS n FROM (SELECT random() AS r FROM a) x
) y;
SELECT count(*), min(n) FROM (
    SELECT (SELECT count(*) FROM b WHERE b.id > -x.id - x.place) AS n
    FROM (SELECT a.id, row_number() OVER (ORDER BY c.k > 9) AS place FROM a, c) x
) y;
SELECT count(*) FROM (SELECT id FROM a LIMIT 3) x, c
WHERE (SELECT max(id) FROM b WHERE b.id > -x.id - c.id) = 9;

-- A qualifier means a table before it means a column.
SELECT id, (SELECT count(*) FROM b WHERE b.k = s.k) FROM a s;
SELECT v.* FROM a v WHERE EXISTS (SELECT 1 FROM b WHERE b.id = v.k AND v > 10);
