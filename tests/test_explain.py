"""Plans are written in the words of the query, and not in those of the engine."""

import re

import psycopg
import pytest

from tests.test_sql import cases


def plan_of(connection: psycopg.Connection, sql: str) -> str:
    return "\n".join(line for (line,) in connection.execute(f"EXPLAIN {sql}"))


def test_no_plan_of_the_suite_shows_an_internal_name(connection):
    plans = []
    for sql in (case.values[0] for case in cases()):
        try:
            plans.append(plan_of(connection, sql))
        except psycopg.Error:
            continue
    # A query that reads no table runs at the coordinator, and has DataFusion's own plan.
    plans = [plan for plan in plans if plan.startswith("Plan version")]
    lines = [line for plan in plans for line in plan.splitlines()]
    internal = r"\b__\w|\b(checked_|cast_|order_key)|_(bigint|numeric|float)\(|\?column\?"
    assert len(plans) > 300 and [line for line in lines if re.search(internal, line)] == []


@pytest.mark.parametrize(
    ("sql", "line"),
    [
        ("SELECT sum(k), avg(k) FROM a", r"Aggregate sum\(.*k.*\), avg\(.*k"),
        ("SELECT count(DISTINCT s) FROM a", r"Aggregate to distinct rows by s"),
        ("SELECT (SELECT max(v) FROM b WHERE b.k = a.k) FROM a", r"Aggregate max\((b\.)?v\)"),
        (
            "SELECT lo FROM (SELECT k, 100 / v AS lo FROM b) b JOIN a ON a.k = b.k AND a.id < lo",
            r"Join .* on .*id < (lo|.*100 / )",
        ),
    ],
)
def test_a_step_is_written_as_in_the_query(connection, sql, line):
    plan = plan_of(connection, sql)
    assert re.search(line, plan) and "__" not in plan, plan


def test_sql37_a_rare_constant_leaves_the_rest_in_the_querys_words(connection):
    sql = "SELECT timestamp '2000-01-01' + k * interval '1 microsecond' FROM a"
    assert "'0.000001000 secs'" in plan_of(connection, sql)
