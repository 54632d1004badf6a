"""Whole statements that differ from PostgreSQL 15, which referees each on the same rows."""

import psycopg
import pytest

from harness.cluster import Cluster
from harness.postgres import Postgres

TABLES = """
CREATE TABLE t (id int NOT NULL, a int, b int, c int, n numeric(10,2), ts timestamp, o boolean);
INSERT INTO t VALUES
    (1, 1, 30, 2, 1.50, '2025-03-09 01:30', true), (2, 2, 20, 3, 2.50, '2025-03-09 02:30', false),
    (3, 10, 10, 4, -1.25, '2025-03-10 00:00', NULL), (4, NULL, 5, 5, NULL, NULL, true),
    (5, 2, NULL, 2, 2.49, '2025-03-09 23:59', false), (6, 9, 7, NULL, 0, '2024-02-29 12:00', true);
CREATE TABLE u (id int NOT NULL, a int, b int);
INSERT INTO u VALUES (1, 1, 1), (2, 2, 20), (3, 2, NULL), (4, NULL, 4), (7, 7, 7);
CREATE TABLE fine (x numeric(30,12), y int);
INSERT INTO fine VALUES (0.000000000001, 7), (0.000000000002, 1000000000);
CREATE TABLE codes (c char(4), v varchar(4));
INSERT INTO codes VALUES ('a', 'a '), ('b', 'b')
"""
NOT_SUPPORTED = ("0A000",)


def outcome(connection, script: str):
    """The rows of the last statement, or the SQLSTATE of the first that fails."""
    try:
        cursor = [connection.execute(statement) for statement in script.split(";")][-1]
        return cursor.fetchall() if cursor.description else []
    except psycopg.Error as error:
        return error.sqlstate


@pytest.fixture(scope="module")
def servers(tmp_path_factory):
    postgres = Postgres(timezone="UTC")
    try:
        folder = tmp_path_factory.mktemp("cluster")
        with Cluster(folder, workers=2, memory="512MiB", disk="1GiB") as cluster:
            for url in (postgres.url, cluster.url):
                with psycopg.connect(url, autocommit=True) as connection:
                    assert outcome(connection, TABLES) == []
            yield postgres.url, cluster.url
    finally:
        postgres.close()


@pytest.fixture
def ours(servers):
    with psycopg.connect(servers[1], autocommit=True) as connection:
        yield connection


@pytest.fixture
def referee(servers):
    with psycopg.connect(servers[0], autocommit=True) as connection:
        yield connection


@pytest.fixture
def agree(referee, ours):
    """We give PostgreSQL's rows in its order, or fail with a SQLSTATE that is `or_refused`."""

    def agree(script: str, or_refused: tuple[str, ...] = ()) -> None:
        expected, got = outcome(referee, script), outcome(ours, script)
        assert isinstance(expected, list), f"PostgreSQL fails with {expected}"
        assert got in or_refused or got == expected

    return agree


@pytest.fixture
def both_refuse(referee, ours):
    def both_refuse(script: str) -> None:
        expected, got = outcome(referee, script), outcome(ours, script)
        assert isinstance(expected, str), "PostgreSQL answers"
        assert got in (expected, *NOT_SUPPORTED)

    return both_refuse


def cases(**scripts: str):
    return pytest.mark.parametrize("sql", scripts.values(), ids=scripts.keys())


@cases(
    bigint="""CREATE TABLE q1a (x bigint); INSERT INTO q1a VALUES (9007199254740993), (floor(7));
        SELECT x FROM q1a ORDER BY x""",
    numeric="""CREATE TABLE q1b (x numeric(12,2)); INSERT INTO q1b VALUES (1234567.89), (0.5::real);
        SELECT x FROM q1b ORDER BY x""",
    timestamp="""SET TIME ZONE 'Europe/Berlin'; CREATE TABLE q1c (x timestamp);
        INSERT INTO q1c VALUES ('2025-03-30 02:30'), (now());
        SELECT x FROM q1c WHERE x::date = '2025-03-30'""",
    text="""CREATE TABLE q1d (x text); INSERT INTO q1d VALUES (1.50), (true), (date '2020-01-01');
        SELECT x FROM q1d ORDER BY x""",
    subquery="""CREATE TABLE q1e (x bigint); INSERT INTO q1e VALUES (9007199254740993), ((SELECT
        1::real)); SELECT x FROM q1e ORDER BY x""",
)
def test_q1_a_row_of_an_insert_is_not_changed_by_the_types_of_the_others(agree, sql):
    agree(sql)


@cases(
    quotient="SELECT x FROM t, LATERAL (VALUES (n / 3), (0)) v (x) WHERE id = 2 ORDER BY x",
    stored="""CREATE TABLE q43 (x numeric(20,10));
        INSERT INTO q43 VALUES ((SELECT max(n) / 3 FROM t)), ((SELECT max(a) FROM t));
        SELECT x FROM q43 ORDER BY x""",
    integer="SELECT sum(x) / 5 FROM t, LATERAL (VALUES (a), (0)) v (x)",
)
def test_q43_values_that_are_not_constant_are_typed_as_constant_ones_are(agree, sql):
    agree(sql)


@cases(
    order_by="SELECT id, b AS a FROM t ORDER BY coalesce(a, 0), id LIMIT 2",
    nested="""WITH near AS (SELECT id, round(n) AS n FROM t ORDER BY abs(n - 2.49), id LIMIT 1)
        SELECT * FROM near""",
    aggregate="SELECT c, sum(b) AS a FROM t GROUP BY c ORDER BY sum(a), c",
    having_using="""SELECT t.id, sum(t.b) AS a FROM t JOIN u USING (a) GROUP BY t.id, a
        HAVING a < 2""",
    having_outer="""SELECT id, (SELECT max(u.b) AS c FROM u HAVING max(u.b) > c * 5) FROM t
        ORDER BY id""",
    distinct_on="SELECT DISTINCT ON (a + 1) b AS a FROM t ORDER BY a + 1, id",
    subquery="SELECT id, b AS a FROM t ORDER BY (SELECT max(x) FROM (SELECT a AS x) z), id",
)
def test_q2_a_name_inside_order_by_or_having_is_the_column_and_not_an_alias(agree, sql):
    agree(sql)


