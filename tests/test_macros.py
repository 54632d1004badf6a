"""A macro computes each argument once, however often its body reads it."""

import psycopg
import pytest

ROWS = "generate_series(1, 3000) AS g (n)"
#: It is 0 or 1.
COIN = "floor(random() * 2)::int"

ALWAYS_TRUE = [
    """NOT '{"k":1}'::jsonb ? gen_random_uuid()::text""",
    f"chr(97 + {COIN}) LIKE ANY ('{{a%,b%}}')",
    f"NOT chr(97 + {COIN}) ILIKE ALL (ARRAY['A', 'B'])",
    f"decode({COIN}, 0, 'a', 1, 'b') IS NOT NULL",
    f"decode({COIN}, 0, decode({COIN}, 0, n, 1, n), 1, n, 1 / (n - n)) = n",
    f"decode({COIN}, 0, (SELECT max(k) + 0 * n FROM a), 1, n) IS NOT NULL",
    f"decode({COIN}, 0, random(), 1, random()) IS NOT NULL",
    f"decode({COIN}, 0, now(), 1, now()) = now()",
    f"decode({COIN}, 0, current_user, 1, current_user) = current_user",
    f"decode(chr(97 + {COIN})::char(3), 'a ', 'x'::char(2), 'b', 'x'::char(2)) = 'x '",
    f"decode((SELECT {COIN} + 0 * n), 0, 'a', 1, 'b') IS NOT NULL",
    f"div0(6, {COIN}) IN (0, 6)",
    f"div0null(6, nullif({COIN}, 0)) IN (0, 6)",
    f"split(repeat('a', {COIN}), ',') IN (ARRAY[''], ARRAY['a'])",
    f"add_months(DATE '2026-01-15' + 16 * {COIN}, 3) IN ('2026-04-15', '2026-04-30')",
    f"({COIN}, n) <= (1, n)",
    f"({COIN}, n) IN ((0, n), (1, n))",
    f"({COIN}, n) BETWEEN (0, n) AND (1, n)",
    f"(DATE '2026-01-01' + 9 * {COIN}, DATE '2026-01-05') "
    "OVERLAPS (DATE '2026-01-04', DATE '2026-01-06')",
]


@pytest.mark.parametrize("test", ALWAYS_TRUE)
@pytest.mark.parametrize("joined", ["", ", b"], ids=["series", "with a table"])
def test_a_volatile_argument_has_one_value(connection, test, joined):
    sql = f"SELECT DISTINCT {test} FROM {ROWS}{joined}"
    assert connection.execute(sql).fetchall() == [(True,)]


def test_each_row_and_each_call_draws_anew(connection):
    call = f"decode({COIN}, 0, 'a', 1, 'b')"
    pairs = connection.execute(f"SELECT DISTINCT {call}, {call} FROM {ROWS}").fetchall()
    assert sorted(pairs) == [("a", "a"), ("a", "b"), ("b", "a"), ("b", "b")]


#: It is NULL in half of the rows.
SOMETIMES = f"nullif({COIN}, 0)"


@pytest.mark.parametrize("rows", ["GROUP BY n % 50", "WINDOW w AS (PARTITION BY n % 50)"])
@pytest.mark.parametrize(
    "call, test",
    [
        (f"arg_max({SOMETIMES}, n)", "= 1"),
        (f"arg_min({SOMETIMES}, {SOMETIMES})", "= 1"),
        (f"max_by(n, n * {SOMETIMES})", "> 1000"),
        (f"min_by(7, n) FILTER (WHERE {COIN} = 1)", "= 7"),
        (f"max_by(n, nullif({COIN} * 0, 0))", "IS NULL"),
        (f"group_concat(nullif({COIN} * 0, 0))", "IS NULL"),
    ],
)
def test_an_aggregate_draws_once_for_each_row(connection, call, test, rows):
    over = "OVER w" if "WINDOW" in rows else ""
    sql = f"SELECT DISTINCT {call} {over} {test} FROM {ROWS} {rows}"
    assert connection.execute(sql).fetchall() == [(True,)]


def test_listagg_drops_only_the_values_that_are_null(connection):
    (joined,) = connection.execute(f"SELECT listagg({SOMETIMES}, '') FROM {ROWS}").fetchone()
    assert 1200 < len(joined) < 1800


def test_a_series_draws_its_bound_once(connection):
    sql = f"SELECT count(*) FROM generate_series(1, decode({COIN}, 0, 2, 1, 3))"
    assert {connection.execute(sql).fetchone()[0] for _ in range(40)} == {2, 3}


def nested(day: str, depth: int) -> str:
    return "add_months(" * depth + day + ", 1)" * depth


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT {day} FROM a ORDER BY id",
        "SELECT {day}, count(*) FROM a GROUP BY {day} ORDER BY 1",
        "SELECT id FROM a WHERE {day} > DATE '2027-01-12' ORDER BY id",
        "SELECT (SELECT max({day}) FROM b) FROM a ORDER BY id",
    ],
)
def test_nested_macros_do_not_multiply(connection, sql):
    day = "DATE '2026-01-10' + a.id::int"
    if "max(" in sql:
        day += " + 0 * b.id::int"
    expected = connection.execute(sql.format(day=f"add_months({day}, 12)")).fetchall()
    assert expected
    assert connection.execute(sql.format(day=nested(day, 12))).fetchall() == expected


def test_a_shared_argument_may_have_aggregates_and_parameters(connection):
    day = nested("DATE '2026-01-10' + max(id)::int * %s", 3)
    [(found,)] = connection.execute(f"SELECT {day} FROM a", [0]).fetchall()
    assert str(found) == "2026-04-10"


def test_a_shared_argument_keeps_the_time_zone(connection):
    connection.execute("SET TimeZone = 'Europe/London'")
    moment = nested("TIMESTAMPTZ '2026-01-10 00:30' + (id - id) * INTERVAL '1 day'", 6)
    found = connection.execute(f"SELECT DISTINCT {moment}::text FROM a").fetchall()
    assert found == [("2026-07-10 00:30:00+01",)]


def test_an_error_in_the_body_is_raised(connection):
    with pytest.raises(psycopg.errors.DivisionByZero):
        connection.execute(f"SELECT decode({COIN}, 2, 0, 1 / (id - id)) FROM a")


def test_a_value_that_a_row_and_its_window_would_both_draw_is_refused(connection):
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        connection.execute("SELECT ratio_to_report(random()) OVER () FROM a")


def test_a_series_takes_a_macro_of_constants(connection):
    sql = "SELECT count(*) FROM generate_series(1, decode(abs(-1), 0, 5, 1, 7))"
    assert connection.execute(sql).fetchall() == [(7,)]


def test_a_plan_shows_the_body(connection):
    plan = connection.execute(f"EXPLAIN SELECT id FROM a WHERE decode({COIN}, 0, k, 1, v) > 1")
    assert "apply(CASE WHEN" in "\n".join(str(row) for row in plan)


def test_sql54_half_an_hour_between_two_offsets_is_no_hour(connection):
    with connection.transaction():
        connection.execute("SET LOCAL timezone = 'Australia/Lord_Howe'")
        ends = "timestamptz '2024-01-03 00:00+00', timestamptz '2024-07-17 00:00+00'"
        assert connection.execute(f"SELECT datediff('hour', {ends})").fetchone() == (4703,)
