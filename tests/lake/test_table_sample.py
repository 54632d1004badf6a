"""Whether `TABLESAMPLE` takes a row depends only on the seed and the row's place in its file."""

import collections
import itertools

import duckdb
import pytest

from harness.client import Client
from harness.shell import Shell
from tests.lake.conftest import create
from tests.lake.test_iceberg import attach

ROWS = 120_000


def part(number: int) -> str:
    start, end = number * ROWS // 3, (number + 1) * ROWS // 3
    return f"SELECT i AS id, i % 100 AS k, md5(i::text) AS s FROM range({start}, {end}) t(i)"


def write_files(folder, kind: str) -> None:
    options = "(FORMAT parquet, ROW_GROUP_SIZE 10000)" if kind == "PARQUET" else "(FORMAT csv)"
    folder.mkdir()
    for number in range(3):
        duckdb.sql(f"COPY ({part(number)}) TO '{folder}/{number}.{kind.lower()}' {options}")


@pytest.fixture(params=["PARQUET", "CSV", "stored", "ICEBERG"])
def table(request, lake, client, name, tmp_path) -> str:
    if request.param == "ICEBERG":
        parts = [duckdb.sql(part(number)).to_arrow_table() for number in range(3)]
        table = lake.catalog.tables.create_table(f"freight.{name}", parts[0].schema)
        for rows in parts:
            table.append(rows)
        attach(lake, client, name)
    elif request.param == "stored":
        series = f"generate_series(0, {ROWS - 1}) g(i)"
        client.execute(
            f"CREATE TABLE {name} AS SELECT i id, i % 100 k, md5(i::text) s FROM {series}"
        )
    else:
        write_files(tmp_path / "files", request.param)
        client.execute(create(name, tmp_path / "files", request.param))
    return name


def ids(client: Client, sql: str, **settings) -> list[int]:
    return sorted(row[0] for row in client.run(sql, **settings).rows)


def test_a_sample_is_the_same_under_every_plan(client, table):
    for method, margin in [("BERNOULLI", 0.01), ("SYSTEM", 0.3)]:
        sample = f"{table} t TABLESAMPLE {method} (50) REPEATABLE (7)"
        taken = ids(client, f"SELECT id FROM {sample}")
        assert abs(len(taken) / ROWS - 0.5) < margin
        assert client.run(f"SELECT count(*) FROM {sample}").rows == [(len(taken),)]
        assert taken != ids(client, f"SELECT id FROM {sample.replace('(7)', '(8)')}")
        assert set(ids(client, f"SELECT id FROM {sample.replace('(50)', '(20)')}")) < set(taken)
        for condition, holds in [
            ("id BETWEEN 50001 AND 90000", lambda id: 50001 <= id <= 90000),
            ("k = 7", lambda id: id % 100 == 7),
        ]:
            filtered = ids(client, f"SELECT id, s FROM {sample} WHERE {condition}")
            assert filtered == list(filter(holds, taken))
        # Chaos pivots only by chance. A broadcast that outgrows its limit always does.
        doomed = {"join_strategy": "broadcast", "broadcast_limit": 1}
        for seed, settings in itertools.product((1, 2), ({}, doomed)):
            joined = f"SELECT t.id FROM {sample} JOIN {table} whole USING (id, s)"
            result = client.run(joined, pivot_chaos=seed, **settings)
            assert sorted(id for (id,) in result.rows) == taken
            assert result.adaptations or not settings, "nothing pivoted"
        for seed in range(3, 61):
            result = client.run(joined, pivot_chaos=seed)
            assert sorted(id for (id,) in result.rows) == taken
            if any(pivot.slices_kept for pivot in result.adaptations):
                break
        else:
            pytest.fail("nothing pivoted after a slice had committed")


def test_samples_without_a_seed_differ_but_one_that_is_read_twice_does_not(client, name, tmp_path):
    write_files(tmp_path / "files", "PARQUET")
    client.execute(create(name, tmp_path / "files"))
    sample = f"SELECT id FROM {name} TABLESAMPLE BERNOULLI (1)"
    assert ids(client, sample) != ids(client, sample)
    assert not ids(client, f"WITH s AS ({sample}) SELECT id FROM s EXCEPT SELECT id FROM s")
    sums = client.run(f"SELECT sum(id) FROM ({sample}) UNION SELECT sum(id) FROM {name}").rows
    assert len(sums) == 2
    bound = f"SELECT count(*) FROM {name} TABLESAMPLE SYSTEM (%s) REPEATABLE (%s)"
    assert client.connection.execute(bound, [100, 3]).fetchall() == [(ROWS,)]
    plan = "\n".join(line for (line,) in client.run(f"EXPLAIN {sample}").rows)
    assert "TABLESAMPLE BERNOULLI (1)" in plan


def test_a_sample_without_a_seed_outlives_a_worker_and_its_coordinator(lake, tmp_path):
    """If the seed were drawn again, some rows would come fewer times than others."""
    write_files(tmp_path / "files", "PARQUET")
    with lake.new_cluster(tmp_path / "cluster", workers=3, coordinators=2) as cluster:
        first, second = cluster.coordinators
        cluster.addresses = second.doors
        client = Client(cluster)
        client.execute(create("t", tmp_path / "files"))
        # Each row that is taken comes eight times, from slices all over the query.
        sql = """
            WITH s AS (SELECT * FROM t TABLESAMPLE BERNOULLI (50))
            SELECT id, repeat(s, 12) FROM generate_series(1, 8) g, s
        """
        with Shell([first, second], sql, pivot_chaos=1) as shell:
            stream = shell.rows(int, str)
            taken = [id for id, _ in itertools.islice(stream, 10_000)]
            cluster.workers[0].kill()
            taken += [id for id, _ in itertools.islice(stream, 10_000)]
            first.kill()
            taken += [id for id, _ in stream]
        (record,) = client.records(
            f"SELECT * FROM system.queries WHERE application_name = '{shell.tag}'"
        )
        assert record.takeovers > 0, "the fault came too late"
        assert set(collections.Counter(taken).values()) == {8}
        assert abs(len(taken) / 8 / ROWS - 0.5) < 0.01
