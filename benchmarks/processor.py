"""The cores that a benchmark runs on, and the processor time that its engines use. Linux only."""

import contextlib
import os
import sys
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

from harness.cluster import parent_of


@contextlib.contextmanager
def pinned(cores: int) -> Iterator[None]:
    """Holds this thread, and every process that it starts, to the first few of its cores."""
    allowed = os.sched_getaffinity(0)
    if len(allowed) < cores:
        print(f"warning: {cores} threads will share {len(allowed)} cores", file=sys.stderr)
    os.sched_setaffinity(0, sorted(allowed)[:cores])
    try:
        yield
    finally:
        os.sched_setaffinity(0, allowed)


class ProcessorTime:
    """What some processes and their children use from now on, in the kernel too."""

    def __init__(self, pids: Iterable[int]):
        self._roots = set(pids)
        self._before = self._read()

    def seconds(self) -> float:
        return sum(used - self._before.get(pid, 0) for pid, used in self._read().items())

    def _read(self) -> dict[int, float]:
        used = {}
        for process in Path("/proc").glob("[0-9]*"):
            pid = int(process.name)
            with contextlib.suppress(OSError):
                if pid in self._roots or parent_of(pid) in self._roots:
                    used[pid] = time.clock_gettime(_processor_clock(pid))
        return used


def _processor_clock(pid: int) -> int:
    """As `clock_getcpuclockid`, which Python lacks. `/proc` counts only in steps of 10 ms."""
    return ~pid << 3 | 2
