"""Whatever a success or a deletion rests on is on the catalog's replicas."""

import concurrent.futures
import contextlib
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
import pytest

from harness import disks
from harness.cluster import Cluster, wait_until
from tests.bugs.test_catalog import state_of
from tests.bugs.test_recovery import ACCEPT, RECOVER, back_up, lose_catalog, records, started
from tests.bugs.test_storage import run


def test_rev1_a_statement_that_finds_nothing_to_do_waits_for_a_quorum(tmp_path):
    idle = [
        "DROP VIEW IF EXISTS gone",
        "DROP TABLE IF EXISTS gone CASCADE",
        "ALTER TABLE IF EXISTS gone SET (row_count = 5)",
        "BEGIN; DROP TABLE IF EXISTS gone; COMMIT",
        "DROP TABLE IF EXISTS gone; SELECT 1",
    ]
    with ThreadPoolExecutor(8) as pool, started(tmp_path) as cluster:
        run(cluster, "CREATE VIEW v AS SELECT 1")
        cluster.workers[1].kill()
        outcomes = [pool.submit(state_of, cluster, sql) for sql in idle]
        assert not wait(outcomes, timeout=2).done
        cluster.restart(cluster.workers[1])
        assert [it.result() for it in outcomes] == [None] * len(idle)


def test_gap1_what_is_found_to_exist_is_confirmed_by_the_replicas(tmp_path):
    (tmp_path / "a.csv").write_text("n\n1\n")
    with started(tmp_path) as cluster:
        for sql in [
            "CREATE TABLE IF NOT EXISTS t AS SELECT 7 AS n",
            "CREATE TABLE IF NOT EXISTS empty (n INT)",
            "CREATE VIEW IF NOT EXISTS v AS SELECT 1",
            f"CREATE EXTERNAL TABLE IF NOT EXISTS a STORED AS CSV LOCATION '{tmp_path}/a.csv'",
        ]:
            run(cluster, sql)
            before = records(cluster.workers[0])
            run(cluster, sql)
            assert records(cluster.workers[0]) != before, sql
        assert run(cluster, "SELECT n FROM t") == [(7,)]


@pytest.mark.parametrize("kind", ["TABLE", "VIEW"])
def test_sto3_two_jobs_that_move_a_relation_move_its_rows_once(tmp_path, kind):
    with started(tmp_path) as cluster, cluster.connect() as one, cluster.connect() as two:
        one.execute(f"CREATE {kind} staging AS SELECT 1 AS n; CREATE TABLE archive (n INT)")
        for job in one, two:
            job.execute("BEGIN; INSERT INTO archive SELECT n FROM staging")
        one.execute(f"DROP {kind} IF EXISTS staging; COMMIT")
        with pytest.raises(psycopg.errors.SerializationFailure):
            two.execute(f"DROP {kind} IF EXISTS staging")
        two.execute("COMMIT")
        assert run(cluster, "SELECT n FROM archive") == [(1,)]

        # A drop that found nothing takes nothing that comes later.
        one.execute("BEGIN; DROP TABLE IF EXISTS staging; DROP VIEW IF EXISTS v")
        two.execute("CREATE TABLE staging AS SELECT 2 AS n; CREATE VIEW v AS SELECT n FROM staging")
        one.execute("COMMIT")
        assert run(cluster, "SELECT n FROM v") == [(2,)]


def test_so_do_two_that_drop_its_schema(shared):
    cluster, _ = shared
    with cluster.connect() as one, cluster.connect() as two:
        one.execute("CREATE SCHEMA day; CREATE TABLE day.staging AS SELECT 1 AS n")
        one.execute("CREATE TABLE days (n INT)")
        for job in one, two:
            job.execute("BEGIN; INSERT INTO days SELECT n FROM day.staging")
        one.execute("DROP SCHEMA IF EXISTS day CASCADE; COMMIT")
        with pytest.raises(psycopg.errors.SerializationFailure):
            two.execute("DROP SCHEMA IF EXISTS day CASCADE; COMMIT")
        assert one.execute("SELECT n FROM days").fetchall() == [(1,)]


@pytest.fixture(scope="module")
def shared(tmp_path_factory):
    files = tmp_path_factory.mktemp("files")
    with Cluster(tmp_path_factory.mktemp("cluster"), [files], 2, 1, "256MiB") as cluster:
        yield cluster, files


