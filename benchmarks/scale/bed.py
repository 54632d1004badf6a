"""Runs steps of the scale benchmark on the test bed, which needs root, `nft`, `ip` and `tc`.

    python -m benchmarks.scale.bed --workers 64 --out results.jsonl -- --scale-per-worker=1 joins

It first loads the tables, with no caps. What follows `--` goes to `python -m benchmarks.scale`,
with flags written as `--flag=value`. Each `--fault` then has the peak hour run once more at 60% of
capacity, and strikes one worker a third of the way through.
"""

import argparse
import contextlib
import functools
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from harness.cluster import Node, wait_until
from harness.testbed import Shape, TestBed

#: A sixth of a rented machine of one core, whose network uses that core.
_SHAPE = Shape(workers=64, cores=0.15, mbit_per_second=150, memory="1GiB", nanoseconds_a_byte=4.2)
_PAUSE_SECONDS = 5


def _has_grown(file: Path, size: int) -> bool:
    return file.stat().st_size > size


@contextlib.contextmanager
def _struck(bed: TestBed, victim: Node, fault: str) -> Iterator[None]:
    if fault == "killed":
        victim.kill()
    elif fault == "paused":
        victim.pause()
        time.sleep(_PAUSE_SECONDS)
        victim.resume()
    else:
        bed.machines[victim.name].cap(processor=0.1)
    yield
    bed.machines[victim.name].cap()
    if fault == "killed":
        bed.restart(victim)
        bed.await_workers()


def main() -> int:
    parser = argparse.ArgumentParser(
        "python -m benchmarks.scale.bed",
        description=__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    _SHAPE.add_flags(parser)
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument(
        "--fault", choices=("paused", "slowed", "killed"), action="append", default=[]
    )
    parser.add_argument("--fault-seconds", type=int, default=45, help="of each such peak hour")
    parser.add_argument("rest", nargs="+")
    options = parser.parse_args()
    shape = Shape.from_flags(options)
    with contextlib.ExitStack() as stack:
        bed = TestBed(Path(stack.enter_context(tempfile.TemporaryDirectory())), shape)
        stack.enter_context(bed)
        command = [sys.executable, "-m", "benchmarks.scale", "--out", str(options.out)]
        command += ["--workers", str(shape.workers), "--seed", str(shape.seed)]
        command += ["--coordinator-pid", str(bed.coordinator.pid)]
        command += [it for it in options.rest if it.startswith("--")]
        for machine in bed.machines.values():
            machine.cap(None, None)
        subprocess.check_call([*command, "load"])
        for machine in bed.machines.values():
            machine.cap()
        steps = [it for it in options.rest if not it.startswith("--")]
        failures = subprocess.call([*command, *steps])
        for number, fault in enumerate(options.fault):
            step = f"peak_hour_with_faults={options.fault_seconds}"
            written = options.out.stat().st_size
            with subprocess.Popen([*command, step]) as traffic:
                wait_until(functools.partial(_has_grown, options.out, written), "the step to begin")
                time.sleep(options.fault_seconds / 3)
                with _struck(bed, bed.workers[number], fault):
                    failures += traffic.wait()
    return min(failures, 1)


if __name__ == "__main__":
    sys.exit(main())
