"""Admitted limits of `tests/promises/PROMISES.md`, and what its directed checks have found."""

import concurrent.futures
import contextlib
import json
import os
import random
import signal
import statistics
import subprocess
import sys
import time
import urllib.parse

import psycopg
import pyarrow
import pytest

from benchmarks import misestimates
from benchmarks.scale import report
from benchmarks.scale.steps import JOINS
from harness import datasets, flight, paths
from harness.cluster import Cluster, RemoteCluster, wait_until
from harness.database import Database
from harness.preload import preloading
from harness.scenes import after
from harness.shell import Shell
from harness.statistics import LIES
from harness.web import ask
from tests.bugs import known_issue, test_security, test_stability
from tests.bugs.test_files import attach, may_refuse, write
from tests.bugs.test_promises import HOLD_SYNCS
from tests.bugs.test_storage import run, small_cluster
from tests.bugs.test_upgrade import in_catalog
from tests.gateway.conftest import host_of

ROWS = 300_000
WIDE = f"SELECT n, repeat('x', 500) FROM generate_series(1, {ROWS}) g(n)"


def test_p27_a_query_outlives_a_pause_of_its_coordinator(tmp_path):
    failed = "SELECT 1 FROM system.queries WHERE state = 'failed'"
    with small_cluster(tmp_path, coordinators=2) as cluster:
        sleeper, cluster.addresses = cluster.coordinator, cluster.coordinators[1].doors
        with contextlib.closing(cluster.connect(sleeper)) as connection:
            connection.execute(f"BEGIN; DECLARE c CURSOR FOR {WIDE}; FETCH 1 FROM c")
            sleeper.pause()
            with contextlib.suppress(TimeoutError):
                wait_until(lambda: run(cluster, failed), "it to be given up", 30)
            sleeper.resume()
            assert connection.execute("MOVE ALL IN c").statusmessage == f"MOVE {ROWS - 1}"
        assert run(cluster, failed) == []


@known_issue("the others give up a silent coordinator's writes", fails_with="40001: .*silent")
def test_p27_so_does_a_write(tmp_path):
    closed = "SELECT 1 FROM epochs WHERE closed = 1"
    with small_cluster(tmp_path, coordinators=2) as cluster:
        with contextlib.closing(cluster.connect(sleeper := cluster.coordinator)) as connection:
            connection.execute("CREATE TABLE t (n INT)")
            connection.execute("BEGIN; INSERT INTO t VALUES (1)")
            before = in_catalog(cluster, closed)
            sleeper.pause()
            with contextlib.suppress(TimeoutError):
                wait_until(lambda: in_catalog(cluster, closed) != before, "it to be given up", 30)
            sleeper.resume()
            connection.execute("COMMIT")
        assert run(cluster, "SELECT n FROM t") == [(1,)]


def test_p27_a_query_through_a_gateway_outlives_a_pause_of_its_coordinator(tmp_path):
    failed = "SELECT 1 FROM system.queries WHERE state = 'failed'"
    with (
        small_cluster(tmp_path, coordinators=2, gateways=1) as cluster,
        contextlib.closing(RemoteCluster(cluster.addresses["gateway"]).connect()) as connection,
    ):
        sleeper = host_of(cluster, connection)
        (cluster.addresses,) = (it.doors for it in cluster.coordinators if it is not sleeper)
        connection.execute(f"BEGIN; DECLARE c CURSOR FOR {WIDE}; FETCH 1 FROM c")
        sleeper.pause()
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: run(cluster, failed), "it to be given up", 30)
        sleeper.resume()
        assert connection.execute("MOVE ALL IN c").statusmessage == f"MOVE {ROWS - 1}"


def test_c27_the_median_of_one_large_group_spills(tmp_path):
    sql = "SELECT median(n::float8) FROM generate_series(1, 30000001) g(n)"
    with Cluster(tmp_path, workers=1, slots=1, memory="192MiB") as cluster:
        assert run(cluster, sql) == [(15000001,)]


