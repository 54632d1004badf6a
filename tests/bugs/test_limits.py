"""Promises that the documents admit are broken. `journal/bugs/` has the reason for each."""

import contextlib
import re
import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path

import adbc_driver_flightsql.dbapi as adbc
import psycopg
import pyarrow as pa
import pytest
from pyiceberg.catalog.sql import SqlCatalog

from harness import parquet, paths
from harness.client import Client
from harness.cluster import Cluster, RemoteCluster, wait_until
from harness.web import ask, log_in
from tests.bugs import known_issue, test_security
from tests.bugs.test_catalog import kill_all, snapshot
from tests.bugs.test_files import attach, may_refuse, write
from tests.bugs.test_storage import remove_catalog, run, small_cluster
from tests.gateway.conftest import host_of

ROWS = 300_000


def read_across_the_death_of_a_coordinator(cluster: Cluster, door: str = "sql") -> int:
    with contextlib.closing(RemoteCluster(cluster.addresses[door]).connect()) as connection:
        owner = host_of(cluster, connection)
        connection.execute(f"BEGIN; DECLARE c CURSOR FOR SELECT * FROM generate_series(1, {ROWS})")
        first = connection.execute("FETCH 1 FROM c").rowcount
        owner.kill()
        return first + connection.execute("FETCH ALL FROM c").rowcount


def test_p17_a_connection_outlives_its_coordinator(tmp_path):
    with small_cluster(tmp_path, coordinators=2, gateways=1) as cluster:
        assert read_across_the_death_of_a_coordinator(cluster, "gateway") == ROWS


def test_p17_a_connection_whose_coordinator_dies_is_told_so(tmp_path):
    with (
        small_cluster(tmp_path, coordinators=2) as cluster,
        pytest.raises(psycopg.OperationalError),
    ):
        read_across_the_death_of_a_coordinator(cluster)


@known_issue(
    "a streaming query fails with 40001 if it loses every copy of rows that can vary",
    fails_with="40001: rows that cannot be computed again",
)
def test_p18_a_query_that_has_sent_random_rows_outlives_all_their_holders(tmp_path):
    """The answer is far more than a coordinator fetches ahead of its client."""
    sql = "SELECT random() AS r, repeat('x', 2000) FROM generate_series(1, 600000)"
    sql = f"SELECT r, repeat(r::text, 100) FROM ({sql}) drawn ORDER BY r"
    with Cluster(tmp_path, workers=2, slots=1) as cluster, cluster.connect() as connection:
        connection.execute(f"BEGIN; DECLARE c CURSOR FOR {sql}")
        assert connection.execute("FETCH 1 FROM c").rowcount == 1
        for worker in cluster.workers:
            worker.kill()
        for worker in cluster.workers:
            cluster.restart(worker)
        assert connection.execute("MOVE ALL IN c").statusmessage == "MOVE 599999"


def test_p19_finished_means_that_all_rows_were_sent(tmp_path):
    """The client never reads them. No server can know that, and the docs say so."""
    state = "SELECT state, rows_streamed FROM system.queries WHERE application_name = 'reader'"
    with small_cluster(tmp_path) as cluster:
        with contextlib.closing(cluster.connect(application_name="reader")) as connection:
            connection.pgconn.send_query(b"SELECT * FROM generate_series(1, 10)")
            wait_until(lambda: run(cluster, f"{state} AND finished_at IS NOT NULL"), "its end")
            cluster.coordinator.kill()
        cluster.stop()
        cluster.start()
        assert run(cluster, state) == [("finished", 10)]


def test_p20_observed_rows_is_a_count(tmp_path):
    """No row passes the filter, so each count of its rows is 0."""
    rows = "SELECT value AS n, value % 5000 AS k FROM generate_series(1, 3000000)"
    sql = "SELECT count(*) FROM t a JOIN t b USING (n) WHERE a.n + a.k <> a.k + a.n"
    with small_cluster(tmp_path) as cluster:
        client = Client(cluster)
        client.execute(f"CREATE TABLE t AS {rows}")
        pivots = client.run(sql, sampling="off", file_statistics="off").adaptations
        assert [it for it in pivots if "yielded 0 rows" in it.reason and it.observed_rows] == []


