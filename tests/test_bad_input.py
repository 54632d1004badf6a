"""Bad input gets a clear error. The cluster goes on, and no partial answer looks complete."""

import contextlib
import resource
import socket
import subprocess
import uuid
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import paths
from tests.fuzz import hostile


@pytest.fixture(autouse=True)
def the_cluster_goes_on(small, connection):
    yield
    assert connection.execute("SELECT count(*) FROM a JOIN b USING (k)").fetchall() == [(12,)]
    assert all(node.alive for node in small.cluster.nodes)


@pytest.fixture
def table(connection, tmp_path):
    """The name of a table whose files are `0.parquet` to `2.parquet` in `tmp_path`."""
    for number in range(3):
        pq.write_table(pa.table({"n": range(50_000)}), tmp_path / f"{number}.parquet")
    name = f"t{uuid.uuid4().hex}"
    connection.execute(create(name, tmp_path))
    yield name
    connection.execute(f"DROP TABLE {name}")


def create(name: str, location: Path | str) -> str:
    return f"CREATE EXTERNAL TABLE {name} STORED AS PARQUET LOCATION '{location}'"


def error_of(connection: psycopg.Connection, sql: str) -> psycopg.errors.Diagnostic:
    with pytest.raises(psycopg.Error) as raised:
        connection.execute(sql)
    return raised.value.diag


@pytest.mark.parametrize(
    ("sql", "sqlstate", "mentions"),
    [
        ("SELEC 1", "42601", "SELEC"),
        ("SELECT 'open", "42601", "Unterminated"),
        ("SELECT * FROM nowhere", "42P01", "nowhere"),
        ("SELECT nonsense FROM a", "42703", "nonsense"),
        ("SELECT k FROM a, b", "42702", "k"),
        ("SELECT nonsense(k) FROM a", "42883", "nonsense"),
        ("SELECT $1", "42P02", "$1"),
        ("SELECT id / v FROM a", "22012", "zero"),
        ("SELECT CAST(s AS integer) FROM a WHERE id = 1", "22P02", "ant"),
        ("DROP TABLE nowhere", "42P01", "nowhere"),
        ("ANALYZE nowhere", "42P01", "nowhere"),
        ("ALTER TABLE a SET (row_count = -1)", "22023", "row_count"),
        ("DELETE FROM a", "42809", "not a stored table"),
        ("CREATE SEQUENCE s", "0A000", "CREATE SEQUENCE"),
        ("SELECT * INTO copy FROM a", "0A000", "table"),
    ],
)
def test_bad_sql(connection, sql, sqlstate, mentions):
    error = error_of(connection, sql)
    assert error.sqlstate == sqlstate
    assert mentions in error.message_primary


def nested(template: str, innermost: str, depth: int = 28) -> str:
    return template.format(nested(template, innermost, depth - 1)) if depth else innermost


def listed(template: str, count: int, separator: str = ", ") -> str:
    return separator.join(map(template.format, range(count)))


TOO_COMPLEX = {
    "brackets": "SELECT " + "(" * 100_000 + "1" + ")" * 100_000,
    "operators": "SELECT id" + " + id" * 100_000 + " FROM a",
    "unions": "SELECT id FROM a" + " UNION ALL SELECT id FROM a" * 100_000,
    "tables": "SELECT 1 FROM a" + ", a" * 100_000,
    "text": f"SELECT '{'x' * 20_000_000}'",
    "dimensions": "SELECT NULL::int" + "[]" * 100_000,
    "fields": "SELECT NULL::" + "STRUCT<a " * 20_000 + "int" + "> " * 20_000,
    "items": "SELECT " + listed("{}", 70_000),
    "windows": f"SELECT {listed('sum(v) OVER (ORDER BY id + {})', 1500)} FROM a",
    "joins": f"SELECT 1 FROM a {listed('JOIN a t{0} ON t{0}.id = a.id', 300, ' ')}",
    # Each of these is short, and doubles at every level in the parser, the plan or the operands.
    "casts": "SELECT " + "CAST(" * 40,
    "cube": f"SELECT 1 FROM a GROUP BY CUBE ({listed('id + {}', 40)})",
    "rollups": f"SELECT 1 FROM a GROUP BY {listed('ROLLUP (id + {})', 40)}",
    "not in": nested("SELECT id FROM a WHERE k NOT IN ({})", "SELECT id FROM a"),
    "coalesce": f"SELECT {nested('coalesce({} + 1, k)', 'id')} FROM a",
    "between": f"SELECT {nested('({} BETWEEN 1 AND 2)::int', 'id')} FROM a",
    "rows": f"SELECT {nested('(({}, 1) < (2, 3))::int', 'id')} FROM a",
}


@pytest.mark.parametrize("name", TOO_COMPLEX)
def test_sql_that_is_too_complex(connection, name):
    assert error_of(connection, TOO_COMPLEX[name]).sqlstate == "54001"


