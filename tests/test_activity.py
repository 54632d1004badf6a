"""Every statement can be seen and ended, from any coordinator, by those who may."""

import contextlib
import ctypes
import platform
import signal
import struct
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor

import psycopg
import pytest

from harness.cluster import Cluster, wait_until
from harness.shell import Shell

ENDLESS = {
    "on the workers": "SELECT max(md5(value::text)) FROM generate_series(1, 1000000000000)",
    "without tables": "WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n FROM r)"
    " SELECT count(*) FROM r",
}
ACTIVE = "SELECT pid FROM pg_stat_activity WHERE state = 'active' AND query = %s"
RT_SIGQUEUEINFO = {"x86_64": 129, "aarch64": 138}


class Office:
    def __init__(self, cluster: Cluster, stack: contextlib.ExitStack):
        self.cluster, self._stack = cluster, stack
        self._pool = ThreadPoolExecutor()

    def connect(self, user: str, coordinator: int = 0) -> psycopg.Connection:
        node = self.cluster.coordinators[coordinator]
        connection = self.cluster.connect(node, user=user, password="sesame")
        return self._stack.enter_context(contextlib.closing(connection))

    def start(self, connection: psycopg.Connection, sql: str) -> Future:
        return self._pool.submit(failure, connection, sql)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory) -> Iterator[Cluster]:
    with Cluster(tmp_path_factory.mktemp("office"), workers=1, coordinators=2) as cluster:
        with cluster.connect() as founder:
            for user in ["admin SUPERUSER", "ann", "bob"]:
                founder.execute(f"CREATE USER {user} PASSWORD 'sesame'")
        yield cluster


@pytest.fixture
def office(cluster) -> Iterator[Office]:
    with contextlib.ExitStack() as stack:
        yield Office(cluster, stack)


def failure(connection: psycopg.Connection, sql: str) -> str | None:
    with pytest.raises(psycopg.Error) as raised:
        connection.execute(sql)
    return raised.value.sqlstate


def one(connection: psycopg.Connection, sql: str, *parameters):
    row = connection.execute(sql, parameters or None).fetchone()
    return row and row[0]


@pytest.mark.parametrize("coordinator", [0, 1], ids=["here", "elsewhere"])
@pytest.mark.parametrize("where", ENDLESS)
def test_a_user_sees_and_cancels_their_own_statement(office, where, coordinator):
    busy, own, other = (office.connect(*it) for it in [("bob", coordinator), ["bob"], ["ann"]])
    ending = office.start(busy, ENDLESS[where])
    pid = wait_until(lambda: one(own, ACTIVE, ENDLESS[where]), "the statement to be seen")
    assert one(other, ACTIVE, ENDLESS[where]) is None
    for function in ["pg_cancel_backend", "pg_terminate_backend"]:
        assert failure(other, f"SELECT {function}({pid})") == "42501"
    own.execute(f"EXPLAIN SELECT pg_terminate_backend({pid})")
    own.execute(f"PREPARE p AS SELECT pg_terminate_backend({pid})")
    assert not ending.done()
    assert one(own, "SELECT pg_cancel_backend(%s)", pid) is True
    assert ending.result() == "57014"
    assert one(busy, "SELECT pg_backend_pid()") == pid == busy.info.backend_pid
    assert one(own, "SELECT pg_cancel_backend(1)") is False
    wait_until(lambda: not one(own, ACTIVE, ENDLESS[where]), "its end to be seen")


def test_an_administrator_terminates_sessions_with_their_cursors(office):
    admin, idle, busy = office.connect("admin"), office.connect("ann", 1), office.connect("ann")
    idle.execute(f"DECLARE c CURSOR WITH HOLD FOR {ENDLESS['on the workers']}")
    ending = office.start(busy, ENDLESS["without tables"])
    wait_until(lambda: one(admin, ACTIVE, ENDLESS["without tables"]), "the statement")
    hers = f"FROM pg_stat_activity WHERE pid IN ({idle.info.backend_pid}, {busy.info.backend_pid})"
    wait_until(lambda: one(admin, f"SELECT count(*) {hers}") == 2, "both sessions")
    assert admin.execute(f"SELECT pg_terminate_backend(pid) {hers}").fetchall() == [(True,)] * 2
    assert ending.result() == "57P01"
    wait_until(lambda: one(admin, f"SELECT count(*) {hers}") == 0, "their end")
    running = "SELECT count(*) FROM system.queries WHERE finished_at IS NULL"
    wait_until(lambda: one(admin, running) == 0, "the cursor's end")
    assert failure(idle, "SELECT 1") == "57P01"


def test_dropping_a_user_ends_their_statements_everywhere(office):
    admin = office.connect("admin")
    admin.execute("CREATE USER cy PASSWORD 'sesame'")
    admin.execute("ALTER USER cy SET application_name = 'ledger'")
    connections = [office.connect("cy", coordinator) for coordinator in range(2)]
    assert one(connections[1], "SHOW application_name") == "ledger"
    assert failure(connections[0], "ALTER USER cy SET pivotwell.max_running = 999") == "42501"
    endings = [office.start(*it) for it in zip(connections, ENDLESS.values(), strict=True)]
    wait_until(lambda: all(one(admin, ACTIVE, sql) for sql in ENDLESS.values()), "the statements")
    admin.execute("DROP USER cy")
    assert [ending.result() for ending in endings] == ["28000"] * 2


def test_no_password_shows_in_the_activity(office):
    admin, watcher = office.connect("admin"), office.connect("admin")
    admin.execute("ALTER USER bob PASSWORD 'sesame'")
    failure(watcher, "ALTER USER bob PASWORD 'sesame'")
    shown = office.connect("admin").execute("SELECT query FROM pg_stat_activity").fetchall()
    assert ("ALTER ROLE",) in shown and "sesame" not in str(shown)


def crash(pid: int) -> None:
    """Sends SIGABRT in the process's own name, as its `abort()` would."""
    queued = -1
    details = struct.pack("iiiii", signal.SIGABRT, 0, queued, 0, pid).ljust(128, b"\0")
    call = RT_SIGQUEUEINFO[platform.machine()]
    assert ctypes.CDLL(None).syscall(call, pid, signal.SIGABRT, details) == 0


def test_the_shell_sends_nothing_again_that_was_terminated_or_saw_its_coordinator_crash(tmp_path):
    with Cluster(tmp_path, workers=1, coordinators=2) as cluster:
        first, second = cluster.coordinators
        watcher = cluster.connect(second)
        wait_until(lambda: one(watcher, "SELECT count(*) FROM system.coordinators") == 2, "both")
        with Shell(cluster.coordinators, ENDLESS["on the workers"]) as shell:
            pid = wait_until(lambda: one(watcher, ACTIVE, ENDLESS["on the workers"]), "the query")
            watcher.execute(f"SELECT pg_terminate_backend({pid})")
            with pytest.raises(RuntimeError, match="administrator command"):
                list(shell.rows(str))

        with contextlib.ExitStack() as stack:
            shells = [stack.enter_context(Shell([first, second], it)) for it in ENDLESS.values()]
            running = "SELECT count(*) FROM system.queries WHERE finished_at IS NULL"
            wait_until(lambda: one(watcher, running) == 2, "both queries")
            crash(first.pid)
            for shell in shells:
                with pytest.raises(RuntimeError, match="the coordinator crashed"):
                    list(shell.rows(str))
        wait_until(lambda: not first.alive, "the coordinator to die")
        history = watcher.execute("SELECT state, takeovers FROM system.queries ORDER BY query_id")
        assert history.fetchall() == [("cancelled", 0), ("failed", 0), ("failed", 0)]
