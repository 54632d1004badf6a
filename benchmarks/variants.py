"""The ways to run a query, and which of them each part of the benchmark needs."""

from itertools import product
from typing import NamedTuple

PARTS = (
    "gain",
    "speed",
    "regret",
    "static",
    "unsampled",
    "overhead",
    "forced",
    "latency",
    "spark",
    "spark_regret",
)
TRUE = "true"


class Variant(NamedTuple):
    #: The name of a lie, or `TRUE`.
    statistics: str = TRUE
    adaptive: str = "on"
    file_statistics: str = "on"
    join_strategy: str = "auto"
    join_order: str = "auto"
    engine: str = "pivotwell"
    sampling: str = "on"

    @property
    def settings(self) -> dict[str, str]:
        """Only those that differ from the default, since a baseline may not know the others."""
        _, *rest = self._asdict().items()
        return {k: v for k, v in rest if k != "engine" and v != self._field_defaults[k]}

    def __str__(self) -> str:
        _, *rest = self._asdict().items()
        changed = [f"{k}={v}" for k, v in rest if v != self._field_defaults[k]]
        return " ".join([self.statistics, *changed])

    @staticmethod
    def parse(text: str) -> "Variant":
        statistics, *changed = text.split()
        return Variant(statistics, **dict(setting.split("=") for setting in changed))


ADAPTIVE = Variant()
STATIC = Variant(adaptive="off")
SPARK = Variant(engine="spark")
BASELINE = Variant(engine="baseline")
FORCED = [
    Variant(adaptive="off", join_strategy=strategy, join_order=order)
    for strategy, order in product(("auto", "broadcast", "shuffle"), ("auto", "written"))
]


def misled(lies: list[str], adaptive: str, sampling: str = "on") -> list[Variant]:
    """A plan that does not adapt never looks at the files' statistics."""
    choices = ("on", "off") if adaptive == "on" else ("on",)
    return [
        Variant(lie, adaptive, files, sampling=sampling) for lie, files in product(lies, choices)
    ]


def needed(parts: list[str], lies: list[str]) -> list[Variant]:
    by_part = {
        "speed": [ADAPTIVE],
        "regret": [ADAPTIVE, STATIC, *misled(lies, "on")],
        "static": [ADAPTIVE, STATIC, *misled(lies, "off")],
        "unsampled": [ADAPTIVE, *misled(lies, "on", sampling="off")],
        "overhead": [ADAPTIVE, STATIC],
        "forced": [ADAPTIVE, *FORCED],
        "latency": [],
        "gain": [ADAPTIVE, BASELINE],
        "spark": [ADAPTIVE, SPARK],
        "spark_regret": [ADAPTIVE, SPARK, *(SPARK._replace(statistics=lie) for lie in lies)],
    }
    return list(dict.fromkeys(variant for part in parts for variant in by_part[part]))
