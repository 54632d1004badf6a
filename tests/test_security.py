"""Only members reach a node, and nothing that anyone sends to any port harms it."""

import contextlib
import itertools
import random
import resource
import shutil
import socket
import ssl
import struct
import subprocess
from pathlib import Path

import duckdb
import psycopg
import pytest

from harness import paths
from harness.cluster import Cluster, wait_until

MEMBER = "node.pivotwell.internal"
PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
DATA, HEADERS, SETTINGS, GOAWAY = 0, 1, 4, 7
END_STREAM, END_HEADERS = 1, 4
TLS_ALERT = b"\x15\x03"

SHUFFLE = """
    SELECT count(*)
    FROM generate_series(1::int8, 300000) a JOIN generate_series(1::int8, 300000) b USING (value)
"""


def pivotwell(*arguments) -> subprocess.CompletedProcess:
    return subprocess.run([paths.PROGRAM, *arguments], capture_output=True, text=True, timeout=60)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), workers=2) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def strangers(tmp_path_factory) -> Path:
    """The certificates of another cluster."""
    folder = tmp_path_factory.mktemp("strangers")
    assert pivotwell("certificates", "--dir", folder).returncode == 0
    return folder


def active(cluster: Cluster) -> list[str]:
    with cluster.connect() as connection:
        rows = connection.execute("SELECT name FROM system.workers WHERE state = 'active'")
        return sorted(name for (name,) in rows)


def assert_unharmed(cluster: Cluster) -> None:
    wait_until(lambda: active(cluster) == [it.name for it in cluster.workers], "just its workers")
    with cluster.connect() as connection:
        connection.execute("SET pivotwell.join_strategy = shuffle")
        assert connection.execute(SHUFFLE).fetchall() == [(300000,)]
    for node in cluster.nodes:
        assert node.alive and "panicked" not in cluster.log_of(node)


def dial(address: str) -> socket.socket:
    host, port = address.rsplit(":", 1)
    return socket.create_connection((host, int(port)), timeout=30)


def is_listening(address: str) -> bool:
    with contextlib.suppress(ConnectionError), dial(address):
        return True
    return False


def dial_with_tls(cluster: Cluster, address: str, certificates: Path | None) -> ssl.SSLSocket:
    """Trusts the cluster, so that it is the node that does any refusing."""
    context = ssl.create_default_context(cafile=cluster.folder / "certificates/ca.crt")
    context.set_alpn_protocols(["h2"])
    if certificates:
        context.load_cert_chain(certificates / "tls.crt", certificates / "tls.key")
    return context.wrap_socket(dial(address), server_hostname=MEMBER)


def last_words(peer: socket.socket, message: bytes) -> bytes:
    """All that the node says before it hangs up. Times out if it does not."""
    heard = b""
    with peer, contextlib.suppress(ConnectionError, ssl.SSLError):
        with contextlib.suppress(ConnectionError):
            peer.sendall(message)
        while more := peer.recv(1 << 16):
            heard += more
    return heard


def frame(kind: int, flags: int, stream: int, payload: bytes = b"") -> bytes:
    return len(payload).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream) + payload


HELLO = PREFACE + frame(SETTINGS, 0, 0)


def call(role: str, message: bytes) -> bytes:
    """A gRPC call to the one method that a node serves."""
    methods = {
        "coordinator": "/pivotwell.Control/Join",
        "worker": "/arrow.flight.protocol.FlightService/DoGet",
    }
    headers = {
        ":method": "POST",
        ":scheme": "http",
        ":path": methods[role],
        ":authority": MEMBER,
        "content-type": "application/grpc",
        "pivotwell-version": pivotwell("--version").stdout.split()[1],
    }
    block = "".join(f"\0{chr(len(k))}{k}{chr(len(v))}{v}" for k, v in headers.items()).encode()
    return HELLO + frame(HEADERS, END_HEADERS, 1, block) + frame(DATA, END_STREAM, 1, message)


def first_answer(peer: socket.socket, message: bytes) -> tuple[int, int]:
    """The kind and flags of the first frame that answers a call or ends the connection."""
    with peer, peer.makefile("rb") as frames:
        peer.sendall(message)
        while True:
            header = frames.read(9)
            frames.read(int.from_bytes(header[:3], "big"))
            if header[3] in (HEADERS, GOAWAY):
                return header[3], header[4]


