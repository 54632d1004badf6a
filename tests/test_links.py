"""A broken link costs a detour, and not a worker. The cuts are real dropped packets."""

import contextlib
import itertools
from os.path import getsize

import psycopg
import pytest

from harness import disks, namespaces
from harness.client import Client
from harness.cluster import Cluster, wait_until
from tests.checker import network

ROWS = 4_000_000
JOIN = "SELECT count(*), sum(a.n) FROM t a JOIN t b ON a.n = b.m"
ANSWER = [(ROWS, ROWS * (ROWS + 1) // 2)]


@pytest.fixture(scope="module")
def whole(tmp_path_factory):
    if obstacle := network.obstacle():
        pytest.skip(f"partitions cannot be made: {obstacle}")
    folder = tmp_path_factory.mktemp("cluster")
    with namespaces.private(), Cluster(folder, workers=6, slots=1) as cluster:
        network.tell_apart(cluster)
        wait_until(lambda: cluster.active_workers() == 6, "the workers")
        with cluster.connect() as connection:
            columns = f"value AS n, 1 + value * 7919 % {ROWS} AS m"
            connection.execute(
                f"CREATE TABLE t AS SELECT {columns} FROM generate_series(1, {ROWS})"
            )
        yield cluster


@pytest.fixture
def cluster(whole):
    """Each test ends only when the cluster has found by itself that its links have healed."""
    yield whole
    wait_until(lambda: workers(whole) == [("active", 0)] * 6, "the links to heal")


def workers(cluster: Cluster) -> list[tuple[str, int]]:
    with cluster.connect() as connection:
        states = "SELECT state, broken_links FROM system.workers ORDER BY name"
        return connection.execute(states).fetchall()


def join(cluster: Cluster, strategy: str = "shuffle") -> int:
    """Returns how many attempts were retried."""
    with contextlib.closing(Client(cluster)) as client:
        result = client.run(JOIN, join_strategy=strategy, adaptive="off")
        assert result.rows == ANSWER
        return result.record.attempts_retried


def await_cut_off(cluster: Cluster, count: int) -> None:
    wanted = ["cut off"] * count + ["active"] * (6 - count)
    wait_until(lambda: [state for state, _ in workers(cluster)] == wanted, "them to be cut off")


def test_joins_go_round_cut_links_with_all_their_workers(cluster):
    ring = zip(cluster.workers, cluster.workers[1:] + cluster.workers[:1], strict=True)
    with network.cut(ring):
        join(cluster)
        wait_until(lambda: workers(cluster) == [("active", 2)] * 6, "all cuts to be known")
        before = {worker.name: worker.processor_seconds for worker in cluster.workers}
        assert [join(cluster, strategy) for strategy in ("shuffle", "broadcast")] == [0, 0]
        assert all(worker.processor_seconds > before[worker.name] for worker in cluster.workers)


def test_a_group_that_reaches_only_the_coordinator_is_left_out_and_serves_its_files(cluster):
    group, others = cluster.workers[:2], cluster.workers[2:]
    with cluster.connect() as connection:
        connection.execute("; ".join(f"ALTER WORKER '{it.name}' RETIRE" for it in others))
        connection.execute("CREATE TABLE theirs AS SELECT * FROM t WHERE n <= 1000")
        connection.execute("; ".join(f"ALTER WORKER '{it.name}' RESUME" for it in others))
        with network.cut(itertools.product(group, others)):
            join(cluster)
            await_cut_off(cluster, 2)
            assert connection.execute("SELECT sum(n) FROM theirs").fetchall() == [(500500,)]
            connection.execute("INSERT INTO theirs SELECT * FROM theirs")
            assert connection.execute("SELECT sum(n) FROM theirs").fetchall() == [(1001000,)]
        connection.execute("DROP TABLE theirs")


def test_a_copy_is_repaired_over_a_detour(cluster):
    """Its only holder reaches just one worker, and that one takes no copies."""
    source, lost, via, *others = cluster.workers
    with cluster.connect() as connection:
        connection.execute("; ".join(f"ALTER WORKER '{it.name}' RETIRE" for it in [via, *others]))
        before = set(disks.copies_on(lost))
        connection.execute("CREATE TABLE u AS SELECT 1 AS x")
        with network.cut((source, other) for other in [lost, *others]):
            for copy in set(disks.copies_on(lost)) - before:
                copy.unlink()
            wait_until(lambda: workers(cluster)[1][1] == 1, "a detour")
            disks.wait_until_whole(cluster)
        connection.execute("; ".join(f"ALTER WORKER '{it.name}' RESUME" for it in [via, *others]))


def test_a_file_that_no_node_can_reach_is_named(cluster):
    copy = max((it for worker in cluster.workers for it in disks.copies_on(worker)), key=getsize)
    holders = [it for it in cluster.workers if (it.dir / "tables" / copy.name).exists()]
    with contextlib.ExitStack() as stack, cluster.connect() as connection:
        for holder in holders:
            stack.enter_context(network.isolated(holder))
        with pytest.raises(psycopg.errors.IoError, match="no copy of .* can be reached") as raised:
            connection.execute("SELECT sum(n) FROM t")
        assert all(holder.name in raised.value.diag.message_detail for holder in holders)
