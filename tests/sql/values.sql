-- Integers never wrap, and nothing divides by zero.
-- error: 22003
SELECT big * big FROM types;
-- error: 22003
SELECT 9223372036854775807 + id FROM types;
-- error: 22003
SELECT big::integer FROM types;
-- error: 22012
SELECT id / small FROM types;
-- error: 22012
SELECT 1 / dbl FROM types;
-- error: 22012
SELECT 1 / price FROM types;
SELECT id, CASE WHEN dbl <> 0 THEN 1 / dbl END, 1 / nullif(price, 0) FROM types;
SELECT sum(9223372036854775807 - id) FROM a;
-- error: 22003
SELECT -small FROM types;
-- duckdb: SELECT small::bigint * small * small, -small::bigint, id // 2 FROM types
SELECT (small * small * small)::bigint, -small::bigint, id / 2 FROM types;
-- duckdb: SELECT sum(v) // 7, sum(k)::double / 7, count(*) // 2 FROM c
SELECT sum(v) / 7, sum(k) / 7, sum(CASE WHEN k > 0 THEN 1 ELSE 0 END) / 2 FROM c;

-- Decimals are exact, and meet floats as floats.
SELECT 0.1 + 0.2 = 0.3, 1e3, 1e300, 2.50 * 4;
SELECT price / 3, price / 7 * (price / 3), price % 3, price * 1.075, round(price / 3, 2) FROM types;
SELECT avg(price), avg(small), sum(price), avg(price) * avg(price) FROM types;
SELECT id FROM types WHERE dbl > 0.05 AND dbl NOT IN (0.2, 0.3) AND dbl BETWEEN -1.5 AND 1e101;
SELECT coalesce(dbl, 0.5), CASE WHEN flag THEN price ELSE dbl END, greatest(dbl, 1.5), dbl * 0.5 FROM types;
SELECT power(1.5, 2), sqrt(2.0), ln(2.5), log(2.0), exp(1.0), abs(-1.5), floor(-1.5), ceiling(1.2), sign(-2.5), mod(7, 3);
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY v) FROM a;
-- duckdb: SELECT 3, -3, 2, 4, 2.68, 2.5, '12'
SELECT 2.5::int, (-2.5)::int, 2.5::float::int, 3.5::float::int, round(2.675::float::numeric, 2), 5::numeric / 2, 1234::varchar(2);
SELECT 0.0::float = -(0.0::float), 'NaN'::float = 'NaN'::float, 'NaN'::float > 1e300;
SELECT count(*) FROM (SELECT DISTINCT dbl * 0 FROM types WHERE dbl IS NOT NULL) zeros;

-- Precedence.
SELECT 2 + 3 ^ 2 * 2, 'n' || 1 + 2, 1 + 2 || 'n';
SELECT id FROM a WHERE k IS DISTINCT FROM 1 AND v > 0 OR NOT s IS NOT DISTINCT FROM 'ant' AND id < 5;

-- Rows.
-- duckdb: SELECT id, k = 1 AND v = 10, k > 1 OR (k = 1 AND v >= 20), (k = 1 AND v = 10) OR (k = 2 AND v = 30) FROM a
SELECT id, (k, v) = (1, 10), (k, v) >= (1, 20), (k, v) IN ((1, 10), (2, 30)) FROM a;
-- duckdb: SELECT id, k IN (1, NULL), k NOT IN (1, 2) FROM a
SELECT id, k = ANY (ARRAY[1, NULL]), k <> ALL (ARRAY[1, 2]) FROM a;