def test_c28_a_users_limit_is_that_of_the_cluster(tmp_path):
    sessions = "SELECT count(*) FROM pg_stat_activity WHERE usename = 'bob'"
    with small_cluster(tmp_path, coordinators=2) as cluster, contextlib.ExitStack() as stack:
        first, second = cluster.coordinators
        watcher = stack.enter_context(cluster.connect(second))
        run(cluster, "ALTER USER ALL SET pivotwell.max_connections = 2")
        for _ in range(2):
            stack.enter_context(cluster.connect(first, user="bob"))
        wait_until(lambda: watcher.execute(sessions).fetchone() == (2,), "the news to spread")
        with pytest.raises(psycopg.OperationalError, match="too many connections"):
            cluster.connect(second, user="bob").close()


def test_c28_a_user_at_their_limit_can_move_to_another_coordinator_at_once(tmp_path):
    sessions = "SELECT count(*) FROM pg_stat_activity WHERE usename = 'bob'"
    with small_cluster(tmp_path, coordinators=2) as cluster:
        first, second = cluster.coordinators
        with cluster.connect(second) as watcher:
            run(cluster, "ALTER USER ALL SET pivotwell.max_connections = 1")
            for leave in psycopg.Connection.close, lambda _: first.kill():
                wait_until(lambda: watcher.execute(sessions).fetchone() == (0,), "no session")
                with contextlib.closing(cluster.connect(first, user="bob")) as bob:
                    wait_until(lambda: watcher.execute(sessions).fetchone() == (1,), "the news")
                    leave(bob)
                    cluster.connect(second, user="bob").close()


def test_c28_so_are_those_on_cursors_and_on_running_queries(tmp_path):
    endless = "CURSOR WITH HOLD FOR SELECT max(v % 7) FROM generate_series(1, 1000000000000) g(v)"
    known = "SELECT 1 FROM pg_stat_activity WHERE application_name = %s"
    states = "SELECT state FROM system.queries WHERE user_name = 'bob' ORDER BY submitted_at"
    with small_cluster(tmp_path, coordinators=2) as cluster, contextlib.ExitStack() as stack:
        first, second = cluster.coordinators
        watcher = stack.enter_context(cluster.connect(second))
        run(cluster, "ALTER USER ALL SET pivotwell.max_cursors = 2")
        run(cluster, "ALTER USER ALL SET pivotwell.max_running = 1")
        here, there = (
            stack.enter_context(cluster.connect(it, user="bob")) for it in (first, second)
        )
        here.execute(f"DECLARE a {endless}")
        wait_until(lambda: watcher.execute(states).fetchall() == [("running",)], "its start")
        # Once the second piece of news has come, a whole round has known of the query.
        for name in "one", "two":
            here.execute(f"SET application_name = {name}")
            wait_until(lambda name=name: watcher.execute(known, [name]).fetchall(), "the news")
        there.execute(f"DECLARE b {endless}")
        with pytest.raises(psycopg.errors.ConfigurationLimitExceeded):
            there.execute(f"DECLARE c {endless}")
        wait_until(lambda: watcher.execute(states).fetchall()[1:2] == [("queued",)], "the queue")
        here.execute("CLOSE a")
        wait_until(lambda: watcher.execute(states).fetchall()[1:2] == [("running",)], "its turn")


@pytest.mark.alone
def test_c41_any_number_of_users_leave_room_for_a_lookup(tmp_path):
    with (
        test_stability.running(tmp_path, workers=1, slots=2, memory="1GiB") as cluster,
        contextlib.ExitStack() as stack,
    ):
        for user in range(40):
            connection = stack.enter_context(cluster.connect(user=f"user{user}"))
            for name in "ab":
                test_stability.leave_open(connection, name, test_stability.LONG_TASKS)
        # Each round of guests takes two seconds.
        test_stability.assert_serves_others(cluster, lookups=100)


MISSED = known_issue(
    "on separate machines, 500 and 1,000 missed their targets for efficiency",
    fails_with=r"assert (0\.\d+|nan) >= 0\.",
)


@pytest.mark.parametrize(
    ("workers", "target"),
    [(240, 0.7), pytest.param(500, 0.7, marks=MISSED), pytest.param(1000, 0.5, marks=MISSED)],
)
def test_m9_the_recorded_runs_on_separate_machines_keep_their_efficiency(workers, target):
    """One machine cannot make such a run, so this judges those of `benchmarks.scale`."""
    files = {it: paths.ROOT / f"benchmarks/results/scale/{it}.jsonl" for it in (16, workers)}
    runs = {size: list(map(json.loads, it.read_text().splitlines())) for size, it in files.items()}
    assert report.efficiency(runs, JOINS)[1] >= target


