"""Statements that meet faults which the documents say cost only time.

Each test holds its statement at a known point, so the order of events is fixed. A disk is emptied
only when `files_under_replicated` is 0. The tests that cut links need root and `nft`.
"""

import concurrent.futures
import contextlib
import multiprocessing
import socket
import sqlite3
import threading
import time
from urllib.parse import urlparse

import duckdb
import psycopg
import pytest

from harness import disks, flight, namespaces, s3
from harness.cluster import Cluster, Node, wait_until
from harness.folder_store import FolderStore
from harness.postgres import Postgres
from harness.preload import preloading
from harness.shell import Shell
from tests.bugs import known_issue, on_each_catalog
from tests.checker import network

ROWS, GATED_ROWS = 1000, 200_000
#: Its first part is stored at once. Its second waits until the gate is opened.
LONG_INSERT = f"""SET pivotwell.sampling = off; INSERT INTO t
    SELECT value FROM generate_series(1::int8, {ROWS}) UNION ALL SELECT n FROM gated"""


class Gate(FolderStore):
    """A bucket with the table `gated`, which serves no object while it is shut."""

    def __init__(self, folder):
        (folder / "gated").mkdir(parents=True)
        rows = f"SELECT (hash(range) // 2)::BIGINT AS n FROM range({GATED_ROWS})"
        duckdb.execute(f"COPY ({rows}) TO '{folder}/gated/0.parquet'")
        self.is_open = multiprocessing.get_context("fork").Value("b", 1, lock=False)
        self.has_held = multiprocessing.get_context("fork").Value("b", 0, lock=False)
        super().__init__(folder, processes=1)

    def _answer(self, peer, request: str) -> None:
        while ".parquet " in request and not self.is_open.value:
            self.has_held.value = 1
            time.sleep(0.02)
        super()._answer(peer, request)


class Stage:
    """A cluster, its gate, and a thread for the statement that is held."""

    def __init__(self, cluster: Cluster, gate: Gate, pool):
        self.cluster, self.gate, self._pool = cluster, gate, pool
        self.owner, self.witness = cluster.coordinators[0], cluster.coordinators[-1]

    def run(self, sql: str, at: Node | None = None) -> list[tuple] | str:
        """Its rows, or else its SQLSTATE and message."""
        try:
            with self.cluster.connect(at or self.witness) as connection:
                cursor = connection.execute(sql)
                while cursor.nextset():
                    pass
                return cursor.fetchall() if cursor.description else []
        except psycopg.Error as error:
            return f"{error.sqlstate}: {error}"

    def hold(self, sql: str) -> concurrent.futures.Future:
        self.gate.is_open.value = 0
        return self._pool.submit(self.run, sql, self.owner)

    def hold_long_insert(self, copies: int, condition: str = "true") -> tuple:
        """Returns also the workers that have the first file of the write."""
        assert self.run(f"CREATE TABLE t (n BIGINT) WITH (copies = {copies})") == []
        writing = self.hold(f"{LONG_INSERT} WHERE {condition}")
        wait_until(lambda: disks.copy_counts(self.cluster.workers).total() >= copies, "a file")
        time.sleep(2)
        assert not writing.done()
        return writing, [worker for worker in self.cluster.workers if disks.copies_on(worker)]

    def release(self) -> None:
        self.gate.is_open.value = 1

    def empty(self, worker: Node) -> None:
        """Returns once it is active again, and no file is said to be short of copies."""
        disk = f"SELECT disk FROM system.workers WHERE name = '{worker.name}' AND state = 'active'"
        before = wait_until(lambda: self.run(disk), "its disk")
        self.cluster.restart(worker, empty_disk=True)
        wait_until(lambda: self.run(disk) not in ([], before), "its new disk")
        self.await_copies()

    def await_copies(self) -> None:
        short = "SELECT sum(files_under_replicated) FROM system.tables"
        wait_until(lambda: self.run(short) == [(0,)], "every file to have its copies")

    def cut_owner_from_database(self) -> contextlib.AbstractContextManager:
        return network.cut_from_port(self.owner, urlparse(self.cluster.postgres.url).port)


