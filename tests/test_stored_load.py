"""Writers and readers on two coordinators, while nodes are killed and paused and disks go bad.

    scripts/python -m tests.test_stored_load SEED SECONDS    # a longer run

No disk is harmed while a file is short of copies, since that could lose its last one.
"""

import contextlib
import itertools
import random
import shutil
import sys
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

from harness import disks
from harness.cluster import Cluster, Node, wait_until

SETTINGS = {"PIVOTWELL_REPAIR_AFTER_SECONDS": "1"}
SIZES = [1, 1, 1, 50, 3_000, 100_000]
BATCHES = "SELECT batch, size, count(*), sum(n) FROM t GROUP BY batch, size"
FAULTS = ["kill", "pause", "empty", "roll back", "kill a coordinator", "pause a coordinator"]


class Load:
    def __init__(self, cluster: Cluster):
        self.cluster = cluster
        self.stopped = threading.Event()
        self.batches = itertools.count()
        self.confirmed, self.refused = set(), set()
        self.counts = Counter()

    def connect(self, dice: random.Random) -> psycopg.Connection:
        return self.cluster.connect(dice.choice(self.cluster.coordinators), connect_timeout=30)

    def write(self, dice: random.Random) -> None:
        batch, size = next(self.batches), dice.choice(SIZES)
        series = f"generate_series(1::int8, {size})"
        try:
            with self.connect(dice) as connection:
                connection.execute(f"SET pivotwell.pivot_chaos = {dice.choice([0, 0, batch])}")
                connection.execute(
                    f"INSERT INTO t SELECT {batch}, {size}, a.value "
                    f"FROM {series} a JOIN {series} b USING (value)"
                )
                self.confirmed.add(batch)
        except psycopg.Error as error:
            self.counts[f"write: {error.sqlstate}"] += 1
            if error.sqlstate and not error.sqlstate.startswith("08"):
                self.refused.add(batch)

    def read(self, dice: random.Random) -> None:
        try:
            self.check(dice)
        except psycopg.Error as error:
            self.counts[f"read: {error.sqlstate}"] += 1
            assert error.sqlstate != "XX001", error

    def check(self, dice: random.Random) -> None:
        confirmed = set(self.confirmed)
        with self.connect(dice) as connection:
            rows = connection.execute(BATCHES).fetchall()
        for batch, size, count, total in rows:
            assert (count, total) == (size, size * (size + 1) // 2), f"batch {batch} is not whole"
        seen = {batch for batch, *_ in rows}
        assert confirmed <= seen, f"confirmed batches are missing: {confirmed - seen}"
        assert not self.refused & seen, f"refused batches are there: {self.refused & seen}"
        self.counts["reads"] += 1

    def repeat(self, work, dice: random.Random) -> None:
        while not self.stopped.wait(0.05):
            work(dice)


def await_copies(cluster: Cluster) -> None:
    """Until every coordinator has all workers and misses no copy."""
    ready = """SELECT (SELECT count(*) FROM system.workers WHERE state = 'active'),
                      (SELECT sum(files_under_replicated) FROM system.tables)"""

    def is_ready(node: Node) -> bool:
        with contextlib.suppress(psycopg.OperationalError), cluster.connect(node) as db:
            return db.execute(ready).fetchone() == (len(cluster.workers), 0)

    wait_until(lambda: all(map(is_ready, cluster.coordinators)), "every file to have its copies")


def strike(cluster: Cluster, fault: str, dice: random.Random) -> None:
    node = dice.choice(cluster.coordinators if "coordinator" in fault else cluster.workers)
    tables, earlier = node.dir / "tables", cluster.folder / f"{node.name}-earlier"
    if fault.startswith("pause"):
        node.pause()
        time.sleep(dice.uniform(0.2, 5))
        node.resume()
        return
    node.kill()
    if fault == "roll back":
        shutil.copytree(tables, cluster.folder / "now")
        if earlier.exists():
            shutil.rmtree(tables)
            earlier.rename(tables)
        (cluster.folder / "now").rename(earlier)
    time.sleep(dice.uniform(0.3, 2))
    cluster.restart(node, empty_disk=fault == "empty")


def run(folder: Path, seed: int, seconds: float) -> Counter:
    dice = random.Random(seed)
    with Cluster(folder, workers=5, slots=1, coordinators=2, environment=SETTINGS) as cluster:
        load = Load(cluster)
        with cluster.connect() as connection:
            connection.execute("CREATE TABLE t (batch INT, size INT, n BIGINT)")
        with ThreadPoolExecutor() as pool:
            works = [load.write] * 3 + [load.read]
            clients = [pool.submit(load.repeat, it, random.Random(dice.random())) for it in works]
            try:
                deadline, faults = time.monotonic() + seconds, []
                while time.monotonic() < deadline and not any(it.done() for it in clients):
                    faults = faults or dice.sample(FAULTS, len(FAULTS))
                    await_copies(cluster)
                    load.counts[faults[-1]] += 1
                    strike(cluster, faults.pop(), dice)
            finally:
                load.stopped.set()
            for client in clients:
                client.result()
        await_copies(cluster)
        disks.wait_until_whole(cluster)
        load.check(dice)
        return load.counts + Counter(confirmed=len(load.confirmed))


def test_every_confirmed_row_is_there_once_and_every_write_whole(tmp_path):
    counts = run(tmp_path, seed=1, seconds=20)
    assert counts["confirmed"] > 10 and counts["reads"] > 3, counts


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        print(dict(run(Path(scratch), int(sys.argv[1]), float(sys.argv[2]))))
