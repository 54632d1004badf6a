"""What it costs to alter a large table beside a feed, and to back a cluster up and restore it.

Backups are compared with plain copies of the same files, made as many at a time as there are cores
in the cluster, and synced.
"""

import argparse
import os
import shutil
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks import local
from benchmarks.changes import timed, value
from harness import disks
from harness.cluster import Cluster

_ALTERATIONS = {
    "adding a column": "ADD c{} INT DEFAULT 7",
    "renaming one": "RENAME c{0} TO d{0}",
    "widening one": "ALTER d{} TYPE BIGINT",
    "dropping one": "DROP d{}",
}
_REPEATS = 20
_DIGEST = "SELECT sum(a % 1000 + b % 1000) FROM t"


def started(folder: Path, workers: int, options: argparse.Namespace) -> Cluster:
    return Cluster(folder, [folder.parent], workers, options.slots, options.memory)


def altering(scratch: Path, options: argparse.Namespace) -> None:
    def feed() -> int:
        with cluster.connect() as connection:
            inserts = 0
            while not stop.wait(0.01):
                connection.execute("INSERT INTO t (id, weight) VALUES (-1, 0)")
                inserts += 1
            return inserts

    series = f"generate_series(1::int8, {options.rows}) n"
    with started(scratch / "cluster", options.workers, options) as cluster:
        timed(cluster, "load", [f"CREATE TABLE t AS SELECT n AS id, n % 7 AS weight FROM {series}"])
        stop = threading.Event()
        with ThreadPoolExecutor() as pool:
            feeds = [pool.submit(feed) for _ in range(4)]
            try:
                for what, change in _ALTERATIONS.items():
                    changes = (f"ALTER TABLE t {change.format(n)}" for n in range(_REPEATS))
                    timed(cluster, what, changes)
            finally:
                stop.set()
        inserts = sum(it.result() for it in feeds)
        assert value(cluster, "SELECT count(*) FROM t") == options.rows + inserts
        print(f"{inserts} inserts beside them, and none failed")


def copy_plainly(files: list[Path], to: Path, copies: int, threads: int) -> None:
    def copy(number: int) -> None:
        with shutil.copyfile(files[number % len(files)], to / str(number)).open("rb") as written:
            os.fsync(written.fileno())

    to.mkdir()
    began = time.perf_counter()
    with ThreadPoolExecutor(threads) as pool:
        list(pool.map(copy, range(copies * len(files))))
    print(f"{copies} plain copies of each file: {1000 * (time.perf_counter() - began):.0f} ms")
    shutil.rmtree(to)


def backups(scratch: Path, options: argparse.Namespace) -> None:
    vault, noise = scratch / "vault", "(random() * 1e18)::int8"
    series = f"generate_series(1::int8, {options.rows})"
    with started(scratch / "old", options.workers, options) as old:
        timed(old, "load", [f"CREATE TABLE t AS SELECT {noise} AS a, {noise} AS b FROM {series}"])
        disks.wait_until_whole(old)
        timed(old, "backing up", [f"BACKUP CLUSTER TO '{vault}'"])
        timed(old, "and again", [f"BACKUP CLUSTER TO '{vault}'"])
        timed(old, "verifying", [f"VERIFY BACKUP IN '{vault}'"])
        digest = value(old, _DIGEST)
    shutil.rmtree(old.folder)
    files = list(vault.glob("files/*.parquet"))
    print(f"{len(files)} files, {sum(it.stat().st_size for it in files) / 2**20:.0f} MiB")
    for copies in 1, 2:
        copy_plainly(files, scratch / "plain", copies, options.workers * options.slots)
    with started(scratch / "new", options.workers - 1, options) as new:
        timed(new, "restoring two copies", [f"RESTORE CLUSTER FROM '{vault}'"])
        assert value(new, _DIGEST) == digest


def main() -> None:
    parts = {part.__name__: part for part in (altering, backups)}
    parser = argparse.ArgumentParser("python -m benchmarks.undoing", description=__doc__)
    parser.add_argument("part", choices=parts)
    parser.add_argument("--rows", type=int, default=10**9, help="of up to 16 bytes")
    local.add_size_options(parser, workers=4, slots=3)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="pivotwell-bench-") as scratch:
        parts[options.part](Path(scratch), options)


if __name__ == "__main__":
    main()
