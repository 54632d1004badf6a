"""Timestamps in seconds or milliseconds, beside finer constants. PostgreSQL is the referee."""

import pytest

from tests.test_plain_numerics import assert_same, cluster, engines

__all__ = ["cluster", "engines"]

HALF = "'2020-01-02 10:00:00.0005'"


@pytest.fixture(scope="module")
def both(engines):
    rows = "('2020-01-02 10:00', '2020-01-02 10:00'), ('2020-01-01', '2020-01-01'), (NULL, NULL)"
    table = "CREATE TABLE coarse (s timestamp(0), ms timestamptz(3))"
    assert_same(engines, f"{table}; INSERT INTO coarse VALUES {rows}")
    return engines


@pytest.mark.parametrize("value", ["s", "s::timestamp", "ms::timestamptz", "ms::timestamp"])
@pytest.mark.parametrize(
    "test",
    [
        f"IN ({HALF}, '2020-01-01')",
        f"NOT IN ({HALF}, '2020-01-01')",
        "IN ('2020-01-02 10:00', '2020-01-03')",
        f"= ANY (ARRAY[{HALF}, '2020-01-01']::timestamp[])",
        f"BETWEEN timestamptz {HALF} AND '2021-01-01'",
        f">= timestamptz {HALF}",
        f"= timestamptz {HALF}",
        f"< timestamp {HALF}",
    ],
)
def test_q135_a_widened_timestamp_meets_the_whole_constant(both, value, test):
    assert_same(both, f"SELECT count(*) FROM coarse WHERE {value} {test}")