@pytest.mark.parametrize(
    ("sql", "answer"),
    [
        (f"({listed('SELECT id FROM a WHERE id < 9 - {} * 99', 200, ' EXCEPT ALL ')}) t", 8),
        (f"a {listed('FULL JOIN a t{0} ON t{0}.id = a.id', 200, ' ')}", 10),
    ],
    ids=["except", "full"],
)
def test_a_tall_plan_is_planned_again_cheaply(connection, sql, answer):
    assert connection.execute(f"SELECT count(*) FROM {sql}").fetchone() == (answer,)


def test_sql_that_is_only_long(connection):
    for condition in [f"id IN ({listed('{}', 50_000)})", f"{nested('coalesce({}, k)', 'id')} > 0"]:
        assert connection.execute(f"SELECT count(*) FROM a WHERE {condition}").fetchone() == (10,)


@pytest.mark.parametrize(
    "marked",
    [
        "SELECT 'é';\n  SELECT ^nonsense FROM a",
        "SELECT 1; SELECT 1 +^",
        "EXPLAIN SELECT * FROM ^no",
    ],
)
def test_an_error_points_at_its_place(connection, marked):
    error = error_of(connection, marked.replace("^", ""))
    assert int(error.statement_position) == marked.index("^") + 1


def test_a_path_outside_the_allowed_ones(connection, tmp_path):
    (tmp_path / "link").symlink_to("/etc")
    for location in ["/etc/", "file:///etc/", f"{tmp_path}/{'../' * 20}etc/", tmp_path / "link"]:
        assert error_of(connection, create("secret", location)).sqlstate == "42501", location


def test_no_other_sql_reaches_a_file(connection, table, tmp_path):
    for sql in [
        f"EXPLAIN ANALYZE COPY a TO '{tmp_path}/out.parquet'",
        f"SELECT * FROM '{tmp_path}/0.parquet'",
    ]:
        assert error_of(connection, sql).sqlstate in ("0A000", "42P01"), sql
    insert = f"WITH q AS (SELECT 1) INSERT INTO {table} SELECT * FROM q"
    assert error_of(connection, insert).sqlstate == "42809"
    assert len(list(tmp_path.iterdir())) == 3


@pytest.mark.parametrize("damage", ["truncated", "overwritten"])
def test_a_corrupt_file_is_named(connection, table, tmp_path, damage):
    file = tmp_path / "1.parquet"
    whole = file.read_bytes()
    file.write_bytes(
        whole[:1000] if damage == "truncated" else whole[:4] + bytes(996) + whole[1000:]
    )
    error = error_of(connection, f"SELECT sum(n) FROM {table}")
    assert error.sqlstate == "XX001"
    assert "1.parquet" in f"{error.message_primary} {error.message_detail}"


def test_a_vanished_folder_is_not_an_empty_table(connection, table, tmp_path):
    tmp_path.rename(tmp_path.with_suffix(".gone"))
    assert error_of(connection, f"SELECT count(*) FROM {table}").sqlstate == "58P01"


def test_an_unknown_database(small):
    with pytest.raises(psycopg.OperationalError, match='database "other" does not exist'):
        small.cluster.connect(dbname="other")


def test_a_client_of_another_protocol(small):
    host, port = small.cluster.addresses["sql"].rsplit(":", 1)
    with socket.create_connection((host, int(port)), timeout=30) as client:
        client.sendall(b"GET / HTTP/1.1\r\n\r\n")
        assert b"08P01" in client.makefile("rb").read()


def test_mutated_sql(small):
    findings, states = hostile.fuzz_statements(small.cluster, seed=1, count=1500)
    assert not findings
    assert states["00000"] > 50 and len(states) > 8


def test_mutated_messages(small):
    findings, states = hostile.fuzz_messages(small.cluster, seed=1, count=400)
    assert not findings
    assert states["00000"] and states["08P01"] and states["22P02"]


def test_a_thousand_idle_sessions_cost_little(own_cluster):
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with contextlib.ExitStack() as stack:
        first = stack.enter_context(own_cluster.connect())
        first.execute("SELECT 1")
        before = own_cluster.coordinator.peak_memory_bytes
        for _ in range(1000):
            stack.enter_context(own_cluster.connect()).execute("SELECT 1")
        assert first.execute("SELECT count(*) FROM generate_series(1, 9)").fetchone() == (9,)
        assert own_cluster.coordinator.peak_memory_bytes - before < 200 << 20


def test_a_taken_port(small, tmp_path):
    port = small.cluster.addresses["sql"].rsplit(":", 1)[1]
    command = [paths.PROGRAM, "cluster", "--dir", tmp_path, "--workers", "1", "--port", port]
    ended = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert ended.returncode != 0
    assert port in ended.stderr and "in use" in ended.stderr
    assert not (tmp_path / "cluster.json").exists()


@pytest.mark.parametrize(
    "name",
    [
        "any_item",
        "array_includes",
        "item_positions",
        "replace_items",
        "without_repeats",
        "cast_time",
    ],
)
def test_an_inner_function_with_the_wrong_arguments(connection, name):
    assert error_of(connection, f"SELECT {name}(NULL)").sqlstate != "XX000"
