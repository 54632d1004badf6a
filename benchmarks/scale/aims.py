"""Judges the largest run of the scale benchmark against its aims, and says where its time went."""

import math
import statistics
from collections.abc import Iterator
from typing import Any

from benchmarks.scale.steps import JOINS, UNORDERED_JOINS

Line = dict[str, Any]
#: What was measured, the figure, the aim and the verdict.
Row = tuple[str, str, str, str]

UNORDERED = tuple(f"unordered {name}" for name in UNORDERED_JOINS)
MISJUDGED = ("wrong_way", "unordered wrong_way", "reverse")
_CALM_STEPS = ("joins", "misled_joins", "unordered_joins", "misled_unordered_joins")
_THRASH_RUNS = 6
_LONGEST_SHOWN = 3


def seconds(lines: list[Line], query: str, truthful: bool) -> float:
    """The median of the adaptive runs. One that was not right counts as endless."""
    runs = [it for it in _runs(lines) if it["query"] == query]
    runs = [it for it in runs if (it["variant"] == "true") == truthful]
    times = [float(it["seconds"]) if it["outcome"] == "right" else math.inf for it in runs]
    return statistics.median(times) if times else math.nan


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
    return [*_joins(small, large), *_faults(large), *_traffic(large), *_promises(large)]


def _joins(small: list[Line], large: list[Line]) -> Iterator[Row]:
    stored = {it["table"]: it["stored_bytes"] for it in _having(large, "table", "load")}
    yield _judge("Stored tables", _sum([*stored.values()]) / 1e12, "at least", 2, "{:.2f} TB")
    for truthful in (False, True):
        kind, five = f"{truthful} statistics".lower(), total(large, JOINS, truthful)
        yield _judge(f"The five joins, {kind}", five, "at most", 25, "{:.1f} s")
        for what, queries, aim in (("the five", JOINS, 0.7), ("two in no order", UNORDERED, 0.5)):
            kept = total(small, queries, truthful) / total(large, queries, truthful)
            yield _judge(f"Efficiency of {what}, {kind}", kept, "at least", aim, "{:.0%}")
    five = total(small, JOINS, False)
    yield _judge("The five on the smallest cluster", five, "at most", 14.3, "{:.1f} s")
    for query in (*JOINS, *UNORDERED, *MISJUDGED):
        true, false = seconds(large, query, True), seconds(large, query, False)
        regret = math.inf if math.inf in (true, false) else false / true
        aim = 1.5 if query in MISJUDGED else 1.3
        yield _judge(f"Regret of {query}", regret, "at most", aim, "{:.2f}")
    calm = [it for it in _runs(large, *_CALM_STEPS) if it.get("cpu_seconds")]
    worst = max((it["discarded_cpu_seconds"] / it["cpu_seconds"] for it in calm), default=math.nan)
    yield _judge("Work repeated with no fault, in the worst join", worst, "at most", 0.02, "{:.1%}")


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
    added, how = math.nan, ""
    for line in _having(lines, "seconds_with_a_loss"):
        if line["seconds_with_a_loss"]:
            calm = statistics.median(line["calm_seconds"] or [seconds(lines, UNORDERED[0], True)])
            added, how = max(line["seconds_with_a_loss"]) - calm, f" to a join of {calm:.1f} s"
    what = f"A lost machine adds{how}, with the time to notice it"
    yield _judge(what, added, "at most", 3, "{:.1f} s")


def _traffic(lines: list[Line]) -> Iterator[Row]:
    for step, aim in (("peak_hour", 2), ("peak_hour_with_faults", 3)):
        for it in _having(lines, "slowdown", step):
            what = f"p99 slowdown of {step}, {it['seconds']} s at {it['per_second']:.0f} a second"
            yield _judge(what, it["slowdown"]["99"], "at most", aim, "{:.1f}")
        longest = max((it["seconds"] for it in _having(lines, "slowdown", step)), default=math.nan)
        yield _judge(f"Length of {step}", longest, "at least", 180, "{:.0f} s")
    rates = [it["per_second"] for it in _having(lines, "per_second", "lookups")] or [math.nan]
    yield _judge("Lookups a second", statistics.median(rates), "at least", 2000)


def _promises(lines: list[Line]) -> Iterator[Row]:
    outcomes, traffic = [it["outcome"] for it in _runs(lines)], _having(lines, "errors")
    count = len(outcomes) + sum(it.get("queries", 0) for it in traffic)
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


def where_the_time_went(lines: list[Line]) -> Iterator[str]:
    """Each calm join's totals, longest stages, costliest steps and discarded work."""
    for run in _having(_runs(lines, *_CALM_STEPS), "steps"):
        cpu, idle = (run[it] / run["workers"] for it in ("cpu_seconds", "idle_seconds"))
        yield (
            f"{run['query']}, {run['variant']}: {run['seconds']:.1f} s; a worker computed for "
            f"{cpu:.1f} and was idle for {idle:.1f}; the coordinator used "
            f"{run['coordinator_seconds']:.1f}; {run['bytes_shuffled'] / 1e9:.1f} GB shuffled; "
            f"{run.get('faults')} faults; {run['detours']} detours"
        )
        stages = sorted(run.get("stages", []), key=lambda it: it[1] - it[2])
        for title, began, ended, attempts in stages[:_LONGEST_SHOWN]:
            yield f"    from {began:.1f} to {ended:.1f} s, {attempts} attempts: {title}"
        for _, title, spent, computed, _ in run["steps"][:_LONGEST_SHOWN]:
            yield f"    {spent:.0f} s of slots, {computed:.0f} of processor: {title}"
        for reason, attempts, _, computed in run["discards"]:
            if computed:
                yield f"    {computed:.0f} s of processor discarded, {attempts} attempts: {reason}"
