"""What `CREATE OR REPLACE TABLE` keeps of the table before it, and what it says of the rest."""

import concurrent.futures
import subprocess

import pytest

from harness import paths
from harness.cluster import Cluster, wait_until
from tests.bugs.test_storage import RUNNING, SLOW_NOTHING, run

RULES = "(a int PRIMARY KEY, b int NOT NULL, c text DEFAULT 'x', UNIQUE (b, c))"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), workers=3) as cluster:
        yield cluster


@pytest.fixture
def connection(cluster):
    with cluster.connect() as connection:
        connection.execute("DROP TABLE IF EXISTS t")
        yield connection


@pytest.mark.parametrize(
    ("before", "replacement", "after"),
    [
        (3, "AS SELECT * FROM t", 3),
        (3, "(n int)", 3),
        (3, "WITH (copies = 1) AS SELECT * FROM t", 1),
        (1, "AS SELECT * FROM t", 2),
    ],
)
def test_copies_are_lowered_only_when_asked(connection, before, replacement, after):
    connection.execute(f"CREATE TABLE t WITH (copies = {before}) AS SELECT 1 AS n")
    connection.execute(f"CREATE OR REPLACE TABLE t {replacement}")
    assert connection.execute("SELECT copies FROM system.tables").fetchall() == [(after,)]


@pytest.mark.parametrize(
    ("script", "meanwhile", "refusal", "after"),
    [
        ("CREATE OR REPLACE TABLE t AS {}", 3, None, 3),
        ("BEGIN; CREATE OR REPLACE TABLE t AS {}; COMMIT", 3, "40001", 3),
        ("CREATE OR REPLACE TABLE t AS {}", 1, None, 2),
        ("CREATE OR REPLACE TABLE t WITH (copies = 1) AS {}", 3, None, 1),
    ],
)
def test_copies_that_are_raised_during_a_replacement_stay(
    cluster, connection, script, meanwhile, refusal, after
):
    """A statement that is alone in its transaction is run again by the server."""
    connection.execute("CREATE TABLE t (n int)")
    with concurrent.futures.ThreadPoolExecutor() as pool:
        slow = pool.submit(run, cluster, script.format(SLOW_NOTHING))
        wait_until(lambda: run(cluster, RUNNING.format("CREATE OR")), "the first replacement")
        connection.execute(f"CREATE OR REPLACE TABLE t (n int) WITH (copies = {meanwhile})")
        assert getattr(slow.exception(), "sqlstate", None) == refusal
    assert connection.execute("SELECT copies FROM system.tables").fetchall() == [(after,)]


def test_a_transaction_that_has_lowered_the_copies_may_replace_the_table_again(connection):
    connection.execute("CREATE TABLE t (n int) WITH (copies = 3)")
    with connection.transaction():
        connection.execute("CREATE OR REPLACE TABLE t (n int) WITH (copies = 2)")
        connection.execute("CREATE OR REPLACE TABLE t (n int)")
    assert connection.execute("SELECT copies FROM system.tables").fetchall() == [(2,)]


@pytest.mark.parametrize(
    ("replacement", "dropped"),
    [
        (
            "AS SELECT * FROM t",
            'the key ("a"), the key ("b", "c"), NOT NULL of "a", NOT NULL of "b", '
            'the default of "c"',
        ),
        ("(c text DEFAULT 'y', b int NOT NULL, a int UNIQUE, UNIQUE (c, b))", 'NOT NULL of "a"'),
        (f"{RULES} AS SELECT * FROM t", None),
    ],
)
def test_a_notice_lists_the_rules_that_are_dropped(connection, replacement, dropped):
    notices = []
    connection.add_notice_handler(lambda it: notices.append((it.severity, it.message_primary)))
    connection.execute(f"CREATE OR REPLACE TABLE t {RULES}")
    connection.execute(f"CREATE OR REPLACE TABLE t {replacement}")
    assert notices == ([("NOTICE", f'replacing "t" drops {dropped}')] if dropped else [])


def test_a_client_can_do_without_notices(connection):
    notices = []
    connection.add_notice_handler(notices.append)
    connection.execute(f"SET client_min_messages = WARNING; CREATE TABLE t {RULES}")
    connection.execute("CREATE OR REPLACE TABLE t AS SELECT 1")
    assert not notices


def test_the_shell_prints_the_notice(cluster, connection):
    script = "CREATE TABLE t (a int NOT NULL); CREATE OR REPLACE TABLE t AS SELECT * FROM t"
    command = [paths.PROGRAM, "sql", "--server", cluster.addresses["flight"], "-c", script]
    shell = subprocess.run(command, capture_output=True, text=True, check=True)
    assert shell.stderr == 'NOTICE: replacing "t" drops NOT NULL of "a"\n'
