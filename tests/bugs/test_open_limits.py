"""What no server can mend, or only a new feature or work on speed. `journal/bugs/` says which."""

import concurrent.futures
import contextlib
import os
import signal
import time

import psycopg
import pyarrow as pa
import pytest

from harness import parquet
from harness.cluster import Cluster, wait_until
from harness.web import ask
from tests.bugs import known_issue, test_lost_journal, test_security, test_stability
from tests.bugs.test_failover import ROWS, Reader, await_service
from tests.bugs.test_files import attach, may_refuse
from tests.bugs.test_storage import run, small_cluster

#: Twice the shorter wait that a test below sets.
OUTAGE_SECONDS = 90


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with small_cluster(tmp_path_factory.mktemp("limits")) as cluster:
        yield cluster


def run_across_an_outage(cluster, workers, sql: str) -> list[tuple]:
    for worker in workers:
        worker.kill()
    with concurrent.futures.ThreadPoolExecutor() as pool:
        asked = pool.submit(run, cluster, sql)
        concurrent.futures.wait([asked], OUTAGE_SECONDS)
        for worker in workers:
            cluster.restart(worker)
        return asked.result()


def test_n20_a_query_outwaits_a_long_absence_of_all_holders(tmp_path):
    with small_cluster(tmp_path) as cluster:
        run(cluster, "CREATE TABLE t AS SELECT * FROM generate_series(1, 1000) g(n)")
        sql = "SELECT sum(n % 7) FROM t"
        assert run_across_an_outage(cluster, cluster.workers, sql) == [(3003,)]


@known_issue("an absence beyond --reboot-wait-seconds is an error", fails_with="58030|53000|57P03")
def test_n20_so_does_one_that_outlasts_the_wait_for_a_reboot(tmp_path):
    with small_cluster(tmp_path, flags=["--reboot-wait-seconds", "45"]) as cluster:
        run(cluster, "CREATE TABLE t AS SELECT * FROM generate_series(1, 1000) g(n)")
        sql = "SELECT sum(n % 7) FROM t"
        assert run_across_an_outage(cluster, cluster.workers, sql) == [(3003,)]


@known_issue("changes stop while one of two workers is away", fails_with="57014|53000|08007")
def test_n22_a_change_goes_on_without_one_of_two_workers(tmp_path):
    with small_cluster(tmp_path) as cluster:
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        cluster.workers[0].kill()
        run(cluster, "SET statement_timeout = '5s'; CREATE VIEW v AS SELECT 1")
        assert run(cluster, "SELECT * FROM v") == [(1,)]


@known_issue(
    "a Flight SQL ticket without a checkpoint fails with 40001 after the catalog's failover",
    fails_with=test_lost_journal.LOST,
)
def test_n23_a_count_of_rows_resumes_an_answer_after_a_failover(tmp_path):
    with test_lost_journal.started(tmp_path) as (cluster, postgres):
        (owner, other), reader = cluster.coordinators, Reader(cluster, None)
        reader.read(owner, until=1000)
        owner.kill()
        postgres.fail_over()
        await_service(cluster, other)
        reader.read(other)
        assert sorted(reader.numbers) == list(range(1, ROWS + 1))


@known_issue(
    "a query is finished whose client never read its end", fails_with=r"assert 'finished' !="
)
def test_p19_a_query_whose_end_is_never_read_is_not_finished(cluster):
    ended = """SELECT state FROM system.queries
        WHERE application_name = 'reader' AND finished_at IS NOT NULL"""
    with contextlib.closing(cluster.connect(application_name="reader")) as connection:
        connection.pgconn.send_query(b"SELECT * FROM generate_series(1, 10)")
        wait_until(lambda: run(cluster, ended), "its end")
    ((state,),) = run(cluster, ended)
    assert state != "finished"


