"""Measures how fast a client can load rows.

    scripts/python -m benchmarks.loading --rows 5000000

It loads the freight data's `scans` by `COPY FROM STDIN` in each format and by Flight SQL's
ingestion, and checks each copy. Then it times pandas' `to_sql` beside a PostgreSQL
that does not sync.
"""

import argparse
import functools
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import pandas
import psycopg
import sqlalchemy
from adbc_driver_flightsql import dbapi

from harness.cluster import Cluster
from harness.postgres import Postgres

REPEATS = 3
FRAME_ROWS = [2_000, 50_000]


def seconds_of(work: Callable[[], object]) -> float:
    start = time.perf_counter()
    work()
    return time.perf_counter() - start


def send(connection: psycopg.Connection, name: str, data: bytes) -> None:
    with connection.cursor().copy(f"COPY loaded FROM STDIN (FORMAT {name})") as copy:
        copy.write(data)


def report(
    connection: psycopg.Connection, name: str, rows: int, load: Callable[[], object]
) -> None:
    rates = []
    for _ in range(REPEATS):
        connection.execute("CREATE OR REPLACE TABLE loaded AS SELECT * FROM scans LIMIT 0")
        rates.append(f"{rows / seconds_of(load) / 1e6:.2f}")
    missing = "SELECT * FROM scans EXCEPT ALL SELECT * FROM loaded"
    counts = f"SELECT count(*), (SELECT count(*) FROM ({missing}) m) FROM loaded"
    assert connection.execute(counts).fetchone() == (rows, 0)
    print(f"{name}: {', '.join(rates)} million rows a second", flush=True)


def measure_loads(cluster: Cluster, rows: int) -> pandas.DataFrame:
    """Returns the first rows."""
    url = f"grpc://{cluster.addresses['flight']}"
    with cluster.connect() as connection, dbapi.connect(url, autocommit=True) as flight:
        connection.execute(
            f"CREATE TABLE scans AS SELECT * FROM freight('scans', 10, 1) LIMIT {rows}"
        )
        for name in ("text", "csv", "binary"):
            with connection.cursor().copy(f"COPY scans TO STDOUT (FORMAT {name})") as copy:
                data = b"".join(copy)
            label = f"{name} ({len(data) // rows} bytes a row)"
            report(connection, label, rows, functools.partial(send, connection, name, data))
        with flight.cursor() as cursor:
            cursor.execute("SELECT * FROM scans")
            table = cursor.fetch_arrow_table()
            report(
                connection,
                "Flight SQL",
                rows,
                lambda: cursor.adbc_ingest("loaded", table, "append"),
            )
        return table.slice(0, max(FRAME_ROWS)).to_pandas()


def measure_frames(urls: dict[str, str], frame: pandas.DataFrame) -> None:
    for rows in FRAME_ROWS:
        for name, url in urls.items():
            engine = sqlalchemy.create_engine("postgresql+psycopg:" + url.partition(":")[2])
            write = frame.head(rows).to_sql
            times = [
                seconds_of(functools.partial(write, f"f{rows}_{it}", engine))
                for it in range(REPEATS)
            ]
            print(f"to_sql of {rows} rows, {name}: {', '.join(f'{it:.3f}' for it in times)} s")
            engine.dispose()


def main() -> None:
    parser = argparse.ArgumentParser(description="Measures how fast a client can load rows.")
    parser.add_argument("--rows", type=int, default=5_000_000)
    rows = parser.parse_args().rows
    postgres = Postgres()
    try:
        with (
            tempfile.TemporaryDirectory(prefix="pivotwell-loading-") as scratch,
            Cluster(Path(scratch), workers=3, slots=3, memory="4GiB") as cluster,
        ):
            frame = measure_loads(cluster, rows)
            measure_frames({"Pivotwell": cluster.url, "PostgreSQL": postgres.url}, frame)
    finally:
        postgres.close()


if __name__ == "__main__":
    main()