GARBAGE = {
    "noise": random.Random(1).randbytes(1 << 20),
    "ones": b"\xff" * (1 << 16),
    "zeros": bytes(1 << 16),
    "a huge TLS record": b"\x16\x03\x01\xff\xff" + bytes(1 << 16),
    "a huge TLS hello": b"\x16\x03\x01\x00\x08\x01\xff\xff\xff" + bytes(1 << 16),
    "a huge PostgreSQL startup": struct.pack(">II", 0x7FFFFFFF, 3 << 16) + bytes(1 << 16),
    "a huge HTTP header": b"GET / HTTP/1.1\r\nx: " + b"x" * (8 << 20),
    "a huge HTTP/2 frame": HELLO + b"\xff\xff\xff" + bytes(1 << 20),
}


@pytest.mark.parametrize("garbage", GARBAGE)
def test_garbage_is_hung_up_on_at_every_port(cluster, garbage):
    for address in {*cluster.addresses.values(), *(node.address for node in cluster.nodes)}:
        assert b"200 OK" not in last_words(dial(address), GARBAGE[garbage])
    assert_unharmed(cluster)


def test_plaintext_is_never_answered(cluster):
    for node in cluster.nodes:
        heard = last_words(dial(node.address), call(node.role, bytes(5)))
        assert heard == b"" or (heard.startswith(TLS_ALERT) and len(heard) == 7)
    assert_unharmed(cluster)


def test_only_a_member_gets_past_the_handshake(cluster, strangers):
    for node in cluster.nodes:
        with dial_with_tls(cluster, node.address, cluster.folder / "certificates") as member:
            member.sendall(HELLO)
            assert member.version() == "TLSv1.3" and member.recv(9)[3] == SETTINGS
        for certificates, alert in [(strangers, "UNKNOWN_CA"), (None, "CERTIFICATE_REQUIRED")]:
            with (
                pytest.raises(ssl.SSLError, match=alert),
                dial_with_tls(cluster, node.address, certificates) as stranger,
            ):
                stranger.recv(1)
    for port in ("sql", "http"):
        with pytest.raises((ssl.SSLError, ConnectionError)):
            dial_with_tls(cluster, cluster.addresses[port], strangers)
    assert_unharmed(cluster)


def test_a_member_that_talks_nonsense_is_refused_too(cluster):
    noise = random.Random(2).randbytes(1000)
    messages = [
        struct.pack(">BI", 0, 0xFFFFFFFF) + noise,
        struct.pack(">BI", 0, 0x3FFFFFFF) + noise,
        struct.pack(">BI", 0, len(noise)) + noise,
        struct.pack(">BI", 0, 12) + b"\x0a\x0a" + b"\xff" * 10,
    ]
    for node in cluster.nodes:
        member = (cluster, node.address, cluster.folder / "certificates")
        for message in messages:
            # A call that is refused ends with its first headers.
            answer = first_answer(dial_with_tls(*member), call(node.role, message))
            assert answer == (HEADERS, END_HEADERS | END_STREAM)
        oversized = HELLO + b"\xff\xff\xff" + struct.pack(">BBI", DATA, 0, 1)
        assert first_answer(dial_with_tls(*member), oversized)[0] == GOAWAY
        last_words(dial_with_tls(*member), noise)
    assert_unharmed(cluster)


@pytest.mark.parametrize("foreign", [True, False])
def test_a_worker_that_is_no_member_never_joins(cluster, strangers, tmp_path, foreign):
    command = [paths.PROGRAM, "worker", "--coordinator", cluster.coordinator.address]
    command += ["--listen", "127.0.0.1:0", "--dir", tmp_path, "--slots", "1", "--memory", "1GiB"]
    command += ["--certificates", strangers] * foreign
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as worker:
        try:
            verdict = next(line for line in worker.stderr if "join" in line)
            assert "cannot join" in verdict and ("certificate" in verdict or not foreign)
            assert_unharmed(cluster)
        finally:
            worker.kill()


def test_stalled_handshakes_keep_no_member_waiting(cluster):
    limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))
    for node in cluster.nodes:
        with contextlib.ExitStack() as stack:
            stalled = [stack.enter_context(dial(node.address)) for _ in range(1100)]
            for peer in stalled[-50::2]:
                peer.sendall(b"\x16\x03\x01\x02\x00\x01")
            with dial_with_tls(cluster, node.address, cluster.folder / "certificates") as member:
                assert member.recv(9)[3] == SETTINGS
            stalled[-1].setblocking(False)
            with pytest.raises(BlockingIOError):
                stalled[-1].recv(1)
            assert stalled[0].recv(1) == b""
            assert_unharmed(cluster)
            if node is cluster.nodes[-1]:
                stalled[-1].settimeout(30)
                assert stalled[-1].recv(1) == b""


