"""Clients begin, write, commit and roll back at random, while connections and the catalog fail.

`-m long` runs more seeds.
"""

import contextlib
import itertools
import random
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import adbc_driver_flightsql.dbapi as adbc
import psycopg
import pytest

from harness.cluster import Cluster, wait_until
from harness.flight import SqlClient
from harness.proxy import Proxy
from tests.bugs.outcomes import recovered
from tests.bugs.test_outcomes import IN_DOUBT, SMALL, insert, told

COUNTS = "SELECT a, count(*) FROM t GROUP BY a"


class Clients:
    def __init__(self, cluster: Cluster):
        self.proxies = {door: Proxy(cluster.addresses[door]) for door in ("flight", "sql")}
        self.shared = SqlClient(self.proxies["flight"].address, "ada", "x")
        #: How often the table may have each transaction's number.
        self.allowed: dict[int, set[int]] = {0: {1}}
        self.stories: dict[int, list] = {}
        self.numbers = itertools.count(1)

    def connect(self, way: str, stack: contextlib.ExitStack) -> tuple:
        """Calls that begin a transaction, run a statement in it, and commit it or not."""
        address = self.proxies["sql" if way == "postgres" else "flight"].address
        if way == "adbc":
            driver = adbc.connect(f"grpc://{address}")
            # After a close that has failed, a second one by its finalizer can crash the driver.
            stack.callback(setattr, driver, "_closed", True)
            stack.callback(told, driver.close)
            stack.callback(told, (cursor := driver.cursor()).close)
            ends = driver.rollback, driver.commit
            return lambda: None, cursor.execute, lambda commit: ends[commit]()
        if way == "postgres":
            session = psycopg.connect(f"postgresql://ada@{address}/pivotwell", autocommit=True)
            run = stack.enter_context(contextlib.closing(session)).execute
        else:
            client, ids = self.shared, []
            if way != "a shared connection":
                client = SqlClient(address)
                client.options = self.shared.options
                stack.enter_context(client.client)
            run = client.run
            if way != "sql with a shared pass":
                return (
                    lambda: ids.append(client.begin()),
                    lambda sql: run(sql, ids[-1]),
                    lambda commit: client.end(ids[-1], commit) if ids else None,
                )
        return partial(run, "BEGIN"), run, lambda commit: run("COMMIT" if commit else "ROLLBACK")

    def transact(self, way: str, dice: random.Random) -> None:
        """A few transactions on one client."""
        with contextlib.ExitStack() as stack:
            begin, run, end = self.connect(way, stack)
            for a in itertools.islice(self.numbers, 4):
                pause = partial(time.sleep, dice.choice([0, 0.2, 2]) * dice.random())
                write, commit = partial(run, insert(a)), dice.random() < 0.7
                self.allowed[a] = {0}
                self.stories[a] = story = [way, commit]
                for step in begin, write, pause, write, (last := partial(end, commit)):
                    story.append(state := told(step))
                    if step is last and (state is None or state in IN_DOUBT):
                        self.allowed[a] = {2 * commit} | ({0} if state else set())
                    if state:
                        break
                if state and told(end, False):
                    return

    def await_a_commit(self) -> None:
        first = next(self.numbers)
        wait_until(
            lambda: any(a > first and it == {2} for a, it in self.allowed.copy().items()),
            "a commit",
        )


@pytest.mark.filterwarnings("ignore:Cannot disable autocommit")
@pytest.mark.parametrize(
    "seed", [pytest.param(it, marks=[pytest.mark.long] * (it > 0)) for it in range(20)]
)
def test_each_transaction_is_whole_or_absent_as_its_client_was_told(tmp_path, seed):
    def strike(dice: random.Random) -> None:
        for fault in dice.sample(["cut", "failover", "lagging failover", "restart"], 4):
            if fault == "lagging failover":
                cluster.postgres.lag()
            clients.await_a_commit()
            time.sleep(dice.random())
            if fault == "restart":
                cluster.restart(cluster.coordinator)
            elif fault != "cut":
                cluster.postgres.fail_over()
            if fault == "cut" or dice.random() < 0.5:
                for proxy in clients.proxies.values():
                    proxy.cut()
            recovered(cluster, COUNTS)

    def work(way: str, dice: random.Random) -> None:
        while not striking.done():
            told(clients.transact, way, dice)
            time.sleep(0.05)

    ways = ["postgres", "adbc", "a shared pass", "sql with a shared pass"]
    ways += ["a shared connection"] * 2
    with Cluster(tmp_path, catalog="postgres", **SMALL) as cluster, ThreadPoolExecutor(7) as pool:
        with cluster.connect() as session:
            session.execute("CREATE TABLE t AS SELECT 0 AS a")
        clients = Clients(cluster)
        striking = pool.submit(strike, random.Random(seed))
        list(pool.map(work, ways, (random.Random(f"{seed}.{it}") for it in range(len(ways)))))
        found, allowed = dict(recovered(cluster, COUNTS)), clients.allowed
        print("transactions:", len(allowed), "confirmed:", list(allowed.values()).count({2}))
        wrong = [a for a in allowed if found.get(a, 0) not in allowed[a]]
        assert not wrong, "\n".join(f"{a} has {found.get(a)}: {clients.stories[a]}" for a in wrong)
