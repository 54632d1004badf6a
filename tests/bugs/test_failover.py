"""The catalog's database fails over while a query that can be taken over is being read."""

import concurrent.futures
import contextlib
import os
import time
from pathlib import Path
from urllib.parse import urlsplit

import psycopg
import pyarrow
import pyarrow.flight
import pytest

from harness import disks, flight
from harness.cluster import Cluster, Node, wait_until
from harness.postgres import Postgres
from harness.preload import preloading
from harness.proxy import Proxy
from tests.bugs import test_recovery
from tests.bugs.test_storage import run

ROWS = 3_000_000
#: Its pages can come in any order, and are far more than a coordinator fetches ahead of its client.
LONG = f"SELECT n, repeat(n::text, 20) FROM generate_series(1::int8, {ROWS}) t(n)"
#: With no senders the server waits for no standby, whatever it is told to.
SYNCHRONOUS = {"synchronous_standby_names": "standby", "max_wal_senders": 0, "hot_standby": "on"}
#: No sync of an archive ends while the file that `SLOW` names is there. It writes to that file.
SLOW_ARCHIVE = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int sync_slowly(int call, int fd) {
    char own[64], path[4096] = "";
    snprintf(own, sizeof own, "/proc/self/fd/%d", fd);
    readlink(own, path, sizeof path - 1);
    if (!strstr(path, ".pivotwell-archive")) return syscall(call, fd);
    for (int slow; (slow = open(getenv("SLOW"), O_WRONLY)) >= 0;)
        write(slow, "x", 1), close(slow), usleep(10000);
    return syscall(call, fd);
}

