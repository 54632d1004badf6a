"""What shows only on many workers. Each test first passes its control."""

import contextlib
import os
import resource
import signal
import socket
import ssl
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

from harness import disks
from harness.client import Client
from harness.cluster import Cluster, Node, wait_until
from harness.scenes import attach_queries

#: It keeps a write from its first file for a second or two.
SLOW_ROWS = """
    WITH RECURSIVE slow(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM slow WHERE n < 3000)
    SELECT n FROM slow ORDER BY n
"""
#: One task writes `first`. No row passes its filter, but the plan expects many, and cuts it finely.
CUT_FINELY = """
    WITH first AS MATERIALIZED (SELECT id, s FROM parcels LIMIT 2000000)
    SELECT count(*) FROM (SELECT id FROM first WHERE length(s) + id <= 7 OR id < 0) a, depots b
    WHERE a.id + b.id > 5
    UNION ALL SELECT count(*) FROM first ORDER BY 1
"""
TABLES = {
    "parcels": "SELECT i AS id, substr(md5(i::text), 1, 8 + i % 20) AS s FROM range(2000000) t(i)",
    "depots": "SELECT i AS id FROM range(100000) t(i)",
}


@contextlib.contextmanager
def running(
    folder: Path, workers: int, memory: str = "256MiB", **tables: str
) -> Iterator[tuple[Cluster, Client]]:
    """A cluster with an external table for each query, which DuckDB writes."""
    folder = folder / str(workers)
    with Cluster(folder / "cluster", [folder], workers, 1, memory, "1GiB") as cluster:
        await_all(cluster)
        client = Client(cluster)
        attach_queries(client, folder, 8192, **tables)
        yield cluster, client


def await_all(cluster: Cluster) -> None:
    def all_are_active() -> bool:
        time.sleep(0.3)
        states = list(disks.worker_states(cluster).values())
        return states.count("active") == len(cluster.workers)

    wait_until(all_are_active, "all workers")


def restart(cluster: Cluster, workers: list[Node]) -> None:
    for worker in workers:
        cluster.restart(worker)
    await_all(cluster)


def write_across_a_lost_zone(folder: Path, each: int) -> list[tuple]:
    """A write needs two zones. The third has one worker, which must be found among all the lost."""
    with running(folder, 2 * each + 1) as (cluster, client):
        for number, worker in enumerate(cluster.workers[:-1]):
            worker.command += ["--zone", f"zone-{number % 2}"]
        cluster.workers[-1].command += ["--zone", "zone-2"]
        restart(cluster, cluster.workers)

        def lose_a_zone() -> None:
            for worker in cluster.workers[:-1:2]:
                os.kill(worker.pid, signal.SIGKILL)

        timer = threading.Timer(0.5, lose_a_zone)
        timer.start()
        try:
            client.execute(f"CREATE TABLE t AS {SLOW_ROWS}")
        finally:
            timer.join()
        return client.run("SELECT count(*) FROM t").rows


@pytest.mark.alone
def test_m1_a_write_outlives_a_zone_of_any_size(tmp_path):
    for each in 16, 17:
        assert write_across_a_lost_zone(tmp_path, each) == [(3000,)]


def test_m2_a_write_finds_the_workers_that_have_room(tmp_path):
    """The full workers are the oldest, as after others were added to a cluster that had filled."""
    for full in 11, 12:
        with running(tmp_path, full + 4) as (cluster, client):
            for worker in cluster.workers[:full]:
                worker.command[worker.command.index("--disk") + 1] = "64KiB"
            restart(cluster, cluster.workers[:full])
            restart(cluster, cluster.workers[full:])
            client.execute(
                "CREATE TABLE t AS SELECT i, md5(i::text) FROM generate_series(1, 15000) s(i)"
            )
            assert client.run("SELECT count(*) FROM t").rows == [(15000,)]


