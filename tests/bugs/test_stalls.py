"""Queries that are longer than the time between two passing faults."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness.cluster import Cluster

ROWS = 60_000
#: True of every row, and about ten seconds of work for all of them.
DEAR = " AND ".join(f"md5(repeat((n + r)::text, {1000 + turn})) < 'g'" for turn in range(20))


def answer_beside_stalls(folder, sql: str, stall: float, gap: float) -> list[tuple]:
    """One worker after another stalls, until the query ends."""
    with (
        Cluster(folder, workers=3, slots=1, memory="512MiB") as cluster,
        ThreadPoolExecutor() as pool,
    ):
        session = cluster.connect()
        session.execute("CREATE TABLE t (n BIGINT)")
        for part in range(12):
            session.execute(f"INSERT INTO t SELECT * FROM generate_series({part}, {ROWS - 1}, 12)")
        session.execute("SET statement_timeout = '120s'")
        rows = pool.submit(lambda: session.execute(sql).fetchall())
        for worker in itertools.cycle(cluster.workers):
            if wait([rows], gap).done:
                return rows.result()
            worker.pause()
            time.sleep(stall)
            worker.resume()


def test_rec12_one_long_slice_ends_while_workers_stall_in_turn(tmp_path):
    sql = f"""
        SELECT count(*), sum(r) FROM (SELECT n, rank() OVER (ORDER BY n) AS r FROM t) ranked
        WHERE {DEAR}"""
    assert answer_beside_stalls(tmp_path, sql, 1.5, 0.5) == [(ROWS, ROWS * (ROWS + 1) // 2)]


@pytest.mark.parametrize("stall", [1.5, 4])
def test_n14_readers_of_a_shuffle_outlast_the_stalls_of_its_holders(tmp_path, stall):
    """The longer stall is more than a read waits for by itself."""
    sql = f"""
        SELECT count(*), sum(n), sum(r)
        FROM (SELECT n, rank() OVER (PARTITION BY n / 2 ORDER BY n) AS r FROM t) ranked
        WHERE {DEAR}"""
    expected = [(ROWS, ROWS * (ROWS - 1) // 2, ROWS * 3 // 2)]
    assert answer_beside_stalls(tmp_path, sql, stall, 1) == expected