@pytest.fixture
def cluster(tmp_path):
    with small_cluster(tmp_path) as cluster:
        yield cluster


def over_flight(cluster: Cluster) -> adbc.Connection:
    return adbc.connect(f"grpc://{cluster.addresses['flight']}", autocommit=True)


@pytest.mark.parametrize(
    "name",
    [
        "coordinator-0/stamp",
        "worker-0/cluster.new",
        "worker-1/tables/disk",
        "worker-0/tables/stamp",
    ],
)
def test_s28_a_node_overwrites_no_file_that_it_did_not_make(tmp_path, name):
    own = tmp_path / "cluster" / name
    own.parent.mkdir(parents=True)
    own.write_text("the only copy")
    with contextlib.suppress(RuntimeError), small_cluster(tmp_path) as cluster:
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
    assert own.exists()
    assert own.read_text() == "the only copy"


def test_s28_a_cluster_deletes_no_description_that_it_did_not_make(tmp_path):
    (tmp_path / "cluster.json").write_text("the only copy")
    command = [paths.PROGRAM, "cluster", "--dir", tmp_path, "--port", "0"]
    assert subprocess.run(command, timeout=60).returncode != 0
    assert (tmp_path / "cluster.json").read_text() == "the only copy"


def test_k31_a_flight_call_that_fails_late_changes_nothing(cluster):
    """The error is in the last row of 230 MB. Should that row be computed early, it is in time."""
    late = "SELECT repeat(n::text, 200), 1 / (200000 - n) FROM generate_series(1, 200000) g(n)"
    run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
    with (
        over_flight(cluster) as connection,
        connection.cursor() as cursor,
        pytest.raises(Exception, match="division by zero"),
    ):
        cursor.execute(f"INSERT INTO t VALUES (2); {late}")
        for _ in cursor.fetch_record_batch():
            pass
    assert run(cluster, "SELECT n FROM t ORDER BY n") == [(1,)]


def test_p26_a_disk_that_is_rolled_back_gives_no_old_answer(cluster, tmp_path):
    """The stamp is written in place, and so keeps its time of birth, as in a disk's snapshot."""
    stamp = cluster.folder / "coordinator-0" / "stamp"
    run(cluster, "CREATE VIEW v AS SELECT 1 AS n")
    snapshot(cluster, tmp_path / "old.db")
    old_stamp = stamp.read_bytes()
    run(cluster, "CREATE OR REPLACE VIEW v AS SELECT 2 AS n")
    kill_all(cluster)
    remove_catalog(cluster)
    (tmp_path / "old.db").rename(cluster.folder / "catalog.db")
    stamp.write_bytes(old_stamp)
    cluster.restart(cluster.coordinator)
    for worker in cluster.workers:
        cluster.restart(worker, empty_disk=True)
    wait_until(lambda: cluster.active_workers() == 2, "the new workers")
    with may_refuse():
        assert run(cluster, "SELECT n FROM v") == [(2,)]


def ask_an_old_catalog_that_alone_is_left(cluster: Cluster, old: Path, put_back: Callable) -> None:
    run(cluster, "CREATE VIEW v AS SELECT 1 AS n")
    snapshot(cluster, old)
    run(cluster, "CREATE OR REPLACE VIEW v AS SELECT 2 AS n")
    kill_all(cluster)
    for log in cluster.folder.glob("catalog.db-*"):
        log.unlink()
    put_back(old, cluster.folder / "catalog.db")
    for node in cluster.nodes:
        cluster.restart(node, empty_disk=True)
    wait_until(lambda: cluster.active_workers() == 2, "the new workers")
    with may_refuse():
        assert run(cluster, "SELECT n FROM v") == [(2,)]


def test_p26_a_catalog_that_alone_is_left_gives_no_old_answer(cluster, tmp_path):
    ask_an_old_catalog_that_alone_is_left(cluster, tmp_path / "old.db", Path.rename)


