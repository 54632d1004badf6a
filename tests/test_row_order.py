"""Orders that SQL leaves open and PostgreSQL keeps: a recursion's rounds, a series, `VALUES`."""

import pytest

from tests.bugs.test_sql import agree, cases, ours, outcome, referee, servers

__all__ = ["agree", "ours", "referee", "servers"]

#: Each counts from 1. The first runs on workers, and the second on the coordinator if it can.
SEEDS = ["SELECT id FROM u WHERE id = 1", "SELECT 1"]
COUNTING = "WITH RECURSIVE r(n) AS ({} UNION ALL SELECT n + 1 FROM r {}) "
KEPT = "(VALUES (9), (2), (12), (5), (1), (7)) v(k)"
READERS = {
    "string_agg": "SELECT string_agg(n::text, ',') FROM r",
    "groups": "SELECT n % 2, array_agg(n) FROM r GROUP BY 1 ORDER BY 1",
    "windows": "SELECT n, row_number() OVER (), lag(n) OVER () FROM r",
    "whole window": "SELECT n, count(*) OVER () FROM r",
    "window and subquery": "SELECT n, lag(n) OVER (), (SELECT max(k) FROM {v} WHERE k < n) FROM r",
    "scalar": "SELECT n FROM r WHERE n >= (SELECT min(k) FROM {v})",
    "item": "SELECT n, (SELECT max(k) FROM {v} WHERE k < n) FROM r",
    "not in": "SELECT n FROM r WHERE n NOT IN (SELECT k FROM {v}) LIMIT 4 OFFSET 1",
    "exists or": "SELECT n FROM r WHERE n = 3 OR EXISTS (SELECT FROM {v} WHERE k = n) LIMIT 5",
    "itself": "SELECT n, (SELECT sum(n) FROM r e WHERE e.n < r.n) FROM r",
    "left join": "SELECT n, k FROM r LEFT JOIN {v} ON k = n",
    "join and call": "SELECT array_agg(coalesce(k, -n)) FROM r LEFT JOIN {v} ON k = n",
    "items": "SELECT n, unnest(ARRAY[3, 1, 2]) FROM r LIMIT 8",
    "lateral": "SELECT array_agg(n * x) FROM r, unnest(ARRAY[n, 1, -n]) x",
    "array": "SELECT ARRAY(SELECT n FROM r)",
    "limited": "SELECT n, (SELECT min(k) FROM {v} WHERE k > n) FROM (SELECT * FROM r LIMIT 9) s",
}


@pytest.fixture(autouse=True)
def plans_that_keep_order(referee):
    """PostgreSQL itself loses the order where it groups by sorting, or hashes the left side."""
    referee.execute("SET enable_sort = off; SET enable_hashjoin = off; SET enable_mergejoin = off")
    referee.execute("SET jit = off")


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("reader", READERS.values(), ids=READERS)
def test_a_recursion_is_read_round_by_round(agree, seed, reader):
    for _ in range(3):
        agree(COUNTING.format(seed, "WHERE n < 12") + reader.format(v=KEPT))


@pytest.mark.parametrize("reader", READERS.values(), ids=READERS)
def test_no_pivot_changes_the_order_of_rounds(agree, reader):
    for chaos in range(1, 5):
        sql = COUNTING.format(SEEDS[0], "WHERE n < 12") + reader.format(v=KEPT)
        agree(f"SET pivotwell.pivot_chaos = {chaos}; {sql}")


@pytest.mark.parametrize("reader", READERS.values(), ids=READERS)
@pytest.mark.parametrize(
    "source",
    ["generate_series(12, 1, -1) g(n)", "unnest(ARRAY[4, 9, 1, 12, 3, 7, 8, 6]) g(n)"],
)
def test_a_series_and_an_array_are_read_in_order(agree, source, reader):
    if "LEFT JOIN" in reader and "array_agg" not in reader:
        reader += " ORDER BY n"
    agree(f"WITH r AS NOT MATERIALIZED (SELECT n FROM {source}) " + reader.format(v=KEPT))


@cases(
    text="SELECT md5(string_agg(g::text, ',')) FROM generate_series(1, 300000) g",
    groups="""SELECT g % 3, md5(array_agg(-g)::text) FROM generate_series(300000, 1, -1) g
        GROUP BY 1 ORDER BY 1""",
    subquery="""SELECT g FROM generate_series(1, 300000) g
        WHERE g % 1000 > (SELECT max(id) FROM u) OFFSET 200000 LIMIT 5""",
    limit="SELECT 100 / (g - 9) FROM generate_series(1, 3000000) g LIMIT 3",
    offset="SELECT g FROM generate_series(3000000, 1, -2) g LIMIT 3 OFFSET 1000000",
    filtered="SELECT 9 / (g - 70) FROM generate_series(1, 900000) g WHERE g % 7 = 0 LIMIT 3",
    against="SELECT g FROM generate_series(1, 3000000) g ORDER BY g DESC LIMIT 3",
    none="SELECT g FROM generate_series(1, 3000000) g LIMIT 0",
    joined="""SELECT md5(string_agg(g || ':' || coalesce(id, 0), ','))
        FROM generate_series(1, 300000) g LEFT JOIN u ON id = g % 9""",
)
def test_a_series_of_several_slices_is_read_in_order(agree, sql):
    agree(sql)


