"""What stands beside a hostile workload: a well-behaved client, and a watch on the workers' memory.

with Bystander(cluster) as bystander:
    ...  # do your worst
print(bystander.summary())
bystander.check()
"""

import contextlib
import itertools
import os
import threading
import time
import uuid
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

import psycopg

from harness.cluster import Cluster, Node, parent_of, wait_until

MIB = 1 << 20
_PAGE_BYTES = os.sysconf("SC_PAGE_SIZE")
_ROWS = 20_000
_SUM = _ROWS * (_ROWS + 1) // 2


class _Repeating:
    """Calls `_step` on a thread of its own, for the length of a `with` block."""

    pause_seconds = 0.01

    def __enter__(self):
        self._done = threading.Event()
        self._crash: BaseException | None = None
        self._thread = threading.Thread(target=self._repeat)
        self._thread.start()
        return self

    def __exit__(self, *_) -> None:
        self._done.set()
        self._thread.join()
        if self._crash:
            raise self._crash

    def _repeat(self) -> None:
        try:
            while not self._done.wait(self.pause_seconds):
                self._step()
            self._step()
        except BaseException as crash:
            self._crash = crash

    def _step(self) -> None:
        raise NotImplementedError


class _Families:
    """Who descends from whom. Not every kernel lists a process's children, so all are asked."""

    def __init__(self) -> None:
        self._parents: dict[int, int] = {}

    def refresh(self) -> None:
        known, self._parents = self._parents, {}
        for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
            with contextlib.suppress(OSError):
                self._parents[pid] = known[pid] if pid in known else parent_of(pid)

    def of(self, pid: int) -> Iterator[int]:
        yield pid
        for child in [child for child, parent in self._parents.items() if parent == pid]:
            yield from self.of(child)


def _resident_bytes(pid: int, with_shared: bool) -> int:
    """A process that has ended has none."""
    try:
        _, resident, shared, *_ = map(int, Path(f"/proc/{pid}/statm").read_text().split())
    except OSError:
        return 0
    return (resident - (0 if with_shared else shared)) * _PAGE_BYTES


class MemoryWatch(_Repeating):
    """The most that each node has had resident, with its descendants and across its restarts.

    A descendant runs the same program, so the pages of its code are not counted again.
    It keeps the kernel's high-water mark, which misses nothing but the moments before a restart.
    """

    def __init__(self, nodes: list[Node]):
        self._nodes, self._families = nodes, _Families()
        self.peaks = {node.name: 0 for node in nodes}

    def _step(self) -> None:
        self._families.refresh()
        for node in self._nodes:
            # A process that is ending or restarting has no counts.
            with contextlib.suppress(OSError, KeyError):
                family = self._families.of(node.pid)
                resident = sum(_resident_bytes(pid, pid == node.pid) for pid in family)
                self.peaks[node.name] = max(self.peaks[node.name], resident, node.peak_memory_bytes)


@dataclass
class _Statement:
    sql: str
    is_right: Callable[[list[tuple]], bool]


class Bystander(_Repeating):
    """Reads, shuffles, streams unrepeatable rows and writes, and knows every answer beforehand."""

    pause_seconds = 0.02

    def __init__(self, cluster: Cluster, longest_wait_seconds: float = 3):
        self.cluster = cluster
        self.memory = MemoryWatch(cluster.workers)
        self.statements = 0
        self.longest_wait = (0.0, "")
        self.errors: list[str] = []
        self._allowed_wait = longest_wait_seconds
        self._table = f"bystander_{uuid.uuid4().hex[:8]}"
        self._inserted = 0

    def __enter__(self) -> "Bystander":
        self._connect()
        listed = self._connection.execute("SELECT name, memory_budget_bytes FROM system.workers")
        self.budgets = dict(listed.fetchall())
        series = f"SELECT v, v % 100 AS k FROM generate_series(1, {_ROWS}) g(v)"
        self._connection.execute(f"CREATE TABLE {self._table} AS {series}")
        self._connection.execute(f"CREATE TABLE {self._table}_log (v bigint, r float8)")
        self._script = itertools.cycle(self._statements())
        self.memory.__enter__()
        return super().__enter__()

    def __exit__(self, *error) -> None:
        with contextlib.closing(self._connection), contextlib.ExitStack() as stack:
            stack.callback(self.memory.__exit__)
            super().__exit__(*error)

    def _connect(self) -> None:
        self._connection = self.cluster.connect(application_name="bystander", connect_timeout=10)
        self._connection.execute("SET statement_timeout = '60s'")

    def _statements(self) -> list[_Statement]:
        table = self._table
        drawn = f"SELECT v, random() AS r FROM {table} LIMIT 500"
        return [
            _Statement(f"SELECT k FROM {table} WHERE v = 1234", lambda rows: rows == [(34,)]),
            _Statement(
                f"SELECT count(*), sum(a.v) FROM {table} a JOIN {table} b USING (v)",
                lambda rows: rows == [(_ROWS, _SUM)],
            ),
            _Statement(
                f"SELECT k, count(*) FROM {table} GROUP BY k ORDER BY k",
                lambda rows: rows == [(k, _ROWS // 100) for k in range(100)],
            ),
            _Statement(
                f"SELECT v, k FROM ({drawn}) d JOIN {table} USING (v) ORDER BY r",
                lambda rows: len(set(rows)) == 500 and all(v % 100 == k for v, k in rows),
            ),
            _Statement(f"INSERT INTO {table}_log {drawn}", self._count_insert),
            _Statement(
                f"SELECT count(*) FROM {table}_log", lambda rows: rows == [(self._inserted,)]
            ),
        ]

    def _count_insert(self, _: list[tuple]) -> bool:
        self._inserted += 500
        return True

    def _step(self) -> None:
        statement, started = next(self._script), time.monotonic()
        try:
            if self._connection.closed:
                self._connect()
            cursor = self._connection.execute(statement.sql)
            rows = cursor.fetchall() if cursor.description else []
            if not statement.is_right(rows):
                self.errors.append(f"{statement.sql}: a wrong answer, {rows[:3]}")
        except psycopg.Error as error:
            self.errors.append(f"{statement.sql}: {error.sqlstate} {error}")
        self.statements += 1
        self.longest_wait = max(self.longest_wait, (time.monotonic() - started, statement.sql))

    def summary(self) -> str:
        peaks = ", ".join(f"{peak / MIB:.0f}" for peak in self.memory.peaks.values())
        return (
            f"the bystander ran {self.statements} statements, with {len(self.errors)} errors and a "
            f"longest wait of {self.longest_wait[0]:.2f} s; the workers peaked at {peaks} MiB"
        )

    def complaints(self) -> list[str]:
        """Every promise that was broken. Ask once the block has ended."""
        found = list(self.errors)
        seconds, sql = self.longest_wait
        if seconds > self._allowed_wait:
            found.append(f"{sql}: waited {seconds:.1f} s")
        for name, peak in self.memory.peaks.items():
            if peak > self.budgets[name]:
                found.append(f"{name} reached {peak / MIB:.0f} MiB")
        found += [f"{node.name} is down" for node in self.cluster.nodes if not node.alive]
        restarts, for_wear = self.cluster.own_restarts()
        if restarts > for_wear:
            found.append(f"workers crashed {restarts - for_wear} times, and restarted themselves")
        try:
            everyone = len(self.cluster.workers)
            wait_until(lambda: self.cluster.active_workers() == everyone, "every worker", 10)
        except TimeoutError as error:
            found.append(str(error))
        return found

    def check(self) -> None:
        complaints = self.complaints()
        assert not complaints, "\n".join(complaints[:20])
