"""The harness fails no test by itself, and explains those that fail."""

import contextlib
import errno
import os
import socket
import subprocess
import sys
from urllib.parse import urlparse

import pytest

from harness import paths, ports
from harness.cluster import Cluster, wait_until
from harness.postgres import Postgres
from harness.proxy import Proxy

SMALL = {"workers": 1, "slots": 1, "memory": "256MiB"}

FAILING_BESIDE_CLUSTERS = f"""
import pytest
from harness.cluster import Cluster, wait_until

def break_and_fail(cluster):
    cluster.workers[0].command.append("--no-such-flag")
    cluster.restart(cluster.workers[0]).wait()
    wait_until(lambda: False, "the worker", 0)

@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path, **{SMALL}) as cluster:
        yield cluster

def test_of_a_fixture(cluster):
    break_and_fail(cluster)

def test_of_its_own(tmp_path):
    with Cluster(tmp_path, **{SMALL}) as cluster:
        break_and_fail(cluster)

@pytest.mark.timeout(1, func_only=True)
def test_that_hangs(cluster):
    wait_until(lambda: False, "ever")
"""


def parts(address: str) -> tuple[str, int]:
    host, port = address.split(":")
    return host, int(port)


def is_held(address: str) -> bool:
    with socket.socket() as stranger:
        try:
            stranger.bind(parts(address))
        except OSError as error:
            return error.errno == errno.EADDRINUSE
    return False


def printed_by_pytest(folder, tests: str, *options: str) -> str:
    (folder / "test_inner.py").write_text(tests)
    command = [sys.executable, "-m", "pytest", "-c", "pyproject.toml", "-p", "no:cacheprovider"]
    command += [f"--rootdir={folder}", f"--confcutdir={folder}", f"--basetemp={folder / 'inner'}"]
    return subprocess.run(
        [*command, *options, folder / "test_inner.py"],
        cwd=paths.ROOT,
        env=os.environ | {"CI": "true"},
        capture_output=True,
        text=True,
        timeout=300,
    ).stdout


def test_n35_no_stranger_gets_the_port_of_a_database_that_has_crashed():
    with contextlib.closing(Postgres()) as server:
        server.crash()
        assert is_held(f"127.0.0.1:{urlparse(server.url).port}")
        server.start()
        server.administer("SELECT 1")


def test_n35_no_stranger_gets_a_port_of_a_stopped_cluster(tmp_path):
    with Cluster(tmp_path, **SMALL) as cluster:
        cluster.stop()
        for address in [*(node.address for node in cluster.nodes), *cluster.addresses.values()]:
            assert is_held(address)
        for node in cluster.nodes:
            cluster.restart(node)
        wait_until(lambda: cluster.active_workers() == 1, "the worker")


def test_n35_a_proxy_and_its_target_keep_their_ports_while_the_target_is_away():
    target = ports.free_address()
    proxy = Proxy(target)
    with socket.create_connection(parts(proxy.address)) as early:
        assert early.recv(1) == b""
    assert is_held(target)
    with (
        socket.create_server(parts(target)) as server,
        socket.create_connection(parts(proxy.address)) as client,
        server.accept()[0] as served,
    ):
        served.sendall(b"x")
        assert client.recv(1) == b"x"


def test_n35_a_failure_shows_the_nodes_that_have_ended_and_their_logs(tmp_path):
    printed = printed_by_pytest(tmp_path, FAILING_BESIDE_CLUSTERS)
    assert printed.count("worker-0 has ended with 2") == 2, printed
    assert printed.count("unexpected argument '--no-such-flag'") == 2, printed
    assert printed.count("0 of 2 nodes have ended") == 1, printed
    assert printed.count("==> worker-0.log") == 3, printed


@pytest.mark.parametrize("verbosity", ["-q", "-vv"])
def test_n37_two_large_answers_are_told_apart_by_their_first_difference(tmp_path, verbosity):
    tests = """def test_rows():
        rows = [(n,) for n in range(1_200_000)]
        assert rows[:7] + rows[600_000:] + rows[7:600_000] == rows"""
    assert "At index 7 diff: (600000,) != (7,)" in printed_by_pytest(tmp_path, tests, verbosity)


def test_n52_only_a_failed_test_keeps_its_folder(tmp_path):
    tests = """import pytest
@pytest.mark.parametrize("outcome", ["passed", "failed"])
def test_it(tmp_path, outcome):
    (tmp_path / f"{outcome}.mark").touch()
    assert outcome == "passed"
"""
    printed_by_pytest(tmp_path, tests)
    assert {path.name for path in tmp_path.rglob("*.mark")} == {"failed.mark"}


@pytest.mark.parametrize("passes", [True, False])
def test_n52_so_does_only_the_fixture_of_a_module_that_has_failed(tmp_path, passes):
    tests = f"""import pytest
@pytest.fixture(scope="module")
def shared(tmp_path_factory):
    folder = tmp_path_factory.mktemp("shared")
    yield
    (folder / "ended.mark").touch()
def test_it(shared):
    assert {passes}
def test_beside(shared):
    pass
"""
    options = ["-o", "tmp_path_retention_policy=all"]
    assert "error" not in printed_by_pytest(tmp_path, tests, *options).splitlines()[-1]
    assert len(list(tmp_path.rglob("*.mark"))) == (not passes)


def test_n52_a_run_does_not_begin_without_room(tmp_path):
    (tmp_path / "df").write_text("#!/bin/sh\necho 1000\n")
    (tmp_path / "df").chmod(0o755)
    environment = os.environ | {"PATH": f"{tmp_path}:{os.environ['PATH']}"}
    script = paths.ROOT / "scripts" / "check-room"
    done = subprocess.run(script, env=environment, capture_output=True, text=True)
    assert done.returncode == 1 and "GiB of free room" in done.stderr
