"""Results as text: a table with a line for each query, then a short summary."""

from collections import Counter
from statistics import median, quantiles

from tabulate import tabulate

from benchmarks.results import Ratio, Results
from benchmarks.variants import ADAPTIVE, STATIC

PROMISED_REGRET = 1.5
_FAULTS_SHOWN = 3


def table(results: Results) -> str:
    rows = [_row(results, query) for query in results.queries]
    return tabulate(rows, headers="keys", disable_numparse=True)


def _row(results: Results, query: str) -> dict[str, str]:
    parts, seconds = results.setup["parts"], results.seconds(query)
    row = {"query": query, "seconds": f"{seconds:.3f}"}
    if "speed" in parts:
        row["DuckDB"] = f"{results.duckdb(query):.3f}"
        row["ratio"] = f"{seconds / results.duckdb(query):.1f}"
    if "overhead" in parts:
        row["on/off"] = str(results.overhead(query))
    if "forced" in parts:
        row["on/forced"] = str(results.over_forced(query))
    if "static" in parts:
        row["regret off"] = str(max(results.regrets(query, "off")))
    if "regret" in parts:
        worst = max(results.regrets(query, "on"))
        row |= {"regret": str(worst), "under": str(worst.variant)}
    return row


def summary(results: Results) -> str:
    setup = results.setup
    lines = [
        "{suite} at scale {scale:g}, {workers} workers of {slots} cores, {repeats} repeats, "
        "commit {commit}".format(**setup)
    ]
    sections = {
        "speed": _speed,
        "regret": lambda results: _regret(results, "on"),
        "static": lambda results: _regret(results, "off"),
        "overhead": _overhead,
        "forced": _forced,
        "latency": _latency,
    }
    lines += [section(results) for part, section in sections.items() if part in setup["parts"]]
    outcomes = Counter(run.outcome for run in results.runs)
    counts = ", ".join(f"{count} {outcome}" for outcome, count in outcomes.items())
    lines.append(f"answers: {counts or 'none'}")
    for run in results.faults[:_FAULTS_SHOWN]:
        lines.append(f"FAULT in {run.query} ({run.variant}): {run.error.splitlines()[0][:100]}")
    return "\n".join(lines)


def _speed(results: Results) -> str:
    ours = sum(map(results.seconds, results.queries))
    theirs = sum(map(results.duckdb, results.queries))
    return f"total: {ours:.2f} s, {ours / theirs:.2f}x DuckDB's {theirs:.2f} s"


def _regret(results: Results, adaptive: str) -> str:
    ratios = [ratio for query in results.queries for ratio in results.regrets(query, adaptive)]
    lines = []
    for files in dict.fromkeys(ratio.variant.file_statistics for ratio in ratios):
        some = [ratio for ratio in ratios if ratio.variant.file_statistics == files]
        worst = max(some)
        lines.append(
            f"regret, adaptive {adaptive}, file statistics {files}: worst {worst} "
            f"({worst.query}, {worst.variant.statistics}), {_spread(results, some)}"
        )
    return "\n".join(lines)


def _overhead(results: Results) -> str:
    queries = [query for query in results.queries if results.estimated_well(query)]
    if not queries:
        return "overhead: every query had its plan corrected"
    on, off = (sum(results.seconds(q, variant) for q in queries) for variant in (ADAPTIVE, STATIC))
    worst = max(map(results.overhead, queries))
    return (
        f"overhead on the {len(queries)} well-estimated queries: {on / off - 1:+.1%} in total, "
        f"worst {worst.value - 1:+.1%} ({worst.query})"
    )


def _forced(results: Results) -> str:
    ratios = [results.over_forced(query) for query in results.queries]
    worst = max(ratios)
    return (
        f"over the best forced plan: worst {worst} ({worst.query}, {worst.variant.join_strategy} "
        f"in {worst.variant.join_order} order), {_spread(results, ratios)}"
    )


def _spread(results: Results, ratios: list[Ratio]) -> str:
    above = {ratio.query for ratio in ratios if ratio.value > PROMISED_REGRET}
    middle = median(ratio.value for ratio in ratios)
    return f"median {middle:.2f}, {len(above)} of {len(results.queries)} above {PROMISED_REGRET}"


def _latency(results: Results) -> str:
    percentiles = quantiles((1000 * seconds for seconds in results.latency_seconds), n=100)
    return f"tiny join: median {percentiles[49]:.1f} ms, p99 {percentiles[98]:.1f} ms"
