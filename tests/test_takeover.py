"""A query outlives its coordinator, and `pivotwell sql` prints one unbroken answer."""

import contextlib
import itertools
import os
import shutil
import signal
import time
from datetime import datetime
from zoneinfo import ZoneInfo

import psycopg
import pyarrow.flight
import pytest

from harness import datasets, flight, namespaces, paths
from harness.client import Client
from harness.cluster import Cluster, wait_until
from harness.database import Database
from harness.shell import Shell
from tests.checker import network

# Far more bytes than the pipe, the sockets and the coordinator hold, so it waits for its reader.
JOIN = """
    SELECT l_orderkey, l_linenumber, l_comment, o_comment, c_comment
    FROM lineitem JOIN orders ON l_orderkey = o_orderkey JOIN customer ON c_custkey = o_custkey
"""
COLUMNS = (int, int, str, str, str)
CATALOGS = ["sqlite", "postgres"]


@contextlib.contextmanager
def tpch(folder, catalog="sqlite", location=None):
    """Its own client is at the second coordinator, since the tests strike the first."""
    data = datasets.dataset("tpch", 0.1)
    allow = [paths.DATA, folder]
    with Cluster(folder / "cluster", allow, workers=3, coordinators=3, catalog=catalog) as cluster:
        cluster.addresses = cluster.coordinators[1].doors
        with Database(cluster, data, location=location) as database:
            yield database


def record_of(client: Client, tag: str):
    found = client.records(f"SELECT * FROM system.queries WHERE application_name = '{tag}'")
    assert len(found) <= 1, "the query was run again"
    return next(iter(found), None)


def log_of(client: Client, tag: str) -> list:
    return client.records(
        "SELECT a.* FROM system.adaptations a JOIN system.queries USING (query_id) "
        f"WHERE application_name = '{tag}' ORDER BY a.plan_version, occurred_at"
    )


def check_taken_over(database: Database, shell: Shell, rows: list, log_before: list) -> None:
    record, log = record_of(database.client, shell.tag), log_of(database.client, shell.tag)
    assert (record.state, record.rows_streamed) == ("finished", len(rows))
    assert record.takeovers > 0
    assert log[: len(log_before)] == log_before
    assert {row.plan_version for row in log} | {1} == set(range(1, record.plan_version + 1))


def test_a_query_keeps_its_time_zone(tmp_path):
    """The coordinator that takes over has never seen the session."""
    sql = """
        SET TIME ZONE 'America/New_York';
        SELECT n, at, at::date, repeat('x', 200)
        FROM (SELECT n, to_timestamp(n * 60) AS at FROM generate_series(1, 400000) AS s (n)) t
    """
    zone = ZoneInfo("America/New_York")
    with (
        Cluster(tmp_path / "cluster", workers=2, coordinators=2) as cluster,
        contextlib.closing(cluster.connect(cluster.coordinators[1])) as watcher,
        Shell(cluster.coordinators, sql) as shell,
    ):
        stream = shell.rows(int, str, str, len)
        rows = list(itertools.islice(stream, 1_000))
        cluster.coordinators[0].kill()
        rows += stream
        taken = "SELECT takeovers FROM system.queries WHERE application_name = %s"
        assert watcher.execute(taken, [shell.tag]).fetchone()[0] > 0
    clocks = ((n, str(datetime.fromtimestamp(n * 60, zone))) for n in range(1, 400_001))
    assert sorted(rows) == [(n, clock[:-3], clock[:10], 200) for n, clock in clocks]


def test_run1_a_drain_under_a_busy_reader_keeps_rows_that_cannot_be_made_again(tmp_path):
    """The reader notices the drain while the coordinator is still freeing its spool."""
    sql = "SELECT n, random(), repeat(md5(n::text), 8) FROM generate_series(1, 1000000) AS s (n)"
    with (
        Cluster(tmp_path / "cluster", workers=2, coordinators=2) as cluster,
        Shell(cluster.coordinators, sql) as shell,
    ):
        stream = (n for n, *_ in shell.rows(int, len, len))
        numbers = list(itertools.islice(stream, 200_000))
        os.kill(cluster.coordinator.pid, signal.SIGTERM)
        assert sorted([*numbers, *stream]) == list(range(1, 1_000_001))
        with cluster.connect(cluster.coordinators[1]) as watcher:
            assert watcher.execute("SELECT max(takeovers) FROM system.queries").fetchone()[0] > 0


