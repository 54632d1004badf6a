"""What a loss of power takes from the workers' disks: all that they had not synced."""

from tests.bugs.test_recovery import await_workers, started
from tests.bugs.test_storage import run


def test_p56_changes_go_on_after_the_disks_lose_their_last_commit_id(tmp_path):
    with started(tmp_path, workers=3, catalog="sqlite") as cluster:
        run(cluster, "CREATE TABLE t WITH (copies = 3) AS SELECT 1 AS n")
        files = [next(worker.dir.rglob("stamp")) for worker in cluster.workers]
        # Without its time of writing, a file does not look put back. Nor does it after a power cut.
        earlier = {file: b" ".join(file.read_bytes().split()[:2]) for file in files}
        # The next commit is of another epoch. A disk syncs its replica then, but not this file.
        cluster.restart(cluster.coordinator)
        await_workers(cluster, 3)
        run(cluster, "INSERT INTO t VALUES (2)")
        for node in cluster.nodes:
            node.kill()
        for file, content in earlier.items():
            file.write_bytes(content)
        for node in cluster.nodes:
            cluster.restart(node)
        await_workers(cluster, 3)
        run(cluster, "INSERT INTO t VALUES (3)")
        assert run(cluster, "SELECT n FROM t ORDER BY n") == [(1,), (2,), (3,)]
