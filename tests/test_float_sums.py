"""A floating-point aggregate has the same bits under every plan."""

import math
from collections import defaultdict

import pytest

from harness import datasets
from tests.conftest import TABLES

JOINED = "readings JOIN sensors USING (sensor)"
PLANS = [
    {},
    {"adaptive": "off", "join_strategy": "broadcast"},
    {"adaptive": "off", "join_strategy": "shuffle"},
    *({"pivot_chaos": seed} for seed in range(1, 5)),
]


@pytest.fixture
def floats(load):
    return load(datasets.from_script(TABLES / "floats.sql"))


def test_a_sum_is_correctly_rounded(floats):
    values = defaultdict(list)
    for site, value in floats.oracle.db.execute(f"SELECT site, value FROM {JOINED}").fetchall():
        values[site].append(value)
    exact = {site: math.fsum(terms) for site, terms in values.items()}
    assert exact != {site: sum(terms) for site, terms in values.items()}, "too easy to sum"

    for settings in PLANS:
        sql = f"SELECT site, sum(value) FROM {JOINED} GROUP BY site"
        assert dict(floats.client.run(sql, **settings).rows) == exact


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT sum(value), avg(value), sum(value::real) FROM {JOINED}",
        f"SELECT site, avg(value), sum(DISTINCT value) FROM {JOINED} GROUP BY site",
        f"SELECT site, stddev(value), var_pop(value), corr(value, id) FROM {JOINED} GROUP BY site",
        f"SELECT DISTINCT site, sum(value) OVER (PARTITION BY site) FROM {JOINED}",
        f"SELECT DISTINCT avg(value) OVER (PARTITION BY site ORDER BY sensor) FROM {JOINED}",
    ],
    ids=["whole", "grouped", "moments", "window", "running"],
)
def test_plans_agree_to_the_bit(floats, sql):
    first, *others = (sorted(floats.client.run(sql, **settings).rows) for settings in PLANS)
    assert all(rows == first for rows in others)
