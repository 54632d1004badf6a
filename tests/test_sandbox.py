"""Whatever a statement does while it is planned, or run without tables, it hurts only itself."""

import contextlib
import os
import resource
import select
import signal
import struct
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import flight as wire
from harness.bystander import MemoryWatch
from harness.cluster import Cluster, wait_until

MIB = 1 << 20
STATEMENT_MEMORY = 256 * MIB
ENDLESS = "WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n FROM r) SELECT count(*) FROM r"
DEEP_TYPE = "arrow_cast(NULL, '" + "List(" * 600_000 + "Int8" + ")" * 600_000 + "')"


def huge(width: str) -> str:
    """A hundred values, of which each is small enough to pass any check."""
    values = ", ".join(f"repeat('x', {width} + {number})" for number in range(100))
    return f"length(concat({values}))"


HOSTILE = {
    "an abort": "SELECT approx_percentile_cont(0.5, 100000000000000) WITHIN GROUP (ORDER BY v)"
    " FROM (VALUES (1), (2)) t(v)",
    "a deep type": f"SELECT {DEEP_TYPE}",
    "a long list": "SELECT length(array_to_string(range(100000), repeat('x', 100000)))",
    "a constant": f"SELECT {huge('4000000')}",
    "a constant beside a table": f"SELECT n FROM parts WHERE n = {huge('4000000')}",
    "a series' end": f"SELECT * FROM generate_series(1, {huge('4000000')})",
    "a system table": f"SELECT {huge('4000000 + slots')} FROM system.workers",
    "the catalog": f"SELECT {huge('1000000 + oid % 2')} FROM pg_namespace",
    "a sample": f"EXPLAIN SELECT * FROM parts WHERE {huge('100000 + n')} = 1",
    "a folder's name": f"EXPLAIN SELECT * FROM parts WHERE {huge('4000000 + part')} = 1",
    "a long sum": "SELECT 1" + "+1" * 1_000_000,
    "a prepared statement": f"PREPARE p AS SELECT {huge('4000000')}",
    "a view": f"CREATE VIEW v AS SELECT {DEEP_TYPE} AS c",
    "a new table": f"CREATE TABLE t AS SELECT {huge('4000000')} AS c",
    "a default": f"CREATE TABLE t (c bigint DEFAULT {huge('4000000')})",
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory) -> Iterator[Cluster]:
    folder = tmp_path_factory.mktemp("sandbox")
    for part in range(4):
        (folder / f"parts/part={part}").mkdir(parents=True)
        pq.write_table(pa.table({"n": range(9)}), folder / f"parts/part={part}/0.parquet")
    flags = ["--statement-memory", str(STATEMENT_MEMORY)]
    with Cluster(folder / "cluster", [folder], workers=1, flags=flags) as cluster:
        with cluster.connect() as admin:
            admin.execute(
                f"CREATE EXTERNAL TABLE parts STORED AS PARQUET LOCATION '{folder}/parts'"
            )
            admin.execute("ANALYZE parts")
        yield cluster


@pytest.fixture
def connection(cluster) -> Iterator[psycopg.Connection]:
    """It goes on working, and its coordinator never grows large."""
    with cluster.connect() as connection:
        yield connection
        assert connection.execute("SELECT count(*) FROM parts").fetchone() == (36,)
    assert cluster.coordinator.peak_memory_bytes < 300 * MIB


def failure(connection: psycopg.Connection, sql: str) -> str | None:
    with pytest.raises(psycopg.Error) as raised:
        connection.execute(sql)
    return raised.value.sqlstate


def running(connection: psycopg.Connection) -> list[int]:
    sql = "SELECT query_id FROM system.queries WHERE state = 'running' AND sql = %s"
    return [query for (query,) in connection.execute(sql, [ENDLESS])]


def is_computing(pid: int) -> bool:
    with contextlib.suppress(OSError):
        threads = Path(f"/proc/{pid}/task").glob("*/stat")
        return any(it.read_text().rpartition(")")[2].split()[0] == "R" for it in threads)
    return False


@pytest.mark.parametrize("name", HOSTILE)
def test_a_hostile_statement_fails_alone(connection, name):
    assert failure(connection, HOSTILE[name]) in ("53200", "54001")