def end_around_a_change(shared, before: str, change: str, after: str) -> str | None:
    """The SQLSTATE of a transaction in the middle of which another session makes a `change`."""
    cluster, files = shared
    with cluster.connect() as own, cluster.connect() as other:
        other.execute("CREATE OR REPLACE TABLE t AS SELECT generate_series(1, 3) AS n")
        other.execute("CREATE OR REPLACE TABLE archive (n int)")
        own.execute(f"BEGIN; {before}".replace("FILES", str(files)))
        other.execute(change)
        try:
            own.execute(f"{after}; COMMIT".replace("FILES", str(files)))
        except psycopg.Error as error:
            assert other.execute("SELECT max(n) FROM t").fetchone() == (4,)
            return error.sqlstate
        return None


INSERT, DROP, COUNT = "INSERT INTO t VALUES (4)", "DROP TABLE t", "SELECT count(*) FROM t"


@pytest.mark.parametrize(
    "before, change, after",
    [
        ("COPY t TO 'FILES/a.csv'", INSERT, DROP),
        ("COPY t TO 'FILES/b.csv'", INSERT, "SELECT count(*) FROM t; DROP TABLE IF EXISTS t"),
        ("SELECT * FROM t", INSERT, "CREATE OR REPLACE TABLE t (n int)"),
        ("SELECT * FROM t", "CREATE OR REPLACE TABLE t AS SELECT 4 AS n", DROP),
        ("SELECT sum(n) FROM t", INSERT, f"{DROP}; CREATE TABLE t (n int)"),
        ("SELECT n FROM t WHERE n > 2", INSERT, f"SELECT n FROM t WHERE n <= 2; {DROP}"),
        ("SELECT array_agg(n) FROM t", INSERT, f"SELECT count(*) FROM t; {DROP}"),
        ("DECLARE c CURSOR FOR SELECT * FROM t", INSERT, f"FETCH ALL c; {DROP}"),
        ("SAVEPOINT s; SELECT * FROM t; ROLLBACK TO s", INSERT, DROP),
        ("CREATE VIEW v AS SELECT * FROM t; SELECT * FROM v", INSERT, f"{DROP} CASCADE"),
        ("SELECT count(*) FROM t", INSERT, f"ANALYZE t; {DROP}"),
    ],
)
def test_sto14_a_drop_takes_no_row_that_an_earlier_query_missed(shared, before, change, after):
    assert end_around_a_change(shared, before, change, after) == "40001"


@pytest.mark.parametrize(
    "before, change, after",
    [
        ("SELECT * FROM t", INSERT, "INSERT INTO t VALUES (5); DROP TABLE archive"),
        (
            "SELECT * FROM t",
            INSERT,
            f"SAVEPOINT s; {DROP}; ROLLBACK TO s; INSERT INTO t VALUES (5)",
        ),
        (
            "SELECT * FROM t",
            DROP,
            "DROP TABLE IF EXISTS t; CREATE TABLE t (n int); SELECT * FROM t",
        ),
        ("SELECT * FROM t", "INSERT INTO archive VALUES (4)", DROP),
        ("SELECT count(*) FROM t", INSERT, f"INSERT INTO archive SELECT * FROM t; {DROP}"),
        ("SELECT EXISTS (SELECT * FROM t)", INSERT, f"COPY t TO 'FILES/c.csv'; {DROP}"),
        ("SELECT * FROM t LIMIT 0", INSERT, "CREATE OR REPLACE TABLE t AS SELECT * FROM t"),
        ("ANALYZE t; EXPLAIN SELECT * FROM t", INSERT, DROP),
    ],
)
def test_sto14_a_transaction_that_misses_no_row_commits(shared, before, change, after):
    assert end_around_a_change(shared, before, change, after) is None