@contextlib.contextmanager
def stage(folder, workers: int = 4, **options):
    """With several coordinators it has a network of its own, in which links can be cut."""
    cuts = options.get("coordinators", 1) > 1 and options.get("catalog") in ("sqlite", "postgres")
    if cuts:
        network.require()
    with contextlib.ExitStack() as stack:
        if cuts:
            stack.enter_context(namespaces.private())
        pool = stack.enter_context(concurrent.futures.ThreadPoolExecutor())
        gate = stack.enter_context(Gate(folder / "lake"))
        options |= {"slots": 2, "memory": "512MiB", "disk": "1GiB", "workers": workers}
        options |= {"allow": [gate.location, folder], "environment": s3.environment(gate.url)}
        cluster = stack.enter_context(Cluster(folder / "cluster", **options))
        if cuts:
            network.tell_apart(cluster)
        for node in cluster.coordinators:
            wait_until(lambda node=node: cluster.active_workers(node) == workers, "the workers")
        it = Stage(cluster, gate, pool)
        location = f"'{gate.location}/gated/'"
        it.run(f"CREATE EXTERNAL TABLE gated STORED AS PARQUET LOCATION {location}")
        assert it.run("SELECT count(*) FROM gated", it.owner) == [(GATED_ROWS,)]
        yield it


class Relay:
    """Stands before the catalog's database. It can hold up the next commit, or lose an answer."""

    def __init__(self, url: str):
        self._port, self._listener = urlparse(url).port, socket.create_server(("127.0.0.1", 0))
        self.url = url.replace(f":{self._port}/", f":{self._listener.getsockname()[1]}/")
        self.armed, self.holds, self.released = (threading.Event() for _ in range(3))
        #: The next transaction that sends these bytes gets no answer to its commit.
        self.doomed: bytes | None = None
        #: The answer to the next statement that sends these bytes waits until it is released.
        self.delayed: bytes | None = None
        self._late: socket.socket | None = None
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self) -> None:
        while True:
            ends = self._listener.accept()[0], socket.create_connection(("127.0.0.1", self._port))
            for pair in [ends, ends[::-1]]:
                threading.Thread(target=self._pass_on, args=pair, daemon=True).start()

    def _pass_on(self, source: socket.socket, target: socket.socket) -> None:
        with source, contextlib.suppress(OSError):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            is_doomed = False
            while data := source.recv(65536):
                if self.doomed and self.doomed in data and source.getpeername()[1] != self._port:
                    self.doomed, is_doomed = None, True
                if is_doomed and b"COMMIT\0" in data:
                    source.shutdown(socket.SHUT_RDWR)
                if b"advisory_xact_lock" in data and self.armed.is_set():
                    self.armed.clear()
                    self.holds.set()
                    self.released.wait(30)
                if self.delayed and self.delayed in data and source.getpeername()[1] != self._port:
                    self.delayed, self._late = None, target
                if source is self._late:
                    self.holds.set()
                    self.released.wait(30)
                target.sendall(data)
            target.shutdown(socket.SHUT_WR)


def test_p1_a_write_is_not_confirmed_after_its_copies_have_gone(tmp_path):
    """The write has made its last check of the disks, and its commit is late by a few seconds."""
    with contextlib.closing(Postgres()) as database:
        relay = Relay(database.url)
        with stage(tmp_path, coordinators=2, catalog="", flags=["--catalog", relay.url]) as it:
            writing, holders = it.hold_long_insert(copies=2)
            relay.armed.set()
            it.release()
            assert relay.holds.wait(60)
            with contextlib.suppress(TimeoutError):  # It may rightly say that copies are short.
                for worker in holders:
                    it.empty(worker)
            relay.released.set()
            confirmed = writing.result() == []
            assert it.run("SELECT count(n + 0) FROM t") == [((ROWS + GATED_ROWS) * confirmed,)]


