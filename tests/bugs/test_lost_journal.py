"""The catalog loses the end of a query's journal, and nothing tells the coordinators."""

import contextlib
import copy
import itertools
import time

import psycopg
import pyarrow
import pytest

from harness.cluster import Cluster, Node, wait_until
from harness.postgres import Postgres
from harness.shell import Shell
from tests.bugs.test_failover import LONG, ROWS, Reader, await_service
from tests.bugs.test_storage import run

LOST = "40001.*lost a part of the query's journal"


@contextlib.contextmanager
def started(folder):
    """The server hides its timeline, by which a failover would show."""
    with contextlib.closing(Postgres()) as postgres:
        in_database(postgres, "ALTER FUNCTION pg_walfile_name RENAME TO hidden")
        options = {"workers": 4, "slots": 2, "memory": "512MiB", "coordinators": 2}
        with Cluster(folder, catalog="sqlite", flags=["--catalog", postgres.url], **options) as it:
            yield it, postgres


def in_database(postgres: Postgres, sql: str, *values) -> list[tuple]:
    with psycopg.connect(postgres.url) as database:
        cursor = database.execute(sql, values)
        return cursor.fetchall() if cursor.description else []


def cut_journal(postgres: Postgres) -> None:
    """Leaves the save that comes before all pages. By the time that a client has its first row, the
    eight slices that began together may all be saved, and they are half of the answer."""
    in_database(postgres, "DELETE FROM journals WHERE part > (SELECT min(part) FROM journals)")


def cut_journal_after(postgres: Postgres, checkpoint: int) -> None:
    """Each save begins with the checkpoint of the one before it, seven bits to a byte."""
    *low, high = (checkpoint >> at & 127 for at in range(0, checkpoint.bit_length(), 7))
    following = "SELECT part FROM journals WHERE position(%s IN entries) = 1"
    cut = f"DELETE FROM journals WHERE part >= ({following}) RETURNING part"
    assert in_database(postgres, cut, bytes([*(it | 128 for it in low), high]))


def await_adoption(cluster: Cluster, adopter: Node) -> None:
    """It then has time to make pages of its own, beyond the client's count of rows."""
    await_service(cluster, adopter)
    cluster.addresses = adopter.doors
    wait_until(lambda: run(cluster, "SELECT 1 FROM system.queries WHERE takeovers > 0"), "adoption")
    time.sleep(5)


@pytest.mark.parametrize("checkpoint", [None, 0])
def test_p55_no_client_goes_on_with_pages_that_an_adopter_has_made(tmp_path, checkpoint):
    with started(tmp_path) as (cluster, postgres):
        (owner, other), reader = cluster.coordinators, Reader(cluster, checkpoint)
        reader.read(owner, until=1000)
        postgres.lag()
        reader.read(owner, until=ROWS // 2)
        owner.kill()
        postgres.fail_over()
        cut_journal(postgres)
        await_adoption(cluster, other)
        with pytest.raises(pyarrow.ArrowException, match=LOST):
            reader.read(other)
        ended = f"SELECT state, sqlstate FROM system.queries WHERE query_id = {reader.query_id}"
        assert run(cluster, ended) == [("failed", "40001")]


def test_p55_no_client_goes_on_with_pages_that_were_made_for_a_stale_request(tmp_path):
    """The count of rows cannot tell. The coordinator that has those pages is asked itself."""
    with started(tmp_path) as (cluster, postgres):
        (owner, other), reader = cluster.coordinators, Reader(cluster, 0)
        stale = copy.copy(reader)
        stale.numbers = []
        reader.read(owner, until=ROWS // 2)
        owner.kill()
        cut_journal(postgres)
        stale.read(other, until=len(reader.numbers) - 10_000)
        with pytest.raises(pyarrow.ArrowException, match=LOST):
            reader.read(other)


@pytest.mark.parametrize("maker", ["an adopter", "a stale request", "the client that it covers"])
def test_p55_a_journal_that_keeps_its_first_pages_serves_nobody_with_later_ones(tmp_path, maker):
    with started(tmp_path) as (cluster, postgres):
        (owner, other), reader = cluster.coordinators, Reader(cluster, 0)
        reader.read(owner, until=1000)
        covered = copy.copy(reader)
        covered.numbers = list(reader.numbers)
        reader.read(owner, until=ROWS * 3 // 4)
        assert reader.checkpoint != covered.checkpoint
        owner.kill()
        cut_journal_after(postgres, covered.checkpoint)
        if maker == "the client that it covers":
            covered.read(other)
            assert sorted(covered.numbers) == list(range(1, ROWS + 1))
            return
        if maker == "an adopter":
            await_adoption(cluster, other)
        else:
            covered.read(other, until=len(reader.numbers) - 10_000)
        with pytest.raises(pyarrow.ArrowException, match=LOST):
            reader.read(other)


def test_p55_the_shell_fails_and_prints_no_row_twice(tmp_path):
    with started(tmp_path) as (cluster, postgres), Shell(cluster.coordinators, LONG) as shell:
        rows = shell.rows(int, len)
        printed = list(itertools.islice(rows, ROWS // 2 + 1))
        cluster.coordinator.kill()
        cut_journal(postgres)
        await_adoption(cluster, cluster.coordinators[1])
        with pytest.raises(RuntimeError, match=LOST):
            for row in rows:
                printed.append(row)
        assert len(set(printed)) == len(printed)


def test_p55_a_count_does_not_go_on_with_pages_that_were_made_for_a_stale_request(tmp_path):
    """The journal has as many rows as the client, and they are others."""
    with started(tmp_path) as (cluster, postgres):
        (owner, other), reader = cluster.coordinators, Reader(cluster, None)
        stale = copy.copy(reader)
        stale.numbers = []
        postgres.lag()
        reader.read(owner, until=ROWS // 2)
        owner.kill()
        postgres.fail_over()
        await_service(cluster, other)
        stale.read(other, until=len(reader.numbers) - 10_000)
        with pytest.raises(pyarrow.ArrowException, match=LOST):
            reader.read(other)


def test_p55_a_count_is_refused_after_a_failover_even_if_the_journal_looks_whole(tmp_path):
    with started(tmp_path) as (cluster, postgres):
        (owner, other), reader = cluster.coordinators, Reader(cluster, None)
        reader.read(owner, until=1000)
        owner.kill()
        postgres.fail_over()
        await_service(cluster, other)
        with pytest.raises(pyarrow.ArrowException, match=LOST):
            reader.read(other)


def test_p55_a_count_is_enough_for_a_query_that_began_after_the_failover(tmp_path):
    with started(tmp_path) as (cluster, postgres):
        postgres.fail_over()
        for node in cluster.coordinators:
            await_service(cluster, node)
        (owner, other), reader = cluster.coordinators, Reader(cluster, None)
        reader.read(owner, until=1000)
        owner.kill()
        reader.read(other)
        assert sorted(reader.numbers) == list(range(1, ROWS + 1))


def test_p55_a_client_goes_on_if_the_journal_has_all_that_it_was_given(tmp_path):
    with started(tmp_path) as (cluster, postgres):
        (owner, other), reader = cluster.coordinators, Reader(cluster, 0)
        reader.read(owner, until=1000)
        postgres.lag()
        owner.kill()
        postgres.fail_over()
        await_adoption(cluster, other)
        reader.read(other)
        assert sorted(reader.numbers) == list(range(1, ROWS + 1))
