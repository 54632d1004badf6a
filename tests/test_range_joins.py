"""Joins that search by range: their answers, their pivot, and their spilling."""

import psycopg
import pytest

from harness.cluster import Cluster
from tests.fuzz import joins

RATES = "(VALUES (1, 1, 'a'), (1, 5, 'b'), (1, 9, 'c'), (1, NULL, 'd')) r (k, t, v)"
ASKED = "(VALUES (1, 0), (1, 5), (1, 7), (2, 8)) q (k, t)"


def test_random_conditions_agree_with_postgresql(tmp_path):
    assert joins.compare(tmp_path, seed=1, count=300, rows=300) == (300, [])


@pytest.mark.parametrize(
    ("join", "values"),
    [
        (f"ASOF JOIN {RATES} ON q.k = r.k AND q.t >= r.t", ["b", "b"]),
        (f"ASOF LEFT JOIN {RATES} ON q.k = r.k AND q.t > r.t", [None, "a", "b", None]),
        (f"ASOF JOIN {RATES} MATCH_CONDITION (q.t <= r.t) ON q.k = r.k", ["a", "b", "c", None]),
        (f"ASOF LEFT OUTER JOIN {RATES} ON r.t > q.t", ["a", "c", "c", "c"]),
        (f"ASOF JOIN {RATES} ON q.t >= r.t WHERE v = 'a'", []),
    ],
)
def test_as_of_join_takes_the_nearest_row(connection, join, values):
    rows = connection.execute(f"SELECT v FROM {ASKED} {join} ORDER BY q.t").fetchall()
    assert [value for (value,) in rows] == values


@pytest.mark.parametrize("on", ["q.k = r.k", "q.k < r.k AND q.t < r.t"])
def test_as_of_join_needs_one_inequality(connection, on):
    with pytest.raises(psycopg.errors.SyntaxError, match="exactly one of"):
        connection.execute(f"SELECT v FROM {ASKED} ASOF JOIN {RATES} ON {on}")


def test_a_lookup_in_the_catalog(connection):
    sql = "SELECT (SELECT max(b.oid::int) FROM pg_type b WHERE b.oid < a.oid) FROM pg_type a"
    assert connection.execute(f"{sql} WHERE typname = 'int2'").fetchall() == [(20,)]


def test_each_lookup_is_one_join(tight):
    lookups = " ".join(
        f"""LEFT JOIN LATERAL (SELECT v FROM scans r WHERE r.parcel = q.parcel
            AND r.t <= q.t - {n} ORDER BY t DESC LIMIT 1) l{n} ON true"""
        for n in range(12)
    )
    plan = tight.execute(f"EXPLAIN SELECT * FROM scans q {lookups}").fetchall()
    assert sum(line.count("Join j") for (line,) in plan) == 12


@pytest.fixture(scope="module")
def tight(tmp_path_factory):
    """Workers in which a million build rows do not fit."""
    with (
        Cluster(tmp_path_factory.mktemp("tight"), workers=2, memory="256MiB") as cluster,
        cluster.connect() as connection,
    ):
        connection.execute("SET statement_timeout = '200s'")
        connection.execute(
            """CREATE TABLE scans AS
            SELECT i AS t, greatest(i, 99999) / 4 AS parcel, md5(i::text) AS v
            FROM generate_series(0, 999999) i"""
        )
        yield connection


def last_pivots(connection) -> list[str]:
    sql = """SELECT kind FROM system.adaptations
        WHERE query_id = (SELECT query_id FROM system.queries
        WHERE sql NOT LIKE '%system.%' ORDER BY submitted_at DESC LIMIT 1)"""
    return [kind for (kind,) in connection.execute(sql)]


def test_a_stuck_parcel_changes_the_algorithm(tight):
    sql = """SELECT count(*) FROM scans a
        JOIN scans b ON a.parcel = b.parcel AND b.t > a.t AND b.t <= a.t + 1"""
    assert tight.execute(sql).fetchall() == [(99_999 + 3 * 225_000,)]
    assert last_pivots(tight).count("change_algorithm") == 1


@pytest.mark.parametrize(
    "rest",
    [
        "LEFT JOIN scans b ON b.t < a.t AND b.t >= a.t - 1",
        "ASOF LEFT JOIN scans b ON b.t <= a.t - 1",
    ],
)
def test_a_search_without_keys_spills(tight, rest):
    sql = f"""SELECT count(*), count(b.t), count(*) FILTER (WHERE b.v = md5((a.t - 1)::text))
        FROM scans a {rest} WHERE a.v IS DISTINCT FROM b.v"""
    assert tight.execute(sql).fetchall() == [(1_000_000, 999_999, 999_999)]
    assert "spill" in last_pivots(tight)


def test_a_long_list_of_pairs_keeps_the_logic_of_nulls(tight):
    listed = [(n, f"{n % 7}") for n in range(3, 300, 2)]
    rows = "SELECT nullif(t % 400, 0) AS a, nullif(t % 9, 8)::text AS b FROM scans WHERE t < 3600"
    tight.execute(f"CREATE TABLE pairs AS {rows}")
    test = f"(a, b) IN {tuple(listed)}"

    def expected(a, b):
        found = any(a in (x, None) and b in (y, None) for x, y in listed)
        return None if found and None in (a, b) else found

    answers = tight.execute(f"SELECT a, b, {test} FROM pairs").fetchall()
    assert answers == [(a, b, expected(a, b)) for a, b, _ in answers]
    for sign, wanted in (("", True), ("NOT", False)):
        count = sum(it is wanted for _, _, it in answers)
        assert count > 0
        assert tight.execute(f"SELECT count(*) FROM pairs WHERE {sign} {test}").fetchone() == (
            count,
        )


def test_a_window_fills_gaps_in_linear_time(tight):
    sql = """SELECT count(*) FROM (SELECT t,
        last_value(CASE WHEN t % 1000 = 0 THEN t END IGNORE NULLS)
        OVER (ORDER BY t) AS filled FROM scans) f WHERE filled = t - t % 1000"""
    assert tight.execute(sql).fetchall() == [(1_000_000,)]


@pytest.mark.parametrize("kind", ["int", "bigint", "numeric(12, 2)", "float8"])
def test_a_band_by_abs_is_searched(tight, kind):
    sql = f"EXPLAIN SELECT 1 FROM scans a JOIN scans b ON abs(a.t::{kind} - b.t::{kind}) < 2"
    assert any("searched by range" in line for (line,) in tight.execute(sql))
