"""How long a query of 100,000 small files waits before its first task, in a folder and in a bucket.

The wait is the time of `EXPLAIN`, which lists and plans as a query does. The coordinator has just
been restarted, so it knows no footer. The bucket is `harness.folder_store`.
"""

import argparse
import contextlib
import os
import tempfile
import time
from pathlib import Path

import duckdb

from benchmarks import local
from harness import s3
from harness.client import Client
from harness.cluster import Cluster
from harness.folder_store import FolderStore

_ROWS_A_FILE = 100
_FILES_A_DAY = 100
#: A file system allows only so many links to one file.
_LINKS_A_FILE = 50_000


def make(folder: Path, files: int) -> None:
    """Two tables of the same files: `flat`, and `daily` with a folder for each day."""
    for number in range(files):
        original = folder / f"{number * 2 // _LINKS_A_FILE}.original"
        if not original.exists():
            duckdb.sql(f"COPY (FROM range({_ROWS_A_FILE}) t(n)) TO '{original}' (FORMAT parquet)")
        for parent in (folder / "flat", folder / f"daily/day={number // _FILES_A_DAY}"):
            parent.mkdir(parents=True, exist_ok=True)
            os.link(original, parent / f"part-{number:06}.parquet")


def seconds(client: Client, sql: str) -> float:
    started = time.perf_counter()
    client.execute(sql)
    return time.perf_counter() - started


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.many_files", description=__doc__)
    parser.add_argument("--files", type=int, default=100_000)
    parser.add_argument("--delay-ms", type=int, default=30)
    local.add_size_options(parser, workers=4, slots=3)
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        scratch = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="pivotwell-bench-")))
        (data := scratch / "data").mkdir()
        make(data, options.files)
        store = stack.enter_context(FolderStore(data))
        store.delay_seconds.value = options.delay_ms / 1000
        size = (options.workers, options.slots, options.memory)
        places, environment = [data, store.location], s3.environment(store.url)
        cluster = Cluster(scratch / "cluster", places, *size, environment=environment)
        print(f"{options.files:,} files, {options.delay_ms} ms a request")
        for place, (layout, condition) in (
            (place, case)
            for place in places
            for case in [("flat", "true"), ("daily", "true"), ("daily", "day = 7")]
        ):
            define = "CREATE OR REPLACE EXTERNAL TABLE t STORED AS PARQUET"
            with cluster, contextlib.closing(Client(cluster)) as client:
                created = seconds(client, f"{define} LOCATION '{place}/{layout}'")
            with cluster, contextlib.closing(Client(cluster)) as client:
                sql, store.requests.value = f"SELECT count(*), max(n) FROM t WHERE {condition}", 0
                waited, requests = seconds(client, f"EXPLAIN {sql}"), store.requests.value
                result = client.run(sql)
            files = options.files if condition == "true" else _FILES_A_DAY
            assert result.rows == [(files * _ROWS_A_FILE, _ROWS_A_FILE - 1)]
            print(
                f"{'folder' if place == data else 'bucket'}, {layout} WHERE {condition}: "
                f"created in {created:.2f} s, planned in {waited:.2f} s ({requests} requests), "
                f"answered in {result.seconds:.2f} s"
            )


if __name__ == "__main__":
    main()