def test_p26_nor_does_one_that_is_rolled_back_in_place_if_it_has_a_stored_table(cluster, tmp_path):
    """The file keeps its time of birth, as in a disk's snapshot."""
    run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
    ask_an_old_catalog_that_alone_is_left(cluster, tmp_path / "old.db", shutil.copyfile)


def test_p26_nor_does_one_that_is_rolled_back_in_place(cluster, tmp_path):
    """No node can tell it from a restart on scratch disks. `docs/catalog.md` has it as a limit."""
    ask_an_old_catalog_that_alone_is_left(cluster, tmp_path / "old.db", shutil.copyfile)


def test_f31_a_partition_folder_in_capitals_gives_its_value(cluster, tmp_path):
    write(tmp_path / "t/old.parquet", id=[1], day=[1])
    with cluster.connect() as connection:
        attach(connection, tmp_path / "t")
    write(tmp_path / "t/DAY=2/new.parquet", id=[2])
    with may_refuse():
        assert run(cluster, "SELECT id, day FROM t ORDER BY id") == [(1, 1), (2, 2)]


def test_f32_damage_without_a_checksum_changes_no_row(cluster, tmp_path):
    plain = {"compression": "none", "use_dictionary": False}
    content = bytearray(parquet.written(pa.table({"n": [10, 20, 40]}), **plain))
    content[parquet.pages(content)[0].body[-8]] ^= 1
    (tmp_path / "t.parquet").write_bytes(content)
    with cluster.connect() as connection, may_refuse():
        attach(connection, tmp_path / "t.parquet")
        assert run(cluster, "SELECT n FROM t ORDER BY n") == [(10,), (20,), (40,)]


def test_f33_iceberg_data_apart_from_its_log_gives_no_deleted_row(cluster, tmp_path):
    catalog = SqlCatalog("c", uri="sqlite:///:memory:", warehouse=f"file://{tmp_path}/log")
    catalog.create_namespace("f")
    old, new = pa.table({"n": [1]}), pa.table({"n": [2]})
    apart = {"write.data.path": f"file://{tmp_path}/rows"}
    table = catalog.create_table("f.t", old.schema, properties=apart)
    table.append(old)
    table.overwrite(new)
    with cluster.connect() as connection, may_refuse():
        attach(connection, tmp_path / "rows")
        assert run(cluster, "SELECT n FROM t ORDER BY n") == [(2,)]


def test_s29_a_merge_does_not_change_a_seeded_sample(cluster):
    """The inserts that bring the merge about add only rows that the query leaves out."""
    sample = "SELECT n FROM t TABLESAMPLE BERNOULLI (50) REPEATABLE (7) WHERE n > 0 ORDER BY n"
    run(cluster, "CREATE TABLE t AS SELECT n FROM generate_series(1, 100) g(n)")
    before = run(cluster, sample)
    for _ in range(7):
        run(cluster, "INSERT INTO t SELECT -n FROM generate_series(1, 100) g(n)")
    wait_until(lambda: run(cluster, "SELECT files FROM system.tables") == [(1,)], "a merge")
    assert run(cluster, sample) == before


@pytest.mark.parametrize("method", ["BERNOULLI", "SYSTEM"])
def test_s29_a_seeded_sample_outlasts_merges_of_files_that_are_not_neighbours(cluster, method):
    """Files of three sizes take turns, and some are read in their transaction."""
    sample = f"SELECT n FROM t TABLESAMPLE {method} (50) REPEATABLE (7) ORDER BY n"
    run(cluster, "CREATE TABLE t (n BIGINT)")
    first, taken = 0, []
    for size in [60, 600, 60, 7000] * 9:
        insert = f"INSERT INTO t SELECT * FROM generate_series({first}, {first + size - 1})"
        run(cluster, f"BEGIN; {insert}; {sample}; COMMIT")
        earlier, taken = taken, run(cluster, sample)
        assert [row for row in taken if row[0] < first] == earlier
        first += size
    wait_until(lambda: run(cluster, "SELECT files < 15 FROM system.tables") == [(True,)], "merges")
    cluster.stop()
    cluster.start()
    assert run(cluster, sample) == taken and 0.25 < len(taken) / first < 0.75


