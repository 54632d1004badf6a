"""TPC-H, TPC-DS and our own suites equal DuckDB's answers, whatever the catalog says."""

import pytest

from harness import datasets
from harness.statistics import LIES

# Below scale 1, many TPC-DS queries return no rows, and would prove little.
SCALES = {"tpch": 0.1, "tpcds": 1, "freight": 0.1, "music": 0.1}
SCALES |= dict.fromkeys(datasets.HALVED_SUITES, 0.1)

# A lie, and the settings to run under it. A plan that trusts a lie may be very slow, but not wrong.
CONDITIONS = {
    "true": (None, [{}, {"adaptive": "off"}]),
    "inverted": (LIES["inverted"], [{}, {"file_statistics": "off"}, {"adaptive": "off"}]),
    "too_large": (LIES["too_large"], [{"adaptive": "off"}, {"file_statistics": "off"}]),
    "chaos": (LIES["mix_1"], [{"file_statistics": "off", "pivot_chaos": 7}]),
}

QUERIES = {suite: datasets.queries(suite) for suite in datasets.SUITES}
# In the order that loads each data set once, and changes its statistics least often.
CASES = [
    pytest.param(condition, suite, sql, id=f"{condition}-{suite}-{name}")
    for suite in datasets.SUITES
    for condition in CONDITIONS
    for name, sql in QUERIES[suite].items()
]


@pytest.mark.parametrize(("condition", "suite", "sql"), CASES)
def test_answer(load, condition, suite, sql):
    lie, runs = CONDITIONS[condition]
    database = load(datasets.dataset(suite, SCALES[suite]), lie)
    for settings in runs:
        result = database.check(sql, **settings)
        assert result.record.state == "finished"
        assert result.record.rows_streamed == len(result.rows)
        check_adaptation_log(result)
        if settings.get("adaptive") == "off":
            assert result.record.plan_version == 1


def check_adaptation_log(result):
    """Every plan version after the first is explained, in the order of time."""
    pivots = [row for row in result.adaptations if row.kind != "spill"]
    assert {row.plan_version for row in pivots} == set(range(2, result.record.plan_version + 1))
    assert [row.occurred_at for row in pivots] == sorted(row.occurred_at for row in pivots)
    for row in result.adaptations:
        assert result.record.submitted_at <= row.occurred_at <= result.record.finished_at
        assert row.reason
        assert None not in (row.observed_rows, row.observed_bytes)
        assert None not in (row.slices_kept, row.slices_remaining)
        assert 0 <= row.rows_streamed <= len(result.rows)