@cases(
    order="""SELECT DISTINCT ON (c) c, id, (SELECT max(u.b) FROM u WHERE u.a = t.a) FROM t
        ORDER BY c DESC, id""",
    limit="SELECT DISTINCT ON (id) id, (SELECT max(b) FROM u) FROM t ORDER BY id DESC LIMIT 2",
)
def test_q3_distinct_on_keeps_its_order_beside_a_subquery(agree, sql):
    agree(sql)


@cases(
    constant="""CREATE TABLE q4a AS SELECT 0.0 AS x; INSERT INTO q4a VALUES (0.75);
        SELECT x FROM q4a ORDER BY x""",
    sum="""CREATE TABLE q4b AS SELECT sum(n) AS x FROM t;
        INSERT INTO q4b SELECT sum(n) * 0.19 FROM t;
        SELECT x FROM q4b ORDER BY x""",
    wider="""CREATE TABLE q4c AS SELECT 0.0 AS x; INSERT INTO q4c VALUES (1000.5); SELECT x FROM q4c
        ORDER BY x""",
)
def test_q4_a_column_that_create_table_as_computed_does_not_round_later_rows(agree, sql):
    agree(sql)


@pytest.mark.parametrize(
    "name, view, new_columns",
    [
        ("swapped", "(k, p, q) AS SELECT * FROM {0}", "id, y, x"),
        ("gained", "(k, p, q) AS SELECT * FROM {0}", "id, x, y, 7 AS z"),
        ("united", "AS SELECT * FROM {0} UNION ALL SELECT 2, 20, 200", "id, y, x"),
    ],
    ids=["swapped", "gained", "united"],
)
def test_q5_a_view_keeps_its_columns_when_its_table_is_replaced(ours, name, view, new_columns):
    table, read = f"q5_{name}", f"SELECT * FROM q5_{name}_view ORDER BY 1"
    ours.execute(f"CREATE TABLE {table} AS SELECT 1 AS id, 10 AS x, 100 AS y")
    ours.execute(f"CREATE VIEW {table}_view {view.format(table)}")
    before = ours.execute(read).fetchall()
    after = outcome(
        ours, f"CREATE OR REPLACE TABLE {table} AS SELECT {new_columns} FROM {table};{read}"
    )
    assert after == before or isinstance(after, str) and after != "XX000"


@cases(
    series="""CREATE TABLE q6 AS SELECT generate_series(1, 100) AS id, gen_random_uuid() AS key;
        SELECT count(DISTINCT key) FROM q6""",
    unnest="SELECT count(DISTINCT r) FROM (SELECT random() AS r, unnest(ARRAY[1, 2, 3]) FROM t) z",
)
def test_q6_a_volatile_call_is_drawn_for_each_row_that_a_function_yields(agree, sql):
    agree(sql)


@cases(
    lateral="SELECT count(DISTINCT r) FROM t, LATERAL (SELECT gen_random_uuid() AS r, t.c) z",
    scalar="""SELECT count(DISTINCT r)
        FROM (SELECT (SELECT random() FROM u WHERE u.id = 1 AND t.id > 0) AS r FROM t) z""",
)
def test_q7_a_correlated_subquery_draws_anew_for_each_outer_row(agree, sql):
    agree(sql)


@cases(
    sample="""SELECT count(DISTINCT x) = 2 FROM (SELECT 2 AS k FROM generate_series(1, 200))
        g, LATERAL (SELECT id AS x FROM u WHERE u.a = k ORDER BY random() LIMIT 1) z""",
    test="""SELECT count(*) BETWEEN 1 AND 199 FROM (SELECT 1 AS k FROM
        generate_series(1, 200)) g WHERE EXISTS (SELECT 1 FROM u WHERE u.id = k AND
        random() < 0.5)""",
)
def test_q7_so_does_its_order_or_its_condition(ours, sql):
    """PostgreSQL may cache such a subquery, or join it."""
    assert outcome(ours, sql) == [(True,)]


@cases(
    unnest_cast="SELECT unnest(ARRAY[n::int]) AS x, unnest(ARRAY[n]) AS y FROM t WHERE id = 1",
    unnest_brackets="""SELECT unnest(ARRAY[(a + b) * c]) AS x, unnest(ARRAY[a + b * c]) AS y FROM t
        WHERE id = 1""",
    order_by="SELECT a::text AS x FROM t GROUP BY 1, a ORDER BY a",
    aggregates="SELECT sum(b / (a * c)) AS x, sum(b / a * c) AS y FROM t",
    groups="""SELECT EXISTS (SELECT 1 FROM u WHERE u.a = t.a) AS x,
        EXISTS (SELECT 1 FROM u WHERE u.b = t.b) AS y, count(*)
        FROM t GROUP BY 1, 2 ORDER BY 1, 2""",
    windows="""SELECT rank() OVER (ORDER BY a), rank() OVER (ORDER BY a::text)
        FROM t ORDER BY id""",
    grouping_sets="""SELECT a::text AS x, a, grouping(a::text) FROM u
        GROUP BY ROLLUP (a, a::text) ORDER BY 1, 2, 3""",
    equal_items="SELECT count(q) FROM (SELECT id AS p, id AS q FROM u GROUP BY p, ROLLUP (q)) z",
    repeated="""SELECT (SELECT max(k) FROM (SELECT a AS k) x FULL JOIN (SELECT b AS k) y
        USING (k)) FROM u GROUP BY (SELECT max(k) FROM (SELECT a AS k) x FULL JOIN
        (SELECT b AS k) y USING (k)) ORDER BY 1""",
)
def test_q8_expressions_that_differ_in_a_cast_brackets_or_a_subquery_stay_apart(agree, sql):
    agree(sql)


