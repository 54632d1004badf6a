"""Whole statements that differed from PostgreSQL 15, found beside the bugs of `test_sql.py`."""

import psycopg
import pytest

from harness.cluster import Cluster
from tests.bugs.test_sql import agree, both_refuse, cases, ours, outcome, referee, servers

__all__ = ["agree", "both_refuse", "ours", "referee", "servers"]

LISTS = """(SELECT i, ARRAY[i % 7, i % 5, i % 11, i % 3, i % 13] AS r
    FROM generate_series(1, 20000) i) lists"""
SORTED = "(SELECT * FROM t ORDER BY id DESC) z"


@cases(
    values="SELECT count(DISTINCT x) FROM t, LATERAL (VALUES (random() + 0 * id), (random())) z(x)",
    union="""SELECT count(DISTINCT x) FROM t,
        LATERAL (SELECT random() AS x WHERE c = 2 UNION ALL SELECT random()) z""",
)
def test_q7_every_branch_of_a_correlated_union_draws_for_each_row(agree, sql):
    agree(sql)


@cases(
    drawn="""SELECT count(*) FROM generate_series(1, 50), u,
        generate_series(1, (random() * 3)::int + 0 * id) WITH ORDINALITY z (x, n)
        WHERE x IS DISTINCT FROM n""",
    several="SELECT * FROM unnest(ARRAY[5, 6], ARRAY['a']) WITH ORDINALITY z (x, y, n) ORDER BY n",
    square="SELECT * FROM unnest(ARRAY[[5, 6], [7, 8]]) WITH ORDINALITY z (x, n) ORDER BY n",
)
def test_q7_with_ordinality_numbers_the_very_items_that_it_yields(agree, sql):
    agree(sql)


@cases(
    column="SELECT id, generate_series(1, 2) + a FROM t ORDER BY 1, 2",
    outer="SELECT generate_series(1, 2) + u.b FROM t LEFT JOIN u USING (id) ORDER BY 1",
    subquery="SELECT generate_series(1, 2) + (SELECT max(b) FROM u WHERE id < 0)",
)
def test_q10_a_series_that_is_added_to_a_null_keeps_its_rows(agree, sql):
    agree(sql)


@cases(
    first=f"SELECT count(*) FROM {LISTS} WHERE r[1] <> (SELECT x FROM unnest(r) x LIMIT 1)",
    third=f"""SELECT count(*) FROM {LISTS}
        WHERE r[3] <> (SELECT x FROM unnest(r) x OFFSET 2 LIMIT 1)""",
    numbered=f"""SELECT count(*) FROM {LISTS},
        LATERAL (SELECT x, row_number() OVER () AS n FROM unnest(r) x) z WHERE r[n] <> x""",
    ties=f"SELECT i, unnest(r), unnest(r[2:3]) FROM {LISTS} ORDER BY i DESC LIMIT 70",
    values="SELECT ARRAY(VALUES (b), (a), (c), (0)) FROM t ORDER BY id",
    union="SELECT ARRAY(SELECT b UNION ALL SELECT a UNION ALL SELECT 0) FROM t ORDER BY id",
    constants="SELECT (SELECT a + x FROM (VALUES (3), (1), (2)) v (x) LIMIT 1) FROM t ORDER BY id",
    series="SELECT ARRAY(SELECT a + g FROM generate_series(3, 1, -1) g) FROM t ORDER BY id",
)
def test_q63_the_items_of_an_array_or_of_values_keep_their_order(agree, sql):
    agree(sql)


@cases(
    item=f"SELECT id, (SELECT max(b) FROM u WHERE u.id = z.id) FROM {SORTED} LIMIT 2",
    condition=f"SELECT id FROM {SORTED} WHERE id IN (SELECT id FROM u) LIMIT 2",
    window=f"SELECT id, count(*) OVER () FROM {SORTED} LIMIT 2",
    unnest=f"SELECT id, unnest(ARRAY[2, 1]) FROM {SORTED} LIMIT 3",
    result=f"SELECT id, EXISTS (SELECT FROM u WHERE u.id = z.id) FROM {SORTED}",
    argument=f"SELECT array_agg((SELECT max(b) FROM u WHERE u.id = z.id)) FROM {SORTED}",
    items=f"SELECT array_agg(x) FROM (SELECT unnest(ARRAY[id, -id]) AS x FROM {SORTED}) y",
)
def test_q64_a_sorted_subquery_keeps_its_order_past_subqueries_and_unnest(agree, sql):
    agree(sql)


@cases(
    months="ts RANGE BETWEEN '400 days' PRECEDING AND '1 month' PRECEDING",
    hours="ts RANGE BETWEEN '30 hours' PRECEDING AND '1 day' PRECEDING",
    following="ts RANGE BETWEEN '1 month' FOLLOWING AND '400 days' FOLLOWING",
    nulls="a RANGE BETWEEN 1 PRECEDING AND 3 PRECEDING",
    descending="a DESC RANGE BETWEEN 3 FOLLOWING AND 1 FOLLOWING",
)
def test_q65_only_the_keys_tell_whether_a_range_is_empty(agree, sql):
    agree(f"""SELECT count(*) OVER w, sum(b) FILTER (WHERE o) OVER w, max(id) OVER w
        FROM t WINDOW w AS (ORDER BY {sql}) ORDER BY id""")


@pytest.mark.parametrize("bounds", ["1 FOLLOWING", "BETWEEN CURRENT ROW AND 1 PRECEDING"])
def test_q65_bounds_of_the_wrong_kinds_are_still_an_error(both_refuse, bounds):
    both_refuse(f"SELECT count(*) OVER (ORDER BY id ROWS {bounds}) FROM t")