int fsync(int fd) { return sync_slowly(SYS_fsync, fd); }
int fdatasync(int fd) { return sync_slowly(SYS_fdatasync, fd); }
"""


@contextlib.contextmanager
def started(folder, **settings):
    with contextlib.closing(Postgres(**settings)) as postgres:
        options = {"workers": 2, "slots": 1, "memory": "512MiB", "coordinators": 2}
        with Cluster(folder, catalog="sqlite", flags=["--catalog", postgres.url], **options) as it:
            yield it, postgres


class Reader:
    """Goes on from its next row, with a checkpoint unless that begins as `None`."""

    def __init__(self, cluster: Cluster, checkpoint: int | None = None):
        self._first, self.numbers, self.checkpoint = flight.bare(cluster), [], checkpoint
        self._first.get_flight_info(flight.query(LONG))
        own = "SELECT min(query_id) FROM system.queries WHERE finished_at IS NULL"
        ((self.query_id,),) = run(cluster, own)

    def read(self, at: Node, until: int = ROWS + 1) -> None:
        self._client = pyarrow.flight.connect(f"grpc://{at.doors['flight']}")
        ticket = flight.ticket(self.query_id, len(self.numbers), self.checkpoint)
        descriptor = pyarrow.flight.FlightDescriptor.for_command(ticket)
        self._call = writer, chunks = self._client.do_exchange(descriptor)
        for chunk in chunks:
            self.numbers += chunk.data[0].to_pylist()
            if self.checkpoint is not None:
                self.checkpoint = int(chunk.app_metadata.to_pybytes().split(b"/")[1])
            writer.write_metadata(str(len(self.numbers)).encode())
            if len(self.numbers) >= until:
                return


def await_service(cluster: Cluster, node: Node) -> None:
    def answers() -> bool:
        with contextlib.suppress(psycopg.OperationalError), cluster.connect(node) as connection:
            return bool(connection.execute("SELECT * FROM generate_series(1, 1)").fetchall())

    wait_until(answers, "the coordinator")


def test_p30_a_query_is_not_taken_over_from_a_journal_that_may_have_lost_its_end(tmp_path):
    with started(tmp_path) as (cluster, postgres):
        (owner, other), reader = cluster.coordinators, Reader(cluster)
        reader.read(owner, until=1000)
        postgres.lag()
        reader.read(owner, until=ROWS // 2)
        owner.kill()
        postgres.fail_over()
        await_service(cluster, other)
        cluster.addresses = other.doors
        own = f"FROM system.queries WHERE query_id = {reader.query_id}"
        acted = f"SELECT takeovers, sqlstate {own} AND (takeovers > 0 OR state = 'failed')"
        assert wait_until(lambda: run(cluster, acted), "its adoption") == [(0, "40001")]
        with pytest.raises(pyarrow.ArrowException, match="failed over"):
            reader.read(other)


def test_p30_the_id_of_a_query_that_a_failover_has_lost_is_not_given_out_again(tmp_path):
    latest = "SELECT max(query_id) FROM system.queries"
    with started(tmp_path) as (cluster, postgres):
        postgres.lag()
        cluster.restart(cluster.coordinator)
        await_service(cluster, cluster.coordinator)
        lost = run(cluster, latest)
        cluster.stop()
        postgres.fail_over()
        cluster.start()
        run(cluster, "SELECT * FROM generate_series(1, 1)")
        assert run(cluster, "SELECT min(query_id) - 5000 FROM system.queries") > lost


def test_p30_a_query_outlives_its_coordinator_and_a_synchronous_failover(tmp_path):
    with started(tmp_path, **SYNCHRONOUS) as (cluster, postgres):
        (owner, other), reader = cluster.coordinators, Reader(cluster, checkpoint=0)
        reader.read(owner, until=1000)
        owner.kill()
        postgres.fail_over()
        await_service(cluster, other)
        reader.read(other)
        assert sorted(reader.numbers) == list(range(1, ROWS + 1))


def test_s23_a_rollback_after_a_commit_that_is_in_doubt_does_not_report_success(tmp_path):
    """The database dies inside the commit, and stays away."""
    stall = """
        CREATE FUNCTION stall() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN PERFORM pg_sleep(60); END';
        CREATE CONSTRAINT TRIGGER stall AFTER INSERT ON views INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION stall()"""
    stalled = "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
    with (
        started(tmp_path) as (cluster, postgres),
        contextlib.closing(cluster.connect()) as connection,
        concurrent.futures.ThreadPoolExecutor() as pool,
    ):
        with psycopg.connect(postgres.url, autocommit=True) as database:
            database.execute(stall)
            connection.execute("BEGIN; CREATE VIEW v AS SELECT 1")
            committing = pool.submit(connection.execute, "COMMIT")
            wait_until(lambda: database.execute(stalled).fetchall(), "the commit")
        postgres.crash()
        assert committing.exception().sqlstate == "08007"
        postgres.start()
        with pytest.raises(psycopg.errors.TransactionResolutionUnknown):
            connection.execute("ROLLBACK")


def ask(cluster: Cluster, node: Node, sql: str) -> list[tuple] | str | None:
    """Its rows, or else its SQLSTATE."""
    try:
        with cluster.connect(node) as connection:
            cursor = connection.execute(sql)
            return cursor.fetchall() if cursor.description else []
    except psycopg.Error as error:
        return error.sqlstate


@pytest.mark.parametrize("then", ["ACCEPT", "RECOVER"])
def test_s39_a_coordinator_that_sleeps_through_a_loss_keeps_nothing_of_it(tmp_path, then):
    """By the time that it wakes, every counter is past what it had seen."""

    def look(at: Node) -> list:
        return [ask(cluster, at, f"SELECT n FROM {it} ORDER BY n") for it in ["t", "lost", "kept"]]

    with started(tmp_path) as (cluster, postgres):
        awake, asleep = cluster.coordinators
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        postgres.lag()
        run(cluster, "CREATE TABLE lost AS SELECT 111 AS n; INSERT INTO t VALUES (2)")
        assert look(asleep) == look(awake)
        asleep.pause()
        postgres.fail_over()
        wait_until(lambda: ask(cluster, awake, "SELECT * FROM t") == "55000", "a refusal")
        run(cluster, f"ALTER SYSTEM {then} CATALOG")
        run(cluster, "CREATE TABLE kept AS SELECT 222 AS n")
        for n in range(3, 7):
            run(cluster, f"INSERT INTO t VALUES ({n})")
        asleep.resume()
        await_service(cluster, asleep)
        assert look(asleep) == look(awake)


@pytest.mark.parametrize("lost", ["files", "disk"])
def test_s39_a_failover_that_loses_only_repairs_costs_no_later_row(tmp_path, lost):
    """No statement is lost, so nothing is refused. But a new disk becomes a replica, which takes a
    commit that has to be recovered. The files are too large to be merged."""
    insert = "INSERT INTO t SELECT {} FROM generate_series(1, 66000)"
    later = "SELECT count(DISTINCT n) FROM t WHERE n > 0"
    with started(tmp_path) as (cluster, postgres):
        awake, asleep = cluster.coordinators
        run(cluster, f"CREATE TABLE t (n INT); {insert.format(0)}")
        postgres.lag()
        for worker in cluster.workers[:1] * 3:
            worker.kill()
            for copy in disks.copies_on(worker):
                copy.unlink()
            cluster.restart(worker, empty_disk=lost == "disk")
            wait_until(lambda worker=worker: disks.copies_on(worker), "a repair")
            disks.wait_until_whole(cluster)
        await_service(cluster, asleep)
        assert ask(cluster, asleep, "SELECT count(*) FROM t") == [(66000,)]
        asleep.pause()
        postgres.fail_over()
        if lost == "disk":
            wait_until(lambda: ask(cluster, awake, test_recovery.RECOVER) == [], "a recovery")
        wait_until(lambda: ask(cluster, awake, later) == [(0,)], "the first coordinator")
        for n in range(1, 31):
            run(cluster, insert.format(n))
        asleep.resume()
        await_service(cluster, asleep)
        assert ask(cluster, asleep, later) == [(30,)]


@pytest.mark.parametrize("is_back", [True, False])
def test_s41_a_commit_is_not_confirmed_before_it_is_archived(tmp_path, is_back):
    """The first commit holds up the archive, so the second's record is read after the crash."""
    committed = "SELECT count(*) FROM views"
    with (
        test_recovery.started(tmp_path, workers=1, catalog="postgres") as cluster,
        concurrent.futures.ThreadPoolExecutor() as pool,
        contextlib.closing(psycopg.connect(cluster.catalog, autocommit=True)) as database,
    ):
        source, slow = tmp_path / "slow.c", tmp_path / "slow"
        source.write_text(SLOW_ARCHIVE)
        (worker,) = cluster.workers
        environment = preloading(source, tmp_path) | {"SLOW": str(slow)}
        worker.command = ["env", *(f"{k}={v}" for k, v in environment.items()), *worker.command]
        cluster.restart(worker)
        run(cluster, "CREATE TABLE t WITH (copies = 1) AS SELECT 1")
        backup, outcomes = test_recovery.back_up(cluster), []
        slow.touch()
        for n in [1, 2]:
            view = f"CREATE VIEW v{n} AS SELECT 1"
            outcomes.append(pool.submit(ask, cluster, cluster.coordinator, view))
            wait_until(lambda n=n: database.execute(committed).fetchone() == (n,), "its commit")
            wait_until(slow.read_text, "the first record")
        cluster.postgres.crash()
        slow.unlink()
        if not is_back:
            concurrent.futures.wait(outcomes)
            cluster.coordinator.kill()
        cluster.postgres.start()
        outcomes = [it.result() for it in outcomes]
        assert outcomes[1] == ([] if is_back else "08007")
        test_recovery.lose_catalog(cluster, backup)
        run(cluster, test_recovery.RECOVER)
        assert run(cluster, f"SELECT * FROM v{2 if is_back else 1}") == [(1,)]