-- Dates and times.
SELECT day + 1, day - id, day - date '2024-01-01', day + interval '36 hours', interval '1 month' + day FROM types;
SELECT id FROM types WHERE day < date '2024-02-28' + interval '25 hours' AND day >= timestamp '1969-12-31 00:00:01';
SELECT id FROM types WHERE moment < '9999-12-31' AND moment >= day AND instant < now() AND day <= '2024-02-29';
SELECT id, moment - day > interval '12 hours', moment - timestamp '2024-02-27' > interval '2 days' FROM types;
SELECT interval '1 day' = interval '24 hours', interval '1 month' > interval '31 days';
-- duckdb: SELECT moment + id * interval '90 minutes', moment - interval '36 hours' FROM types
SELECT moment + id * interval '90 minutes', moment - interval '3 days' / 2 FROM types;
SELECT extract(day FROM moment - timestamp '2000-01-01'), extract(hour FROM moment - timestamp '2000-01-01') FROM types;
-- duckdb: SELECT epoch(moment - day::timestamp), microsecond(moment) / 1e6, year(day), date_trunc('month', moment) FROM types
SELECT extract(epoch FROM moment - day), extract(second FROM moment), extract(year FROM day), date_trunc('month', moment) FROM types;
SELECT age(moment, timestamp '2001-04-10 13:00')::text LIKE '22 years 10 mon% 18 days 23:30:45.123456' FROM types WHERE id = 1;
-- duckdb: SELECT timestamp '2024-02-29 13:30:45', timestamp '2024-07-01 16:00'
SELECT instant AT TIME ZONE 'Europe/Berlin', timestamp '2024-07-01 12:00' AT TIME ZONE 'America/New_York' AT TIME ZONE 'UTC' FROM types WHERE id = 1;
-- duckdb: SELECT strftime(moment, '%Y-%m-%d %H:%M'), strftime(day, '%a, %-d %B'), strftime(day, '%Y') FROM types
SELECT to_char(moment, 'YYYY-MM-DD HH24:MI'), to_char(day, 'Dy, FMDD FMMonth'), to_char(day, '%Y') FROM types;
-- duckdb: SELECT date '2024-03-05', date '2024-03-01', timestamp '2024-03-05 13:04:00.5'
SELECT to_date('05 Mar 2024', 'DD Mon YYYY'), to_date('202403', 'YYYYMM'), make_timestamp(2024, 3, 5, 13, 4, 0.5);

-- Text.
-- duckdb: SELECT '2024-02-29 12:30:45.123456', 'at 2024-02-29 12:30:45+00', '1', '1e+100', '1 day 02:00:00'
SELECT moment::text, 'at ' || instant, 1::float::text, 1e100::float::text, interval '1 day 2 hours'::text FROM types WHERE id = 1;
-- duckdb: SELECT s LIKE 'a%' OR s LIKE '_ee', s = 'a%', s <> 'ant' FROM a
SELECT s SIMILAR TO 'a%|_ee', s LIKE 'a!%' ESCAPE '!', s NOT SIMILAR TO 'b.e|[^b-z](n|m)t' FROM a;

-- Simplifying keeps NULLs and guards.
SELECT id, NOT (k IN (1, 2, 3, 4, 5) AND k IN (6, 7, 8, 9)), k IN (1, 2, 3, 4) AND k NOT IN (2, 5, 6, NULL) FROM a;
SELECT id, CASE WHEN v = 0 THEN false WHEN 100 / v > 4 THEN true ELSE false END FROM a WHERE v <> 20;
SELECT id FROM a WHERE CASE WHEN v <> 0 THEN 100 / v > 6 ELSE false END;
SELECT g, min(x)::text = 'NaN', max(x) > 1e300, max(x) < -1.7976931348623157e308 FROM (VALUES (1, 1::double precision), (1, 'NaN'), (1, 2), (2, '-inf')) t(g, x) GROUP BY g;

-- There is one NaN, above every number, whether it is stored or computed. And one zero.
SELECT id FROM edges WHERE x > 100;
SELECT x, count(*) FROM edges GROUP BY x ORDER BY x;
SELECT id, -x > 5, x * 0 > 5, x - x < 0, x / 2 * (x - x) = 'NaN', greatest(x * 0, 1) FROM edges;
SELECT id FROM edges ORDER BY x * 0, id;
SELECT id FROM edges ORDER BY x, id;
SELECT count(DISTINCT x), count(DISTINCT -x), min(x - x), max(-x) FROM edges;
SELECT id, rank() OVER (ORDER BY x), count(*) OVER (PARTITION BY x) FROM edges;

-- A constant between two ticks of a coarse timestamp is neither of them.
SELECT id, millis < timestamp '2024-01-01 00:00:00.0005', millis = timestamp '2024-01-01 00:00:00.0005',
    timestamp '2024-01-01 00:00:00.0005' <= millis, millis > timestamp '1969-12-31 23:59:59.9995'
FROM edges;
-- duckdb: SELECT abs(tiny::integer) FROM edges
SELECT abs(tiny) FROM edges;

-- Ranks and lengths are signed integers.
-- duckdb: SELECT id, (row_number() OVER (ORDER BY id) - 4) // 3, -rank() OVER (ORDER BY k) FROM a
SELECT id, (row_number() OVER (ORDER BY id) - 4) / 3, -rank() OVER (ORDER BY k) FROM a;
-- duckdb: SELECT id, len(tags) // 2 FROM types WHERE id <> 2
SELECT id, cardinality(tags) / 2 FROM types WHERE id <> 2;

SELECT id, millis < '2024-01-01 00:00:00.0005', millis IN (timestamp '2024-01-01 00:00:00.0005', timestamp '2024-01-02') FROM edges;
-- duckdb: SELECT id FROM types WHERE moment IS NOT NULL
SELECT id FROM types WHERE moment::timestamp(9) < '9999-12-31';
SELECT id, single::integer, single::numeric(6, 2) FROM types;
SELECT id FROM types WHERE price::numeric(10, 1) = 20.0;