@pytest.mark.parametrize("sets", ["1, ROLLUP (2)", "CUBE (1, 2)", "GROUPING SETS ((1, 2), 1)"])
def test_q66_a_subquery_can_be_a_key_of_several_grouping_sets(agree, sets):
    agree(f"""SELECT c + (SELECT max(a) FROM u WHERE u.a < t.id), a IN (SELECT a FROM u), count(*)
        FROM t GROUP BY {sets} ORDER BY 1, 2, 3""")


def test_q67_a_lateral_series_of_integers_is_of_integers(agree):
    agree("SELECT sum(g) / 4 FROM t, LATERAL generate_series(1, 2) g")


@pytest.mark.parametrize("name", ["user", "current_date", "localtime", "current_user", "true"])
def test_q68_a_word_after_a_dot_is_a_name(agree, name):
    agree(f'SELECT z.{name} FROM (SELECT id AS "{name}" FROM t) z WHERE z.{name} > 4 ORDER BY 1')


def test_q69_a_recursion_of_no_table_can_have_a_window(agree):
    agree("""WITH RECURSIVE r (n) AS (SELECT 0 UNION ALL
        SELECT k FROM (SELECT k, min(k) OVER () AS m FROM (VALUES (1), (2), (3)) v (k), r
            WHERE k > n) z WHERE k = m)
        SELECT * FROM r ORDER BY 1""")


@cases(
    json="""SELECT x
        FROM (SELECT CASE WHEN id = 1 THEN '[1, 2]' ELSE '{}' END::jsonb AS j FROM t) z,
        jsonb_array_elements_text(j) x WHERE jsonb_typeof(j) = 'array' ORDER BY 1""",
    series="SELECT x FROM u, generate_series(1, 10 / (7 - a)) x WHERE id < 3 ORDER BY 1",
    on="SELECT x FROM u JOIN unnest(ARRAY[10 / (7 - a)]) x ON a <> 7 ORDER BY 1",
    nested="""SELECT x FROM t, u JOIN unnest(ARRAY[10 / (7 - u.a)]) x ON true
        WHERE u.a <> 7 ORDER BY 1""",
    chain="""SELECT x, y FROM u LEFT JOIN unnest(ARRAY[10 / (7 - a)]) x ON true
        JOIN t ON t.id >= u.id - 1, unnest(ARRAY[10 / (t.a - 10)]) y
        WHERE u.a <> 7 AND t.a <> 10 AND x > 1 ORDER BY 1, 2""",
)
def test_q70_a_lateral_item_meets_only_the_rows_that_pass_where(agree, sql):
    agree(sql)


@cases(
    value="SELECT value, e.value, e, e ->> 0 FROM jsonb_array_elements('[[1]]') e",
    no_alias="SELECT value FROM json_array_elements_text('[1, 2]') ORDER BY 1",
    captured="""SELECT (SELECT sum(value::int) FROM jsonb_array_elements_text('[1, 2]'))
        FROM (SELECT 100 AS value) z""",
    listed="SELECT g, i FROM generate_series(1, 2) g (i) ORDER BY 1",
)
def test_q71_a_function_in_from_names_its_column_as_in_postgres(agree, sql):
    agree(sql)


@cases(
    no_rows="""SELECT percentile_disc(ARRAY[0.25, 0.5]) WITHIN GROUP (ORDER BY a),
        percentile_cont(ARRAY[0.25, 0.5]) WITHIN GROUP (ORDER BY a) FROM t WHERE false""",
    cast="""SELECT percentile_disc('{0.25,0.9}'::float8[]) WITHIN GROUP (ORDER BY a),
        percentile_cont(ARRAY[0.25, NULL]::float8[]) WITHIN GROUP (ORDER BY a) FROM t""",
    by_group="""SELECT p, percentile_cont(p) WITHIN GROUP (ORDER BY n DESC)
        FROM t, unnest(ARRAY[0.125, 0.5, 1, NULL]) p GROUP BY p ORDER BY p""",
    outer="""SELECT (SELECT percentile_cont(p) WITHIN GROUP (ORDER BY a) FROM t)
        FROM (VALUES (0.125), (0.875)) v (p) ORDER BY p""",
)
def test_q72_a_percentile_takes_any_fractions(agree, sql):
    agree(sql)


@cases(
    row="SELECT count(DISTINCT (a + 1, c)) FROM t",
    contains="SELECT o = ARRAY[a, 1] @> ARRAY[2] FROM t ORDER BY id",
    uuid="""SELECT coalesce(x, '00000000-0000-0000-0000-000000000001'), coalesce(x, NULL)
        FROM (SELECT md5(a::text)::uuid AS x, id FROM t) z ORDER BY id""",
    bytes="SELECT coalesce(NULL, a::text::bytea, 'b') FROM t ORDER BY id",
    interval="SELECT (a * interval '-0.25 s')::interval(1), '1.5'::interval(0) FROM t ORDER BY id",
    time="""SELECT (ts + a * interval '0.25 s')::time(0), time(1) '00:00:01.26',
        '23:59:59.6'::time(0)::text FROM t ORDER BY id""",
    nulls="""SELECT CASE WHEN id > 1 THEN ARRAY[x, x] END
        FROM (SELECT id, NULL AS x FROM t LIMIT 9) z ORDER BY id""",
)
def test_q73_small_valid_expressions_are_answered(agree, sql):
    agree(sql)


def test_q81_using_can_share_the_result_of_grouping(agree):
    agree("""SELECT id, b FROM (SELECT a, grouping(a, c) AS b FROM t GROUP BY CUBE (a, c)) z
        RIGHT JOIN u USING (b, a) ORDER BY 1, 2""")


def test_q82_a_column_that_is_shared_with_a_lateral_item_keeps_its_type(agree):
    agree("""SELECT sum(c) / 2 FROM unnest(ARRAY[1, 2]) x (c)
        LEFT JOIN LATERAL (VALUES (x.c + 1), (9)) z (c) USING (c)""")