@cases(
    order="""SELECT k, hit FROM (VALUES (0), (3), (1)) v (k)
        LEFT JOIN (SELECT 1 AS j, 5 AS hit) z ON j = k ORDER BY hit, k LIMIT 1""",
    window="""SELECT g, array_agg(g) OVER (ORDER BY g), sum(g) OVER (ORDER BY g DESC)
        FROM (VALUES (1), (2), (3)) v (g) ORDER BY g""",
    groups="""SELECT hit, count(*) FROM (VALUES (0), (1), (3)) v (k)
        LEFT JOIN (SELECT 1 AS j, 5 AS hit) z ON j = k GROUP BY hit ORDER BY hit""",
    partitions="""SELECT a, b, rank() OVER (PARTITION BY a ORDER BY b), rank() OVER (ORDER BY a, b)
        FROM (VALUES (1, 1), (2, 1), (1, 2)) v (a, b) ORDER BY a, b""",
    union="SELECT 3 AS x UNION ALL SELECT 1 UNION ALL SELECT 2 ORDER BY x LIMIT 2",
    recursion="""WITH RECURSIVE r (n) AS (
        SELECT 1::bigint UNION ALL SELECT n + count(*) OVER () FROM r WHERE n < 4)
        SELECT n FROM r""",
    failure="""SELECT (SELECT x FROM (VALUES (a), (b)) w (x) ORDER BY x DESC LIMIT 1)
        FROM (VALUES (1, 5), (3, 2)) v (a, b) ORDER BY a""",
)
def test_q9_a_query_of_no_table_is_as_right_as_any_other(agree, sql):
    agree(sql)


@cases(
    cast="SELECT generate_series(1, 3)::text",
    brackets="SELECT count(*) FROM (SELECT (generate_series(1, 3)) AS g) z",
    argument="SELECT format('depot %s', generate_series(1, 2))",
    date="SELECT generate_series('2020-01-01'::date, '2020-01-03', '1 day')::date",
    nested="SELECT generate_series(1, generate_series(1, 3)) + 1",
    key="SELECT id FROM t WHERE id = 1 ORDER BY generate_series(1, 2)",
)
def test_q10_generate_series_yields_rows_inside_an_expression(agree, sql):
    agree(sql)


@cases(
    value="""SELECT * FROM (SELECT a FROM t) z
        LEFT JOIN LATERAL (SELECT a, b FROM u WHERE u.a = z.a) m USING (a) ORDER BY 1, 2""",
    place="SELECT * FROM (SELECT b, a FROM t) z JOIN unnest(ARRAY[1, 77]) zz (a) USING (a)",
)
def test_q11_using_shares_its_column_with_a_lateral_table_as_with_any_other(agree, sql):
    agree(sql)


@cases(
    distinct_on="SELECT count(*) FROM (SELECT DISTINCT ON (2) * FROM u) z",
    after_star="SELECT count(*) FROM (SELECT DISTINCT ON (2) u.*, id + 1 AS next FROM u) z",
    brackets="SELECT id FROM t ORDER BY (1) DESC LIMIT 1",
    rollup="SELECT u.*, count(*) FROM u GROUP BY ROLLUP (1, 2, 3) ORDER BY 1, 2, 3",
)
def test_q12_a_position_counts_the_columns_of_the_result(agree, sql):
    agree(sql)


@cases(
    quotes="""CREATE TABLE q13a (id int, x text DEFAULT '5'''' pipe');
        INSERT INTO q13a (id) VALUES (1);
        SELECT x FROM q13a""",
    power="""CREATE TABLE q13b (x float8 DEFAULT 2 * 3 ^ 2); INSERT INTO q13b VALUES (DEFAULT);
        SELECT x FROM q13b""",
    odd=r"""CREATE TABLE q13c (id int, a text DEFAULT 'x\''y' NOT NULL, b int DEFAULT - -1, c text
        DEFAULT '{"a":"b"}'::json->>'a', d text DEFAULT current_user); INSERT INTO q13c (id)
        VALUES (1); SELECT a, b, c, d = current_user FROM q13c""",
)
def test_q13_a_default_stores_the_value_that_was_written(agree, sql):
    agree(sql)


@cases(
    derived="SELECT b FROM (SELECT * FROM t JOIN u ON t.a = u.a) z",
    order_by="SELECT a, b AS a FROM t ORDER BY a",
    listed="WITH w (a, a) AS (SELECT 1, 2) SELECT a FROM w",
    qualified="SELECT z.a FROM (SELECT a, b AS a FROM t) z",
)
def test_q14_an_ambiguous_name_is_refused(both_refuse, sql):
    both_refuse(sql)


@cases(
    captured="""SELECT g FROM (SELECT 100 AS g, 1 AS value) z
        WHERE EXISTS (SELECT 1 FROM generate_series(1, 3) g WHERE g = z.value)""",
    lost="SELECT g * z.value FROM generate_series(1, 2) g, (SELECT 5 AS value) z ORDER BY 1",
)
def test_q15_a_series_is_named_by_its_alias_beside_a_column_called_value(agree, sql):
    agree(sql)


@cases(
    with_query="""SELECT t.id, (WITH w AS (SELECT * FROM u WHERE u.a = t.a)
        SELECT count(*) FROM u t WHERE EXISTS (SELECT 1 FROM w)) FROM t ORDER BY 1""",
    sibling="""SELECT (SELECT sum(y) FROM t, (SELECT t.c AS y FROM u, LATERAL (SELECT u.a) l) z)
        FROM (SELECT 1000 AS c) t""",
)
def test_q16_an_outer_reference_is_not_captured_by_a_table_that_it_cannot_see(agree, sql):
    agree(sql)


@cases(
    value="""SELECT count(*) OVER (ORDER BY x RANGE BETWEEN 1 PRECEDING AND 1 FOLLOWING)
        FROM (SELECT CASE WHEN a = 10 THEN 9223372036854775807 ELSE a END AS x FROM t) z
        ORDER BY x""",
    offset="""SELECT count(*) OVER (ORDER BY a::bigint
            RANGE BETWEEN CURRENT ROW AND 9223372036854775807 FOLLOWING)
        FROM t ORDER BY id""",
)
def test_q17_a_range_whose_bound_overflows_takes_in_no_nulls(agree, sql):
    agree(sql, or_refused=("22003",))


@cases(
    array="SELECT ARRAY((SELECT a FROM t ORDER BY b))",
    hidden_key="SELECT array_agg(a) FROM (SELECT a FROM t ORDER BY b) z",
    window="SELECT id, row_number() OVER () FROM (SELECT id FROM t ORDER BY id DESC) z ORDER BY id",
    expression="""SELECT string_agg(id::text, ',') FROM (SELECT id FROM t ORDER BY ts -
        '2020-01-01', id) z""",
    frames="""SELECT id, lag(id) OVER (), sum(id) OVER (ROWS 1 PRECEDING) FROM (SELECT id
        FROM t ORDER BY b) z ORDER BY id""",
)
def test_q18_the_order_of_a_sorted_subquery_reaches_what_reads_it(agree, sql):
    agree(sql)