@pytest.mark.parametrize(
    "before, change, after",
    [
        (
            "COPY t TO 'FILES/d.csv'",
            f"{INSERT}; CREATE OR REPLACE TABLE t AS SELECT * FROM t",
            COUNT,
        ),
        ("COPY t TO 'FILES/e.csv'", INSERT, "SELECT * FROM t"),
        ("COPY t TO 'FILES/f.parquet'", INSERT, "COPY t TO 'FILES/f.csv'"),
        ("COPY (SELECT sum(n) FROM t) TO 'FILES/g.csv'", INSERT, COUNT),
        ("SELECT array_agg(n) FROM t LIMIT 1", INSERT, COUNT),
        ("SELECT max(a) FROM (SELECT string_agg(n::text, ',') a FROM t) s", INSERT, COUNT),
        ("SELECT * FROM t", INSERT, "SAVEPOINT s; SELECT * FROM t; ROLLBACK TO s"),
        (
            "CREATE VIEW w AS SELECT n FROM t WHERE n > 0; SELECT * FROM w",
            INSERT,
            "CREATE OR REPLACE VIEW w AS SELECT n FROM t WHERE n < 0; SELECT * FROM w",
        ),
    ],
)
def test_sto16_a_later_read_hides_no_missed_row(shared, before, change, after):
    assert end_around_a_change(shared, before, change, f"{after}; {DROP} CASCADE") == "40001"


CURSOR = "DECLARE c CURSOR FOR SELECT * FROM t ORDER BY n"
PART = "SELECT n FROM t WHERE n % 2 = (SELECT count(*) FROM archive)"


@pytest.mark.parametrize(
    "before, after",
    [
        (f"{CURSOR}; FETCH ALL c; CLOSE c", f"{CURSOR}; FETCH 1 c; CLOSE c"),
        (PART, f"INSERT INTO archive VALUES (1); {PART}"),
    ],
    ids=["cursor", "parts"],
)
def test_sto17_nor_does_a_repetition_of_the_same_text(shared, before, after):
    assert end_around_a_change(shared, before, INSERT, f"{after}; {DROP}") == "40001"


@pytest.mark.parametrize(
    "after",
    [
        "SELECT 1 FROM t LIMIT 1",
        "SELECT EXISTS (SELECT * FROM t)",
        "SELECT n FROM t WHERE n = 1",
        "SELECT * FROM t JOIN archive USING (n)",
        "COPY (SELECT * FROM t LIMIT 1) TO 'FILES/h.csv'",
        CURSOR,
        f"{CURSOR}; FETCH 1 c; CLOSE c",
        f"DECLARE c CURSOR FOR {COUNT}",
        "INSERT INTO t VALUES (0)",
        "INSERT INTO t SELECT n - 4 FROM t",
        "UPDATE t SET n = 0 WHERE n = 1",
        "DELETE FROM t WHERE n = 1",
        "ALTER TABLE t ADD COLUMN m int",
        "ALTER TABLE t RENAME TO renamed; ALTER TABLE renamed RENAME TO t",
        "INSERT INTO archive SELECT * FROM t WHERE n = 1",
        "CREATE OR REPLACE TABLE archive AS SELECT * FROM t LIMIT 0",
        "SAVEPOINT s; INSERT INTO archive SELECT * FROM t; ROLLBACK TO s",
    ],
)
def test_a_read_of_some_rows_does_not_stand_in_for_a_sum(shared, after):
    before = "SELECT sum(n) FROM t"
    assert end_around_a_change(shared, before, INSERT, f"{after}; {DROP}") == "40001"


@pytest.mark.parametrize("after", [COUNT, "SELECT * FROM t", f"{CURSOR}; FETCH ALL c"])
def test_a_finished_read_of_all_rows_stands_in_for_a_count(shared, after):
    assert end_around_a_change(shared, COUNT, INSERT, f"{after}; {DROP}") is None


@pytest.mark.parametrize(
    "change, after",
    [
        (INSERT, "ALTER TABLE t RENAME TO renamed; DROP TABLE renamed"),
        (INSERT, "TRUNCATE t"),
        ("UPDATE t SET n = 4 WHERE n = 3", DROP),
        (
            "MERGE INTO t USING (SELECT 4 AS n) s ON false WHEN NOT MATCHED THEN INSERT VALUES (4)",
            DROP,
        ),
        (f"{INSERT}; ALTER TABLE t ADD COLUMN m int", DROP),
    ],
)
def test_no_other_kind_of_change_hides_a_missed_row(shared, change, after):
    assert end_around_a_change(shared, "SELECT * FROM t", change, after) == "40001"


