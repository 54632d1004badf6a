"""A comparison as text: the medians of each query, the totals of each engine, and our ratios."""

from statistics import geometric_mean, median
from typing import NamedTuple

from tabulate import tabulate

from benchmarks.compare.turns import OURS, baseline_of
from benchmarks.results import FLOOR_SECONDS, Results, Run
from benchmarks.variants import Variant


class Aim(NamedTuple):
    must: float
    goal: float

    def verdict(self, ratio: float) -> str:
        if ratio > self.must:
            return f"misses {self.must}"
        return f"meets {self.goal if ratio <= self.goal else self.must}"


_STORED = Aim(must=0.9, goal=0.5)
_STORED_TPCH = Aim(must=1.0, goal=0.5)
_PARQUET = Aim(must=0.8, goal=0.5)
_ANY_QUERY = Aim(must=1.5, goal=1.0)
_RIVALS = {"stored": ["duckdb", "hyper"], "parquet": ["duckdb_parquet"]}


class Ratios(NamedTuple):
    """Our time over the rivals'."""

    #: Both are over the rival that makes them highest.
    total: float
    mean: float
    #: Over the rival that was fastest at that query, among the queries that take us over 0.1 s.
    worst: tuple[float, str] | None


def ratios(results: Results, ours: str, rivals: list[str]) -> Ratios | None:
    """A rival's failure does not count for us: it gets the best time of the others.

    A query that no rival answered rightly is left out.
    """
    answered = {
        query: {
            rival: seconds(results, query, rival)
            for rival in rivals
            if results.all_right(query, Variant(engine=rival))
        }
        for query in results.queries
    }
    best = {query: min(times.values()) for query, times in answered.items() if times}
    if not best:
        return None
    own = {query: seconds(results, query, ours) for query in best}
    theirs = [{query: answered[query].get(it, best[query]) for query in best} for it in rivals]
    long = [(own[query] / best[query], query) for query in best if own[query] > FLOOR_SECONDS]
    return Ratios(
        total=sum(own.values()) / min(sum(times.values()) for times in theirs),
        mean=max(geometric_mean(own[query] / times[query] for query in best) for times in theirs),
        worst=max(long, default=None),
    )


def seconds(results: Results, query: str, engine: str) -> float:
    return results.seconds(query, Variant(engine=engine))


def total(results: Results, engine: str) -> float:
    return sum(seconds(results, query, engine) for query in results.queries)


def faults(results: Results) -> list[Run]:
    """The first run of each query that an engine did not answer rightly."""
    bad = (run for run in reversed(results.runs) if run.outcome != "right")
    return list({(run.query, run.variant): run for run in bad}.values())


def table(results: Results) -> str:
    """The median of each query, in milliseconds."""
    engines = results.setup["engines"]
    rows = [[query, *(_cell(results, query, it) for it in engines)] for query in results.queries]
    return str(tabulate(rows, headers=["ms", *engines], disable_numparse=True, stralign="right"))


def summary(results: Results) -> str:
    setup, engines = results.setup, results.setup["engines"]
    title = "{suite} at scale {scale:g}, seed {seed}, {workers} workers of {slots} cores"
    title += ", disorder {disorder:g}" if setup["disorder"] else ""
    title += ", held-out queries" if setup["held_out"] else ""
    lines = [title.format(**setup)]
    headers = ["seconds", "medians", "best", "median", "worst", "processor"]
    lines.append(tabulate([_totals(results, it) for it in engines], headers, "plain", ".2f"))
    for ours in (engine for engine in OURS if engine in engines):
        stored = _STORED_TPCH if setup["suite"] == "tpch" else _STORED
        aim = stored if ours == "stored" else _PARQUET
        rivals = [rival for rival in _RIVALS[ours] if rival in engines]
        lines += _against(results, ours, rivals, aim)
        if baseline_of(ours) in engines:
            lines += _against(results, ours, [baseline_of(ours)], None)
    right = sum(run.outcome == "right" for run in results.runs)
    lines.append(f"{right} of {len(results.runs)} answers were right")
    for run in faults(results):
        error = (run.error or "").partition("\n")[0][:100]
        lines.append(f"{run.variant.engine} {run.outcome} at {run.query}: {error}")
    return "\n".join(lines)


def _cell(results: Results, query: str, engine: str) -> str:
    right = results.all_right(query, Variant(engine=engine))
    return f"{1000 * seconds(results, query, engine):.0f}" if right else "fault"


def _totals(results: Results, engine: str) -> list[str | float]:
    """The sum of the queries' medians, then the whole repeats, then the medians' processor time."""
    runs = [results.runs_of(query, Variant(engine=engine)) for query in results.queries]
    repeats = [sum(run.seconds for run in repeat) for repeat in zip(*runs, strict=True)]
    processor = sum(median(run.processor_seconds for run in same) for same in runs)
    return [engine, total(results, engine), min(repeats), median(repeats), max(repeats), processor]


def _against(results: Results, ours: str, rivals: list[str], aim: Aim | None) -> list[str]:
    def judged(ratio: float, by: Aim | None) -> str:
        return f"{ratio:.2f} ({by.verdict(ratio)})" if by else f"{ratio:.2f}"

    found = ratios(results, ours, rivals)
    if not found:
        return []
    line = f"{ours} over {' or '.join(rivals)}: total {judged(found.total, aim)}"
    line += f", geometric mean {judged(found.mean, aim)}"
    if found.worst:
        ratio, query = found.worst
        line += f", worst {judged(ratio, _ANY_QUERY if aim else None)} at {query}"
    return [line]