def test_q19_bit_xor_of_a_frame_of_nulls_is_null(agree):
    agree("SELECT bit_xor(a) OVER (ORDER BY id ROWS CURRENT ROW) FROM t ORDER BY id", NOT_SUPPORTED)


def test_q20_percentile_disc_of_a_null_fraction_is_null(agree):
    agree("SELECT percentile_disc(NULL::float8) WITHIN GROUP (ORDER BY a) FROM t", NOT_SUPPORTED)


def test_q20_percentile_disc_refuses_a_fraction_beyond_one(ours):
    got = outcome(ours, "SELECT percentile_disc(95) WITHIN GROUP (ORDER BY a) FROM t")
    assert isinstance(got, str) and got != "XX000"


@cases(
    booleans="SELECT id FROM t WHERE o = o IN (true, false) ORDER BY id",
    numbers="SELECT id FROM t WHERE o = a BETWEEN 1 AND 2 ORDER BY id",
    like="""SELECT o = a::text LIKE '1%', a::text LIKE '1%' = o, o <> a::text ~ '1' FROM
        t ORDER BY id""",
    subquery="SELECT o = a IN (SELECT a FROM u) FROM t ORDER BY id",
)
def test_q21_in_between_and_like_bind_tighter_than_a_comparison(agree, sql):
    agree(sql)


def test_q22_a_recursive_union_takes_equal_jsonb_for_one_row(agree):
    recursion = "WITH RECURSIVE r (j) AS (SELECT '1'::jsonb UNION SELECT '1.0'::jsonb FROM r)"
    agree(f"{recursion} SELECT count(*) FROM r")


@cases(
    nested="SELECT (SELECT max((SELECT t.a))) FROM t",
    grouped="SELECT c, (SELECT b FROM u WHERE u.id = max(t.a)) FROM t GROUP BY c ORDER BY c",
    having="""SELECT c FROM t GROUP BY c HAVING EXISTS (SELECT 1 FROM u WHERE u.b >= sum(t.b))
        ORDER BY c""",
    mixed="SELECT (SELECT count(*) + sum(t.a) + sum(a + t.c) FROM u) FROM t GROUP BY c ORDER BY c",
)
def test_q23_an_aggregate_of_a_subquery_of_outer_columns_belongs_to_the_outer_query(agree, sql):
    agree(sql)


@cases(
    where="SELECT id FROM t WHERE (SELECT max(t.a)) > 1",
    lateral="SELECT * FROM t, LATERAL (SELECT max(t.a)) z",
    ungrouped="SELECT id, (SELECT max(t.a)) FROM t",
)
def test_q23_such_an_aggregate_stands_only_where_the_outer_query_can_have_one(both_refuse, sql):
    both_refuse(sql)


@cases(sign="SELECT to_char(1234, '9SG999')", point="SELECT to_char(100, 'FM999.')")
def test_q24_to_char_follows_its_template(agree, sql):
    agree(sql)


def test_q25_the_precision_of_an_interval_constant_is_obeyed(agree):
    agree("SELECT interval(0) '1.5 seconds'")


@cases(
    values="SELECT g FROM (VALUES (2), (1)) v (g) ORDER BY g LIMIT 0",
    catalog="SELECT table_name FROM information_schema.tables ORDER BY 1 LIMIT 0",
)
def test_q26_order_by_with_limit_0_does_not_crash(agree, sql):
    agree(sql)


@cases(
    outer_row="SELECT (SELECT max(x) FROM unnest(ARRAY[a, b]) x) FROM t ORDER BY id",
    earlier_table="SELECT count(*) FROM t, u, unnest(ARRAY[t.a]) x",
    with_query="WITH w AS (SELECT 1 AS x) SELECT ARRAY[(SELECT x FROM w)]",
)
def test_q27_the_items_of_an_array_see_every_name_in_scope(agree, sql):
    agree(sql)


@cases(
    concatenation="SELECT a || 'x' FROM t JOIN u USING (a) ORDER BY 1",
    interval="""SELECT k * 2 FROM (SELECT interval '1 day' AS k) x
        JOIN (SELECT interval '1 day' AS k) y USING (k)""",
)
def test_q28_the_shared_column_of_using_takes_every_operator(agree, sql):
    agree(sql)


@cases(
    unselected_key="SELECT unnest(ARRAY[a]) FROM t ORDER BY id",
    list_of_subqueries="SELECT id FROM t WHERE a IN ((SELECT max(a) FROM u), 10)",
    padded_cell="""CREATE TABLE q29 (x char(3)); INSERT INTO q29 VALUES ('abc'), ('def'::char(3));
        SELECT x FROM q29 ORDER BY x""",
)
def test_q29_valid_sql_is_not_called_wrong(agree, sql):
    agree(sql)


@cases(
    materialized="""WITH kept AS MATERIALIZED (SELECT u.a FROM u JOIN t USING (id))
        SELECT a FROM kept WHERE 10 / (a - 7) < 0 ORDER BY a""",
    subquery="SELECT (SELECT 10 / (u.a - 7) FROM u WHERE u.id = t.id) FROM t ORDER BY id",
    aggregate="""SELECT (SELECT sum(10 / (u.a - 7)) FROM u WHERE u.id = t.id) FROM t ORDER BY
        id""",
    lateral="""SELECT x FROM t, LATERAL (SELECT translate(u.id::text, '7', 'x')::int AS x
        FROM u WHERE u.id = t.id) z ORDER BY x""",
    member="""SELECT 5 IN (SELECT -25 / (u.a - 7) FROM u WHERE u.id = t.id) FROM t ORDER
        BY id""",
    sorted="""WITH m AS MATERIALIZED (SELECT id FROM t ORDER BY b DESC) SELECT id FROM m
        LIMIT 2""",
)
def test_q30_a_row_that_the_query_never_asks_for_raises_no_error(agree, sql):
    agree(sql)


@cases(null="SELECT ARRAY['a'::bytea, NULL]", quoted=r"SELECT ARRAY['\x00'::bytea, '', '\x01']")
def test_q45_an_array_of_bytes_takes_items_of_no_type(agree, sql):
    agree(sql)


