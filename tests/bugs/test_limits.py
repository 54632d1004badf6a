"""Promises that the documents admit are broken. `journal/bugs/` has the reason for each."""

import contextlib

import psycopg
import pytest

from harness.client import Client
from harness.cluster import Cluster, wait_until
from tests.bugs import known_issue
from tests.bugs.test_storage import catalog_command, restore_and_accept, run, small_cluster

ROWS = 300_000


@known_issue("a lost embedded catalog costs every write since its last backup")
def test_p16_a_restored_catalog_catches_up_with_confirmed_writes(tmp_path):
    with small_cluster(tmp_path) as cluster:
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        assert catalog_command(cluster, "backup", "--to", tmp_path / "monday.db")
        run(cluster, "INSERT INTO t VALUES (2)")
        restore_and_accept(cluster, tmp_path / "monday.db")
        assert run(cluster, "SELECT n FROM t ORDER BY n") == [(1,), (2,)]


def read_across_the_death_of_a_coordinator(cluster: Cluster) -> int:
    with contextlib.closing(cluster.connect(cluster.coordinators[0])) as connection:
        connection.execute(f"BEGIN; DECLARE c CURSOR FOR SELECT * FROM generate_series(1, {ROWS})")
        first = connection.execute("FETCH 1 FROM c").rowcount
        cluster.coordinators[0].kill()
        return first + connection.execute("FETCH ALL FROM c").rowcount


@known_issue("a PostgreSQL connection ends in an error when its coordinator dies")
def test_p17_a_connection_outlives_its_coordinator(tmp_path):
    with small_cluster(tmp_path, coordinators=2) as cluster:
        assert read_across_the_death_of_a_coordinator(cluster) == ROWS


def test_p17_a_connection_whose_coordinator_dies_is_told_so(tmp_path):
    with (
        small_cluster(tmp_path, coordinators=2) as cluster,
        pytest.raises(psycopg.OperationalError),
    ):
        read_across_the_death_of_a_coordinator(cluster)


@known_issue("a streaming query fails with 40001 if it loses every copy of rows that can vary")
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


@known_issue("the history says finished of a query whose last rows never reached its client")
def test_p19_the_history_knows_that_a_client_never_got_its_answer(tmp_path):
    state = "SELECT state FROM system.queries WHERE application_name = 'reader'"
    with small_cluster(tmp_path) as cluster:
        with contextlib.closing(cluster.connect(application_name="reader")) as connection:
            connection.pgconn.send_query(b"SELECT * FROM generate_series(1, 10)")
            wait_until(lambda: run(cluster, f"{state} AND finished_at IS NOT NULL"), "its end")
            cluster.coordinator.kill()
        cluster.stop()
        cluster.start()
        assert run(cluster, state) != [("finished",)]


@known_issue("a pivot that rests on a projection logs it as observed_rows", strict=False)
def test_p20_observed_rows_is_a_count(tmp_path):
    """No row passes the filter, so each count of its rows is 0."""
    rows = "SELECT value AS n, value % 5000 AS k FROM generate_series(1, 3000000)"
    sql = "SELECT count(*) FROM t a JOIN t b USING (n) WHERE a.n + a.k <> a.k + a.n"
    with small_cluster(tmp_path) as cluster:
        client = Client(cluster)
        client.execute(f"CREATE TABLE t AS {rows}")
        pivots = client.run(sql, sampling="off", file_statistics="off").adaptations
        assert [it for it in pivots if "yielded 0 rows" in it.reason and it.observed_rows] == []