@cases(
    written="id + a, id + a, count(*) FROM u GROUP BY GROUPING SETS ((id + a, 2), (2))",
    column="a, a, count(*) FROM u GROUP BY ROLLUP (2, a)",
    alias="a AS p, a, count(*) FROM u GROUP BY p, ROLLUP (a)",
    grouping="id + a, id + a, grouping(id + a, id + a) FROM u GROUP BY CUBE (id + a, 2)",
    idle_cast="a + id, a + id::int, count(*) FROM u GROUP BY ROLLUP (a + id, a + id::int)",
    of_constant="a + 1::int, a + 1, count(*) FROM u GROUP BY CUBE (1, a + 1)",
    twice="a, b, grouping(a) FROM u GROUP BY CUBE (1, a, u.a), b",
    wider_cast="a + id, a + id::bigint, count(*) FROM u GROUP BY ROLLUP (1, a + id::bigint)",
)
def test_q83_an_equal_key_that_is_written_out_is_the_first_item(agree, sql):
    # PostgreSQL takes equal expressions for one key of a sort, so their text is sorted.
    agree(f"SELECT (p, q, r)::text FROM (SELECT {sql} OFFSET 0) z (p, q, r) ORDER BY 1")


KEYED = """DROP TABLE IF EXISTS q79 CASCADE;
    CREATE TABLE q79 (id int PRIMARY KEY, name text, price numeric, code int UNIQUE, note json);
    INSERT INTO q79 VALUES (2, 'two', 1.50, NULL, '[2]'), (9, 'nine', 2, NULL, '{}')"""


@cases(
    joined="SELECT q79.id, name, count(*) FROM q79 JOIN t ON t.a = q79.id GROUP BY q79.id",
    star="SELECT p.*, sum(b) FROM t LEFT JOIN q79 p ON t.a = p.id GROUP BY p.id",
    renamed="SELECT x, count(*) FROM q79 p (a, x) JOIN t USING (a) GROUP BY a HAVING price > 1.6",
    subquery="SELECT (SELECT count(*) FROM u WHERE u.a < price) FROM q79 GROUP BY id",
    sets="SELECT concat(name, c, count(*)) FROM q79 p, t GROUP BY p.id, ROLLUP (c)",
    view="CREATE VIEW q79v AS SELECT name FROM q79 GROUP BY id; SELECT * FROM q79v",
)
def test_q79_a_primary_key_decides_the_other_columns(agree, sql):
    agree(f"{KEYED}; {sql} ORDER BY 1")


@cases(
    nullable="SELECT name FROM q79 GROUP BY code",
    other_table="SELECT z.name FROM q79 p, q79 z GROUP BY p.id",
    not_in_every_set="SELECT name FROM q79 GROUP BY ROLLUP (id)",
    computed="SELECT name FROM q79 GROUP BY id % 7",
    hidden="WITH q79 AS (SELECT 1 AS id, name FROM q79) SELECT name FROM q79 GROUP BY id",
)
def test_q79_nothing_else_decides_them(both_refuse, sql):
    both_refuse(f"{KEYED}; {sql}")


def test_q79_a_key_that_is_not_enforced_decides_nothing(ours):
    script = """CREATE TABLE q79n (id int PRIMARY KEY NOT ENFORCED, name text);
        SELECT name FROM q79n GROUP BY id"""
    assert outcome(ours, script) == "42803"


@cases(
    plain="a + (WITH w AS (SELECT 1) SELECT * FROM w)",
    correlated="(WITH w AS (SELECT b FROM u WHERE u.a = t.a ORDER BY 1 LIMIT 1) SELECT * FROM w)",
    recursive="""(WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 3)
        SELECT count(*) FROM r WHERE n <= a)""",
    view="a IN (SELECT * FROM q80)",
)
def test_q80_a_key_can_repeat_a_subquery_that_has_a_with(agree, sql):
    agree("CREATE OR REPLACE VIEW q80 AS WITH w AS (SELECT a FROM u) SELECT * FROM w")
    agree(f"SELECT {sql}, count(*) FROM t GROUP BY {sql} ORDER BY 1")
    agree(f"SELECT DISTINCT ON ({sql}) id FROM t ORDER BY {sql}, id")


def test_q80_equal_subqueries_still_draw_their_own_values(agree):
    drawn = "(WITH w AS (SELECT random()) SELECT * FROM w)"
    agree(f"SELECT {drawn} = {drawn}")


SERIES_OF_T = "u t JOIN LATERAL generate_series(1, least(t.b, 3)) z (c) ON t.b = z.c"


@cases(
    inside=f"SELECT id, coalesce(a, (SELECT count(*) FROM {SERIES_OF_T})) FROM t ORDER BY id",
    with_query=f"""WITH w AS (SELECT c FROM {SERIES_OF_T})
        SELECT id, CASE WHEN b > 10 THEN (SELECT count(*) FROM w) END FROM t ORDER BY id""",
    view=f"""CREATE VIEW q84 AS SELECT c FROM {SERIES_OF_T};
        SELECT id FROM t WHERE a IS NOT NULL OR EXISTS (SELECT FROM q84 WHERE c = 2) ORDER BY id""",
    both="""SELECT t.id, CASE WHEN t.b > 10 AND x.a <> 7 THEN (SELECT sum(y)
            FROM u t, unnest(ARRAY[t.b + 10 / (7 - x.a)]) y) END
        FROM t, u x ORDER BY 1, 2""",
)
def test_q84_a_guarded_subquery_keeps_its_own_references(agree, sql):
    agree(sql)