@on_each_catalog
def test_p2_a_write_outlives_two_workers_that_are_lost_in_turn(tmp_path, catalog):
    with stage(tmp_path, catalog=catalog) as it:
        writing, holders = it.hold_long_insert(copies=2)
        for worker in holders:
            it.empty(worker)
        it.release()
        assert writing.result() == []
        assert it.run("SELECT count(n + 0) FROM t") == [(ROWS + GATED_ROWS,)]


@pytest.mark.parametrize("copies", [2, 3])
@on_each_catalog
def test_p3_a_write_uses_a_worker_that_is_back_with_an_empty_disk(tmp_path, catalog, copies):
    with stage(tmp_path, workers=copies, catalog=catalog) as it:
        writing, holders = it.hold_long_insert(copies)
        it.empty(holders[0])
        it.release()
        assert writing.result() == []
        assert it.run("SELECT count(n + 0) FROM t") == [(ROWS + GATED_ROWS,)]


@pytest.mark.parametrize("change", ["INSERT INTO t VALUES (1)", "DROP TABLE t"])
@on_each_catalog
def test_p4_a_query_keeps_its_files_while_workers_are_lost_in_turn(tmp_path, catalog, change):
    """The eighth `INSERT` has the small files merged."""
    with stage(tmp_path, catalog=catalog) as it:
        assert it.run("CREATE TABLE t (n BIGINT)" + "; INSERT INTO t VALUES (1)" * 7) == []
        reading = it.hold(
            "SET pivotwell.sampling = off; SET pivotwell.adaptive = off; "
            "SELECT count(*) FROM t WHERE n <> (SELECT max(n + 0) FROM gated)"
        )
        time.sleep(2)
        it.run(change)
        time.sleep(3)
        for worker in it.cluster.workers:
            it.empty(worker)
        assert not reading.done()
        it.release()
        assert reading.result() == [(7,)]


def test_p5_two_short_cuts_and_an_emptied_worker_fail_no_write(tmp_path):
    """The gap between the cuts lets the lease through, and mostly not the report on open writes."""
    with stage(tmp_path, coordinators=2, catalog="postgres") as it:
        time.sleep(10)  # Only a keeper that has listened for so long gives another up.
        writing, holders = it.hold_long_insert(copies=2, condition="n % 2 = 2")
        for _ in range(4):
            for cut, then in [(2.9, 0.7), (4.5, 5.5)]:
                with it.cut_owner_from_database():
                    time.sleep(cut)
                time.sleep(then)
            if not disks.copies_on(holders[1]):
                break
        it.empty(holders[0])
        it.release()
        outcome = writing.result()
        # On a slow machine the lease can miss the gap too. That is 10 s of silence, as documented.
        lapsed = it.run("SELECT 1 FROM system.queries WHERE sqlstate = '57P01'")
        assert outcome == [] or lapsed and outcome.startswith(("40001", "55006")), outcome


@on_each_catalog
def test_p6_a_query_reads_a_table_that_is_replaced_as_it_begins(tmp_path, catalog):
    """Its coordinator has just started, and waits for a first worker."""
    with stage(tmp_path, coordinators=2, catalog=catalog) as it:
        assert it.run("CREATE TABLE t AS SELECT 1 AS n") == []
        with network.cut((worker, it.owner) for worker in it.cluster.workers):
            it.cluster.restart(it.owner)
            wait_until(lambda: it.run("SELECT 1", it.owner) == [(1,)], "the coordinator")
            reading = it.hold("SELECT n FROM t")
            time.sleep(1)
            assert it.run("CREATE OR REPLACE TABLE t AS SELECT 2 AS n") == []
            time.sleep(8)
        assert reading.result() in ([(1,)], [(2,)])


