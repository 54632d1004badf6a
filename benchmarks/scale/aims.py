"""Judges the largest run of the scale benchmark against its aims."""

import math
import statistics
from collections.abc import Callable, Iterator

from benchmarks.scale import all_joins
from benchmarks.scale.steps import JOINS, UNORDERED_JOINS
from benchmarks.scale.time_table import Line, limit

#: What was measured, the figure, the aim and the verdict.
Row = tuple[str, str, str, str]

UNORDERED = tuple(f"unordered {name}" for name in UNORDERED_JOINS)
ALL_JOINS = tuple(f"all {name}" for name in all_joins.NAMES)
MISJUDGED = ("wrong_way", "unordered wrong_way", "reverse")
_CALM_STEPS = ("joins", "misled_joins", "unordered_joins", "misled_unordered_joins")
_THRASH_RUNS = 6


def seconds(lines: list[Line], query: str, truthful: bool) -> float:
    """The median of the adaptive runs. One that was not right counts as endless."""
    runs = [it for it in _runs(lines) if it["query"] == query]
    runs = [it for it in runs if (it["variant"] == "true") == truthful]
    times = [float(it["seconds"]) if it["outcome"] == "right" else math.inf for it in runs]
    return statistics.median(times) if times else math.nan


def regret(lines: list[Line], query: str) -> float:
    true, false = seconds(lines, query, True), seconds(lines, query, False)
    return math.inf if math.inf in (true, false) else false / true


def total(lines: list[Line], queries: tuple[str, ...], truthful: bool) -> float:
    return sum(seconds(lines, query, truthful) for query in queries)


def _runs(lines: list[Line], *steps: str) -> list[Line]:
    return [it for it in _having(lines, "query", *steps) if it["variant"] != "reference"]


def _having(lines: list[Line], key: str, *steps: str) -> list[Line]:
    return [it for it in lines if key in it and (not steps or it["step"] in steps)]


def _judge(what: str, figure: float, bound: str, aim: float, form: str = "{:.0f}") -> Row:
    """NaN is a figure that was not measured, and infinity that of a query that failed."""
    wanted = f"{bound} {form.format(aim)}"
    if math.isnan(figure):
        return what, "", wanted, "not run"
    if math.isinf(figure):
        return what, "failed", wanted, "MISSED"
    is_met = figure >= aim if bound == "at least" else figure <= aim
    return what, form.format(figure), wanted, "met" if is_met else "MISSED"


def _sum(values: list[float]) -> float:
    return sum(values) if values else math.nan


def verdicts(small: list[Line], large: list[Line]) -> list[Row]:
    joins = [*_joins(small, large), *_calm_work(small, large), *_loading(small, large)]
    return [*joins, *_faults(large), *_traffic(large), *_promises(large)]


def _slowness(small: list[Line], large: list[Line]) -> float:
    """How much longer the fixed computation took the median machine of the large cluster."""
    few, many = (
        statistics.mean(
            [it["compute_seconds"]["50"] for it in _having(lines, "machines")] or [math.nan]
        )
        for lines in (small, large)
    )
    return float(many / few)


def _joins(small: list[Line], large: list[Line]) -> Iterator[Row]:
    slowness, aim = _slowness(small, large), 0.8 if large[0]["workers"] <= 240 else 0.7
    for truthful in (False, True):
        kind, five = f"{truthful} statistics".lower(), total(large, JOINS, truthful)
        yield _judge(f"The five joins, {kind}", five, "at most", 12, "{:.1f} s")
        kept = total(small, JOINS, truthful) / five
        what = (
            f"Their efficiency, for machines {slowness:.2f} times as slow ({kept:.0%} as measured)"
        )
        yield _judge(what, kept * slowness, "at least", aim, "{:.0%}")
    for run in _runs(large, "unordered_joins", "misled_unordered_joins"):
        took, least = run["seconds"] if run["outcome"] == "right" else math.inf, limit(run, large)
        what = f"{run['query']}, {run['variant']}: {took:.1f} s over a limit of {least:.1f}"
        yield _judge(what, took / least, "at most", 2, "{:.1f}")
    for query in (*JOINS, *UNORDERED, *MISJUDGED):
        aim = 1.5 if query in MISJUDGED else 1.3
        yield _judge(f"Regret of {query}", regret(large, query), "at most", aim, "{:.2f}")
    regrets = [(regret(large, it), it) for it in ALL_JOINS]
    known = [it for it in regrets if not math.isnan(it[0])]
    worst, query = max(known, default=(math.nan, "none"))
    what = f"Worst regret of {len(known)} of the {len(regrets)} freight joins, in {query}"
    yield _judge(what, worst, "at most", 1.3, "{:.2f}")


