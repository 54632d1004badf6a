"""Runs each query in `sql/*.sql` over `tables/small.sql`, on both engines and under several plans.

A query ends with a semicolon at the end of a line. A comment line before it may say more:

    -- error: 22012           It must fail with this SQLSTATE.
    -- duckdb: SELECT …       DuckDB spells it differently, or departs from PostgreSQL.
"""

import json
import re
from collections.abc import Iterator
from pathlib import Path

import psycopg
import pytest

PLANS = {
    "planned": {},
    "shuffled": {"adaptive": "off", "join_strategy": "shuffle", "join_order": "written"},
    "in_place": {"adaptive": "off", "join_strategy": "in_place", "plan_cache": "off"},
    "chaos": {"pivot_chaos": 1},
    "one_task": {"single_task": "on", "plan_cache": "on"},
}


def cases() -> Iterator:
    for file in sorted((Path(__file__).parent / "sql").glob("*.sql")):
        lines, notes = [], {}
        for number, line in enumerate(file.read_text().splitlines(), start=1):
            if note := re.match(r"-- (error|duckdb): (.*)", line):
                notes[note[1]] = note[2]
            elif line.strip() and not line.startswith("--"):
                lines.append(line)
                if line.endswith(";"):
                    yield pytest.param("\n".join(lines)[:-1], notes, id=f"{file.name}:{number}")
                    lines, notes = [], {}
        assert not lines, f"{file} does not end with a semicolon"


@pytest.mark.parametrize("plan", PLANS)
@pytest.mark.parametrize(("sql", "notes"), list(cases()))
def test_query(small, sql, notes, plan):
    if "error" in notes:
        with pytest.raises(psycopg.Error) as raised:
            small.client.run(sql, **PLANS[plan])
        assert raised.value.sqlstate == notes["error"], raised.value
    else:
        small.expect(notes.get("duckdb", sql)).check(small.client.run(sql, **PLANS[plan]).rows)


def recorded() -> list[tuple[str, str]]:
    """The pairs of `sql/functions.txt`, for what DuckDB lacks."""
    lines = (Path(__file__).parent / "sql" / "functions.txt").read_text().splitlines()[2:]
    return list(zip(lines[::2], map(json.loads, lines[1::2]), strict=True))


@pytest.mark.parametrize(("expression", "text"), recorded())
def test_function(connection, expression, text):
    result = connection.execute(f"SELECT {expression} FROM a WHERE id = 1").pgresult
    assert result.get_value(0, 0).decode() == text
