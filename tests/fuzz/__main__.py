"""The fuzzer's command line. It shares the rounds among processes, each with its own cluster."""

import argparse
import math
import os
import shutil
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

from tests import fuzz
from tests.fuzz.rounds import QUERIES_PER_ROUND, Tally, play

_MOST_ROUNDS_PER_CLUSTER = 20


def main() -> int:
    parser = argparse.ArgumentParser(
        "python -m tests.fuzz",
        description=fuzz.__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("--queries", type=int, default=5000)
    parser.add_argument("--seed", type=int, default=1, help="of the first round")
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="clusters at once")
    parser.add_argument("--replay", metavar="ROUND.QUERY", help="runs one query 20 times")
    parser.add_argument("--steady", action="store_true", help="replays with no volatile queries")
    options = parser.parse_args()

    folder = Path(tempfile.mkdtemp(prefix="pivotwell-fuzz-"))
    started = time.monotonic()
    if options.replay:
        seed, number = map(int, options.replay.split("."))
        tally = play(folder, [seed], [number] * 20, options.steady)
        print(*tally.failures[:1])
    else:
        rounds = math.ceil(options.queries / QUERIES_PER_ROUND)
        tally = play_in_parallel(folder, range(options.seed, options.seed + rounds), options.jobs)
    print(f"{tally}\nin {time.monotonic() - started:.0f} s")
    if tally.failures:
        print(f"The tables of the failed rounds and the nodes' logs are in {folder}")
        return 1
    shutil.rmtree(folder)
    return 0


def play_in_parallel(folder: Path, seeds: range, jobs: int) -> Tally:
    size = min(_MOST_ROUNDS_PER_CLUSTER, math.ceil(len(seeds) / jobs))
    batches = [seeds[start : start + size] for start in range(0, len(seeds), size)]
    total = Tally()
    with ProcessPoolExecutor(jobs) as pool:
        running = [pool.submit(play, folder / str(batch[0]), batch) for batch in batches]
        for finished in as_completed(running):
            tally = finished.result()
            total.add(tally)
            for failure in tally.failures:
                print(failure, flush=True)
            print(f"{total.queries} queries, {len(total.failures)} failed", file=sys.stderr)
    return total


if __name__ == "__main__":
    sys.exit(main())
