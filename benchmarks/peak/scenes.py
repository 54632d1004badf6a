"""The scenes of the peak hour, and the figure by which each is judged."""

import contextlib
import math
import multiprocessing
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from random import Random
from typing import NamedTuple

from benchmarks import faults
from benchmarks.load import summary
from benchmarks.load.mix import Query
from benchmarks.load.traffic import Outcome, Traffic, poisson
from benchmarks.load.yardstick import Yardstick
from harness.answers import Expected
from harness.cluster import Cluster

USERS = 600
HEAVY_JOIN = """
    SELECT s.service, c.event, count(*) AS scans, sum(s.price) AS price,
           sum(n.depot_id % s.lane_id) AS mixed, max(s.tracking_number) AS last
    FROM scans c
    JOIN scans n ON n.scan_id = c.scan_id + 1
    JOIN shipments s ON s.shipment_id = c.shipment_id
    GROUP BY 1, 2 ORDER BY 1, 2
"""

_USUAL_LOAD = 0.6
_FLOODERS = 10
_LOOKUPS = {"track_a_parcel", "explain_an_invoice", "quote_a_lane"}
_SECONDS_BEFORE_A_FAULT = 2


class Scene(NamedTuple):
    #: The p99 slowdown that it should stay within.
    goal: float
    #: For how long queries arrive.
    seconds: float
    heavy_joins: int = 0
    fault: Callable[..., contextlib.AbstractContextManager[None]] | None = None
    load: float = _USUAL_LOAD


SCENES = {
    "steady": Scene(1.5, 20),
    "heavy": Scene(2, 15, heavy_joins=2),
    "kill": Scene(2.5, 32, heavy_joins=2, fault=faults.killed),
    "pause": Scene(2.5, 32, heavy_joins=2, fault=faults.paused),
    "flood-2": Scene(3, 5, load=2),
    "flood-5": Scene(3, 4, load=5),
}


class Played(NamedTuple):
    #: Of the 600 users, and of those who flood.
    usual: list[Outcome]
    flood: list[Outcome]
    heavy_seconds: list[float]


class Stage(NamedTuple):
    cluster: Cluster
    queries: list[Query]
    yardstick: Yardstick
    heavy_answer: Expected
    capacity: float

    def play(self, scene: Scene, rng: Random) -> Played:
        arrivals = self._arrivals(_USUAL_LOAD, scene.seconds, rng)
        excess = [
            (at, query._replace(user=f"flooder_{rng.randrange(_FLOODERS)}"))
            for at, query in self._arrivals(scene.load - _USUAL_LOAD, scene.seconds, rng)
        ]
        with contextlib.ExitStack() as stack:
            traffic = stack.enter_context(Traffic(self.cluster.connect))
            traffic.connect_all(f"analyst_{number}" for number in range(1, USERS + 1))
            flood = stack.enter_context(self._flood(excess))
            heavy_seconds = stack.enter_context(self._heavy_joins(scene.heavy_joins))
            if scene.fault:
                worker = rng.choice(self.cluster.workers)
                stack.enter_context(scene.fault(self.cluster, worker, _SECONDS_BEFORE_A_FAULT))
            usual = traffic.open_loop(arrivals)
            self.yardstick.check(usual)
        return Played(usual, flood, heavy_seconds)

    def judged(self, scene: Scene, outcomes: list[Outcome]) -> list[Outcome]:
        """The queries that the scene's goal is about."""
        if scene.load > 1:
            return [it for it in outcomes if it.query.template in _LOOKUPS]
        since = _SECONDS_BEFORE_A_FAULT if scene.fault else 0
        longest = 1 if scene.heavy_joins else math.inf
        alone = self.yardstick.seconds_alone
        return [it for it in outcomes if it.planned >= since and alone[it.query.sql] < longest]

    def p99(self, outcomes: list[Outcome]) -> float:
        return summary.percentile(map(self.yardstick.slowdown, outcomes), 99)

    def _arrivals(self, load: float, seconds: float, rng: Random) -> list[tuple[float, Query]]:
        rate = load * self.capacity
        count = round(rate * seconds)
        deck = self.queries * math.ceil(count / len(self.queries))
        return poisson(rng.sample(deck, count), rate, rng)

    @contextlib.contextmanager
    def _heavy_joins(self, count: int) -> Iterator[list[float]]:
        """Yields the times of those that have ended. The last of each user is waited for."""
        over, seconds = threading.Event(), []

        def repeat(user: str) -> None:
            with self.cluster.connect(user=user, prepare_threshold=None) as connection:
                while not over.is_set():
                    began = time.perf_counter()
                    self.heavy_answer.check(connection.execute(HEAVY_JOIN).fetchall())
                    seconds.append(time.perf_counter() - began)

        with ThreadPoolExecutor(count + 1) as pool:
            users = [pool.submit(repeat, f"report_{number}") for number in range(count)]
            try:
                yield seconds
            finally:
                over.set()
        for user in users:
            user.result()

    @contextlib.contextmanager
    def _flood(self, arrivals: list[tuple[float, Query]]) -> Iterator[list[Outcome]]:
        """Another process sends it, so that its thousand threads delay no other user's client."""
        outcomes: list[Outcome] = []
        processes = multiprocessing.get_context("fork")
        receiving, sending = processes.Pipe(duplex=False)

        def send() -> None:
            with Traffic(self.cluster.connect) as traffic:
                sent = traffic.open_loop(arrivals)
                self.yardstick.check(sent)
            sending.send(sent)

        process = processes.Process(target=send, daemon=True)
        process.start()
        sending.close()
        yield outcomes
        outcomes += receiving.recv()
        process.join()