def test_q48_an_integer_that_overflows_inside_a_formula_gives_the_true_value(cluster):
    """PostgreSQL refuses the first two. Nothing wraps: a result that does not fit is an error."""
    run(cluster, "CREATE TABLE t AS SELECT 100000 AS a, 100000 AS b, 100000 AS c")
    assert run(cluster, "SELECT a * b / c, a * b % 7 FROM t") == [(100_000, 10**10 % 7)]
    for too_large in "a * b", "a * b / 2", "a * b * c * a / b / c / a":
        with pytest.raises(psycopg.errors.NumericValueOutOfRange):
            run(cluster, f"SELECT {too_large} FROM t")


def test_q49_an_error_in_a_value_that_is_not_needed_is_raised(cluster):
    run(cluster, "CREATE TABLE t AS SELECT 0 AS n")
    with pytest.raises(psycopg.errors.DivisionByZero):
        run(cluster, "SELECT count(*) FROM (SELECT 1 / n FROM t ORDER BY 1) z")


def test_k32_a_bound_interval_is_not_cut_to_microseconds(cluster):
    finer = pa.array([pa.MonthDayNano([0, 0, 1500])], pa.month_day_nano_interval())
    with over_flight(cluster) as connection, connection.cursor() as cursor:
        cursor.execute("SELECT ? > INTERVAL '1 microsecond'", pa.record_batch([finer], ["span"]))
        assert cursor.fetchall() == [(True,)]


def test_k34_flight_describes_a_view_with_the_types_that_it_has_now(cluster):
    run(cluster, "CREATE TABLE t AS SELECT 1 AS n; CREATE VIEW v AS SELECT n FROM t")
    with over_flight(cluster) as connection:
        assert connection.adbc_get_table_schema("t").types == [pa.int32()]
        assert connection.adbc_get_table_schema("v").types == [pa.int32()]
        run(cluster, "CREATE OR REPLACE TABLE t AS SELECT 1.5::numeric(5, 1) AS n")
        assert connection.adbc_get_table_schema("v").types == [pa.decimal128(5, 1)]


def test_x20_logging_out_ends_a_cookie(tmp_path):
    with test_security.started(tmp_path) as cluster:
        address = cluster.addresses["http"]
        cookie = log_in(address, "ada", "ada")
        assert ask(address, "/api/queries", Cookie=cookie).status == 200
        assert ask(address, "/api/logout", {}, Cookie=cookie).status == 200
        assert ask(address, "/api/queries", Cookie=cookie).status == 401


def test_x20_a_cookie_ends_everywhere_for_good_and_alone(tmp_path):
    def statuses(*cookies: str) -> list[int]:
        doors = [it.doors["http"] for it in cluster.coordinators]
        return [ask(door, "/api/queries", Cookie=it).status for it in cookies for door in doors]

    with Cluster(tmp_path, coordinators=2, **test_security.SMALL) as cluster:
        run(cluster, test_security.SETUP)
        address = cluster.addresses["http"]
        ended, other = (log_in(address, "root", "root") for _ in range(2))
        for cookie in (ended, ended, "pivotwell=forged", other[:-2]):
            assert ask(address, "/api/logout", {}, Cookie=cookie).status == 200
        assert statuses(ended, other) == [401, 401, 200, 200]
        cluster.stop()
        cluster.start()
        assert statuses(ended, other) == [401, 401, 200, 200]


RISKY = "1000000 / (salary - 2000)"
ALLOWED = "(SELECT department FROM staff WHERE id = 1) allowed"


