"""Runs the files, and fails on a wrong answer or an error that is no difference of dialect."""

import argparse
import sys
import tempfile
import time
from pathlib import Path

from harness.cluster import Cluster
from tests.sqllogictest.records import FILES
from tests.sqllogictest.run import run


def main() -> None:
    parser = argparse.ArgumentParser("python -m tests.sqllogictest", description=__doc__)
    parser.add_argument("--files", nargs="+", choices=FILES, default=list(FILES))
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--every", type=int, default=1, help="run one query in so many")
    parser.add_argument("--clients", type=int, default=4)
    options = parser.parse_args()
    tallies = []
    with tempfile.TemporaryDirectory() as folder, Cluster(Path(folder)) as cluster:
        for name in options.files:
            started = time.perf_counter()
            tally = run(cluster, name, options.seed, options.every, options.clients)
            tallies.append(tally)
            print(
                f"{name}: {tally.passed} passed, {len(tally.wrong)} wrong, {len(tally.failed)} "
                f"failed, {tally.for_others} only for other engines; {tally.pivots} pivots; "
                f"{time.perf_counter() - started:.0f} s, the slowest {tally.slowest_seconds:.2f} s"
            )
            differences = [f"{count} refused: {why}" for why, count in tally.differences.items()]
            for line in differences + tally.wrong + tally.failed:
                print(f"  {line}")
            sys.stdout.flush()
    passed = sum(tally.passed for tally in tallies)
    faults = sum(len(tally.wrong + tally.failed) for tally in tallies)
    total = passed + faults + sum(tally.differences.total() for tally in tallies)
    print(f"{passed} of {total} passed ({passed / total:.2%})")
    sys.exit(1 if faults else 0)


if __name__ == "__main__":
    main()
