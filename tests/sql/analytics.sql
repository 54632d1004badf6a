-- Words that only other systems reserve are names.
SELECT top.id, top FROM (SELECT id, k top FROM a) top;
-- duckdb: SELECT a.id, b.id FROM a JOIN b USING (k)
SELECT sample.id view, start.id sort FROM a sample JOIN b start USING (k);

-- Two casts of one column are two keys.
SELECT k::text, k::double precision, count(*) FROM a GROUP BY 1, 2;
SELECT moment::date, moment::time, grouping(moment::date) FROM types
GROUP BY ROLLUP (moment::date, moment::time);
SELECT id, count(*) OVER (PARTITION BY millis::date), count(*) OVER (PARTITION BY millis) FROM edges;

-- Grouping sets.
SELECT k, v, s, count(*) FROM a GROUP BY ROLLUP ((k, v), s);
SELECT k, v, s, count(*) FROM a GROUP BY CUBE ((k, v), s);
SELECT k, v, count(*) FROM a GROUP BY GROUPING SETS (ROLLUP (k, v), (v));
SELECT k + 1, s, count(*) FROM a GROUP BY ROLLUP (1, 2);
SELECT k, s, count(*) FROM a GROUP BY (k, s);
SELECT count(*) FROM nothing GROUP BY ();

-- Windows.
SELECT id, sum(v) OVER (w ORDER BY id) FROM a WINDOW w AS (PARTITION BY k);
-- duckdb: SELECT id, sum(v) OVER (PARTITION BY k ORDER BY id ROWS 1 PRECEDING) FROM a
SELECT id, sum(v) OVER (o ROWS 1 PRECEDING) FROM a WINDOW w AS (PARTITION BY k), o AS (w ORDER BY id);
-- error: 42601
SELECT sum(v) OVER (w ORDER BY id) FROM a;
-- duckdb: SELECT id, count(*) OVER (ORDER BY tiny::int RANGE BETWEEN 5 PRECEDING AND 5 FOLLOWING) FROM edges
SELECT id, count(*) OVER (ORDER BY tiny RANGE BETWEEN 5 PRECEDING AND 5 FOLLOWING) FROM edges;
SELECT id, rank() OVER (ORDER BY clock), count(*) OVER (ORDER BY clock) FROM edges;
SELECT id, rank() OVER (ORDER BY raw) FROM types;
SELECT id, bool_or(v > 15) OVER w, bool_and(v > 5) OVER w FROM a WINDOW w AS (ORDER BY id ROWS 1 PRECEDING);

-- Aggregates.
-- duckdb: SELECT k, percentile_disc(0.5) WITHIN GROUP (ORDER BY v), max(s) FROM a GROUP BY k
SELECT k, percentile_disc(0.5) WITHIN GROUP (ORDER BY v), percentile_disc(0) WITHIN GROUP (ORDER BY s DESC)
FROM a GROUP BY k;
SELECT percentile_disc(0.9) WITHIN GROUP (ORDER BY v) FROM nothing;
SELECT k, percentile_cont(0.123456789) WITHIN GROUP (ORDER BY v), percentile_cont(0.9) WITHIN GROUP (ORDER BY id DESC)
FROM a GROUP BY k;
SELECT id, quantile_cont(v, 0.3) OVER (ORDER BY id ROWS 2 PRECEDING) FROM a;
-- error: 0A000
SELECT count(b.*) FROM a LEFT JOIN b USING (k);

-- Functions that yield rows.
SELECT id, x FROM types LEFT JOIN LATERAL unnest(types.tags) AS t(x) ON true;
SELECT id, x, n FROM types, unnest(tags) WITH ORDINALITY AS t(x, n);
-- duckdb: SELECT id, tag FROM types CROSS JOIN unnest(tags) AS t(tag)
SELECT id, tag FROM types CROSS JOIN unnest(tags) AS tag;
-- duckdb: SELECT * FROM generate_series(1, 10, 3)
SELECT n FROM generate_series(1, 10, 3) n;
SELECT id, n FROM a, generate_series(1, k) AS t(n);
-- duckdb: SELECT id, unnest(generate_series(1, 2)) FROM c
SELECT id, generate_series(1, 2) FROM c;
-- duckdb: SELECT k FROM c
SELECT (pair).x FROM (SELECT named_struct('x', k) AS pair FROM c) t;

-- Recursion.
WITH RECURSIVE r(n) AS (SELECT 7 UNION SELECT k FROM r JOIN a ON a.id = n + 0) SELECT * FROM r;
-- error: 0A000
WITH RECURSIVE r(n) AS (SELECT 7 UNION SELECT k FROM a WHERE id IN (SELECT n FROM r)) SELECT * FROM r;
-- duckdb: SELECT i + 1, 100 * 1.05 ** i, 2 ** i FROM range(9) t(i)
WITH RECURSIVE r(n, x, y) AS (
    SELECT 1, 100.0, 1::numeric UNION ALL SELECT n + 1, x * 1.05, y * 2 FROM r WHERE n < 9
) SELECT * FROM r;

-- A window in the order of a span of time.
SELECT id, rank() OVER (ORDER BY k * INTERVAL '1 day'), count(*) OVER (ORDER BY k * INTERVAL '1 hour') FROM a;
SELECT id, count(*) OVER (ORDER BY moment - TIMESTAMP '2000-01-01') FROM types;

-- The first few of each partition, of which a shortlist is made before the sort.
SELECT id, place FROM (
    SELECT id, row_number() OVER (PARTITION BY k ORDER BY v DESC NULLS FIRST, id) AS place FROM a
) ranked WHERE place <= 2;
SELECT id, place, dense FROM (
    SELECT id, rank() OVER w AS place, dense_rank() OVER w AS dense
    FROM a WINDOW w AS (PARTITION BY s ORDER BY v NULLS LAST)
) ranked WHERE 2 > place;
SELECT id, dense FROM (
    SELECT id, dense_rank() OVER (ORDER BY v NULLS FIRST) AS dense FROM a
) ranked WHERE dense = 4;
SELECT id, total, next FROM (
    SELECT id, row_number() OVER w AS place, count(*) OVER (PARTITION BY k) AS total,
        lead(id) OVER w AS next
    FROM a WINDOW w AS (PARTITION BY k ORDER BY id)
) ranked WHERE place = 1;
SELECT id, other FROM (
    SELECT id, rank() OVER (ORDER BY id) AS place, rank() OVER (ORDER BY id DESC) AS other FROM a
) ranked WHERE place <= 3 AND other <= 9;
SELECT id, place FROM (SELECT id, rank() OVER (ORDER BY x) AS place FROM edges) ranked
WHERE place <= 2;
SELECT count(*), sum(n), sum(place) FROM (
    SELECT n, rank() OVER (PARTITION BY n % 1013, n % 3 = 0 ORDER BY n * 7919 % 101 DESC) AS place
    FROM generate_series(1, 200000) AS numbers (n)
) ranked WHERE place BETWEEN 2 AND 5;
SELECT count(*), sum(n), sum(place) FROM (
    SELECT n, row_number() OVER (
        PARTITION BY n % 1013 ORDER BY repeat('x', 40) || (n * 7919 % 10007), n DESC
    ) AS place
    FROM generate_series(1, 100000) AS numbers (n)
) ranked WHERE place < 4;
SELECT count(*), sum(n), sum(place) FROM (
    SELECT n, rank() OVER (PARTITION BY nullif(n % 1013, 5) ORDER BY n * 7919 % 101) AS place
    FROM generate_series(1, 200000) AS numbers (n)
) ranked WHERE place <= 3;
