"""Wide columns are fetched only for the rows that survive, and the answers stay the same."""

import concurrent.futures
import contextlib
import threading
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import datasets, disks
from harness.client import Client
from harness.cluster import Cluster, wait_until
from harness.database import Database
from harness.statistics import LIES

DATA = Path(__file__).parent / "tables" / "late_columns.sql"
#: Each is planned with a fetch, under true statistics.
QUERIES = {
    "one table": "SELECT * FROM letters ORDER BY score DESC, id LIMIT 20",
    "an offset": "SELECT body FROM letters WHERE id % 3 = 1 ORDER BY score, id LIMIT 9 OFFSET 40",
    "expressions": """SELECT id, upper(body), length(body) + id, coalesce(note, 'none')
        FROM letters ORDER BY -score, id LIMIT 30""",
    "a join": """SELECT l.id, l.body, w.life FROM letters l JOIN writers w ON w.id = l.writer
        ORDER BY l.score + w.age, l.id LIMIT 50""",
    "padded rows": """SELECT l.id, coalesce(w.life, 'nobody') FROM letters l
        LEFT JOIN writers w ON w.id = l.writer ORDER BY l.score, w.age, l.id LIMIT 50""",
    "a row that repeats": """SELECT w.life, l.id FROM letters l JOIN writers w ON w.id = l.writer
        ORDER BY w.age + l.writer, l.id LIMIT 12""",
    "a self-join": """SELECT a.body, b.body FROM letters a JOIN letters b ON a.writer = b.id
        ORDER BY a.score + b.score, a.id LIMIT 10""",
    "a window": """SELECT writer, body FROM (SELECT *, row_number() OVER (
        PARTITION BY writer % 50 ORDER BY score, id) AS place FROM letters) t WHERE place = 1""",
    "a subquery": """SELECT max(body), count(note)
        FROM (SELECT * FROM letters ORDER BY score, id LIMIT 100) t""",
}


@contextlib.contextmanager
def stored_tables(folder: Path) -> Iterator[Database]:
    data = datasets.from_script(DATA)
    with Cluster(folder, [data.folder], slots=1) as cluster, Database(cluster, data) as database:
        for table in data.tables:
            for sql in [
                f"DROP TABLE {table}",
                f"CREATE EXTERNAL TABLE files STORED AS PARQUET LOCATION '{data.tables[table]}/'",
                f"CREATE TABLE {table} AS SELECT * FROM files",
                "DROP TABLE files",
                f"ANALYZE {table}",
            ]:
                database.client.execute(sql)
        disks.wait_until_whole(cluster)
        yield database


@pytest.fixture(scope="module")
def stored(tmp_path_factory):
    with stored_tables(tmp_path_factory.mktemp("cluster")) as database:
        yield database


def fetches_late(database: Database, sql: str) -> bool:
    return any("row of " in line for (line,) in database.client.run(f"EXPLAIN {sql}").rows)


@pytest.mark.parametrize("name", QUERIES)
def test_a_fetch_keeps_the_answer_under_any_pivots(stored, name):
    assert fetches_late(stored, QUERIES[name])
    stored.check(QUERIES[name], adaptive="off")
    for chaos in range(8):
        stored.check(QUERIES[name], pivot_chaos=chaos)


@pytest.mark.parametrize("name", QUERIES)
def test_external_files_give_the_same(load, name):
    for chaos in range(4):
        load(datasets.from_script(DATA)).check(QUERIES[name], pivot_chaos=chaos)


def test_only_the_pages_of_the_survivors_are_read(stored):
    whole = stored.check("SELECT max(body) FROM letters").record.bytes_scanned
    assert stored.check(QUERIES["one table"]).record.bytes_scanned < whole / 4


def test_wide_columns_that_are_all_needed_are_not_fetched_late(stored):
    sql = "SELECT max(l.body), max(w.life) FROM letters l JOIN writers w ON w.id = l.writer"
    assert not fetches_late(stored, sql)
    assert not fetches_late(stored, "SELECT * FROM letters LIMIT 5")
    assert not fetches_late(stored, "SELECT * FROM letters WHERE id = 7 ORDER BY score LIMIT 5")


@pytest.mark.parametrize(
    "condition", ["a.name = 'account 1'", "a.id = 1", "a.name = 'account 1' AND p.day = 0"]
)
def test_narrow_columns_are_not_bet_on_a_join_that_may_keep_most_rows(stored, condition):
    stored.client.execute("""
        CREATE TABLE IF NOT EXISTS accounts AS
        SELECT n AS id, 'account ' || n AS name FROM generate_series(1, 100000) g(n)""")
    stored.client.execute("""
        CREATE TABLE IF NOT EXISTS payments AS
        SELECT CASE WHEN n % 3 > 0 THEN 1 ELSE n % 100000 END AS account, n % 2 AS day,
               (n % 1000)::numeric(9, 2) AS amount, n::bigint AS serial
        FROM generate_series(1, 3000000) g(n)""")
    stored.client.execute("ANALYZE accounts; ANALYZE payments")
    sql = f"""SELECT sum(p.amount), max(p.serial)
        FROM accounts a JOIN payments p ON p.account = a.id WHERE {condition}"""
    assert not fetches_late(stored, sql)