def stream_through(database: Database, fault, sql: str = JOIN, **settings) -> Shell:
    """`fault` is entered in mid-stream, and left when the whole answer has come."""
    with Shell(database.cluster.coordinators, sql, **settings) as shell:
        stream = shell.rows(*COLUMNS)
        rows = list(itertools.islice(stream, 30_001))
        log = log_of(database.client, shell.tag)
        assert record_of(database.client, shell.tag).state == "running", "the fault came too late"
        with fault:
            rows += stream
            database.expect(sql).check(rows)
            check_taken_over(database, shell, rows, log)
    return shell


@contextlib.contextmanager
def signalled(node, number):
    os.kill(node.pid, number)
    yield


@pytest.mark.parametrize("catalog", CATALOGS)
@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGTERM], ids=lambda how: how.name)
def test_a_stream_goes_on_at_its_next_row(tmp_path, catalog, how):
    with tpch(tmp_path, catalog) as database:
        stream_through(database, signalled(database.cluster.coordinator, how), pivot_chaos=1)


def test_a_shell_that_was_given_one_coordinator_learns_of_the_others(tmp_path):
    with tpch(tmp_path) as database, Shell([database.cluster.coordinator], JOIN) as shell:
        stream = shell.rows(*COLUMNS)
        rows = [next(stream)]
        database.cluster.coordinator.kill()
        database.expect(JOIN).check(rows + list(stream))
        assert record_of(database.client, shell.tag).takeovers > 0


def test_an_ordered_answer_outlives_two_coordinators_in_turn(tmp_path):
    sql = JOIN + " ORDER BY l_comment, l_orderkey, l_linenumber"
    with tpch(tmp_path) as database:
        first, own, third = database.cluster.coordinators
        with Shell([first, third, own], sql, pivot_chaos=2) as shell:
            stream, rows = shell.rows(*COLUMNS), []
            for owner in (first, third):
                while True:
                    rows += itertools.islice(stream, 10_001)
                    if record_of(database.client, shell.tag).coordinator == owner.name:
                        break
                owner.kill()
            rows += stream
        database.expect(sql).check(rows)
        assert record_of(database.client, shell.tag).takeovers >= 2


@pytest.mark.parametrize("order", ["", "ORDER BY l_comment, l_orderkey, l_linenumber"])
def test_an_answer_outlives_its_coordinator_and_every_worker_at_once(tmp_path, order):
    @contextlib.contextmanager
    def fault():
        cluster = database.cluster
        for node in [cluster.coordinator, *cluster.workers]:
            node.kill()
        for node in cluster.workers:
            cluster.restart(node, empty_disk=True)
        yield

    with tpch(tmp_path) as database:
        stream_through(database, fault(), JOIN + order, pivot_chaos=8)


@pytest.mark.parametrize("worker_lost", [False, True])
def test_a_half_read_page_goes_on_at_its_next_row_or_fails_without_delay(tmp_path, worker_lost):
    sql = "SELECT n FROM generate_series(1::int8, 100000) t(n)"
    with Cluster(tmp_path, workers=1, coordinators=2) as cluster:
        with cluster.connect() as connection:
            first = flight.bare(cluster)
            first.get_flight_info(flight.query(sql))
            ((query_id,),) = connection.execute("SELECT query_id FROM system.queries").fetchall()

        def read(client, start: int):
            ticket = flight.ticket(query_id, start)
            return client.do_exchange(pyarrow.flight.FlightDescriptor.for_command(ticket))

        writer, reader = read(first, 0)
        values = reader.read_chunk().data[0].to_pylist()[:7]
        cluster.coordinator.kill()
        cluster.addresses = cluster.coordinators[1].doors
        if worker_lost:
            cluster.restart(cluster.workers[0])
        wait_until(cluster.active_workers, "the worker")
        writer, reader = read(flight.bare(cluster), 7)
        if worker_lost:
            with pytest.raises(pyarrow.ArrowException, match="40001"):
                reader.read_all()
            with cluster.connect() as connection:
                waited = (
                    "SELECT state, finished_at < submitted_at + interval '35 s' FROM system.queries"
                )
                assert connection.execute(waited).fetchall() == [("failed", True)]
            return
        for chunk in reader:
            values += chunk.data[0].to_pylist()
            writer.write_metadata(str(len(values)).encode())
    assert sorted(values) == list(range(1, 100001))