@cases(
    intersect="""SELECT sum(a) / 2 FROM u
        JOIN (SELECT a FROM t INTERSECT ALL SELECT 1::bigint) z USING (a)""",
    difference="""SELECT sum(a) / 2 FROM u
        LEFT JOIN (SELECT a FROM t EXCEPT SELECT 2::bigint) z USING (a)""",
    outer="""SELECT (SELECT sum(b) / 2 FROM unnest(ARRAY[x]) z (b) LEFT JOIN u USING (b))
        FROM (VALUES (1), (7)) v (x) ORDER BY 1""",
    nested="""SELECT (SELECT (SELECT sum(b) / 2 FROM u JOIN (SELECT y AS b) z USING (b))
        FROM (SELECT x + 0 AS y) w) FROM (VALUES (1), (7)) v (x) ORDER BY 1""",
    lateral="""SELECT sum(b) / 2 FROM (VALUES (1), (20)) v (x),
        u JOIN LATERAL (SELECT x AS b) z USING (b)""",
)
def test_q85_a_shared_column_has_the_final_type_of_both_sides(agree, sql):
    agree(sql)


def test_q89_a_column_of_a_difference_does_not_round(agree):
    agree("""CREATE TABLE q89 AS SELECT id FROM t EXCEPT SELECT 0.5;
        INSERT INTO q89 VALUES (0.75); SELECT min(id) FROM q89""")


@cases(
    intersect="SELECT n FROM t INTERSECT SELECT 1.5",
    copies="SELECT n FROM t EXCEPT ALL SELECT n::numeric(12, 3) FROM t",
    whole="SELECT id FROM t INTERSECT ALL SELECT n FROM t",
    inside="SELECT * FROM (SELECT id FROM t EXCEPT SELECT 0.5 UNION SELECT id FROM u) z",
    alike="SELECT n FROM t EXCEPT SELECT n FROM t",
    using="SELECT n FROM t JOIN (SELECT id::numeric(6, 1) AS n FROM u) z USING (n)",
    left="SELECT n FROM t LEFT JOIN (SELECT id AS n FROM u) z USING (n)",
    items="SELECT unnest(ARRAY[1.5]::numeric(3, 1)[])",
)
def test_q89_a_column_rounds_only_if_all_that_meet_in_it_agree(agree, sql, request):
    table = f"q89_{request.node.callspec.id}"
    agree(f"""CREATE TABLE {table} AS {sql}; INSERT INTO {table} VALUES (0.12345);
        SELECT * FROM {table} ORDER BY 1""")


@cases(
    offset="""SELECT count(*) OVER (ORDER BY n / 3 RANGE 9223372036854775807 PRECEDING)
        FROM t ORDER BY 1""",
    fraction="""SELECT percentile_cont(p) WITHIN GROUP (ORDER BY n / 3)
        FROM t, unnest(ARRAY[0.5]) p GROUP BY p""",
)
def test_q90_a_plain_numeric_is_a_number_to_frames_and_percentiles(agree, sql):
    agree(sql)


@cases(
    view="""CREATE VIEW q91a AS SELECT 'now'::timestamp AS x, timestamptz ' NOW ' AS y,
            '{now}'::timestamptz[] AS z, 'now'::text::timestamptz AS each_time, 'now' AS word;
        SELECT x < now(), y < now(), z[1] = y, each_time = now(), word FROM q91a""",
    compared="""CREATE TABLE q91b (x timestamptz); CREATE VIEW q91c AS SELECT * FROM q91b
        WHERE x > 'now'; INSERT INTO q91b VALUES (now()); SELECT count(*) FROM q91c""",
    default="""CREATE TABLE q91d (x timestamptz DEFAULT 'now', y time DEFAULT 'now');
        INSERT INTO q91d DEFAULT VALUES; INSERT INTO q91d DEFAULT VALUES;
        SELECT count(DISTINCT x), count(DISTINCT y) FROM q91d""",
    zone="""SET TIME ZONE 'Pacific/Kiritimati'; CREATE VIEW q91e AS SELECT date 'today' AS x;
        SET TIME ZONE 'Etc/GMT+12'; CREATE VIEW q91f AS SELECT date 'today' AS y;
        SELECT x > y FROM q91e, q91f""",
)
def test_q91_now_in_a_definition_is_when_that_was_made(agree, sql):
    agree(sql)


HALF = "WITHIN GROUP (ORDER BY CASE WHEN random() < 0.5 THEN 1 END)"


@cases(
    discrete=f"percentile_disc(1) {HALF}, percentile_disc(ARRAY[0, 1]) {HALF}",
    mode="mode() WITHIN GROUP (ORDER BY CASE WHEN random() < 0.3 THEN 1 END)",
    filter="percentile_disc(1) WITHIN GROUP (ORDER BY 0 * g) FILTER (WHERE random() < 0.5)",
    by_group=f"percentile_cont(1 - g % 10 / 100.0) {HALF}",
    none="percentile_disc(ARRAY[1]) WITHIN GROUP (ORDER BY CASE WHEN random() < 0 THEN 1 END)",
)
def test_q92_a_percentile_draws_each_value_once(agree, sql):
    agree(f"SELECT {sql} FROM generate_series(1, 3000) g GROUP BY g % 10")


@pytest.mark.parametrize("kind", ["cont", "disc"])
def test_q92_the_fractions_of_one_call_share_their_values(agree, kind):
    call = f"percentile_{kind}(ARRAY[0, 1]) WITHIN GROUP (ORDER BY random())"
    agree(f"SELECT p[1] = p[2], p = q FROM (SELECT {call} p, {call} q FROM t GROUP BY id) z")


@cases(
    values="(VALUES (1, 'a'), ('2', 3))",
    default="((VALUES (1, DEFAULT)))",
    listed="(b, a) (VALUES (DEFAULT, 1))",
    with_query="(WITH w AS (SELECT 6) SELECT * FROM w)",
    union="(VALUES (7)) UNION ALL (VALUES (8))",
    nested="((SELECT 9) UNION ALL (SELECT 10))",
    cut="(VALUES (1), (2)) ORDER BY 1 DESC LIMIT 1",
    column='(a, "values") VALUES ((1), (2))',
)
def test_q93_the_query_of_an_insert_can_be_in_brackets(agree, sql):
    agree(f"""DROP TABLE IF EXISTS q93; CREATE TABLE q93 (a int, b text DEFAULT 'x', "values" int);
        INSERT INTO public.q93 {sql}; SELECT * FROM q93 ORDER BY a""")