def test_k43_a_repeatable_read_of_an_external_table_gives_the_same_rows_or_fails(tmp_path):
    write(tmp_path / "t/a.parquet", n=[1])
    with small_cluster(tmp_path) as cluster, contextlib.closing(cluster.connect()) as connection:
        attach(connection, tmp_path / "t")
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert connection.execute("SELECT sum(n) FROM t").fetchall() == [(1,)]
        write(tmp_path / "t/b.parquet", n=[2])
        with may_refuse():
            assert connection.execute("SELECT sum(n) FROM t").fetchall() == [(1,)]


def test_x22_the_totals_do_not_tell_of_hidden_rows(tmp_path):
    """Department 2 is not in the view."""
    hidden = "SELECT i id, i * 1000 salary, 2 department FROM generate_series(10, 9000) g(i)"
    with (
        test_security.started(tmp_path) as cluster,
        cluster.connect(user="root", password="root") as root,
        cluster.connect(user="ada", password="ada") as ada,
    ):

        def total() -> list[tuple]:
            with may_refuse():
                return ada.execute("SELECT sum(stored_bytes) FROM system.workers").fetchall()

        test_security.grant_view(root, "v", "SELECT id FROM staff WHERE department = 1")
        root.execute(f"INSERT INTO staff (id, salary, department) {hidden}")
        (true,) = root.execute("SELECT sum(file_bytes * copies) FROM system.tables").fetchone()
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: total() == [(true,)], "the total to move", 10)
        assert total() != [(true,)]


def test_x23_the_metrics_do_not_tell_of_hidden_rows(tmp_path):
    """The view shows one row, however many are below it."""
    view = "SELECT count(*) > 0 AS some FROM (SELECT DISTINCT n FROM hidden) d"
    with (
        test_security.started(tmp_path) as cluster,
        cluster.connect(user="root", password="root") as root,
        cluster.connect(user="ada", password="ada") as ada,
    ):

        def total() -> float:
            lines = ask(cluster.addresses["http"], "/metrics").text.splitlines()
            return sum(float(it.split()[1]) for it in lines if it.startswith("pivotwell_bytes"))

        def growth(rows: int) -> float:
            numbers = f"SELECT n FROM generate_series(1, {rows}) g(n)"
            root.execute(f"CREATE OR REPLACE TABLE hidden AS {numbers}")
            test_security.grant_view(root, "v", view)
            before = total()
            ada.execute("SELECT * FROM v")
            return total() - before

        assert growth(10) == growth(2_000_000)


def test_f34_an_export_whose_coordinator_died_can_be_run_again(tmp_path):
    target = tmp_path / "out"
    endless = "SELECT n FROM generate_series(1, 1000000000000) g(n) WHERE n % 1000 = 0"
    with small_cluster(tmp_path) as cluster:
        with contextlib.closing(cluster.connect()) as connection:
            connection.pgconn.send_query(f"COPY ({endless}) TO '{target}/'".encode())
            wait_until(lambda: any(it.is_file() for it in target.rglob("*")), "a first file")
            cluster.coordinator.kill()
        cluster.stop()
        cluster.start()
        run(cluster, f"COPY (SELECT 1 AS n) TO '{target}/'")


@pytest.mark.long
def test_a19_tpcds_67_keeps_the_fifth_promise(tmp_path):
    """It counts time, so it needs an idle machine."""
    data, sql = datasets.dataset("tpcds", 3), datasets.queries("tpcds")["67"]
    with (
        Cluster(tmp_path, [data.folder], workers=4, slots=1, memory="2GiB") as cluster,
        Database(cluster, data) as database,
    ):

        def seconds(lie: str | None) -> float:
            database.set_statistics(LIES.get(lie))
            return statistics.median(database.check(sql).seconds for _ in range(5))

        true, *false = map(seconds, (None, *LIES))
        assert max(false) <= 1.5 * true


@pytest.mark.long
def test_a31_tpcds_67_loses_little_by_adapting(tmp_path):
    """It counts time, so it needs an idle machine."""
    data, sql = datasets.dataset("tpcds", 3), datasets.queries("tpcds")["67"]
    with (
        Cluster(tmp_path, [data.folder], workers=4, slots=1, memory="2GiB") as cluster,
        Database(cluster, data) as database,
    ):

        def seconds(**settings) -> float:
            return statistics.median(database.check(sql, **settings).seconds for _ in range(5))

        best = min(seconds(), seconds(adaptive="off"))
        database.set_statistics(LIES["too_small"])
        assert seconds() <= 1.5 * best