def _calm_work(small: list[Line], large: list[Line]) -> Iterator[Row]:
    def worst(figure: Callable[[Line], float], *steps: str) -> float:
        runs = [it for it in _having(_runs(large, *steps), "finishes") if it["cpu_seconds"]]
        return max(map(figure, runs), default=math.nan)

    def tail(run: Line) -> float:
        stage = max(run["finishes"], key=lambda it: it["last"] - it["launched"])
        return float((stage["last"] - stage["most"]) / (stage["last"] - stage["launched"]))

    def processor(lines: list[Line], query: str) -> float:
        runs = [it for it in _having(_runs(lines), "cpu_seconds") if it["query"] == query]
        each: list[float] = [it["cpu_seconds"] / it["workers"] for it in runs]
        return statistics.median(each or [math.nan])

    repeated = worst(lambda it: it["discarded_cpu_seconds"] / it["cpu_seconds"], *_CALM_STEPS)
    yield _judge(
        "Work repeated with no fault, in the worst join", repeated, "at most", 0.01, "{:.1%}"
    )
    what, five = "From 90% of the workers to the last, in the worst of the five", _CALM_STEPS[:2]
    yield _judge(what, worst(tail, *five), "at most", 0.1, "{:.0%}")
    remote = worst(lambda it: it["remote_file_bytes"][0][0] / max(1, it["bytes_scanned"]), *five)
    yield _judge(
        "Scanned bytes from other workers, in the worst", remote, "at most", 0.02, "{:.1%}"
    )
    for query in UNORDERED:
        times = processor(large, query) / processor(small, query) / _slowness(small, large)
        what = f"A worker's processor time in {query} over the smallest cluster's, corrected"
        yield _judge(what, times, "at most", 1.25, "{:.2f}")


def _loading(small: list[Line], large: list[Line]) -> Iterator[Row]:
    few, many = (
        _sum([it["seconds"] + it["analyze_seconds"] for it in _having(lines, "table", "load")])
        for lines in (small, large)
    )
    stored = {it["table"]: it["stored_bytes"] for it in _having(large, "table", "load")}
    what = f"Loading {sum(stored.values()) / 1e12:.2f} TB: {many:.0f} s over {few:.0f}, corrected"
    aim = 1.3 if large[0]["workers"] <= 240 else 1.5
    yield _judge(what, many / few / _slowness(small, large), "at most", aim, "{:.2f}")


def _faults(lines: list[Line]) -> Iterator[Row]:
    changes = [it["changes_of_strategy"] for it in _having(lines, "changes_of_strategy")]
    what = f"Thrash: most changes of strategy, in {len(changes)} of {_THRASH_RUNS} runs"
    yield _judge(what, max(changes, default=math.nan), "at most", 2)
    streams = [it for it in _runs(lines, "version_split") if it["outcome"] == "right"]
    struck = _sum([bool(it.get("faults") and it["pivots"]) for it in streams])
    yield _judge(f"Exact streams with pivots and faults, of {len(streams)}", struck, "at least", 1)
    counted = [it.get("mid_stream_from_counts", []) for it in streams]
    yield _judge("Pivots in mid-stream from real counts", _sum([*map(len, counted)]), "at least", 1)
    begun = _sum([sum(slices_kept > 0 for _, slices_kept in it) for it in counted])
    yield _judge("Those of a join that had committed slices", begun, "at least", 1)
    for line in _having(lines, "seconds_with_a_loss"):
        calm = statistics.median(line["calm_seconds"] or [seconds(lines, UNORDERED[0], True)])
        struck = max(line["seconds_with_a_loss"], default=math.nan)
        what = f"A shuffle of {calm:.1f} s that loses a worker, over a calm one"
        yield _judge(what, struck / calm, "at most", 1.15, "{:.2f}")


