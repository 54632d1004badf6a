"""Windows in batches and early aggregates. See journal/second-try-of-packs-and-pivots.md."""

import psycopg
import pytest

from tests.bugs.test_sql import agree, ours, referee, servers

__all__ = ["agree", "ours", "referee", "servers"]

#: Eight keys of 50,000 rows make 5e19 rows, and no one key makes more than a bigint holds.
SIDE = "(SELECT i % 8 AS k FROM generate_series(1, 400000) g (i))"
VAST = f"FROM {SIDE} a JOIN {SIDE} b USING (k) JOIN {SIDE} c USING (k) JOIN {SIDE} d USING (k)"


@pytest.mark.parametrize(
    "value",
    ["CASE WHEN i > 19000 THEN i WHEN i % 2 = 0 THEN 'NaN'::float8 ELSE 5 END"]
    + ["'Infinity'::float8 * i", "'-Infinity'::float4 * i::float4"],
    ids=["nan", "infinity", "negative infinity"],
)
def test_run30_the_extremes_of_a_window_keep_nans_and_infinities(agree, value):
    agree(f"""SELECT DISTINCT (min(v) OVER w)::text, (max(v) OVER w)::text
        FROM (SELECT i, {value} AS v FROM generate_series(1, 20000) g (i)) t
        WINDOW w AS (PARTITION BY i % 7)""")


@pytest.mark.parametrize(("call", "right"), [("count(*)", 5 * 10**19), ("avg(k)", 3.5)])
def test_run31_more_rows_than_a_bigint_holds_give_no_wrong_total(ours, call, right):
    try:
        (found,) = ours.execute(f"SELECT {call} {VAST}").fetchone()
    except psycopg.errors.NumericValueOutOfRange:
        return
    assert found == right, "wrapped"