@pytest.mark.parametrize("units", ["ROWS", "RANGE", "GROUPS"])
@pytest.mark.parametrize("bounds", ["1 PRECEDING AND 3 PRECEDING", "3 FOLLOWING AND 1 FOLLOWING"])
def test_q47_a_frame_that_ends_before_it_starts_is_empty(agree, units, bounds):
    agree(f"""SELECT count(*) OVER w, sum(b) OVER w, max(b) OVER w, array_agg(b) OVER w,
        first_value(b) OVER w, rank() OVER w, lag(b) OVER w
        FROM t WINDOW w AS (ORDER BY id {units} BETWEEN {bounds}) ORDER BY id""")


# What the documents admit.


@cases(
    quotient="SELECT x / y FROM fine ORDER BY y",
    variance="SELECT variance(x) > 0 FROM fine",
)
def test_q31_a_tiny_numeric_keeps_its_digits(agree, sql):
    agree(sql)


def test_q31_a_tiny_quotient_that_is_exact_is_answered(agree):
    agree("SELECT x / 4, (x - x) / y FROM fine ORDER BY y")


def test_q31_a_small_quotient_keeps_sixteen_digits(agree):
    agree("SELECT x / y FROM fine WHERE y = 7")


@cases(
    average="SELECT avg(1700000000000000000 + id) FROM t",
    variance="SELECT variance(id * 1000000000::bigint) FROM t",
)
def test_q32_an_average_or_a_variance_can_be_above_1e18(agree, sql):
    agree(sql)


@cases(
    large="SELECT 1e40 + 1 - 1e40 = 1",
    zeros="SELECT 0.1000000000000000000000000000000000000000 + 0.2 = 0.3",
)
def test_q33_a_long_constant_is_exact(agree, sql):
    agree(sql)


@cases(
    average="SELECT avg(a)::text FROM t",
    choice="SELECT 'EUR ' || coalesce(n, 0) FROM t WHERE id = 4",
    quotient="SELECT (n / 3)::text, a / 2.0 || '' FROM t ORDER BY id",
    nested="""SELECT concat(CASE WHEN id > 4 THEN 1 ELSE coalesce(n, 0.5) END) FROM t
        ORDER BY id""",
    window="SELECT (avg(a) OVER (ORDER BY id))::text FROM t ORDER BY id",
)
def test_q34_the_text_of_a_numeric_has_its_own_zeros(agree, sql):
    agree(sql)


def test_q34_a_numeric_keeps_its_zeros_through_a_column(agree):
    agree("SELECT x::text FROM (SELECT coalesce(n, 0) AS x FROM t WHERE id = 4) z")


@cases(
    view="""SET TIME ZONE 'UTC'; CREATE VIEW q35a AS SELECT timestamptz '2025-01-01 00:00' AS at;
        SET TIME ZONE 'Asia/Tokyo'; SELECT at FROM q35a""",
    default="""SET TIME ZONE 'UTC'; CREATE TABLE q35b (id int, at timestamptz DEFAULT '2025-01-01');
        SET TIME ZONE 'Asia/Tokyo'; INSERT INTO q35b (id) VALUES (1); SELECT at FROM q35b""",
    compared="""SET TIME ZONE 'Europe/Berlin'; CREATE VIEW q35c AS SELECT id FROM t WHERE ts AT TIME
        ZONE 'UTC' > '2025-03-09 03:00'; SET TIME ZONE 'Asia/Tokyo'; SELECT id FROM q35c ORDER
        BY id""",
)
def test_q35_an_instant_in_a_definition_is_the_same_for_everyone(agree, sql):
    agree(sql, or_refused=NOT_SUPPORTED)


def test_q36_using_over_integer_and_bigint_is_a_bigint(agree):
    agree(
        "SELECT k * 2 FROM (SELECT 2000000000 AS k) x LEFT JOIN (SELECT 1::bigint AS k) y USING (k)"
    )


@cases(
    choice="SELECT count(*) FROM codes WHERE coalesce(c, c) = 'a '",
    join="SELECT count(*) FROM codes x JOIN codes y ON x.c = y.v",
    copied="CREATE TABLE q37 AS SELECT c FROM codes; SELECT count(*) FROM q37 WHERE c = 'a '",
    shown="SELECT c FROM codes ORDER BY c",
    aggregate="SELECT min(c), max(c) = 'b ' FROM codes",
    text="SELECT c = v, c = v::text, v IN (SELECT c FROM codes) FROM codes ORDER BY c",
    subquery="SELECT (SELECT c FROM codes y WHERE y.v = x.v) FROM codes x ORDER BY 1",
)
def test_q37_a_char_is_padded_everywhere(agree, sql):
    agree(sql)


def test_q31_a_tiny_numeric_is_not_stored_as_zero(agree):
    script = "CREATE TABLE q31 (x numeric); INSERT INTO q31 VALUES (1e-25); SELECT x FROM q31"
    agree(script, or_refused=("22003",))


def test_q38_create_table_as_keeps_declared_scales_and_widths(agree):
    agree("""CREATE TABLE q38b AS
        SELECT n, n::numeric(5,1) AS m, 'a'::char(2) AS c FROM t WHERE false;
        INSERT INTO q38b VALUES (1.005, 1.26, 'b '); SELECT n, m FROM q38b WHERE c = 'b  '""")


def test_q38_create_table_as_keeps_the_length_of_a_varchar(both_refuse):
    both_refuse("CREATE TABLE q38 AS SELECT v FROM codes; INSERT INTO q38 VALUES ('too long')")


def test_q39_now_stands_still_in_a_transaction(referee, ours):
    for connection in (referee, ours):
        assert outcome(connection, "BEGIN; SELECT now()") == outcome(connection, "SELECT now()")


def test_q39_clock_timestamp_moves(agree):
    agree(
        "SELECT count(DISTINCT clock_timestamp()) > 1 FROM generate_series(1, 200000)",
        NOT_SUPPORTED,
    )


@cases(
    unnest="SELECT unnest(x) FROM (SELECT array_agg(ARRAY[a, b]) AS x FROM t WHERE id = 1) z",
    extremes="""SELECT max(x), min(x), array_agg(n ORDER BY x)
        FROM (VALUES (ARRAY[[1, 2], [3, 4]], 1), (ARRAY[[1, 2, 0], [0, 0, 0]], 2)) v (x, n)""",
    order="SELECT ARRAY[[1, 2], [3, 4]] < ARRAY[[1, 2, 0], [0, 0, 0]]",
    subscript="SELECT x[1] FROM (SELECT array_agg(ARRAY[a, b]) AS x FROM t WHERE id = 1) z",
)
def test_q40_an_array_of_arrays_has_dimensions(agree, sql):
    agree(sql)


