"""What TLS between nodes costs a shuffle, in the workers' processor time and on the clock.

Two clusters take turns at one join. The nodes of one are restarted without their certificates.
"""

import contextlib
import statistics
import tempfile
from pathlib import Path

import psycopg

from harness import datasets
from harness.cluster import Cluster, wait_until
from harness.database import Database

JOIN = """
    SELECT max(l_comment), max(o_comment), max(l_extendedprice)
    FROM lineitem JOIN orders ON l_orderkey = o_orderkey
"""
TURNS = 9


def processor_seconds(cluster: Cluster) -> float:
    return sum(worker.processor_seconds for worker in cluster.workers)


def remove_certificates(cluster: Cluster) -> None:
    for node in cluster.nodes:
        at = node.command.index("--certificates")
        del node.command[at : at + 2]
        cluster.restart(node)


def is_ready(cluster: Cluster) -> bool:
    with contextlib.suppress(psycopg.OperationalError), cluster.connect() as connection:
        active = connection.execute("SELECT name FROM system.workers WHERE state = 'active'")
        return active.rowcount == len(cluster.workers)
    return False


def main() -> None:
    data = datasets.dataset("tpch", 1)
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        clusters = {
            name: stack.enter_context(Cluster(folder / name, [data.folder]))
            for name in ("tls", "plain")
        }
        remove_certificates(clusters["plain"])
        wait_until(lambda: is_ready(clusters["plain"]), "the nodes to return")
        databases = {name: stack.enter_context(Database(it, data)) for name, it in clusters.items()}
        turns = {name: [] for name in databases}
        for _ in range(TURNS):
            for name, database in databases.items():
                before = processor_seconds(database.cluster)
                result = database.check(JOIN, adaptive="off", join_strategy="shuffle")
                spent = processor_seconds(database.cluster) - before
                turns[name].append((result.record.bytes_shuffled / 1e6, spent, result.seconds))
    for name, measured in turns.items():
        shuffled, spent, seconds = map(statistics.median, zip(*measured, strict=True))
        print(f"{name}: {shuffled:.0f} MB shuffled, {spent:.2f} s of processor, {seconds:.2f} s")


if __name__ == "__main__":
    main()
