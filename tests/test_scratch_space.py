"""Queries that do not fit the disks together take turns, and only one that never fits fails."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.client import Client
from harness.cluster import Cluster, wait_until

ROWS = 1_600_000
SIDE = f"(SELECT md5(value::text) AS k FROM generate_series(1, {ROWS}))"
#: It needs about half of two disks of 100 MiB.
JOIN = f"SELECT count(*) FROM {SIDE} a JOIN {SIDE} b USING (k)"


def run(cluster: Cluster, sql: str, user: str = "ann") -> list[tuple]:
    with cluster.connect(user=user) as connection:
        connection.execute("SET pivotwell.join_strategy = shuffle")
        return connection.execute(sql).fetchall()


def reasons_for_discards(cluster: Cluster) -> set[str]:
    with contextlib.closing(Client(cluster)) as client:
        joins = client.records("SELECT query_id FROM system.queries WHERE sql LIKE 'SELECT count%'")
        of_one = "SELECT reason FROM system.query_discards WHERE query_id = {}"
        return {it.reason for join in joins for it in client.records(of_one.format(join.query_id))}


@pytest.mark.parametrize("users", [["ann"] * 4, ["ann", "bob", "cy", "di"]], ids=["one", "four"])
def test_four_queries_that_each_need_half_of_the_disks_all_finish(tmp_path, users):
    with (
        ThreadPoolExecutor(4) as pool,
        Cluster(tmp_path, workers=2, slots=1, memory="256MiB", disk="100MiB") as cluster,
    ):
        # Now and then they run so nearly in turn that all fit. Each round must be right.
        for _ in range(10):
            assert list(pool.map(lambda user: run(cluster, JOIN, user), users)) == [[(ROWS,)]] * 4
            if "disk_full" in reasons_for_discards(cluster):
                break
        else:
            pytest.fail("the disks never filled")


def test_a_chain_of_shuffles_needs_room_for_only_two_of_them(tmp_path):
    rows = ROWS // 2
    sql = f"SELECT value::text AS k FROM generate_series(1, {rows})"
    for _ in range(10):
        sql = f"SELECT DISTINCT md5(k) AS k FROM ({sql}) t"
    with Cluster(tmp_path, workers=2, slots=1, memory="256MiB", disk="60MiB") as cluster:
        assert run(cluster, f"SELECT count(k) FROM ({sql}) t") == [(rows,)]


def test_one_small_disk_fails_no_query_that_the_others_have_room_for(tmp_path):
    with Cluster(tmp_path, workers=3, slots=1, memory="256MiB", disk="400MiB") as cluster:
        small = cluster.workers[0]
        small.command[small.command.index("--disk") + 1] = "10MiB"
        cluster.restart(small)
        wait_until(lambda: cluster.active_workers() == 3, "the worker")
        assert run(cluster, JOIN) == [(ROWS,)]
