"""Clients of both kinds. Each dawdles after its first row, so that faults land in mid-stream."""

import contextlib
import itertools
import random
import re
import subprocess
import tempfile
import threading
import time

import psycopg

from harness import paths
from harness.cluster import Cluster
from tests.checker import history
from tests.checker.clients import ask
from tests.checker.record import Error, Query, Record
from tests.checker.several import Doors
from tests.checker.workload import JOINS

_DAWDLING_SECONDS = 0.2
_TRIES_WHOEVER_IS_FIRST = 0.1


def uses_shell(query: Query) -> bool:
    return int(query.tag.removeprefix("query-")) % 3 != 2


class Clients:
    """Each thread that calls `work` is one client."""

    def __init__(self, cluster: Cluster, record: Record, seed: int):
        self.doors = Doors.of(cluster)
        self.stop = threading.Event()
        self._record, self._seed = record, seed
        self._flight = {node.name: node.doors["flight"] for node in cluster.coordinators}
        self._numbers = itertools.count()
        self._known = {row: row for answer in record.answers.values() for row in answer.rows}
        self._known_lines = {_csv(row): row for row in self._known}

    def work(self) -> None:
        while not self.stop.is_set():
            query, order = JOINS.draw(self._seed, next(self._numbers)), self.doors.ranked()
            if uses_shell(query):
                if random.random() < _TRIES_WHOEVER_IS_FIRST:
                    random.shuffle(order)
                self._ask_by_shell(query, order)
            else:
                query.coordinator = order[0]
                ask(self.doors[order[0]], query, lambda: time.sleep(_DAWDLING_SECONDS), self._known)
            with contextlib.suppress(psycopg.OperationalError):
                query.entries_at_end = history.entries(self.doors, query.tag)[query.tag]
            self._record.queries.append(query)

    def _ask_by_shell(self, query: Query, order: list[str]) -> None:
        script = f"SET application_name = '{query.tag}'; {query.preamble}; {query.sql}"
        servers = ",".join(self._flight[name] for name in order)
        command = [paths.PROGRAM, "sql", "--server", servers, "--format", "csv", "-c", script]
        query.coordinator, query.sent_at = order[0], time.time()
        with (
            tempfile.TemporaryFile("w+") as complaints,
            subprocess.Popen(
                command, stdout=subprocess.PIPE, stderr=complaints, text=True
            ) as shell,
        ):
            timer = threading.Timer(history.PATIENCE_SECONDS, shell.kill)
            timer.start()
            self._read_lines(query, shell.stdout)
            status = shell.wait()
            timer.cancel()
            query.ended_at = time.time()
            if status != 0:
                complaints.seek(0)
                said = " ".join(complaints.read().split())
                states = re.findall(r"ERROR (\w{5}):", said) or [None]
                query.error, query.hung = Error(states[-1], said), status < 0

    def _read_lines(self, query: Query, lines) -> None:
        """Any line but the header is a row, and one that no answer has is kept as it came."""
        next(lines, None)
        for line in lines:
            if not query.rows:
                query.first_row_at = time.time()
                self.doors.busy[query.coordinator].set()
                time.sleep(_DAWDLING_SECONDS)
            query.rows.append(self._known_lines.get(line) or (line,))
            query.last_row_at = time.time()


def _csv(row: tuple) -> str:
    return ",".join("" if value is None else str(value) for value in row) + "\n"
