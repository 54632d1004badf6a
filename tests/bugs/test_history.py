"""The history and the adaptation log, held against what a client got."""

import concurrent.futures
import contextlib
import os
import re
import socket
import time

import psycopg
import pytest

from harness import disks, flight
from harness.client import Client
from harness.cluster import wait_until
from harness.preload import preloading
from tests.bugs import known_issue, on_each_catalog
from tests.bugs.test_files import write
from tests.bugs.test_promises import stage
from tests.bugs.test_storage import run, small_cluster

#: Each row is far more than a socket holds.
PRINTS_LONG = "SELECT repeat(n::text, 6000000)::bytea FROM generate_series(1, 2) g(n)"


def test_p19_a_query_whose_last_rows_were_never_sent_has_not_finished(tmp_path):
    computed = "SELECT 1 FROM system.queries WHERE rows_streamed = 2"
    ended = """SELECT state FROM system.queries
        WHERE application_name = 'reader' AND finished_at IS NOT NULL"""
    with small_cluster(tmp_path) as cluster:
        with contextlib.closing(cluster.connect(application_name="reader")) as connection:
            # The first row could otherwise make the kernel widen this buffer until the second fits.
            with socket.socket(fileno=os.dup(connection.fileno())) as same:
                same.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 18)
            connection.execute(f"BEGIN; DECLARE c CURSOR FOR {PRINTS_LONG}; FETCH 1 FROM c")
            wait_until(lambda: run(cluster, computed), "its rows")
            connection.pgconn.send_query(b"FETCH ALL FROM c")
            with contextlib.suppress(TimeoutError):
                wait_until(lambda: run(cluster, ended), "a false end", 1)
        assert wait_until(lambda: run(cluster, ended), "its end") in (
            [("failed",)],
            [("cancelled",)],
        )


def test_p42_an_adopted_query_with_no_rows_waits_for_its_client(tmp_path):
    adopted = "SELECT state FROM system.queries WHERE takeovers > 0"
    with small_cluster(tmp_path, workers=1, coordinators=2) as cluster:
        run(cluster, "CREATE TABLE t WITH (copies = 1) AS SELECT 1 AS n")
        cluster.workers[0].pause()
        with flight.bare(cluster) as client:
            info = client.get_flight_info(flight.query("SELECT n FROM t WHERE n % 2 = 0"))
            cluster.coordinator.kill()
        cluster.workers[0].resume()
        cluster.addresses = cluster.coordinators[1].doors
        wait_until(lambda: run(cluster, adopted), "its adoption")
        with pytest.raises(TimeoutError):
            wait_until(lambda: run(cluster, adopted) == [("finished",)], "a false end", 2)
        with flight.bare(cluster) as client:
            answer = client.do_get(info.endpoints[0].ticket).read_all()
        assert (answer.column_names, answer.num_rows) == (["n"], 0)
        assert run(cluster, adopted) == [("finished",)]


def test_p42_an_empty_answer_that_was_not_fetched_outlives_its_coordinator(tmp_path):
    ended = (
        "SELECT state FROM system.queries WHERE sql LIKE 'SELECT n%' AND finished_at IS NOT NULL"
    )
    with small_cluster(tmp_path, workers=1, coordinators=2) as cluster:
        run(cluster, "CREATE TABLE t WITH (copies = 1) AS SELECT 1 AS n")
        with flight.bare(cluster) as client:
            info = client.get_flight_info(flight.query("SELECT n FROM t WHERE n % 2 = 0"))
            with pytest.raises(TimeoutError):
                wait_until(lambda: run(cluster, ended), "a false end", 2)
            cluster.coordinator.kill()
        cluster.addresses = cluster.coordinators[1].doors
        with flight.bare(cluster) as client:
            answer = client.do_get(info.endpoints[0].ticket).read_all()
        assert (answer.column_names, answer.num_rows) == (["n"], 0)
        assert run(cluster, ended) == [("finished",)]


def test_p19_a_flight_query_finishes_only_once_its_rows_are_fetched(tmp_path):
    finished = "SELECT count(*) FROM system.queries WHERE state = 'finished' AND rows_streamed = 9"
    with small_cluster(tmp_path) as cluster, flight.bare(cluster) as client:
        info = client.get_flight_info(flight.query("SELECT * FROM generate_series(1, 9)"))
        with pytest.raises(TimeoutError):
            wait_until(lambda: run(cluster, finished) == [(1,)], "a false end", 1)
        assert client.do_get(info.endpoints[0].ticket).read_all().num_rows == 9
        assert run(cluster, finished) == [(1,)]


