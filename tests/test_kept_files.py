"""Files that hold no table's rows are repaired, moved and counted too, and so are failed disks."""

import shutil
import subprocess

import pytest

from harness import disks
from harness.cluster import wait_until
from harness.preload import preloading
from tests.bugs.test_promises import GATED_ROWS, ROWS, stage
from tests.bugs.test_storage import (
    catalog_command,
    error_of,
    holders,
    remove_catalog,
    restore_and_accept,
    run,
    small_cluster,
    start_another,
)

SHORT = "SELECT name, files_under_replicated FROM system.tables WHERE files_under_replicated > 0"


def test_a_dropped_table_is_kept_for_two_backups_and_counted_meanwhile(tmp_path):
    with small_cluster(tmp_path) as cluster:
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        assert catalog_command(cluster, "backup", "--to", tmp_path / "monday.db")
        run(cluster, "DROP TABLE t")
        assert catalog_command(cluster, "backup", "--to", tmp_path / "tuesday.db")
        for worker in cluster.workers:
            worker.kill()
            wait_until(lambda: run(cluster, SHORT) == [("(kept files)", 1)], "the loss to show")
            cluster.restart(worker, empty_disk=True)
            wait_until(lambda: run(cluster, SHORT) == [], "the repair")
        restore_and_accept(cluster, tmp_path / "monday.db")
        assert run(cluster, "SELECT n FROM t") == [(1,)]

        run(cluster, "DROP TABLE t")
        for _ in range(2):
            assert catalog_command(cluster, "backup", "--to", tmp_path / "later.db")
        wait_until(lambda: not holders(cluster), "its files to go")


def test_the_files_of_an_open_write_are_counted_and_repaired(tmp_path):
    with stage(tmp_path, workers=2) as it:
        writing, both = it.hold_long_insert(copies=2)
        for worker in both:
            worker.kill()
            wait_until(lambda: it.run(SHORT) == [("t", 1)], "the loss to show")
            it.cluster.restart(worker, empty_disk=True)
            it.await_copies()
        it.release()
        assert writing.result() == []
        assert it.run("SELECT count(n + 0) FROM t") == [(ROWS + GATED_ROWS,)]
        assert it.run("SELECT 1 FROM system.queries WHERE state = 'failed'") == []


@pytest.mark.parametrize("end", ["COMMIT", "ROLLBACK"])
def test_the_files_of_a_transaction_outlive_workers_that_are_lost_in_turn(tmp_path, end):
    with small_cluster(tmp_path) as cluster, cluster.connect() as connection:
        run(cluster, "CREATE TABLE t (n INT)")
        connection.execute(
            "BEGIN; CREATE TABLE u AS SELECT 1 AS n" + "; INSERT INTO t VALUES (1)" * 5
        )
        for worker in cluster.workers:
            worker.kill()
            short = [("(kept files)", 1), ("t", 5)]
            wait_until(lambda short=short: sorted(run(cluster, SHORT)) == short, "the loss to show")
            cluster.restart(worker, empty_disk=True)
            wait_until(lambda: run(cluster, SHORT) == [], "the repair")
        assert connection.execute("SELECT sum(t.n + u.n) FROM t, u").fetchall() == [(10,)]
        connection.execute(end)
        disks.wait_until_whole(cluster)
        assert run(cluster, "SELECT count(n + 0) FROM t") == [(5 * (end == "COMMIT"),)]


@pytest.mark.parametrize("fault", ["emptied", "retired"])
def test_a_write_of_one_copy_outlives_its_holder(tmp_path, fault):
    with stage(tmp_path, workers=2) as it:
        writing, (holder,) = it.hold_long_insert(copies=1)
        if fault == "retired":
            assert it.run(f"ALTER WORKER '{holder.name}' RETIRE") == []
            wait_until(lambda: disks.worker_states(it.cluster)[holder.name] == "retired", "it")
        it.cluster.restart(holder, empty_disk=True)
        it.release()
        assert writing.result() == []
        assert it.run("SELECT count(n + 0) FROM t") == [(ROWS + GATED_ROWS,)]


def test_a_second_worker_on_a_folder_exits_and_touches_nothing(tmp_path):
    with small_cluster(tmp_path, workers=1) as cluster:
        (worker,) = cluster.workers
        draft = worker.dir / "tables" / "drafts" / "being-written"
        draft.touch()
        command = list(worker.command)
        command[command.index("--listen") + 1] = "127.0.0.1:0"
        second = subprocess.run(command, capture_output=True, text=True, timeout=60)
        assert second.returncode != 0 and "in use by another worker" in second.stderr
        assert draft.exists()


def test_a_failed_disk_is_shown_and_given_nothing_until_it_is_back(tmp_path):
    with small_cluster(tmp_path, workers=3) as cluster:
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        worker = holders(cluster)[0]
        folder = worker.dir / "tables"
        # A worker that hears of a commit meanwhile would make the folder again.
        worker.pause()
        shutil.rmtree(folder)
        folder.write_text("")
        worker.resume()
        wait_until(lambda: disks.worker_states(cluster)[worker.name] == "disk failed", "the news")
        run(cluster, "INSERT INTO t VALUES (2)")
        wait_until(lambda: run(cluster, SHORT) == [], "the repair")
        folder.unlink()
        wait_until(lambda: disks.worker_states(cluster)[worker.name] == "active", "its return")
        assert run(cluster, "SELECT n FROM t ORDER BY n") == [(1,), (2,)]


