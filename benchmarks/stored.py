"""Stored tables: how fast they load, scan and are repaired, and what a small insert costs.

    python -m benchmarks.stored --scale 10

Scans are compared with those of two external tables: the files that `generate` writes, and the
stored files themselves, which shows what checksums and placement cost. Every answer is compared.
"""

import argparse
import os
import statistics
import threading
import time
from pathlib import Path

from benchmarks import local
from harness import datasets, disks
from harness.client import Client
from harness.cluster import Cluster, wait_until

TABLES = ["shipments", "scans"]
SCANS = {
    "one column": "SELECT sum(depot_id) FROM {scans}",
    "narrow table": """SELECT max(scan_id), max(shipment_id), max(depot_id), max(vehicle_id),
        max(event), max(scanned_at) FROM {scans}""",
    "wide table": """SELECT max(shipment_id), max(tracking_number), max(customer_id),
        max(contract_id), max(lane_id), max(service), sum(weight_kg), sum(price), max(delivered_on)
        FROM {shipments}""",
    "filtered": "SELECT count(*), sum(price) FROM {shipments} WHERE weight_kg > 20000",
    "lookup": "SELECT * FROM {shipments} WHERE shipment_id = 77777",
    "join": """SELECT service, count(*) FROM {scans} JOIN {shipments} USING (shipment_id)
        WHERE depot_id = 5 GROUP BY service""",
}
INSERTS = 500


def timed(client: Client, sql: str) -> float:
    started = time.perf_counter()
    client.execute(sql)
    return time.perf_counter() - started


def processor_seconds(cluster: Cluster) -> float:
    return sum(worker.processor_seconds for worker in cluster.workers if worker.alive)


def load(cluster: Cluster, client: Client, scale: float, copies: int) -> str:
    """Also links one copy of each file into a folder, for an external table to read."""
    seconds, spent = 0.0, -processor_seconds(cluster)
    for table in TABLES:
        before = set(disks.copy_counts(cluster.workers))
        rows = f"SELECT * FROM freight('{table}', {scale})"
        seconds += timed(client, f"CREATE TABLE stored_{table} WITH (copies = {copies}) AS {rows}")
        disks.wait_until_whole(cluster)
        folder = cluster.folder / f"same_{table}_{copies}"
        folder.mkdir()
        paths = {path.name: path for it in cluster.workers for path in disks.copies_on(it)}
        for name in paths.keys() - before:
            os.link(paths[name], folder / name)
    spent += processor_seconds(cluster)
    ((rows, size, files),) = client.records(
        "SELECT sum(row_count)::bigint a, sum(file_bytes)::bigint b, sum(files) c "
        "FROM system.tables WHERE kind = 'stored'"
    )
    return (
        f"load, copies={copies}: {rows / 1e6:.0f}M rows, {size / 1e6:.0f} MB, {files} files, "
        f"{seconds:.1f} s: {size / 1e6 / seconds:.0f} MB/s, "
        f"{rows / 1e6 / spent:.2f}M rows a core-second"
    )


def scans(cluster: Cluster, client: Client, data: Path, turns: int) -> list[str]:
    for table in TABLES:
        for kind, place in [("files", data / table), ("same", cluster.folder / f"same_{table}_2")]:
            client.execute(
                f"CREATE EXTERNAL TABLE {kind}_{table} STORED AS PARQUET LOCATION '{place}'"
            )
    client.execute("ANALYZE")
    lines = ["median ms: stored / external / the stored files as external"]
    for name, sql in SCANS.items():
        taken, answers = {"stored": [], "files": [], "same": []}, set()
        for _ in range(turns):
            for kind, seconds in taken.items():
                result = client.run(sql.format(**{table: f"{kind}_{table}" for table in TABLES}))
                seconds.append(result.seconds)
                answers.add(tuple(sorted(result.rows)))
        assert len(answers) == 1, f"the answers of '{name}' differ"
        medians = (f"{1000 * statistics.median(seconds):.1f}" for seconds in taken.values())
        lines.append(f"  {name}: {' / '.join(medians)}")
    return lines


def inserts(client: Client) -> str:
    client.execute("CREATE TABLE small (n INT, name TEXT)")
    taken = sorted(timed(client, f"INSERT INTO small VALUES ({n}, 'x')") for n in range(INSERTS))
    time.sleep(1)
    reads = [client.run("SELECT sum(n) FROM small") for _ in range(21)]
    assert all(read.rows == [(sum(range(INSERTS)),)] for read in reads)
    ((files,),) = client.records("SELECT files FROM system.tables WHERE name = 'small'")
    return (
        f"{INSERTS} one-row inserts: median {1000 * taken[INSERTS // 2]:.1f} ms, "
        f"p99 {1000 * taken[INSERTS * 99 // 100]:.1f} ms; then {files} files, "
        f"scanned in {1000 * statistics.median(read.seconds for read in reads):.1f} ms"
    )


def repair(cluster: Cluster, client: Client, with_queries: bool) -> str:
    """A worker comes back with an empty disk, so there is no wait for the old one."""
    sql = SCANS["wide table"].format(shipments="stored_shipments")
    disks.wait_until_whole(cluster, 120)
    expected = client.run(sql).rows
    before = statistics.median(client.run(sql).seconds for _ in range(9))
    worker = max(cluster.workers, key=lambda it: len(disks.copies_on(it)))
    lost = sum(path.stat().st_size for path in disks.copies_on(worker))
    watcher, results, done = Client(cluster), [], threading.Event()

    def query() -> None:
        while with_queries and not done.is_set():
            results.append(client.run(sql))

    def short() -> int:
        return watcher.records("SELECT sum(files_under_replicated) n FROM system.tables")[0].n

    querying = threading.Thread(target=query)
    worker.kill()
    wait_until(short, "the loss to show")
    querying.start()
    started = time.perf_counter()
    cluster.restart(worker, empty_disk=True)
    wait_until(lambda: not short(), "the repair", 300)
    seconds = time.perf_counter() - started
    done.set()
    querying.join()
    watcher.close()
    line = f"repair of {lost / 1e6:.0f} MB, {'busy' if with_queries else 'idle'}: {seconds:.1f} s"
    if with_queries:
        assert all(result.rows == expected for result in results)
        during = statistics.median(result.seconds for result in results)
        line += f"; a scan takes {1000 * during:.0f} ms meanwhile, {1000 * before:.0f} ms before"
    return line


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=float, default=10)
    parser.add_argument("--turns", type=int, default=15)
    local.add_size_options(parser, workers=4, slots=2)
    options = parser.parse_args()
    data = datasets.dataset("freight", options.scale).folder
    with local.cluster(data, options) as cluster:
        client = Client(cluster)
        lines = [load(cluster, client, options.scale, copies=1)]
        client.execute("DROP TABLE " + ", ".join(f"stored_{table}" for table in TABLES))
        for path in cluster.folder.glob("same_*/*"):
            path.unlink()
        disks.wait_until_whole(cluster)
        lines.append(load(cluster, client, options.scale, copies=2))
        lines += scans(cluster, client, data, options.turns)
        lines.append(inserts(client))
        lines += [repair(cluster, client, with_queries) for with_queries in (False, True)]
    print(f"freight {options.scale:g}, {options.workers} workers of {options.slots} cores")
    print("\n".join(lines))


if __name__ == "__main__":
    main()