@cases(
    bits="SELECT length(X'1f')",
    char="""SELECT 'abc'::"char"::text""",
    time="SELECT current_time::text LIKE '%+00'",
)
def test_q41_a_type_that_stands_in_for_another_changes_no_value(agree, sql):
    agree(sql, or_refused=NOT_SUPPORTED)


@pytest.mark.parametrize("name", ["sort_list", "cast_time", "interval_of_key", "__cast"])
def test_c20_a_function_of_plans_is_unknown_to_a_statement(ours, name):
    assert outcome(ours, f"SELECT {name}(1)") == "42883"
    assert outcome(ours, f"SELECT 1 FROM pg_proc WHERE proname = '{name}'") == []


def test_q42_like_on_an_array_is_no_internal_error(both_refuse):
    both_refuse("SELECT ARRAY['a'] NOT ILIKE NULL")


def test_q50_a_computed_column_takes_more_decimals(agree):
    agree("""CREATE TABLE q50 AS SELECT 0.0 AS x; INSERT INTO q50 VALUES (0.75);
        SELECT x FROM q50 ORDER BY x""")


@cases(
    seed="""(j) AS (SELECT x FROM (VALUES ('1'::jsonb), ('1.0'::jsonb)) v (x) {}
        UNION SELECT ('"' || j::text || '"')::jsonb FROM r WHERE j = '1')""",
    later="""(j) AS (SELECT '1'::jsonb {} UNION
        SELECT (j::text || CASE WHEN j::text = '1' THEN '.0' ELSE '0' END)::jsonb FROM r)""",
    interval="""(i) AS (SELECT interval '1 day' {} UNION
        SELECT CASE WHEN i < '3 days' THEN i + '12 hours' ELSE '24 hours' END FROM r)""",
)
@pytest.mark.parametrize("tail", ["", "WHERE EXISTS (SELECT 1 FROM t)"], ids=["no table", "table"])
def test_q52_a_recursive_step_runs_once_for_equal_values(agree, sql, tail):
    agree(f"WITH RECURSIVE r {sql.format(tail)} SELECT count(*) FROM r")


# Only the row of `u` with id 7 fails, and `t` has no such id.
FAILS = "(u.id * 5000)::smallint"
UNASKED = {
    "item": f"SELECT (SELECT {FAILS} FROM u WHERE u.id = {{}}) FROM t",
    "call": "SELECT (SELECT make_date(2025, u.id * 2, 1) FROM u WHERE u.id = {}) FROM t",
    "aggregate": f"SELECT (SELECT sum({FAILS}) FROM u WHERE u.id = {{}}) FROM t",
    "condition": f"SELECT (SELECT count(*) FROM u WHERE {FAILS} > 0 AND u.id = {{}}) FROM t",
    "order": f"SELECT (SELECT u.b FROM u WHERE u.id = {{}} ORDER BY {FAILS} LIMIT 1) FROM t",
    "exists": f"SELECT EXISTS (SELECT FROM u WHERE u.id = {{}} AND {FAILS} > t.id) FROM t",
    "member": f"SELECT id FROM t WHERE id NOT IN (SELECT {FAILS} FROM u WHERE u.id = {{}})",
    "groups": f"SELECT x FROM t, LATERAL (SELECT DISTINCT {FAILS} AS x FROM u WHERE u.id = {{}}) z",
    "derived": f"SELECT x FROM t JOIN (SELECT id, {FAILS} AS x FROM u) u ON u.id = {{}}",
    "list": f"""SELECT x FROM t,
        LATERAL (SELECT unnest(ARRAY[{FAILS}]) x FROM u WHERE u.id = {{}}) z""",
    "sorted": f"SELECT ARRAY(SELECT u.id FROM u WHERE u.id = {{}} ORDER BY {FAILS}) FROM t",
    "unnested": f"""SELECT (SELECT sum(x) FROM u, unnest(ARRAY[1, u.id]) x
        WHERE {FAILS} > 0 AND u.id = {{}}) FROM t""",
}


def test_q53_a_row_that_is_not_asked_for_does_not_overflow(agree):
    agree("""SELECT id, (SELECT u.id * 1000000000 FROM u WHERE u.id = t.id) FROM t
        WHERE id < 3 ORDER BY id""")


@cases(**UNASKED)
def test_q53_a_row_fails_if_and_only_if_it_is_asked_for(agree, both_refuse, sql):
    agree(sql.format("t.id") + " ORDER BY t.id")
    both_refuse(sql.format("t.id + 1"))


NOTHING = "(SELECT n FROM t WHERE id < 0) e"


@cases(
    empty=f"SELECT t.id FROM t JOIN {NOTHING} ON 1 / t.n = e.n",
    later="SELECT id FROM t WHERE 1 / n > 0 AND n <> 0 ORDER BY 1",
    unused="SELECT c FROM (SELECT c, sum(1 / n) FROM t GROUP BY c) z ORDER BY c",
    grouped="""SELECT x FROM (SELECT id, 6 / (7 - id) AS x FROM u) z JOIN t USING (id)
        GROUP BY x ORDER BY x""",
    unread="SELECT CASE WHEN n <> 0 THEN x END FROM (SELECT *, 1 / n > 0 x FROM t) z ORDER BY id",
)
def test_q49_an_error_that_the_answer_does_not_need_is_not_raised(agree, sql):
    agree(sql)


def test_q49_a_key_that_meets_no_row_raises_no_error(ours):
    """Here PostgreSQL's own plan decides whether it raises one."""
    sql = f"SELECT count(*) FROM t LEFT JOIN {NOTHING} ON 1 / t.n = e.n"
    assert outcome(ours, sql) == [(6,)]
    sql = "SELECT u.id, w.id FROM u JOIN t USING (id) JOIN t w ON 6 / (7 - u.id) = w.id ORDER BY 1"
    assert outcome(ours, sql) == [(1, 1), (2, 1), (3, 1), (4, 2)]


