-- Every type of join, on keys with NULLs and duplicates.
SELECT a.id, b.id FROM a JOIN b ON a.k = b.k;
SELECT a.id, b.id FROM a LEFT JOIN b ON a.k = b.k;
SELECT a.id, b.id FROM a RIGHT JOIN b ON a.k = b.k;
SELECT a.id, b.id FROM a FULL JOIN b ON a.k = b.k;
SELECT a.id, b.id FROM a CROSS JOIN b;
SELECT id FROM a WHERE EXISTS (SELECT 1 FROM b WHERE b.k = a.k);
SELECT id FROM a WHERE NOT EXISTS (SELECT 1 FROM b WHERE b.k = a.k);
SELECT id FROM a WHERE v = 70 OR EXISTS (SELECT 1 FROM b WHERE b.k = a.k AND b.v > 10);
SELECT id FROM a WHERE k NOT IN (SELECT k FROM b);
SELECT id FROM a WHERE k NOT IN (SELECT k FROM c);
SELECT id FROM a WHERE k NOT IN (SELECT k FROM nothing);

-- Keys: several, of text, of different widths, computed, and null-safe.
SELECT a.id, b.id FROM a JOIN b ON a.k = b.k AND a.v = b.v;
SELECT a.id, b.id FROM a FULL JOIN b ON a.s = b.s;
SELECT a.id, c.id FROM a JOIN c ON a.k = c.k;
SELECT a.id, b.id FROM a LEFT JOIN b ON a.k + 1 = b.k * 2;
SELECT a.id, b.id FROM a LEFT JOIN b ON a.k IS NOT DISTINCT FROM b.k;
SELECT k, a.id, b.id FROM a FULL JOIN b USING (k);

-- A condition in ON is not a filter in WHERE.
SELECT a.id, b.id FROM a LEFT JOIN b ON a.k = b.k AND a.v < b.v;
SELECT a.id, b.id FROM a LEFT JOIN b ON a.k = b.k AND a.v = 10;
SELECT a.id, b.id FROM a FULL JOIN b ON a.k = b.k AND a.v <> b.v;
SELECT a.id, b.id FROM a LEFT JOIN b ON a.k = b.k WHERE b.v IS NULL;

-- No equality at all.
SELECT a.id, b.id FROM a JOIN b ON a.v < b.v;
SELECT a.id, b.id FROM a FULL JOIN b ON a.v > b.v + 20;
SELECT a.id, b.id FROM a LEFT JOIN b ON a.k = b.k OR a.v = b.v;

-- An empty side.
SELECT a.id, n.id FROM a JOIN nothing n ON a.k = n.k;
SELECT a.id, n.id FROM a LEFT JOIN nothing n ON a.k = n.k;
SELECT a.id, n.id FROM nothing n FULL JOIN a ON a.k = n.k;
SELECT count(*), sum(a.v) FROM a JOIN nothing n ON a.k = n.k;

-- Outer joins do not associate.
SELECT a.id, b.id, c.id FROM a LEFT JOIN b ON a.k = b.k JOIN c ON c.v = coalesce(b.v, 20);
SELECT a.id, b.id, c.id FROM a LEFT JOIN (b JOIN c ON b.k = c.k) ON a.k = b.k;
SELECT a.id, b.id, c.id FROM a FULL JOIN b ON a.k = b.k FULL JOIN c ON b.k = c.k;
SELECT a.id, t.one FROM a LEFT JOIN (SELECT k, 1 AS one FROM b) t ON a.k = t.k;

-- One subplan with two readers.
WITH t AS (SELECT k, sum(v) AS v FROM a GROUP BY k) SELECT x.k, y.k FROM t x JOIN t y ON x.v < y.v;

-- A word before JOIN is an alias, so only the missing condition tells that it was not understood.
-- error: 42601
SELECT * FROM a POSITIONAL JOIN b;
-- error: 42601
SELECT * FROM a LEFT JOIN b;
-- error: 42601
SELECT (SELECT count(*) FROM (a PASTE JOIN b) JOIN a AS c ON true);
