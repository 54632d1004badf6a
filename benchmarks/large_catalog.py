"""A coordinator whose catalog lists millions of files: its start, its memory, a lookup, an insert.

The coordinator, its catalog and the workers are real. The listed files are not: they lie on 240
disks that never join, so the lookup is for the one row of a real file among them. Build the filler
first, with `cargo build --release -p pivotwell-catalog --example fill_catalog`.
"""

import argparse
import itertools
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

from benchmarks import local
from harness import paths
from harness.cluster import Cluster

_TYPES = ["BIGINT", "INT", "TIMESTAMP", "TEXT", "INT", "DATE", "NUMERIC(10, 2)", "TEXT", "INT"]
_DISKS = 240
_MIB_A_FILE = 22
_SECONDS_OF_WRITING = 5


def timed(connection: psycopg.Connection, statements: Iterable[str]) -> str:
    times = []
    for sql in statements:
        started = time.perf_counter()
        assert connection.execute(sql.encode()).rowcount == 1
        times.append(1000 * (time.perf_counter() - started))
    return f"median {statistics.median(times):.1f} ms, worst {max(times):.0f} ms"


def commits_a_second(cluster: Cluster, table: str, writers: int) -> float:
    ids, started = itertools.count(-(10**6), -1), time.monotonic()

    def write(_: int) -> int:
        with cluster.connect() as connection:
            commits = 0
            while time.monotonic() < started + _SECONDS_OF_WRITING:
                connection.execute(f"INSERT INTO {table} (id) VALUES ({next(ids)})".encode())
                commits += 1
            return commits

    with ThreadPoolExecutor(writers) as pool:
        commits, seconds = sum(pool.map(write, range(writers))), time.monotonic() - started
    with cluster.connect() as connection:
        found = connection.execute(f"SELECT count(*) FROM {table} WHERE id <= -1000000".encode())
        assert found.fetchone() == (commits,)
    return commits / seconds


def back_up(cluster: Cluster) -> None:
    started, backup = time.monotonic(), cluster.folder / "backup.db"
    command = [str(paths.PROGRAM), "backup", "--catalog", cluster.catalog, "--to", str(backup)]
    subprocess.run(command, check=True)
    print(f"backup: {time.monotonic() - started:.1f} s for {backup.stat().st_size >> 20} MiB")


def measure(cluster: Cluster, options: argparse.Namespace) -> None:
    with cluster.connect() as connection:
        others = "".join(f", c{at} {it}" for at, it in enumerate(_TYPES[: options.columns - 1]))
        connection.execute(f"CREATE TABLE t (id BIGINT{others})".encode())
        connection.execute("CREATE TABLE keyed (id BIGINT PRIMARY KEY)")
        connection.execute("INSERT INTO t (id) VALUES (-1)")
    cluster.stop()
    sizes = [options.files, _MIB_A_FILE, options.files * 10**6, _DISKS]
    subprocess.run([options.filler, cluster.catalog, "t", *map(str, sizes)], check=True)

    lookup, started = "SELECT * FROM t WHERE id = -1", time.monotonic()
    cluster.start()
    with cluster.connect() as connection:
        timed(connection, [lookup])
        print(f"first answer after {time.monotonic() - started:.1f} s")
        timed(connection, ["INSERT INTO t (id) VALUES (-2)"])
        print(f"first commit, which fills the replicas, after {time.monotonic() - started:.1f} s")
        print("lookup:", timed(connection, [lookup] * 300))
        inserts = (f"INSERT INTO t (id) VALUES ({-n})" for n in range(3, 303))
        print("insert:", timed(connection, inserts))
    for table in "t", "keyed":
        rate = commits_a_second(cluster, table, options.writers)
        print(f"{options.writers} writers of {table}: {rate:.0f} commits a second")
    if options.backup:
        back_up(cluster)
    before = cluster.coordinator.processor_seconds
    time.sleep(5)
    print(f"at rest: {(cluster.coordinator.processor_seconds - before) / 5:.1%} of a core")
    print(f"peak memory: {cluster.coordinator.peak_memory_bytes >> 20} MiB")


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.large_catalog", description=__doc__)
    parser.add_argument("--files", type=int, default=1_000_000)
    parser.add_argument("--columns", type=int, default=10, choices=range(1, 11))
    parser.add_argument("--backup", action="store_true", help="also time a backup")
    parser.add_argument("--catalog", choices=["sqlite", "postgres"], default="sqlite")
    parser.add_argument("--writers", type=int, default=64)
    parser.add_argument("--filler", default=Path(paths.PROGRAM).parent / "examples/fill_catalog")
    local.add_size_options(parser, workers=8, slots=1)
    options = parser.parse_args()
    size = (options.workers, options.slots, options.memory)
    with (
        tempfile.TemporaryDirectory(prefix="pivotwell-bench-") as scratch,
        Cluster(Path(scratch), [], *size, catalog=options.catalog) as cluster,
    ):
        print(f"{options.files:,} files, on {options.catalog}")
        measure(cluster, options)


if __name__ == "__main__":
    main()