@known_issue("damage can turn a file into another valid one", fails_with="assert 71 == 70")
def test_f32_damage_that_makes_another_valid_file_changes_no_row(tmp_path):
    plain = {"compression": "none", "use_dictionary": False}
    content = bytearray(parquet.written(pa.table({"n": [10, 20, 40]}), **plain))
    content[parquet.pages(content)[0].body[-16]] ^= 1
    (tmp_path / "t.parquet").write_bytes(content)
    with small_cluster(tmp_path) as cluster, cluster.connect() as connection, may_refuse():
        attach(connection, tmp_path / "t.parquet")
        ((total,),) = run(cluster, "SELECT sum(n)::int FROM t")
        assert total == 70


@known_issue("a few expressions differ from PostgreSQL's", fails_with="assert 2 == 1")
def test_n8_a_series_plus_null_has_one_row_as_in_postgres(cluster):
    rows = len(run(cluster, "SELECT generate_series(1, 2) + NULL"))
    assert rows == 1


@known_issue("the metrics need no login", fails_with="assert 200 == 401")
def test_n40_the_metrics_need_a_login(tmp_path):
    with test_security.started(tmp_path) as cluster:
        status = ask(cluster.addresses["http"], "/metrics").status
        assert status == 401


@known_issue("clients who share a name can shut each other out", fails_with="57014")
def test_n12_endless_tasks_leave_room_for_a_client_of_the_same_name(tmp_path):
    join = "SELECT count(*) FROM small a JOIN (SELECT DISTINCT v % 10 AS v FROM small) b USING (v)"
    tasks = "SELECT running_tasks FROM system.workers"
    with (
        test_stability.running(tmp_path, workers=1, slots=1, memory="192MiB") as cluster,
        contextlib.ExitStack() as stack,
    ):
        other = stack.enter_context(cluster.connect(user="shared"))
        other.execute("SET statement_timeout = '5s'")
        for _ in range(40):
            hog = stack.enter_context(cluster.connect(user="shared"))
            assert test_stability.leave_open(hog, "long", test_stability.ENDLESS_TASKS)
            wait_until(lambda: run(cluster, tasks)[0][0], "an endless task")
            assert other.execute(join).fetchall() == [(9,)]


def restart_in_good_order(cluster, worker) -> None:
    os.kill(worker.pid, signal.SIGTERM)
    wait_until(lambda: not worker.alive, "its drain", 120)
    cluster.restart(worker)
    wait_until(lambda: cluster.active_workers() == len(cluster.workers), "its return")


@contextlib.contextmanager
def unread_answer(folder, key: str):
    """It is far more than a coordinator fetches ahead of its client. Its cursor is `c`."""
    drawn = f"SELECT {key} AS r FROM generate_series(1, 600000) g(n)"
    sql = f"SELECT r, repeat(md5(r::text), 60) FROM ({drawn}) drawn ORDER BY r"
    with Cluster(folder, workers=2, slots=1) as cluster, cluster.connect() as connection:
        connection.execute(f"BEGIN; DECLARE c CURSOR FOR {sql}")
        assert connection.execute("FETCH 1 FROM c").rowcount == 1
        yield cluster, connection


@known_issue("a query that outlasts a drain repeats work", fails_with=r"assert [1-9]\d* == 0")
@pytest.mark.long
def test_n44_a_rolling_restart_repeats_no_work(tmp_path):
    retried = "SELECT attempts_retried FROM system.queries WHERE sql ^@ 'DECLARE'"
    with unread_answer(tmp_path, "n::bigint * 7919 % 600011") as (cluster, connection):
        for worker in cluster.workers:
            restart_in_good_order(cluster, worker)
        assert connection.execute("MOVE ALL IN c").statusmessage == "MOVE 599999"
        connection.execute("COMMIT")
        ((attempts,),) = run(cluster, retried)
        assert attempts == 0


