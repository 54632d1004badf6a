"""A view hides what it hides from those who have only the view, and secrets on disk stay secret."""

import json
import re
import stat
import subprocess
import urllib.request

import adbc_driver_flightsql.dbapi as adbc
import duckdb
import psycopg
import pytest

from harness import paths
from harness.cluster import Cluster

STAFF = 20_011
#: Each shows the 6,670 people of department 1, all of whom have an id that leaves 1 of 3.
VIEWS = {
    "by_filter": "SELECT id, name, salary FROM staff WHERE department % 7 = 1",
    "by_join": "SELECT id, name, salary FROM staff JOIN open USING (department)",
    "by_residual": """SELECT id, name, salary FROM staff s JOIN departments d
        ON s.department = d.department AND s.salary * d.is_open > 0""",
    "by_subquery": "SELECT id, name, salary FROM staff WHERE department IN (SELECT * FROM open)",
    "by_negation": """SELECT id, name, salary FROM staff s WHERE NOT EXISTS
        (SELECT * FROM departments d WHERE d.department = s.department AND is_open = 0)""",
    "by_having": """SELECT id, name, salary FROM staff GROUP BY 1, 2, 3
        HAVING max(department) = 1""",
    "by_view": "SELECT * FROM by_join UNION ALL SELECT * FROM by_subquery WHERE id < 0",
}
#: Each fails on a hidden row, and on no other.
PROBES = [
    "SELECT count(*) FROM {v} WHERE CASE id WHEN 2 THEN (name || salary)::int ELSE 1 END = 1",
    "SELECT count(*) FROM {v} WHERE 1 / (id - 2) < 9",
    "SELECT count(*) FROM {v} v JOIN mine ON n = id AND 1 / (id + n - 4) < 9",
    "SELECT count(*) FROM mine JOIN {v} ON n = id + 0 * (1 / (id - 2))",
    "SELECT count(*) FROM {v} WHERE EXISTS (SELECT 1 FROM mine WHERE n = id AND 1/(id+n-4) < 9)",
    "SELECT count(*) FROM mine, LATERAL (SELECT * FROM {v} WHERE id = n AND 1 / (id - 2) < 9) v",
    "SELECT count(*) FROM {v} WHERE repeat(name, CASE id WHEN 2 THEN 2e9::int ELSE 1 END) > ''",
    "SELECT count(*) FROM {v} WHERE CASE WHEN id = 2 THEN name ~ ('(' || name) ELSE true END",
]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder, allow = tmp_path_factory.mktemp("hiding"), [tmp_path_factory.getbasetemp()]
    with Cluster(folder, allow, workers=2, coordinators=2) as cluster:
        with cluster.connect() as admin:
            admin.execute(f"""
                CREATE TABLE staff AS SELECT i id, 'person ' || i name, i * 10 salary,
                    i % 3 department, CASE WHEN i % 3 = 1 THEN '5' ELSE 'classified' END grade
                FROM generate_series(1, {STAFF - 1}) g(i);
                CREATE TABLE departments (department int, is_open int)
                    AS VALUES (0,0), (1,1), (2,0);
                CREATE TABLE open AS SELECT 1 department;
                CREATE TABLE mine AS SELECT * FROM generate_series(1, {STAFF}) g(n);
                CREATE VIEW graded AS SELECT id, grade::int FROM staff JOIN open USING (department);
                CREATE VIEW broken AS SELECT grade::int % 2 parity FROM staff;
                CREATE VIEW plain AS WITH w AS (FROM mine) SELECT n FROM w, generate_series(1, 1);
                CREATE VIEW ungranted AS SELECT * FROM staff WHERE name <> 'the informer';
                ANALYZE;
                CREATE USER root SUPERUSER PASSWORD 'root'; CREATE USER ada PASSWORD 'ada';
                GRANT SELECT ON mine, graded, broken, plain TO ada
            """)
            for name, query in VIEWS.items():
                admin.execute(f"CREATE VIEW {name} AS {query}; GRANT SELECT ON {name} TO ada")
        yield cluster


