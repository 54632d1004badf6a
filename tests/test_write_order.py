"""A write keeps the order of its input, and sets the rows that break it apart."""

import collections
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pyarrow.parquet
import pytest

from harness import disks
from harness.client import Client
from harness.cluster import Cluster
from tests.bugs import known_issue

SHIPMENTS = 2_000_000
TOTALS = "count(*), sum(shipment_id), sum(price * (shipment_id % 97)), max(tracking_number)"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("order")) as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    client = Client(cluster)
    yield client
    for table in client.records("SELECT name FROM system.tables"):
        client.execute(f"DROP TABLE {table.name}")
    client.close()


def shipments(disorder: float) -> str:
    return f"freight('shipments', 2, 7, {disorder})"


def row_groups(cluster, column: str) -> list[tuple[int, int, int]]:
    """The least value, the greatest and the rows of each stored row group, from the footers."""
    disks.wait_until_whole(cluster)
    paths = {path.name: path for worker in cluster.workers for path in disks.copies_on(worker)}
    return groups_in(paths.values(), column)


def groups_in(paths, column: str) -> list[tuple[int, int, int]]:
    found = []
    for footer in map(pyarrow.parquet.read_metadata, paths):
        for group in map(footer.row_group, range(footer.num_row_groups)):
            bounds = group.column(footer.schema.names.index(column)).statistics
            found.append((bounds.min, bounds.max, group.num_rows))
    return found


def assert_few_row_groups_hold_each_key(cluster) -> None:
    groups = row_groups(cluster, "shipment_id")
    assert sum(rows for _, _, rows in groups) == SHIPMENTS
    keys = range(1, SHIPMENTS, 4999)
    depths = [sum(least <= key <= most for least, most, _ in groups) for key in keys]
    # One ordinary row group, or two near an edge, and one of strays.
    assert max(depths) <= 4
    assert sum(depths) / len(depths) < 2.2


def sorts(client) -> int:
    sql = "SELECT * FROM system.queries WHERE sql LIKE '-- sort %' AND state = 'finished'"
    return len(client.records(sql))


@pytest.mark.parametrize("disorder", [0.01, 0.1, 1])
def test_the_generator_moves_that_share_of_its_rows(client, disorder):
    sql = f"SELECT claim_id FROM freight('claims', 0.4, 7, {disorder})"
    ids = [number for (number,) in client.run(sql).rows]
    assert sorted(ids) == list(range(1, 8001))
    assert sum(number != place for place, number in enumerate(ids, 1)) == 8000 * disorder


@pytest.mark.parametrize("disorder", ["1.5", "-0.1", "'much'", "'NaN'", "NULL", "0.1, 2"])
def test_the_generator_refuses_any_other_disorder(client, disorder):
    with pytest.raises(psycopg.errors.InvalidParameterValue):
        client.execute(f"SELECT * FROM freight('claims', 1, 1, {disorder})")


@pytest.mark.parametrize("disorder", [0, 0.01, 0.1])
def test_bounds_stay_tight_and_no_row_is_lost(cluster, client, disorder):
    before = sorts(client)
    client.execute(f"CREATE TABLE t AS SELECT * FROM {shipments(disorder)}")
    assert sorts(client) - before == (disorder > 0)
    assert_few_row_groups_hold_each_key(cluster)
    for condition in ["true", "shipment_id BETWEEN 700000 AND 700999", "shipment_id < 500"]:
        stored, made = (
            client.run(f"SELECT {TOTALS} FROM {table} WHERE {condition}").rows
            for table in ("t", shipments(0))
        )
        assert stored == made


def test_a_table_that_is_written_again_keeps_its_order(cluster, client):
    client.execute(f"CREATE TABLE t AS SELECT * FROM {shipments(0.01)}")
    client.execute("CREATE OR REPLACE TABLE t AS SELECT shipment_id, price FROM t")
    assert_few_row_groups_hold_each_key(cluster)


def test_strays_can_be_deleted_and_vacuumed(cluster, client):
    client.execute(f"CREATE TABLE t AS SELECT * FROM {shipments(0.1)}")
    client.execute("DELETE FROM t WHERE shipment_id % 50 = 0")
    client.execute("VACUUM t")
    made = client.run(f"SELECT {TOTALS} FROM {shipments(0)} WHERE shipment_id % 50 > 0").rows
    assert client.run(f"SELECT {TOTALS} FROM t").rows == made
    assert max(most - least for least, most, _ in row_groups(cluster, "shipment_id")) < 300_000


def share_of_keys_beside_their_strays(cluster) -> float:
    """By chance it would be an eighth."""
    keys, together = range(500, SHIPMENTS, 1000), set()
    for worker in cluster.workers:
        groups = groups_in(disks.copies_on(worker), "shipment_id")
        # Unsorted strays span all keys, and stay on the disks until their write has ended.
        narrow = [(least, most) for least, most, _ in groups if most - least < SHIPMENTS / 4]
        together |= {key for key in keys if sum(a <= key <= b for a, b in set(narrow)) > 1}
    return len(together) / len(keys)