@pytest.mark.parametrize(
    "command",
    [
        "worker --listen 0.0.0.0:0 --advertise somewhere:1 --memory 1GiB",
        "coordinator --sql 127.0.0.1:0 --http 127.0.0.1:0 --flight 0.0.0.0:0",
        "coordinator --sql 127.0.0.1:0 --http 127.0.0.1:0 --flight 127.0.0.1:0 --listen 0.0.0.0:0",
        "coordinator --sql 0.0.0.0:0 --http 127.0.0.1:0 --flight 127.0.0.1:0",
        "coordinator --sql 127.0.0.1:0 --http 0.0.0.0:0 --flight 127.0.0.1:0",
    ],
)
def test_no_node_listens_beyond_loopback_without_certificates(tmp_path, command):
    node = pivotwell(*command.split(), "--dir", tmp_path)
    assert node.returncode == 1 and "without certificates" in node.stderr
    assert "pivotwell certificates" in node.stderr


@pytest.mark.parametrize(("file", "blamed"), [("ca.crt", "tls.crt"), ("tls.key", "tls.key")])
def test_files_that_do_not_belong_together_are_named(strangers, tmp_path, file, blamed):
    assert pivotwell("certificates", "--dir", tmp_path).returncode == 0
    (tmp_path / file).write_bytes((strangers / file).read_bytes())
    node = pivotwell("worker", "--certificates", tmp_path)
    assert node.returncode == 1 and f"{blamed}: " in node.stderr


def test_keys_are_private_and_never_replaced(own_cluster):
    folder = own_cluster.folder / "certificates"
    key = (folder / "tls.key").read_bytes()
    assert (folder / "tls.key").stat().st_mode & 0o777 == 0o600
    assert pivotwell("certificates", "--dir", folder).returncode == 1
    own_cluster.stop()
    own_cluster.start()
    assert (folder / "tls.key").read_bytes() == key


def test_a_member_is_known_at_any_address(own_cluster):
    for number, worker in enumerate(own_cluster.workers):
        port = worker.address.rsplit(":", 1)[1]
        worker.command[worker.command.index("--listen") + 1] = f"0.0.0.0:{port}"
        worker.command += ["--advertise", f"127.9.9.{number + 1}:{port}"]
        own_cluster.restart(worker, empty_disk=True)
    moved = "SELECT count(*) FROM system.workers WHERE address LIKE '127.9.9.%'"
    with own_cluster.connect() as connection:
        wait_until(lambda: connection.execute(moved).fetchone() == (4,), "the workers to move")
    assert_unharmed(own_cluster)


def test_a_worker_reads_only_what_it_allows_itself(tmp_path):
    """The coordinator allows both folders, and the worker one, from which a link leads out."""
    for name in ("open", "closed", "linked"):
        (tmp_path / name).mkdir()
    for name in ("open", "closed"):
        duckdb.sql(f"COPY (FROM range(1000)) TO '{tmp_path}/{name}/t.parquet'")
    (tmp_path / "linked/t.parquet").symlink_to(tmp_path / "closed/t.parquet")
    with Cluster(tmp_path / "cluster", [tmp_path], workers=1) as cluster, cluster.connect() as sql:
        (worker,) = cluster.workers
        allowed = f"{tmp_path}/open,{tmp_path}/linked"
        worker.command[worker.command.index("--allow-path") + 1] = allowed
        cluster.restart(worker)
        for name in ("open", "closed", "linked"):
            location = f"'{tmp_path}/{name}/t.parquet'"
            sql.execute(f"CREATE EXTERNAL TABLE {name}_t STORED AS PARQUET LOCATION {location}")
        assert sql.execute("SELECT sum(range) FROM open_t").fetchone() == (499500,)
        for name in ("closed", "linked"):
            with pytest.raises(psycopg.errors.InsufficientPrivilege, match="workers may read"):
                sql.execute(f"SELECT sum(range) FROM {name}_t")


def test_certificates_can_be_changed_one_node_at_a_time(strangers, tmp_path):
    with Cluster(tmp_path / "cluster", workers=2) as cluster:
        old = cluster.folder / "certificates"
        both = (old / "ca.crt").read_text() + (strangers / "ca.crt").read_text()
        steps = [tmp_path / "trusting", tmp_path / "changed", strangers]
        for step, keys in zip(steps, [old, strangers], strict=False):
            shutil.copytree(keys, step)
            (step / "ca.crt").write_text(both)
        for step, node in itertools.product(steps, cluster.nodes):
            node.command[node.command.index("--certificates") + 1] = str(step)
            cluster.restart(node)
            wait_until(lambda: all(is_listening(it.address) for it in cluster.nodes), "its return")
            assert_unharmed(cluster)
