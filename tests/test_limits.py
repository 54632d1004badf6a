"""What one user may have. Whoever has too much fails, and nobody else."""

import contextlib
import socket
import struct
from collections.abc import Callable, Iterator
from pathlib import Path

import psycopg
import pytest

from harness import flight as wire
from harness.cluster import Cluster, wait_until
from harness.preload import preloading

MIB = 1 << 20
#: Far more than waits for a client.
LARGE = "SELECT value, repeat('x', 100) FROM generate_series(1, 2000000)"
#: Longer than a query may compute while it is queued.
LONG = "SELECT count(DISTINCT md5(value::text)) FROM generate_series(1, 1500000)"
ENDLESS = "SELECT max(md5(value::text)) FROM generate_series(1, 1000000000000)"

Connect = Callable[[str], psycopg.Connection]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory) -> Iterator[Cluster]:
    flags = ["--max-running", "2"]
    with Cluster(tmp_path_factory.mktemp("limits"), workers=2, slots=1, flags=flags) as cluster:
        yield cluster


@pytest.fixture
def connect(cluster) -> Iterator[Connect]:
    with contextlib.ExitStack() as stack:
        yield lambda user: stack.enter_context(
            contextlib.closing(cluster.connect(user=user, prepare_threshold=None))
        )
    with cluster.connect() as admin:
        admin.execute("ALTER USER ALL RESET ALL")
        wait_until(lambda: not states(admin, "finished_at IS NULL"), "the queries to end")


def failure(connection: psycopg.Connection, sql: str) -> str | None:
    with pytest.raises(psycopg.Error) as raised:
        connection.execute(sql)
    return raised.value.sqlstate


def states(connection: psycopg.Connection, condition: str) -> list[str]:
    sql = f"SELECT state FROM system.queries WHERE {condition} ORDER BY query_id"
    return [state for (state,) in connection.execute(sql)]


def hoard(connection: psycopg.Connection, cursors: int, sql: str = LARGE) -> None:
    for number in range(cursors):
        connection.execute(f"DECLARE c{number} CURSOR WITH HOLD FOR {sql}")


def test_unread_cursors_keep_nobody_waiting_and_can_be_read_later(connect):
    bob, ann = connect("bob"), connect("ann")
    hoard(bob, 3)
    unread = "user_name = 'bob' AND waiting_for LIKE 'the client%'"
    wait_until(lambda: len(states(ann, unread)) == 3, "more unread cursors than there are places")
    ann.execute("SET statement_timeout = '40s'")
    assert ann.execute(LONG).fetchone() == (1_500_000,)
    assert bob.execute("MOVE 2000000 c0").statusmessage == "MOVE 2000000"


def test_a_user_at_the_limit_on_running_queries_queues_and_leaves_the_rest_free(connect):
    bob, ann = connect("bob"), connect("ann")
    ann.execute("ALTER USER ALL SET pivotwell.max_running = 1")
    hoard(bob, 2, ENDLESS)
    hoard(ann, 1, ENDLESS)
    expected = ["running", "queued", "running"]
    wait_until(lambda: states(ann, "finished_at IS NULL") == expected, "Bob's second to queue")


def test_unread_results_beyond_the_limit_end_and_free_the_spool(cluster, connect):
    bob, ann = connect("bob"), connect("ann")
    ann.execute("ALTER USER ALL SET pivotwell.max_spool = '1MiB'")
    hoard(ann, 1, "SELECT * FROM generate_series(1, 1000)")
    hoard(bob, 4)
    ended = "user_name = 'bob' AND error LIKE 'unread results%'"
    wait_until(lambda: len(states(ann, ended)) == 4, "Bob's cursors to end")
    wait_until(lambda: not any((cluster.coordinator.dir / "spool").iterdir()), "an empty spool")
    assert failure(bob, "FETCH ALL c0") == "53400"
    assert len(ann.execute("FETCH ALL c0").fetchall()) == 1000


def test_the_constants_of_open_queries_are_bounded(connect):
    bob = connect("bob")
    bob.execute("ALTER USER ALL SET pivotwell.max_spool = '7MB'")
    sql = ENDLESS.replace("value::text", "value || repeat('x', 3000000)")
    hoard(bob, 2, sql)
    assert failure(bob, sql) == "53400"


def test_cursors_are_counted_over_all_of_a_users_sessions(cluster, connect):
    first, second, ann = connect("pivotwell"), connect("pivotwell"), connect("ann")
    ann.execute("ALTER USER ALL SET pivotwell.max_cursors = 2")
    hoard(first, 2, "SELECT 1")
    assert failure(second, "DECLARE c CURSOR WITH HOLD FOR SELECT 1") == "53400"
    with pytest.raises(Exception, match="too many open cursors"):
        wire.bare(cluster).get_flight_info(wire.query("SELECT 1"))
    hoard(ann, 2, "SELECT 1")
    first.execute("CLOSE c0")
    hoard(second, 1, "SELECT 1")


def test_one_user_cannot_take_every_connection(cluster, connect):
    ann = connect("ann")
    ann.execute("ALTER USER ALL SET pivotwell.max_connections = 2")
    first, _ = connect("pivotwell"), connect("pivotwell")
    with pytest.raises(psycopg.OperationalError, match='too many connections for role "pivotwell"'):
        connect("pivotwell")
    with pytest.raises(Exception, match="too many connections"):
        wire.bare(cluster).get_flight_info(wire.query("SELECT 1"))
    connect("ann")
    first.close()
    sessions = "SELECT count(*) FROM pg_stat_activity WHERE usename = 'pivotwell'"
    wait_until(lambda: ann.execute(sessions).fetchone() == (1,), "the session to end")
    connect("pivotwell")


