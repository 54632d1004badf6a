"""Joins in place: each slice reads only the parts of the other table that can hold its keys."""

from collections.abc import Iterator

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import datasets, paths
from harness.client import Client, Result
from harness.cluster import Cluster
from harness.database import Database
from harness.statistics import LIES
from tests.conftest import TABLES
from tests.test_midflight import PADDING, assert_same_rows, read_with_a_break, renew_workers

FORCED = {"join_strategy": "in_place", "join_order": "written", "adaptive": "off"}
SIGHTED = "sightings s {} parcels p ON p.id = s.parcel"
TOTALS = "SELECT count(*), sum(s.id), sum(p.id), sum(p.size) FROM "
CHAIN = f"""
    SELECT p.size, count(*), sum(s.kind), sum(b.amount)
    FROM {SIGHTED.format("JOIN")} JOIN bills b ON b.parcel = p.id GROUP BY p.size
"""
#: Their probe side is decided where it lies, so they move nothing but their totals.
PROBING = {
    "inner": TOTALS + SIGHTED.format("JOIN"),
    "left": TOTALS + SIGHTED.format("LEFT JOIN") + " AND p.size <> s.kind",
    "filtered": TOTALS + SIGHTED.format("JOIN") + " WHERE p.size = 2 AND s.id % 97 = 0",
    "two keys": TOTALS + SIGHTED.format("JOIN") + " AND p.size = s.kind",
    "computed": TOTALS + "sightings s JOIN (SELECT id, size * 2 AS size FROM parcels) p"
    " ON p.id = s.parcel",
    "text": "SELECT count(*), sum(amount), max(day) FROM bills JOIN parcels USING (label)",
    "semi": "SELECT count(*), sum(id) FROM parcels WHERE id IN (SELECT parcel FROM bills)",
    "anti": "SELECT count(*), sum(id) FROM sightings s"
    " WHERE NOT EXISTS (SELECT 1 FROM parcels p WHERE p.id = s.parcel)",
    "mark": "SELECT count(*) FROM bills b"
    " WHERE amount = 1 OR EXISTS (SELECT 1 FROM parcels p WHERE p.id = b.parcel)",
    "a chain on one key": CHAIN,
    "a chain on two keys": "SELECT count(*), sum(method), sum(size) FROM receipts r"
    " JOIN bills b ON b.id = r.bill JOIN parcels p ON p.id = b.parcel",
}
OTHERS = {
    "right": TOTALS + SIGHTED.format("RIGHT JOIN"),
    "full": TOTALS + SIGHTED.format("FULL JOIN") + " AND p.size <> s.kind",
    "not in": "SELECT count(*), sum(id) FROM bills WHERE parcel NOT IN (SELECT id FROM parcels)",
    "not in a NULL": "SELECT count(*) FROM parcels WHERE id NOT IN (SELECT parcel FROM bills)",
    "filtered from above": TOTALS + SIGHTED.format("JOIN") + " JOIN depots d ON d.id = p.depot"
    " WHERE d.region = 3",
}


def data() -> datasets.DataSet:
    return datasets.from_script(TABLES / "in_place.sql")


def bytes_moved(result: Result) -> int:
    return result.record.bytes_shuffled + result.record.bytes_broadcast


@pytest.mark.parametrize("sql", PROBING.values(), ids=PROBING)
def test_a_join_in_place_moves_no_rows(load, sql):
    assert bytes_moved(load(data()).check(sql, **FORCED)) < 100_000


@pytest.mark.parametrize("sql", OTHERS.values(), ids=OTHERS)
def test_preserved_build_sides_and_nulls_from_everywhere(load, sql):
    load(data()).check(sql, **FORCED)


@pytest.mark.parametrize(
    ("seed", "sql"), list(enumerate((PROBING | OTHERS).values(), start=1)), ids=PROBING | OTHERS
)
def test_pivots_at_random_moments_change_no_answer(load, seed, sql):
    load(data()).check(sql, join_strategy="in_place", pivot_chaos=seed)


@pytest.mark.parametrize("lie", [None, *LIES.values()], ids=["truth", *LIES])
def test_tables_in_order_are_joined_in_place_whatever_the_catalog_says(load, lie):
    assert bytes_moved(load(data(), lie).check(CHAIN, file_statistics="off")) < 100_000


def test_a_plan_for_small_tables_turns_to_joining_in_place(load):
    result = load(data(), LIES["too_small"]).check(PROBING["inner"])
    (pivot,) = result.pivots("shuffle_to_in_place")
    assert (pivot.from_strategy, pivot.to_strategy) == ("shuffle", "in_place")


