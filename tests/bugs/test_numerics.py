"""Scales that a `numeric` must keep or lose, with PostgreSQL as the referee."""

import itertools

import pytest

from tests.bugs.test_sql import cases
from tests.test_plain_numerics import assert_same, cluster, engines

__all__ = ["cluster", "engines"]

_NUMBERS = itertools.count()


@pytest.mark.parametrize("name", ["stddev", "stddev_pop", "variance", "var_pop"])
@cases(
    whole="SELECT {f}(DISTINCT v) FROM {z}",
    groups="""SELECT k, {f}(DISTINCT v), {f}(DISTINCT v) FILTER (WHERE v > 2) FROM {z}
        GROUP BY CUBE (k)""",
    none="SELECT {f}(DISTINCT v) FROM {z} WHERE false",
    correlated="SELECT id, (SELECT {f}(DISTINCT v) FROM {z} WHERE k = id) FROM amounts",
)
def test_q116_a_spread_of_distinct_values_has_all_its_decimals(engines, name, sql):
    table = f"q116_{next(_NUMBERS)}"
    rows = f"(1, 1.5{'0' * 23}), (1, 2.25), (1, 2.25), (2, 7), (3, NULL), (4, 1), (4, 1)"
    assert_same(
        engines,
        f"""CREATE TABLE {table} (k int, v numeric); INSERT INTO {table} VALUES {rows};
        {sql.format(f=name, z=table)}""",
    )


@cases(
    plus="SELECT +price FROM amounts",
    cast="SELECT +price::numeric(5, 1) FROM amounts",
    wide="SELECT +price::numeric(100, 1) FROM amounts",
    subquery="SELECT +(SELECT price FROM amounts WHERE id = 1)",
    choice="SELECT coalesce(price, +price) FROM amounts",
    key="SELECT +price FROM amounts GROUP BY 1",
    union="SELECT price FROM amounts UNION SELECT +price FROM amounts",
    values="VALUES (+1.5::numeric(5, 1))",
    shared="SELECT price FROM amounts JOIN (SELECT +price AS price FROM amounts) z USING (price)",
    shared_alike="SELECT price FROM amounts a JOIN amounts b USING (id, price)",
    nullif="SELECT nullif(price, 0) FROM amounts",
    item="SELECT (ARRAY[price])[1] FROM amounts",
    outer="SELECT (SELECT price) FROM amounts",
    lateral="SELECT y FROM amounts, LATERAL (SELECT price AS y) z",
)
def test_q117_a_new_column_rounds_only_where_postgresqls_does(engines, sql):
    table = f"q117_{next(_NUMBERS)}"
    assert_same(
        engines,
        f"""CREATE TABLE {table} AS {sql}; INSERT INTO {table} VALUES (100.125);
        SELECT * FROM {table}""",
    )


@pytest.mark.parametrize("digits", ["100, 2", "78", "3, 5", "5, -1", "100, -3", "50, 2", "10, 2"])
def test_q118_the_catalog_shows_the_declared_precision(engines, digits):
    table = f"q118_{next(_NUMBERS)}"
    assert_same(
        engines,
        f"""CREATE TABLE {table} (id int, x numeric({digits}), y numeric);
        CREATE TABLE {table}_copy AS SELECT y, x FROM {table};
        SELECT numeric_precision::int, numeric_scale::int, format_type(atttypid, atttypmod)
        FROM information_schema.columns JOIN pg_attribute ON attname = column_name
        JOIN pg_class c ON c.oid = attrelid AND relname = table_name
        WHERE table_name IN ('{table}', '{table}_copy')""",
    )


@pytest.mark.parametrize("other", ["at", "max(at)", "at::timestamp"])
def test_q117_a_shared_timestamp_rounds_only_if_both_sides_do(engines, other):
    table = f"q117_{next(_NUMBERS)}"
    assert_same(
        engines,
        f"""CREATE TABLE {table} AS WITH z AS (SELECT '2020-01-01'::timestamp(0) AS at)
        SELECT at FROM z JOIN (SELECT {other} AS at FROM z) y USING (at);
        INSERT INTO {table} VALUES ('2020-01-01 00:00:00.25'); SELECT * FROM {table}""",
    )