@cases(
    key="SELECT t.id FROM t JOIN u ON 1 / t.n = u.a",
    outer="SELECT t.id FROM t LEFT JOIN u ON 1 / t.n = u.a",
    anti="SELECT id FROM t WHERE NOT EXISTS (SELECT FROM u WHERE u.a = 1 / t.n)",
    third="SELECT u.id FROM u JOIN t USING (id) JOIN t w ON 6 / (4 - u.id) = w.id",
    condition="SELECT u.id FROM u JOIN t USING (id) JOIN t w ON 6 / (4 - u.id) < w.id",
    unseen="SELECT count(*) FROM (SELECT id FROM t ORDER BY 1 / n) z",
)
def test_q49_an_error_that_the_answer_needs_is_raised(both_refuse, sql):
    both_refuse(sql)


@cases(
    where="SELECT n FROM {} WHERE n <> 0 AND 1 / n > 0",
    item="SELECT n <> 0 AND 1 / n > 0, n = 0 OR 1 / n > 0 FROM {} ORDER BY n",
    filter="SELECT count(*) FILTER (WHERE n <> 0 AND 1 / n > 0) FROM {}",
    unused="SELECT count(*) FROM (SELECT 1 / n FROM {}) z",
    window="""SELECT rank() OVER (ORDER BY n <> 0 AND 1 / n > 0, x)
        FROM (SELECT n, 6 / (n + 1) AS x FROM {}) z ORDER BY n""",
    subquery="SELECT (SELECT sum(2/n) FROM {} WHERE n = m) FROM (VALUES (1), (2)) w (m) ORDER BY 1",
)
def test_q74_a_query_of_no_table_guards_what_can_fail(agree, sql):
    agree(sql.format("(VALUES (0), (1), (2)) v (n)"))


@cases(
    array="""CREATE TABLE q75a (id int, at timestamptz[] DEFAULT '{2025-01-01}');
        SET TIME ZONE 'Asia/Tokyo'; INSERT INTO q75a (id) VALUES (1); SELECT at FROM q75a""",
    member="""CREATE VIEW q75b AS SELECT '2025-03-10 01:00' IN (SELECT timezone('UTC', ts) FROM t);
        SET TIME ZONE 'Asia/Tokyo'; SELECT * FROM q75b""",
)
def test_q75_an_instant_in_an_array_or_before_a_subquery_has_its_authors_zone(agree, sql):
    agree(f"SET TIME ZONE 'Europe/Berlin'; {sql}")


@cases(
    coalesce="coalesce(v, v) AS v FROM codes",
    case="CASE WHEN c = 'a' THEN v ELSE v END AS v FROM codes",
    subquery="(SELECT v FROM codes LIMIT 1) AS v",
    shared="v FROM codes x FULL JOIN codes y USING (v)",
)
def test_q76_a_choice_among_values_of_one_length_keeps_it(both_refuse, sql):
    both_refuse(f"""DROP TABLE IF EXISTS q76; CREATE TABLE q76 AS SELECT {sql};
        INSERT INTO q76 VALUES ('too long')""")


@cases(
    union="SELECT {} UNION ALL SELECT named_struct('depot', 7, 'wieght', 8)",
    case="SELECT CASE WHEN id > 1 THEN {} ELSE named_struct('depot', 7, 'wieght', 8) END FROM t",
    stored="""CREATE TABLE q77 AS SELECT {} AS s;
        INSERT INTO q77 SELECT named_struct('depot', 7, 'weight', date '2020-01-01')""",
)
def test_q77_a_struct_loses_no_field_and_takes_no_other_type(ours, sql):
    assert outcome(ours, sql.format("named_struct('depot', 7, 'weight', 8)")) == "42804"


def test_q77_times_are_assigned_as_in_postgresql(agree):
    agree("""CREATE TABLE q77a (a time, b interval);
        INSERT INTO q77a VALUES (timestamp '2025-01-01 12:00', time '01:00'); SELECT * FROM q77a""")


def test_q54_a_long_constant_stays_exact_through_a_column(agree):
    agree("SELECT (x + 1 - x)::int FROM (SELECT 1e40 AS x) z")


BOTH_WIDTHS = "(SELECT c AS x FROM codes UNION ALL SELECT c::char(6) FROM codes) z"


@cases(
    constant="SELECT coalesce(c, 'none') FROM codes ORDER BY 1",
    operand="""SELECT x, x = 'a', x || '|', length(x), octet_length(x), concat(x, '|'), x LIKE 'a',
        x::text, nullif(x, 'b') FROM (SELECT coalesce(c, 'none') AS x FROM codes) z ORDER BY 1""",
    case="""SELECT CASE WHEN c = 'a' THEN v ELSE c END, CASE WHEN c = 'a' THEN c ELSE v END
        FROM codes ORDER BY c""",
    union=f"SELECT x FROM {BOTH_WIDTHS} ORDER BY x, octet_length(x)",
    grouped=f"SELECT x::text, count(*), count(DISTINCT x) FROM {BOTH_WIDTHS} GROUP BY x ORDER BY x",
    joined=f"SELECT count(*) FROM {BOTH_WIDTHS} JOIN codes ON x = v",
    window="SELECT lag(c, 1, 'q') OVER (ORDER BY c) FROM codes ORDER BY c",
    values="SELECT * FROM (VALUES ('a'::char(2)), ('b'::char(4)), ('c ')) v (x) WHERE x <> 'c'",
    bpchar="SELECT 'a  '::bpchar, 'a  '::bpchar = 'a'",
    stored="""CREATE TABLE q55 AS SELECT coalesce(c, 'none') AS x, max(c) OVER () AS m FROM codes;
        INSERT INTO q55 VALUES ('c ', 'longer'); SELECT *, x = 'a' FROM q55 ORDER BY x""",
    recursive="""WITH RECURSIVE r (x, n) AS (SELECT c, 1 FROM codes
        UNION SELECT x, n + 1 FROM r WHERE x = 'a ' AND n < 3) SELECT * FROM r ORDER BY x, n""",
)
def test_q55_a_char_keeps_its_spaces_beside_another_width(agree, sql):
    agree(sql)