@pytest.fixture
def ada(cluster):
    with cluster.connect(user="ada", password="ada") as connection:
        yield connection


@pytest.fixture
def root(cluster):
    with cluster.connect(user="root", password="root") as connection:
        yield connection


def rows(connection: psycopg.Connection, sql: str) -> list[tuple]:
    return connection.execute(sql).fetchall()


def latest(connection: psycopg.Connection) -> int:
    return rows(connection, "SELECT max(query_id) FROM system.queries")[0][0]


@pytest.mark.parametrize("view", VIEWS)
def test_no_expression_meets_a_hidden_row_under_any_plan(ada, root, view):
    first = latest(root)
    for seed in (0, 1, 2):
        ada.execute(f"SET pivotwell.pivot_chaos = {seed}")
        for probe in PROBES:
            assert rows(ada, probe.format(v=view)) == [(6670,)], (seed, probe)
    assert rows(root, f"SELECT * FROM system.adaptations WHERE query_id > {first}"), (
        "nothing pivoted"
    )


def test_a_filter_does_not_take_the_views_own_expression_to_hidden_rows(ada):
    assert rows(ada, "SELECT count(*) FROM graded WHERE grade = 5") == [(6670,)]


def test_what_cannot_leak_still_goes_down_to_the_scan(cluster, ada, root):
    ada.execute("SELECT * FROM by_join WHERE id = 4 AND name LIKE 'p%' AND 1 / id < 9")
    plans = json.dumps(console(cluster, "root", f"queries/{latest(root)}")["picture"])
    scans = re.findall(r'"[^"]*id = 4[^"]*"', plans)
    assert scans and all("1 / id" not in text for text in scans)
    ada.execute("SET pivotwell.join_strategy = shuffle; SET pivotwell.adaptive = off")
    ada.execute("SELECT * FROM by_join WHERE id = 4 AND 1 / id < 9")
    shuffled = f"SELECT bytes_shuffled FROM system.queries WHERE query_id = {latest(root)}"
    assert rows(root, shuffled)[0][0] < 10_000


def test_an_error_quotes_no_hidden_value(cluster, ada):
    with pytest.raises(psycopg.errors.InvalidTextRepresentation) as raised:
        ada.execute("SELECT * FROM broken")
    said = f"{raised.value} {rows(ada, 'SELECT error FROM system.queries')}"
    assert "classified" not in said
    assert "classified" in cluster.log_of(cluster.coordinator)


def test_an_error_names_no_hidden_partition(ada, root, tmp_path):
    partitioned = "(FORMAT parquet, PARTITION_BY (client), OVERWRITE_OR_IGNORE)"
    duckdb.sql(f"COPY (SELECT 1 n, 'classified' client) TO '{tmp_path}' {partitioned}")
    root.execute(f"""
        CREATE EXTERNAL TABLE deals STORED AS PARQUET LOCATION '{tmp_path}';
        CREATE VIEW sizes AS SELECT n FROM deals; GRANT SELECT ON sizes TO ada
    """)
    (tmp_path / "client=classified" / "more.parquet").write_text("This is no Parquet.")
    for reader, is_told in [(root, True), (ada, False)]:
        with pytest.raises(psycopg.errors.DataCorrupted) as raised:
            reader.execute("SELECT * FROM sizes")
        assert ("classified" in str(raised.value)) == is_told
    root.execute("DROP TABLE deals CASCADE")


def test_a_marked_name_cannot_be_forged(ada):
    for alias in ("__once_w", "__barrier_by_join"):
        with pytest.raises(psycopg.errors.ReservedName):
            ada.execute(f"SELECT * FROM (SELECT 1) AS {alias}")


def console(cluster: Cluster, user: str, path: str):
    opener = urllib.request.build_opener(urllib.request.HTTPCookieProcessor())
    url, body = f"http://{cluster.addresses['http']}/api", {"user": user, "password": user}
    headers = {"Content-Type": "application/json"}
    opener.open(urllib.request.Request(f"{url}/login", json.dumps(body).encode(), headers)).close()
    with opener.open(f"{url}/{path}") as reply:
        return json.load(reply)