@pytest.mark.long
@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_the_fifth_promise_holds_while_a_worker_fails(tmp_path, fault):
    """L2. It counts time, so it needs an idle machine."""
    data, queries = datasets.dataset("tpch", 3), datasets.queries("tpch")
    with (
        Cluster(tmp_path, [data.folder], workers=6, slots=1) as cluster,
        Database(cluster, data) as database,
    ):
        for name in [name for name in queries if name.startswith(("05", "09", "18", "21"))]:
            ratio = misestimates.worst_ratio(database, queries[name], fault, 4, random.Random(1))
            assert ratio <= misestimates.PROMISE, name


@known_issue(
    "with a worker paused, a query of under a second can miss the fifth promise",
    fails_with=r"assert \S+ <= 1\.5",
    strict=False,
)
@pytest.mark.long
def test_a24_short_queries_keep_the_fifth_promise_through_a_pause(tmp_path):
    """It counts time, so it needs an idle machine."""
    data, queries = datasets.dataset("tpcds", 3), datasets.queries("tpcds")
    with (
        Cluster(tmp_path, [data.folder], workers=6, slots=1) as cluster,
        Database(cluster, data) as database,
    ):
        for name in ["18", "30", "40"]:
            ratio = misestimates.worst_ratio(database, queries[name], "pause", 5, random.Random(1))
            assert ratio <= misestimates.PROMISE, name


@pytest.mark.long
def test_a25_wide_rows_keep_the_fifth_promise_without_file_statistics(tmp_path):
    """It counts time, so it needs an idle machine."""
    data, sql = datasets.dataset("freight", 3), datasets.queries("freight")["13_wide_rows"]
    with (
        Cluster(tmp_path, [data.folder], workers=4, slots=1, memory="2GiB") as cluster,
        Database(cluster, data) as database,
    ):

        def seconds(lie: str | None) -> float:
            database.set_statistics(LIES.get(lie))
            runs = [database.check(sql, file_statistics="off") for _ in range(5)]
            return statistics.median(it.seconds for it in runs)

        assert seconds("too_small") <= 1.5 * seconds(None)


def test_k44_the_activity_shows_a_failed_transaction(tmp_path):
    state = "SELECT state FROM pg_stat_activity WHERE usename = 'bob'"
    with small_cluster(tmp_path) as cluster, contextlib.closing(cluster.connect(user="bob")) as bob:
        bob.execute("BEGIN")
        with pytest.raises(psycopg.errors.DivisionByZero):
            bob.execute("SELECT 1 / 0")
        aborted = [("idle in transaction (aborted)",)]
        wait_until(lambda: run(cluster, state) == aborted, "the state", 10)


def test_p28_a_worker_of_an_older_protocol_is_refused(tmp_path):
    """It begins to join as the program of 2a11e0a does, and must be refused for that alone."""
    with small_cluster(tmp_path) as cluster:
        keys = cluster.folder / "certificates"
        command = ["curl", "--silent", "--include", "--insecure", "--http2", "--data", ""]
        command += ["--cert", keys / "tls.crt", "--key", keys / "tls.key"]
        command += ["-H", "content-type: application/grpc", "-H", "pivotwell-version: 0.1.0"]
        command += [f"https://{cluster.coordinator.address}/pivotwell.Control/Join"]
        answer = subprocess.run(command, capture_output=True, text=True, timeout=60).stdout
    assert "this worker runs 0.1.0" in urllib.parse.unquote(answer), answer


def test_p29_a_client_hears_of_no_end_that_is_not_on_disk(tmp_path):
    source, hold = tmp_path / "syncs.c", tmp_path / "hold"
    source.write_text(HOLD_SYNCS)
    environment = preloading(source, tmp_path) | {"HOLD_SYNCS": str(hold)}
    with (
        small_cluster(tmp_path, environment=environment) as cluster,
        concurrent.futures.ThreadPoolExecutor() as pool,
    ):
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        run(cluster, "SELECT n FROM t")
        hold.touch()
        try:
            running = pool.submit(run, cluster, "SELECT n FROM t")
            assert not concurrent.futures.wait([running], timeout=5).done
        finally:
            hold.unlink()
        assert running.result() == [(1,)]


