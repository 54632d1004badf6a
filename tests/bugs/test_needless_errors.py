"""Explicit errors that the independent check has met, and that no document allows."""

import contextlib
import time
import urllib.parse

import pytest

from harness.cluster import Cluster, wait_until
from harness.postgres import Postgres
from harness.proxy import Proxy
from tests.bugs import known_issue
from tests.bugs.test_storage import run


@known_issue(
    "EXCEPT ALL and INTERSECT ALL count as rows that can vary",
    fails_with="40001: rows that cannot be computed again",
)
@pytest.mark.parametrize(
    ("operator", "others", "rows"), [("EXCEPT", 1_000, 599_000), ("INTERSECT", 500_000, 500_000)]
)
def test_p18_a_set_operation_outlives_all_holders_of_its_rows(tmp_path, operator, others, rows):
    side = """SELECT v % 300000 AS k, repeat(md5((v % 300000)::text), 15) AS p
        FROM generate_series(1, {}) g(v)"""
    sql = f"{side.format(600_000)} {operator} ALL {side.format(others)}"
    sql = f"SELECT k, repeat(p, 4) FROM ({sql}) d ORDER BY k"
    with Cluster(tmp_path, workers=2, slots=1) as cluster, cluster.connect() as connection:
        connection.execute(f"BEGIN; DECLARE c CURSOR FOR {sql}")
        assert connection.execute("FETCH 1 FROM c").rowcount == 1
        for worker in cluster.workers:
            worker.kill()
        for worker in cluster.workers:
            cluster.restart(worker)
        assert connection.execute("MOVE ALL IN c").statusmessage == f"MOVE {rows - 1}"


class ForgetfulProxy(Proxy):
    """After `forget`, the connections that were open carry nothing, and new ones work."""

    forgotten = ()

    def forget(self):
        self.forgotten = [end for pair in self._pairs for end in pair]

    def _pass_on(self, source, target):
        with contextlib.suppress(OSError):
            while (data := source.recv(65536)) and source not in self.forgotten:
                target.sendall(data)


@pytest.mark.parametrize("idle_seconds", [0, 3])
def test_p57_a_query_outlives_dead_connections_to_the_catalog(tmp_path, idle_seconds):
    """A busy coordinator meets a dead connection in a renewal, and an idle one in a read."""
    wide = "SELECT n, repeat('x', 500) FROM generate_series(1, 300000) g(n)"
    failed = "SELECT 1 FROM system.queries WHERE state = 'failed'"
    with contextlib.closing(Postgres()) as postgres:
        url = urllib.parse.urlsplit(postgres.url)
        address = f"{url.hostname}:{url.port}"
        options = {"workers": 2, "slots": 1, "coordinators": 2, "catalog": "sqlite"}
        with Cluster(tmp_path, flags=["--catalog", postgres.url], **options) as cluster:
            cut_off, proxy = cluster.coordinator, ForgetfulProxy(address)
            cut_off.command = [it.replace(address, proxy.address) for it in cut_off.command]
            cluster.restart(cut_off)
            wait_until(lambda: cluster.active_workers(cut_off) == 2, "its workers")
            cluster.addresses = cluster.coordinators[1].doors
            with contextlib.closing(cluster.connect(cut_off)) as connection:
                connection.execute(f"BEGIN; DECLARE c CURSOR FOR {wide}; FETCH 1 FROM c")
                time.sleep(idle_seconds)
                proxy.forget()
                assert proxy.forgotten
                with contextlib.suppress(TimeoutError):
                    wait_until(lambda: run(cluster, failed), "it to be given up", 20)
                assert connection.execute("MOVE ALL IN c").statusmessage == "MOVE 299999"
