"""The catalog's database goes back under load, and all that clients were told stays true.

`-m long` runs the rest of a hundred tries of each test.
"""

import concurrent.futures
import contextlib
import itertools
import random
import sqlite3
import threading
import time
from collections import Counter
from collections.abc import Callable
from functools import partial

import psycopg
import pytest

from harness.cluster import Cluster, Node, wait_until
from harness.postgres import Postgres
from tests.bugs.test_histories import folder_of, with_flags
from tests.bugs.test_outcomes import IN_DOUBT, told
from tests.bugs.test_recovery import ACCEPT, NUMBERS, RECOVER, back_up, lose_catalog, started
from tests.bugs.test_upgrade import as_user

FAULTS = ["a standby that lags", "a second primary", "a file that goes back"]
SEEDS = [pytest.param(it, marks=[pytest.mark.long] * (it >= 3)) for it in range(100)]


class Clients:
    """A writer and a reader at each of two coordinators, and what they have been told."""

    SETUP = """CREATE USER root SUPERUSER PASSWORD 'root'; CREATE TABLE t (n INT);
        CREATE TABLE last0 (n INT); CREATE TABLE last1 (n INT)"""

    def __init__(self, cluster: Cluster):
        self.cluster, self.done = cluster, threading.Event()
        self.confirmed, self.refused = set(), set()

    def run(self, coordinator: Node, sql: str) -> list[tuple]:
        with self.cluster.connect(coordinator, user="root", password="root") as session:
            cursor = session.execute(sql)
            return cursor.fetchall() if cursor.description else []

    def jobs(self) -> list[Callable[[int, float], None]]:
        """What is done at each coordinator."""
        return [self.write, self.read]

    def numbers(self, coordinator: Node) -> list[int]:
        return [n for (n,) in self.run(coordinator, NUMBERS)]

    def write(self, at: int, pause: float) -> None:
        """Each transaction also makes a user and a file obsolete."""
        for n in itertools.count(2 + at, 2):
            if self.done.wait(pause):
                return
            sql = f"""INSERT INTO t VALUES ({n}); CREATE USER u{n}; DROP USER IF EXISTS u{n - 2};
                CREATE OR REPLACE TABLE last{at} AS SELECT {n} AS n"""
            if (state := told(self.run, self.cluster.coordinators[at], sql)) not in IN_DOUBT:
                (self.refused if state else self.confirmed).add(n)

    def read(self, at: int, pause: float) -> None:
        while not self.done.wait(pause):
            due = set(self.confirmed)
            with contextlib.suppress(psycopg.Error):
                assert due <= set(self.numbers(self.cluster.coordinators[at]))

    def await_a_commit(self) -> None:
        count = len(self.confirmed)
        wait_until(lambda: len(self.confirmed) > count, "a commit")

    def recover(self, coordinator: Node) -> str:
        """It may refuse, if the histories have parted, and its coordinator may be restarting."""

        def answer() -> str | None:
            state = told(self.run, coordinator, RECOVER) or "recovered"
            return None if state in ("no connection", "57P03") else state

        return wait_until(answer, "an answer to the recovery")

    def check(self, due: set[int]) -> None:
        rows = [n for (n,) in as_user(self.cluster, "root", NUMBERS)]
        assert due <= set(rows) and rows == sorted(set(rows) - self.refused)
        users = as_user(self.cluster, "root", "SELECT rolname FROM pg_roles WHERE rolname ~ '^u'")
        assert {name for (name,) in users} == {f"u{n}" for n in rows if n + 2 not in rows}
        for at in 0, 1:
            last = [(n,) for n in rows if n % 2 == at][-1:]
            assert as_user(self.cluster, "root", f"SELECT n FROM last{at}") == last


