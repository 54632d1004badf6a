"""Decides which fault strikes which node, and when.

Faults overlap, but never on one node, and one worker is always spared. A worker counts as struck
until the coordinator calls it active again, so no query ever has the excuse of an empty cluster.
"""

import contextlib
import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor

import psycopg

from harness.cluster import Cluster, Node, wait_until
from tests.checker import history
from tests.checker.clients import Clients
from tests.checker.faults import KINDS, Blow, Kind
from tests.checker.record import Fault, Record

_AIMS = ("pivot", "stream", "random")
_AIMING_SECONDS = 3
_SHORTEST_SECONDS = 1


class Nemesis:
    KINDS = KINDS

    def __init__(self, cluster: Cluster, record: Record, clients: Clients, longest_seconds: float):
        self._cluster, self._record, self._clients = cluster, record, clients
        self._longest_seconds = longest_seconds
        self._struck: set[str] = set()
        #: Whom it asks about pivots.
        self._witness = cluster
        self._newest_query_id = 0

    def rage(
        self, seed: int | str, kinds: list[str], count: int, due: Callable[[int], bool]
    ) -> None:
        """Inflicts `count` faults, each once it is `due`, and returns when all have ended."""
        blows: list[Future] = []
        with ThreadPoolExecutor(len(self._cluster.nodes)) as threads:
            for number, name in zip(range(count), self._deal(seed, kinds), strict=False):
                while not due(number) and not self._clients.stop.wait(0.05):
                    self.revive_the_dead()
                if self._clients.stop.is_set():
                    break
                rng = random.Random(f"{seed} fault {number}")
                blow = self._prepare(self.KINDS[name], rng)
                fault = Fault(name, [node.name for node in blow.nodes], rng.choice(_AIMS))
                self._aim(fault, rng)
                blows.append(threads.submit(self._strike, fault, blow))
        for blow in blows:
            blow.result()

    def revive_the_dead(self) -> None:
        for node in self._cluster.nodes:
            if node.name not in self._struck and not node.alive:
                self._record.incidents.append(f"{node.name} died unprovoked by {time.time():.1f}")
                self._cluster.restart(node)

    def _deal(self, seed: int | str, kinds: list[str]) -> Iterator[str]:
        """Each kind once, so that a short run has them all, and then by weight."""
        rng = random.Random(f"{seed} kinds")
        yield from rng.sample(kinds, len(kinds))
        while kinds:
            yield from rng.choices(kinds, [self.KINDS[name].weight for name in kinds])

    def _prepare(self, kind: Kind, rng: random.Random) -> Blow:
        """Waits until the fault can have its victims."""
        shortest = max(_SHORTEST_SECONDS, self._longest_seconds * kind.least)
        longest = max(_SHORTEST_SECONDS, self._longest_seconds * kind.length)
        seconds = shortest * (longest / shortest) ** rng.random()
        order = rng.sample(self._cluster.workers, len(self._cluster.workers))

        def victims() -> list[Node]:
            self.revive_the_dead()
            return self._victims(kind, [node for node in order if node.name not in self._struck])

        nodes = wait_until(victims, "a node to recover", 3 * history.PATIENCE_SECONDS)
        self._struck.update(node.name for node in nodes)
        return Blow(self._cluster, nodes, seconds, random.Random(rng.random()))

    def _victims(self, kind: Kind, free: list[Node]) -> list[Node]:
        """`free` has the workers that are well, in a random order."""
        if not kind.workers:
            return [node for node in self._cluster.coordinators if node.name not in self._struck]
        return free[: kind.workers] if len(free) > kind.workers else []

    def _aim(self, fault: Fault, rng: random.Random) -> None:
        if fault.aim == "stream":
            streaming = self._streaming(fault)
            streaming.clear()
            streaming.wait(_AIMING_SECONDS)
        elif fault.aim == "pivot":
            with contextlib.suppress(TimeoutError, psycopg.OperationalError):
                self._sees_new_pivot(fault)
                wait_until(lambda: self._sees_new_pivot(fault), "a pivot", _AIMING_SECONDS)
        else:
            time.sleep(rng.random() / 2)

    def _streaming(self, fault: Fault) -> threading.Event:
        return self._clients.streaming

    def _sees_new_pivot(self, fault: Fault) -> bool:
        seen = set(history.pivots(self._witness, f"query_id >= {self._newest_query_id}"))
        new = seen - self._record.pivots_seen
        self._record.pivots_seen |= new
        self._newest_query_id = max([self._newest_query_id, *(id for id, _ in new)])
        return bool(new)

    def _strike(self, fault: Fault, blow: Blow) -> None:
        self._record.faults.append(fault)
        try:
            note_memory(self._record, self._cluster)
            fault.began_at = time.time()
            try:
                self.KINDS[fault.kind].inflict(blow)
            finally:
                fault.ended_at, fault.detail = time.time(), blow.detail
            wait_until(lambda: self._recovered(blow.nodes), "recovery", history.PATIENCE_SECONDS)
        except (TimeoutError, ProcessLookupError) as trouble:
            self._record.incidents.append(f"after {fault}: {trouble}")
        finally:
            self._struck.difference_update(fault.nodes)

    def _recovered(self, nodes: list[Node]) -> bool:
        time.sleep(0.1)
        if dead := [node.name for node in nodes if not node.alive]:
            raise ProcessLookupError(f"{dead} died")
        active = history.workers(self._cluster)
        return bool(active) and all(node.name in active for node in nodes if node.role == "worker")


def note_memory(record: Record, cluster: Cluster) -> None:
    """A peak is gone with its process, so it is read before each fault. So is a restart's trace."""
    for worker in cluster.workers:
        if (earlier := worker.peak_before_own_restart) is not None:
            record.restarted_pids.add(worker.pid)
            record.own_restarts = max(record.own_restarts, len(record.restarted_pids))
        # A process that has ended has no `VmHWM`.
        with contextlib.suppress(KeyError):
            peak = max(worker.peak_memory_bytes, earlier or 0)
            if peak > record.memory_peak_bytes.get(worker.name, 0):
                record.memory_peak_bytes[worker.name] = peak
                record.memory_peak_at[worker.name] = time.time()
