"""A whole Iceberg catalog as schemas, which follow what pyiceberg does to it."""

import contextlib
import time

import psycopg
import pyarrow as pa
import pytest
from pyiceberg.types import LongType

from harness import iceberg
from harness.client import Client
from harness.cluster import wait_until
from tests.lake.conftest import assert_fails

ROWS = pa.table({"id": [1, 2, 3], "depot": ["Hull", "Gent", None]})


def attach(lake, name: str, options: str = "") -> str:
    return f"ATTACH '{lake.catalog.url}' AS {name} (TYPE iceberg, NAMESPACES '{name}' {options})"


def tables_in(client: Client, name: str) -> list[str]:
    sql = f"""SELECT table_schema || '.' || table_name FROM information_schema.tables
              WHERE table_schema LIKE '%{name}%' ORDER BY 1"""
    return [it.replace(name, "ns") for (it,) in client.run(sql).rows]


@pytest.fixture
def make(lake, name):
    """Makes a table of `ROWS` in the test's own namespace, or in one inside it."""

    def make(*path: str):
        lake.catalog.tables.create_namespace_if_not_exists((name, *path[:-1]))
        table = lake.catalog.tables.create_table((name, *path), ROWS.schema)
        table.append(ROWS)
        return table

    return make


def test_namespaces_become_schemas_and_detach_leaves_the_catalog_alone(lake, client, name, make):
    for path in [["a"], ["b"], ["Odd name%"], ["c"], ["eu", "d"]]:
        make(*path)
    client.execute(f"BEGIN; {attach(lake, name)}; ROLLBACK")
    assert tables_in(client, name) == []
    client.execute(attach(lake, name))
    assert tables_in(client, name) == ["ns.Odd name%", "ns.a", "ns.b", "ns.c", "ns_eu.d"]
    join = f'SELECT count(*) FROM {name}."Odd name%" JOIN {name}_eu.d USING (depot)'
    assert client.run(join).rows == [(2,)]
    assert [it[:2] for it in client.run(f"DESCRIBE {name}.c").rows] == [
        ("id", "bigint"),
        ("depot", "text"),
    ]
    assert (name, lake.catalog.url) in client.run("SELECT name, location FROM system.catalogs").rows
    assert_fails(client, attach(lake, name), "42710")
    for change in [
        f"DROP SCHEMA {name} CASCADE",
        f"ALTER TABLE {name}.a RENAME TO z",
        f"ALTER TABLE {name}.a SET SCHEMA public",
        f"CREATE EXTERNAL TABLE {name}.x STORED AS ICEBERG LOCATION '{lake.catalog.url}' "
        f"OPTIONS ('table' '{name}.a')",
    ]:
        assert_fails(client, change, "42809", "attached catalog")
    client.execute(f"DETACH {name}; DETACH IF EXISTS {name}")
    assert tables_in(client, name) == []
    assert len(lake.catalog.tables.list_tables(name)) == 4


def test_schemas_follow_their_catalog(lake, client, name, make):
    first, _ = make("first"), make("eu", "doomed")
    client.execute(attach(lake, name, ", REFRESH_INTERVAL 'never'"))
    client.execute(f"CREATE VIEW {name} AS SELECT id FROM {name}.first")
    make("named")
    make("in_path")
    assert client.run(f"SELECT count(*) FROM {name}.named").rows == [(3,)]
    client.execute(f"SET search_path = public, {name}")
    assert client.run("SELECT count(*) FROM in_path").rows == [(3,)]
    assert_fails(client, f"SELECT * FROM {name}.never_made", "42P01")

    make("listed")
    first.update_schema().add_column("kg", LongType()).commit()
    lake.catalog.tables.drop_table((name, "eu", "doomed"))
    lake.catalog.tables.drop_namespace((name, "eu"))
    client.execute(f"REFRESH CATALOG {name}")
    assert tables_in(client, name) == ["ns.first", "ns.in_path", "ns.listed", "ns.named"]
    assert len(client.run(f"DESCRIBE {name}.first").rows) == 3
    assert (f"{name}_eu",) not in client.run("SHOW SCHEMAS").rows

    client.execute(f"DETACH {name}")
    client.execute(attach(lake, name, ", REFRESH_INTERVAL '1 second'"))
    assert client.run(f"SELECT sum(id) FROM {name}").rows == [(6,)]
    make("us", "later")
    wait_until(lambda: "ns_us.later" in tables_in(client, name), "a refresh in the background")
    client.execute(f"DETACH {name}")