def test_p7_the_shell_outlives_a_coordinator_that_stays_cut_off_from_the_catalog(tmp_path):
    """The cut comes when all rows are made, and the shell has yet to confirm the last of them."""
    sql = "SELECT value FROM generate_series(1::int8, 100000) UNION ALL SELECT n FROM gated"
    with stage(tmp_path, coordinators=2, catalog="postgres") as it:
        it.gate.is_open.value = 0
        with Shell(it.cluster.coordinators, sql, sampling="off") as shell:
            rows = shell.rows(int)
            next(rows)
            it.release()
            made = (
                f"SELECT rows_streamed FROM system.queries WHERE application_name = '{shell.tag}'"
            )
            wait_until(lambda: it.run(made, it.owner) == [(100_000 + GATED_ROWS,)], "all rows")
            time.sleep(1)
            with it.cut_owner_from_database():
                assert 1 + sum(1 for _ in rows) == 100_000 + GATED_ROWS


@pytest.mark.parametrize("kind", ["table", "view"])
@on_each_catalog
def test_p8_a_coordinator_with_an_old_catalog_gives_no_old_answer(tmp_path, catalog, kind):
    """All nodes die. The coordinator is back with an old disk, and the holders are not yet."""
    make, change = {
        "table": ("CREATE TABLE t (n INT)", "INSERT INTO t VALUES (1)"),
        "view": ("CREATE VIEW t AS SELECT 1 WHERE false", "CREATE OR REPLACE VIEW t AS SELECT 1"),
    }[kind]
    with Cluster(tmp_path, slots=1, memory="512MiB", disk="1GiB", catalog=catalog) as cluster:
        it = Stage(cluster, None, None)
        assert it.run(make) == []
        time.sleep(3)
        if cluster.postgres:
            cluster.postgres.lag()
        else:
            with contextlib.closing(sqlite3.connect(tmp_path / "catalog.db")) as database:
                database.execute(f"VACUUM INTO '{tmp_path}/old.db'")
        assert it.run(change) == []
        for node in cluster.nodes:
            node.kill()
        if cluster.postgres:
            cluster.postgres.fail_over()
        else:
            for path in tmp_path.glob("catalog.db*"):
                path.unlink()
            (tmp_path / "old.db").rename(tmp_path / "catalog.db")
        for node in cluster.nodes:
            if not disks.copies_on(node):
                cluster.restart(node)
        with contextlib.suppress(TimeoutError):
            wait_until(cluster.active_workers, "the coordinator", 30)
        time.sleep(3)
        answer = it.run("SET statement_timeout = '20s'; SELECT count(*) FROM t")
        assert answer == [(1,)] or isinstance(answer, str), answer


@on_each_catalog
def test_p9_a_pause_of_the_only_coordinator_cancels_no_query(tmp_path, catalog):
    """The client asks for its rows at once, but the coordinator has just stopped."""
    with (
        Cluster(
            tmp_path, workers=2, slots=1, memory="512MiB", disk="1GiB", catalog=catalog
        ) as cluster,
        flight.bare(cluster) as client,
    ):
        info = client.get_flight_info(flight.query("SELECT value FROM generate_series(1, 3000000)"))
        cluster.coordinator.pause()
        threading.Timer(17, cluster.coordinator.resume).start()
        assert client.do_get(info.endpoints[0].ticket).read_all().num_rows == 3_000_000


def test_p10_the_history_agrees_with_a_client_that_waited_for_the_database(tmp_path):
    """All rows are ready when the database goes, so only the query's end is left to record."""
    with (
        Cluster(tmp_path, workers=2, slots=1, memory="512MiB", catalog="postgres") as cluster,
        cluster.connect(application_name="reader") as reader,
    ):
        it, told = Stage(cluster, None, None), "finished"
        reader.execute("BEGIN; DECLARE c CURSOR FOR SELECT * FROM generate_series(1, 2000000)")
        record = "SELECT {} FROM system.queries WHERE application_name = 'reader'"
        wait_until(lambda: it.run(record.format("rows_streamed")) == [(2_000_000,)], "all rows")
        time.sleep(1)
        cluster.postgres.crash()
        back = threading.Timer(52, cluster.postgres.start)
        back.start()
        try:
            reader.execute("MOVE ALL IN c")
        except psycopg.Error:
            told = "failed"
        back.join()
        wait_until(lambda: it.run(record.format("finished_at IS NULL")) == [(False,)], "its end")
        assert it.run(record.format("state")) == [(told,)]