def test_prepared_statements_are_bounded_in_number_and_in_bytes(cluster, connect):
    bob, ann = connect("bob"), connect("ann")
    text = f"SELECT 1 -- {'x' * 3 * MIB}".encode()
    results = [bob.pgconn.prepare(b"p%d" % number, text) for number in range(50)]
    refusals = [it.error_field(ord("C")) for it in results]
    assert refusals == [None] * 42 + [b"53400"] * 8
    assert failure(bob, f"PREPARE q AS SELECT length('{'x' * 3 * MIB}')") == "53400"
    ann.execute("PREPARE q AS SELECT 1")
    bob.execute("DEALLOCATE ALL")
    ann.execute("ALTER USER ALL SET pivotwell.max_prepared TO 1")
    bob.execute("PREPARE q AS SELECT 1")
    assert failure(bob, "PREPARE r AS SELECT 1") == "53400"


def test_savepoints_are_bounded_in_bytes(connect):
    bob = connect("bob")
    bob.execute("ALTER USER ALL SET pivotwell.max_prepared_size = '1MiB'")
    bob.execute(f"BEGIN; SAVEPOINT {'x' * 600_000}")
    assert failure(bob, f"SAVEPOINT {'y' * 600_000}") == "53400"


def test_an_administrator_sets_a_default_timeout_and_one_that_cannot_be_lifted(connect):
    admin = connect("admin")
    admin.execute("ALTER USER ALL SET statement_timeout = '5min'")
    bob = connect("bob")
    assert bob.execute("SHOW statement_timeout").fetchone() == ("5min",)
    settings = bob.execute("SELECT * FROM system.user_settings").fetchall()
    assert settings == [(None, "statement_timeout", "5min")]
    bob.execute("SET statement_timeout = 0")
    for wrong in ["pivotwell.max_spool = 'much'", "statement_timeout = 'long'"]:
        assert failure(admin, f"ALTER USER ALL SET {wrong}") == "22023"
    assert failure(admin, "ALTER USER ALL SET nonsense = 1") == "42704"
    admin.execute("ALTER USER ALL SET pivotwell.max_statement_time = '2s'")
    assert failure(bob, ENDLESS) == "57014"


@pytest.mark.parametrize(
    ("kind", "body"),
    [
        (b"P", b"\0SELECT 1\0\0\5"),
        (b"B", b"\0\0\0\0\0\1\x7f\xff\xff\xff"),
        (b"B", b""),
        (b"D", b""),
        (b"C", b""),
        (b"E", b"\0\0"),
        (b"F", b"\0"),
    ],
)
def test_a_malformed_message_is_refused_without_a_panic(cluster, connect, kind, body):
    with socket.socket(fileno=socket.dup(connect("bob").fileno())) as line:
        line.settimeout(30)
        line.sendall(kind + struct.pack(">I", len(body) + 4) + body)
        assert b"08P01" in line.makefile("rb").read()
    assert "panicked" not in cluster.log_of(cluster.coordinator)


def test_a_full_disk_ends_the_cursors_that_filled_it_and_not_a_larger_query(tmp_path):
    part = "SELECT value, repeat(md5(value::text), 10) FROM generate_series({}, 16000)"
    small = " UNION ALL ".join(part.format(number) for number in range(40))
    side = "(SELECT md5(value::text) AS k FROM generate_series(1, 1300000))"
    large = f"SELECT count(*) FROM {side} a JOIN {side} b USING (k)"
    busy = "finished_at IS NULL AND coalesce(waiting_for, '') NOT LIKE 'the client%'"
    with (
        Cluster(tmp_path, workers=1, memory="256MiB", disk="400MiB") as cluster,
        cluster.connect(user="bob") as bob,
        cluster.connect(user="ann") as ann,
    ):
        for number in range(40):
            bob.execute(f"DECLARE c{number} CURSOR WITH HOLD FOR {small}")
            wait_until(lambda: not states(ann, busy), "the cursor to wait or to fail")
            if before := len(states(ann, "sqlstate = '53100'")):
                break
        assert before, "the disk never filled"
        ann.execute("SET pivotwell.join_strategy = shuffle")
        assert ann.execute(large).fetchone() == (1_300_000,)
        assert len(states(ann, "user_name = 'bob' AND sqlstate = '53100'")) > before


def test_a_coordinators_full_disk_ends_the_results_of_the_user_who_has_most(tmp_path):
    rows = "SELECT concat({}) FROM generate_series(1, 20000)"
    noise = [f"md5((value + {number} * 20000)::text)" for number in range(64)]
    small, large = (rows.format(", ".join(noise[:count])) for count in (24, 64))
    environment = preloading(Path(__file__).parent / "full_spool.c", tmp_path)
    with (
        Cluster(tmp_path / "cluster", workers=2, environment=environment) as cluster,
        cluster.connect(user="bob") as bob,
        cluster.connect(user="ann") as ann,
    ):
        ended = "user_name = 'bob' AND sqlstate = '53100' AND error LIKE 'the coordinator%'"
        for number in range(40):
            with contextlib.suppress(psycopg.errors.DiskFull):
                bob.execute(f"DECLARE c{number} CURSOR WITH HOLD FOR {small}; FETCH 1 c{number}")
            if before := len(states(ann, ended)):
                break
        assert before, "the disk never filled"
        assert len(ann.execute(large).fetchall()) == 20_000
        wait_until(lambda: len(states(ann, ended)) > before, "another of Bob's to end")