@known_issue(
    "on two workers, a restart and one fault end a query whose rows can vary",
    fails_with="40001: rows that cannot be computed again",
)
@pytest.mark.long
def test_r12_random_rows_outlive_a_restart_and_one_fault(tmp_path):
    with unread_answer(tmp_path, "random()") as (cluster, connection):
        restart_in_good_order(cluster, cluster.workers[0])
        cluster.workers[1].kill()
        cluster.restart(cluster.workers[1])
        assert connection.execute("MOVE ALL IN c").statusmessage == "MOVE 599999"


def test_gap8_a_pipeline_of_one_insert_is_one_write(cluster):
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE piped (n int)")
        connection.cursor().executemany("INSERT INTO piped VALUES (%s)", [[n] for n in range(20)])
    ((writes,),) = run(cluster, "SELECT count(*) FROM system.queries WHERE sql ^@ 'INSERT'")
    assert writes == 1


def test_c34_the_coordinator_computes_a_batch_of_long_rows(cluster):
    sql = "SELECT sum(length(repeat(md5(i::text), 500))) FROM unnest(range(20000)) u(i)"
    assert run(cluster, sql) == [(20_000 * 16_000,)]


@pytest.mark.long
def test_n19_a_range_join_of_four_times_the_rows_takes_under_eight_times_as_long(cluster):
    """It counts time, so it needs an idle machine."""

    def seconds(rows: int) -> float:
        sides = f"generate_series(1, {rows}) a(n) JOIN generate_series(1, {rows}) b(n)"
        began = time.monotonic()
        counted = run(cluster, f"SELECT count(*) FROM {sides} ON a.n BETWEEN b.n AND b.n + 1")
        assert counted == [(2 * rows - 1,)]
        return time.monotonic() - began

    assert seconds(120_000) < 8 * seconds(30_000)


def seconds_of(connection: psycopg.Connection, sql: str) -> float:
    began = time.monotonic()
    connection.execute(sql)
    return time.monotonic() - began


@known_issue(
    "a query's time tells how much a view hides", fails_with=r"assert \S+ < \(2 \*", strict=False
)
@pytest.mark.long
def test_x23_time_does_not_tell_of_hidden_rows(tmp_path):
    """It counts time, so it needs an idle machine."""
    view = "SELECT count(*) > 0 AS some FROM (SELECT DISTINCT n FROM hidden) d"
    with (
        test_security.started(tmp_path) as cluster,
        cluster.connect(user="root", password="root") as root,
        cluster.connect(user="ada", password="ada") as ada,
    ):

        def seconds(rows: int) -> float:
            numbers = f"SELECT n FROM generate_series(1, {rows}) g(n)"
            root.execute(f"CREATE OR REPLACE TABLE hidden AS {numbers}")
            test_security.grant_view(root, "v", view)
            return min(seconds_of(ada, "SELECT * FROM v") for _ in range(3))

        assert seconds(2_000_000) < 2 * seconds(10)


def test_n13_the_log_says_who_dropped_or_granted_what(tmp_path):
    with (
        test_security.started(tmp_path) as cluster,
        cluster.connect(user="root", password="root") as root,
    ):
        root.execute("""CREATE TABLE rates (n int); CREATE VIEW low AS SELECT n FROM rates;
            CREATE VIEW high AS SELECT n FROM rates; GRANT SELECT ON rates TO ada""")
        root.execute("DROP VIEW high; DROP TABLE rates CASCADE")
        lines = [
            'by="root" statement="GRANT" users="ada" on="rates"',
            'dropped by="root" views="high"',
            'dropped by="root" tables="rates"',
            'dropped by="root" views="low"',
        ]
        for line in lines:
            wait_until(lambda line=line: line in cluster.log_of(cluster.coordinator), line)


@known_issue("erased values stay in the history", fails_with="assert 1 == 0")
def test_n13_the_values_of_a_dropped_table_leave_the_history(cluster):
    run(cluster, "CREATE TABLE erased AS SELECT 'a secret' AS word")
    run(cluster, "DROP TABLE erased")
    ((kept,),) = run(cluster, "SELECT count(*) FROM system.queries WHERE sql ~ 'a [s]ecret'")
    assert kept == 0