@cases(
    computed="CREATE TABLE q56 AS SELECT ARRAY[[1, 2], [3, 4]] AS x; SELECT unnest(x) FROM q56",
    declared="""CREATE TABLE q56a (x int[][]);
        INSERT INTO q56a VALUES (ARRAY[[1, 2], [3, 4]]), (ARRAY[[1, 2, 0], [0, 0, 0]]);
        CREATE TABLE q56b AS SELECT * FROM q56a; CREATE VIEW q56c AS SELECT * FROM q56b;
        SELECT x[1] AS p, x[2][1] AS q, e, n FROM q56c, unnest(x) WITH ORDINALITY z (e, n)
        ORDER BY x, n""",
    shared="""SELECT unnest(x) FROM (SELECT ARRAY[[id, a]] AS x FROM u) y
        FULL JOIN (SELECT ARRAY[[id, a]] AS x FROM t) z USING (x) ORDER BY 1""",
    written="SELECT unnest('{{1,2},{3,4}}'::int[]) + 1, 3 = ANY (ARRAY[[1, 2], [3, 4]])",
)
def test_q56_a_stored_array_of_arrays_has_dimensions(agree, sql):
    agree(sql)


def test_q56_a_stored_list_of_lists_stays_one(ours):
    script = "CREATE TABLE q56d AS SELECT [[1, 2], [3]] AS x; SELECT unnest(x), x[2] FROM q56d"
    assert outcome(ours, script) == [([1, 2], [3]), ([3], [3])]


@cases(bits="SELECT X'1f'", time="SELECT current_time")
def test_q57_bits_and_a_time_with_a_zone_reach_the_client_as_such(referee, ours, sql):
    expected, got = (it.execute(sql).description[0].type_code for it in (referee, ours))
    assert got == expected


@pytest.mark.parametrize("binary", [False, True])
def test_q57_bits_and_a_time_with_a_zone_have_their_values(referee, ours, binary):
    sql = """SELECT b, length(b), b::text, b::int, right(t::text, 6), t
        FROM (SELECT X'1f00' AS b, current_time AS t) z"""
    rows = []
    for connection in (referee, ours):
        connection.execute("SET TIME ZONE 'Asia/Kolkata'")
        *values, time = connection.execute(sql, binary=binary).fetchone()
        rows.append((values, time.utcoffset()))
    assert rows[0] == rows[1]


@cases(
    wider="""SELECT id, count(*) FROM t LEFT JOIN (SELECT id::bigint FROM u) u USING (id)
        GROUP BY t.id ORDER BY 1""",
    full="SELECT id, count(*) FROM t FULL JOIN u USING (id) GROUP BY t.id, u.id ORDER BY 1",
    rollup="SELECT id + 1 FROM t FULL JOIN u USING (id) GROUP BY ROLLUP (t.id, u.id) ORDER BY 1",
    sets="""SELECT id, grouping(t.id) FROM t FULL JOIN u USING (id) GROUP BY CUBE (t.id), u.id
        ORDER BY 1, 2""",
    chain="""SELECT id FROM t FULL JOIN u USING (id) FULL JOIN u w USING (id)
        GROUP BY t.id, u.id, w.id HAVING id > 1 ORDER BY id""",
    spelled="SELECT coalesce(t.id, u.id) FROM t FULL JOIN u USING (id) GROUP BY id ORDER BY 1",
)
def test_q58_a_shared_column_is_grouped_if_its_sources_are(agree, sql):
    agree(sql)


@cases(unnest="unnest(ARRAY[id, b])", series="generate_series(1, 2)")
def test_q59_distinct_on_chooses_its_rows_before_they_are_unnested(agree, sql):
    agree(f"SELECT count(*) FROM (SELECT DISTINCT ON (a) a, {sql} FROM u ORDER BY a, id DESC) z")


def test_q60_a_series_is_no_array_in_other_values(both_refuse):
    both_refuse("VALUES (generate_series(1, 3))")


def test_q60_calls_that_yield_rows_stand_beside_defaults_and_constants(agree):
    agree("""CREATE TABLE q60a (a int, b text DEFAULT 'x', c numeric(4,1), d text);
        INSERT INTO q60a VALUES (generate_series(1, 3) * 2, DEFAULT, '1.25', unnest(ARRAY['p']));
        SELECT * FROM q60a ORDER BY a""")


def test_q60_a_series_in_the_one_row_of_an_insert_yields_rows(agree):
    agree("""CREATE TABLE q60 (a int); INSERT INTO q60 VALUES (generate_series(1, 3));
        SELECT a FROM q60 ORDER BY a""")


CODES = "(SELECT array_agg(c ORDER BY c) AS x FROM codes) z"


@cases(
    array="SELECT array_agg(c ORDER BY c), array_agg(DISTINCT c ORDER BY c DESC) FROM codes",
    row="SELECT ROW(c, v)::text, ROW(c) IS NULL FROM codes ORDER BY c",
    rows="""SELECT r::text, r = ROW('a'::char(2), 1), (array_agg(r) OVER (ORDER BY r))::text
        FROM (SELECT ROW(c, 1) AS r FROM codes) z ORDER BY r""",
    written="SELECT ARRAY[c, 'x ', NULL], ARRAY(SELECT c FROM codes ORDER BY 1) FROM codes",
    printed=f"SELECT x::text, array_to_string(x, '|'), concat(x), x::text[] FROM {CODES}",
    taken_out=f"SELECT x[1], x[1] || '|', x[2:], y, y = 'a' FROM {CODES}, unnest(x) y ORDER BY y",
    compared=f"""SELECT 'a ' = ANY (x), v = ANY (x), x = '{{a,b}}', x @> '{{a}}',
        array_position(x, 'b '), x IN (SELECT ARRAY['a'::char(2), 'b']) FROM {CODES}, codes""",
    square="""SELECT x, unnest(x), x[2][1]
        FROM (SELECT array_agg(ARRAY[c] ORDER BY c) AS x FROM codes) z""",
    picked="""SELECT mode() WITHIN GROUP (ORDER BY c), percentile_disc(1) WITHIN GROUP (ORDER BY c)
        FROM codes""",
    grouped="""SELECT count(DISTINCT x), count(x) FROM (SELECT ARRAY[c] AS x FROM codes
        UNION ALL SELECT NULL UNION ALL SELECT ARRAY[c::char(2)] FROM codes) z""",
    stored=f"""CREATE TABLE q78 AS SELECT x FROM {CODES}; INSERT INTO q78 VALUES ('{{"c "}}');
        INSERT INTO q78 SELECT x || 'd'::char(2) FROM q78;
        SELECT x, 'c' = ANY (x) FROM q78 EXCEPT SELECT ARRAY['c'::char(1)], true ORDER BY x""",
)
def test_q78_a_char_keeps_its_spaces_inside_an_array_or_a_row(agree, sql):
    agree(sql)