@pytest.mark.parametrize(
    "view",
    [
        f"SELECT id FROM staff WHERE {RISKY} <> 0 AND 3 / (department + 2) = 1 AND department > 0",
        f"SELECT id FROM staff JOIN {ALLOWED} USING (department) WHERE {RISKY} <> 0",
        f"SELECT id FROM staff WHERE {RISKY} <> 0 AND department IN (SELECT * FROM {ALLOWED})",
        f"""SELECT id + 0 * x AS id FROM (SELECT *, {RISKY} AS x FROM staff) s
            JOIN {ALLOWED} USING (department)""",
        f"""SELECT id FROM (SELECT id, department FROM staff GROUP BY 1, 2
            HAVING sum({RISKY}) <> 0) s JOIN {ALLOWED} USING (department)""",
        f"""SELECT s.id FROM staff s JOIN staff b ON 0 * s.id / (s.salary - 2000) + 1 = b.id
            JOIN {ALLOWED} ON allowed.department = s.department""",
        f"""SELECT s.id FROM staff s LEFT JOIN staff b ON b.id = s.id AND 1 / (s.id - 2) < b.id
            JOIN {ALLOWED} ON allowed.department = s.department""",
        f"""SELECT id FROM (SELECT * FROM staff ORDER BY {RISKY}) s
            JOIN {ALLOWED} USING (department)""",
        f"""SELECT id FROM (SELECT * FROM staff WHERE {RISKY} <> 0 ORDER BY name) s
            JOIN {ALLOWED} USING (department)""",
        f"SELECT id + 0 * ({RISKY}) AS id FROM staff ORDER BY department <> 1, name LIMIT 3",
        f"""SELECT id + 0 * x AS id FROM (SELECT *, {RISKY} AS x FROM staff ORDER BY id LIMIT 8) s
            WHERE department = 1""",
        f"""SELECT id FROM (SELECT id, department, unnest(ARRAY[{RISKY}]) AS x FROM staff) s
            JOIN {ALLOWED} USING (department) WHERE x <> 0""",
        f"""SELECT id FROM staff JOIN {ALLOWED} USING (department),
            unnest(tags) AS tag WHERE {RISKY} <> tag""",
        f"""SELECT s.id FROM staff s JOIN (SELECT min(id) AS id FROM staff GROUP BY department) b
            ON 0 * s.id / (s.salary - 2000) + 1 = b.id
            JOIN {ALLOWED} ON allowed.department = s.department""",
    ],
    ids=[
        *["conditions", "join", "subquery", "item", "aggregate", "key", "outer join", "sort key"],
        *["sorted", "top", "limit", "list", "unnested", "key of groups"],
    ],
)
def test_x21_nor_does_it_if_something_else_hides_the_row(tmp_path, view):
    with (
        test_security.started(tmp_path) as cluster,
        cluster.connect(user="root", password="root") as root,
        cluster.connect(user="ada", password="ada") as ada,
    ):
        test_security.grant_view(root, "v", view)
        assert test_security.values(ada, "SELECT id FROM v") == test_security.SHOWN
        assert test_security.values(ada, "SELECT id FROM v WHERE id = 2") == set()


def test_x21_a_views_own_expression_does_not_fail_on_a_hidden_row(tmp_path):
    """Only id 2, of another department, earns 2000."""
    view = "SELECT id FROM staff WHERE 1000000 / (salary - 2000) <> 0 AND department = 1"
    with (
        test_security.started(tmp_path) as cluster,
        cluster.connect(user="root", password="root") as root,
        cluster.connect(user="ada", password="ada") as ada,
    ):
        test_security.grant_view(root, "v", view)
        assert test_security.values(ada, "SELECT id FROM v") == test_security.SHOWN


KEYED = f"(SELECT *, 0 * ({RISKY}) + 1 AS k FROM staff) s"
ONLY_ALLOWED = f"JOIN {ALLOWED} ON allowed.department = s.department"
LATE_ERRORS = {
    "item as a key": f"SELECT s.id FROM {KEYED} JOIN staff b ON s.k = b.id {ONLY_ALLOWED}",
    "item in a key": f"SELECT s.id FROM {KEYED} JOIN staff b ON s.k + 1 = b.id {ONLY_ALLOWED}",
    "item as two keys": f"""SELECT s.id FROM {KEYED} JOIN staff b ON s.k = b.id
        LEFT JOIN staff c ON s.k = c.id {ONLY_ALLOWED} WHERE c.name IS DISTINCT FROM 'x'""",
    "item as a later key": f"SELECT s.id FROM {KEYED} {ONLY_ALLOWED} JOIN staff b ON s.k = b.id",
    "item that is sought": f"""SELECT s.id FROM {KEYED} {ONLY_ALLOWED}
        WHERE s.k IN (SELECT id FROM staff)""",
    "grouping sets": f"""SELECT id + 0 * x AS id FROM (SELECT id, department, sum({RISKY}) AS x
        FROM staff GROUP BY ROLLUP ((id, department))) s {ONLY_ALLOWED}""",
    "condition below grouping sets": f"""SELECT id FROM (SELECT id, department FROM staff
        WHERE {RISKY} <> 0 GROUP BY CUBE (id, department)) s {ONLY_ALLOWED} WHERE id > 0""",
    "item as the key of a limit": f"SELECT s.id FROM {KEYED} {ONLY_ALLOWED} ORDER BY s.k LIMIT 5",
    "condition below a limit": f"""SELECT id FROM staff s WHERE {RISKY} <> 0
        ORDER BY s.department <> (SELECT department FROM staff WHERE id = 1) LIMIT 3""",
}


