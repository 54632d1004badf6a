"""Clients that append to two shared tables, each make and drop one of their own, and read all."""

import itertools
import random
import threading
import time

import psycopg

from harness.cluster import wait_until
from tests.checker import history
from tests.checker.clients import ask, attempt
from tests.checker.record import Query
from tests.checker.several import Doors
from tests.checker.writes.record import Digest, Read, Record, Write

LEDGERS = ("ledger_a", "ledger_b")

_NUMBERS = 100_000
_SIZES = [1, 1, 1, 30, 30, 1_000, 1_000, 30_000]
_LIES = {"true": _NUMBERS, "small": _NUMBERS // 1000, "large": _NUMBERS * 1000}
#: Each gives every `a.n` once. The second can join differently twice.
_JOINS = [
    "{a} a JOIN {b} b ON a.n = b.shuffled",
    f"(SELECT n, 1 + CAST(floor(random() * {_NUMBERS}) AS bigint) AS dice FROM {{a}}) a "
    "JOIN {b} b ON a.dice = b.n",
]
_CASES = {"insert": 9, "own": 3, "read_ledgers": 5, "read_own": 3}


def create_tables(doors: Doors, clients: int, keys: str = "") -> None:
    """Only SQL is used, so the cluster may be anywhere."""
    with doors.connect() as connection:
        for lie, rows in _LIES.items():
            connection.execute(
                f"CREATE OR REPLACE TABLE numbers_{lie} AS SELECT value AS n, "
                f"1 + value * 7919 % {_NUMBERS} AS shuffled "
                f"FROM generate_series(1::int8, {_NUMBERS})"
            )
            connection.execute(f"ALTER TABLE numbers_{lie} SET (row_count = {rows})")
        for table in LEDGERS:
            connection.execute(f"CREATE OR REPLACE TABLE {table} (batch BIGINT, n BIGINT{keys})")
        for client in range(clients):
            connection.execute(f"DROP TABLE IF EXISTS own_{client}")


class Clients:
    """Each thread that calls `work` is one client."""

    #: Further columns of the shared tables.
    KEYS = ""

    def __init__(self, doors: Doors, record: Record, seed: int):
        self.doors, self.stop = doors, threading.Event()
        self._record, self._seed = record, seed
        self._numbers, self._own_tables = itertools.count(), []
        self._owners = itertools.count()
        self._known: dict[tuple, tuple] = {}

    def work(self) -> None:
        own, is_absent = f"own_{next(self._owners)}", False
        self._own_tables.append(own)
        while not self.stop.is_set():
            number = next(self._numbers)
            rng = random.Random(f"{self._seed} statement {number}")
            (case,) = rng.choices(list(_CASES), list(_CASES.values()))
            if case == "insert":
                self._write(_draw_write(number, rng, case, rng.choice(LEDGERS)))
            elif case == "own":
                case = "create" if is_absent else rng.choice(["replace", "drop"])
                write = self._write(_draw_write(number, rng, case, own))
                is_absent = case == "drop" and write.confirmed
            elif case == "read_own":
                self._read(number, (rng.choice(self._own_tables),) * 2, draw_settings(rng))
            else:
                self._read(number, (*LEDGERS, rng.choice(LEDGERS)), draw_settings(rng))

    def read_everything(self) -> list[Read]:
        """At each coordinator."""
        return [
            self._read(next(self._numbers), tables, {"adaptive": "on"}, coordinator)
            for coordinator in self.doors
            for tables in [LEDGERS, *((table,) for table in self._own_tables)]
        ]

    def _write(self, write: Write) -> Write:
        def send(connection: psycopg.Connection) -> None:
            self.doors.busy[write.coordinator].set()
            connection.execute(write.sql)

        attempt(self._door_for(write), write, send)
        self._record.queries.append(write)
        return write

    def _read(self, number: int, tables: tuple, settings: dict, at: str | None = None) -> Read:
        read = make_read(number, tables, settings)
        read.coordinator = at
        ask(self._door_for(read), read, lambda: None, self._known)
        self._known.update(zip(read.rows, read.rows, strict=True))
        self._record.queries.append(read)
        return read

    def _door_for(self, query: Query):
        def reachable() -> str | None:
            name = query.coordinator or self.doors.ranked()[0]
            try:
                with history.connect(self.doors[name]):
                    return name
            except psycopg.OperationalError:
                time.sleep(0.1)
                return None

        query.coordinator = wait_until(reachable, "a coordinator", history.PATIENCE_SECONDS)
        return self.doors[query.coordinator]


def make_read(number: int, tables: tuple[str, ...], settings: dict) -> Read:
    scans = [
        f"SELECT {place}, batch, count(*), CAST(sum(n) AS bigint), CAST(sum(n * n) AS bigint) "
        f"FROM {table} GROUP BY batch"
        for place, table in enumerate(tables)
    ]
    return Read(f"query-{number}", "read", " UNION ALL ".join(scans), settings, tables=tables)


def draw_settings(rng: random.Random) -> dict:
    return {
        "file_statistics": rng.choice(["on", "off", "off"]),
        "join_strategy": rng.choice(["auto", "auto", "broadcast", "shuffle", "in_place"]),
        "pivot_chaos": rng.choice([0, 0, rng.randrange(1, 10**6)]),
    }


def _draw_write(number: int, rng: random.Random, case: str, table: str) -> Write:
    size, join = rng.choice(_SIZES), rng.choice(_JOINS)
    source = join.format(**{side: f"numbers_{rng.choice(list(_LIES))}" for side in "ab"})
    rows = f"SELECT CAST({number} AS bigint) AS batch, a.n FROM {source} WHERE a.n <= {size}"
    is_literal = case == "insert" and size == 1
    sql = {
        "insert": f"INSERT INTO {table} " + (f"VALUES ({number}, 1)" if is_literal else rows),
        "create": f"CREATE TABLE {table} AS {rows}",
        "replace": f"CREATE OR REPLACE TABLE {table} AS {rows}",
        "drop": f"DROP TABLE IF EXISTS {table}",
    }[case]
    adds = None if case == "drop" else Digest.of_whole(number, size)
    settings = draw_settings(rng)
    return Write(f"query-{number}", case, sql, settings, "random" in sql, table=table, adds=adds)
