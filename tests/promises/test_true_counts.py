"""The judge of A8 accepts the true counts of a fetch of late columns, and no others."""

from types import SimpleNamespace

import pytest

from tests.promises import judge

FETCH = "in the fetch of columns from e_ships, the build side sealed at {} rows"
WRITTEN = "the build side sealed at {} rows"


def holds(reason: str, observed: int, earlier: str = "runtime_filter") -> bool:
    known = {"sql": "{ships} {custs}", "sides": [619, 602, 4000, 3884], "joined": 4102, "count": 10}
    first = {"kind": earlier, "reason": "", "observed_rows": 0, "plan_version": 2}
    pivot = {"reason": reason, "observed_rows": observed, "plan_version": 3, "rows_streamed": 0}
    run = SimpleNamespace(
        plan={"queries": [known], "sizes": {"scans": 200_000, "ships": 60_000, "custs": 4000}},
        history={"1": [{"query_id": 7}]},
        sent=lambda _: [{"id": 1, "query": 0}],
        log=lambda: {7: [first, pivot]},
        name=str,
    )
    (verdict,) = judge.true_counts(run)
    return verdict is None


@pytest.mark.parametrize("rows", [0, 10, 4101, 4102, 60_000])
def test_a_fetch_builds_on_exactly_the_survivors(rows):
    assert holds(FETCH.format(rows), rows) == (rows in (10, 4102))


def test_a_fetch_that_has_swapped_builds_on_at_most_its_own_table():
    assert holds(FETCH.format(60_000), 60_000, "swap_sides")
    assert not holds(FETCH.format(60_001), 60_001, "swap_sides")
    assert not holds(FETCH.format(10).replace("ships", "scans"), 10, "swap_sides")


def test_no_other_join_has_more_rows_than_the_sides_of_the_query():
    assert holds(WRITTEN.format(4000), 4000, "swap_sides")
    assert not holds(WRITTEN.format(60_000), 60_000, "swap_sides")


def test_the_reason_and_the_count_agree():
    assert not holds(WRITTEN.format(4000), 2318, "swap_sides")
