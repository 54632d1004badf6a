"""The faults that a query is run under. Each lasts for a `with` block, and then undoes itself."""

import contextlib
import itertools
import random
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from benchmarks import links
from benchmarks.links import Fault
from harness import disks
from harness.cluster import Node, wait_until
from harness.testbed import Shape, TestBed

_PAUSE_SECONDS, _SECONDS_BETWEEN_PAUSES = 1.5, 10
_RESTARTING_SECONDS = 300
#: Of a calm run's time.
_ROLLING_BEGINS, _ZONE_IS_LOST = 0.3, 0.5

#: Acts while a query runs. The event is set when the query has ended.
Script = Callable[[TestBed, random.Random, threading.Event], None]


@dataclass(frozen=True)
class Scene:
    fault: Fault
    #: The most time that it should take, over that of a calm run.
    aim: float | None


def scenes(shape: Shape, calm_seconds: float) -> dict[str, Scene]:
    """The time of a calm run places the faults that strike in mid-query."""

    def without(lost: int) -> float | None:
        return 1.15 * shape.workers / (shape.workers - lost) if lost < shape.workers else None

    def of_links(name: str) -> Scene:
        return Scene(*links.FAULTS[name][1:])

    zone = _from(_ZONE_IS_LOST * calm_seconds, links.lost_zone)
    return {
        "calm": Scene(lambda bed, rng: contextlib.nullcontext(), None),
        "pauses": Scene(_pauses(min(calm_seconds, _SECONDS_BETWEEN_PAUSES)), 1.15),
        "slow-holder": of_links("server"),
        "loss50": Scene(_from(0.5 * calm_seconds, _lost_worker), without(1)),
        "loss90": Scene(_from(0.9 * calm_seconds, _lost_worker), without(1)),
        "rolling": Scene(_rolling_restart(_ROLLING_BEGINS * calm_seconds), without(1)),
        "zone": Scene(zone, without(shape.workers_a_zone)),
        "cut3": of_links("cut3"),
        "cut15": of_links("cut15"),
    }


def _meanwhile(script: Script) -> Fault:
    @contextlib.contextmanager
    def inflict(bed: TestBed, rng: random.Random) -> Iterator[None]:
        ended = threading.Event()
        with ThreadPoolExecutor(1) as pool:
            acting = pool.submit(script, bed, rng, ended)
            try:
                yield
            finally:
                ended.set()
            acting.result()

    return inflict


def _from(seconds: float, fault: Fault) -> Fault:
    def script(bed: TestBed, rng: random.Random, ended: threading.Event) -> None:
        if not ended.wait(seconds):
            with fault(bed, rng):
                ended.wait()

    return _meanwhile(script)


@contextlib.contextmanager
def _lost_worker(bed: TestBed, rng: random.Random) -> Iterator[None]:
    victim = rng.choice(bed.workers)
    victim.kill()
    yield
    bed.restart(victim)


def _pauses(first_within_seconds: float) -> Fault:
    def script(bed: TestBed, rng: random.Random, ended: threading.Event) -> None:
        wait = rng.uniform(0, first_within_seconds)
        for worker in itertools.cycle(rng.sample(bed.workers, len(bed.workers))):
            if ended.wait(wait):
                return
            worker.pause()
            ended.wait(_PAUSE_SECONDS)
            worker.resume()
            wait = _SECONDS_BETWEEN_PAUSES - _PAUSE_SECONDS

    return _meanwhile(script)


def _rolling_restart(after_seconds: float) -> Fault:
    def script(bed: TestBed, rng: random.Random, ended: threading.Event) -> None:
        ended.wait(after_seconds)
        for worker in rng.sample(bed.workers, len(bed.workers)):
            if not ended.is_set():
                _restart_gently(bed, worker)

    return _meanwhile(script)


def _restart_gently(bed: TestBed, worker: Node) -> None:
    """Waits for this worker alone, since one that was called slow is out of use for minutes."""

    def is_back() -> bool:
        return disks.worker_states(bed).get(worker.name) == "active"

    bed.drain(worker)
    wait_until(lambda: not worker.alive, f"{worker.name} to drain", _RESTARTING_SECONDS)
    bed.restart(worker)
    wait_until(is_back, f"{worker.name} to join", _RESTARTING_SECONDS)
