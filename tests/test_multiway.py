"""Broadcast joins that each row takes in an order of its own yield what the written order does."""

import re
from random import Random

import pytest

from harness import datasets
from harness.statistics import LIES
from tests.conftest import TABLES

CHAINED = {"join_order": "written", "join_strategy": "broadcast", "divergence_threshold": 1e12}


def random_join(rng: Random) -> str:
    """Each table meets one or two earlier ones, so stars, chains and cycles all occur."""
    sql, joined, filters = f"{rng.choice(['wide', 'hub'])} t0", ["t0"], []
    for number in range(1, rng.randrange(3, 6)):
        table, alias = rng.choice(["hub", "few", "few", "single"]), f"t{number}"
        conditions = []
        for _ in range(rng.choice([1, 1, 2, 2, 3])):
            columns = rng.choice([("a", "b")] * 5 + [("s",), ("f",)])
            conditions.append(
                f"{alias}.{rng.choice(columns)} = {rng.choice(joined)}.{rng.choice(columns)}"
            )
        if rng.random() < 0.4:
            other = rng.choice(joined)
            conditions.append(
                rng.choice(
                    [
                        f"{alias}.id < {other}.id",
                        f"({alias}.id + {other}.id) % 3 = 0",
                        f"{rng.choice(joined)}.a <> {other}.b",
                    ]
                )
            )
        condition = " AND ".join(conditions)
        if rng.random() < 0.25:
            test = rng.choice(["EXISTS", "NOT EXISTS"])
            filters.append(f"{test} (SELECT 1 FROM {table} {alias} WHERE {condition})")
        else:
            sql += f" {rng.choice(['JOIN'] * 7 + ['LEFT JOIN'])} {table} {alias} ON {condition}"
            joined.append(alias)
        if not filters and rng.random() < 0.2:
            ids = " + ".join(f"coalesce({it}.id, 0)" for it in joined)
            a, b, s = (rng.choice(joined) for _ in range(3))
            computed = f"({ids})::int AS id, coalesce({a}.a, 3) AS a, {b}.b, {s}.s, -{a}.f AS f"
            sql, joined = f"(SELECT {computed} FROM {sql}) d{number}", [f"d{number}"]
    mixed = " + ".join(f"coalesce({alias}.id, 0) * {31**at}" for at, alias in enumerate(joined))
    return (
        f"SELECT count(*), sum(({mixed}) % 1009) FROM {sql} WHERE {' AND '.join(filters) or 'true'}"
    )


@pytest.fixture
def database(load):
    return load(datasets.from_script(TABLES / "multiway.sql"))


@pytest.mark.parametrize("seed", range(4))
def test_random_stars_chains_and_cycles(database, seed):
    rng = Random(seed)
    queries = [random_join(rng) for _ in range(30)]
    for sql in queries:
        database.check(sql, **CHAINED)
        database.check(sql, pivot_chaos=rng.randrange(1, 1000))
    plans = (database.client.run(f"EXPLAIN ANALYZE {sql}", **CHAINED).rows for sql in queries)
    assert any("in any order" in str(plan) for plan in plans)


def test_a_condition_that_can_fail_waits_for_the_join_that_guards_it(database):
    """`few` multiplies and `single` does not, but only the rows that `few` keeps have no zero."""
    sql = """
        SELECT count(*) FROM wide w
        JOIN (SELECT * FROM few WHERE a <> 0) f ON f.a = w.a
        JOIN single s ON s.b = w.b AND s.id / w.a >= 0
    """
    expected = database.expect(sql.replace("/ w.a", "/ nullif(w.a, 0)"))
    for settings in CHAINED, {}, *({"pivot_chaos": seed} for seed in range(1, 11)):
        expected.check(database.client.run(sql, **settings).rows)


@pytest.mark.parametrize("lie", [None, "too_small", "too_large"])
def test_a_triangle_makes_no_paths_through_a_busy_node(load, lie):
    """Every order of two joins makes 3.6 billion paths. Each edge of the ring closes one."""
    sql = """
        SELECT count(*) FROM follows a JOIN follows b ON a.dst = b.src
        JOIN follows c ON b.dst = c.src AND c.dst = a.src
    """
    client = load(datasets.from_script(TABLES / "midflight.sql"), LIES.get(lie)).client
    assert client.run(sql).rows == [(3 * 60_000,)]
    plan = str(client.run(f"EXPLAIN ANALYZE {sql}").rows)
    assert max(map(int, re.findall(r", rows=(\d+)", plan))) < 1_000_000
