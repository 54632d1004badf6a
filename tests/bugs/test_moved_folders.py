"""A node knows its own folder, whatever has become of the hidden files there."""

import shutil

from harness import disks
from harness.cluster import wait_until
from tests.bugs.test_storage import run, small_cluster


def test_rec26_nodes_start_on_folders_that_were_moved_without_their_marks(tmp_path):
    with small_cluster(tmp_path, workers=3) as cluster:
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        cluster.stop()
        for node in cluster.nodes:
            (node.dir / f".pivotwell-{node.role}").unlink()
        cluster.start()
        assert run(cluster, "SELECT n FROM t") == [(1,)]


def test_rec26_a_folder_that_is_emptied_under_its_worker_is_laid_out_again(tmp_path):
    with small_cluster(tmp_path, workers=3) as cluster:
        run(cluster, "CREATE TABLE t WITH (copies = 3) AS SELECT 1 AS n")
        worker = cluster.workers[0]
        shutil.rmtree(worker.dir.rename(tmp_path / "gone"), ignore_errors=True)
        wait_until(lambda: disks.copies_on(worker), "the repair")
        assert all((worker.dir / it).exists() for it in (".pivotwell-worker", "outputs", "spills"))
