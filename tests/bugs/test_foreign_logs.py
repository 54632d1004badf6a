"""A SQLite catalog's log is applied to no file but its own."""

import shutil
import subprocess
from pathlib import Path

import pytest

from harness import disks, paths
from harness.cluster import Cluster
from tests.bugs.test_recovery import RECOVER, back_up
from tests.bugs.test_storage import run, small_cluster


def cold_copy(cluster: Cluster) -> Path:
    cluster.stop()
    copy = shutil.copy(cluster.catalog, cluster.folder.with_name("cold.db"))
    cluster.start()
    return copy


def put_back_beside_a_later_log(cluster: Cluster, make_copy) -> None:
    run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
    copy = make_copy(cluster)
    run(cluster, "CREATE TABLE u AS SELECT 3 AS n; INSERT INTO t VALUES (2)")
    # A restart folds the log into the file, as time does too.
    cluster.stop()
    cluster.start()
    run(cluster, "CREATE VIEW w AS SELECT 4")
    for node in cluster.nodes:
        node.kill()
    cluster.stop()
    shutil.copy(copy, cluster.catalog)


def recover_all(cluster: Cluster) -> None:
    cluster.start()
    assert run(cluster, RECOVER) == []
    everything = "SELECT * FROM t UNION ALL SELECT * FROM u UNION ALL SELECT * FROM w ORDER BY 1"
    assert run(cluster, everything) == [(1,), (2,), (3,), (4,)]


def test_ops23_a_cold_copy_is_refused_beside_a_later_log(tmp_path):
    with small_cluster(tmp_path, workers=3) as cluster:
        put_back_beside_a_later_log(cluster, cold_copy)
        with pytest.raises(RuntimeError, match="the log of another file"):
            cluster.start()
        cluster.stop()
        Path(f"{cluster.catalog}-wal").unlink()
        recover_all(cluster)


@pytest.mark.parametrize("make_copy", [back_up, cold_copy])
def test_ops19_restore_leaves_out_the_log_of_another_file(tmp_path, make_copy):
    with small_cluster(tmp_path, workers=3) as cluster:
        put_back_beside_a_later_log(cluster, make_copy)
        cluster.set_catalog_aside("old")
        source = tmp_path / "old-catalog" / "catalog.db"
        restore = [paths.PROGRAM, "restore", "--catalog", cluster.catalog, "--from", source]
        subprocess.run([*restore, *disks.adopting(cluster)], check=True)
        recover_all(cluster)