def test_what_the_workers_hold_is_not_computed_again(tmp_path):
    """Once a shuffle's inputs are sealed, their files are taken away."""
    files = shutil.copytree(datasets.dataset("tpch", 0.1).folder, tmp_path / "files")

    @contextlib.contextmanager
    def fault():
        shutil.rmtree(files)
        database.cluster.coordinator.kill()
        yield

    with tpch(tmp_path, location=files) as database:
        stream_through(database, fault(), join_strategy="shuffle", adaptive="off")


@pytest.mark.parametrize("catalog", CATALOGS)
def test_a_coordinator_is_killed_between_pivots_before_any_row(tmp_path, catalog):
    sql = """
        SELECT a.l_linenumber, count(*), sum(b.l_linenumber)
        FROM lineitem a JOIN lineitem b ON a.l_partkey = b.l_partkey
        JOIN orders ON o_orderkey = b.l_orderkey WHERE a.l_comment < b.l_comment GROUP BY 1
    """
    with tpch(tmp_path, catalog) as database:
        owner = database.cluster.coordinator
        with Shell(database.cluster.coordinators, sql, pivot_chaos=3) as shell:
            with database.cluster.workers[0].slowed(4), database.cluster.workers[1].slowed(4):
                log = wait_until(lambda: log_of(database.client, shell.tag), "a pivot")
                owner.kill()
                assert record_of(database.client, shell.tag).rows_streamed == 0, "too late"
            rows = list(shell.rows(int, int, int))
        database.expect(sql).check(rows)
        check_taken_over(database, shell, rows, log)


@pytest.mark.parametrize("catalog", CATALOGS)
def test_a_coordinator_that_sleeps_for_30_s_wakes_to_no_effect(tmp_path, catalog):
    """It has three queries: one that is taken over, a PostgreSQL client's, and a write."""
    with tpch(tmp_path, catalog) as database, contextlib.ExitStack() as stack:
        cluster, client = database.cluster, database.client
        sleeper = cluster.coordinator
        reader = stack.enter_context(cluster.connect(sleeper, application_name="reader"))
        reading = reader.cursor().stream(JOIN)
        first = next(reading)
        writer = stack.enter_context(cluster.connect(sleeper, application_name="writer"))
        stack.callback(sleeper.resume)

        @contextlib.contextmanager
        def sleep():
            writer.pgconn.send_query(
                b"CREATE TABLE pairs AS SELECT a.l_linenumber, count(*) FROM lineitem a "
                b"JOIN lineitem b ON a.l_partkey = b.l_partkey GROUP BY 1"
            )
            wait_until(lambda: record_of(client, "writer"), "the write to begin")
            sleeper.pause()
            wakes_at = time.monotonic() + 30
            yield
            time.sleep(max(0, wakes_at - time.monotonic()))

        shell = stream_through(database, sleep(), pivot_chaos=4)
        tags = [shell.tag, "reader", "writer"]
        before = [(record_of(client, tag), log_of(client, tag)) for tag in tags]
        assert [record.state for record, _ in before] == ["finished", "failed", "failed"]

        sleeper.resume()
        rows = sorted([first, *reading])
        assert writer.pgconn.get_result().status == psycopg.pq.ExecStatus.FATAL_ERROR
        assert writer.pgconn.get_result() is None
        reader.execute("SET application_name = afterwards")
        assert reader.execute("SELECT count(*) FROM nation").fetchone() == (25,)
        assert rows == sorted(reader.execute(JOIN))
        taken, (read, log), write = [(record_of(client, tag), log_of(client, tag)) for tag in tags]
        assert [taken, write] == before[::2]
        assert (read.state, read.error, read.rows_streamed) == ("finished", None, len(rows))
        assert log[: len(before[1][1])] == before[1][1]
        assert {1, *(it.plan_version for it in log)} == set(range(1, read.plan_version + 1))
        assert not client.records("SELECT 1 FROM system.tables WHERE name = 'pairs'")