def test_a_table_that_was_read_under_another_name_keeps_its_missed_rows(shared):
    cluster, _ = shared
    with cluster.connect() as own, cluster.connect() as other:
        other.execute("CREATE TABLE first_name AS SELECT 1 AS n")
        own.execute("BEGIN; SELECT * FROM first_name")
        other.execute("INSERT INTO first_name VALUES (2)")
        other.execute("ALTER TABLE first_name RENAME TO second_name")
        with pytest.raises(psycopg.errors.SerializationFailure):
            own.execute("DROP TABLE second_name; COMMIT")
        assert other.execute("SELECT count(*) FROM second_name").fetchone() == (2,)


@pytest.mark.parametrize("write", ["DELETE FROM t", "INSERT INTO archive SELECT * FROM t"])
def test_returned_rows_count_as_read_after_a_rollback_to_a_savepoint(shared, write):
    before = f"SAVEPOINT s; {write} RETURNING n; ROLLBACK TO s"
    assert end_around_a_change(shared, before, INSERT, DROP) == "40001"


READS = ["SELECT * FROM t", "INSERT INTO archive SELECT * FROM t"]


@pytest.mark.parametrize("read", READS)
@pytest.mark.parametrize(
    "change",
    [
        "TRUNCATE t",
        "CREATE OR REPLACE TABLE t (n int)",
        "DROP TABLE IF EXISTS rotated; ALTER TABLE t RENAME TO rotated; CREATE TABLE t (n int)",
    ],
    ids=["emptied", "replaced", "rotated"],
)
def test_a_rename_does_not_hide_that_another_table_has_the_name(shared, read, change):
    after = "ALTER TABLE t RENAME TO renamed; DROP TABLE renamed"
    assert end_around_a_change(shared, read, f"{change}; {INSERT}", after) == "40001"


@pytest.mark.parametrize("read", READS)
def test_a_table_that_another_has_altered_and_renamed_keeps_its_missed_rows(shared, read):
    cluster, _ = shared
    with cluster.connect() as own, cluster.connect() as other:
        other.execute("CREATE OR REPLACE TABLE t AS SELECT 1 AS n; DROP TABLE IF EXISTS altered")
        other.execute("CREATE OR REPLACE TABLE archive (n int)")
        own.execute(f"BEGIN; {read}")
        other.execute(f"{INSERT}; ALTER TABLE t ADD m int; ALTER TABLE t RENAME TO altered")
        with pytest.raises(psycopg.errors.SerializationFailure):
            own.execute("DROP TABLE altered; COMMIT")
        assert other.execute("SELECT count(*) FROM altered").fetchone() == (2,)


def test_tables_that_a_write_has_read_can_change_names_and_be_dropped(shared):
    before = "CREATE TABLE staged AS SELECT * FROM t; INSERT INTO archive SELECT * FROM staged"
    after = f"""{DROP}; ALTER TABLE archive RENAME TO t; CREATE TABLE archive AS SELECT * FROM t;
        DROP TABLE staged, t"""
    assert end_around_a_change(shared, before, "SELECT 1", after) is None


def test_sto14_the_last_statement_of_a_pipeline_rests_on_its_queries(shared):
    cluster, _ = shared
    with cluster.connect() as own, cluster.connect() as other:
        other.execute("CREATE OR REPLACE TABLE t AS SELECT 1 AS n")
        with pytest.raises(psycopg.errors.SerializationFailure), own.pipeline():
            assert own.execute("SELECT * FROM t").fetchall() == [(1,)]
            other.execute(INSERT)
            own.execute(DROP)
        assert other.execute("SELECT count(*) FROM t").fetchone() == (2,)


def await_deletions(cluster: Cluster) -> None:
    """Returns once a table that is dropped now has lost its file."""
    before = set(disks.copy_counts(cluster.workers))
    run(cluster, "CREATE TABLE probe AS SELECT 1")
    run(cluster, "DROP TABLE probe")
    wait_until(lambda: set(disks.copy_counts(cluster.workers)) <= before, "a deletion")


@pytest.mark.parametrize("catalog, is_running", [("postgres", True), ("sqlite", False)])
def test_ops11_the_last_backup_keeps_its_files_through_a_recovery(tmp_path, catalog, is_running):
    with started(tmp_path, catalog=catalog) as cluster:
        monday = back_up(cluster)
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        if not is_running:
            cluster.stop()
        before = records(cluster.workers[0])
        tuesday = back_up(cluster, "tuesday")
        assert (records(cluster.workers[0]) != before) == is_running
        if not is_running:
            cluster.start()
            wait_until(lambda: records(cluster.workers[0]) != before, "a record")
        lose_catalog(cluster, monday)
        run(cluster, RECOVER)
        run(cluster, "DROP TABLE t")
        await_deletions(cluster)
        lose_catalog(cluster, tuesday)
        assert run(cluster, ACCEPT) == []
        assert run(cluster, "SELECT n FROM t") == [(1,)]


