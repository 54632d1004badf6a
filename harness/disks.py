"""What lies on the workers' disks, seen from outside."""

import collections
import re
from pathlib import Path

from harness.cluster import Cluster, Node, wait_until

#: In a worker's folder, each holds the id of its cluster.
CLUSTER_FILES = ["cluster", "cluster.copy"]


def cluster_id(folder: Path) -> str | None:
    """Of a worker's folder, unless that is empty or the id is damaged."""
    found = (it.read_bytes() for name in CLUSTER_FILES if (it := folder / name).is_file())
    return next((it.decode() for it in found if re.fullmatch(rb"[0-9a-f-]{36}", it)), None)


def adopting(cluster: Cluster, replays: bool = False) -> list[str]:
    """The flags with which `restore` takes over the folders that the cluster's workers have now."""
    ids = {cluster_id(worker.dir) for worker in cluster.workers}
    return ["--adopt", *filter(None, ids), *([] if replays else ["--no-replay"])]


def copies_on(worker: Node) -> list[Path]:
    return sorted((worker.dir / "tables").glob("*.parquet"))


def copy_counts(workers: list[Node]) -> collections.Counter:
    """How many of these workers have each file."""
    return collections.Counter(path.name for worker in workers for path in copies_on(worker))


def worker_states(cluster: Cluster) -> dict[str, str]:
    """Of the workers that the coordinator has not given up."""
    states = "SELECT name, state FROM system.workers WHERE state <> 'lost'"
    with cluster.connect() as connection:
        return dict(connection.execute(states).fetchall())


def wait_until_whole(cluster: Cluster, seconds: float = 45) -> None:
    """Until the living workers hold every file as often as its table asks, and nothing else."""
    living = [worker for worker in cluster.workers if worker.alive]
    tables = "SELECT files, copies, files_under_replicated FROM system.tables WHERE kind = 'stored'"

    def whole() -> bool:
        with cluster.connect() as connection:
            rows = connection.execute(tables).fetchall()
        wanted = sorted(copies for files, copies, _ in rows for _ in range(files))
        return (
            set(worker_states(cluster)) >= {worker.name for worker in living}
            and "joining" not in worker_states(cluster).values()
            and not any(short for _, _, short in rows)
            and sorted(copy_counts(living).values()) == wanted
        )

    wait_until(whole, "every file to have its copies and no more", seconds)
