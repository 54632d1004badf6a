"""Several coordinators are one cluster, on either catalog, and no stranger is part of it."""

import contextlib
import os
import shutil
import socket
import subprocess
import tempfile
import threading
from pathlib import Path

import psycopg
import pytest

from harness import paths
from harness.cluster import Cluster, RemoteCluster, wait_until
from harness.ports import free_address
from harness.postgres import Postgres

ENDLESS = "SELECT count(*) FROM generate_series(1, 1000000000000) t(n) WHERE n % 7 = 3"
SHORT = "SELECT count(*) FROM generate_series(1, 10)"


@pytest.fixture(params=["sqlite", "postgres"])
def three(request, tmp_path):
    options = {"coordinators": 3, "catalog": request.param, "flags": ["--max-running", "2"]}
    with Cluster(tmp_path, workers=2, slots=1, **options) as cluster:
        yield cluster


def column(connection, sql: str) -> list:
    return [value for (value,) in connection.execute(sql)]


def with_flags(command: list[str], **flags) -> list[str]:
    command = list(command)
    for name, value in flags.items():
        command[command.index(f"--{name}") + 1] = str(value)
    return command


@contextlib.contextmanager
def running(command: list[str], log: Path):
    with log.open("w") as output, subprocess.Popen(command, stderr=output) as process:
        try:
            yield process
        finally:
            process.kill()


def test_a_change_at_one_is_seen_at_once_by_the_others(three):
    first, second, third = (three.connect(node) for node in three.coordinators)
    with first, second, third:
        for number in range(3):
            first.execute(f"CREATE TABLE t AS SELECT {number} AS n")
            second.execute("INSERT INTO t VALUES (10)")
            assert column(third, "SELECT sum(n) FROM t") == [number + 10]
            third.execute("DROP TABLE t")
            with pytest.raises(psycopg.errors.UndefinedTable):
                second.execute("SELECT * FROM t")
        names = [node.name for node in three.coordinators]
        assert column(third, "SELECT name FROM system.coordinators ORDER BY 1") == names
        assert column(first, "SELECT DISTINCT coordinator FROM system.queries ORDER BY 1") == names


def test_the_limit_is_the_clusters_and_any_coordinator_cancels_any_query(three):
    with contextlib.ExitStack() as stack, three.connect() as watcher:
        clients = [stack.enter_context(three.connect(node)) for node in three.coordinators * 2]
        for client in clients:
            client.pgconn.send_query(ENDLESS.encode())

        def ids(state: str) -> list[int]:
            return column(watcher, f"SELECT query_id FROM system.queries WHERE state = '{state}'")

        waits = "SELECT 1 FROM system.queries WHERE waiting_for LIKE 'admission: 2 queries%'"
        wait_until(lambda: len(column(watcher, waits)) == 4, "four queries to be queued")
        for left in range(6, 0, -1):
            wait_until(lambda n=left: len(ids("queued")) == max(0, n - 2), "the next one's turn")
            wait_until(lambda n=left: len(ids("running")) == min(2, n), "the limit to be reached")
            watcher.execute(f"CANCEL QUERY {ids('running')[0]}")
            wait_until(lambda n=left: len(ids("cancelled")) == 7 - n, "the cancellation")
        for client in clients:
            result = client.pgconn.get_result()
            assert result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) == b"57014"
            assert client.pgconn.get_result() is None
        with pytest.raises(psycopg.errors.UndefinedObject):
            watcher.execute("CANCEL QUERY 987654")


def test_a_cancel_request_may_come_to_any_coordinator(three):
    """As it does behind a load balancer."""
    host, port = three.coordinators[2].doors["sql"].split(":")
    with socket.create_connection((host, int(port))) as session:
        startup = b"\0\3\0\0user\0ada\0database\0pivotwell\0\0"
        session.sendall((len(startup) + 4).to_bytes(4) + startup)
        heard = b""
        while not heard.endswith(b"Z\0\0\0\5I"):
            heard += session.recv(4096)
        key = heard.partition(b"K\0\0\0\x0c")[2][:8]
        session.sendall(b"Q" + (len(ENDLESS) + 5).to_bytes(4) + ENDLESS.encode() + b"\0")
        with three.connect() as watcher:
            states = "SELECT state FROM system.queries"
            wait_until(lambda: column(watcher, states), "the query to begin")
            host, port = three.addresses["sql"].split(":")
            with socket.create_connection((host, int(port))) as other:
                other.sendall((16).to_bytes(4) + (80877102).to_bytes(4) + key)
            wait_until(lambda: column(watcher, states) == ["cancelled"], "the cancellation")


