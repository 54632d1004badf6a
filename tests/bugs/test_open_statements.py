"""Open bugs that one statement shows, with no fault."""

import contextlib
import random
import string
import subprocess

import psycopg
import pytest

from harness import paths
from harness.cluster import Cluster, wait_until
from harness.postgres import Postgres
from tests.bugs import known_issue
from tests.bugs.test_recovery import back_up, started
from tests.bugs.test_storage import error_of


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), workers=2, memory="256MiB") as cluster:
        with cluster.connect() as first:
            first.execute("CREATE USER root SUPERUSER PASSWORD 'x'")
        yield cluster


@pytest.fixture
def root(cluster):
    with cluster.connect(user="root", password="x") as connection:
        yield connection


@known_issue("a view's growing text tells a hidden value", fails_with=r"assert '53200' == \[\]")
def test_sec16_a_hidden_row_that_grows_too_wide_fails_no_guess(cluster, root):
    grown = "replace(replace(x, 'a', 'aaaaaaaaaaaaaaaa'), 'a', 'aaaaaaaaaaaaaaaa')"
    root.execute(f"""CREATE USER ada PASSWORD 'x'; CREATE TABLE shown AS SELECT 'open' AS team;
        CREATE TABLE pay AS SELECT * FROM
            (VALUES ('open', 100, 'b'), ('board', 73519, repeat('a', 100000))) v(team, pay, x);
        CREATE VIEW v AS SELECT * FROM (SELECT team, pay, {grown} AS x FROM pay) s
            WHERE team IN (SELECT team FROM shown);
        GRANT SELECT ON v TO ada""")

    def outcome(guess: int):
        with cluster.connect(user="ada", password="x") as ada:
            try:
                return ada.execute(f"SELECT * FROM v WHERE pay > {guess}").fetchall()
            except psycopg.Error as error:
                return error.sqlstate

    assert outcome(73518) == outcome(73519)


@known_issue("the log does not say who replaced a table", fails_with="nobody is named")
def test_sec17_whoever_replaces_a_table_is_logged(cluster, root):
    root.execute("CREATE TABLE rates AS SELECT 1 AS n")
    root.execute("CREATE OR REPLACE TABLE rates (n int)")
    root.execute("CREATE TABLE later (n int)")
    root.execute("DROP TABLE later")

    def names_someone(table: str) -> bool:
        lines = cluster.log_of(cluster.coordinator).splitlines()
        return any("by=" in line and table in line for line in lines)

    wait_until(lambda: names_someone("later"), "the log")
    assert names_someone("rates"), "nobody is named"


@known_issue("ANY of a subquery in three pairs of brackets is refused", fails_with="42883")
def test_sql27_any_of_a_subquery_in_brackets(root):
    root.execute("CREATE TABLE p AS SELECT 1 AS id")
    assert root.execute("SELECT id = ANY (((SELECT id FROM p))) FROM p").fetchall() == [(True,)]


@known_issue("a very long name bars a restore into PostgreSQL", fails_with="index row size")
def test_ops59_any_name_that_is_accepted_moves_to_postgres(tmp_path):
    name = "".join(random.Random(1).choices(string.ascii_lowercase, k=6000))
    with started(tmp_path, catalog="sqlite") as cluster, contextlib.closing(Postgres()) as server:
        error_of(cluster, f"CREATE TABLE {name} AS SELECT 1 AS n")
        restore = [paths.PROGRAM, "restore", "--catalog", server.url, "--from", back_up(cluster)]
        done = subprocess.run(restore, capture_output=True, text=True)
        assert done.returncode == 0, done.stderr
