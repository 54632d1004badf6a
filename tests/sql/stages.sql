-- Operators whose rows must meet in one place, or be merged from several.

-- Aggregates, also of no rows and of a NULL key.
SELECT count(*), count(v), sum(v), min(s), max(s), avg(v) FROM a;
SELECT count(*), count(v), sum(v), min(s), avg(v) FROM nothing;
SELECT count(*) FROM a WHERE id < 0;
SELECT k, count(*) FROM nothing GROUP BY k;
SELECT k, count(*), count(DISTINCT v), sum(DISTINCT v), count(DISTINCT s) FROM a GROUP BY k;
SELECT k, sum(v) FILTER (WHERE s = 'ant') FROM a GROUP BY k HAVING count(*) > 1;
SELECT k, array_agg(id ORDER BY id DESC), string_agg(s, ',' ORDER BY id) FROM a GROUP BY k;
SELECT k, s, grouping(k, s), sum(v) FROM a GROUP BY ROLLUP (k, s);
SELECT k, count(*) FROM nothing GROUP BY GROUPING SETS ((k), ());
SELECT DISTINCT k, v FROM a;
SELECT DISTINCT ON (k) k, id FROM a ORDER BY k, id DESC;
SELECT max(n) FROM (SELECT count(*) AS n FROM a JOIN b USING (k) GROUP BY a.id) AS t;

-- Windows.
SELECT id, row_number() OVER (ORDER BY id DESC), count(*) OVER () FROM a;
SELECT id, rank() OVER (PARTITION BY k ORDER BY v), sum(v) OVER (PARTITION BY s) FROM a;
SELECT id, lag(v) OVER w, lead(v, 2, -1) OVER w FROM a WINDOW w AS (PARTITION BY k % 2 ORDER BY id);
SELECT id, sum(v) OVER (ORDER BY id ROWS BETWEEN 1 PRECEDING AND 2 FOLLOWING) FROM a;
SELECT k, sum(v), rank() OVER (ORDER BY sum(v) DESC) FROM a GROUP BY k;

-- A join must not filter the rows that a window or a limit below it sees.
SELECT t.id, t.n FROM (SELECT id, k, row_number() OVER (ORDER BY id) AS n FROM a) t JOIN c USING (k);
SELECT t.id, c.id FROM (SELECT id, k FROM a ORDER BY id DESC LIMIT 5) t JOIN c USING (k);

-- Order and limits.
SELECT id FROM a ORDER BY v, id;
SELECT id FROM a ORDER BY v DESC, s NULLS FIRST, id;
SELECT id, k FROM a ORDER BY k LIMIT 4 OFFSET 2;
SELECT id FROM a ORDER BY id OFFSET 7;
SELECT id FROM a LIMIT 3;
SELECT id FROM a LIMIT 0;
SELECT count(*) FROM (SELECT id FROM a LIMIT 7 OFFSET 5) AS t;
SELECT a.id, b.id FROM a FULL JOIN b USING (k) ORDER BY a.v + b.v DESC LIMIT 6;

-- Unions, below and above a join.
SELECT k FROM a UNION ALL SELECT k FROM c UNION ALL SELECT k FROM nothing ORDER BY 1;
SELECT k, s FROM a UNION SELECT k, s FROM b;
SELECT u.id, c.id FROM (SELECT id, k FROM a UNION ALL SELECT -id, k FROM b) u FULL JOIN c USING (k);

-- Rows that come from no table.
SELECT 1 + 1;
SELECT id, name FROM a JOIN (VALUES (1, 'one'), (2, 'two'), (NULL, 'none')) AS t(k, name) USING (k);
SELECT id, unnest(tags) FROM types;
WITH RECURSIVE t(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM t WHERE n < 5)
SELECT n, id FROM t JOIN c ON n = k;

-- Every type crosses an exchange, as a value and as a key.
SELECT x.* FROM types x JOIN types y ON x.id = y.id;
SELECT x.id, y.id FROM types x JOIN types y USING (flag, small, single, price, day);
SELECT x.id, y.id FROM types x FULL JOIN types y USING (big, dbl, label, moment, instant, raw);
SELECT flag, price, day, raw, count(*) FROM types GROUP BY flag, price, day, raw;
