"""What changes when there are several coordinators: clients choose one, and so does the nemesis.

One coordinator is always spared, unless it is the only one.
"""

import collections
import random
import threading
import time
from collections.abc import Iterator

import psycopg

from harness.cluster import Cluster, Node, RemoteCluster
from tests.checker import history
from tests.checker.faults import Kind
from tests.checker.judge import died_with_coordinator
from tests.checker.nemesis import Nemesis
from tests.checker.record import Fault, Query, Record

#: The name under which the catalog's server is struck.
DATABASE = "database"

_DATABASE_DOWN = ("57P03", "08007")
_FENCED = ("55006", "40001")
#: A coordinator keeps its queries through 10 s of silence, counted from its last renewal.
_PAUSE_THAT_FENCES_SECONDS = 8
#: TCP doubles its waits, so a cut can be felt for twice as long as it lasts.
_CUT_THAT_FENCES_SECONDS = 4
_SETTLING_SECONDS = 60


class _Database:
    """Stands among a fault's nodes."""

    name, role, alive = DATABASE, DATABASE, True


class Doors:
    """The coordinators' PostgreSQL ports, by name. As a cluster, it is any that is well."""

    def __init__(self, servers: dict[str, RemoteCluster]):
        self._servers = servers
        #: The nodes that the nemesis has in hand.
        self.struck: set[str] = set()
        #: Each is set when a client of that coordinator is in the middle of a statement.
        self.busy = collections.defaultdict(threading.Event)

    @classmethod
    def of(cls, cluster: Cluster) -> "Doors":
        return cls({node.name: RemoteCluster(node.doors["sql"]) for node in cluster.coordinators})

    def __getitem__(self, name: str) -> RemoteCluster:
        return self._servers[name]

    def __iter__(self) -> Iterator[str]:
        return iter(self._servers)

    def ranked(self) -> list[str]:
        """In a random order, but those that are well come first."""
        return sorted(random.sample(list(self), len(self._servers)), key=self.struck.__contains__)

    def connect(self, **options) -> psycopg.Connection:
        return self[self.ranked()[0]].connect(**options)


class NemesisOfSeveral(Nemesis):
    """Its clients have `doors`. It aims at the queries of the very coordinator that it strikes."""

    def __init__(self, cluster: Cluster, record: Record, clients, longest_seconds: float):
        super().__init__(cluster, record, clients, longest_seconds)
        self._witness = self._doors = clients.doors
        self._struck = self._doors.struck

    def _victims(self, kind: Kind, free: list[Node]) -> list[Node]:
        if kind.database:
            return [] if DATABASE in self._struck else [_Database()]
        if kind.workers:
            return super()._victims(kind, free)
        well = super()._victims(kind, free)
        spared = min(1, len(self._cluster.coordinators) - 1)
        return [random.choice(well)] if len(well) > spared else []

    def _prepare(self, kind: Kind, rng: random.Random):
        blow = super()._prepare(kind, rng)
        # Clients shun the struck, and must go on using this one until the blow falls.
        self._struck.difference_update(node.name for node in blow.nodes)
        return blow

    def _aim(self, fault: Fault, rng: random.Random) -> None:
        super()._aim(fault, rng)
        self._struck.update(fault.nodes)

    def _target(self, fault: Fault) -> str:
        return fault.nodes[0] if fault.nodes[0] in self._doors else self._doors.ranked()[0]

    def _streaming(self, fault: Fault) -> threading.Event:
        return self._doors.busy[self._target(fault)]

    def _sees_new_pivot(self, fault: Fault) -> bool:
        running = (
            "query_id IN (SELECT query_id FROM system.queries "
            f"WHERE state = 'running' AND coordinator = '{self._target(fault)}')"
        )
        new = set(history.pivots(self._doors, running)) - self._record.pivots_seen
        self._record.pivots_seen |= new
        return bool(new)

    def _recovered(self, nodes: list[Node]) -> bool:
        """Whether they live, and know and are known by all the nodes that are well."""
        time.sleep(0.1)
        if dead := [node.name for node in nodes if not node.alive]:
            raise ProcessLookupError(f"{dead} died")
        own = {node.name for node in nodes}
        workers = {node.name for node in self._cluster.workers}
        asked = [name for name in self._doors if name in own or name not in self._struck]
        for name in asked:
            active = set(history.workers(self._doors[name]))
            if not active or not active >= (own & workers or workers - self._struck):
                return False
        return bool(asked)


def lost_its_coordinator(query: Query, record: Record) -> bool:
    """Whether a PostgreSQL client got an error that the docs allow for what befell its server."""
    if query.error is None:
        return False
    state = query.error.sqlstate
    for fault in record.faults_during(query):
        if query.coordinator in fault.nodes:
            if fault.kind.startswith("pause") and fault.seconds >= _PAUSE_THAT_FENCES_SECONDS:
                allowed = _FENCED
            elif fault.kind.startswith("cut") and fault.seconds >= _CUT_THAT_FENCES_SECONDS:
                allowed = _FENCED + _DATABASE_DOWN
            else:
                allowed = ()
            if state in allowed:
                return True
    return died_with_coordinator(query, record) or met_no_database(query, record)


def met_no_database(query: Query, record: Record) -> bool:
    down = any(DATABASE in fault.nodes for fault in record.faults_during(query))
    # A refused login has its message, but libpq drops its SQLSTATE.
    state, message = query.error
    at_login = message.startswith("connection failed") and "FATAL: the catalog database" in message
    at_login = at_login and "is unavailable" in message
    return down and (state in _DATABASE_DOWN or at_login)


def await_every_end(cluster: Cluster) -> None:
    """A query that lost its client or its coordinator may take a while to be given up."""
    unfinished = "SELECT 1 FROM system.queries WHERE finished_at IS NULL"
    deadline = time.monotonic() + _SETTLING_SECONDS
    while history.select(cluster, unfinished) and time.monotonic() < deadline:
        time.sleep(0.2)