@pytest.mark.parametrize("operation", ["UNION", "UNION ALL", "EXCEPT", "EXCEPT ALL"])
def test_q119_an_integer_beside_a_numeric_is_printed_without_decimals(engines, operation):
    rows = f"SELECT id AS x FROM amounts {operation} SELECT price FROM amounts WHERE id < 3"
    assert_same(engines, f"SELECT x::text FROM ({rows}) z")


@cases(
    product="SELECT v * '2', '0.5' * v, '0.145'::numeric * '1e30' FROM amounts",
    average="SELECT avg(price) * '2' FROM amounts",
    choice="SELECT CASE WHEN id = 1 THEN '1.25' ELSE price END * 2 FROM amounts",
    sum="SELECT sum(CASE WHEN k = 1 THEN '0' WHEN k = 2 THEN id END) FROM amounts",
    date="SELECT CASE WHEN k = 1 THEN '2021-01-03' ELSE date '2020-01-01' END - 1 FROM amounts",
    append="SELECT array_append(ARRAY[date '2020-01-01'], '2020-01-02')",
    parameter="PREPARE q125 AS SELECT log(2, $1), log($2, $3); EXECUTE q125(8, 3, 9)",
    prepend="SELECT array_prepend(id, '{1}') FROM amounts",
)
def test_q125_a_quoted_constant_takes_the_type_of_what_it_meets(engines, sql):
    assert_same(engines, sql)


@pytest.mark.parametrize("call", ["ln({})", "log({})", "log(2, {})", "log({}, 2)", "{} ^ 0.5"])
def test_q126_a_logarithm_near_a_power_of_ten_has_postgresqls_decimals(engines, call):
    powers = "unnest(ARRAY[-1000, -100, -10, -1, 1, 10, 100, 1000]) z (n)"
    assert_same(engines, f"SELECT n, {call.format('exp(n::numeric)')} FROM {powers}")


@cases(
    order="SELECT array_agg(DISTINCT (SELECT -id)) FROM amounts",
    text="""SELECT string_agg(DISTINCT (SELECT max(b.k)::text FROM amounts b WHERE b.id = 12 - a.id
        ), ',') FROM amounts a""",
    zeros="SELECT cardinality(array_agg(DISTINCT (SELECT v))) FROM amounts",
    inside="SELECT array_agg(DISTINCT -id % 3 + (SELECT min(id) FROM lists)) FROM amounts",
    test="""SELECT k, string_agg(DISTINCT CASE WHEN id IN (SELECT id FROM lists)
        THEN 'b' ELSE 'a' END, '') FROM amounts GROUP BY ROLLUP (k)""",
    filter="SELECT array_agg(DISTINCT (SELECT 6 / k)) FILTER (WHERE k > 0) FROM amounts",
    written="SELECT array_agg(DISTINCT k + (SELECT k) ORDER BY k + (SELECT k) DESC) FROM amounts",
    interval="SELECT array_agg(DISTINCT (SELECT -k * interval '1 day')) FROM amounts",
    correlated="""SELECT id, (SELECT array_agg(DISTINCT (SELECT -a.k * l.id)) FROM amounts a)
        FROM lists l""",
    volatile="SELECT array_agg(DISTINCT floor(random())::int - id) FROM amounts",
    volatile_text="SELECT string_agg(DISTINCT (floor(random()) + 9 - k)::text, ',') FROM amounts",
    drawn="SELECT array_agg(DISTINCT floor(random() * 3)::int) FROM generate_series(1, 1000)",
)
def test_q130_distinct_values_of_a_subquery_or_a_draw_are_sorted(engines, sql):
    assert_same(engines, sql)


@pytest.mark.parametrize("left", ["id", "price", "v", "price * 1.0"])
@pytest.mark.parametrize("right", ["id", "price", "v", "price::numeric(12, 3)"])
def test_q119_a_shared_column_has_the_zeros_of_postgresqls_side(engines, left, right):
    a, b = (f"(SELECT {it} AS x FROM amounts)" for it in (left, right))
    assert_same(engines, f"SELECT x::text FROM {a} a JOIN {b} b USING (x)")
