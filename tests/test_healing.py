"""Queries show where the catalog is wrong, and if asked to, the cluster puts it right."""

import contextlib
import time

import duckdb

from harness.client import Client
from harness.cluster import Cluster, wait_until


def write(folder, file: str, rows: int) -> None:
    folder.mkdir(exist_ok=True)
    duckdb.sql(f"COPY (SELECT range AS n FROM range({rows})) TO '{folder}/{file}.parquet'")


def grown_table(client: Client, folder) -> None:
    """It has 100 rows when it is created, and then 100,000."""
    write(folder, "first", 100)
    client.execute(f"CREATE EXTERNAL TABLE {folder.name} STORED AS PARQUET LOCATION '{folder}'")
    write(folder, "later", 99_900)


def health(client: Client, table: str):
    return client.records(f"SELECT * FROM system.table_statistics WHERE name = '{table}'")[0]


def test_counts_are_shown_and_only_a_table_that_asks_is_analyzed(own_cluster, tmp_path):
    with contextlib.closing(Client(own_cluster)) as client:
        for table in ("left_alone", "healed"):
            grown_table(client, tmp_path / table)
        assert health(client, "healed")[:4] == ("healed", 100, None, None)
        result = client.run("SELECT count(*) FROM left_alone WHERE n < 5", file_statistics="off")
        found = health(client, "left_alone")
        assert found[:4] == ("left_alone", 100, 100_000, 1000.0)
        assert (found.query_id, found.auto_analyze) == (result.record.query_id, False)

        client.execute("ALTER TABLE healed SET (auto_analyze = true)")
        client.execute("SELECT max(n) FROM healed")
        wait_until(lambda: health(client, "healed").analyzed_at, "an automatic ANALYZE")
        assert health(client, "healed")[:4] == ("healed", 100_000, 100_000, 1.0)
        assert health(client, "left_alone") == found
        history = "SELECT DISTINCT sql FROM system.queries WHERE application_name = 'auto_analyze'"
        assert client.records(history) == [('ANALYZE "public"."healed"',)]


def test_a_cluster_may_heal_every_table_that_does_not_decline(tmp_path):
    cluster = Cluster(tmp_path / "c", [tmp_path], 1, environment={"PIVOTWELL_AUTO_ANALYZE": "true"})
    with cluster, contextlib.closing(Client(cluster)) as client:
        for table in ("declines", "healed"):
            grown_table(client, tmp_path / table)
        client.execute("ALTER TABLE declines SET (auto_analyze = 'off')")
        client.execute("SELECT count(*) FROM declines JOIN healed USING (n)")
        wait_until(lambda: health(client, "healed").catalog_rows == 100_000, "an automatic ANALYZE")
        time.sleep(0.5)
        assert health(client, "declines").error_factor == 1000
