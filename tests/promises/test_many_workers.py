"""The three failures that the user fears most, on 64, 240 and 1,000 worker processes.

    scripts/python -m pytest -m long tests/promises/test_many_workers.py -k 240 -s

1,000 workers need about 30 GiB. `--scenario crowd` has random faults at the same sizes.
"""

import collections
import contextlib
import itertools
import random
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass

import duckdb
import pytest

from harness import namespaces
from harness.client import Client, Result
from harness.cluster import Cluster, Node, wait_until
from harness.scenes import after
from tests.checker import network
from tests.promises import workload

pytestmark = [pytest.mark.long, pytest.mark.timeout(1800)]

MIB, PAUSE_SECONDS, PATIENCE_SECONDS = 256, 30, 300
SIZES = workload.sizes(20)
STRATEGY_PIVOTS = ("broadcast_to_shuffle", "shuffle_to_broadcast")
BLIND = {"file_statistics": "off", "sampling": "off"}


@dataclass
class Crowd:
    cluster: Cluster
    client: Client
    oracle: duckdb.DuckDBPyConnection

    def check(self, sql: str, **settings) -> Result:
        result = self.client.run(sql, PATIENCE_SECONDS, **settings)
        self.compare(sql, result.rows)
        logged = {it.plan_version for it in result.adaptations} | {1}
        assert logged == set(range(1, result.record.plan_version + 1))
        return result

    def compare(self, sql: str, rows: list[tuple]) -> None:
        expected = self.oracle.execute(sql).fetchall()
        got, wanted = collections.Counter(rows), collections.Counter(expected)
        assert ((got - wanted).total(), (wanted - got).total()) == (0, 0), "extra, missing"
        assert "ORDER BY" not in sql or all(map(tuple.__eq__, rows, expected)), "out of order"

    def say(self, **rows: int) -> None:
        for name, count in (SIZES | rows).items():
            self.client.execute(f"ALTER TABLE {name} SET (row_count = {count})")

    def await_all(self) -> None:
        everyone = len(self.cluster.workers)
        wait_until(lambda: self.cluster.active_workers() == everyone, "workers", PATIENCE_SECONDS)


@pytest.fixture(scope="module", params=[64, 240, 1000])
def _crowd(request, tmp_path_factory) -> Iterator[Crowd]:
    """`scans` and `custs` are stored, and the others external."""
    network.require()
    folder = tmp_path_factory.mktemp("crowd")
    options = {"workers": request.param, "slots": 1, "memory": f"{MIB}MiB", "disk": "2GiB"}
    with (
        workload.make_tables(folder / "files", request.param, SIZES) as oracle,
        namespaces.private(),
        Cluster(folder / "cluster", [folder / "files"], **options) as cluster,
    ):
        network.give_groups(cluster)
        wait_until(cluster.active_workers, "the coordinator")
        crowd = Crowd(cluster, Client(cluster), oracle)
        crowd.await_all()
        for name in SIZES:
            source = f"STORED AS PARQUET LOCATION '{folder}/files/{name}/'"
            crowd.client.execute(f"CREATE EXTERNAL TABLE {name} {source}")
            if name in ("scans", "custs"):
                crowd.client.execute(f"CREATE EXTERNAL TABLE e_{name} {source}; DROP TABLE {name}")
                crowd.client.execute(f"CREATE TABLE {name} AS SELECT * FROM e_{name}")
            crowd.client.execute(f"ANALYZE {name}")
        yield crowd


@pytest.fixture
def crowd(_crowd) -> Iterator[Crowd]:
    _crowd.await_all()
    _crowd.say()
    yield _crowd
    peak = max(it.peak_memory_bytes for it in _crowd.cluster.workers)
    print(f"the highest peak is {peak >> 20} of {MIB} MiB")
    assert peak <= MIB << 20


def strategy_changes(result: Result) -> int:
    joins = [it.join_id for it in result.adaptations if it.kind in STRATEGY_PIVOTS]
    return max(collections.Counter(joins).values(), default=0)


def test_a_side_at_the_limit_does_not_thrash(crowd):
    """It is a byte over the limit, at it, or a byte under it, and counts come late and unevenly."""
    sql = """SELECT a.g, count(*), sum(b.v) FROM scans a JOIN ships b ON a.k = b.id
             WHERE b.id % 31 = 7 GROUP BY 1"""
    settings = BLIND | {"join_order": "written"}
    crowd.say(ships=SIZES["ships"] * 1000, scans=SIZES["scans"] * 1000)
    sealed = crowd.check(sql, join_strategy="shuffle", **settings)
    size, changes = sealed.pivots("shuffle_to_broadcast")[0].observed_bytes, []
    crowd.say()
    with contextlib.ExitStack() as stack:
        for worker in crowd.cluster.workers[::10][:24]:
            stack.enter_context(worker.slowed(4))
        for excess, first in itertools.product((1, 0, -1), ("broadcast", "shuffle")):
            settings |= {"join_strategy": first, "broadcast_limit": size - excess}
            changes.append(
                strategy_changes(crowd.check(sql, divergence_threshold=1.01, **settings))
            )
    print(f"changes of strategy: {changes}")
    assert 1 <= max(changes) <= 2