def test_a_write_puts_strays_on_a_disk_that_has_the_other_rows_of_their_keys(tmp_path):
    with Cluster(tmp_path, workers=8, slots=1) as cluster, cluster.connect() as db:
        db.execute(f"CREATE TABLE t WITH (copies = 1) AS SELECT * FROM {shipments(0)} LIMIT 0")
        # Rebalancing moves no file before its commit.
        db.execute(f"BEGIN; INSERT INTO t SELECT * FROM {shipments(0.05)}")
        assert share_of_keys_beside_their_strays(cluster) > 0.9


@known_issue(
    "rebalancing moves files away from their strays",
    fails_with=r"assert 0\.\d+ > 0\.5",
    strict=False,
)
def test_strays_lie_on_a_disk_that_has_the_other_rows_of_their_keys(tmp_path):
    with Cluster(tmp_path, workers=8, slots=1) as cluster, cluster.connect() as db:
        db.execute(f"CREATE TABLE t WITH (copies = 1) AS SELECT * FROM {shipments(0.05)}")
        disks.wait_until_whole(cluster)
        assert share_of_keys_beside_their_strays(cluster) > 0.5


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_write_is_whole_if_a_worker_fails_while_its_strays_are_sorted(tmp_path, fault):
    with Cluster(tmp_path) as cluster, cluster.connect() as db, cluster.connect() as watcher:
        with ThreadPoolExecutor() as pool:
            writing = pool.submit(db.execute, f"CREATE TABLE t AS SELECT * FROM {shipments(0.2)}")
            sorting = "SELECT 1 FROM system.queries WHERE sql LIKE '-- sort %'"
            while not watcher.execute(sorting).fetchall():
                assert not writing.done() or watcher.execute(sorting).fetchall()
            getattr(cluster.workers[0], fault)()
            writing.result()
        stored, made = (
            db.execute(f"SELECT {TOTALS} FROM {table}").fetchall() for table in ("t", shipments(0))
        )
        assert stored == made
        if fault == "pause":
            cluster.workers[0].resume()


def test_a_transaction_reads_its_own_strays_and_checks_their_keys(cluster, client):
    client.execute('CREATE TABLE t ("Odd.Name" BIGINT PRIMARY KEY, tags TEXT[], wait INTERVAL)')
    rows = f"SELECT shipment_id, [service], priority * INTERVAL '1 day' FROM {shipments(0.01)}"
    client.execute(f"BEGIN; INSERT INTO t {rows}")
    assert client.records(f"SELECT * FROM t EXCEPT ALL {rows}") == []
    assert client.records("SELECT count(*) AS n FROM t")[0].n == SHIPMENTS
    client.execute("ROLLBACK")
    with pytest.raises(psycopg.errors.UniqueViolation):
        client.execute(
            "INSERT INTO t SELECT CASE value WHEN 1000 THEN 900000 ELSE value END "
            "FROM generate_series(1, 1000000)"
        )
    assert row_groups(cluster, "Odd.Name") == []


def test_a_scrambled_table_is_not_sorted(client):
    before = sorts(client)
    client.execute(f"CREATE TABLE t AS SELECT shipment_id, price FROM {shipments(1)}")
    assert sorts(client) == before


def test_gaps_in_bounds_hide_no_row(client):
    key = "CASE WHEN value % 3 > 0 THEN -5 WHEN value % 30 = 0 THEN NULL ELSE value END"
    rows = f"(SELECT value AS id, {key} AS k FROM generate_series(1, 3000000))"
    client.execute(f"CREATE TABLE t AS {rows}")
    edges = [f"k BETWEEN {n - 9} AND {n + 9}" for n in range(0, 3_000_001, 262_144)]
    for condition in ["k = -5", "k = -4", "k IS NULL", "k > 2999000", *edges]:
        stored, made = (
            client.run(f"SELECT count(*), sum(id) FROM {table} WHERE {condition}").rows
            for table in ("t", rows)
        )
        assert stored == made, condition


def test_matching_ranges_of_two_tables_lie_on_the_same_disks(tmp_path):
    rows = 4_000_000
    with Cluster(tmp_path, workers=8, slots=1) as cluster, cluster.connect() as db:
        for name, each in [("a", 1), ("b", 3)]:
            series = f"generate_series({each}, {each * rows})"
            db.execute(f"CREATE TABLE {name} AS SELECT value / {each} AS {name} FROM {series}")
        disks.wait_until_whole(cluster)
        held = collections.defaultdict(set)
        keys = range(500, rows, 1000)
        for worker in cluster.workers:
            for footer in map(pyarrow.parquet.read_metadata, disks.copies_on(worker)):
                for group in map(footer.row_group, range(footer.num_row_groups)):
                    bounds = group.column(0).statistics
                    for key in (key for key in keys if bounds.min <= key <= bounds.max):
                        held[footer.schema.names[0], key].add(worker.name)
    # By chance a twenty-fourth would. An idle worker takes over the last slices of a slow one.
    assert sum(held["a", key] == held["b", key] for key in keys) > len(keys) / 4
