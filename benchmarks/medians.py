"""Results that are small enough to commit: a CSV with the median of each query and variant.

The file is named `SUITE-SCALE-PART.csv`. Times are in milliseconds, and one that begins with `>=`
includes a run that did not end in a right answer. An empty cell was not measured.
"""

import csv
from pathlib import Path

from benchmarks.results import Results, Run
from benchmarks.variants import TRUE, Variant

_AT_LEAST = ">="


def save(results: Results, path: Path) -> None:
    variants = sorted({run.variant for run in results.runs})
    with path.open("w", newline="") as file:
        writer = csv.writer(file, lineterminator="\n")
        writer.writerow(["query", *variants, *(["duckdb"] if results.duckdb_seconds else [])])
        for query in results.queries:
            cells = [_cell(results, query, variant) for variant in variants]
            if results.duckdb_seconds:
                cells.append(f"{1000 * results.duckdb(query):.0f}")
            writer.writerow([query, *cells])


def _cell(results: Results, query: str, variant: Variant) -> str:
    if not results.runs_of(query, variant):
        return ""
    prefix = "" if results.all_right(query, variant) else _AT_LEAST
    return f"{prefix}{1000 * results.seconds(query, variant):.0f}"


def load(path: Path) -> Results:
    """Each median becomes one run."""
    suite, scale, part = path.stem.split("-")
    results = Results({"suite": suite, "scale": float(scale), "parts": [part]})
    with path.open(newline="") as file:
        for row in csv.DictReader(file):
            query = row.pop("query")
            if duckdb := row.pop("duckdb", None):
                results.duckdb_seconds[query] = [int(duckdb) / 1000]
            for variant, cell in ((name, cell) for name, cell in row.items() if cell):
                outcome = "timed out" if cell.startswith(_AT_LEAST) else "right"
                seconds = int(cell.removeprefix(_AT_LEAST)) / 1000
                results.runs.append(Run(query, Variant.parse(variant), outcome, seconds))
    results.setup["lies"] = sorted({run.variant.statistics for run in results.runs} - {TRUE})
    if any(
        run.variant.adaptive == "off" and run.variant.statistics != TRUE for run in results.runs
    ):
        results.setup["parts"].append("static")
    return results