@pytest.mark.long
def test_m3_a_worker_that_all_others_have_called_can_still_scan(tmp_path):
    """It needs about 15 GiB. It is the connections that count, so the long query may end anyhow."""
    scan = "SELECT count(DISTINCT id), max(s) FROM parcels"
    for workers, scans in (64, 20), (1000, 100):
        with running(tmp_path, workers, "192MiB", **TABLES) as (_, client):
            expected = client.run(scan).rows
            with contextlib.suppress(psycopg.errors.QueryCanceled, psycopg.errors.OutOfMemory):
                client.run(CUT_FINELY, timeout_seconds=15)
            busy = "SELECT 1 FROM system.workers WHERE running_tasks > 0"
            wait_until(lambda busy=busy: not client.records(busy), "an idle cluster")
            time.sleep(10)
            # A worker that was found slow gets no task for 30 s.
            for _ in range(scans):
                assert client.run(scan).rows == expected
                time.sleep(0.4)


def call_and_stay(cluster: Cluster, callers: int, connections: contextlib.ExitStack) -> None:
    """Connects to the first worker as its peers do. It may refuse, close or keep them waiting."""
    keys, (host, port) = cluster.folder / "certificates", cluster.workers[0].address.split(":")
    tls = ssl.create_default_context(cafile=keys / "ca.crt")
    tls.check_hostname = False
    tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
    tls.load_cert_chain(keys / "tls.crt", keys / "tls.key")
    tls.set_alpn_protocols(["h2"])

    def frame(kind: int, flags: int, body: bytes = b"") -> bytes:
        return len(body).to_bytes(3, "big") + bytes([kind, flags, 0, 0, 0, 0]) + body

    # Settings, a full frame of a kind that is ignored, and a ping.
    frames = frame(4, 0) + frame(4, 1) + frame(240, 0, bytes(64 << 10)) + frame(6, 0, b"its ping")

    def call(share: int) -> None:
        with contextlib.suppress(OSError):
            for _ in range(share):
                plain = socket.create_connection((host, int(port)), 5)
                plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                connection, heard = connections.enter_context(tls.wrap_socket(plain)), b""
                connection.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frames)
                while b"its ping" not in heard and (more := connection.recv(4096)):
                    heard += more

    with ThreadPoolExecutor(8) as threads:
        list(threads.map(call, [callers // 8] * 8))


def test_m3_a_worker_with_many_idle_callers_can_still_scan(tmp_path):
    """These callers leave less behind than real ones, so there are more of them."""
    scan = "SELECT count(DISTINCT id), max(s) FROM parcels"
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with (
        running(tmp_path, 1, "192MiB", parcels=TABLES["parcels"]) as (cluster, client),
        contextlib.ExitStack() as connections,
    ):
        expected = client.run(scan).rows
        for _ in range(4):
            call_and_stay(cluster, 600, connections)
            assert client.run(scan).rows == expected


def read_across_a_pause(folder: Path, workers: int) -> list[tuple]:
    """The file's only holder pauses for 16 s, and so does a worker that has no file."""
    with running(folder, workers) as (cluster, client):
        client.execute(
            "CREATE TABLE t WITH (copies = 1) AS SELECT i FROM generate_series(1, 1000) s(i)"
        )
        (holder,) = (worker for worker in cluster.workers if disks.copies_on(worker))
        paused = [holder, next(it for it in reversed(cluster.workers) if it is not holder)]
        for worker in paused:
            worker.pause()
        timer = threading.Timer(16, lambda: [worker.resume() for worker in paused])
        timer.start()
        try:
            return client.run("SELECT sum(i) FROM t").rows
        finally:
            timer.join()


@pytest.mark.alone
def test_m4_a_read_waits_for_its_one_holder_though_another_worker_is_silent(tmp_path):
    for workers in 8, 130:
        assert read_across_a_pause(tmp_path, workers) == [(500500,)]


def test_m6_an_order_inside_min_or_max_is_obeyed_or_refused(tmp_path):
    with running(tmp_path, 1, parcels=TABLES["parcels"]) as (_, client):
        assert client.run("SELECT min(id) FROM parcels").rows == [(0,)]
        with contextlib.suppress(psycopg.errors.FeatureNotSupported):
            assert client.run("SELECT min(id ORDER BY s) FROM parcels").rows == [(0,)]