SHARES = "u, generate_series(1, 10 / (7 - a)) x"


@cases(
    derived=f"SELECT x FROM (SELECT * FROM {SHARES}) z WHERE a <> 7",
    with_query=f"""WITH z AS (SELECT a AS k, x FROM {SHARES} WHERE id > 1 ORDER BY x)
        SELECT x FROM z, t WHERE k <> 7 AND t.id = x""",
    view=f"CREATE VIEW q94 AS SELECT * FROM {SHARES}; SELECT x FROM q94 WHERE a <> 7",
    having=f"SELECT x FROM {SHARES} GROUP BY x, a HAVING a <> 7",
    limit="""SELECT a FROM (SELECT a FROM u, generate_series(1, id) x ORDER BY id DESC LIMIT 8) z
        WHERE a <> 7""",
)
def test_q94_a_where_outside_a_derived_table_guards_its_lateral_item(agree, sql):
    agree(f"{sql} ORDER BY 1")


@cases(
    codes="""SELECT (a + 64)::"char", (-a)::"char", (a * 0)::"char" FROM t ORDER BY id""",
    texts=r"""SELECT 'é'::"char", '\101'::"char", '\'::"char", true::name""",
    numbers="""SELECT x::int, x::text::int FROM (SELECT a::text::"char" x FROM t) z ORDER BY 1""",
    compared="""SELECT 'abc'::"char" = 'abd', 'b'::"char" IN ('bc'), 'a'::name || 'bc' = 'abc'""",
    array="""SELECT '{abc,def}'::"char"[], length((ARRAY[repeat('a', 99)]::name[])[1])""",
    declared="""CREATE TABLE q95a (n name, c "char" DEFAULT 'xyz');
        INSERT INTO q95a VALUES (repeat('é', 40)); SELECT n, c, c::int FROM q95a""",
    copied="""CREATE TABLE q95b AS SELECT 'x'::"char" AS c, 'x'::name::text AS n;
        INSERT INTO q95b VALUES ('abc', repeat('a', 99)); SELECT * FROM q95b ORDER BY n""",
)
def test_q95_a_name_and_a_byte_have_their_own_values(agree, sql):
    agree(sql)


@cases(
    bits="""CREATE TABLE q96a (x text, y varchar(8) DEFAULT X'41'); INSERT INTO q96a VALUES (X'1f');
        INSERT INTO q96a SELECT b, b FROM (SELECT X'42' AS b) z; SELECT * FROM q96a ORDER BY x""",
    time="""SET TIME ZONE 'Asia/Tokyo'; CREATE TABLE q96b (x text, y time);
        INSERT INTO q96b VALUES (current_time, current_time); SELECT x = y || '+09' FROM q96b""",
)
def test_q96_bits_and_a_time_with_a_zone_are_stored_as_their_text(agree, sql):
    agree(sql)


def test_q96_a_stored_time_does_not_lose_its_zone(agree):
    agree(
        "CREATE TABLE q96c AS SELECT current_time AS x; SELECT right(x::text, 3) FROM q96c",
        or_refused=("0A000",),
    )


@cases(
    collected="""SELECT array_agg(x) FROM
        (SELECT unnest(ARRAY[id, 0]) AS x FROM (SELECT id FROM u) y ORDER BY -id) z""",
    wider="""SELECT array_agg(x + y) FROM (SELECT generate_series(1, 2) AS x, id AS y
        FROM (SELECT id, a FROM u) y ORDER BY -id, 1) z""",
)
def test_q105_the_keys_of_an_order_have_names_of_their_own(agree, sql):
    agree(sql)


@cases(
    declared="""CREATE TABLE q106a (a interval(0), b time(0) DEFAULT '00:00:00.5', c time(3));
        INSERT INTO q106a VALUES ('0.75 s', DEFAULT, '00:00:00.7556'); SELECT * FROM q106a""",
    cast="""CREATE TABLE q106b AS SELECT ts::time(0) AS x, ts::time AS y FROM t LIMIT 0;
        INSERT INTO q106b VALUES ('00:00:00.75', '00:00:00.75'); SELECT * FROM q106b""",
    computed="""CREATE TABLE q106c AS SELECT max(ts::timestamp(0)) AS x FROM t;
        INSERT INTO q106c VALUES ('2020-01-01 00:00:00.25'); SELECT * FROM q106c ORDER BY x""",
    shared="""CREATE TABLE q106d AS SELECT n FROM t JOIN (SELECT 1.5 AS n) z USING (n);
        INSERT INTO q106d VALUES (0.125); SELECT * FROM q106d ORDER BY n""",
)
def test_q106_a_column_rounds_exactly_if_its_precision_was_declared(agree, sql):
    agree(sql)


@cases(
    length="max(length(lpad('a', (random() * 2)::int - 1)))",
    name="max(quote_ident(CASE WHEN random() < 0.5 THEN 'A' END))",
)
def test_q107_a_volatile_argument_is_computed_once(agree, sql):
    agree(f"SELECT {sql} FROM generate_series(1, 500)")


@cases(
    alias="SELECT id, (SELECT max(t.b + public.t.a) FROM u t) FROM t ORDER BY id",
    view="CREATE VIEW q108 AS SELECT a FROM u; SELECT public.q108.a FROM q108 ORDER BY 1",
)
def test_q108_a_name_with_a_schema_means_no_alias(agree, sql):
    agree(sql)