def test_accepting_an_older_backup_names_the_tables_that_are_gone(tmp_path):
    with small_cluster(tmp_path) as cluster:
        run(cluster, "CREATE TABLE stays AS SELECT 1 AS n; CREATE TABLE goes AS SELECT 1 AS n")
        assert catalog_command(cluster, "backup", "--to", tmp_path / "monday.db")
        run(cluster, "DROP TABLE goes")
        for _ in range(2):
            assert catalog_command(cluster, "backup", "--to", tmp_path / "later.db")
        wait_until(lambda: len(disks.copy_counts(cluster.workers)) == 1, "its file to go")
        cluster.stop()
        remove_catalog(cluster)
        assert catalog_command(cluster, "restore", "--from", tmp_path / "monday.db")
        cluster.start()
        assert run(cluster, "ALTER SYSTEM ACCEPT CATALOG") == [("goes", "1")]


def test_s26_copies_that_are_damaged_in_different_blocks_are_joined(tmp_path):
    with small_cluster(tmp_path) as cluster:
        run(cluster, "CREATE TABLE t AS SELECT md5(value::text) AS x FROM generate_series(1, 5000)")
        expected = run(cluster, "SELECT count(DISTINCT x), max(x) FROM t")
        cluster.stop()
        copies = [disks.copies_on(worker)[0] for worker in cluster.workers]
        good = copies[0].read_bytes()
        for copy, places in zip(copies, [(100, 30_000), (20_000,)], strict=True):
            damaged = bytearray(good)
            for place in places:
                damaged[place] ^= 1
            copy.write_bytes(damaged)
        cluster.start()
        wait_until(lambda: all(it.read_bytes() == good for it in copies), "both to be mended")
        assert run(cluster, "SELECT count(DISTINCT x), max(x) FROM t") == expected


@pytest.mark.parametrize(
    "harm", ["another block", "its footer", "its second half", "the same block"]
)
def test_s26_the_first_read_has_the_good_blocks_of_damaged_copies(tmp_path, harm):
    """One copy is damaged near its start, and the other in `harm`."""
    digest = "SELECT count(DISTINCT x), max(x) FROM t"
    with small_cluster(tmp_path) as cluster:
        run(cluster, "CREATE TABLE t AS SELECT md5(value::text) AS x FROM generate_series(1, 5000)")
        expected = run(cluster, digest)
        cluster.stop()
        first, second = (disks.copies_on(worker)[0] for worker in cluster.workers)
        good = first.read_bytes()

        def flipped(place: int) -> bytes:
            return good[:place] + bytes([good[place] ^ 1]) + good[place + 1 :]

        first.write_bytes(flipped(100))
        place = {"another block": 20_000, "its footer": len(good) - 20, "the same block": 200}
        second.write_bytes(flipped(place[harm]) if harm in place else good[: len(good) // 2])
        cluster.start()
        if harm == "the same block":
            assert error_of(cluster, digest).sqlstate == "XX001"
        else:
            assert run(cluster, digest) == expected
            wait_until(lambda: first.read_bytes() == second.read_bytes() == good, "the repair")


def test_s26_a_block_that_no_checksum_vouches_for_is_not_believed(tmp_path):
    with small_cluster(tmp_path) as cluster:
        run(cluster, "CREATE TABLE t AS SELECT md5(value::text) AS x FROM generate_series(1, 5000)")
        cluster.stop()
        copies = [disks.copies_on(worker)[0] for worker in cluster.workers]
        damaged = bytearray(copies[0].read_bytes())
        damaged[100] ^= 1
        copies[0].write_bytes(damaged)
        copies[1].write_bytes(damaged[:-20])
        cluster.start()
        assert error_of(cluster, "SELECT count(DISTINCT x) FROM t").sqlstate == "XX001"
        assert [copy.read_bytes() for copy in copies] == [damaged, damaged[:-20]]


def test_s30_a_clone_of_hard_links_leaves_the_original_its_id(tmp_path):
    with small_cluster(tmp_path, workers=1) as cluster:
        run(cluster, "CREATE TABLE t WITH (copies = 1) AS SELECT 1 AS n")
        own, clone = cluster.workers[0].dir, tmp_path / "clone"
        before = (own / "tables/disk").read_text()
        subprocess.run(["cp", "-al", own, clone], check=True)
        start_another(cluster, clone)
        wait_until(lambda: (clone / "tables/disk").exists() and cluster.active_workers() == 2, "it")
        assert (own / "tables/disk").read_text() == before


#: A folder cannot be listed while it has a file `stuck`.
STUCK_FOLDER = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <unistd.h>

void *opendir(const char *path) {
    char flag[4200];
    snprintf(flag, sizeof flag, "%s/stuck", path);
    while (access(flag, F_OK) == 0) usleep(10000);
    return ((void *(*)(const char *))dlsym(RTLD_NEXT, "opendir"))(path);
}
"""


@pytest.mark.alone
def test_p22_a_disk_that_is_stuck_keeps_no_other_worker_from_joining(tmp_path):
    """A call that is stuck lasts 20 s."""
    source = tmp_path / "stuck.c"
    source.write_text(STUCK_FOLDER)
    with small_cluster(tmp_path, environment=preloading(source, tmp_path)) as cluster:
        stuck, other = cluster.workers
        other.kill()
        wait_until(lambda: other.name not in disks.worker_states(cluster), "it to be missed")
        flag = stuck.dir / "tables" / "stuck"
        flag.touch()
        try:
            cluster.restart(other)
            wait_until(lambda: disks.worker_states(cluster).get(other.name) == "active", "it", 18)
        finally:
            flag.unlink()