@pytest.mark.parametrize("strategy", ["auto", "broadcast", "shuffle"])
@pytest.mark.parametrize("order", ["r JOIN {v}", "{v} JOIN r"])
def test_either_side_of_a_join_keeps_the_order_of_its_rounds(ours, strategy, order):
    ours.execute(f"SET pivotwell.join_strategy = {strategy}")
    sql = COUNTING.format(SEEDS[0], "WHERE n < 12")
    sql += f"SELECT n FROM {order.format(v=KEPT)} ON k = n"
    assert outcome(ours, sql) == [(1,), (2,), (5,), (7,), (9,), (12,)]
    assert outcome(ours, sql + " LIMIT 3 OFFSET 1") == [(2,), (5,), (7,)]


@pytest.mark.parametrize(
    ("seed", "reader"),
    [
        (SEEDS[0], "SELECT n FROM r WHERE n > (SELECT min(id) FROM u)"),
        (SEEDS[0], "SELECT n, (SELECT max(id) FROM u) FROM r"),
        (SEEDS[0], "SELECT n, unnest(ARRAY[2, 1]) FROM r"),
        (SEEDS[0], "SELECT n FROM r WHERE NOT EXISTS (SELECT FROM u WHERE id = n)"),
        (SEEDS[0], "SELECT n FROM r WHERE n IN (SELECT generate_series(3, 12))"),
        (SEEDS[1], "SELECT n FROM r WHERE n > (SELECT 5)"),
        (SEEDS[1], "SELECT n, row_number() OVER () FROM r"),
        (SEEDS[1], "SELECT lag(m) OVER () FROM (SELECT lag(n) OVER () AS m FROM r) s"),
        (SEEDS[1], "SELECT n, unnest(ARRAY[2, 1]) FROM r"),
    ],
)
def test_a_limit_ends_an_endless_recursion(agree, seed, reader):
    agree(f"SET statement_timeout = '60s'; {COUNTING.format(seed, '')} {reader} LIMIT 7")


@pytest.mark.parametrize("seed", SEEDS)
def test_a_limit_ends_an_endless_recursion_that_is_joined(ours, seed):
    sql = f"{COUNTING.format(seed, '')} SELECT n FROM {KEPT} JOIN r ON k = n % 13 LIMIT 4"
    assert outcome(ours, f"SET statement_timeout = '60s'; {sql}") == [(1,), (2,), (5,), (7,)]


def test_n7_a_long_series_reaches_the_client_in_order(ours):
    rows = outcome(ours, "SELECT * FROM generate_series(1, 1200000)")
    assert rows == [(n,) for n in range(1, 1_200_001)]


def test_n7_a_long_series_keeps_its_order_past_a_subquery(agree):
    agree("""SELECT g FROM generate_series(1, 1200000) g
        WHERE EXISTS (SELECT FROM u WHERE id = g % 100000) OR g = 0""")


def test_n7_so_it_does_under_a_limit(agree):
    agree("""SELECT g FROM generate_series(1, 1200000) g
        WHERE EXISTS (SELECT FROM u WHERE id = g % 100000) OR g = 0 LIMIT 20""")


@pytest.mark.parametrize(
    "setting", ["pivot_chaos = 5", "pivot_chaos = 6", "join_strategy = shuffle"]
)
def test_n7_and_under_any_plan(ours, setting):
    sql = """SELECT g FROM generate_series(1200000, 1, -1) g
        WHERE g % 100000 IN (SELECT id FROM u WHERE id = 1) LIMIT 5 OFFSET 1"""
    with ours.transaction():
        found = outcome(ours, f"SET LOCAL pivotwell.{setting}; {sql}")
    assert found == [(n,) for n in range(1_000_001, 600_000, -100_000)]


@pytest.mark.parametrize("test", ["NOT EXISTS (SELECT FROM u WHERE id = g)", "g NOT IN (FROM u1)"])
def test_n7_the_first_free_number_does_not_wait_for_the_last(ours, test):
    sql = f"""WITH u1 AS (SELECT id FROM u WHERE id IS NOT NULL)
        SELECT g FROM generate_series(1, {{}}) g WHERE {test} LIMIT 3"""
    first = outcome(ours, sql.format(1000))
    assert len(first) == 3
    assert outcome(ours, f"SET statement_timeout = '60s'; {sql.format(10**12)}") == first


@pytest.mark.parametrize("last", [900_000, 3_000_000])
@pytest.mark.parametrize("end", ["", "LIMIT 3 OFFSET 1"])
def test_sql19_a_series_keeps_its_order_past_a_window_of_all_rows(agree, last, end):
    rows = f"generate_series({last}, 1, -1) g WHERE g % 10000 = 0"
    agree(f"SELECT g, count(*) OVER () FROM {rows} {end}")


