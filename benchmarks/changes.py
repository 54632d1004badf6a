"""What it costs to change rows: one correction, a large MERGE, reading afterwards, a steady feed,
and CLUSTER BY. Each time comes with the processor time of all nodes, which a busy machine disturbs
less. The feed's inserts are sent by pgbench.
"""

import argparse
import contextlib
import itertools
import random
import re
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterable
from pathlib import Path

from benchmarks import local
from harness.cluster import Cluster, processor_seconds_of, wait_until

_COLUMNS = "n % 100000 AS customer, n % 997 AS weight, 'status ' || n % 7 AS status"
_READS = {
    "a sum": "SELECT sum(weight) FROM t",
    "a filter": "SELECT count(*) FROM t WHERE customer = 77",
    "a grouping": "SELECT status, count(*), max(weight) FROM t GROUP BY status",
}
_BATCH_ROWS = 100
_PRIME = 15_485_863


def processor_seconds(cluster: Cluster) -> float:
    """With those of the processes that plan statements, unless they have ended."""
    seconds = sum(node.processor_seconds for node in cluster.nodes)
    for pid in cluster.coordinator.sandboxes:
        with contextlib.suppress(OSError):
            seconds += processor_seconds_of(pid)
    return seconds


def timed(cluster: Cluster, what: str, statements: Iterable[str]) -> None:
    times, before = [], processor_seconds(cluster)
    with cluster.connect() as connection:
        for sql in statements:
            started = time.perf_counter()
            connection.execute(sql.encode(), prepare=False)
            times.append(1000 * (time.perf_counter() - started))
    each = 1000 * (processor_seconds(cluster) - before) / len(times)
    print(
        f"{what}: median {statistics.median(times):.1f} ms, worst {max(times):.0f} ms, "
        f"{each:.0f} ms of processor",
        flush=True,
    )


def value(cluster: Cluster, sql: str) -> int:
    with cluster.connect() as connection:
        return int(connection.execute(sql.encode()).fetchall()[0][0])