def test_a_scrambled_table_is_not_joined_in_place_and_pivots_if_it_is_forced(load):
    database = load(data())
    sql = TOTALS + "complaints s JOIN parcels p ON p.id = s.parcel"
    assert "in_place" not in str(database.client.run(f"EXPLAIN ANALYZE {sql}").rows)
    (pivot,) = database.check(sql, join_strategy="in_place").pivots("in_place_to_shuffle")
    assert (pivot.from_strategy, pivot.to_strategy) == ("in_place", "shuffle")
    assert pivot.observed_rows > 4 * pivot.estimated_rows


@pytest.mark.parametrize("adaptive", ["on", "off"])
def test_a_slice_whose_keys_lie_in_too_many_files_is_shuffled(small, tmp_path, adaptive):
    """Long names make a thousand files too many for one task."""
    folder = tmp_path.joinpath(*["x" * 250] * 4)
    folder.mkdir(parents=True)
    for key in range(1000):
        pq.write_table(pa.table({"k": [key]}), folder / f"{key:04}.parquet")
    small.client.execute(f"CREATE EXTERNAL TABLE crumbs STORED AS PARQUET LOCATION '{folder}/'")
    sql = "SELECT count(*), sum(k) FROM generate_series(1, 2000) s(i) LEFT JOIN crumbs ON k = i"
    result = small.client.run(sql, **FORCED | {"adaptive": adaptive, "divergence_threshold": 1e9})
    small.client.execute("DROP TABLE crumbs")
    assert result.rows == [(2000, 499_500)]
    assert bytes_moved(result) >= 8000
    reasons = [pivot.reason for pivot in result.pivots("in_place_to_shuffle")]
    assert ["more files" in reason for reason in reasons] == [True] * (adaptive == "on")


@pytest.fixture(scope="module")
def tight(tmp_path_factory) -> Iterator[Database]:
    """Workers with little memory, which the tests may damage."""
    with (
        Cluster(tmp_path_factory.mktemp("cluster"), [paths.DATA], memory="256MiB") as cluster,
        Database(cluster, data()) as database,
    ):
        yield database


def test_a_chain_in_place_keeps_a_small_memory_budget(tight):
    assert bytes_moved(tight.check(CHAIN, **FORCED)) < 100_000
    assert all(worker.peak_memory_bytes <= 256 * 2**20 for worker in tight.cluster.workers)


@pytest.mark.parametrize("fault", [None, "kill", "pause"])
def test_a_table_whose_order_ends_streams_in_place_and_then_pivots(tight, fault):
    def strike() -> None:
        if fault:
            getattr(tight.cluster.workers[1], fault)()

    rows = "FROM returns r JOIN parcels p ON p.id = r.parcel WHERE (r.id + p.size) % 20 = 0"
    try:
        result = read_with_a_break(
            tight, f"SELECT r.id, p.depot, {PADDING} {rows}", strike, join_strategy="in_place"
        )
    finally:
        renew_workers(tight)
    assert_same_rows(tight, result, f"SELECT r.id, p.depot {rows}")
    (pivot,) = result.pivots("in_place_to_shuffle")
    assert len(result.rows) / 3 < pivot.rows_streamed < len(result.rows)
    assert pivot.slices_kept and pivot.slices_remaining
    assert pivot.observed_rows > 4 * pivot.estimated_rows


def test_stored_tables_with_strays_deletes_and_updates(own_cluster):
    client = Client(own_cluster)
    for table in ("scans", "shipments"):
        client.execute(f"CREATE TABLE {table} AS SELECT * FROM freight('{table}', 0.5, 1, 0.05)")
    sql = """
        SELECT s.service, count(*), sum(c.scan_id), sum(s.price)
        FROM scans c LEFT JOIN shipments s USING (shipment_id) GROUP BY 1 ORDER BY 1
    """
    answers = []
    for change in (
        "ANALYZE",
        "DELETE FROM shipments WHERE shipment_id % 7 = 0",
        "UPDATE shipments SET shipment_id = shipment_id + 3 WHERE shipment_id % 1000 = 1",
        "BEGIN; DELETE FROM shipments WHERE shipment_id < 5000",
        "INSERT INTO shipments SELECT * FROM shipments WHERE shipment_id % 999 = 0",
    ):
        client.execute(change)
        answers.append(client.run(sql, **FORCED | {"join_strategy": "shuffle"}).rows)
        assert "in_place" in str(client.run(f"EXPLAIN {sql}", **FORCED).rows)
        assert client.run(sql, **FORCED).rows == answers[-1] not in answers[:-1]