def test_s42_a_coordinator_that_never_saw_the_lost_commit_does_not_go_on(tmp_path):
    with started(tmp_path) as (cluster, postgres), concurrent.futures.ThreadPoolExecutor() as pool:
        writer, other = cluster.coordinators
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        assert ask(cluster, other, "SELECT n FROM t") == [(1,)]
        postgres.lag()
        other.pause()
        run(cluster, "INSERT INTO t VALUES (2)")
        writer.kill()
        postgres.fail_over()
        statements = ["SELECT n FROM t", "CREATE VIEW v AS SELECT 1"]
        outcomes = [pool.submit(ask, cluster, other, sql) for sql in statements]
        other.resume()
        assert not any(isinstance(it.result(), list) for it in outcomes)
        cluster.addresses = other.doors
        wait_until(lambda: ask(cluster, other, "SELECT n FROM t") == "55000", "a refusal")
        test_recovery.await_workers(cluster, 2)
        run(cluster, test_recovery.RECOVER)
        assert run(cluster, "SELECT n FROM t ORDER BY n") == [(1,), (2,)]


def test_p48_disks_that_are_newer_than_the_standby_can_vouch_for_it(tmp_path):
    with started(tmp_path) as (cluster, postgres):
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        postgres.lag()
        for worker in cluster.workers:
            cluster.restart(worker, empty_disk=True)
            wait_until(lambda worker=worker: disks.copies_on(worker), "a repair")
            wait_until(lambda worker=worker: test_recovery.records(worker), "its archive")
            disks.wait_until_whole(cluster)
        cluster.stop()
        postgres.fail_over()
        cluster.start()
        # It has missed the commits that made them replicas.
        assert run(cluster, test_recovery.RECOVER) == []
        assert run(cluster, "SELECT n FROM t") == [(1,)]


