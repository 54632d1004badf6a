"""What a new user is told when a statement is refused or waits."""

import subprocess
import time

import psycopg
import pytest

from harness import paths
from harness.cluster import Cluster, wait_until
from tests.bugs import known_issue


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), workers=2, slots=1) as cluster:
        yield cluster


@pytest.fixture
def db(cluster):
    with cluster.connect() as connection:
        yield connection


def shell(cluster: Cluster, sql: str) -> subprocess.Popen:
    """As a script runs it, with no terminal."""
    command = [paths.PROGRAM, "sql", "--cluster", cluster.folder, "--format", "csv", "-c", sql]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


@known_issue("COLLATE is refused with a debug dump", fails_with="AssertionError.*ValueWithSpan")
def test_n55_a_collation_is_refused_in_words(db):
    with pytest.raises(psycopg.errors.FeatureNotSupported) as refusal:
        db.execute("""SELECT 'a' COLLATE "de_DE" """)
    message = str(refusal.value)
    assert "Span" not in message, message
    assert "de_DE" in message


@known_issue("the shell takes the operator ? for a parameter", fails_with=r"42601.*found: \$1")
def test_n56_the_shell_has_the_jsonb_operator_for_a_key(cluster):
    rows, errors = shell(cluster, """SELECT ('{"a": 1}'::jsonb ? 'a')::int AS n""").communicate()
    assert rows.split() == ["n", "1"], errors


@known_issue("COPY suggests an option that does not help", fails_with="AssertionError.*FORCE_NULL")
def test_n57_copy_does_not_call_an_unquoted_field_quoted(db):
    db.execute("CREATE TABLE amounts (id INT, amount INT)")
    load = "COPY amounts FROM STDIN (FORMAT csv, NULL 'n/a', FORCE_NULL (amount))"
    with (
        pytest.raises(psycopg.errors.InvalidTextRepresentation) as refusal,
        db.cursor().copy(load) as copy,
    ):
        copy.write("1,n/a\n2,\n")
    hint = refusal.value.diag.message_hint or ""
    assert "FORCE_NULL" not in hint, hint


@known_issue("a script is not told that its query is parked", fails_with="was not told.*57014")
def test_cli51_the_shell_says_that_a_query_is_parked_without_a_terminal(cluster, db):
    db.execute("CREATE TABLE numbers AS SELECT n FROM generate_series(1, 300000) g(n)")
    runaway = "SELECT stddev(a.n * b.n % 977) FROM numbers a CROSS JOIN numbers b"
    parked = "SELECT query_id FROM system.queries WHERE state = 'parked'"
    with shell(cluster, f"SET pivotwell.cpu_budget = '1ms'; {runaway}") as process:
        try:
            wait_until(lambda: db.execute(parked).fetchone(), "the query to be parked")
            time.sleep(1)  # The shell asks for progress several times a second.
            db.execute(f"CANCEL QUERY {db.execute(parked).fetchone()[0]}")
            _, errors = process.communicate()
        finally:
            process.kill()
    assert "RESUME QUERY" in errors, f"it was not told: {errors}"
