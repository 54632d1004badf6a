"""Runs the long checks side by side, and exits with 1 unless every promise held in all of them."""

import argparse
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, as_completed

from harness import paths
from tests.checker.writes.faults import DATABASE_KINDS, LAGGING_KINDS

_OF_CATALOG = [*DATABASE_KINDS, "kill_and_empty"]
_OF_RACES = [*LAGGING_KINDS, "pause", "spoil_copies"]
_OF_PAGES = ["kill", "kill_coordinator", "kill_and_empty_coordinator"]
_AT_ONCE = 6
RUNS = [
    ["tests.checker"],
    ["tests.checker.writes"],
    ["tests.checker.writes", "--coordinators", "1", "--catalog", "postgres"],
    ["tests.checker.writes", "--catalog", "postgres", "--faults", "50", "--kinds", *_OF_CATALOG],
    ["tests.checker.takeover"],
    ["tests.checker.takeover", "--catalog", "postgres"],
    ["tests.checker.operators"],
    ["tests.checker.surprises"],
    ["tests.checker.hostile"],
    ["tests.checker.parking"],
    ["tests.checker.crowd"],
    ["tests.checker.writes.keys"],
    ["tests.checker.writes.changes"],
    ["tests.checker.writes.loads"],
    ["tests.checker.writes.new_files"],
    ["tests.checker.writes.outside"],
    ["tests.checker.writes.transactions"],
    ["tests.checker.writes.backups"],
    ["tests.checker.writes.upkeep"],
    ["tests.checker.writes.upkeep", "--catalog", "postgres"],
    ["tests.checker.takeover", "--queries", "200", "--faults", "100", "--kinds", *_OF_PAGES],
    ["tests.checker.writes", "--queries", "1000", "--faults", "30", "--kinds", *_OF_RACES],
]


def main() -> int:
    parser = argparse.ArgumentParser("python -m tests.checker.everything", description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    seed, started = str(parser.parse_args().seed), time.monotonic()
    options = {"cwd": paths.ROOT, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
    commands = [[sys.executable, "-m", *run, "--seed", seed] for run in RUNS]
    with ThreadPoolExecutor(_AT_ONCE) as threads:
        jobs = [threads.submit(subprocess.run, it, text=True, **options) for it in commands]
        for job in as_completed(jobs):
            print(f"== {' '.join(job.result().args[2:])}\n{job.result().stdout}", flush=True)
    for job in jobs:
        print("FAILED" if job.result().returncode else "held  ", *job.result().args[2:])
    print(f"in {time.monotonic() - started:.0f} s")
    return int(any(job.result().returncode for job in jobs))


if __name__ == "__main__":
    sys.exit(main())
