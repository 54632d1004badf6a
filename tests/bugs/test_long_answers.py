"""Long answers, and readers that are slower than their queries."""

import contextlib
import fcntl
import os
import signal
import threading
import time

import psycopg
import pytest

from harness.cluster import Cluster, wait_until

#: A row has about 520 bytes.
NOTES = "SELECT s.id, d.note FROM scans s LEFT JOIN depots d ON s.depot = d.id"


def load(connection, scans: int) -> None:
    """Every scan has a depot, and 100 depots have no scan. The statistics are true."""
    connection.execute(
        "CREATE TABLE depots WITH (copies = 1) AS"
        " SELECT x AS id, repeat(md5(x::text), 16) AS note FROM generate_series(1, 1100) x"
    )
    connection.execute(
        "CREATE TABLE scans WITH (copies = 1) AS"
        f" SELECT x AS id, x % 1000 + 1 AS depot FROM generate_series(1, {scans}) x"
    )
    connection.execute("ANALYZE")


@contextlib.contextmanager
def stalled(folder):
    """A slow disk: to open a file of the folder waits for the block's end."""
    handler = signal.signal(signal.SIGIO, signal.SIG_IGN)
    with contextlib.ExitStack() as files:
        files.callback(signal.signal, signal.SIGIO, handler)
        for path in folder.iterdir():
            if path.stat().st_size:
                file = os.open(path, os.O_RDONLY)
                files.callback(os.close, file)
                with contextlib.suppress(BlockingIOError):
                    fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        yield


def start(connection, sql: str) -> threading.Thread:
    """Rows and an error are both right outcomes."""

    def run() -> None:
        with contextlib.suppress(psycopg.Error):
            connection.execute(sql)

    thread = threading.Thread(target=run, daemon=True)
    thread.start()
    return thread


def read_beside_another_query(cluster, other_rows: int) -> None:
    reader, other, watcher = (cluster.connect() for _ in range(3))
    spool = cluster.coordinator.dir / "spool"
    reader.execute(f"BEGIN; DECLARE notes CURSOR FOR {NOTES}; MOVE 20000 IN notes")
    waits = "SELECT 1 FROM system.queries WHERE waiting_for LIKE 'the client%'"
    wait_until(lambda: watcher.execute(waits).fetchone(), "the query to wait for its client")
    time.sleep(2)
    one_page = (
        f"SELECT repeat('x', 1000) || row_number() OVER () FROM generate_series(1, {other_rows})"
    )
    with stalled(spool):
        filling = start(other, f"BEGIN; DECLARE page CURSOR FOR {one_page}; MOVE 1 IN page")
        reading = start(reader, "MOVE 900000 IN notes")
        filling.join(60)
        time.sleep(1)
    reading.join(20)
    history = watcher.execute("SELECT state, sqlstate FROM system.queries WHERE sql LIKE '%notes%'")
    assert not reading.is_alive(), f"no rows and no error; the history has {history.fetchall()}"


@pytest.fixture
def small_disk(tmp_path):
    with Cluster(tmp_path / "cluster", workers=1, slots=3, memory="384MiB", disk="832MiB") as it:
        load(it.connect(), 3_000_000)
        yield it


def test_run1_a_reader_hears_that_its_query_was_ended_for_a_full_disk(small_disk):
    read_beside_another_query(small_disk, other_rows=600_000)


@pytest.mark.parametrize(("workers", "slots"), [(4, 4), (1, 1)])
def test_run2_a_reader_that_pauses_gets_an_answer_of_many_times_its_spool(tmp_path, workers, slots):
    """Sixteen slots run many slices at once, and one slot would get few and large ones."""
    scans = 8_000_000
    with Cluster(tmp_path, workers=workers, slots=slots, memory="1GiB", disk="1GiB") as cluster:
        connection = cluster.connect()
        load(connection, scans)
        connection.execute("ALTER USER ALL SET pivotwell.max_spool = '400MiB'")
        with connection.transaction():
            connection.execute(f"DECLARE notes CURSOR FOR {NOTES}")
            for _ in range(3):
                assert connection.execute("MOVE 500000 IN notes").rowcount == 500_000
                time.sleep(2)
            assert connection.execute("MOVE ALL IN notes").rowcount == scans - 1_500_000


def stream_beyond_the_disk(tmp_path, sql: str) -> int:
    """The answer has 1.5 GiB, the tables a few MiB, and the client never pauses."""
    with Cluster(tmp_path / "cluster", workers=1, slots=1, memory="512MiB", disk="1GiB") as cluster:
        connection = cluster.connect()
        load(connection, 3_000_000)
        with connection.transaction():
            connection.execute(f"DECLARE notes CURSOR FOR {sql}")
            return connection.execute("MOVE ALL IN notes").rowcount


@pytest.mark.parametrize("kind", ["LEFT", "FULL"])
def test_run3_a_join_that_keeps_its_small_side_streams(tmp_path, kind):
    sql = f"SELECT s.id, d.note FROM depots d {kind} JOIN scans s ON s.depot = d.id"
    assert stream_beyond_the_disk(tmp_path, sql) == 3_000_100


def test_run19_a_limit_by_a_key_that_a_transaction_sees_twice_is_one_choice(tmp_path):
    """Whatever the limits choose, each number below `rows` comes once."""
    rows = 500_000
    shift = " + ".join(
        f"(SELECT sum(v)::bigint FROM (SELECT * FROM k ORDER BY id LIMIT {count}) x)"
        for count in (1, 301, 777, 2001, 30001)
    )
    sql = f"SELECT (i + {shift}) % {rows}, repeat(s, 16) FROM t"
    with Cluster(tmp_path, [], 3, 1, "256MiB") as cluster, cluster.connect() as other:
        other.execute(f"""CREATE TABLE t WITH (copies = 3) AS
            SELECT i, md5(i::text) s FROM generate_series(1, {rows}) i""")
        for _ in range(4):
            other.execute("CREATE OR REPLACE TABLE k (id int PRIMARY KEY, v int) WITH (copies = 3)")
            with cluster.connect() as own:
                own.execute("BEGIN; INSERT INTO k SELECT i, 0 FROM generate_series(1, 50000) i")
                other.execute("INSERT INTO k SELECT i, i FROM generate_series(1, 50000) i")
                twice = own.execute("SELECT v FROM k WHERE id = 7 GROUP BY id ORDER BY v")
                assert twice.fetchall() == [(0,), (7,)]
                own.execute(f"DECLARE c CURSOR FOR {sql}")
                seen = [row[0] for row in own.execute("FETCH 1000 FROM c")]
                for worker in cluster.workers:
                    cluster.restart(worker)
                try:
                    while page := own.execute("FETCH 50000 FROM c").fetchall():
                        seen += [row[0] for row in page]
                except psycopg.errors.SerializationFailure:
                    assert len(set(seen)) == len(seen)
                else:
                    assert (len(set(seen)), len(seen)) == (rows, rows)
                own.rollback()
