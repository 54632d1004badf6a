"""By default a query outwaits the reboot of the workers that it cannot do without."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import disks
from harness.cluster import Cluster

ROWS = 10_000
#: Longer than the minute after which a silent worker must join anew.
REBOOT_SECONDS = 65


@pytest.mark.parametrize(("rebooted", "waiting_for"), [(2, "a stored file"), (3, "workers")])
def test_a_query_waits_for_holders_that_reboot_and_says_so(tmp_path, rebooted, waiting_for):
    with (
        ThreadPoolExecutor() as pool,
        Cluster(tmp_path, workers=3, slots=1) as cluster,
        cluster.connect() as reader,
        cluster.connect() as admin,
    ):
        admin.execute(f"ALTER WORKER '{cluster.workers[2].name}' RETIRE")
        admin.execute(f"CREATE TABLE t AS SELECT value AS n FROM generate_series(1, {ROWS})")
        disks.wait_until_whole(cluster)
        for worker in cluster.workers[:rebooted]:
            worker.kill()
        read = pool.submit(reader.execute, "SELECT sum(n) FROM t")
        with pytest.raises(TimeoutError):
            read.result(timeout=REBOOT_SECONDS)
        said = "SELECT waiting_for FROM system.queries WHERE sql = 'SELECT sum(n) FROM t'"
        (reason,) = admin.execute(said).fetchone()
        cluster.restart(cluster.workers[0])
        assert read.result().fetchall() == [(ROWS * (ROWS + 1) // 2,)]
        assert reason.startswith(waiting_for)
