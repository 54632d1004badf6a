"""Workers stay within their budgets of memory and disk, as the kernel counts, and answers hold."""

import contextlib
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

import duckdb
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import datasets, paths
from harness.client import Client
from harness.cluster import Cluster, wait_until
from harness.database import Database
from harness.datasets import DataSet
from harness.statistics import only

MIB = 1 << 20
BUDGET = 256 * MIB
TABLES = Path(__file__).parent / "tables"


@contextlib.contextmanager
def small_workers(folder: Path, data: DataSet, budget=BUDGET, **options) -> Iterator[Database]:
    """Two new workers, which must live to the end, within the budget, and leave no files."""
    size = {"workers": 2, "slots": 2, "memory": str(budget)} | options
    with Cluster(folder / "cluster", [data.folder, folder], **size) as cluster:
        with Database(cluster, data) as database:
            yield database
        assert all(node.alive for node in cluster.nodes)
        peaks = [worker.peak_memory_bytes for worker in cluster.workers]
        print("peak MiB:", [peak // MIB for peak in peaks])
        assert max(peaks) <= budget
        wait_until(lambda: not files_of(cluster), "the workers' files to go")


def files_of(cluster: Cluster) -> list[Path]:
    folders = [worker.dir / name for worker in cluster.workers for name in ("outputs", "spills")]
    return [file for folder in folders for file in folder.iterdir()]


@pytest.fixture
def large(tmp_path) -> Iterator[Database]:
    with small_workers(tmp_path, datasets.from_script(TABLES / "memory.sql")) as database:
        yield database


@pytest.fixture(scope="session")
def wide_rows(tmp_path_factory) -> DataSet:
    """750 MiB in rows of 64 KiB, in the pages of 64 and 100 MB that pyarrow and DuckDB make."""
    folder = tmp_path_factory.mktemp("wide")
    (folder / "wide").mkdir()
    for part in range(4):
        ids, file = range(part * 3000, (part + 1) * 3000), folder / "wide" / f"{part}.parquet"
        bodies = [Random(i % 9000).randbytes(1024).hex() * 32 for i in ids]
        rows = pa.table({"id": ids, "body": bodies})
        if part % 2:
            pq.write_table(rows, file)
        else:
            duckdb.from_arrow(rows).to_parquet(str(file))
    return DataSet(folder)


def over_one_partition(*calls: str) -> str:
    """A digest of window calls that would change if a result went to another row."""
    results = ", ".join(f"{call} AS w{i}" for i, call in enumerate(calls))
    digests = ", ".join(f"count(w{i}), sum(w{i} * (id % 7))" for i in range(len(calls)))
    return f"SELECT {digests} FROM (SELECT id, {results} FROM facts) AS t"


WHOLE = "ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING"
SPILLING = {
    "giant_key": """SELECT count(*), sum(length(a.text) + length(b.text)), max(a.text || b.text)
        FROM facts a FULL JOIN facts b ON a.id = b.skewed""",
    "sort": """SELECT sum(n * amount), max(text) FROM
        (SELECT row_number() OVER (ORDER BY text, id) AS n, amount, text FROM facts) AS t""",
    "ordered_lists": """SELECT count(*), max(md5(texts)), sum(amounts[1]) FROM
        (SELECT string_agg(text, ',' ORDER BY id DESC) AS texts,
        array_agg(amount ORDER BY id) AS amounts
        FROM facts WHERE third = 0 GROUP BY id % 20000) AS t""",
    "whole_partition": over_one_partition(
        "sum(amount) OVER ()",
        "count(sparse) FILTER (WHERE third = 1) OVER ()",
        "last_value(least(id + 1, 1)) OVER ()",
    ),
    "giant_peers": over_one_partition(
        "sum(amount) OVER (ORDER BY third)",
        "rank() OVER (ORDER BY third)",
        "percent_rank() OVER (ORDER BY third)",
        "cume_dist() OVER (ORDER BY third)",
    ),
    "frames_to_the_end": over_one_partition(
        "ntile(7) OVER (ORDER BY id)",
        "ascii(lag(text, 2) OVER (ORDER BY id))",
        "sum(sparse) OVER (ORDER BY id ROWS BETWEEN 1 PRECEDING AND UNBOUNDED FOLLOWING)",
        f"last_value(amount) OVER (ORDER BY id {WHOLE})",
        f"nth_value(amount, 5) OVER (ORDER BY id {WHOLE})",
    ),
    "giant_among_small": over_one_partition(
        "max(amount) OVER (PARTITION BY skewed)",
        "last_value(skewed % 1000) OVER (PARTITION BY skewed)",
    ),
}
FITTING = {
    "totals": over_one_partition(
        "sum(amount) OVER ()", "count(sparse) FILTER (WHERE third = 1) OVER ()"
    ),
    "giant_total": over_one_partition("max(amount) OVER (PARTITION BY skewed)"),
    "wide_filter": "SELECT count(*) FROM facts WHERE id < 500000 AND repeat(text, 40) LIKE '%00%'",
    "groups": "SELECT count(*), max(n) FROM (SELECT text, count(*) AS n FROM facts GROUP BY 1) t",
    "distinct": """SELECT third, count(DISTINCT text), count(*), min(sparse), sum(DISTINCT sparse),
        count(DISTINCT id) FILTER (WHERE amount > 9) FROM facts GROUP BY 1""",
    "rollup": """SELECT count(*), sum(n) FROM
        (SELECT count(*) AS n FROM facts GROUP BY ROLLUP (third, id / 3, text)) t""",
    "first_of_each": """SELECT count(*), sum(amount) FROM (SELECT amount,
        row_number() OVER (PARTITION BY id / 4 ORDER BY text, id) AS n FROM facts) t WHERE n < 3""",
    "order": "SELECT * FROM (SELECT id, text FROM facts ORDER BY text LIMIT 5 OFFSET 5000000) t",
    "no_equality": """SELECT count(*), max(a.text) FROM facts a
        FULL JOIN few b ON a.id < b.bound AND length(a.text) > b.id""",
}


@pytest.mark.parametrize("name", SPILLING)
def test_what_cannot_be_divided_spills(large, name):
    settings = {"adaptive": "off", "join_order": "written"} if name == "giant_key" else {}
    assert large.check(SPILLING[name], **settings).record.bytes_spilled > 0


def test_n31_a_join_that_spills_and_then_fails_is_in_the_log(large):
    """Only the giant key divides by zero."""
    sql = """SELECT sum(length(a.text || b.text) / (a.id + b.skewed))
        FROM facts a FULL JOIN facts b ON a.id = b.skewed"""
    with large.cluster.connect() as db:
        db.execute("SET pivotwell.adaptive = off; SET pivotwell.join_order = written")
        with pytest.raises(psycopg.errors.DivisionByZero):
            db.execute(sql)
        assert db.execute("SELECT kind FROM system.adaptations").fetchall() == [("spill",)]


@pytest.mark.parametrize("name", FITTING)
def test_more_data_than_memory(large, name):
    large.check(FITTING[name])


def test_many_queries_at_once(large):
    def check(sql: str) -> None:
        with contextlib.closing(Client(large.cluster)) as client:
            expected[sql].check(client.run(sql, timeout_seconds=600).rows)

    queries = [*FITTING.values(), *(SPILLING[name] for name in ("giant_key", "sort"))]
    expected = {sql: large.expect(sql) for sql in queries}
    with ThreadPoolExecutor(len(queries)) as threads:
        list(threads.map(check, queries))


def test_the_smallest_budget_works_whatever_the_slots(tmp_path):
    data = datasets.from_script(TABLES / "memory.sql")
    with small_workers(tmp_path, data, budget=192 * MIB, slots=16) as database:
        for sql in (SPILLING["giant_key"], SPILLING["sort"], FITTING["distinct"]):
            database.check(sql)


def test_a_plan_that_may_not_adapt_has_its_broadcast_refused(large):
    large.set_statistics(only(facts=1e-6))
    sql = "SELECT count(*), max(a.text || b.text) FROM facts a JOIN facts b ON a.id = b.id"
    record = large.check(sql, adaptive="off", join_strategy="broadcast").record
    assert (record.plan_version, record.bytes_broadcast) == (1, 0)


@pytest.mark.parametrize("limit", [None, "100GiB"])
def test_a_side_that_is_said_to_be_tiny_is_not_broadcast(large, limit):
    large.set_statistics(only(facts=1e-6))
    settings = {"join_strategy": "broadcast", "file_statistics": "off"}
    result = large.check(
        "SELECT count(*), max(a.text || b.text) FROM facts a JOIN facts b ON a.id = b.id",
        **settings | ({"broadcast_limit": limit} if limit else {}),
    )
    assert result.pivots("broadcast_to_shuffle")
    assert result.record.bytes_broadcast < 32 * MIB


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT count(*), max(md5(a.body || b.body)) FROM wide a JOIN wide b ON a.id = b.id",
        "SELECT count(*), max(md5(a.body)) FROM wide a JOIN wide b ON a.body = b.body",
        "SELECT n, count(*) FROM (SELECT count(*) AS n FROM wide GROUP BY body) t GROUP BY n",
        "SELECT * FROM (SELECT id, body FROM wide ORDER BY body DESC, id LIMIT 500) t",
        """SELECT sum(n * id), max(md5(body)) FROM
            (SELECT id, body, row_number() OVER (ORDER BY body, id) AS n FROM wide) t""",
        "SELECT count(DISTINCT upper(repeat('ab', 32768) || id::text)) FROM wide",
        "SELECT sum(length(repeat(id::text, 20000))) FROM wide WHERE lpad('', 70000, 'x') < 'y'",
    ],
)
def test_rows_of_64_kb(tmp_path, wide_rows, sql):
    with small_workers(tmp_path, wide_rows) as database:
        database.check(sql)


