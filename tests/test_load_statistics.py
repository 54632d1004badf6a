"""A load gathers its statistics as it writes, so `ANALYZE` need not read the table again."""

import contextlib
import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import disks
from harness.client import Client
from harness.cluster import Cluster, wait_until

ROWS = 1_200_000
COLUMNS = "shipment_id, service, price, booked_on, campaign_id, tracking_number, [priority] AS list"
LOAD = f"SELECT {COLUMNS} FROM freight('shipments', {ROWS / 1e6}, 7, 0.05)"
TOTALS = "SELECT count(*), sum(shipment_id), sum(price * (shipment_id % 97)) FROM"
ESTIMATED = [
    "SELECT service FROM t GROUP BY 1",
    "SELECT booked_on FROM t GROUP BY 1",
    "SELECT tracking_number FROM t GROUP BY 1",
    "SELECT price FROM t WHERE campaign_id IS NULL",
    "SELECT price FROM t WHERE shipment_id % 2 = 0 AND price > 20",
]


@pytest.fixture
def client(own_cluster):
    with contextlib.closing(Client(own_cluster)) as client:
        yield client


def analyze_reads(client: Client) -> bool:
    """Whether an `ANALYZE` runs any query."""
    earlier = "SELECT query_id FROM system.queries WHERE sql = 'ANALYZE t'"
    before = len(client.records(earlier))
    client.execute("ANALYZE t")
    return len(client.records(earlier)) > before


def statistics(client: Client) -> list[float]:
    (table,) = client.records("SELECT row_count, size_bytes FROM system.tables WHERE name = 't'")
    plans = [str(client.run(f"EXPLAIN {sql}").rows) for sql in ESTIMATED]
    estimates = [re.search(r"estimated rows=(\d+)", plan)[1] for plan in plans]
    return [table.row_count, table.size_bytes, *map(int, estimates)]


def test_a_loaded_table_is_analyzed_without_a_read_until_it_changes(client):
    client.execute(f"CREATE TABLE t AS {LOAD}")
    assert not analyze_reads(client)
    gathered = statistics(client)
    client.execute("ALTER TABLE t SET (row_count = 5)")
    assert not analyze_reads(client)
    assert statistics(client)[:2] == gathered[:2] and gathered[0] == ROWS

    client.execute("DELETE FROM t WHERE shipment_id = 7")
    assert analyze_reads(client)
    assert statistics(client) == pytest.approx(gathered, rel=0.15)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_load_counts_each_row_once_if_a_worker_fails(tmp_path, fault):
    """The seed has the strays sorted in two levels."""
    with Cluster(tmp_path) as cluster, contextlib.closing(Client(cluster)) as client:
        client.execute(f"CREATE TABLE t AS {LOAD} LIMIT 0; SET pivotwell.pivot_chaos = 3")
        with ThreadPoolExecutor() as pool:
            writing = pool.submit(client.execute, f"INSERT INTO t {LOAD}")
            wait_until(lambda: disks.copy_counts(cluster.workers), "the first file")
            getattr(cluster.workers[0], fault)()
            writing.result()
        client.execute("ALTER TABLE t SET (row_count = 5); ANALYZE t")
        assert statistics(client)[0] == ROWS
        assert client.run(f"{TOTALS} t").rows == client.run(f"{TOTALS} ({LOAD})").rows
        if fault == "pause":
            cluster.workers[0].resume()