-- Arguments at their edges.
SELECT id, lpad('a', v, '-'), rpad('ab', -1, '-') FROM a;
-- duckdb: SELECT NULL
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY NULL) FROM a;
-- error: 42601
SELECT (SELECT FROM b);

-- Decimals on both sides of 64 bits, in one batch and in another.
SELECT id, x * y, x + x, 1.50 - x, x * 2.5, id * y FROM (
    SELECT id, (big * 1000)::decimal(24, 2) AS x, price AS y FROM types
) wide;
SELECT sum(price * price), sum(price * small), sum(price * big), sum(1 - price) FROM types;
SELECT x * x, x - (-x) FROM (VALUES (9223372036854775807::decimal(19, 0)), (-9223372036854775808)) AS t (x);

-- The bounds of a column say nothing of these casts of it.
SELECT id FROM types WHERE moment::time = TIME '12:30:45.123456';
SELECT id FROM types WHERE moment::time > TIME '12:00';
SELECT id FROM types WHERE small::boolean = false;
-- duckdb: SELECT id, CASE WHEN big < 1e9 THEN big > 0 END, CASE WHEN price < 10 THEN price > 0 END FROM types
SELECT id, TRY_CAST(big AS integer) > 0, TRY_CAST(price AS decimal(3, 2)) > 0 FROM types;
SELECT id, flag = 't', 'false' <> flag, label ^@ 'Ham', ifnull(NULL, moment) FROM types;
-- duckdb: SELECT id, coalesce(lead(k) OVER (ORDER BY id), -1.4) FROM c
SELECT id, lead(k, 1, -1.4) OVER (ORDER BY id) FROM c;
-- duckdb: SELECT id, count(*) OVER (ORDER BY day RANGE INTERVAL '25 years' PRECEDING) FROM types
SELECT id, count(*) OVER (ORDER BY day RANGE '25 years'::interval PRECEDING) FROM types;
-- duckdb: SELECT id, (id || ' days')::interval + INTERVAL '02:03:04' + moment FROM types
SELECT id, (id || ' days 02:03:04')::interval + moment FROM types;

-- duckdb: SELECT string_agg(s, ',' ORDER BY id DESC), array_agg(k ORDER BY id DESC) FROM c
SELECT string_agg(s, ','), array_agg(k) FROM (SELECT * FROM c ORDER BY id DESC) AS sorted;
-- duckdb: SELECT k, string_agg(DISTINCT s, ',' ORDER BY s), array_agg(DISTINCT v ORDER BY v) FROM a GROUP BY k
SELECT k, string_agg(DISTINCT s, ','), array_agg(DISTINCT v) FROM a GROUP BY k;

-- Lists whose items vary, two lists inside another expression, and zero with either sign.
SELECT id, v IN (100, CASE WHEN k = 1 THEN 10 WHEN k = 2 THEN 30 ELSE 99 END, 7, 8) FROM a;
SELECT id, (k IN (1, 2) AND k IN (3, 4)) IS NULL, (k IN (1, 2) AND k NOT IN (3, NULL)) = false FROM a;
SELECT id FROM edges WHERE x IN (0, 5, 6, 7, 8);
SELECT ceil(0.50), floor(-9.99), ceil(99.99::decimal(4, 2));
SELECT id, nullif(x, 0) IS NULL, CASE x WHEN 0 THEN 'zero' END FROM edges;
SELECT k, v, count(*) FROM a GROUP BY ROLLUP (k, v, k);

-- Patterns of several pieces, and a search for another column.
SELECT id, s LIKE '%a%n%', s NOT LIKE '%t%e%es', s LIKE '%ee%e', s LIKE '%%g%l%%', s LIKE '%e%e' FROM a;
SELECT id, label LIKE '%ã%o', label LIKE '%o%o%o%' FROM types;
SELECT a.id, t.id, strpos(a.s, substr(t.label, 2, 1)), strpos(t.label, substr(a.s, 2, 1)) FROM a, types t;

SELECT k, array_agg(s ORDER BY v DESC NULLS LAST, id), string_agg(s, '-' ORDER BY s DESC), count(*),
    string_agg(s, ',' ORDER BY id) FILTER (WHERE v > 10), array_agg(DISTINCT v ORDER BY v DESC)
FROM a GROUP BY ROLLUP (k);
SELECT array_agg(tags ORDER BY id DESC), array_agg(price ORDER BY moment, id), string_agg(label, '' ORDER BY id) FROM types;
SELECT array_agg(k ORDER BY v), string_agg(s, ',' ORDER BY v) FROM nothing;