@cases(
    values="a = ANY (VALUES (1), (2)), a <> ALL (VALUES (9)), (VALUES (a)) + 1",
    union="a = ANY ((SELECT 1) UNION (SELECT 2)), ((SELECT a) INTERSECT (SELECT 2))",
    strings=r"substring('ab2' FROM E'2'), substring('abc' FROM $$b.$$), U&'\0041' || a",
)
def test_q109_a_subquery_or_a_string_has_all_of_its_spellings(agree, sql):
    agree(f"SELECT {sql} FROM t ORDER BY id")


def test_q110_a_cast_or_a_subquery_has_the_name_that_postgres_gives_it(ours, referee):
    sql = """SELECT 'a'::char(2), 'a'::"char", (SELECT max(b) FROM u UNION SELECT 20), (VALUES (1)),
        '1'::interval second(1), '01:00'::time without time zone"""
    got, expected = ([it.name for it in db.execute(sql).description] for db in (ours, referee))
    assert got == expected


@cases(
    count="SELECT sum(g) / 4 FROM generate_series(1, (SELECT count(*) FROM u)) g",
    constant="SELECT sum(g) / 4 FROM t, generate_series(1, 1 + (SELECT 2)) g",
)
def test_q111_a_subquery_can_bound_a_series(agree, sql):
    agree(sql)


def test_q75_a_constant_in_a_row_before_a_subquery_keeps_its_zone(agree):
    agree("""SET TIME ZONE 'Asia/Tokyo'; CREATE VIEW q75r AS
            SELECT (1, '2025-01-01') IN (SELECT 1, timestamptz '2025-01-01 00:00+09');
        SET TIME ZONE 'UTC'; SELECT * FROM q75r""")


TWO_WIDTHS = "(SELECT c, v::char(2) AS d FROM codes) z"


@cases(
    stored="""CREATE TABLE q112 (x text); INSERT INTO q112
        SELECT CASE WHEN c = 'a' THEN ROW(c) END FROM codes; SELECT max(x) FROM q112""",
    greatest="SELECT max(ARRAY[c]) FROM codes",
    square="SELECT min(ARRAY[ARRAY[c]]), max(ARRAY[ARRAY[c]]) FROM codes",
    chosen=f"SELECT greatest(ARRAY[d], ARRAY[c]), least(ARRAY[c], ARRAY[d]) FROM {TWO_WIDTHS}",
    replaced="""SELECT array_remove(ARRAY[c, 'z '], 'a'), array_replace(ARRAY[c, c], 'b ', 'y ')
        FROM codes ORDER BY c""",
    unnested=f"SELECT unnest(ARRAY[ROW(c), ROW(d)])::text FROM {TWO_WIDTHS} ORDER BY 1",
    nested="SELECT ROW(ROW(c), ARRAY[c], v)::text FROM codes ORDER BY c",
    united=f"""SELECT count(*), count(DISTINCT r), max(length(r::text))
        FROM (SELECT ROW(c) AS r FROM codes UNION ALL SELECT ROW(d) FROM {TWO_WIDTHS}) y""",
    distinct="SELECT array_agg(DISTINCT ARRAY[c]) FROM codes",
)
def test_q112_a_char_keeps_its_spaces_through_every_call(agree, sql):
    agree(sql)


@cases(
    tie=f"SELECT least(c, d), greatest(d, c) FROM {TWO_WIDTHS} ORDER BY 1",
    tab="SELECT greatest('a'::char(2), E'a\\t'::char(3))",
    recursion="""WITH RECURSIVE r (x) AS
        (SELECT c::bpchar FROM codes UNION SELECT x::char(2) FROM r) SELECT count(*) FROM r""",
    beside_text="SELECT nullif(c, 'z'::text) FROM codes ORDER BY 1",
)
def test_q112_the_spaces_of_a_char_count_in_no_comparison(agree, sql):
    agree(sql)


def test_q113_an_internal_name_of_postgres_can_be_an_argument(agree):
    agree("SELECT round(numeric_exp(0::numeric(12, 0)))")


def two_keys(value: str, cast: str) -> str:
    return f"""SELECT (p, q)::text FROM (SELECT x, x::{cast}
        FROM (SELECT {value} AS x FROM t, codes) y
        GROUP BY GROUPING SETS ((x), (x::{cast})) OFFSET 0) z (p, q) ORDER BY 1"""


@cases(text="text", plain="numeric", scaled="numeric(10, 2)")
def test_q114_a_cast_that_changes_nothing_is_the_same_key(agree, sql):
    agree(f"""SELECT x, x::{sql} FROM (SELECT id::{sql} AS x FROM t) z
        GROUP BY GROUPING SETS ((x), (x::{sql})) ORDER BY 1, 2""")


@pytest.mark.parametrize(
    "value, casts",
    [
        ("v", ["varchar(4)", "varchar(5)", "varchar", "text", "char(4)"]),
        ("codes.c", ["char(4)", "char(5)", "bpchar", "text"]),
        ("upper(v) || 'x'", ["text", "varchar", "name", '"char"']),
        ("v::name", ["name", "text"]),
        ("n", ["numeric(10, 2)", "numeric(11, 2)", "numeric"]),
        ("n + 1", ["numeric", "numeric(11, 2)", "numeric(100, 2)"]),
        ("coalesce(n, n)", ["numeric(10, 2)", "numeric"]),
        ("ARRAY[n]", ["numeric(10, 2)[]"]),
        ("ts::time(1)", ["time(1)", "time"]),
        ("o", ["boolean"]),
    ],
)
def test_q114_only_the_same_type_with_the_same_modifiers_is_one_key(agree, value, casts):
    for cast in casts:
        agree(two_keys(value, cast))


LONG = "repeat('é', 40)"


