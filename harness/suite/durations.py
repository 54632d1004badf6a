"""How long the Python tests take, and the batches in which they are handed out.

The times only decide the order. A test that has none still runs.
"""

import itertools
import statistics
from collections import defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from pathlib import Path

from harness import paths

RECORDED = paths.ROOT / "tests" / "durations.txt"

_HEADER = "# Seconds a case, for each slow test and for the rest of each file. See README.md.\n"
_SLOW_SECONDS = 1
_UNRECORDED_SECONDS = 2
#: A longer batch shares its module's cluster among more tests, and a shorter one ends a run evenly.
_BATCH_SECONDS = 30


def file_of(test: str) -> str:
    return test.partition("::")[0]


def function_of(test: str) -> str:
    return test.partition("[")[0]


class Durations:
    """The mean time of a case: for each slow function, and for the other functions of each file."""

    def __init__(self, path: Path = RECORDED) -> None:
        lines = path.read_text().splitlines() if path.exists() else []
        fields = (line.split() for line in lines if not line.startswith("#"))
        self._seconds = {name: float(seconds) for seconds, name in fields}

    def of(self, test: str) -> float:
        of_its_file = self._seconds.get(file_of(test), _UNRECORDED_SECONDS)
        return self._seconds.get(function_of(test), of_its_file)

    def update(self, measured: Mapping[str, float]) -> None:
        functions = defaultdict(list)
        for test, seconds in measured.items():
            functions[function_of(test)].append(seconds)
        pooled: dict[str, list[float]] = defaultdict(list)
        for function, cases in functions.items():
            self._seconds.pop(function, None)
            is_slow = statistics.mean(cases) >= _SLOW_SECONDS
            pooled[function if is_slow else file_of(function)] += cases
        self._seconds |= {name: statistics.mean(cases) for name, cases in pooled.items()}

    def save(self, path: Path) -> None:
        lines = (f"{seconds:6.2f} {name}\n" for name, seconds in sorted(self._seconds.items()))
        path.write_text(_HEADER + "".join(lines))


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
    ranked = sorted(tests, key=lambda it: (file_of(it), durations.of(it) >= _SLOW_SECONDS))
    made = batches(ranked, durations, most_seconds=5)
    return sorted(made, key=lambda it: it.seconds / len(it.tests))
