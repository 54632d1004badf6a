"""The raw runs of a benchmark, and the figures that are derived from them."""

import json
from collections import Counter
from dataclasses import dataclass, field, replace
from pathlib import Path
from statistics import median
from typing import Literal, NamedTuple

from benchmarks.variants import ADAPTIVE, FORCED, SPARK, STATIC, Variant, misled

#: Differences below this are lost on an analyst, and in the noise.
FLOOR_SECONDS = 0.1

#: Ratios that earn more repeats. Both are below their aims, so that a lucky pass is retried too.
_DOUBTFUL_REGRET = 1.3
_DOUBTFUL_OVERHEAD = 1.03

#: The pivots that mend a plan. The others improve one whose estimates may have been right.
CORRECTIONS = {
    *("broadcast_to_shuffle", "shuffle_to_broadcast", "swap_sides", "reorder_joins"),
    *("in_place_to_shuffle", "shuffle_to_in_place"),
}


@dataclass
class Run:
    query: str
    variant: Variant
    outcome: Literal["right", "wrong", "failed", "timed out"]
    #: A run that failed or timed out is charged its whole time limit.
    seconds: float
    pivots: list[str] = field(default_factory=list)
    bytes_shuffled: int = 0
    bytes_broadcast: int = 0
    error: str | None = None
    processor_seconds: float = 0


class Ratio(NamedTuple):
    value: float
    #: False if the run above the line never finished, so that the value is a lower bound.
    exact: bool
    query: str
    variant: Variant

    def __str__(self) -> str:
        return f"{'' if self.exact else '>='}{self.value:.2f}"


@dataclass
class Results:
    #: The command's options, and the commit and machine that it ran on.
    setup: dict
    runs: list[Run] = field(default_factory=list)
    duckdb_seconds: dict[str, list[float]] = field(default_factory=dict)
    latency_seconds: list[float] = field(default_factory=list)

    def add(self, run: Run) -> None:
        """Saves as it goes, so that a benchmark which is cut short leaves what it has measured."""
        self.runs.append(run)
        self.save()

    def save(self) -> None:
        path = Path(self.setup["json"])
        path.parent.mkdir(parents=True, exist_ok=True)
        runs = [vars(run) | {"variant": run.variant._asdict()} for run in self.runs]
        partial = path.with_suffix(".partial")
        partial.write_text(json.dumps(vars(self) | {"runs": runs}))
        partial.replace(path)

    @staticmethod
    def load(path: Path) -> "Results":
        plain = json.loads(path.read_text())
        runs = [Run(**run | {"variant": Variant(**run["variant"])}) for run in plain["runs"]]
        return Results(**plain | {"runs": runs})

    @staticmethod
    def merged(shares: list["Results"]) -> list["Results"]:
        """Joins the results of commands that differed only in their `--queries`."""
        wholes: dict[str, Results] = {}
        for share in shares:
            setup = {k: v for k, v in share.setup.items() if k not in ("queries", "json")}
            whole = wholes.setdefault(json.dumps(setup), Results(setup))
            whole.runs += share.runs
            whole.duckdb_seconds |= share.duckdb_seconds
            whole.latency_seconds += share.latency_seconds
        return list(wholes.values())

    @property
    def queries(self) -> list[str]:
        return sorted({run.query for run in self.runs})

    @property
    def faults(self) -> list[Run]:
        """Our wrong answers and errors. Only a plan that may not adapt is allowed to time out."""
        return [
            run
            for run in self.runs
            if run.variant.engine != SPARK.engine
            and run.outcome != "right"
            and (run.outcome, run.variant.adaptive) != ("timed out", "off")
        ]

    def runs_of(self, query: str, variant: Variant) -> list[Run]:
        return [run for run in self.runs if run.query == query and run.variant == variant]

    def seconds(self, query: str, variant: Variant = ADAPTIVE) -> float:
        return median(self._seconds_of(run) for run in self.runs_of(query, variant))

    def _seconds_of(self, run: Run) -> float:
        if not self.setup.get("processor_time") or run.outcome in ("failed", "timed out"):
            return run.seconds
        return run.processor_seconds / (self.setup["workers"] * self.setup["slots"])

    def all_right(self, query: str, variant: Variant) -> bool:
        return all(run.outcome == "right" for run in self.runs_of(query, variant))

    def duckdb(self, query: str) -> float:
        return median(self.duckdb_seconds[query])

    def regrets(self, query: str, adaptive: str) -> list[Ratio]:
        variants = misled(self.setup["lies"], adaptive)
        return [self._over_best(query, variant, [ADAPTIVE, STATIC]) for variant in variants]

    def unsampled_regrets(self, query: str) -> list[Ratio]:
        variants = misled(self.setup["lies"], "on", sampling="off")
        return [self._over_best(query, variant, [ADAPTIVE]) for variant in variants]

    def spark_regrets(self, query: str) -> list[Ratio]:
        variants = [SPARK._replace(statistics=lie) for lie in self.setup["lies"]]
        return [self._over_best(query, variant, [SPARK]) for variant in variants]

    def overhead(self, query: str) -> Ratio:
        return self._over_best(query, ADAPTIVE, [STATIC])

    def over_forced(self, query: str) -> Ratio:
        """Its `variant` is the best forced plan."""
        best = min(FORCED, key=lambda variant: self.seconds(query, variant))
        return self._over_best(query, ADAPTIVE, [best])._replace(variant=best)

    def estimated_well(self, query: str) -> bool:
        return not any(CORRECTIONS & set(run.pivots) for run in self.runs_of(query, ADAPTIVE))

    def doubtful(self, query: str) -> list[Variant]:
        """The variants on both sides of each ratio that is near its aim, or beyond it."""
        parts = self.setup["parts"]
        regrets = self.regrets(query, "on") if "regret" in parts else []
        high = [ratio.variant for ratio in regrets if ratio.value > _DOUBTFUL_REGRET]
        costly = (
            "overhead" in parts
            and self.estimated_well(query)
            and self.overhead(query).value > _DOUBTFUL_OVERHEAD
        )
        return [ADAPTIVE, STATIC, *high] if high or costly else []

    def before_closer_look(self) -> "Results":
        seen, runs = Counter(), []
        for run in self.runs:
            seen[run.query, run.variant] += 1
            if seen[run.query, run.variant] <= self.setup["repeats"]:
                runs.append(run)
        return replace(self, runs=runs)

    def _over_best(self, query: str, variant: Variant, yardsticks: list[Variant]) -> Ratio:
        best = min(self.seconds(query, yardstick) for yardstick in yardsticks)
        value = max(self.seconds(query, variant), FLOOR_SECONDS) / max(best, FLOOR_SECONDS)
        return Ratio(value, self.all_right(query, variant), query, variant)