def folder_of(postgres: Postgres) -> Path:
    with psycopg.connect(postgres.url) as database:
        return Path(database.execute("SHOW data_directory").fetchone()[0])


@contextlib.contextmanager
def commit_held_up(postgres: Postgres, commit):
    """Runs the block while `commit` has checked its files, and waits for the database."""
    with psycopg.connect(postgres.url) as database:
        database.execute("LOCK TABLE tables IN EXCLUSIVE MODE")
        pool = concurrent.futures.ThreadPoolExecutor()
        committing = pool.submit(commit)
        pool.shutdown(wait=False)
        waits = "SELECT 1 FROM pg_locks WHERE NOT granted AND relation = 'tables'::regclass"
        wait_until(lambda: database.execute(waits).fetchall(), "the commit")
        yield committing


def test_sto2_a_failover_does_not_let_a_write_commit_whose_file_is_deleted(tmp_path):
    with started(tmp_path) as (cluster, postgres):
        sleeper = cluster.coordinators[1]
        writer = cluster.connect(sleeper)
        writer.execute("CREATE TABLE t AS SELECT 1 AS n")
        writer.execute("BEGIN; INSERT INTO t VALUES (2)")
        with commit_held_up(postgres, writer.commit) as committing:
            sleeper.pause()
        postgres.lag()
        wait_until(lambda: len(disks.copy_counts(cluster.workers)) == 1, "the deletion")
        postgres.fail_over()
        sleeper.resume()
        assert committing.exception()
        wait_until(lambda: ask(cluster, sleeper, test_recovery.RECOVER) == [], "a recovery")
        assert ask(cluster, sleeper, "SELECT n FROM t") == [(1,)]