@cases(
    aggregate="SELECT id, array_agg(x) FROM {} GROUP BY 1 ORDER BY 1",
    window="SELECT id, x, row_number() OVER (PARTITION BY id) FROM {} ORDER BY 1, 3",
)
def test_sql20_values_of_a_rows_columns_keep_their_order(agree, sql):
    agree(sql.format("t, LATERAL (VALUES (b), (1), (2), (c)) v (x) WHERE id = 1"))


#: The nearest `k` at or below each `n`, and the way to it that PostgreSQL knows.
NEAREST = "(SELECT k FROM {v} WHERE k <= n ORDER BY k DESC LIMIT 1)"
LOOKUPS = {
    "first row": [f"SELECT n, {NEAREST} AS k FROM r"] * 2,
    "max": ["SELECT n, (SELECT max(k) FROM {v} WHERE k <= n) AS k FROM r"] * 2,
    "lateral": [f"SELECT n, k FROM r, LATERAL {NEAREST} s"] * 2,
    "asof": [
        "SELECT n, k FROM r ASOF JOIN {v} ON k <= n",
        f"SELECT n, k FROM r, LATERAL {NEAREST} s",
    ],
    "asof left": [
        "SELECT n, k FROM r ASOF LEFT JOIN {v} ON k < n",
        f"SELECT n, k FROM r LEFT JOIN LATERAL {NEAREST.replace('<=', '<')} s ON true",
    ],
}
ORDERED = {
    "rounds on workers": COUNTING.format(SEEDS[0], "WHERE n < 12"),
    "rounds": COUNTING.format(SEEDS[1], "WHERE n < 12"),
    "series": "WITH r AS NOT MATERIALIZED (SELECT n FROM generate_series(12, 1, -1) g(n)) ",
    "array": "WITH r AS NOT MATERIALIZED (SELECT n FROM unnest(ARRAY[4, 9, 1, 12, 3, 7]) g(n)) ",
}


def agree_as(ours, referee, sql: str, for_postgres: str) -> None:
    expected = outcome(referee, for_postgres.format(v=KEPT))
    assert isinstance(expected, list) and expected
    for chaos in range(3):
        assert (
            outcome(ours, f"SET pivotwell.pivot_chaos = {chaos}; {sql.format(v=KEPT)}") == expected
        )


@pytest.mark.parametrize("source", ORDERED.values(), ids=ORDERED)
@pytest.mark.parametrize("lookup", LOOKUPS.values(), ids=LOOKUPS)
def test_a_lookup_keeps_the_order_of_its_outer_rows(ours, referee, source, lookup):
    readers = [
        "SELECT array_agg(n * 100 + coalesce(k, 0)) FROM (%s) q",
        "SELECT n, k, row_number() OVER () FROM (%s) q ORDER BY 3",
    ]
    # Through a join, only a recursion keeps its order as far as a limit or the client.
    if "RECURSIVE" in source or "LATERAL" not in lookup[1]:
        readers += ["%s", "%s LIMIT 4 OFFSET 1"]
    for reader in readers:
        agree_as(ours, referee, *(source + reader % sql for sql in lookup))


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("lookup", LOOKUPS.values(), ids=LOOKUPS)
def test_a_limit_ends_an_endless_recursion_past_a_lookup(ours, referee, seed, lookup):
    start = f"SET statement_timeout = '60s'; {COUNTING.format(seed, '')}"
    agree_as(ours, referee, *(f"{start} {sql} LIMIT 7" for sql in lookup))


@pytest.mark.parametrize("source", ORDERED.values(), ids=ORDERED)
def test_pivot_collects_in_the_order_of_its_rows(ours, referee, source):
    rows = "(SELECT n, n % 2 AS odd, n % 3 AS third FROM r) s"
    each = ", ".join(f"array_agg(n ORDER BY at) FILTER (WHERE n % 2 = {odd})" for odd in (0, 1))
    numbered = "(SELECT n, row_number() OVER () AS at FROM r) s"
    agree_as(
        ours,
        referee,
        f"{source} SELECT * FROM {rows} PIVOT (array_agg(n) FOR odd IN (0, 1)) ORDER BY 1",
        f"{source} SELECT n % 3, {each} FROM {numbered} GROUP BY 1 ORDER BY 1",
    )


@pytest.mark.parametrize("source", ORDERED.values(), ids=ORDERED)
@pytest.mark.parametrize("reader", ["SELECT c, x FROM", "SELECT array_agg(x) FROM"])
def test_unpivot_yields_the_columns_of_each_row_in_turn(ours, referee, source, reader):
    agree_as(
        ours,
        referee,
        f"{source} {reader} (SELECT n AS b, -n AS a FROM r) s UNPIVOT (x FOR c IN (b, a))",
        f"{source} {reader} r, LATERAL (VALUES ('b', n), ('a', -n)) p (c, x)",
    )