@contextlib.contextmanager
def under(lake, weather):
    lake.catalog.weather = weather
    try:
        yield
    finally:
        lake.catalog.weather = lambda _: None


def test_a_listing_that_fails_or_is_refused_drops_nothing(lake, client, name, make):
    make("kept")
    client.execute(attach(lake, name, ", REFRESH_INTERVAL 'never'"))
    with under(lake, lambda it: "error" if it.path.endswith("/tables") else None):
        assert_fails(client, f"REFRESH CATALOG {name}", "58030", "500")
    with under(lake, lambda it: "deny" if it.path.endswith("/tables") else None):
        client.execute(f"REFRESH CATALOG {name}")
    assert tables_in(client, name) == ["ns.kept"]


def test_a_catalog_that_says_to_wait_is_left_alone_that_long(lake, client, name, make):
    make("t")
    asked = []

    def weather(request):
        if request.path.endswith("/tables"):
            asked.append(time.monotonic())
            return ["wait", *["throttle"] * 2, "drop", None][len(asked) - 1]

    with under(lake, weather):
        client.execute(attach(lake, name, ", REFRESH_INTERVAL 'never'"))
    assert tables_in(client, name) == ["ns.t"]
    assert asked[1] - asked[0] >= 1


def test_a_name_that_is_taken_needs_a_prefix(lake, client, name, make):
    make("t")
    client.execute(f"CREATE SCHEMA {name}")
    assert_fails(client, attach(lake, name), "42P06", "PREFIX")
    client.execute(attach(lake, name, ", PREFIX 'lake_', REFRESH_INTERVAL 'never'"))
    assert tables_in(client, name) == ["lake_ns.t"]
    assert_fails(client, f"ATTACH '{lake.store.url}' AS other (TYPE iceberg)", "42501")
    assert_fails(client, "ATTACH 'other.db' AS other", "0A000", "TYPE iceberg")
    text = assert_fails(client, attach(lake, "other", f", TOKEN '{iceberg.TOKEN}'"), "22023")
    assert iceberg.TOKEN not in text


def test_new_tables_get_default_privileges_also_after_a_restart(lake, name, make, tmp_path):
    make("old")
    with lake.new_cluster(tmp_path, workers=1) as cluster:
        with cluster.connect() as anybody:
            anybody.execute("CREATE USER ada SUPERUSER PASSWORD 'a'; CREATE USER bo PASSWORD 'b'")
        with cluster.connect(user="ada", password="a") as ada:
            ada.execute(attach(lake, name))
            ada.execute(f"GRANT USAGE ON SCHEMA {name} TO bo")
            ada.execute(f"ALTER DEFAULT PRIVILEGES IN SCHEMA {name} GRANT SELECT ON TABLES TO bo")
        cluster.coordinator.kill()
        cluster.restart(cluster.coordinator)
        make("new")
        with cluster.connect(user="bo", password="b") as bo:
            assert bo.execute(f"SELECT count(*) FROM {name}.new").fetchall() == [(3,)]
            assert bo.execute("SELECT * FROM system.catalogs").fetchall() == []
            for sql in [f"SELECT * FROM {name}.old", f"DETACH {name}", f"REFRESH CATALOG {name}"]:
                assert_fails(bo, sql, "42501")