def test_p11_a_cursor_waits_for_the_database_as_any_running_query_does(tmp_path):
    with Cluster(tmp_path, workers=2, slots=1, memory="512MiB", catalog="postgres") as cluster:
        cluster.connect().execute("CREATE USER analyst SUPERUSER PASSWORD 'secret'")
        with cluster.connect(password="secret") as reader:
            reader.execute("BEGIN; DECLARE c CURSOR FOR SELECT * FROM generate_series(1, 3000000)")
            assert reader.execute("FETCH 10 FROM c").rowcount == 10
            cluster.postgres.crash()
            back = threading.Timer(15, cluster.postgres.start)
            back.start()
            try:
                time.sleep(1)
                assert reader.execute("FETCH 10 FROM c").rowcount == 10
            finally:
                back.join()


def test_p12_a_broken_connection_to_the_database_fails_no_select(tmp_path):
    """The database stays up. One answer is lost, as the coordinator reserves ids for queries."""
    with contextlib.closing(Postgres()) as database:
        relay = Relay(database.url)
        with stage(tmp_path, coordinators=2, catalog="", flags=["--catalog", relay.url]) as it:
            relay.doomed = b"query_ids"
            for node in [it.witness, it.owner] * 2:
                time.sleep(1.2)
                assert it.run("SELECT count(*) FROM gated", node) == [(GATED_ROWS,)]


#: No sync returns while the file `HOLD_SYNCS` exists.
HOLD_SYNCS = r"""
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int fd) {
    while (access(getenv("HOLD_SYNCS"), F_OK) == 0) usleep(10000);
    return syscall(SYS_fsync, fd);
}

int fdatasync(int fd) { return fsync(fd); }
"""


def test_p14_no_work_is_done_under_a_pivot_that_is_not_on_disk(tmp_path):
    source, hold = tmp_path / "syncs.c", tmp_path / "hold"
    source.write_text(HOLD_SYNCS)
    options = {"environment": preloading(source, tmp_path) | {"HOLD_SYNCS": str(hold)}}
    with (
        Cluster(tmp_path / "cluster", workers=2, slots=1, catalog="sqlite", **options) as cluster,
        concurrent.futures.ThreadPoolExecutor() as pool,
    ):
        it = Stage(cluster, None, None)
        it.run("CREATE TABLE t AS SELECT value AS n FROM generate_series(1, 300000)")
        it.run("ALTER TABLE t SET (row_count = 1)")
        join = "SET pivotwell.pivot_chaos = 1; SELECT count(*) FROM t a JOIN t b USING (n)"
        hold.touch()
        try:
            running = pool.submit(it.run, join)
            assert not concurrent.futures.wait([running], timeout=3).done
        finally:
            hold.unlink()
        assert running.result() == [(300_000,)]


def test_p15_a_write_whose_commit_is_not_answered_happens_once_and_is_confirmed(tmp_path):
    with contextlib.closing(Postgres()) as database:
        relay = Relay(database.url)
        with stage(tmp_path, workers=2, catalog="", flags=["--catalog", relay.url]) as it:
            assert it.run("CREATE TABLE t AS SELECT 1 AS n") == []
            # Only a commit sends a new table's or a new view's name by itself.
            for name, sql in [
                ("lost_u", "CREATE TABLE lost_u AS SELECT 1 AS n"),
                ("lost_v", "INSERT INTO t VALUES (2); CREATE VIEW lost_v AS SELECT 1"),
            ]:
                relay.doomed = len(name).to_bytes(4, "big") + name.encode()
                assert (it.run(sql), relay.doomed) == ([], None)
            everything = " UNION ALL ".join(
                f"SELECT * FROM {name}" for name in ["t", "lost_u", "lost_v"]
            )
            assert sorted(it.run(everything)) == [(1,)] * 3 + [(2,)]


