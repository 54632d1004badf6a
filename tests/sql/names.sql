-- Which table, and which query, a name belongs to.

-- A shared column of a subquery hides the enclosing query's column of that name.
SELECT id FROM a WHERE k IN (SELECT k FROM b JOIN c USING (k));
SELECT id, (SELECT max(k) FROM b JOIN c USING (k)) FROM a;
SELECT id, (SELECT count(*) FROM b FULL JOIN c USING (k) WHERE k > 3) FROM a;
SELECT id, (SELECT c.s FROM b JOIN c USING (k) ORDER BY k DESC LIMIT 1) FROM a;
SELECT id, (SELECT count(*) FROM (SELECT 1 FROM b JOIN c USING (k) GROUP BY k) AS q) FROM a;
SELECT id, (SELECT max(v) FROM b NATURAL JOIN c HAVING max(v) > 0) FROM a;
-- error: 42702
SELECT id FROM a WHERE k IN (SELECT k FROM b JOIN c ON b.k = c.k);

-- A subquery can read a shared column of the query around it, and not one further out.
SELECT k FROM a JOIN b USING (k) WHERE EXISTS (SELECT 1 FROM types WHERE id = k + 2);
SELECT k, (SELECT label FROM types WHERE id = k) FROM a FULL JOIN b USING (k);
SELECT k, next FROM a JOIN b USING (k), LATERAL (SELECT k + 1 AS next) AS l;
SELECT id, (SELECT count(*) FROM a JOIN b USING (k) WHERE EXISTS (SELECT 1 FROM types WHERE id = k + 2))
FROM c;
-- error: 42703
SELECT (SELECT k), (SELECT count(*) FROM a JOIN b USING (k)) FROM types;

-- Columns that a nested query shares are still two in the enclosing one.
SELECT * FROM a JOIN b ON a.k = b.k WHERE a.k IN (SELECT k FROM a JOIN b USING (k));
SELECT * FROM a JOIN b ON a.k = b.k, (SELECT count(*) FROM a JOIN b USING (k)) AS s;
WITH s AS (SELECT k AS j FROM a JOIN b USING (k) UNION SELECT 3) SELECT * FROM a JOIN b ON a.k = b.k JOIN s ON j = a.k;
SELECT * FROM (a JOIN b USING (id, k, v, s)) AS both_tables;

-- A column of an enclosing query keeps its name when it is selected.
SELECT l.k, l.s FROM a, LATERAL (SELECT a.k, s) AS l;
SELECT id FROM a WHERE v IN (SELECT v FROM b WHERE k IN (SELECT k FROM (SELECT a.k) AS own));

-- By the standard this aggregates the rows of `a`.
SELECT (SELECT max(a.v)) FROM a;

SELECT x, k FROM a AS t (x);
SELECT * FROM a LEFT JOIN b JOIN c ON b.k = c.k ON a.k = b.k;
WITH x AS MATERIALIZED (SELECT k FROM a), y AS NOT MATERIALIZED (SELECT k FROM b) SELECT * FROM x JOIN y USING (k);
SELECT count(*), sum(k) FROM (FROM c) AS s;
