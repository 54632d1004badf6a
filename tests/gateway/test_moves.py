"""What a session leaves behind at a coordinator that is still running when it moves."""

import contextlib
import os
import signal
import sqlite3
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness.cluster import Cluster, wait_until
from harness.proxy import Proxy
from tests.gateway.conftest import ROWS, connect, gateway_to
from tests.gateway.test_faults import connect_to_postgres
from tests.test_coordinators import column


@pytest.mark.parametrize("end", ["goodbye", "termination"])
def test_temporary_tables_end_with_a_session_that_has_come_back(tmp_path, end):
    with Cluster(tmp_path / "cluster", workers=2) as cluster:
        proxy = Proxy(cluster.coordinator.doors["sql"])
        open_catalog = connect_to_postgres if cluster.postgres else sqlite3.connect
        with (
            gateway_to(proxy.address, tmp_path) as address,
            contextlib.closing(connect(address)) as client,
            contextlib.closing(open_catalog(cluster.catalog)) as catalog,
        ):
            client.execute("CREATE TEMP TABLE own AS SELECT 7 AS n")
            for _ in range(2):
                proxy.cut()
                assert column(client, "SELECT n FROM own") == [7]
            if end == "goodbye":
                client.close()
            else:
                pids = column(client, "SELECT pg_backend_pid()")
                with cluster.connect(cluster.coordinator) as administrator:
                    administrator.execute("SELECT pg_terminate_backend(%s)", pids)
            wait_until(lambda: column(catalog, "SELECT count(*) FROM tables") == [0], "its drop")


def test_a_session_does_not_move_to_another_cluster(tmp_path):
    with Cluster(tmp_path / "own", workers=1) as own, Cluster(tmp_path / "b", workers=1) as other:
        for cluster in own, other:
            with cluster.connect() as connection:
                connection.execute("CREATE TABLE t (n INT) WITH (copies = 1)")
        other.coordinator.kill()
        servers = ",".join(it.coordinator.doors["sql"] for it in (own, other))
        with (
            gateway_to(servers, tmp_path) as address,
            contextlib.closing(connect(address)) as client,
            ThreadPoolExecutor() as pool,
        ):
            client.execute("INSERT INTO t VALUES (1)")
            other.restart(other.coordinator)
            wait_until(lambda: other.active_workers() == 1, "the other cluster")
            own.coordinator.kill()
            inserting = pool.submit(client.execute, "INSERT INTO t VALUES (2)")
            wait([inserting], timeout=1.5)
            own.restart(own.coordinator)
            inserting.result()
        with own.connect() as connection:
            assert column(connection, "SELECT n FROM t ORDER BY n") == [1, 2]


def test_a_drain_under_a_busy_reader_keeps_rows_that_cannot_be_made_again(pair):
    """The reader notices the drain while the coordinator is still freeing a large spool.

    The answer just fits the 256 MiB that a coordinator fetches for a client that does not read.
    """
    noise = ", ".join(f"md5((n + {number} * random())::text)" for number in range(16))
    sql = f"COPY (SELECT n, concat({noise}), repeat('x', 750) FROM numbers) TO STDOUT"
    spooled = (
        f"SELECT coordinator FROM system.queries WHERE sql LIKE 'COPY%' AND rows_streamed = {ROWS}"
    )
    url = f"postgresql://analyst@{pair.addresses['gateway']}/pivotwell"
    with (
        pair.connect(pair.coordinator) as watcher,
        subprocess.Popen(["psql", "-XAtq", url, "-c", sql], stdout=subprocess.PIPE) as psql,
    ):
        (name,) = wait_until(lambda: column(watcher, spooled), "the whole answer to be spooled")
        numbers = []
        for line in psql.stdout:
            numbers.append(int(line.partition(b"\t")[0]))
            if len(numbers) == ROWS // 5:
                os.kill(next(it.pid for it in pair.coordinators if it.name == name), signal.SIGTERM)
    assert psql.returncode == 0
    assert sorted(numbers) == list(range(1, ROWS + 1))
