"""Results as text: a table with a line for each query, then a short summary."""

from collections import Counter
from collections.abc import Callable, Iterable
from functools import partial
from statistics import geometric_mean, median, quantiles
from textwrap import indent

from tabulate import tabulate

from benchmarks.results import Ratio, Results
from benchmarks.variants import ADAPTIVE, BASELINE, SPARK, STATIC, Variant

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
    if "gain" in parts:
        row["baseline"] = f"{results.seconds(query, BASELINE):.3f}"
    if "spark" in parts:
        row["Spark"] = f"{results.seconds(query, SPARK):.2f}"
    if "spark_regret" in parts:
        row["Spark's regret"] = str(max(results.spark_regrets(query)))
    if "overhead" in parts:
        row["on/off"] = str(results.overhead(query))
    if "forced" in parts:
        row["on/forced"] = str(results.over_forced(query))
    if "static" in parts:
        row["regret off"] = str(max(results.regrets(query, "off")))
    if "unsampled" in parts:
        row["unsampled"] = str(max(results.unsampled_regrets(query)))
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
        "regret": lambda results: _regret(
            results, "adaptive on", partial(results.regrets, adaptive="on")
        ),
        "static": lambda results: _regret(
            results, "adaptive off", partial(results.regrets, adaptive="off")
        ),
        "unsampled": lambda results: _regret(results, "sampling off", results.unsampled_regrets),
        "overhead": _overhead,
        "forced": _forced,
        "latency": _latency,
        "gain": lambda results: _peer(results, "baseline", BASELINE),
        "spark": lambda results: _peer(results, "Spark", SPARK),
        "spark_regret": _spark_regret,
    }
    lines += [section(results) for part, section in sections.items() if part in setup["parts"]]
    if setup["closer_look"]:
        first = results.before_closer_look()
        looked = sum(bool(first.doubtful(query)) for query in first.queries)
        lines.append(f"before {looked} queries got {setup['closer_look']} more repeats:")
        parts = [part for part in ("regret", "overhead") if part in setup["parts"]]
        lines += [indent(sections[part](first), "  ") for part in parts]
    for engine in sorted({run.variant.engine for run in results.runs}):
        outcomes = Counter(run.outcome for run in results.runs if run.variant.engine == engine)
        lines.append(f"{engine} answers: {', '.join(f'{n} {o}' for o, n in outcomes.items())}")
    for run in results.faults[:_FAULTS_SHOWN]:
        lines.append(f"FAULT in {run.query} ({run.variant}): {run.error.splitlines()[0][:100]}")
    return "\n".join(lines)


def growth(smaller: Results, larger: Results) -> str | None:
    """How the time grows between two scales of one suite, if that is what these are."""
    data = larger.setup["scale"] / smaller.setup["scale"]
    if data <= 1 or smaller.queries != larger.queries:
        return None
    total = sum(map(larger.seconds, larger.queries)) / sum(map(smaller.seconds, smaller.queries))
    worst, query = max((larger.seconds(q) / smaller.seconds(q), q) for q in larger.queries)
    return f"{data:g} times the data: {total:.1f} times as long, worst {worst:.1f} ({query})"


def _speed(results: Results) -> str:
    ours = sum(map(results.seconds, results.queries))
    theirs = sum(map(results.duckdb, results.queries))
    ratios = {q: results.seconds(q) / results.duckdb(q) for q in results.queries}
    worst = max(ratios, key=ratios.get)
    return (
        f"total: {ours:.2f} s {_repeats(results, ADAPTIVE)}, {ours / theirs:.2f}x DuckDB's "
        f"{theirs:.2f} s {_totals(results.duckdb_seconds.values())}, "
        f"geometric mean {geometric_mean(ratios.values()):.2f}x, "
        f"worst {ratios[worst]:.2f}x ({worst})"
    )


def _peer(results: Results, name: str, peer: Variant) -> str:
    ours = sum(map(results.seconds, results.queries))
    theirs = sum(results.seconds(query, peer) for query in results.queries)
    ratios = {q: results.seconds(q, peer) / results.seconds(q) for q in results.queries}
    least = min(ratios, key=ratios.get)
    return (
        f"{name}: {theirs:.2f} s {_repeats(results, peer)}, {theirs / ours:.2f}x ours, "
        f"geometric mean {geometric_mean(ratios.values()):.2f}x, "
        f"least {ratios[least]:.2f}x ({least})"
    )


def _spark_regret(results: Results) -> str:
    ratios = [ratio for query in results.queries for ratio in results.spark_regrets(query)]
    worst = max(ratios)
    return (
        f"regret of Spark: worst {worst} ({worst.query}, {worst.variant.statistics}), "
        f"{_spread(results, ratios)}"
    )


def _repeats(results: Results, variant: Variant) -> str:
    return _totals([run.seconds for run in results.runs_of(q, variant)] for q in results.queries)


def _totals(seconds_by_query: Iterable[list[float]]) -> str:
    """The total of each whole repeat."""
    return f"({', '.join(f'{sum(repeat):.1f}' for repeat in zip(*seconds_by_query, strict=False))})"


def _regret(results: Results, title: str, regrets: Callable[[str], list[Ratio]]) -> str:
    ratios = [ratio for query in results.queries for ratio in regrets(query)]
    lines = []
    for files in dict.fromkeys(ratio.variant.file_statistics for ratio in ratios):
        some = [ratio for ratio in ratios if ratio.variant.file_statistics == files]
        worst = max(some)
        lines.append(
            f"regret, {title}, file statistics {files}: worst {worst} "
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