@cases(
    declared="""CREATE TABLE q115 (x name[]); INSERT INTO q115 VALUES (ARRAY[repeat('a', 70)]);
        SELECT length(x[1]) FROM q115""",
    square=f"""CREATE TABLE q115a (x name[][]); INSERT INTO q115a VALUES (ARRAY[[{LONG}]]);
        SELECT x[1][1] FROM q115a""",
    default=f"""CREATE TABLE q115b (id int, x name[] DEFAULT ARRAY[{LONG}, NULL]);
        INSERT INTO q115b VALUES (1); INSERT INTO q115b SELECT 2, array_agg({LONG}) FROM u;
        SELECT x::text FROM q115b ORDER BY id""",
    copied=f"""CREATE TABLE q115c AS SELECT array_agg(v::name) AS x, (ARRAY['a'::name])[1] AS y,
            ARRAY['a'::name]::text[] AS z FROM codes WHERE false;
        INSERT INTO q115c VALUES (ARRAY[{LONG}], {LONG}, ARRAY[{LONG}]);
        SELECT x::text, y, z FROM q115c ORDER BY y""",
    bytes="""CREATE TABLE q115d (x "char"[]); INSERT INTO q115d VALUES ('{abc,d}');
        SELECT x::text, x[1]::int, x = '{az,d}', 'dz' = ANY (x), x @> '{dz}' FROM q115d""",
    cast=f"SELECT x::name[]::text FROM (SELECT ARRAY[{LONG} || id] AS x FROM u) z",
)
def test_q115_a_stored_array_of_names_is_cut(agree, sql):
    agree(sql)


@cases(
    cast="v::text::varchar",
    constant="varchar 'a '",
    choice="coalesce(v, 'z')",
    case="CASE WHEN c = 'a' THEN v END",
    subquery="(SELECT v)",
    item="unnest(ARRAY[v])",
    text="coalesce(v::text, v)",
)
def test_q120_a_computed_varchar_is_compared_with_a_char_as_one(agree, sql):
    agree(f"""SELECT x = c, c IN (x, x), c BETWEEN x AND x, c = ANY (ARRAY[x]), nullif(x, c)
        FROM (SELECT c, {sql} AS x FROM codes) z ORDER BY c""")


@cases(
    percentile="SELECT percentile_disc(1) WITHIN GROUP (ORDER BY ROW(a, b))::text FROM u",
    mode="SELECT mode() WITHIN GROUP (ORDER BY ROW(NULL::int, a))::text FROM u",
    counted="SELECT num_nulls(ROW(a), a), num_nonnulls(ROW(a), '1'::json) FROM u ORDER BY id",
)
def test_q121_a_row_with_a_null_field_is_a_value(agree, sql):
    agree(sql)


@cases(
    document="SELECT concat('[1]'::jsonb, id), concat_ws('-', '{}'::json, NULL) FROM u ORDER BY id",
    row="SELECT format('%s %L', ROW(c, 1), ARRAY[ROW(v)]), concat(ROW(c)) FROM codes ORDER BY c",
    uuid="SELECT concat(md5(id::text)::uuid, 'a'::bytea) FROM u ORDER BY id",
)
def test_q122_concat_and_format_print_any_type(agree, sql):
    agree(sql)


def test_q123_distinct_on_takes_an_array_of_several_dimensions(agree):
    agree("SELECT DISTINCT ON (x) x, id FROM (SELECT ARRAY[[a]] AS x, id FROM u) z ORDER BY x, id")


@cases(
    window="(SELECT id, rank() OVER (ORDER BY id) FROM t ORDER BY b DESC)",
    distinct_on="(SELECT DISTINCT ON (b) id FROM t ORDER BY b DESC)",
    drawn="(SELECT id, random() FROM t ORDER BY -b)",
    limited="(SELECT id FROM t ORDER BY b OFFSET 1)",
    materialized=f"MATERIALIZED (SELECT id + 0 AS id FROM {SORTED} WHERE id > 1)",
)
def test_q124_a_with_query_that_is_computed_once_keeps_its_order(agree, sql):
    for reader in (
        "SELECT (SELECT id FROM w LIMIT 1), (SELECT count(*) FROM w)",
        "SELECT string_agg(id::text, ','), (SELECT count(*) FROM w) FROM w",
        "SELECT id FROM w WHERE id > (SELECT min(id) FROM w)",
    ):
        agree(f"WITH w AS {sql} {reader}")


SHUFFLED = "(SELECT g FROM many ORDER BY md5(g::text) LIMIT 99999)"


@cases(
    correlated=f"SELECT (SELECT id FROM {SORTED} WHERE z.a = u.a LIMIT 1) FROM u ORDER BY id",
    lateral=f"""SELECT y.id FROM u, LATERAL (SELECT id FROM {SORTED} WHERE z.id > u.id LIMIT 1) y
        ORDER BY 1""",
    item=f"SELECT (SELECT z.id + u.id FROM {SORTED} LIMIT 1) FROM u ORDER BY id",
    drawn=f"SELECT id FROM {SORTED} WHERE random() < 2 LIMIT 2",
    result=f"SELECT id FROM {SORTED} WHERE random() < 2",
    argument=f"SELECT array_agg(id + floor(random())::int) FROM {SORTED}",
    shared=f"""CREATE TABLE many AS SELECT g FROM generate_series(1, 300000) g;
        SELECT (SELECT g FROM {SHUFFLED} x LIMIT 1 OFFSET 77777),
        (SELECT count(*) FROM {SHUFFLED} y)""",
)
def test_q127_a_sorted_subquery_keeps_its_order_past_any_condition(agree, sql):
    agree(sql)


def test_q127_a_window_numbers_a_long_series_in_its_order(agree):
    agree("""SELECT count(*) FROM (SELECT g, row_number() OVER () AS n, lag(g) OVER () AS before
        FROM generate_series(1000000, 1, -1) g) z WHERE g + n <> 1000001 OR before <> g + 1""")