def fails(database: Database, sql: str, state: str) -> None:
    with pytest.raises(psycopg.Error) as raised:
        database.client.run(sql)
    assert raised.value.sqlstate == state, raised.value
    assert raised.value.diag.message_hint


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT length(repeat('x', 1000000000))",
        "SELECT max(length(repeat(text, 10000000))) FROM facts",
        "SELECT max(lpad(text, 1000000000)) FROM facts",
        "SELECT cardinality(array_repeat(id, 1000000000)) FROM facts",
        "SELECT cardinality(array_agg(text)) FROM facts",
        "SELECT length(string_agg(text, ',')) FROM facts GROUP BY third",
        "SELECT max(cardinality(a)) FROM (SELECT array_agg(id) OVER () AS a FROM facts) t",
    ],
)
def test_a_value_that_explodes_fails_only_its_query(large, sql):
    with ThreadPoolExecutor(1) as thread, contextlib.closing(Client(large.cluster)) as other:
        bystander = thread.submit(other.run, FITTING["groups"])
        fails(large, sql, "53200")
        large.expect(FITTING["groups"]).check(bystander.result().rows)


@pytest.mark.parametrize("rest", ["", "GROUP BY v % 2"])
def test_n36_a_list_is_collected_from_very_many_small_batches(large, rest):
    """The wide constant leaves a batch one row. Visiting all earlier ones for each took minutes."""
    rows = "generate_series(1, 100000) g(v) WHERE v::text <> repeat('x', 1000000)"
    sql = f"SELECT sum(n) FROM (SELECT cardinality(array_agg(v)) AS n FROM {rows} {rest}) t"
    assert large.client.run(sql).rows == [(100_000,)]