def _traffic(lines: list[Line]) -> Iterator[Row]:
    for it in _having(lines, "slowdown"):
        what = f"p99 slowdown of {it['step']}, {it['queries']} at {it['per_second']:.1f} a second"
        aim = 3 if it["step"] == "peak_hour_with_faults" else 2
        yield _judge(what, it["slowdown"]["99"], "at most", aim, "{:.1f}")
        yield _judge(
            "Its busiest sender over the mean",
            it.get("busiest_sender", math.nan),
            "at most",
            5,
            "{:.1f}",
        )
    for it in _having(lines, "spent", "long_queries"):
        busy = 1 - it["spent"]["idle"] / sum(it["spent"].values())
        yield _judge(
            f"Busy slots under {it['queries']} long queries", busy, "at least", 0.85, "{:.0%}"
        )
    rates = [it["per_second"] for it in _having(lines, "per_second", "lookups")] or [math.nan]
    yield _judge("Lookups a second", statistics.median(rates), "at least", 2000)


def _promises(lines: list[Line]) -> Iterator[Row]:
    outcomes, traffic = [it["outcome"] for it in _runs(lines)], _having(lines, "errors")
    unchecked = sum(it.get("is_checked") is False for it in _runs(lines))
    count = len(outcomes) - unchecked + sum(it.get("queries", 0) for it in traffic)
    wrong = sum(it.get("wrong", 0) for it in traffic)
    errors = sum(it["errors"] for it in traffic) - wrong + outcomes.count("failed")
    yield _judge(f"Wrong answers, of {count}", wrong + outcomes.count("wrong"), "at most", 0)
    yield _judge("Queries that ended in an error", errors, "at most", 0)
    recorded = _having(_runs(lines), "plan_version")
    for outcome in ("rows miscounted", "pivot unlogged"):
        broken = _sum([it["outcome"] == outcome for it in recorded])
        yield _judge(f"Queries with {outcome}, of {len(recorded)}", broken, "at most", 0)
    over = max((it["over_budget"] for it in _having(lines, "over_budget")), default=math.nan)
    yield _judge("Workers that passed their memory budget", over, "at most", 0)
    failed = [it["step"] for it in _having(lines, "error") if "query" not in it]
    yield _judge(
        " ".join(["Steps that failed or ran out of time", *failed]), len(failed), "at most", 0
    )


def resources(lines: list[Line]) -> dict[str, str]:
    """The machines' speed, peak memory and the coordinator's load."""
    found = {}
    for line in _having(lines, "machines"):
        found["Machines that came, and were left out"] = (
            f"{line['machines']}, {line.get('left_out')}"
        )
        for name, worst in (
            ("compute_seconds", "100"),
            ("broken_links", "100"),
            ("megabytes_a_second", "1"),
        ):
            if figures := line.get(name):
                found[f"{name}: median, percentile {worst}"] = f"{figures['50']}, {figures[worst]}"
    for name in ("memory_budget", "memory_peak", "coordinator_memory_peak"):
        most = max((it[name] for it in _having(lines, name)), default=math.nan)
        found[name] = f"{most / 2**30:.2f} GiB"
    for step in dict.fromkeys(it["step"] for it in lines):
        cores = [it["coordinator_cores"] for it in _having(lines, "coordinator_cores", step)]
        if runs := _having(_runs(lines, step), "seconds"):
            spent = sum(it["coordinator_seconds"] for it in runs)
            cores.append(spent / sum(it["seconds"] for it in runs))
        if cores:
            found[f"The coordinator's cores in {step}"] = f"{max(cores):.2f}"
    return found