def test_the_kernel_holds_each_sandbox_to_its_memory(cluster, connection):
    connection.execute("SELECT 1")
    limits = [Path(f"/proc/{pid}/limits").read_text() for pid in cluster.coordinator.sandboxes]
    assert any(str(STATEMENT_MEMORY + 256 * MIB) in limit for limit in limits)


def test_a_function_still_rules_out_folders(cluster, connection):
    broken = cluster.folder.parent / "parts/part=7/0.parquet"
    broken.parent.mkdir()
    broken.write_bytes(b"no Parquet")
    try:
        sql = "SELECT count(*) FROM parts WHERE abs(part - 1) = 1 OR part = 3"
        assert connection.execute(sql).fetchone() == (27,)
    finally:
        broken.unlink()


def test_an_endless_query_without_tables_is_seen_and_ended(cluster, connection):
    with cluster.connect() as other, ThreadPoolExecutor() as pool:
        ending = pool.submit(failure, other, ENDLESS)
        (query,) = wait_until(lambda: running(connection), "its row in the history")
        connection.execute(f"CANCEL QUERY {query}")
        assert ending.result() == "57014"
    state = connection.execute(f"SELECT state FROM system.queries WHERE query_id = {query}")
    assert state.fetchone() == ("cancelled",)
    wait_until(lambda: not any(map(is_computing, cluster.coordinator.sandboxes)), "its core")


def test_a_timeout_ends_one_long_call(cluster, connection):
    connection.execute("SET statement_timeout = 300")
    call = "SELECT levenshtein(repeat('a', 1000000), repeat('b', 1000000))"
    assert failure(connection, call) == "57014"
    connection.execute("RESET statement_timeout")
    wait_until(lambda: not any(map(is_computing, cluster.coordinator.sandboxes)), "its core", 5)


def test_a_sandbox_that_is_killed_from_outside_costs_no_statement(cluster, connection):
    for _ in range(3):
        connection.execute("SELECT 1")
        killed = cluster.coordinator.sandboxes
        assert killed
        for pid in killed:
            os.kill(pid, signal.SIGKILL)
        assert connection.execute("SELECT count(*) FROM parts").fetchone() == (36,)


def test_a_query_that_has_sent_no_row_outlives_its_sandbox(cluster, connection):
    with cluster.connect() as other, ThreadPoolExecutor() as pool:
        ending = pool.submit(failure, other, ENDLESS)
        wait_until(lambda: running(connection), "the query")
        killed = cluster.coordinator.sandboxes
        for pid in killed:
            os.kill(pid, signal.SIGKILL)
        wait_until(lambda: set(cluster.coordinator.sandboxes) - set(killed), "another sandbox")
        assert running(connection)
        other.cancel()
        assert ending.result() == "57014"


def test_a_nodes_memory_is_measured_with_its_children(own_cluster):
    coordinator = own_cluster.coordinator
    with MemoryWatch([coordinator]) as memory, own_cluster.connect() as connection:
        connection.execute(f"SELECT {huge('1000000')}")
    assert memory.peaks[coordinator.name] > coordinator.peak_memory_bytes + 50 * MIB


def test_an_error_quotes_only_the_ends_of_a_long_value(cluster, connection):
    assert failure(connection, "SELECT repeat('x', 1000000 + n::int)::int FROM parts") == "22P02"
    (longest,) = connection.execute("SELECT max(length(error)) FROM system.queries").fetchone()
    assert longest < 10_000 and "x" * 10_000 not in cluster.log_of(cluster.coordinator)


@pytest.mark.parametrize(
    ("call", "state"),
    [("list_sum([[1, n]])", "42804"), ("array_resize([1], -1 - n)", "22023")],
)
def test_a_bad_argument_is_no_internal_error(connection, call, state):
    assert failure(connection, f"SELECT {call} FROM parts") == state


@pytest.mark.parametrize(
    ("call", "value"),
    [
        ("list_slice([7, 8, 9], 2, 3, 2147483647 + n)", [8]),
        ("list_slice([7, 8, 9], 2 + n * 0, 3, 2147483647)", [8]),
    ],
)
def test_an_odd_argument_gives_a_value(connection, call, value):
    assert connection.execute(f"SELECT {call} FROM parts").fetchall() == [(value,)] * 36


