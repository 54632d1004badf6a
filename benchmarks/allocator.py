"""What jemalloc's options cost on TPC-H: `scripts/python -m benchmarks.allocator`.

The clusters take turns, query by query, so that other load on the machine falls on all alike.
"""

import contextlib
import operator
import os
import tempfile
from pathlib import Path

from harness import datasets
from harness.cluster import Cluster

SCALE = 10
REUSE = "oversize_threshold:0,background_thread:true"
OPTIONS = {
    "jemalloc's defaults": "oversize_threshold:8388608,background_thread:false,narenas:128,"
    "dirty_decay_ms:10000",
    "4 arenas, 5 s": f"{REUSE},narenas:4,dirty_decay_ms:5000",
    "4 arenas, 5 s, huge pages": f"{REUSE},narenas:4,dirty_decay_ms:5000,thp:always",
    "4 arenas, 60 s": f"{REUSE},narenas:4,dirty_decay_ms:60000",
    "1 arena, 60 s": f"{REUSE},narenas:1,dirty_decay_ms:60000",
}


def spent(cluster: Cluster) -> tuple[int, float, float]:
    """The workers' page faults, and their user and system seconds."""
    stats = [Path(f"/proc/{node.pid}/stat").read_text().split() for node in cluster.workers]
    faults, user, system = (sum(int(stat[at]) for stat in stats) for at in (9, 13, 14))
    return faults, user / os.sysconf("SC_CLK_TCK"), system / os.sysconf("SC_CLK_TCK")


def main() -> None:
    data = datasets.dataset("tpch", SCALE)
    with contextlib.ExitStack() as stack:
        runs = {}
        for name, options in OPTIONS.items():
            folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
            cluster = Cluster(
                folder, [data.folder], slots=3, environment={"_RJEM_MALLOC_CONF": options}
            )
            stack.enter_context(cluster)
            client = stack.enter_context(cluster.connect())
            for table, at in data.tables.items():
                client.execute(f"CREATE EXTERNAL TABLE {table} STORED AS PARQUET LOCATION '{at}'")
            client.execute("ANALYZE")
            runs[name] = cluster, client, spent(cluster)
        for sql in datasets.queries("tpch").values():
            for _, client, _ in runs.values():
                client.execute(sql).fetchall()
        for name, (cluster, _, before) in runs.items():
            faults, user, system = map(operator.sub, spent(cluster), before)
            peak = max(node.peak_memory_bytes for node in cluster.workers) >> 20
            print(f"{name}: {faults:,} faults, {user:.1f} s user, {system:.1f} s sys, {peak} MiB")


if __name__ == "__main__":
    main()