def test_n36_a_list_that_is_refused_until_its_batches_are_small_still_ends(tmp_path):
    sql = "SELECT max(cardinality(a)) FROM (SELECT array_agg(id) OVER () AS a FROM facts) t"
    data = datasets.from_script(TABLES / "memory.sql")
    with small_workers(tmp_path, data, 192 * MIB, workers=1) as database:
        fails(database, sql, "53200")


def test_a_stored_value_larger_than_the_budget(large, tmp_path):
    file = tmp_path / "huge.parquet"
    pq.write_table(pa.table({"id": [1], "body": ["x" * (300 * MIB)]}), file)
    large.client.execute(f"CREATE EXTERNAL TABLE huge STORED AS PARQUET LOCATION '{file}'")
    fails(large, "SELECT length(body) FROM huge", "53200")
    assert large.client.run("SELECT id FROM huge").rows == [(1,)]


def test_the_query_that_fills_the_disk_fails_and_others_go_on(tmp_path):
    data = datasets.from_script(TABLES / "memory.sql")
    with small_workers(tmp_path, data, disk="100MiB") as database:
        fails(database, FITTING["groups"], "53100")
        fails(database, over_one_partition("length(max(text) OVER ())"), "53100")
        database.check("SELECT count(DISTINCT id) FROM facts")


def test_a_restart_removes_files(large):
    worker = large.cluster.workers[0]
    worker.kill()
    for folder in ("outputs", "spills"):
        (worker.dir / folder / "left-behind").write_text("x")
    large.cluster.restart(worker)
    wait_until(lambda: not files_of(large.cluster), "the files to go")


def test_too_small_a_budget_is_refused_with_the_minimum(tmp_path):
    command = [paths.PROGRAM, "worker", "--dir", tmp_path, "--worker-memory", "64MiB"]
    ended = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert ended.returncode != 0
    assert "at least 192" in ended.stderr
