"""A broken link costs a detour, and not a worker. The cuts are real dropped packets."""

import concurrent.futures
import contextlib
import itertools
import re

import psycopg
import pytest

from harness import disks, namespaces
from harness.client import Client
from harness.cluster import Cluster, Node, wait_until
from harness.web import ask
from tests.checker import network

ROWS = 4_000_000
SERIES = f"SELECT value AS n, 1 + value * 7919 % {ROWS} AS m FROM generate_series(1::int8, {ROWS})"
JOIN = "SELECT count(*), sum(a.n) FROM t a JOIN t b ON a.n = b.m"
ANSWER = [(ROWS, ROWS * (ROWS + 1) // 2)]


@pytest.fixture(scope="module")
def whole(tmp_path_factory):
    """Six workers compute. Only the first two store, so that no copy moves during a test."""
    network.require()
    folder = tmp_path_factory.mktemp("cluster")
    flags = ["--reboot-wait-seconds", "45"]
    with namespaces.private(), Cluster(folder, workers=6, slots=1, flags=flags) as cluster:
        # The network is its own, and a scratch PostgreSQL in it takes a lower port.
        for port, worker in enumerate(cluster.workers, 9600):
            worker.command = [*worker.command, "--http", f"127.0.0.1:{port}"]
        network.tell_apart(cluster)
        wait_until(lambda: cluster.active_workers() == 6, "the workers")
        with cluster.connect() as connection:
            for worker in cluster.workers[2:]:
                connection.execute(f"ALTER WORKER '{worker.name}' RETIRE")
            connection.execute(f"CREATE TABLE t AS {SERIES}")
        yield cluster


@pytest.fixture
def cluster(whole):
    """Each test ends only when the cluster has found by itself that its links have healed."""
    yield whole
    wait_until(lambda: workers(whole) == [("active", 0)] * 6, "the links to heal")


def workers(cluster: Cluster) -> list[tuple[str, int]]:
    with cluster.connect() as connection:
        states = "SELECT state, broken_links FROM system.workers ORDER BY name"
        rows = connection.execute(states).fetchall()
    return [("active" if state == "retired" else state, links) for state, links in rows]


def attempts(worker: Node) -> int:
    page = ask(worker.command[-1], "/metrics").text
    return sum(map(int, re.findall(r"^pivotwell_worker_attempts_total\S* (\d+)$", page, re.M)))


def join(cluster: Cluster, strategy: str = "shuffle") -> int:
    """Returns how many attempts were retried."""
    with contextlib.closing(Client(cluster)) as client:
        result = client.run(JOIN, join_strategy=strategy, adaptive="off")
        assert result.rows == ANSWER
        return result.record.attempts_retried


def join_until(cluster: Cluster, known: list[tuple[str, int]]) -> None:
    """One join may be over before it has waited for a cut link, since its stragglers are raced."""
    wait_until(lambda: (join(cluster), workers(cluster))[1] == known, "all cuts to be known")


def test_joins_go_round_cut_links_with_all_their_workers(cluster):
    ring = zip(cluster.workers, cluster.workers[1:] + cluster.workers[:1], strict=True)
    with network.cut(ring):
        join_until(cluster, [("active", 2)] * 6)
        before = {worker.name: attempts(worker) for worker in cluster.workers}
        assert [join(cluster, strategy) for strategy in ("shuffle", "broadcast")] == [0, 0]
        assert all(attempts(worker) > before[worker.name] for worker in cluster.workers)


def test_a_query_counts_its_detours(cluster):
    with contextlib.closing(Client(cluster)) as client, network.cut([cluster.workers[2:4]]):
        join_until(cluster, [("active", links) for links in (0, 0, 1, 1, 0, 0)])
        record = client.run(JOIN, join_strategy="shuffle", adaptive="off").record
        detoured = client.records(
            f"SELECT * FROM system.query_workers WHERE query_id = {record.query_id} AND detours > 0"
        )
    assert {it.worker for it in detoured} == {it.name for it in cluster.workers[2:4]}
    assert sum(it.detours for it in detoured) == record.detours


def test_a_group_that_reaches_only_the_coordinator_is_left_out_and_serves_its_files(cluster):
    group, others = cluster.workers[:2], cluster.workers[2:]
    with cluster.connect() as connection, network.cut(itertools.product(group, others)):
        join_until(cluster, [("cut off", 4)] * 2 + [("active", 2)] * 4)
        join(cluster)
        connection.execute("CREATE TABLE theirs AS SELECT * FROM t WHERE n <= 1000")
        assert connection.execute("SELECT sum(n) FROM theirs").fetchall() == [(500500,)]


def test_a_copy_is_repaired_over_a_detour(cluster):
    source, target = cluster.workers[:2]
    with network.cut([(source, target)]):
        copy = disks.copies_on(target)[0]
        copy.unlink()
        wait_until(copy.exists, "the copy to be made again")
        wait_until(lambda: workers(cluster)[:2] == [("active", 1)] * 2, "the cut to be known")
        disks.wait_until_whole(cluster)


def test_a_file_is_found_on_a_worker_that_the_coordinator_does_not_hear(cluster):
    """As after a partition, when a worker's stream takes far longer to revive than a new call."""
    late = """SELECT repeat(value::text, 20) FROM generate_series(1, 2000000)
              UNION ALL SELECT x FROM u"""
    holders, silent = cluster.workers[:2], cluster.workers[2]
    port = int(cluster.coordinator.address.rpartition(":")[2])
    with cluster.connect() as connection, cluster.connect() as reader:
        before = set(disks.copy_counts(holders))
        connection.execute("CREATE TABLE u AS SELECT 'x' AS x")
        (name,) = set(disks.copy_counts(holders)) - before
        reader.execute(f"BEGIN; DECLARE c CURSOR FOR {late}; FETCH 1 FROM c")
        connection.execute("DROP TABLE u")
        with network.cut_from_port(silent, port):
            wait_until(lambda: workers(cluster)[2][0] == "silent", "it to be missed")
            for holder in holders:
                (holder.dir / "tables" / name).rename(silent.dir / "tables" / name)
            assert reader.execute("MOVE ALL FROM c").statusmessage == "MOVE 2000000"


def test_a_read_sits_out_the_partition_of_a_last_holder(cluster):
    last, emptied = cluster.workers[:2]
    with concurrent.futures.ThreadPoolExecutor() as pool, cluster.connect() as connection:
        with network.isolated(last):
            cluster.restart(emptied, empty_disk=True)
            read = pool.submit(connection.execute, "SELECT sum(n) FROM t")
            with pytest.raises(concurrent.futures.TimeoutError):
                read.result(timeout=13)
        assert read.result().fetchall() == [(ANSWER[0][1],)]
    disks.wait_until_whole(cluster)


def test_a_file_that_no_node_can_reach_is_named(cluster):
    first, second = cluster.workers[:2]
    with network.isolated(first), network.isolated(second), cluster.connect() as connection:
        with pytest.raises(psycopg.errors.IoError, match="no copy of .* can be reached") as raised:
            connection.execute("SELECT sum(n) FROM t")
        assert all(it.name in raised.value.diag.message_detail for it in (first, second))