class RowClients(Clients):
    """Each statement adds its number to the log in one row, so an old version would repeat some."""

    SETUP = """CREATE USER root SUPERUSER PASSWORD 'root';
        CREATE TABLE logs (id INT PRIMARY KEY, log TEXT);
        INSERT INTO logs VALUES (0, ''), (-1, '')"""
    GROUPS = r"SELECT 1 FROM system.queries WHERE state = 'finished' AND sql ~ '[2-9] inserts into'"
    #: Inserts are gathered if five statements write at one coordinator.
    INSERTERS = 7

    def __init__(self, cluster: Cluster):
        super().__init__(cluster)
        self.unused, self.commits = itertools.count(1), Counter()

    def jobs(self) -> list[Callable[[int, float], None]]:
        changes = [partial(self.repeat, way) for way in (self.update, self.merge, self.copy)]
        inserts = [lambda at, _: self.repeat(self.insert, at, 0)] * self.INSERTERS
        return [*changes, *inserts, self.read]

    def repeat(self, way: Callable[[psycopg.Connection, int], object], at: int, pause: float):
        def send_all() -> None:
            node = self.cluster.coordinators[at]
            with self.cluster.connect(node, user="root", password="root") as session:
                while not session.closed and not self.done.wait(pause):
                    if (state := told(way, session, n := next(self.unused))) not in IN_DOUBT:
                        (self.refused if state else self.confirmed).add(n)
                    self.commits[way.__name__] += state is None
                    time.sleep(0.02 if state else 0)

        while not self.done.wait(0.02):
            told(send_all)

    @staticmethod
    def update(session: psycopg.Connection, n: int) -> None:
        session.execute(f"UPDATE logs SET log = log || ' {n}' WHERE id = {-(n % 2)}")

    @staticmethod
    def merge(session: psycopg.Connection, n: int) -> None:
        session.execute(f"""MERGE INTO logs USING (VALUES ({-(n // 500)})) s (id) ON logs.id = s.id
            WHEN MATCHED THEN UPDATE SET log = log || ' {n}'
            WHEN NOT MATCHED THEN INSERT VALUES (s.id, '{n}')""")

    @staticmethod
    def insert(session: psycopg.Connection, n: int) -> None:
        session.execute(f"INSERT INTO logs VALUES ({n}, '{n}')")

    @staticmethod
    def copy(session: psycopg.Connection, n: int) -> None:
        with session.cursor().copy("COPY logs FROM STDIN") as copy:
            copy.write_row((n, n))

    def numbers(self, coordinator: Node) -> list[int]:
        logs = self.run(coordinator, "SELECT log FROM logs")
        numbers = sorted(int(n) for (log,) in logs for n in log.split())
        assert numbers == sorted(set(numbers) - self.refused)
        return numbers

    def await_a_commit(self) -> None:
        before = self.commits.copy()
        wait_until(lambda: len(self.commits.copy() - before) == 4, "a commit of each kind")
        wait_until(lambda: self.run(self.cluster.coordinators[1], self.GROUPS), "gathered inserts")

    def check(self, due: set[int]) -> None:
        assert due <= set(self.numbers(self.cluster.coordinator))


def copy_database(source, target) -> None:
    with (
        contextlib.closing(sqlite3.connect(source)) as one,
        contextlib.closing(sqlite3.connect(target)) as other,
    ):
        one.backup(other)


def strike(cluster: Cluster, fault: str, lag: float, stack: contextlib.ExitStack) -> None:
    """The second coordinator is left with a database that lacks the last `lag` seconds."""
    earlier = cluster.folder.with_name("earlier.db")
    cluster.postgres.lag() if cluster.postgres else copy_database(cluster.catalog, earlier)
    time.sleep(lag)
    if fault == "a standby that lags":
        cluster.postgres.fail_over()
    elif fault == "a second primary":
        new = stack.enter_context(contextlib.closing(Postgres()))
        (folder_of(cluster.postgres) / "standby").rename(folder_of(new) / "standby")
        new.fail_over()
        cluster.restart(with_flags(cluster.coordinators[1], catalog=new.url))
    else:
        for coordinator in cluster.coordinators:
            coordinator.kill()
        copy_database(earlier, cluster.catalog)
        for coordinator in cluster.coordinators:
            cluster.restart(coordinator)


@pytest.mark.parametrize("seed", SEEDS)
def test_tables_users_and_the_last_two_backups_agree_with_what_clients_were_told(tmp_path, seed):
    lose_the_catalog_under(Clients, tmp_path, seed)


@pytest.mark.parametrize("seed", SEEDS)
def test_so_do_rows_that_are_updated_merged_gathered_and_copied_in(tmp_path, seed):
    lose_the_catalog_under(RowClients, tmp_path, seed)


def lose_the_catalog_under(clients_type: type[Clients], tmp_path, seed: int) -> None:
    rng, fault = random.Random(seed), FAULTS[seed % 3]
    catalog = "sqlite" if fault == "a file that goes back" else "postgres"
    with (
        contextlib.ExitStack() as stack,
        started(tmp_path, workers=rng.choice([3, 4]), coordinators=2, catalog=catalog) as cluster,
        concurrent.futures.ThreadPoolExecutor(32) as pool,
    ):
        as_user(cluster, "root", clients_type.SETUP)
        clients, first, backups = clients_type(cluster), back_up(cluster), []
        load = [
            pool.submit(work, at, rng.choice([0.02, 0.3, 2]))
            for work, at in itertools.product(clients.jobs(), [0, 1])
        ]
        try:
            for day in "tuesday", "wednesday":
                clients.await_a_commit()
                time.sleep(rng.random())
                backups.append((ACCEPT, set(clients.confirmed), back_up(cluster, day)))
            strike(cluster, fault, rng.choice([0, 1, 3]) * rng.random(), stack)
            time.sleep(3 * rng.random())
            if fault == "a second primary":
                cluster.coordinator.kill()
            print("the recovery:", outcome := clients.recover(cluster.coordinators[1]))
            if outcome == "recovered":
                clients.await_a_commit()
                time.sleep(3 * rng.random())
        finally:
            clients.done.set()
            for node in cluster.nodes:
                if node.alive:
                    node.kill()
        for client in load:
            client.result()
        print("confirmed:", len(clients.confirmed))
        for how, due, backup in [(RECOVER, clients.confirmed, first), *backups]:
            lose_catalog(cluster, backup)
            assert as_user(cluster, "root", how) == []
            clients.check(due)
