"""Scores two sets that were written without sight of the engine. The labels are model-labelled.

    scripts/python -m benchmarks.blind

`double_counts.jsonl` has joins over the freight tables, half of which add a row up twice by
mistake and should draw a warning. `repeats` is the number of surplus rows that DuckDB counted with
`repeats_sql`, at scale 0.2 and seed 1.

`statements.jsonl` has everyday SQL in the habits of six engines, over the tables of `setup.sql`.
A case is one or more `steps`, of which the last must give the `rows`, or an answer that `mentions`
a word. `source` says where that came from. `scratch` is a fresh copy of `orders` in each case.
"""

import collections
import contextlib
import datetime
import decimal
import json
import tempfile
from pathlib import Path
from typing import Any

import psycopg

from harness.cluster import Cluster

_HERE = Path(__file__).parent
_FREIGHT = (
    "campaigns carriers claims contracts customers depots invoices lanes payments rates scans"
    " shipments vehicles"
)


def plain(value: object) -> object:
    """Drops what engines may differ in: a number's type, a midnight, the spacing of JSON."""
    match value:
        case bool() | None:
            return value
        case int() | float() | decimal.Decimal():
            return float(f"{float(value):.7g}")
        case datetime.datetime():
            return value.replace(tzinfo=None).isoformat(" ").removesuffix(" 00:00:00")
        case list() | tuple():
            return [plain(it) for it in value]
        case dict():
            return {key: plain(it) for key, it in sorted(value.items())}
        case str() if value.startswith(("{", "[")):
            with contextlib.suppress(ValueError):
                return plain(json.loads(value))
    return str(value)


def answer(connection: psycopg.Connection, steps: list[str]) -> Any:
    if any("scratch" in step for step in steps):
        connection.execute("DROP TABLE IF EXISTS scratch")
        connection.execute("CREATE TABLE scratch AS SELECT * FROM orders")
    for step in steps[:-1]:
        connection.execute(step.encode())
    return plain(connection.execute(steps[-1].encode()).fetchall())


def _cases(name: str) -> list[dict[str, Any]]:
    return [json.loads(line) for line in (_HERE / name).read_text().splitlines()]


def _is_expected(case: dict[str, Any], rows: list[object]) -> bool:
    if "mentions" in case:
        return case["mentions"] in str(rows)
    arrange = list if case["ordered"] else sorted
    return arrange(map(repr, rows)) == arrange(map(repr, case["rows"]))


def _score_double_counts(cluster: Cluster) -> None:
    warnings: list[str] = []

    def note(notice: psycopg.errors.Diagnostic) -> None:
        if notice.severity == "WARNING":
            warnings.append(notice.message_primary or "")

    tally: collections.Counter[str] = collections.Counter()
    with cluster.connect() as connection:
        for table in _FREIGHT.split():
            load = f"CREATE TABLE {table} AS SELECT * FROM freight('{table}', 0.2, 1)"
            connection.execute(load.encode())
        connection.add_notice_handler(note)
        for case in _cases("double_counts.jsonl"):
            warnings.clear()
            connection.execute(case["sql"]).fetchall()
            if case["double_count"]:
                outcome = "caught" if warnings else "missed"
            else:
                outcome = "false alarm" if warnings else "rightly quiet"
            tally[outcome] += 1
            print(f"{case['id']} {outcome}: {case['why']}", *warnings, sep="\n    ")
    print(dict(tally))


def _score_statements(cluster: Cluster) -> None:
    with cluster.connect() as connection:
        for line in (_HERE / "setup.sql").read_text().splitlines():
            connection.execute(line.encode())
    tally: collections.Counter[tuple[str, str]] = collections.Counter()
    for case in _cases("statements.jsonl"):
        try:
            with cluster.connect() as connection:
                rows = answer(connection, case["steps"])
            outcome = "right" if _is_expected(case, rows) else "wrong"
            detail = f"{rows}, not {case.get('rows') or case.get('mentions')}"
        except psycopg.Error as error:
            outcome, detail = "refused", str(error).splitlines()[0]
        tally[case["habit"], outcome] += 1
        if outcome != "right":
            print(f"{case['id']} {outcome}: {'; '.join(case['steps'])}\n    {detail}")
    for (habit, outcome), count in sorted(tally.items()):
        print(habit, outcome, count)


def main() -> None:
    with tempfile.TemporaryDirectory() as folder, Cluster(Path(folder), workers=2) as cluster:
        _score_double_counts(cluster)
        _score_statements(cluster)


if __name__ == "__main__":
    main()