@pytest.mark.parametrize("catalog, keeps_the_file", [("sqlite", True), ("postgres", False)])
def test_ops2_a_recovery_revives_no_password_that_the_file_has_replaced(
    tmp_path, catalog, keeps_the_file
):
    """With the file, its new password is first seen by the stale catalog."""

    def is_valid(password: str) -> bool:
        with contextlib.suppress(psycopg.OperationalError):
            return bool(cluster.connect(user="admin", password=password))
        return False

    file = tmp_path / "password"
    file.write_text("leaked")
    with started(tmp_path, catalog=catalog, flags=["--admin-password-file", file]) as cluster:
        admin = cluster.connect(user="admin", password="leaked")
        admin.execute("CREATE USER root SUPERUSER PASSWORD 'root'")
        backup = back_up(cluster)
        admin.execute("CREATE VIEW v AS SELECT 1")
        file.write_text("fresh")
        if not keeps_the_file:
            before = [records(it) for it in cluster.workers]
            cluster.restart(cluster.coordinator)
            wait_until(lambda: all(records(it) not in before for it in cluster.workers), "a record")
            at = cluster._command.index(file)
            del cluster._command[at - 1 : at + 1]
        lose_catalog(cluster, backup)
        cluster.connect(user="root", password="root").execute(RECOVER)
        assert list(filter(is_valid, ["leaked", "fresh"])) == ["fresh"]


@pytest.mark.parametrize("kinds", [["EXTERNAL TABLE"], ["TABLE", "VIEW"]], ids=" and ".join)
def test_rec25_a_query_sees_all_or_nothing_of_a_commit_that_moves_rows(tmp_path, kinds):
    doubled = """SELECT count(*) - count(DISTINCT n)
        FROM (SELECT n FROM archive UNION ALL SELECT n FROM inbox) t"""

    def create(n: int) -> str:
        (file := tmp_path / f"{n}.csv").write_text(f"n\n{n}\n")
        external = f"(n INT) STORED AS CSV LOCATION '{file}' OPTIONS ('format.has_header' 'true')"
        rows = external if len(kinds) == 1 else f"AS SELECT {n} AS n"
        return f"CREATE {kinds[n % len(kinds)]} inbox {rows}"

    def move() -> None:
        for n in range(60):
            drop = f"DROP {kinds[n % len(kinds)].split()[-1]} inbox"
            run(cluster, f"INSERT INTO archive SELECT n FROM inbox; {drop}; {create(n + 1)}")

    def read(_) -> None:
        with cluster.connect() as session:
            while not moving.done():
                assert session.execute(doubled).fetchone() == (0,)

    with started(tmp_path) as cluster, concurrent.futures.ThreadPoolExecutor(5) as pool:
        run(cluster, f"CREATE TABLE archive (n INT); {create(0)}")
        moving = pool.submit(move)
        list(pool.map(read, range(4)))
        moving.result()


def test_sto10_a_view_is_replaced_only_if_it_is_as_the_transaction_saw_it(tmp_path):
    with started(tmp_path) as cluster, cluster.connect() as one, cluster.connect() as two:
        one.execute("CREATE VIEW pending AS SELECT 0 AS n; CREATE TABLE archive (n INT)")
        for n, replace in enumerate(["DROP VIEW pending; CREATE", "CREATE OR REPLACE"], 1):
            for job in one, two:
                job.execute("BEGIN; INSERT INTO archive SELECT n FROM pending")
            one.execute(end := f"{replace} VIEW pending AS SELECT {n} AS n; COMMIT")
            with pytest.raises(psycopg.errors.SerializationFailure):
                two.execute(end)
            two.execute("ROLLBACK")
        assert run(cluster, "SELECT n FROM archive ORDER BY n") == [(0,), (1,)]

        two.execute("BEGIN; CREATE OR REPLACE VIEW v AS SELECT 2")
        one.execute("CREATE VIEW v AS SELECT 1")
        with pytest.raises(psycopg.errors.SerializationFailure):
            two.execute("COMMIT")