def test_q127_a_reader_of_a_sorted_view_gets_its_order(tmp_path):
    """Only for a superuser does a condition that can fail sink into the view."""
    with Cluster(tmp_path, workers=2) as cluster:
        with cluster.connect() as owner:
            owner.execute("""CREATE TABLE t (id int, amount int);
                INSERT INTO t VALUES (1, 30), (2, 0), (3, 50), (4, 20), (5, 40);
                CREATE VIEW top AS SELECT * FROM t WHERE amount > 10 ORDER BY amount DESC;
                CREATE USER boss SUPERUSER PASSWORD 'long secret';
                CREATE USER ann PASSWORD 'long secret'; GRANT SELECT ON top TO ann""")
        url = f"postgresql://ann@{cluster.addresses['sql']}/pivotwell"
        with psycopg.connect(url, password="long secret") as ann:
            sql = "SELECT id FROM top WHERE 100 / amount > 0"
            assert ann.execute(sql).fetchall() == [(3,), (5,), (1,), (4,)]
            assert ann.execute(f"{sql} LIMIT 2").fetchall() == [(3,), (5,)]


@cases(
    constant="coalesce(c, 'b')",
    widths="CASE WHEN c IS NULL THEN d ELSE c END",
    array="ARRAY[coalesce(c, d)]",
    rollup="ROLLUP (coalesce(c, d))",
    subquery="(SELECT coalesce(c, d))",
)
def test_q128_a_computed_char_is_one_group(agree, sql):
    agree(f"""SELECT count(*) FROM (SELECT c, c::char(2) AS d FROM codes
        UNION ALL SELECT NULL::char(4), 'b'::char(2)) z GROUP BY {sql} ORDER BY 1""")


@cases(
    constants="SELECT v IN ('a'::char(3), 'b'), c IN ('a '::varchar, 'z') FROM codes ORDER BY c",
    name="SELECT coalesce(v, 'x'::name) = c, greatest(c, 'a'::name) FROM codes ORDER BY c",
    stored="""CREATE TABLE q120 (x varchar[]); INSERT INTO q120 VALUES ('{"a "}');
        SELECT x[1] = c, c = ANY (x) FROM q120, codes ORDER BY c""",
)
def test_q120_a_varchar_meets_constants_names_and_items_as_in_postgres(agree, sql):
    agree(sql)


@cases(
    name="SELECT array_remove(ARRAY[c], 'x'::name)::text FROM codes ORDER BY c",
    row="""SELECT count(DISTINCT coalesce(ROW(x), ROW(c)))
        FROM codes, (VALUES ('a'::text), ('a ')) z (x)""",
)
def test_q112_a_text_beside_a_char_stays_one(agree, sql):
    agree(sql)


def test_q114_a_plus_takes_the_scale_away(agree):
    agree(two_keys("+n", "numeric(10, 2)"))


def test_q115_a_number_keeps_its_own_decimals_as_a_name(agree):
    agree("SELECT ARRAY[n, 1]::name[]::text, coalesce(n, 1)::name FROM t ORDER BY id")


def test_q117_one_sides_own_key_of_using_is_a_copy(agree):
    agree("""CREATE TABLE q117 AS SELECT t.n AS own, n AS shared
            FROM t JOIN (SELECT id, max(n) AS n FROM t GROUP BY id) m USING (id, n) WHERE false;
        INSERT INTO q117 VALUES (1.125, 1.125); SELECT * FROM q117""")


@pytest.mark.parametrize(
    "value", ["ARRAY[v::name]", "ARRAY[v::text]", "ARRAY[repeat(v, 70)]", "ARRAY[v]"]
)
def test_q132_a_cast_to_names_is_a_key_of_its_own_unless_it_is_of_names(agree, value):
    agree(two_keys(value, "name[]"))


def test_q132_a_cast_to_six_decimals_is_a_key_of_its_own(agree):
    agree(two_keys("ts", "timestamp(6)"))


@cases(
    values="SELECT x = c FROM codes, LATERAL (VALUES (v), (c)) z (x) ORDER BY c, x",
    union="""SELECT x || '|', x = c FROM codes,
        (SELECT v FROM codes UNION ALL SELECT c FROM codes) z (x) ORDER BY c, 1""",
    distinct="""SELECT x || '|', x = c FROM codes,
        (SELECT v FROM codes UNION SELECT c FROM codes) z (x) ORDER BY c, 1""",
    less="""SELECT x || '|', x = c FROM codes,
        (SELECT v FROM codes EXCEPT SELECT c FROM codes) z (x) ORDER BY c, 1""",
    text_first="""SELECT x || '|', x = c FROM codes, (SELECT v::text FROM codes
        UNION ALL SELECT v FROM codes UNION ALL SELECT c FROM codes) z (x) ORDER BY c, 1""",
    stored="""CREATE TABLE q133 AS SELECT coalesce(v::name, v::text) AS x FROM codes WHERE false;
        INSERT INTO q133 VALUES (repeat('a', 70)); SELECT length(x) FROM q133""",
    cut="""SELECT length(coalesce(nullif(v, 'b')::name, repeat(v, 70))),
        length(coalesce(repeat(v, 70), v::name)), coalesce(nullif(v, v)::name, c, 'z') || '|'
        FROM codes ORDER BY c""",
)
def test_q133_a_varchar_and_a_name_keep_their_types(agree, sql):
    agree(sql)


def test_q133_a_parameter_stays_a_varchar(agree):
    agree("""PREPARE p (varchar) AS SELECT (SELECT $1) = c FROM codes ORDER BY c;
        EXECUTE p ('a ')""")


def test_q134_a_number_reaches_the_client_with_its_own_zeros(referee, ours):
    sql = "SELECT unnest(ARRAY[id::numeric(5, 2), 1.5]) FROM u ORDER BY 1"
    assert repr(outcome(ours, sql)) == repr(outcome(referee, sql))