@on_each_catalog
def test_p24_a_setting_before_a_write_does_not_cost_it_its_second_try(tmp_path, catalog):
    with stage(tmp_path, catalog=catalog) as it:
        writing, _ = it.hold_long_insert(copies=2)
        assert it.run("CREATE OR REPLACE TABLE t AS SELECT * FROM t") == []
        it.release()
        assert writing.result() == []
        assert it.run("SELECT count(*) FROM t") == [(ROWS + GATED_ROWS,)]


@on_each_catalog
def test_p25_a_transaction_whose_files_were_given_up_does_not_call_its_table_damaged(
    tmp_path, catalog
):
    with stage(tmp_path, coordinators=2, catalog=catalog) as it:
        assert it.run("CREATE TABLE t (n BIGINT)") == []
        with it.cluster.connect(it.owner) as writer:
            writer.execute("BEGIN; INSERT INTO t VALUES (1)")
            it.owner.pause()
            with contextlib.suppress(TimeoutError):
                wait_until(lambda: not disks.copy_counts(it.cluster.workers), "its files to go", 40)
            it.owner.resume()
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                assert writer.execute("SELECT n FROM t").fetchall() == [(1,)]


@pytest.mark.parametrize(
    ("sql", "change"),
    [
        ("ANALYZE gated", "CREATE OR REPLACE TABLE gated AS SELECT 'a' AS other"),
        ("BEGIN; ANALYZE gated; COMMIT", "CREATE OR REPLACE TABLE gated AS SELECT 1::int8 AS n"),
        ("ANALYZE", "DROP TABLE gated"),
    ],
)
def test_p39_analyze_outlives_its_table(tmp_path, sql, change):
    with stage(tmp_path, workers=2) as it:
        assert it.run("CREATE TABLE last AS SELECT 1 AS n") == []
        analyzing = it.hold(sql)
        wait_until(lambda: it.gate.has_held.value, "its first query")
        assert it.run(change) == []
        it.release()
        assert analyzing.result() == []
        assert it.run("SELECT max(row_count) FROM system.tables") == [(1,)]


def commit_without_the_holder_of_an_earlier_write(it: Stage, value: str = "1") -> None:
    assert it.run("CREATE TABLE t (n BIGINT) WITH (copies = 1)") == []
    with contextlib.closing(it.cluster.connect()) as connection:
        connection.execute(f"BEGIN; INSERT INTO t VALUES ({value})")
        it.empty(next(worker for worker in it.cluster.workers if disks.copies_on(worker)))
        connection.execute("COMMIT")


def test_p41_a_transaction_outlives_every_copy_of_what_it_has_written(tmp_path):
    with stage(tmp_path, workers=2) as it:
        commit_without_the_holder_of_an_earlier_write(it)
        assert it.run("SELECT n FROM t") == [(1,)]


