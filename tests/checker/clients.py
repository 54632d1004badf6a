"""Clients that stream each answer and write down every row, also of a query that fails."""

import contextlib
import itertools
import threading
import time
from collections.abc import Callable

import psycopg

from harness.cluster import Cluster, wait_until
from tests.checker import history
from tests.checker.record import ROWS_PER_CHUNK, Error, Query, Record
from tests.checker.workload import Workload

_QUERIES_PER_NEW_TABLE = 10


class Clients:
    """Each thread that calls `work` is one client."""

    def __init__(self, cluster: Cluster, record: Record, seed: int, workload: Workload):
        #: Set whenever a client receives the first rows of an answer.
        self.streaming = threading.Event()
        self.stop = threading.Event()
        self._cluster, self._record, self._seed = cluster, record, seed
        self._workload, self._some_table = workload, workload.data().tables["depots"]
        self._numbers = itertools.count()
        # Equal rows share one object, so that a long run's record fits in memory.
        self._known = {row: row for answer in record.answers.values() for row in answer.rows}

    def work(self) -> None:
        while not self.stop.is_set():
            probed_at = wait_until(self._probe, "a coordinator", history.PATIENCE_SECONDS)
            number = next(self._numbers)
            if number % _QUERIES_PER_NEW_TABLE == 0:
                self._create_table(f"saved_{number}")
            query = self._workload.draw(self._seed, number)
            query.probed_at = probed_at
            self._ask(number, query)
            with contextlib.suppress(psycopg.OperationalError):
                query.entries_at_end = history.entries(self._cluster, query.tag)[query.tag]
            self._record.queries.append(query)

    def _ask(self, number: int, query: Query) -> None:
        ask(self._cluster, query, self.streaming.set, self._known)

    def _probe(self) -> float | None:
        began = time.time()
        return began if self._reachable() else None

    def _reachable(self) -> bool:
        with contextlib.suppress(psycopg.OperationalError), history.connect(self._cluster):
            return True
        return False

    def _create_table(self, name: str) -> None:
        sql = f"CREATE EXTERNAL TABLE {name} STORED AS PARQUET LOCATION '{self._some_table}/'"
        with contextlib.suppress(psycopg.OperationalError), history.connect(self._cluster) as line:
            line.execute(sql)
            self._record.tables_confirmed.add(name)


def ask(cluster: Cluster, query: Query, on_first_row: Callable[[], None], known: dict) -> None:
    """Sends a query on a PostgreSQL connection of its own. `known` has rows to share."""

    def read(connection: psycopg.Connection) -> None:
        for row in connection.cursor().stream(query.sql, size=ROWS_PER_CHUNK):
            if not query.rows:
                query.first_row_at = time.time()
                on_first_row()
            query.rows.append(known.get(row, row))

    attempt(cluster, query, read)


def attempt(cluster: Cluster, query: Query, send: Callable[[psycopg.Connection], object]) -> None:
    """Has `send` use a connection with the query's settings, and notes when and how it ended."""
    query.sent_at = time.time()
    try:
        with history.connect(cluster, application_name=query.tag) as connection:
            connection.execute(query.preamble)
            send(connection)
    except psycopg.Error as error:
        query.error = Error(error.sqlstate, " ".join(str(error).split()))
        query.hung = isinstance(error, history.Hung | psycopg.errors.ConnectionTimeout)
    query.ended_at = time.time()