def test_p20_a_sample_is_logged_with_the_rows_that_it_counted(tmp_path):
    rows = "SELECT value AS n, value % 5000 AS k FROM generate_series(1, 3000000)"
    sql = "SELECT count(*) FROM t a JOIN t b USING (n) WHERE a.n + a.k <> a.k + a.n"
    with small_cluster(tmp_path) as cluster:
        client = Client(cluster)
        client.execute(f"CREATE TABLE t AS {rows}")
        pivots = client.run(sql, join_order="written").adaptations
        counted = [(re.search(r"yielded (\d+) rows", it.reason), it) for it in pivots]
        pairs = [(int(count[1]), it.observed_rows) for count, it in counted if count]
        assert pairs
        assert all(said == logged for said, logged in pairs), pivots


def test_p25_a_pause_as_a_query_begins_does_not_call_its_table_damaged(tmp_path):
    """The query is held where it reserves its id, which it must once the other has a later one."""
    blocked = "FROM pg_stat_activity WHERE wait_event_type = 'Lock'"
    with (
        stage(tmp_path, coordinators=2, catalog="postgres") as it,
        concurrent.futures.ThreadPoolExecutor() as pool,
        psycopg.connect(it.cluster.postgres.url, autocommit=True) as database,
        psycopg.connect(it.cluster.postgres.url) as locker,
        it.cluster.connect(it.owner) as writer,
    ):
        assert it.run("CREATE TABLE t (n BIGINT)") == []
        writer.execute("BEGIN; INSERT INTO t VALUES (1)")
        database.execute("UPDATE counters SET value = value + 1000 WHERE name = 'query_ids'")
        time.sleep(1.5)
        locker.execute("SELECT FROM counters WHERE name = 'query_ids' FOR UPDATE")
        reading = pool.submit(lambda: writer.execute("SELECT n FROM t").fetchall())
        wait_until(lambda: reading.done() or database.execute(f"SELECT {blocked}").rowcount, "it")
        it.owner.pause()
        database.execute(f"SELECT pg_terminate_backend(pid) {blocked}")
        locker.rollback()
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: not disks.copy_counts(it.cluster.workers), "its files to go", 40)
        it.owner.resume()
        with contextlib.suppress(psycopg.errors.SerializationFailure, psycopg.errors.ObjectInUse):
            assert reading.result() == [(1,)]


#: Five rows at once. The others are drawn and counted, and their sum then waits for the gate.
DRAWN = """SELECT 1::int8 AS n FROM generate_series(1, 5) UNION ALL SELECT count(r) FROM (
    SELECT max(r) OVER (PARTITION BY r) AS r
    FROM (SELECT random() AS r FROM generate_series(1, 100000)) drawn
    UNION ALL SELECT n FROM small WHERE n % 2 = 2) u"""


def test_p33_rows_that_no_client_has_do_not_keep_a_statement_from_starting_over(tmp_path):
    file = tmp_path / "out.csv"
    counted = "SELECT 1 FROM system.queries WHERE state = 'running'"
    counted += " AND rows_streamed > 0 AND bytes_shuffled > 0"
    # A worker keeps the bytes of a small file that it has read, and would pass the gate.
    for turn in range(2):
        write(tmp_path / f"lake/small{turn}/0.parquet", n=[1, 2])
    with stage(tmp_path, workers=1) as it:
        for turn, sql in enumerate([f"COPY ({DRAWN}) TO '{file}'", f"EXPLAIN ANALYZE {DRAWN}"]):
            location = f"'{it.gate.location}/small{turn}/'"
            create = f"CREATE OR REPLACE EXTERNAL TABLE small STORED AS PARQUET LOCATION {location}"
            assert it.run(create) == []
            it.gate.has_held.value = 0
            running = it.hold(f"SET pivotwell.sampling = off; {sql}")
            wait_until(lambda: it.gate.has_held.value and it.run(counted), "the first counts")
            assert not running.done()
            it.cluster.restart(it.cluster.workers[0])
            it.release()
            assert isinstance(running.result(), list), running.result()
    assert sorted(filter(str.isdigit, file.read_text().split())) == ["1"] * 5 + ["100000"]


