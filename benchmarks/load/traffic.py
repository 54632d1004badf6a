"""Sends queries to a cluster, in a closed or an open loop, and records what became of each.

Nothing here knows where the cluster runs. A result stays in libpq's buffer until the traffic is
over, so that decoding and checking rows never delays an arrival.
"""

import itertools
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from random import Random

import psycopg

from benchmarks.load.mix import Query

_TIME_LIMIT_SECONDS = 120
_MOST_AT_ONCE = 4000


@dataclass
class Outcome:
    """Times are in seconds since the traffic began."""

    query: Query
    planned: float
    sent: float
    ended: float
    #: The answer, until it has been checked.
    cursor: psycopg.Cursor | None = None
    #: A SQLSTATE and its message, or why the answer was wrong.
    error: str | None = None

    @property
    def seconds(self) -> float:
        return self.ended - self.planned


class Traffic:
    """Each user has a pool of connections, which grows when all of them are busy."""

    def __init__(
        self,
        connect: Callable[..., psycopg.Connection],
        limit_seconds: float = _TIME_LIMIT_SECONDS,
        on_end: Callable[[Outcome], None] = lambda _: None,
    ):
        self._connect, self._limit_seconds, self._on_end = connect, limit_seconds, on_end
        self._idle: dict[str, list[psycopg.Connection]] = defaultdict(list)
        self._began = 0.0

    def __enter__(self) -> "Traffic":
        return self

    def __exit__(self, *_) -> None:
        for connection in itertools.chain(*self._idle.values()):
            connection.close()

    def connect_all(self, users: Iterable[str]) -> None:
        for user in users:
            self._idle[user].append(self._take(user))

    def closed_loop(self, queries: list[Query], clients: int) -> list[Outcome]:
        """Each client sends its next query as soon as its last has ended."""
        self._began = time.perf_counter()
        with ThreadPoolExecutor(clients) as pool:
            return list(pool.map(lambda query: self._send(query, self._now()), queries))

    def for_a_time(self, queries: Iterator[Query], clients: int, seconds: float) -> list[Outcome]:
        """A closed loop that sends nothing more after `seconds`, and waits for what it has sent."""
        self._began, turn = time.perf_counter(), threading.Lock()

        def client(_) -> Iterator[Outcome]:
            while self._now() < seconds:
                with turn:
                    query = next(queries)
                yield self._send(query, self._now())

        with ThreadPoolExecutor(clients) as pool:
            return list(itertools.chain(*pool.map(list, map(client, range(clients)))))

    def open_loop(self, arrivals: Iterable[tuple[float, Query]]) -> list[Outcome]:
        self._began, sent = time.perf_counter(), []
        with ThreadPoolExecutor(_MOST_AT_ONCE) as pool:
            for planned, query in arrivals:
                time.sleep(max(0, planned - self._now()))
                sent.append(pool.submit(self._send, query, planned))
        return [future.result() for future in sent]

    def _send(self, query: Query, planned: float) -> Outcome:
        sent, connection, cursor, error = self._now(), None, None, None
        try:
            connection = self._take(query.user)
            cursor = connection.execute(query.sql)
        except psycopg.Error as failure:
            error = f"{failure.sqlstate} {failure}"
        outcome = Outcome(query, planned, sent, self._now(), cursor, error)
        if connection is not None and not connection.closed:
            self._idle[query.user].append(connection)
        self._on_end(outcome)
        return outcome

    def _take(self, user: str) -> psycopg.Connection:
        try:
            return self._idle[user].pop()
        except IndexError:
            connection = self._connect(user=user, prepare_threshold=None)
            connection.execute(f"SET statement_timeout = {round(self._limit_seconds * 1000)}")
            return connection

    def _now(self) -> float:
        return time.perf_counter() - self._began


def poisson(queries: list[Query], per_second: float, rng: Random) -> list[tuple[float, Query]]:
    """Independent arrivals, over exactly the time that this rate gives so many queries."""
    times = sorted(rng.uniform(0, len(queries) / per_second) for _ in queries)
    return list(zip(times, queries, strict=True))
