"""A cluster whose disks refuse reads, or hang, for a while."""

import contextlib
from pathlib import Path

from harness.cluster import Cluster
from harness.preload import preloading
from tests.bugs.test_storage import small_cluster

FAULTS = "UNREADABLE", "FROZEN", "ONE_OPEN", "ONE_SYNC"


def with_faulty_disks(folder: Path, hung: str = "worker-0", **options) -> Cluster:
    environment = preloading(Path(__file__).with_suffix(".c"), folder)
    environment |= {fault: str(folder / fault) for fault in FAULTS}
    return small_cluster(folder, environment=environment | {"HUNG_FOLDER": f"/{hung}/"}, **options)


@contextlib.contextmanager
def during(cluster: Cluster, fault: str):
    flag = cluster.folder.with_name(fault)
    flag.touch()
    try:
        yield
    finally:
        flag.unlink()