def test_a_lookup_by_text_skips_row_groups_and_misses_no_row(stored):
    whole = stored.check("SELECT max(code) FROM letters").record.bytes_scanned
    absent = (f"SELECT id FROM letters WHERE code = md5('none {n}')" for n in range(10))
    assert sum(stored.check(sql).record.bytes_scanned for sql in absent) < 3 * whole
    for n in range(0, 200_000, 9_973):
        for condition in [
            f"code = md5('{n}')",
            f"code IN (md5('{n}'), 'x', NULL, md5('{n + 70_000}'), '')",
            f"code = 'x' OR id = {n}",
            f"code <> md5('{n}') AND id < 5",
            f"code IN (SELECT md5(id::text) FROM writers WHERE id = {n // 3})",
        ]:
            assert stored.check(f"SELECT id FROM letters WHERE {condition}").rows


def test_fetches_stay_right_while_workers_are_killed_under_load(tmp_path):
    with stored_tables(tmp_path) as database:
        cluster, done, answered = database.cluster, threading.Event(), []
        expected = {sql: database.expect(sql) for sql in QUERIES.values()}

        def ask(first_chaos: int) -> None:
            with contextlib.closing(Client(cluster)) as client:
                while not done.is_set():
                    sql = list(expected)[(len(answered) + first_chaos) % len(expected)]
                    chaos = first_chaos * len(answered)
                    expected[sql].check(client.run(sql, pivot_chaos=chaos).rows)
                    answered.append(sql)

        with concurrent.futures.ThreadPoolExecutor() as pool:
            clients = [pool.submit(ask, first_chaos) for first_chaos in range(3)]

            def await_answers() -> None:
                enough = len(answered) + 10
                wait_until(
                    lambda: len(answered) >= enough or any(it.done() for it in clients), "answers"
                )

            try:
                for worker in cluster.workers[:3]:
                    await_answers()
                    worker.kill()
                    await_answers()
                    cluster.restart(worker)
                    wait_until(lambda: cluster.active_workers() == 4, "the worker to be back")
            finally:
                done.set()
            for client in clients:
                client.result()


@pytest.mark.parametrize("file_statistics", ["on", "off"])
@pytest.mark.parametrize("name", ["one table", "a join", "a window"])
def test_a_catalog_that_is_too_small_does_not_cost_the_fetch(stored, name, file_statistics):
    usual = stored.check(QUERIES[name]).record.bytes_shuffled
    stored.set_statistics(LIES["too_small"])
    try:
        assert not fetches_late(stored, QUERIES[name])
        result = stored.check(QUERIES[name], file_statistics=file_statistics)
        for chaos in range(1, 8):
            stored.check(QUERIES[name], file_statistics=file_statistics, pivot_chaos=chaos)
    finally:
        stored.set_statistics(None)
    assert any("are fetched late" in pivot.reason for pivot in result.pivots("reorder_joins"))
    assert result.record.bytes_shuffled <= 1.3 * usual


@pytest.mark.parametrize("sampling", ["on", "off"])
def test_a_fetch_is_taken_back_if_too_many_rows_survive(stored, sampling):
    """One sender has most of the memos. A sample shows that, or else the join as it runs."""
    stored.client.execute("""
        CREATE TABLE IF NOT EXISTS senders AS
        SELECT n AS id, 'sender ' || n AS name FROM generate_series(1, 100000) g(n)""")
    stored.client.execute("""
        CREATE TABLE IF NOT EXISTS memos AS
        SELECT CASE WHEN n % 3 > 0 THEN 1 ELSE 2 + n % 99999 END AS sender,
               repeat('x', 200) || n % 10 AS body
        FROM generate_series(1, 900000) g(n)""")
    stored.client.execute("ANALYZE senders; ANALYZE memos")
    sql = """SELECT count(*), sum(length(m.body))
        FROM senders s JOIN memos m ON m.sender = s.id WHERE s.name = 'sender 1'"""
    assert fetches_late(stored, sql)
    result = stored.client.run(sql, broadcast_limit="200KiB", sampling=sampling)
    assert result.rows == [(600_000, 600_000 * 201)]
    assert any("after all" in pivot.reason for pivot in result.pivots("reorder_joins"))
    assert result.record.bytes_shuffled < 100_000
