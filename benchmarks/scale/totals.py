"""The generator's answers to the five joins, which the workers' machines work out in parts."""

import csv
import os
import subprocess
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta
from decimal import Decimal

from benchmarks.scale.probe import TOTALS_PROGRAM
from benchmarks.scale.trial import Trial, in_any_order
from harness.answers import Expected


def complete(trial: Trial, parts: list[str | None]) -> None:
    """Works out the missing parts on this machine, in the background, while the tables load."""
    command = [TOTALS_PROGRAM, str(trial.scale), str(trial.options.seed)]

    def part(number: int) -> str:
        arguments = [*command, str(number), str(len(parts))]
        return parts[number] or subprocess.check_output(arguments, text=True)

    def write() -> None:
        with ThreadPoolExecutor(os.cpu_count()) as pool:
            trial.totals_file.write_text("".join(pool.map(part, range(len(parts)))))

    trial.totals_written = ThreadPoolExecutor(1).submit(write)


def answer(trial: Trial, query: str) -> Expected | None:
    """Adds up the parts, if there are any for this scale and seed."""
    if trial.totals_written:
        trial.totals_written.result()
    groups: dict[str, list[tuple[int, int]]] = defaultdict(list)
    lines = trial.totals_file.read_text().splitlines() if trial.totals_file.exists() else []
    for scale, seed, name, group, count, value in csv.reader(lines):
        if (float(scale), int(seed), name) == (trial.scale, trial.options.seed, query):
            groups[group].append((int(count), int(value)))

    def row(group: str) -> tuple[object, ...]:
        counts, values = zip(*groups[group], strict=True)
        if query == "09_late_skew":
            return group, sum(counts), datetime(1970, 1, 1) + timedelta(seconds=max(values))
        return group, sum(counts), Decimal(sum(values)).scaleb(-2)

    return in_any_order(list(map(row, groups))) if groups else None
