"""A disk that hangs holds up neither writes nor repairs for long."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import disks
from harness.cluster import wait_until
from tests.bugs.faulty_disk import during, with_faulty_disks
from tests.bugs.test_storage import run


@pytest.mark.parametrize("fault", ["ONE_OPEN", "ONE_SYNC"])
def test_rec23_a_write_leaves_a_worker_whose_disk_hangs(tmp_path, fault):
    """It has one slice, which nothing races, and a file that is written in several steps."""
    write = "INSERT INTO t SELECT md5(n::text) FROM generate_series(1, 30000) g(n)"
    with ThreadPoolExecutor() as pool, with_faulty_disks(tmp_path, workers=3) as cluster:
        run(cluster, "CREATE TABLE t (s TEXT) WITH (copies = 1)")
        with during(cluster, fault):
            pool.submit(run, cluster, write).result(timeout=90)
        assert run(cluster, "SELECT count(*), count(DISTINCT s) FROM t") == [(30000, 30000)]
        assert "disk has not answered" in "".join(map(cluster.log_of, cluster.workers))


def test_rec24_the_copies_on_a_disk_that_hangs_are_made_again(tmp_path):
    """They take more rounds than would fit in the wait, if each waited for the disk."""
    with with_faulty_disks(tmp_path, workers=3) as cluster:
        hung, *others = cluster.workers
        run(cluster, ";".join(f"CREATE TABLE t{n} AS SELECT 1 AS n" for n in range(90)))
        with during(cluster, "FROZEN"):
            wait_until(lambda: disks.worker_states(cluster)[hung.name] == "disk failed", "the news")
            wait_until(lambda: disks.copy_counts(others).total() == 180, "the repair")
        wait_until(lambda: disks.worker_states(cluster)[hung.name] == "active", "its return")
