"""Tools see a table's keys, `NOT NULL` and defaults as they do in PostgreSQL."""

import subprocess
from pathlib import Path
from urllib.parse import urlsplit

import psycopg
import pytest
import sqlalchemy as sa
from pyarrow import flight

from harness import flight as wire
from harness import maven
from tests.bugs import test_security
from tests.bugs.test_sql import servers

__all__ = ["servers"]

TABLES = """
    CREATE TABLE keyed (a int NOT NULL UNIQUE, "B b" bigint DEFAULT 7, c text, d date NOT NULL,
        e int DEFAULT abs(1), PRIMARY KEY (c, "B b"), UNIQUE (e, d));
    CREATE TABLE unkeyed (id int NOT NULL UNIQUE);
    CREATE TABLE clash_pkey (id int);
    CREATE TABLE clash (id int PRIMARY KEY);
    CREATE TABLE named (a int CONSTRAINT "First" UNIQUE, b int, c int UNIQUE,
        CONSTRAINT My_Key PRIMARY KEY (b), CONSTRAINT pair UNIQUE (a, b))
"""
OURS = "IN ('keyed', 'unkeyed', 'clash')"


@pytest.fixture(scope="module")
def urls(servers) -> tuple[str, str]:
    for url in servers:
        with psycopg.connect(url, autocommit=True) as connection:
            connection.execute(TABLES)
    return servers


@pytest.mark.parametrize(
    "sql",
    [
        f"""SELECT table_name, column_name, is_nullable, column_default
            FROM information_schema.columns WHERE table_name {OURS}""",
        f"""SELECT table_name, constraint_name, constraint_type
            FROM information_schema.table_constraints
            WHERE table_name {OURS} AND constraint_type <> 'CHECK'""",
        f"""SELECT constraint_name, column_name, ordinal_position
            FROM information_schema.key_column_usage WHERE table_name {OURS}""",
        f"""SELECT constraint_name, column_name
            FROM information_schema.constraint_column_usage WHERE table_name {OURS}""",
        "SELECT table_name FROM information_schema.tables WHERE table_name LIKE '%key%ed%'",
        f"SELECT tablename, indexname, indexdef FROM pg_indexes WHERE tablename {OURS}",
        "SELECT tablename, hasindexes FROM pg_tables WHERE tablename LIKE 'clash%'",
        """SELECT conname::text, contype::text, conkey, pg_get_constraintdef(oid)
            FROM pg_constraint WHERE conrelid = 'keyed'::regclass""",
        """SELECT indexrelid::regclass, indkey, indoption, indisprimary
            FROM pg_index WHERE indrelid = 'keyed'::regclass""",
        """SELECT indkey[0], i.indkey[1], indkey::text, array_upper(indkey, 1),
            generate_subscripts(indkey, 1) FROM pg_index i WHERE indrelid = 'keyed'::regclass""",
        """SELECT a.attname FROM pg_index i
            JOIN pg_attribute a ON a.attrelid = i.indrelid AND a.attnum = ANY (i.indkey)
            WHERE i.indrelid = 'keyed'::regclass AND i.indisprimary""",
    ],
)
def test_the_catalog_shows_them(urls, sql):
    def rows(url: str) -> list:
        with psycopg.connect(url) as connection:
            return sorted(connection.execute(sql), key=repr)

    expected, got = map(rows, urls)
    assert got == expected != []


@pytest.mark.parametrize("command", [r"\d keyed", r"\d unkeyed", r"\d keyed_pkey"])
def test_psql_describes_them(urls, command):
    def printed(url: str) -> str:
        return subprocess.check_output(["psql", "-X", url, "-c", command], text=True)

    expected, got = map(printed, urls)
    assert got == expected


def test_sqlalchemy_reflects_them(urls):
    def reflected(url: str) -> list:
        engine = sa.create_engine("postgresql+psycopg:" + url.partition(":")[2])
        about = sa.inspect(engine)
        columns = [(it["name"], it["nullable"], it["default"]) for it in about.get_columns("keyed")]
        asked = [about.get_pk_constraint, about.get_unique_constraints, about.get_indexes]
        asked += [about.get_foreign_keys, about.get_check_constraints]
        answers = [columns, *(ask("keyed") for ask in asked)]
        engine.dispose()
        return answers

    expected, got = map(reflected, urls)
    assert got == expected


def test_jdbc_lists_them(urls):
    java = ["java", "-Xmx256m", "-cp", maven.jar("org.postgresql:postgresql:42.7.13")]

    def printed(url: str) -> list[str]:
        at = urlsplit(url)
        jdbc = f"jdbc:postgresql://{at.hostname}:{at.port}{at.path}?user={at.username}"
        program = Path(__file__).with_name("Keys.java")
        return subprocess.check_output([*java, program, jdbc], text=True).splitlines()

    expected, got = map(printed, urls)
    assert got == expected


def test_flight_sql_lists_a_primary_key(own_cluster):
    def listed(table: str) -> list[tuple]:
        asked = wire.command("CommandGetPrimaryKeys", wire.field(3, table.encode()))
        with wire.bare(own_cluster) as client:
            info = client.get_flight_info(flight.FlightDescriptor.for_command(asked))
            rows = client.do_get(info.endpoints[0].ticket).read_all().to_pylist()
        return [(row["column_name"], row["key_sequence"], row["key_name"]) for row in rows]

    with own_cluster.connect() as connection:
        connection.execute(TABLES)
    assert listed("keyed") == [("c", 1, "keyed_pkey"), ("B b", 2, "keyed_pkey")]
    assert listed("named") == [("b", 1, "my_key")]
    assert listed("unkeyed") == listed("missing") == []


def test_a_user_sees_no_key_of_a_table_that_is_not_granted(tmp_path):
    with (
        test_security.started(tmp_path) as cluster,
        cluster.connect(user="root", password="root") as root,
        cluster.connect(user="ada", password="ada") as ada,
    ):
        root.execute(TABLES + "; GRANT SELECT ON unkeyed TO ada")
        assert test_security.values(ada, "SELECT conname FROM pg_constraint") == {"unkeyed_id_key"}
        assert test_security.values(ada, "SELECT adbin FROM pg_attrdef") == set()