@pytest.mark.parametrize("view", LATE_ERRORS.values(), ids=LATE_ERRORS)
def test_x26_a_view_fails_on_a_row_that_it_shows_and_on_no_other(tmp_path, view):
    with (
        test_security.started(tmp_path) as cluster,
        cluster.connect(user="root", password="root") as root,
        cluster.connect(user="ada", password="ada") as ada,
    ):
        test_security.grant_view(root, "v", view)
        assert sorted(ada.execute("SELECT id FROM v")) == [(1,), (4,), (7,)]
        test_security.grant_view(root, "v", view.replace("WHERE id = 1)", "WHERE id = 2)"))
        with pytest.raises(psycopg.errors.DivisionByZero):
            ada.execute("SELECT id FROM v")


def test_x26_a_checked_limit_keeps_its_order_and_its_offset(tmp_path):
    view = f"SELECT id FROM staff WHERE {RISKY} <> 0 ORDER BY id DESC LIMIT {{}} OFFSET {{}}"
    with (
        test_security.started(tmp_path) as cluster,
        cluster.connect(user="root", password="root") as root,
        cluster.connect(user="ada", password="ada") as ada,
    ):
        test_security.grant_view(root, "v", view.format(4, 3))
        assert ada.execute("SELECT id FROM v").fetchall() == [(6,), (5,), (4,), (3,)]
        # Which row is the ninth depends on the one that fails.
        test_security.grant_view(root, "v", view.format(1, 8))
        with pytest.raises(psycopg.errors.DivisionByZero):
            ada.execute("SELECT count(*) FROM v")


def test_x26_hidden_rows_whose_third_key_fails_are_not_multiplied(tmp_path):
    tables = """CREATE TABLE dim AS SELECT i id FROM generate_series(1, 100000) g(i);
        CREATE TABLE facts AS SELECT i id, i % 3 department, i::text b, i::text c,
            CASE WHEN i % 30 = 2 THEN 'n/a' ELSE i::text END a
        FROM generate_series(1, 99999) g(i)"""
    view = f"""SELECT s.id FROM facts s {ONLY_ALLOWED}
        JOIN dim d0 ON d0.id = s.c::int + 1 JOIN dim d1 ON d1.id = s.b::int + 1
        JOIN dim d2 ON d2.id = s.a::int JOIN dim d3 ON d3.id = s.a::int"""
    with (
        test_security.started(tmp_path) as cluster,
        cluster.connect(user="root", password="root") as root,
        cluster.connect(user="ada", password="ada") as ada,
    ):
        root.execute(tables)
        test_security.grant_view(root, "v", view)
        ada.execute("SET statement_timeout = '60s'")
        assert ada.execute("SELECT count(*) FROM v").fetchall() == [(33333,)]


