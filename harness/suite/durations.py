"""How long the Python tests take, and the batches in which they are handed out.

The times only decide the order. A test that has none still runs, and counts as a short one.
"""

import itertools
import statistics
from collections import defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from pathlib import Path

from harness import paths

RECORDED = paths.ROOT / "tests" / "durations.txt"

_HEADER = "# Seconds for each case of the slower tests. See README.md for how to renew this.\n"
_LEAST_RECORDED_SECONDS = 0.5
_UNRECORDED_SECONDS = 0.15
#: A longer batch shares its module's cluster among more tests, and a shorter one ends a run evenly.
_BATCH_SECONDS = 30


def file_of(test: str) -> str:
    return test.partition("::")[0]


def function_of(test: str) -> str:
    return test.partition("[")[0]


class Durations:
    """The mean time of each test function's cases."""

    def __init__(self, path: Path = RECORDED) -> None:
        lines = path.read_text().splitlines() if path.exists() else []
        fields = (line.split() for line in lines if not line.startswith("#"))
        self._seconds = {function: float(seconds) for seconds, function in fields}

    def of(self, test: str) -> float:
        return self._seconds.get(function_of(test), _UNRECORDED_SECONDS)

    def update(self, measured: Mapping[str, float]) -> None:
        cases = defaultdict(list)
        for test, seconds in measured.items():
            cases[function_of(test)].append(seconds)
        self._seconds |= {function: statistics.mean(it) for function, it in cases.items()}

    def save(self, path: Path) -> None:
        slow = (it for it in sorted(self._seconds.items()) if it[1] >= _LEAST_RECORDED_SECONDS)
        path.write_text(_HEADER + "".join(f"{seconds:5.1f} {name}\n" for name, seconds in slow))


@dataclass
class Batch:
    """Tests of one file, which one process runs in their order."""

    tests: list[str]
    seconds: float


def batches(
    tests: Iterable[str], durations: Durations, most_seconds: float = _BATCH_SECONDS
) -> list[Batch]:
    made: list[Batch] = []
    for _, neighbours in itertools.groupby(tests, file_of):
        made.append(Batch([], 0))
        for test in neighbours:
            if made[-1].tests and made[-1].seconds + durations.of(test) > most_seconds:
                made.append(Batch([], 0))
            made[-1].tests.append(test)
            made[-1].seconds += durations.of(test)
    return made


def longest_first(tests: Iterable[str], durations: Durations, processes: int) -> list[Batch]:
    """A short run gets short batches, so that every process has several."""
    tests = list(tests)
    most_seconds = min(_BATCH_SECONDS, sum(map(durations.of, tests)) / processes / 4)
    return sorted(batches(tests, durations, most_seconds), key=lambda it: -it.seconds)


def shortest_first(tests: Iterable[str], durations: Durations) -> list[Batch]:
    """The order that runs the most tests in a given time. Each file's short tests stay together."""
    ranked = sorted(tests, key=lambda it: (file_of(it), durations.of(it) >= 1))
    made = batches(ranked, durations, most_seconds=5)
    return sorted(made, key=lambda it: it.seconds / len(it.tests))
