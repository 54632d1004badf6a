"""A worker that was given up is back beside an old catalog, and nothing may be lost by that."""

import psycopg
import pytest

from harness.cluster import wait_until
from tests.bugs import on_each_catalog
from tests.bugs.test_catalog import snapshot, state_of
from tests.bugs.test_failover import ask
from tests.bugs.test_histories import AHEAD, add_worker, await_state, start_with
from tests.bugs.test_recovery import (
    ACCEPT,
    NUMBERS,
    RECOVER,
    await_workers,
    back_up,
    records,
    replace_catalog,
    started,
)
from tests.bugs.test_storage import error_of, run
from tests.bugs.test_trials import copy_folder, replace_by_clones
from tests.test_catalog_quorum import await_replicas, roll_back_in_place


@pytest.mark.parametrize("keeps_its_id", [True, False])
def test_ops62_a_copied_survivor_recovers_a_backup_beside_the_given_up_worker(
    tmp_path, keeps_its_id
):
    with started(tmp_path, workers=2) as cluster:
        survivor = cluster.workers[0]
        run(cluster, "CREATE TABLE t WITH (copies = 1) AS SELECT 1 AS n WHERE false")
        await_replicas(cluster, cluster.workers)
        backup = back_up(cluster)
        cluster.workers[1].kill()
        await_workers(cluster, 1)
        run(cluster, ACCEPT)
        survivor.kill()
        copy_folder(survivor.dir.rename(tmp_path / "old disk"), survivor.dir)
        cluster.restart(survivor)
        run(cluster, "INSERT INTO t VALUES (2)")
        replace_catalog(cluster, backup)
        if not keeps_its_id:
            (survivor.dir / "tables/disk").unlink()
        start_with(cluster, cluster.workers)
        await_state(cluster, [survivor], AHEAD)
        # The only replica has lost its id, so nothing proves the catalog.
        assert state_of(cluster, RECOVER) == (None if keeps_its_id else "55000")
        assert run(cluster, ACCEPT) == []
        assert run(cluster, NUMBERS) == [(2,)]


@on_each_catalog
def test_ops63_a_refused_recovery_is_remembered_by_every_coordinator(tmp_path, catalog):
    with started(tmp_path, workers=3, coordinators=2, catalog=catalog) as cluster:
        replace_by_clones(cluster, 1, tmp_path)
        first, second = cluster.coordinators
        cluster.restart(second, empty_disk=True)
        wait_until(lambda: ask(cluster, second, NUMBERS) == "55000", "it to hear of the clone")
        with (
            cluster.connect(first) as connection,
            pytest.raises(psycopg.Error, match="not gone on"),
        ):
            connection.execute(RECOVER)
        with cluster.connect(second) as connection:
            with pytest.raises(psycopg.Error, match="Nothing has been given up"):
                connection.execute(ACCEPT)
            connection.execute(ACCEPT)
            assert connection.execute(NUMBERS).fetchall() == [(1,), (2,)]


def test_ops63_ops69_ops70_ops73_an_acceptance_does_not_at_once_give_up_a_refused_history(tmp_path):
    """None of the catalog's disks has it. The second recovery misses it, its workers join after
    that, and the acceptance is at a new coordinator."""
    with started(tmp_path, workers=2, catalog="sqlite") as cluster:
        survivor, given_up = cluster.workers
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        await_replicas(cluster, cluster.workers)
        backup = back_up(cluster)
        snapshot(cluster, tmp_path / "old.db")
        given_up.kill()
        await_workers(cluster, 1)
        run(cluster, ACCEPT)
        new = [add_worker(cluster, name, tmp_path / name) for name in ("new-0", "new-1")]
        await_replicas(cluster, [survivor, *new])
        run(cluster, "INSERT INTO t VALUES (2)")
        cluster.restart(survivor, empty_disk=True)
        wait_until(lambda: records(survivor), "it to be filled")
        for node in survivor, *new, cluster.coordinator:
            node.kill()

        roll_back_in_place(cluster, tmp_path / "old.db")
        start_with(cluster, [survivor, given_up])
        await_state(cluster, [survivor], AHEAD)
        assert "have not gone on with" in str(error_of(cluster, RECOVER))
        survivor.kill()
        await_workers(cluster, 1)
        assert state_of(cluster, RECOVER) == "55000"
        start_with(cluster, [survivor, given_up, *new])
        await_state(cluster, [survivor, *new], AHEAD)
        assert "Nothing has been given up" in str(error_of(cluster, ACCEPT))

        for worker in new:
            worker.kill()
        replace_catalog(cluster, backup)
        start_with(cluster, [survivor, given_up, *new])
        assert run(cluster, RECOVER) == []
        assert run(cluster, NUMBERS) == [(1,), (2,)]