def file_of_one_group(name: bytes, columns: int) -> bytes:
    """A Parquet file with no rows. With no name, the columns are not in a group."""

    def number(value: int) -> bytes:
        return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + number(value >> 7)

    def named(text: bytes, children: int = 0) -> bytes:
        return number(len(text)) + text + (b"\x15" + number(2 * children)) * bool(children) + b"\0"

    schema = [b"\x48" + named(b"root", 1 if name else columns)]
    schema += [b"\x35\x00\x18" + named(name, columns)] * bool(name)
    schema += [b"\x15\x02\x25\x00\x18" + named(b"c%d" % at) for at in range(columns)]
    footer = b"\x15\x02\x19\xfc" + number(len(schema)) + b"".join(schema) + b"\x16\0\x19\x0c\0"
    return b"PAR1" + footer + struct.pack("<I", len(footer)) + b"PAR1"


@pytest.mark.parametrize(
    ("name", "columns"), [(b"g" * 500_000, 3000), (b"", 40_000)], ids=["long_paths", "wide"]
)
def test_a_small_footer_that_is_huge_once_decoded_fails_alone(cluster, connection, name, columns):
    hostile = cluster.folder.parent / "parts/part=0/1.parquet"
    hostile.write_bytes(file_of_one_group(name, columns))
    try:
        assert failure(connection, "SELECT count(*) FROM parts") == "54000"
    finally:
        hostile.unlink()


def test_rows_for_clients_who_do_not_read_are_bounded_over_all_of_a_users_connections(own_cluster):
    text = "arrow_cast(repeat('x', 1000000), 'Utf8View')"
    sql = f"SELECT array_agg(s) FROM (SELECT {text} AS s) t, unnest(range(120))"
    with contextlib.ExitStack() as stack, own_cluster.connect() as other:
        for _ in range(20):
            hostile = stack.enter_context(contextlib.closing(own_cluster.connect(user="eve")))
            hostile.pgconn.send_query(sql.encode())
            select.select([hostile.pgconn.socket], [], [], 60)
        assert len(other.pgconn.exec_(sql.encode()).get_value(0, 0)) > 120_000_000
    assert own_cluster.coordinator.peak_memory_bytes < 1800 * MIB


def test_a_join_that_is_too_costly_to_order_fails_alone(own_cluster):
    keys = " AND ".join(f"v + {number} = w + {number}" for number in range(2500))
    sql = (
        f"SELECT count(*) FROM generate_series(1, 9) a(v), generate_series(1, 9) b(w) WHERE {keys}"
    )
    resource.prlimit(own_cluster.coordinator.pid, resource.RLIMIT_DATA, (8 << 30, 8 << 30))
    with own_cluster.connect() as connection:
        with pytest.raises(psycopg.errors.StatementTooComplex, match="Ordering its joins"):
            connection.execute(sql)
        assert connection.execute("SELECT 1").fetchone() == (1,)
    assert own_cluster.coordinator.peak_memory_bytes < 1024 * MIB


def test_a_small_result_that_is_huge_in_the_clients_format_fails_alone(own_cluster):
    text = "arrow_cast(repeat('x', 1000000), 'Utf8View')"
    sql = f"SELECT array_agg(s) FROM (SELECT {text} AS s) t, unnest(range(1000))"
    with own_cluster.connect() as connection:
        assert failure(connection, sql) == "53200"
        with wire.connect(own_cluster) as flight, flight.cursor() as cursor:
            with pytest.raises(Exception, match="was refused"):
                cursor.execute(sql)
                cursor.fetchall()
            cursor.execute("SELECT 1")
        assert connection.execute("SELECT 1").fetchone() == (1,)
    assert own_cluster.coordinator.peak_memory_bytes < 1024 * MIB


def test_no_sandbox_outlives_its_coordinator(tmp_path):
    with Cluster(tmp_path, workers=1) as cluster, cluster.connect() as watcher:
        with contextlib.closing(cluster.connect()) as other:
            other.pgconn.send_query(ENDLESS.encode())
            wait_until(lambda: running(watcher), "the query")
            sandboxes = cluster.coordinator.sandboxes
            cluster.coordinator.kill()
        assert sandboxes
        wait_until(
            lambda: not any(Path(f"/proc/{it}/exe").exists() for it in sandboxes), "their end"
        )