def test_p34_an_export_that_the_history_calls_failed_is_not_published(tmp_path):
    file, state = tmp_path / "out.csv", "SELECT state FROM system.queries WHERE sql LIKE 'COPY%'"
    with stage(tmp_path, workers=1, coordinators=2, catalog="postgres") as it:
        export = f"COPY (SELECT n FROM gated WHERE n % 2 = 2) TO '{file}'"
        running = it.hold(f"SET pivotwell.sampling = off; {export}")
        wait_until(lambda: it.run("SELECT 1 FROM system.workers WHERE running_tasks > 0"), "a task")
        with it.cut_owner_from_database():
            wait_until(lambda: it.run(state) == [("failed",)], "it to be given up")
            it.release()
            concurrent.futures.wait([running], timeout=2)
        assert isinstance(running.result(), str)
        assert not file.exists()


#: The sync of an export, which is the first step of publishing it, waits while `STALL` exists.
STALL_EXPORTS = r"""
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int fd) {
    char own[64], path[4096] = "", *stall = getenv("STALL");
    snprintf(own, sizeof own, "/proc/self/fd/%d", fd);
    readlink(own, path, sizeof path - 1);
    while (strstr(path, "/.draft-") && truncate(stall, 1) == 0) usleep(10000);
    return syscall(SYS_fsync, fd);
}
"""


@on_each_catalog
def test_p34_an_export_that_is_given_up_as_it_is_published_has_finished(tmp_path, catalog):
    source, stall, file = tmp_path / "stall.c", tmp_path / "stall", tmp_path / "out.csv"
    source.write_text(STALL_EXPORTS)
    stall.touch()
    environment = preloading(source, tmp_path) | {"STALL": str(stall)}
    row = "SELECT state, sqlstate FROM system.queries WHERE sql LIKE 'COPY%'"
    with (
        concurrent.futures.ThreadPoolExecutor() as pool,
        small_cluster(
            tmp_path, coordinators=2, catalog=catalog, environment=environment
        ) as cluster,
        cluster.connect(cluster.coordinators[1]) as other,
    ):
        running = pool.submit(run, cluster, f"COPY (SELECT 7 AS n) TO '{file}'")
        wait_until(lambda: stall.stat().st_size, "it to publish")
        cluster.coordinator.pause()
        wait_until(lambda: other.execute(row).fetchone()[0] == "failed", "it to be given up")
        assert other.execute(row).fetchall() == [("failed", "08007")]
        stall.unlink()
        cluster.coordinator.resume()
        assert running.result() == [] and file.read_text().split()[-1] == "7"
        assert other.execute(row).fetchall() == [("finished", None)]


#: Until this session ends, the database records the end of no query.
HOLD_ENDS = """
    SELECT pg_advisory_lock(7, 7);
    CREATE FUNCTION hold() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN PERFORM pg_advisory_xact_lock_shared(7, 7); RETURN new; END';
    CREATE TRIGGER hold BEFORE UPDATE ON queries FOR EACH ROW
    WHEN (new.finished_at IS NOT NULL) EXECUTE FUNCTION hold()"""


@pytest.mark.long
def test_p10_the_history_agrees_with_a_write_in_a_block_whose_end_was_held_up(tmp_path):
    """Its client waits for 45 s."""
    row = "SELECT state FROM system.queries WHERE sql LIKE 'INSERT%' AND finished_at IS NOT NULL"
    with small_cluster(tmp_path, catalog="postgres") as cluster:
        run(cluster, "CREATE TABLE t (n BIGINT)")
        with psycopg.connect(cluster.postgres.url, autocommit=True) as database:
            database.execute(HOLD_ENDS)
            with pytest.raises(psycopg.errors.CannotConnectNow):
                run(cluster, "BEGIN; INSERT INTO t VALUES (1)")
        assert wait_until(lambda: run(cluster, row), "its end") == [("failed",)]


@known_issue("rec38: a profile is saved after its query", fails_with="its profile", strict=False)
def test_rec38_a_finished_query_keeps_its_profile_through_a_kill(tmp_path):
    with small_cluster(tmp_path) as cluster:
        with cluster.connect(application_name="profiled") as connection:
            connection.execute("SELECT max(md5(n::text)) FROM generate_series(1, 9999) n")
            cluster.restart(cluster.coordinator)
        wait_until(cluster.active_workers, "the workers")
        steps = """SELECT count(*) FROM system.query_steps JOIN system.queries q USING (query_id)
            WHERE q.application_name = 'profiled'"""
        assert run(cluster, steps) != [(0,)], "its profile is lost"