def corrections(cluster: Cluster, options: argparse.Namespace) -> None:
    rows, rng = options.rows, random.Random(1)
    series = f"FROM generate_series(0::int8, {rows - 1}) n"
    timed(cluster, "load", [f"CREATE TABLE t AS SELECT n AS id, {_COLUMNS} {series}; ANALYZE t"])
    weight = value(cluster, _READS["a sum"])
    for name, sql in _READS.items():
        timed(cluster, f"{name} before", [sql] * 9)
    one_row = "UPDATE t SET weight = weight + 1 WHERE id = {}"
    timed(cluster, "correcting one row", [one_row.format(rng.randrange(rows)) for _ in range(100)])
    feed = (
        f"SELECT n * 1000 + n * 7 % 1000 AS id FROM generate_series(0::int8, {rows // 1000 - 1}) n"
    )
    timed(cluster, "listing one row in 1,000", [f"CREATE TABLE c AS {feed}"])
    join = "SELECT sum(customer), sum(weight), max(status) FROM t JOIN c ON t.id = c.id"
    timed(cluster, "the join that finds them", [join] * 3)
    merge = "MERGE INTO t USING c ON t.id = c.id WHEN MATCHED THEN UPDATE SET weight = weight + 1"
    timed(
        cluster, "merging them", [merge, f"{merge} WHEN NOT MATCHED THEN INSERT VALUES (id)", merge]
    )
    timed(cluster, "updating 1%", ["UPDATE t SET weight = weight + 1 WHERE id % 100 = 42"])
    for name, sql in _READS.items():
        timed(cluster, f"{name} after", [sql] * 9)
    assert value(cluster, _READS["a sum"]) == weight + 100 + 3 * (rows // 1000) + rows // 100


def feed(cluster: Cluster, options: argparse.Namespace) -> None:
    values = ", ".join(
        f"(:base + {n}, :client_id, {n}, 'status {n % 7}')" for n in range(_BATCH_ROWS)
    )
    for table, key in ("fed", ""), ("fed_with_key", "PRIMARY KEY"):
        create = f"CREATE TABLE {table} (id int8 {key}, customer int, weight int, status text)"
        timed(
            cluster,
            table,
            [f"{create} AS SELECT -n, {_COLUMNS} FROM generate_series(1, 1000000) n"],
        )
        lookups = (
            f"SELECT * FROM {table} WHERE id = {-1 - n * 7919 % 10**6}" for n in itertools.count()
        )
        timed(cluster, "lookups before", itertools.islice(lookups, 300))
        script = cluster.folder / "feed.sql"
        base = f"(:sent * {options.clients} + :client_id) * {_BATCH_ROWS}"
        script.write_text(
            f"\\set sent :sent + 1\n\\set base {base}\nINSERT INTO {table} VALUES {values}"
        )
        command = [
            "pgbench",
            "-n",
            "-D",
            "sent=0",
            "-f",
            str(script),
            f"-c{options.clients}",
            "-j4",
            f"-T{options.seconds}",
        ]
        command += [f"--rate={options.rate // _BATCH_ROWS}"] if options.rate else []
        before = processor_seconds(cluster)
        with subprocess.Popen(
            [*command, cluster.url], stdout=subprocess.PIPE, text=True
        ) as clients:
            timed(
                cluster,
                "lookups beside",
                itertools.takewhile(lambda _: clients.poll() is None, lookups),
            )
            report = clients.communicate()[0]
        spent = processor_seconds(cluster) - before
        files = value(cluster, f"SELECT files FROM system.tables WHERE name = '{table}'")
        rows = _BATCH_ROWS * int(re.findall(r"actually processed: (\d+)", report)[0])
        assert (
            not clients.returncode
            and value(cluster, f"SELECT count(*) FROM {table} WHERE id >= 0") == rows
        )
        print(f"{rows / options.seconds:,.0f} rows a second, and {files} files at the end")
        print(
            f"{1000 * spent * _BATCH_ROWS / rows:.1f} ms of processor an insert, lookups included"
        )


def clustering(cluster: Cluster, options: argparse.Namespace) -> None:
    rows = options.rows // 5
    for table, key in ("other", "n"), ("ordered", "n"), ("scrambled", f"n * {_PRIME} % {rows}"):
        select = f"SELECT {key} AS id, {_COLUMNS} FROM generate_series(0::int8, {rows - 1}) n"
        timed(cluster, f"load {table}", [f"CREATE TABLE {table} AS {select}; ANALYZE {table}"])
    join = "SELECT sum(a.weight * b.weight) FROM {} a JOIN other b USING (id)"
    for table in "ordered", "scrambled":
        timed(cluster, f"joining {table}", [join.format(table)] * 3)
    answer, started = value(cluster, join.format("scrambled")), time.monotonic()
    timed(cluster, "CLUSTER BY", ["ALTER TABLE scrambled CLUSTER BY (id)"])
    unsorted = "SELECT unsorted_rows FROM system.tables WHERE name = 'scrambled'"
    wait_until(lambda: value(cluster, unsorted) == 0, "the sort", 3600)
    print(f"sorted after {time.monotonic() - started:.1f} s")
    timed(cluster, "joining it then", [join.format("scrambled")] * 3)
    assert value(cluster, join.format("scrambled")) == answer


def main() -> None:
    parts = {part.__name__: part for part in (corrections, feed, clustering)}
    parser = argparse.ArgumentParser("python -m benchmarks.changes", description=__doc__)
    parser.add_argument("part", choices=parts)
    parser.add_argument("--rows", type=int, default=10**9, help="a multiple of 1,000")
    parser.add_argument("--clients", type=int, default=64, help="of the feed")
    parser.add_argument("--seconds", type=int, default=600, help="of the feed")
    parser.add_argument(
        "--rate", type=int, default=100_000, help="rows a second, or 0 for no limit"
    )
    local.add_size_options(parser, workers=4, slots=3)
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(prefix="pivotwell-bench-") as scratch,
        Cluster(Path(scratch), [], options.workers, options.slots, options.memory) as cluster,
    ):
        parts[options.part](cluster, options)


if __name__ == "__main__":
    main()
