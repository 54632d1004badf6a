"""What a query reads of the stored files of other workers."""

import contextlib
from collections.abc import Iterator

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.client import Client
from harness.cluster import Cluster, wait_until

FILES, ROWS_A_FILE, STUCK_PARCEL = 16, 1 << 22, 123_456
JOIN = "SELECT count(*), max(size) FROM sightings JOIN parcels ON id = parcel"
FORCED = {"join_strategy": "in_place", "join_order": "written", "adaptive": "off"}
#: The footer, and a dictionary and a page of each column, of which some are neighbours.
RANGES_OF_A_KEY = 4


@pytest.fixture(scope="module")
def client(tmp_path_factory) -> Iterator[Client]:
    """Every sighting is of one parcel. They are external, so only `parcels` is read from peers."""
    folder, lake = tmp_path_factory.mktemp("cluster"), tmp_path_factory.mktemp("lake")
    sightings = pa.table({"parcel": pa.repeat(STUCK_PARCEL, ROWS_A_FILE)})
    for number in range(FILES):
        pq.write_table(sightings, lake / f"{number}.parquet", row_group_size=1 << 17)
    with (
        Cluster(folder, allow=[lake], workers=8, slots=1, memory="256MiB") as cluster,
        contextlib.closing(Client(cluster)) as client,
    ):
        client.execute(f"CREATE EXTERNAL TABLE sightings STORED AS PARQUET LOCATION '{lake}/'")
        client.execute(
            "CREATE TABLE parcels WITH (copies = 1) AS"
            " SELECT i::int8 AS id, i % 10 AS size FROM generate_series(1, 200000) s(i)"
        )
        yield client


def workers_of_the_join(client: Client) -> list:
    result = client.run(JOIN, **FORCED)
    assert result.rows == [(FILES * ROWS_A_FILE, STUCK_PARCEL % 10)]
    query = result.record.query_id
    return client.records(f"SELECT * FROM system.query_workers WHERE query_id = {query}")


def test_a_worker_fetches_the_pages_of_a_hot_key_once_for_all_of_its_chunks(client):
    readers = [it for it in workers_of_the_join(client) if it.file_bytes_received]
    assert readers
    for reader in readers:
        # A read that another worker is slow to pass on is made again, from the holder.
        assert 0 < reader.file_reads_made <= 2 * RANGES_OF_A_KEY
        assert reader.file_peers in (1, 2) and reader.file_wait_seconds > 0


def test_workers_without_a_copy_pass_the_pages_of_a_hot_key_on(client):
    """A worker's last counts may be reported after the query has ended, and are then left out."""

    def servers() -> int:
        return sum(it.file_bytes_sent > 0 for it in workers_of_the_join(client))

    wait_until(lambda: servers() >= 3, "the one holder and two others to send pages")


def test_a_later_query_asks_the_holder_only_whether_it_still_has_the_file(client):
    """One byte shows that. A worker with no earlier task reads its pages, so the join repeats."""

    def reads_only_single_bytes() -> bool:
        readers = [it for it in workers_of_the_join(client) if it.file_reads_made]
        return bool(readers) and all(it.file_bytes_received <= it.file_reads_made for it in readers)

    wait_until(reads_only_single_bytes, "every reader to have the pages")