@pytest.mark.parametrize(
    "settings", [{}, {"broadcast_limit": "100GB"}, {"adaptive": "off"}], ids=str
)
def test_a_side_that_is_said_to_be_tiny_is_not_broadcast(crowd, settings):
    """It is about 300 MB, which no worker could hold."""
    crowd.say(scans=100, ships=SIZES["ships"] * 1000)
    for join in ["JOIN", "RIGHT JOIN", "FULL JOIN"]:
        sql = f"""SELECT b.g, count(*), max(a.pad || b.pad), sum(a.id + a.v + a.g)
                  FROM scans a {join} ships b ON a.k = b.id GROUP BY 1"""
        result = crowd.check(sql, join_strategy="broadcast", **BLIND, **settings)
        print(join, f"{result.seconds:.1f} s", [it.kind for it in result.adaptations])
        if "adaptive" in settings:
            assert (result.record.plan_version, result.record.bytes_broadcast) == (1, 0)
        else:
            assert result.pivots("broadcast_to_shuffle") or result.pivots("swap_sides")


STREAM = """SELECT a.id, b.id AS b, repeat(a.pad, 12) FROM scans a FULL JOIN ships b ON a.k = b.id
            WHERE (coalesce(a.id, 0) + coalesce(b.id, 0)) % 7 = 0"""