@known_issue(
    "a few kinds of a view's own expressions fail needlessly on a row that it hides",
    fails_with="DivisionByZero 22012",
)
@pytest.mark.parametrize(
    "view",
    [
        f"""SELECT s.id FROM (SELECT id, department, 0 * sum({RISKY}) + 1 AS k FROM staff
            GROUP BY 1, 2) s JOIN staff b ON s.k = b.id {ONLY_ALLOWED}""",
        f"""SELECT id FROM (SELECT id, department FROM staff
            GROUP BY ROLLUP ((id, department, {RISKY}))) s {ONLY_ALLOWED}""",
        f"""SELECT id FROM (SELECT * FROM staff WHERE {RISKY} <> random()) s {ONLY_ALLOWED}""",
        f"""WITH RECURSIVE s AS (SELECT id, department, {RISKY} AS x FROM staff
            UNION SELECT id, department, x FROM s) SELECT id FROM s {ONLY_ALLOWED}""",
        f"""SELECT s.id FROM staff s JOIN staff a ON s.id / s.id = a.id
        JOIN staff b ON s.salary / s.salary = b.id
        JOIN staff c ON 0 * s.id / (s.salary - 2000) + 1 = c.id {ONLY_ALLOWED}""",
        f"""SELECT s.id FROM staff s LEFT JOIN (SELECT id AS n, 0 * ({RISKY}) AS k FROM staff) b
            ON s.id = b.k AND s.id = b.n {ONLY_ALLOWED}""",
    ],
    ids=["sum as a key", "key of grouping sets", "volatile", "recursion", "three keys", "padded"],
)
def test_x24_no_expression_of_a_view_fails_on_a_hidden_row(tmp_path, view):
    test_x21_nor_does_it_if_something_else_hides_the_row(tmp_path, view)


def test_a20_a_selective_join_that_can_fail_goes_first_beside_an_aggregate(cluster):
    check_that_one_row_is_joined_first(cluster, "SELECT max(n) AS most FROM a20_a")


@pytest.mark.parametrize(
    "few", ["SELECT max(n) AS n FROM a20_c GROUP BY k", "SELECT n FROM a20_c WHERE n > 9990"]
)
def test_a20_neither_copy_of_the_joins_explodes(cluster, few):
    """In their written order the joins make ten million pairs, also in the copy for failed keys."""
    numbers = "SELECT n, n % 10 + 1 AS k FROM generate_series(1, 10000) g(n)"
    run(cluster, f"CREATE TABLE IF NOT EXISTS a20_c AS {numbers}")
    sql = f"""EXPLAIN ANALYZE SELECT sum(b.n) FROM a20_c a, a20_c b, ({few}) c
        WHERE a.k = b.k AND a.n / a.k = c.n"""
    plan = "\n".join(line for (line,) in run(cluster, sql))
    assert max(map(int, re.findall(r"Join .*, rows=(\d+)\)", plan))) <= 10_000, plan


@known_issue(
    "beside a limit, a join whose key can raise an error keeps its written place",
    fails_with="assert 'b.k' in ' *Join",
)
def test_a20_a_selective_join_that_can_fail_goes_first_beside_a_limit(cluster):
    check_that_one_row_is_joined_first(cluster, "SELECT n AS most FROM a20_a LIMIT 1")


def check_that_one_row_is_joined_first(cluster, one_row: str) -> None:
    for name in ["a20_a", "a20_b"]:
        numbers = "SELECT n, n % 10 + 1 AS k FROM generate_series(1, 10000) g(n)"
        run(cluster, f"CREATE TABLE IF NOT EXISTS {name} AS {numbers}")
    sql = f"""EXPLAIN SELECT sum(b.n) FROM a20_a a, a20_b b, ({one_row}) c
        WHERE a.k = b.k AND a.n / a.k = c.most"""
    joins = [line for (line,) in run(cluster, sql) if "Join" in line]
    assert "b.k" in joins[0]


def test_a18_a_selective_join_that_can_fail_goes_before_one_that_explodes(cluster):
    """`b` makes 1,000 rows of each row of `a`, and `c` keeps at most one."""
    for name in "ab":
        numbers = "SELECT n, n % 10 + 1 AS k FROM generate_series(1, 10000) g(n)"
        run(cluster, f"CREATE TABLE {name} AS {numbers}")
    run(cluster, "CREATE TABLE c AS SELECT 10000 AS n")
    for key in ["a.n", "a.n / a.k"]:
        sql = f"EXPLAIN SELECT sum(b.n) FROM a, b, c WHERE a.k = b.k AND {key} = c.n"
        joins = [line for (line,) in run(cluster, sql) if "Join" in line]
        assert "c.n" in joins[-1], key