def test_gap2_an_old_primary_deletes_no_file_that_the_new_one_is_committing(tmp_path):
    with started(tmp_path) as (cluster, old), contextlib.closing(Postgres()) as new:
        moved, address = cluster.coordinators[1], urlsplit(old.url).netloc.split("@")[1]
        proxy = Proxy(address)
        at = next(at for at, word in enumerate(moved.command) if word.startswith("--catalog"))
        moved.command[at : at + 2] = ["--catalog", old.url.replace(address, proxy.address)]
        cluster.restart(moved)
        await_service(cluster, moved)
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        standby = folder_of(new).with_name("standby")
        new.crash()
        old.lag()
        folder_of(old).with_name("standby").rename(standby)
        new.fail_over()
        proxy._target = ("127.0.0.1", urlsplit(new.url).port)
        proxy.cut()
        with psycopg.connect(old.url, autocommit=True) as database:
            open_epochs = "SELECT count(*) FROM epochs WHERE closed = 0"
            wait_until(lambda: database.execute(open_epochs).fetchone() == (1,), "the closing")

        with psycopg.connect(new.url) as database, concurrent.futures.ThreadPoolExecutor() as pool:
            database.execute("LOCK TABLE tables IN EXCLUSIVE MODE")
            insert = pool.submit(ask, cluster, moved, "INSERT INTO t VALUES (2)")
            # The old primary's coordinator looks for orphans every second.
            concurrent.futures.wait([insert], timeout=3)
            database.commit()
        assert insert.result() == []
        assert ask(cluster, moved, "SELECT sum(n) FROM t") == [(3,)]


def test_sto6_a_statement_waits_for_a_standby_to_be_promoted(tmp_path):
    with started(tmp_path) as (cluster, postgres), concurrent.futures.ThreadPoolExecutor() as pool:
        writer, signal = cluster.connect(), folder_of(postgres) / "standby.signal"
        writer.execute("CREATE TABLE t AS SELECT 1 AS n")
        writer.execute("BEGIN; INSERT INTO t VALUES (2)")
        postgres.crash()
        signal.touch()
        os.chown(signal, signal.parent.stat().st_uid, -1)
        postgres.start()
        insert = pool.submit(writer.execute, "INSERT INTO t VALUES (3); COMMIT")
        query = pool.submit(ask, cluster, cluster.coordinators[1], "SELECT min(n) FROM t")
        assert not concurrent.futures.wait([insert, query], timeout=1).done
        postgres.administer("SELECT pg_promote()")
        assert (insert.exception(), query.result()) == (None, [(1,)])
        assert run(cluster, "SELECT sum(n) FROM t") == [(6,)]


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
        url = urlsplit(postgres.url)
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


@pytest.mark.long
def test_rec39_restarts_of_the_database_in_a_row_make_no_client_run_a_read_again(tmp_path):
    with Cluster(tmp_path, [], 3, 1, "256MiB", coordinators=2, catalog="postgres") as cluster:
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        end = time.monotonic() + 25

        def read(_) -> int:
            answers = 0
            with cluster.connect() as connection:
                while time.monotonic() < end:
                    try:
                        assert connection.execute("SELECT n FROM t").fetchall() == [(1,)]
                        answers += 1
                    except psycopg.Error as error:
                        assert "may have been replaced" not in str(error)
            return answers

        with concurrent.futures.ThreadPoolExecutor(6) as pool:
            answers = pool.map(read, range(6))
            while time.monotonic() < end:
                for turn in range(3):
                    cluster.postgres.crash()
                    cluster.postgres.start()
                    time.sleep(0.1 * turn)
                time.sleep(1)
            assert all(list(answers))


@pytest.mark.long
def test_rec40_nor_a_transaction(tmp_path):
    with Cluster(tmp_path, [], 3, 1, "256MiB", coordinators=2, catalog="postgres") as cluster:
        run(cluster, "; ".join(f"CREATE TABLE t{n} (x INT)" for n in range(6)))
        end, states = time.monotonic() + 40, set()

        def goes_on() -> bool:
            return time.monotonic() < end and "40001" not in states

        def write(n: int) -> None:
            with cluster.connect() as connection:
                while goes_on():
                    try:
                        with connection.transaction():
                            for _ in range(10):
                                connection.execute(f"INSERT INTO t{n} VALUES (1)")
                    except psycopg.Error as error:
                        states.add(error.sqlstate)

        with concurrent.futures.ThreadPoolExecutor(6) as pool:
            writers = pool.map(write, range(6))
            while goes_on():
                for turn in range(3):
                    cluster.postgres.crash()
                    cluster.postgres.start()
                    time.sleep(0.1 * turn)
                time.sleep(4)
            list(writers)
        assert "40001" not in states