@pytest.mark.parametrize("order", ["", " ORDER BY 2, 1"], ids=["unordered", "ordered"])
def test_workers_that_miss_a_pivot_add_no_row_and_lose_none(crowd, order):
    """Of the busy workers, some sleep for 30 s, some are cut off as long, and some are restarted.

    That happens as soon as workers are busy, and again in mid-stream. The client holds the
    query open until they are back with their old work.
    """
    sql = STREAM + order
    crowd.say(ships=SIZES["ships"] // 1000, scans=SIZES["scans"] * 1000)
    for seed in range(1, 6):
        tag, rng = f"split {seed}{order}", random.Random(seed)
        with crowd.cluster.connect(application_name=tag) as connection:
            connection.execute(f"SET pivotwell.pivot_chaos = {seed}")
            connection.execute(f"BEGIN; DECLARE c CURSOR FOR {sql}")
            rows, missed = [], []
            connection.pgconn.send_query(b"MOVE 0 IN c; FETCH 1 FROM c")
            wait_until(lambda: sum(map(bool, tasks_of(crowd).values())) >= 6, "busy workers")
            for batch in (None, "FETCH 200000 FROM c"):
                with struck(crowd, tag, rng) as (busy, version):
                    if batch:
                        rows += connection.execute(batch).fetchall()
                    else:
                        rows += first_row(connection)
                        rows += connection.execute("FETCH 100000 FROM c").fetchall()
                    missed.append(busy and record(crowd, tag).plan_version - version)
            rows += connection.execute("FETCH ALL FROM c").fetchall()
        crowd.compare(sql, rows)
        print(f"seed {seed}: {len(rows)} rows, pivots that busy workers missed: {missed}")
        if any(missed):
            return
    pytest.fail("no busy worker missed a pivot")


CHAIN = """SELECT a.id, b.id AS b, c.id AS c, repeat(a.pad, 12) FROM scans a
           FULL JOIN ships b ON a.k = b.id JOIN custs c ON coalesce(b.k, a.v) = c.id
           JOIN depots d ON c.g = d.id WHERE (coalesce(a.id, 0) + coalesce(b.id, 0)) % 7 = 0"""
SPLITTING_PIVOTS = (*STRATEGY_PIVOTS, "swap_sides", "reorder_joins")


@pytest.mark.parametrize(
    ("order", "streamed"),
    [("", 0), ("", 1), (" ORDER BY 2, 1", 0)],
    ids=["unordered", "unordered in mid-stream", "ordered"],
)
def test_a_join_changes_while_workers_hold_its_old_work(crowd, order, streamed):
    """Busy workers are stopped first, so that the next pivot cannot be too early for them.

    If a join then changes, they stay asleep for 30 s, or are cut off as long, or are restarted.
    The client holds the query open until they are back. Every seed's answer is compared.
    """
    sql = CHAIN + order
    crowd.say(ships=SIZES["ships"] // 1000, scans=SIZES["scans"] * 1000)
    for seed in range(1, 41):
        tag = f"aimed {seed} {streamed}{order}"
        with (
            crowd.cluster.connect(application_name=tag) as connection,
            ThreadPoolExecutor() as pool,
        ):
            connection.execute(f"SET pivotwell.pivot_chaos = {seed}")
            connection.execute(f"BEGIN; DECLARE c CURSOR FOR {sql}")
            reading = pool.submit(connection.execute, "FETCH 400000 FROM c")
            with stopped_at_work(crowd, tag, streamed, reading) as (stopped, version):
                missed = await_split(crowd, tag, version, reading) if stopped else []
                if missed:
                    keep_away(crowd, stopped)
            crowd.await_all()
            rows = reading.result().fetchall() + connection.execute("FETCH ALL FROM c").fetchall()
        crowd.compare(sql, rows)
        print(f"seed {seed}: {len(rows)} rows, {len(stopped)} busy workers missed {missed}")
        if missed and len(stopped) >= 3:
            return
    pytest.fail("no three busy workers missed a change of a join")


@contextlib.contextmanager
def stopped_at_work(
    crowd: Crowd, tag: str, streamed: int, reading: Future
) -> Iterator[tuple[list[Node], int]]:
    """Pauses up to six busy workers. Yields those that hold a task, and the plan's version."""

    def busy() -> list[Node]:
        sql = f"""SELECT name FROM system.workers WHERE running_tasks > 0 AND EXISTS (
                      SELECT 1 FROM system.queries
                      WHERE application_name = '{tag}' AND rows_streamed >= {streamed})"""
        names = {it.name for it in crowd.client.records(sql)}
        return [it for it in crowd.cluster.workers if it.name in names]

    while len(chosen := busy()) < 3 and not reading.done():
        pass
    chosen = random.Random(tag).sample(chosen, min(6, len(chosen)))
    try:
        for worker in chosen:
            worker.pause()
        version = record(crowd, tag).plan_version
        yield [it for it in busy() if it in chosen], version
    finally:
        for worker in chosen:
            worker.resume()


def await_split(crowd: Crowd, tag: str, version: int, reading: Future) -> list[tuple]:
    """The first changes of joins after that version, or none if the client's rows come first."""
    sql = f"""SELECT kind, slices_kept, a.rows_streamed FROM system.adaptations a
              JOIN system.queries USING (query_id) WHERE application_name = '{tag}'
              AND a.plan_version > {version} AND kind IN {SPLITTING_PIVOTS}"""
    wait_until(lambda: reading.done() or crowd.client.records(sql), "rows", PATIENCE_SECONDS)
    return [tuple(it) for it in crowd.client.records(sql)]


def keep_away(crowd: Crowd, stopped: list[Node]) -> None:
    """For 30 s a third sleeps on and a third works on unheard. The others start again."""
    parted, killed = stopped[1::3], stopped[2::3]
    with contextlib.ExitStack() as faults:
        if parted:
            others = [it for it in crowd.cluster.nodes if it not in parted]
            faults.enter_context(network.parted(parted, others))
        for worker in parted:
            worker.resume()
        for worker in killed:
            crowd.cluster.restart(worker)
        time.sleep(PAUSE_SECONDS)


def first_row(connection) -> list[tuple]:
    results = list(iter(connection.pgconn.get_result, None))
    assert not results[-1].error_message
    id, other, pad = (results[-1].get_value(0, column) for column in range(3))
    return [(id and int(id), other and int(other), pad and pad.decode())]


def record(crowd: Crowd, tag: str):
    sql = f"""SELECT coalesce(max(plan_version), 0) AS plan_version FROM system.queries
              WHERE application_name = '{tag}'"""
    return crowd.client.records(sql)[0]


def tasks_of(crowd: Crowd) -> dict[str, int]:
    return dict(crowd.client.records("SELECT name, running_tasks FROM system.workers"))


@contextlib.contextmanager
def struck(crowd: Crowd, tag: str, rng: random.Random) -> Iterator[tuple[int, int]]:
    """Strikes six workers for 30 s, the busy ones first.

    Yields how many of them keep a task, and the plan's version when they had stopped.
    """
    cluster, tasks = crowd.cluster, tasks_of(crowd)
    chosen = sorted(cluster.workers, key=lambda it: (not tasks[it.name], rng.random()))[:6]
    paused, parted, killed = chosen[0::3], chosen[1::3], chosen[2::3]
    others = [it for it in cluster.nodes if it not in parted]
    faults = contextlib.ExitStack()
    # All stop at once. A cut or a restart takes so long that tasks would end and pivots pass.
    for worker in chosen:
        worker.pause()
        faults.callback(worker.resume)
    version, tasks = record(crowd, tag).plan_version, tasks_of(crowd)
    faults.enter_context(network.parted(parted, others))
    for worker in parted:
        worker.resume()
    for worker in killed:
        cluster.restart(worker)
    with after(PAUSE_SECONDS, faults.close):
        yield sum(bool(tasks[it.name]) for it in paused + parted), version
    crowd.await_all()
