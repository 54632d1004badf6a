"""The catalog's database goes back under load, and all that clients were told stays true.

`-m long` runs the rest of a hundred tries.
"""

import concurrent.futures
import contextlib
import itertools
import random
import sqlite3
import threading
import time

import psycopg
import pytest

from harness.cluster import Cluster, Node, wait_until
from harness.postgres import Postgres
from tests.bugs.test_histories import folder_of, with_flags
from tests.bugs.test_outcomes import IN_DOUBT, told
from tests.bugs.test_recovery import ACCEPT, NUMBERS, RECOVER, back_up, lose_catalog, started
from tests.bugs.test_upgrade import as_user

FAULTS = ["a standby that lags", "a second primary", "a file that goes back"]
SETUP = """CREATE USER root SUPERUSER PASSWORD 'root'; CREATE TABLE t (n INT);
    CREATE TABLE last0 (n INT); CREATE TABLE last1 (n INT)"""


class Clients:
    """A writer and a reader at each of two coordinators, and what they have been told."""

    def __init__(self, cluster: Cluster):
        self.cluster, self.done = cluster, threading.Event()
        self.confirmed, self.refused = set(), set()

    def run(self, coordinator: Node, sql: str) -> list[tuple]:
        with self.cluster.connect(coordinator, user="root", password="root") as session:
            cursor = session.execute(sql)
            return cursor.fetchall() if cursor.description else []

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
                assert due <= {n for (n,) in self.run(self.cluster.coordinators[at], NUMBERS)}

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


@pytest.mark.parametrize(
    "seed", [pytest.param(it, marks=[pytest.mark.long] * (it >= 3)) for it in range(100)]
)
def test_tables_users_and_the_last_two_backups_agree_with_what_clients_were_told(tmp_path, seed):
    rng, fault = random.Random(seed), FAULTS[seed % 3]
    catalog = "sqlite" if fault == "a file that goes back" else "postgres"
    with (
        contextlib.ExitStack() as stack,
        started(tmp_path, workers=rng.choice([3, 4]), coordinators=2, catalog=catalog) as cluster,
        concurrent.futures.ThreadPoolExecutor(4) as pool,
    ):
        as_user(cluster, "root", SETUP)
        clients, first, backups = Clients(cluster), back_up(cluster), []
        load = [
            pool.submit(work, at, rng.choice([0.02, 0.3, 2]))
            for work, at in itertools.product([clients.write, clients.read], [0, 1])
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