@pytest.mark.parametrize("then", ["COMMIT", "a query", "ROLLBACK TO"])
@pytest.mark.parametrize("lost", [1, 2])
def test_p41_rows_that_are_made_again_are_those_that_were_lost(tmp_path, lost, then):
    """What they were made of changes meanwhile, and they have keys and a default."""
    summary = "SELECT count(*), sum(n), min(at), max(at) FROM t, u"
    with stage(tmp_path, workers=2) as it, contextlib.closing(it.cluster.connect()) as connection:
        connection.execute("""
            CREATE TABLE t (n BIGINT PRIMARY KEY, at TIMESTAMPTZ DEFAULT now()) WITH (copies = 1);
            CREATE VIEW source AS SELECT * FROM generate_series(1, 300000)""")
        connection.execute("""BEGIN; INSERT INTO t (n) SELECT * FROM source;
            CREATE TABLE u WITH (copies = 1) AS SELECT count(*) FROM gated;
            CREATE OR REPLACE VIEW source AS SELECT 7; SAVEPOINT s""")
        before = connection.execute(summary).fetchall()
        if then == "ROLLBACK TO":
            connection.execute("INSERT INTO t (n) VALUES (0)")
        for worker in [one for one in it.cluster.workers if disks.copies_on(one)][:lost]:
            it.empty(worker)
        if then == "ROLLBACK TO":
            connection.execute("ROLLBACK TO s")
        if then != "COMMIT":
            assert connection.execute(summary).fetchall() == before
        connection.execute("COMMIT")
        assert it.run(summary) == before and before[0][0] == 300_000
        disks.wait_until_whole(it.cluster)


def test_p41_rows_are_made_again_from_the_tables_as_they_were(tmp_path):
    with stage(tmp_path, workers=2) as it, contextlib.closing(it.cluster.connect()) as connection:
        connection.execute("CREATE TABLE source AS SELECT 1 AS n")
        connection.execute("BEGIN; CREATE TABLE t WITH (copies = 1) AS SELECT n FROM source")
        assert it.run("CREATE OR REPLACE TABLE source AS SELECT 2 AS n") == []
        for worker in it.cluster.workers:
            it.empty(worker)
        connection.execute("COMMIT")
        assert it.run("SELECT n FROM t") == [(1,)]


def test_p41_rows_are_not_made_again_from_a_file_that_has_changed(tmp_path):
    source = tmp_path / "source.csv"
    source.write_text("n\n1\n")
    with stage(tmp_path, workers=2) as it, contextlib.closing(it.cluster.connect()) as connection:
        connection.execute("CREATE TABLE t (n INT) WITH (copies = 1)")
        connection.execute(f"BEGIN; COPY t FROM '{source}' (FORMAT csv, HEADER)")
        source.write_text("n\n2\n")
        it.empty(next(worker for worker in it.cluster.workers if disks.copies_on(worker)))
        with pytest.raises(psycopg.errors.SerializationFailure):
            connection.execute("COMMIT")
        assert it.run("SELECT n FROM t") == []


DRAWN = "random() * 1e15"


@known_issue(
    "a transaction fails with 40001 if it loses earlier rows that it cannot make again",
    fails_with="40001: the write has lost every copy",
)
def test_p41_a_transaction_outlives_every_copy_of_random_rows(tmp_path):
    with stage(tmp_path, workers=2) as it:
        commit_without_the_holder_of_an_earlier_write(it, DRAWN)


@known_issue(
    "a transaction fails with 40001 if it loses earlier rows that it cannot make again",
    fails_with="40001: the write has lost every copy",
)
def test_p41_a_transaction_outlives_every_copy_of_rows_that_a_later_write_has_read(tmp_path):
    """The second insert's plan checks its key against the first one's file, which is gone."""
    with stage(tmp_path, workers=2) as it, contextlib.closing(it.cluster.connect()) as connection:
        connection.execute("CREATE TABLE t (n INT PRIMARY KEY) WITH (copies = 1)")
        # The file's bounds cannot spare it from being read, and no copy can reach an emptied disk.
        connection.execute("BEGIN; INSERT INTO t VALUES (1), (3); INSERT INTO t VALUES (2)")
        for copy in list((tmp_path / "cluster").rglob("*.parquet")):
            copy.unlink()
        for worker in it.cluster.workers:
            it.empty(worker)
        connection.execute("COMMIT")


def test_p41_a_transaction_that_has_lost_a_file_changes_nothing(tmp_path):
    with stage(tmp_path, workers=2) as it:
        with pytest.raises(psycopg.errors.SerializationFailure):
            commit_without_the_holder_of_an_earlier_write(it, DRAWN)
        assert it.run("SELECT n FROM t") == []