def test_one_that_stalls_while_it_writes_holds_up_no_other(three):
    busy, done = three.coordinators[1], threading.Event()

    def write(number: int) -> None:
        with three.connect(busy) as connection:
            while not done.is_set():
                with contextlib.suppress(psycopg.Error):
                    connection.execute(f"CREATE OR REPLACE VIEW v{number} AS SELECT 1")

    writers = [threading.Thread(target=write, args=[number]) for number in range(8)]
    try:
        for writer in writers:
            writer.start()
        with three.connect() as connection:
            for _ in range(6):
                done.wait(0.1)
                busy.pause()
                connection.execute("CREATE OR REPLACE VIEW own AS SELECT 1")
                assert column(connection, SHORT) == [10]
                busy.resume()
    finally:
        done.set()
        busy.resume()
        for writer in writers:
            writer.join()


def test_the_workers_find_a_coordinator_that_is_added(three, tmp_path):
    ports = {name: free_address() for name in ("sql", "flight", "http", "listen")}
    command = with_flags(three.coordinator.command, name="late", dir=tmp_path / "late", **ports)
    with running(command, tmp_path / "late.log"):
        wait_until(lambda: "a worker joined" in (tmp_path / "late.log").read_text(), "a worker")
        with RemoteCluster(ports["sql"]).connect() as connection:
            assert column(connection, SHORT) == [10]


def test_a_coordinator_waits_for_a_database_that_is_not_up_yet(tmp_path):
    with Cluster(tmp_path, workers=1, catalog="postgres") as cluster:
        cluster.postgres.crash()
        cluster.restart(cluster.coordinator)
        wait_until(lambda: "cannot start yet" in cluster.log.read_text(), "the first try to fail")
        cluster.postgres.start()
        wait_until(lambda: cluster.active_workers() == 1, "the coordinator")
        with cluster.connect() as connection:
            assert column(connection, SHORT) == [10]


def test_a_node_of_another_cluster_is_told_so(tmp_path):
    with Cluster(tmp_path / "a", workers=1) as ours, Cluster(tmp_path / "b", workers=1) as theirs:
        stranger, log = theirs.workers[0], tmp_path / "stranger.log"
        stranger.kill()
        command = with_flags(stranger.command, coordinator=ours.coordinator.address)
        with running(command, log):
            wait_until(lambda: "belongs to another cluster" in log.read_text(), "a refusal")
        with running(with_flags(command, certificates=ours.folder / "certificates"), log) as worker:
            assert worker.wait(timeout=30) != 0
        assert "belongs to another cluster: its id is" in log.read_text()
        assert "belongs to another cluster" in ours.log_of(ours.coordinator)
        assert ours.active_workers() == 1


def test_the_databases_certificate_is_verified_if_the_url_asks(tmp_path):
    with tempfile.TemporaryDirectory() as folder:
        for name in ("server", "other"):
            request = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=db -addext "
            request += "subjectAltName=IP:127.0.0.1 -addext basicConstraints=critical,CA:FALSE "
            request += f"-keyout {name}.key -out {name}.crt"
            subprocess.run(request.split(), cwd=folder, check=True, capture_output=True)
        if os.geteuid() == 0:
            shutil.chown(folder, "nobody")
            shutil.chown(f"{folder}/server.key", "nobody")
        files = {"ssl_cert_file": f"{folder}/server.crt", "ssl_key_file": f"{folder}/server.key"}
        with contextlib.closing(Postgres(ssl="on", **files)) as server:

            def back_up(options: str) -> subprocess.CompletedProcess:
                command = [paths.PROGRAM, "backup", "--catalog", f"{server.url}?{options}"]
                return subprocess.run(
                    [*command, "--to", tmp_path / "copy"], capture_output=True, text=True
                )

            assert back_up("sslmode=require").returncode == 0
            assert back_up(f"sslmode=verify-full&sslrootcert={folder}/server.crt").returncode == 0
            refused = back_up(f"sslmode=verify-full&sslrootcert={folder}/other.crt")
            assert refused.returncode != 0 and "certificate" in refused.stderr