def test_a_coordinator_that_is_cut_off_from_the_workers_lets_its_query_go(tmp_path):
    network.require()
    allow, data = [paths.DATA], datasets.dataset("tpch", 0.1)
    with namespaces.private(), Cluster(tmp_path, allow, workers=3, coordinators=2) as cluster:
        network.tell_apart(cluster)
        for node in cluster.coordinators:
            wait_until(lambda node=node: cluster.active_workers(node) == 3, "the workers")
        owner, cluster.addresses = cluster.coordinator, cluster.coordinators[1].doors
        links = [link for node in cluster.workers for link in [(owner, node), (node, owner)]]
        with Database(cluster, data) as database:
            stream_through(database, network.cut(links), pivot_chaos=5)


def test_a_query_is_adopted_before_its_client_comes(tmp_path):
    @contextlib.contextmanager
    def fault():
        database.cluster.coordinator.kill()
        owned = "SELECT 1 FROM system.queries WHERE state = 'running' AND takeovers = 1"
        wait_until(lambda: database.client.records(owned), "an adoption", seconds=20)
        yield

    with tpch(tmp_path) as database:
        shell = stream_through(database, fault(), pivot_chaos=6)
        assert record_of(database.client, shell.tag).takeovers == 2


@pytest.mark.parametrize("how", ["kill", "disconnect"])
def test_a_shell_whose_reader_dawdles_keeps_its_query(tmp_path, how):
    """For longer than a query waits for a client that says nothing."""

    @contextlib.contextmanager
    def fault():
        owner = database.cluster.coordinator
        if how == "kill":
            owner.kill()
            time.sleep(37)
        else:
            owner.pause()
            time.sleep(3.3)
            owner.resume()
            time.sleep(13)
        yield

    with tpch(tmp_path) as database, Shell(database.cluster.coordinators, JOIN) as shell:
        stream = shell.rows(*COLUMNS)
        rows = [next(stream)]
        with fault():
            database.expect(JOIN).check(rows + list(stream))
        assert record_of(database.client, shell.tag).state == "finished"


def test_a_plain_flight_client_redeems_its_ticket_at_another_location(tmp_path):
    sql = "SELECT n FROM generate_series(1::int8, 100000) t(n)"
    with Cluster(tmp_path, workers=2, coordinators=2) as cluster:
        (endpoint,) = flight.bare(cluster).get_flight_info(flight.query(sql)).endpoints
        cluster.coordinator.kill()
        table = pyarrow.flight.connect(endpoint.locations[1]).do_get(endpoint.ticket).read_all()
    assert sorted(table["n"].to_pylist()) == list(range(1, 100001))


def test_queries_wait_or_are_refused_while_the_database_is_down(tmp_path):
    with tpch(tmp_path, "postgres") as database:
        cluster = database.cluster
        with Shell(cluster.coordinators, JOIN, pivot_chaos=7) as shell:
            stream = shell.rows(*COLUMNS)
            rows = [next(stream)]
            # Only saved pages go out, and a coordinator's saves are confirmed in their order.
            wait_until(lambda: record_of(database.client, shell.tag).rows_streamed > 1000, "rows")
            with cluster.connect(cluster.coordinator) as connection:
                connection.execute("SELECT count(*) FROM nation")
            log = log_of(database.client, shell.tag)
            cluster.postgres.crash()
            with pytest.raises(psycopg.errors.CannotConnectNow, match="catalog database"):
                database.client.execute("SELECT count(*) FROM nation")
            rows += itertools.islice(stream, 1000)
            cluster.postgres.start()
            rows += stream
        database.expect(JOIN).check(rows)
        record, after = record_of(database.client, shell.tag), log_of(database.client, shell.tag)
        assert (record.state, record.takeovers) == ("finished", 0), "nobody is to blame"
        assert after[: len(log)] == log
        assert {row.plan_version for row in after} | {1} == set(range(1, record.plan_version + 1))
        database.check(datasets.queries("tpch")["05"])
        unfinished = "SELECT 1 FROM system.queries WHERE finished_at IS NULL"
        assert not database.client.records(unfinished)