def test_no_plan_or_count_tells_of_hidden_rows(cluster, ada, root):
    ada.execute("SET pivotwell.pivot_chaos = 1")
    sql = "SELECT name FROM by_join JOIN mine ON n = id WHERE salary = {}"
    for verb in ("EXPLAIN", "EXPLAIN ANALYZE"):
        # Somebody earns 20, and nobody 21.
        plans = [str(rows(ada, f"{verb} {sql.format(salary)}")) for salary in (20, 21)]
        plans = [re.sub(r"in [\d.]+\w+", "", plan) for plan in plans]
        assert plans[0] == plans[1] and "View: by_join" in plans[0] and "staff" not in plans[0]
    ada.execute("SELECT count(*) FROM by_join JOIN mine ON n = id")
    query = latest(ada)
    columns = "plan_version, bytes_shuffled, rows_streamed"
    counts = f"SELECT {columns} FROM system.queries WHERE query_id = {query}"
    log = f"SELECT * FROM system.adaptations WHERE query_id = {query}"
    assert (rows(ada, counts), rows(ada, log)) == ([(None, None, 1)], [])
    assert rows(root, counts)[0][0] > 1 and rows(root, log)
    hidden, whole = (console(cluster, user, f"queries/{query}") for user in ("ada", "root"))
    assert (hidden["picture"], hidden["pivots"], hidden["query"]["bytes_shuffled"]) == (None, [], 0)
    assert whole["picture"] and whole["pivots"]
    assert query not in [it["id"] for it in console(cluster, "ada", "queries?show=pivoted")]


def test_a_view_of_what_its_reader_may_read_hides_nothing(ada):
    assert "mine" in str(rows(ada, "EXPLAIN ANALYZE SELECT count(*) FROM plain"))
    assert rows(ada, f"SELECT plan_version FROM system.queries WHERE query_id = {latest(ada)}") != [
        (None,)
    ]


def test_the_catalog_shows_only_what_may_be_read(cluster, ada, root):
    granted = {"mine", "graded", "broken", "plain", *VIEWS}
    for sql in [
        "SELECT viewname FROM pg_views WHERE schemaname = 'public'",
        "SELECT relname FROM pg_class WHERE relnamespace = 2200",
        "SELECT relname FROM pg_stat_user_tables",
        "SELECT name FROM system.tables",
        "SELECT name FROM system.table_statistics",
    ]:
        assert set() < {name for (name,) in rows(ada, sql)} <= granted, sql
        assert not {name for (name,) in rows(root, sql)} <= granted, sql
    ((oid,),) = rows(root, "SELECT 'ungranted'::regclass::oid")
    assert rows(ada, f"SELECT pg_get_viewdef({oid})") == [(None,)]
    login = {"username": "ada", "password": "ada"}
    with adbc.connect(f"grpc://{cluster.addresses['flight']}", db_kwargs=login) as flight:
        listed = str(flight.adbc_get_objects().read_all().to_pylist())
    assert "mine" in listed and "staff" not in listed and "ungranted" not in listed


def test_secrets_on_disk_are_their_owners_alone(cluster, tmp_path):
    def is_exposed(path) -> bool:
        return bool(stat.S_IMODE(path.stat().st_mode) & 0o077)

    catalog, backup = cluster.folder / "catalog.db", tmp_path / "backup.db"
    if catalog.exists():
        # As an earlier version has left it.
        catalog.chmod(0o644)
        restore = ["restore", "--catalog", tmp_path / "restored.db", "--from", backup]
        for command in (["backup", "--catalog", catalog, "--to", backup], restore):
            subprocess.run([paths.PROGRAM, *command], check=True, capture_output=True)
    files = [it for root in (cluster.folder, tmp_path) for it in root.rglob("*") if it.is_file()]
    exposed = {file.name for file in files if is_exposed(file) and file.stat().st_size}
    assert exposed <= {cluster.log.name, "disk", "stamp", "cluster", "cluster.copy"}