def test_p31_a_coordinator_is_not_cut_off_by_the_word_of_a_dead_one(tmp_path):
    """The workers stay away until the dead coordinator's lease has run out."""
    seen = "SELECT 1 FROM pg_stat_activity WHERE usename = 'bob'"
    with (
        small_cluster(tmp_path, coordinators=2) as cluster,
        concurrent.futures.ThreadPoolExecutor() as pool,
    ):
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        wait_until(lambda: cluster.active_workers(cluster.coordinators[1]) == 2, "the workers")
        with cluster.connect(cluster.coordinators[1], user="bob"):
            wait_until(lambda: run(cluster, seen), "the other's latest news")

        def read() -> list[tuple]:
            with flight.connect(cluster) as connection, connection.cursor() as cursor:
                cursor.execute("SELECT n FROM t")
                return cursor.fetchall()

        for node in [cluster.coordinators[1], *cluster.workers]:
            node.kill()
        reading = pool.submit(read)
        concurrent.futures.wait([reading], timeout=6)
        for worker in cluster.workers:
            cluster.restart(worker)
        assert reading.result() == [(1,)]


@pytest.mark.long
def test_p32_the_shell_names_a_long_outage_of_the_database_by_its_sqlstate(tmp_path):
    """All rows are ready when the database goes, so only the query's end is left to record."""
    ready = "SELECT 1 FROM system.queries WHERE rows_streamed = 2000000 AND finished_at IS NULL"
    with (
        Cluster(tmp_path, workers=2, slots=1, coordinators=2, catalog="postgres") as cluster,
        Shell(cluster.coordinators, "SELECT * FROM generate_series(1, 2000000)") as shell,
    ):
        wait_until(lambda: run(cluster, ready), "all rows")
        time.sleep(1)  # For the last page to reach the coordinator.
        cluster.postgres.crash()
        with after(65, cluster.postgres.start):
            try:
                assert len(list(shell.rows(int))) == 2_000_000
            except RuntimeError as error:
                assert "ERROR 57P03" in str(error)


def test_p35_a_coordinator_that_stops_does_not_blame_its_catalog(tmp_path):
    """Flight SQL clients log in again and again, until their connections are gone."""

    def log_in_until_refused(client) -> str:
        try:
            while True:
                client.authenticate_basic_token("analyst", "secret")
        except pyarrow.ArrowException as error:
            return str(error)

    with small_cluster(tmp_path) as cluster, concurrent.futures.ThreadPoolExecutor(8) as pool:
        run(cluster, "CREATE USER analyst SUPERUSER PASSWORD 'secret'")
        for _ in range(5):
            clients = [flight.bare(cluster) for _ in range(8)]
            for client in clients:
                client.authenticate_basic_token("analyst", "secret")
            refusals = pool.map(log_in_until_refused, clients)
            os.kill(cluster.coordinator.pid, signal.SIGTERM)
            assert [it for it in refusals if "58030" in it] == []
            cluster.restart(cluster.coordinator)
            wait_until(cluster.active_workers, "the coordinator")


@pytest.mark.long
@pytest.mark.timeout(1500)
def test_m8_a_crowd_of_workers_calms_down_after_a_cut(tmp_path):
    """It needs 30 GiB, and shows only where the workers are short of processor time."""
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:8]))
    command = ["taskset", "-c", cores, sys.executable, "-m", "tests.promises", "--seed", "5120"]
    command += ["--scenario", "crowd", "--workers", "240", "--folder", tmp_path / "record"]
    subprocess.run(command, cwd=paths.ROOT, check=True)


def test_q88_array_has_finds_a_constant_among_stored_numerics(tmp_path):
    with small_cluster(tmp_path) as cluster:
        run(cluster, "CREATE TABLE t AS SELECT ARRAY[1.5, 2.5] AS l")
        assert run(cluster, "SELECT array_has(l, 1.5), array_has(l, 1.500) FROM t") == [(True,) * 2]


@pytest.mark.long
def test_c32_a_calm_run_on_the_smallest_workers_refuses_no_row():
    """It was seen once, with this seed."""
    flags = ["--scenario", "calm", "--seed", "5519", "--seconds", "30", "--mib", "192"]
    subprocess.run([sys.executable, "-m", "tests.promises", *flags], check=True)
