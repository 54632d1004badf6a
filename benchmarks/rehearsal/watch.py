"""Watches a coordinator while something runs on it."""

import contextlib
import math
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass

from benchmarks.rehearsal.clusters import Stage

_SECONDS_BETWEEN_LOOKS = 0.05


@dataclass
class Watched:
    seconds: float = 0
    events: int = 0
    #: The bound of the histogram's bucket, in processor time.
    longest_step: float = 0
    steps_over_20_ms: int = 0
    scheduling_seconds: float = 0
    coordinator_seconds: float = 0
    #: The most that the coordinator had, and by how much that was more than before.
    memory: int = 0
    memory_growth: int = 0

    def __str__(self) -> str:
        return (
            f"{self.seconds:.1f} s, {self.events:,} events, "
            f"scheduling {self.scheduling_seconds / self.seconds:.0%} of a thread, "
            f"coordinator {self.coordinator_seconds / self.seconds:.1f} cores, "
            f"steps up to {1000 * self.longest_step:g} ms ({self.steps_over_20_ms} over 20), "
            f"{self.memory >> 20} MiB (+{self.memory_growth >> 20})"
        )


@contextlib.contextmanager
def watching(stage: Stage) -> Iterator[Watched]:
    """What it yields is filled in when the block ends."""
    seen, done, resident = Watched(), threading.Event(), [stage.resident_bytes()]

    def look() -> None:
        while not done.wait(_SECONDS_BETWEEN_LOOKS):
            resident.append(stage.resident_bytes())

    before, spent = stage.scheduler_metrics(), stage.coordinator.processor_seconds
    looking, began = threading.Thread(target=look), time.monotonic()
    looking.start()
    try:
        yield seen
    finally:
        done.set()
        looking.join()
    seen.seconds = time.monotonic() - began
    seen.coordinator_seconds = stage.coordinator.processor_seconds - spent
    new = {key: value - before[key] for key, value in stage.scheduler_metrics().items()}
    seen.events, seen.scheduling_seconds = int(new.pop("events")), new.pop("sum")
    steps = new.pop("count")
    seen.longest_step = min((float(it) for it in new if new[it] == steps), default=math.inf)
    seen.steps_over_20_ms = int(steps - new["0.02"])
    seen.memory, seen.memory_growth = max(resident), max(resident) - resident[0]
