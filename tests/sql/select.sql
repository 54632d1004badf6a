-- Set operations count copies, and treat NULLs as equal.
SELECT k, v FROM a EXCEPT ALL SELECT k, v FROM b;
SELECT k FROM a INTERSECT ALL SELECT k FROM b;
SELECT k FROM a EXCEPT SELECT k FROM c;
SELECT k, s FROM a INTERSECT SELECT k, s FROM b;
SELECT k FROM a EXCEPT ALL SELECT k FROM a WHERE id > 2 EXCEPT ALL SELECT 1;
SELECT DISTINCT k FROM a INTERSECT ALL SELECT k FROM b;
SELECT k, k FROM a INTERSECT ALL SELECT k, id FROM b;
SELECT price FROM types UNION ALL SELECT dbl FROM types UNION ALL SELECT NULL;

-- Names may repeat.
SELECT id, id, k AS id, count(*) OVER (), count(*) OVER () FROM a;
SELECT id, * FROM a ORDER BY id;
SELECT a.*, a.k, b.k, b.* FROM a JOIN b ON a.id = b.id;
SELECT *, k + 1 AS v FROM a;
SELECT DISTINCT a.k, b.k FROM a, b ORDER BY b.k, a.k;
SELECT -v AS v FROM a ORDER BY a.v, id;
SELECT k, CAST(k AS text), 1, 1 FROM a;
SELECT sum(v), sum(v::double precision) / 4, sum(v) FROM a;
SELECT k, k, count(*) FROM a GROUP BY k, k;
-- duckdb: SELECT count(*) FROM a
SELECT count FROM (SELECT count(*) FROM a) counted;
SELECT * FROM (SELECT k FROM c), (SELECT k FROM nothing UNION SELECT 1);

-- A shared column takes the value of the side that has a row.
SELECT id, a.k, b.k FROM b RIGHT JOIN a USING (id);
SELECT * FROM c FULL JOIN b USING (id);
SELECT * FROM (SELECT id, v FROM b) z LEFT JOIN (SELECT id, s FROM c) y USING (id);
SELECT k, count(*) FROM a FULL JOIN b USING (k) FULL JOIN c USING (k) WHERE k > 1 GROUP BY k ORDER BY k;
SELECT k, a.k, c.id FROM a JOIN b USING (k) JOIN c USING (k);
SELECT * FROM a NATURAL FULL JOIN b;
SELECT * FROM (SELECT id, k FROM c FULL JOIN b USING (id, k)) j WHERE j.k > 4;

-- Filters stop where they would change the answer.
SELECT count(*) FROM a HAVING 1 = 0;
SELECT * FROM (SELECT count(*) AS n, 1 AS one FROM a) t WHERE one = 2;
SELECT * FROM (SELECT k, sum(v) FROM a GROUP BY ROLLUP (k)) t WHERE k IS NULL;
SELECT * FROM (SELECT id, k, rank() OVER (PARTITION BY k ORDER BY id) AS r FROM a) t WHERE id > 1 AND k = 1;
SELECT * FROM (SELECT id FROM a ORDER BY id LIMIT 3) t WHERE id > 1;
SELECT a.id, b.id FROM a LEFT JOIN b ON a.k = b.k WHERE a.k IS NULL OR b.v > 10;
SELECT a.id, b.id FROM a LEFT JOIN b ON a.k = b.k AND a.k = 1 WHERE b.k IS NULL;
SELECT a.id, b.id FROM a FULL JOIN b ON a.k = b.k WHERE a.k > 1;
SELECT a.id, b.id FROM a, b WHERE (a.k = b.k AND a.v = 10) OR (b.k = a.k AND b.v = 30);
SELECT a.id, b.id FROM a JOIN b ON a.k IS NOT DISTINCT FROM b.k AND a.v = b.v WHERE a.k IS NULL;

-- Other clauses.
SELECT DISTINCT ON (k) k, id, s FROM a ORDER BY k, id DESC;
SELECT DISTINCT ON (1) k + 1, id FROM a ORDER BY 1, id DESC;
SELECT id FROM a ORDER BY id OFFSET 2 FETCH FIRST 3 ROWS ONLY;
-- duckdb: SELECT id FROM a ORDER BY v DESC NULLS FIRST, id LIMIT 3
SELECT id FROM a ORDER BY v DESC, id LIMIT 3;
SELECT k, s, grouping(k, s), count(*) FROM a GROUP BY CUBE (k, s);
SELECT k, count(DISTINCT v), count(*), sum(v), min(s), avg(DISTINCT v) FROM a GROUP BY k;
SELECT count(DISTINCT v), count(*), sum(v) FROM nothing;
SELECT count(DISTINCT k), sum(DISTINCT v), avg(DISTINCT v), stddev(DISTINCT v) FROM a;
SELECT id, sum(v) OVER w, avg(v * 0.5) OVER w, var_pop(v) OVER w FROM a WINDOW w AS (ORDER BY id ROWS 1 PRECEDING);
SELECT corr(v, id), covar_samp(v, id), regr_slope(v, id), regr_intercept(v, id), regr_r2(v, id), variance(v) FROM a;
WITH RECURSIVE n(i) AS (SELECT id FROM c WHERE id = 1 UNION ALL SELECT i + 1 FROM n WHERE i < 5) SELECT sum(i) FROM n;
SELECT DISTINCT upper(s) FROM a ORDER BY upper(s);
-- duckdb: SELECT -v FROM a ORDER BY a.v + 1 NULLS LAST, id LIMIT 3
SELECT -v AS v FROM a ORDER BY v + 1, id LIMIT 3;
SELECT * FROM (VALUES (1.0 / 3, 1.555::numeric(3, 1)), (0.1::double precision, 2.25)) t;
SELECT * FROM generate_series(timestamp '2024-01-01', timestamp '2024-01-03', interval '1 day') g(d);
-- error: 53200
SELECT count(*) FROM generate_series(date '2000-01-01', date '2200-01-01', interval '1 microsecond');
-- Whichever rows the limit picks, the subquery is evaluated for those.
SELECT count((SELECT max(b.id) FROM b WHERE b.id + 9 > few.id)) FROM (SELECT id FROM a LIMIT 3) few;