def test_a_table_that_is_renamed_in_its_catalog_keeps_its_rows_hidden(lake, name, make, tmp_path):
    make("t")
    outside, other = lake.catalog.tables, f"{name}_other"
    outside.create_namespace(other)
    with lake.new_cluster(tmp_path, workers=1) as cluster:
        with cluster.connect() as anybody:
            anybody.execute("CREATE USER ada SUPERUSER PASSWORD 'a'; CREATE USER bo PASSWORD 'b'")
        with (
            cluster.connect(user="ada", password="a") as ada,
            cluster.connect(user="bo", password="b") as bo,
        ):

            def counts(table: str) -> list[int]:
                sql = f"SELECT count(*) FROM {table}"
                return [it.execute(sql).fetchone()[0] for it in (bo, ada)]

            ada.execute(attach(lake, name, ", REFRESH_INTERVAL 'never'"))
            ada.execute(f"""GRANT SELECT ON {name}.t TO bo;
                CREATE POLICY low ON {name}.t USING (id < 2);
                ALTER TABLE {name}.t ENABLE ROW LEVEL SECURITY""")
            ada.execute(attach(lake, other, ", REFRESH_INTERVAL 'never'"))
            for schema in [name, other]:
                ada.execute(f"""GRANT USAGE ON SCHEMA {schema} TO bo;
                    ALTER DEFAULT PRIVILEGES IN SCHEMA {schema} GRANT SELECT ON TABLES TO bo""")
            assert counts(f"{name}.t") == [1, 3]

            outside.rename_table((name, "t"), (name, "named"))
            assert counts(f"{name}.named") == [1, 3]

            # One refresh sees it go. Another sees it come, when its first name is in use again.
            outside.rename_table((name, "named"), (other, "listed"))
            ada.execute(f"REFRESH CATALOG {name}")
            make("t")
            ada.execute(f"REFRESH CATALOG {other}")
            assert counts(f"{other}.listed") == [1, 3]
            assert counts(f"{name}.t") == [1, 3], "a name keeps its policies"
            ada.execute(f"ALTER TABLE {other}.listed DISABLE ROW LEVEL SECURITY")
            assert counts(f"{other}.listed") == [3, 3]

            ada.execute(f"CREATE TABLE {name}.made_here AS SELECT 1 AS id")
            assert counts(f"{name}.made_here") == [1, 1]

            def swap(first: str, second: str) -> None:
                for old, new in (first, "aside"), (second, first), ("aside", second):
                    outside.rename_table((name, old), (name, new))

            def is_denied(sql: str) -> bool:
                with pytest.raises(psycopg.errors.InsufficientPrivilege):
                    bo.execute(sql)
                return True

            ada.execute(f"CREATE TABLE {name}.secret AS SELECT 7 AS id")
            ada.execute(f"REVOKE ALL ON {name}.secret FROM bo")
            ada.execute(f"GRANT INSERT ON {name}.made_here TO bo")
            swap("made_here", "secret")
            assert is_denied(f"FROM {name}.made_here")
            assert bo.execute(f"FROM {name}.secret").fetchall() == [(1,)]
            swap("made_here", "secret")
            assert is_denied(f"INSERT INTO {name}.secret VALUES (8)")

            # The refresh that finds it gone must not forget whose it is.
            outside.drop_table((name, "made_here"))
            outside.rename_table((name, "secret"), (name, "made_here"))
            ada.execute(f"REFRESH CATALOG {name}")
            assert is_denied(f"FROM {name}.made_here")
            assert ada.execute(f"FROM {name}.made_here").fetchall() == [(7,)]

            # A table that is made again is a new one.
            ada.execute(f"GRANT INSERT ON {name}.made_here TO bo")
            outside.drop_table((name, "made_here"))
            make("made_here")
            assert is_denied(f"INSERT INTO {name}.made_here VALUES (8)")
            assert counts(f"{name}.made_here") == [0, 3]

            # A table that gains a second name while its first is denied has not been renamed.
            ada.execute(f"CREATE TABLE {name}.twice AS SELECT 9 AS id")
            ada.execute(f"REVOKE ALL ON {name}.twice FROM bo")
            ada.execute(f"FROM {name}.twice")
            metadata = outside.load_table((name, "twice")).metadata_location
            outside.register_table((other, "twice"), metadata)
            lake.catalog.weather = lambda it: "deny" if f"/{name}/tables/" in it.path else None
            assert ada.execute(f"FROM {other}.twice").fetchall() == [(9,)]
            lake.catalog.weather = lambda _: None
            assert ada.execute(f"FROM {name}.twice").fetchall() == [(9,)]
            assert is_denied(f"FROM {name}.twice")
