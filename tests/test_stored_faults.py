"""Stored tables while workers, disks and the coordinator fail. No confirmed row may be lost."""

import concurrent.futures
import contextlib
import os
import shutil
import signal
import subprocess
from pathlib import Path

import psycopg
import pytest

from harness import disks, paths
from harness.cluster import Cluster, Node, wait_until

ROWS = 3_000_000
#: About ten files, whose every byte the digest needs.
SERIES = f"SELECT value AS n, value * 7919 % 1000003 AS m FROM generate_series(1::int8, {ROWS})"
SLOW_SERIES = f"{SERIES} WHERE md5(md5(value::text)) <> ''"
DIGEST = "SELECT count(*), sum(n), sum(m) FROM {}"
EXPECTED = (ROWS, ROWS * (ROWS + 1) // 2, sum(n * 7919 % 1000003 for n in range(1, ROWS + 1)))


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.setenv("PIVOTWELL_REPAIR_AFTER_SECONDS", "1")
    monkeypatch.setenv("PIVOTWELL_REBOOT_WAIT_SECONDS", "45")
    with Cluster(tmp_path / "cluster", allow=[tmp_path], slots=1) as cluster:
        yield cluster


@pytest.fixture
def loaded(cluster):
    run(cluster, f"CREATE TABLE t AS {SERIES}")
    disks.wait_until_whole(cluster)
    return cluster


def run(cluster: Cluster, sql: str) -> list[tuple]:
    with cluster.connect() as connection:
        cursor = connection.execute(sql)
        return cursor.fetchall() if cursor.description else []


def error_of(cluster: Cluster, sql: str) -> psycopg.errors.Diagnostic:
    with pytest.raises(psycopg.Error) as raised:
        run(cluster, sql)
    return raised.value.diag


def check(cluster: Cluster, table: str = "t", times: int = 1) -> None:
    assert run(cluster, DIGEST.format(table)) == [tuple(times * it for it in EXPECTED)]


def revive(cluster: Cluster, node: Node, **options) -> None:
    if node.alive:
        node.kill()
    if node.role == "worker":
        wait_until(lambda: node.name not in disks.worker_states(cluster), "it to be missed")
    cluster.restart(node, **options)
    living = {worker.name for worker in cluster.workers if worker.alive}

    def all_are_active() -> bool:
        with contextlib.suppress(psycopg.OperationalError):
            states = disks.worker_states(cluster)
            return all(states.get(name) == "active" for name in living)

    wait_until(all_are_active, f"{node.name} to be back")


@contextlib.contextmanager
def in_mid_write(cluster: Cluster, sql: str):
    """Runs the block once the statement has made a file, and before it has ended."""
    before = len(disks.copy_counts(cluster.workers))
    with concurrent.futures.ThreadPoolExecutor() as pool:
        writing = pool.submit(run, cluster, f"SET pivotwell.pivot_chaos = 3; {sql}")
        wait_until(lambda: len(disks.copy_counts(cluster.workers)) > before + 1, "a first file")
        assert not writing.done(), "the write was already over"
        yield writing


def fullest(cluster: Cluster) -> Node:
    return max(cluster.workers, key=lambda worker: len(disks.copies_on(worker)))


def holders_of(cluster: Cluster, copy: Path) -> list[Node]:
    return [node for node in cluster.workers if (node.dir / "tables" / copy.name).exists()]


def flip_a_bit(path: Path) -> None:
    """As a failing disk would: the file's size and time stay as they are."""
    before = path.stat()
    with path.open("r+b") as file:
        file.seek(before.st_size // 2)
        byte = file.read(1)[0]
        file.seek(before.st_size // 2)
        file.write(bytes([byte ^ 1]))
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


def test_workers_are_lost_one_after_another_and_repair_keeps_up(loaded):
    for _ in range(2):
        victim = max(
            (worker for worker in loaded.workers if worker.alive),
            key=lambda worker: len(disks.copies_on(worker)),
        )
        victim.kill()
        wait_until(
            lambda: run(loaded, "SELECT files_under_replicated FROM system.tables") != [(0,)],
            "the loss to show",
        )
        check(loaded)
        disks.wait_until_whole(loaded)
    next(worker for worker in loaded.workers if worker.alive).kill()
    check(loaded)
    assert error_of(loaded, "INSERT INTO t VALUES (0, 0)").sqlstate == "53000"
    for worker in loaded.workers:
        revive(loaded, worker)
    disks.wait_until_whole(loaded)
    check(loaded)


def test_a_query_outlives_all_the_holders_that_it_began_with(tmp_path):
    """The small table is one slice, which waits for the client. No later holder has all of it."""
    late = """SELECT repeat(value::text, 20) FROM generate_series(1, 2000000)
              UNION ALL SELECT x FROM t"""
    with Cluster(tmp_path, workers=6, slots=1) as cluster, cluster.connect() as reader:
        first, later = cluster.workers[:2], cluster.workers[2:]
        run(cluster, "; ".join(f"ALTER WORKER '{worker.name}' RETIRE" for worker in later))
        run(cluster, "CREATE TABLE t (x TEXT)" + "; INSERT INTO t VALUES ('x')" * 7)
        reader.execute(f"BEGIN; DECLARE c CURSOR FOR {late}")
        assert reader.execute("FETCH 1 FROM c").rowcount == 1
        run(cluster, "; ".join(f"ALTER WORKER '{worker.name}' RESUME" for worker in later))
        run(cluster, "; ".join(f"ALTER WORKER '{worker.name}' RETIRE" for worker in first))
        wait_until(
            lambda: list(disks.worker_states(cluster).values()).count("retired") == 2,
            "both to retire",
        )
        for worker in first:
            worker.kill()
        assert reader.execute("MOVE ALL FROM c").statusmessage == "MOVE 2000006"


def test_a_query_finds_copies_that_it_has_not_heard_of(tmp_path):
    """The table is dropped under the query, so that nothing lists the copies where they now are."""
    late = """SELECT repeat(value::text, 20) FROM generate_series(1, 2000000)
              UNION ALL SELECT x FROM t"""
    with Cluster(tmp_path, slots=1) as cluster, cluster.connect() as reader:
        run(cluster, "CREATE TABLE t AS SELECT 'x' AS x")
        reader.execute(f"BEGIN; DECLARE c CURSOR FOR {late}")
        assert reader.execute("FETCH 1 FROM c").rowcount == 1
        run(cluster, "DROP TABLE t")
        copies = [copy for worker in cluster.workers for copy in disks.copies_on(worker)]
        others = [worker for worker in cluster.workers if not disks.copies_on(worker)]
        for copy, other in zip(copies, others, strict=True):
            copy.rename(other.dir / "tables" / copy.name)
        assert reader.execute("MOVE ALL FROM c").statusmessage == "MOVE 2000000"


def test_a_write_that_loses_all_its_random_rows_starts_over(cluster):
    run(cluster, f"CREATE TABLE u AS {SERIES}")
    dice = f"SELECT n, m, 1 + floor(random() * {ROWS})::bigint AS dice FROM u"
    slowly = "md5(md5(md5((a.n + b.m)::text))) <> ''"
    rows = f"SELECT a.n, a.m FROM ({dice}) a JOIN u b ON a.dice = b.n WHERE {slowly}"
    streamed = "SELECT 1 FROM system.queries WHERE state = 'running' AND rows_streamed > 0"
    with concurrent.futures.ThreadPoolExecutor() as pool:
        shuffled = "SET pivotwell.join_strategy = shuffle; SET pivotwell.adaptive = off"
        writing = pool.submit(run, cluster, f"{shuffled}; CREATE TABLE t AS {rows}")
        wait_until(lambda: writing.done() or run(cluster, streamed), "a first file")
        assert not writing.done(), "the write was already over"
        for worker in cluster.workers:
            worker.kill()
        for worker in cluster.workers:
            cluster.restart(worker)
        writing.result()
    check(cluster)
    assert run(cluster, "SELECT max(attempts_retried) > 0 FROM system.queries") == [(True,)]


def test_copies_go_to_different_zones_and_a_whole_zone_may_be_lost(loaded):
    """The table was loaded before the workers had zones, so its copies must also move apart."""
    racks = [loaded.workers[:2], loaded.workers[2:]]
    for number, rack in enumerate(racks):
        for worker in rack:
            worker.command += ["--zone", f"rack-{number}"]
            revive(loaded, worker)
    zones = run(loaded, "SELECT zone FROM system.workers ORDER BY name")
    assert zones == [("rack-0",)] * 2 + [("rack-1",)] * 2
    disks.wait_until_whole(loaded)
    run(loaded, "INSERT INTO t SELECT * FROM t")
    assert set(disks.copy_counts(racks[0])) == set(disks.copy_counts(racks[1]))
    for worker in racks[0]:
        worker.kill()
    check(loaded, times=2)


def test_a_scan_and_a_write_go_round_a_paused_holder(loaded):
    worker = fullest(loaded)
    worker.pause()
    check(loaded)
    run(loaded, "INSERT INTO t SELECT * FROM t")
    check(loaded, times=2)
    worker.resume()
    disks.wait_until_whole(loaded)
    check(loaded, times=2)


@pytest.mark.parametrize("fault", ["kill", "pause", "empty"])
def test_a_write_that_meets_a_fault_is_whole_and_has_all_its_copies(cluster, fault):
    with in_mid_write(cluster, f"CREATE TABLE t AS {SLOW_SERIES}") as writing:
        victim = fullest(cluster)
        if fault == "empty":
            cluster.restart(victim, empty_disk=True)
        else:
            getattr(victim, fault)()
        writing.result()
    # It was confirmed, so it must stand the loss of one more worker at once.
    next(worker for worker in cluster.workers if worker is not victim).kill()
    check(cluster)
    if fault == "pause":
        victim.resume()
    disks.wait_until_whole(cluster)
    check(cluster)


def test_a_write_that_loses_every_copy_of_a_new_file_asks_to_be_run_again(cluster):
    with in_mid_write(cluster, f"CREATE TABLE t AS {SLOW_SERIES}") as writing:
        for copy in [copy for worker in cluster.workers for copy in disks.copies_on(worker)]:
            copy.unlink(missing_ok=True)
        error = writing.exception()
    # Files whose slices had not yet committed are simply written again.
    if error:
        assert error.sqlstate == "40001"
        run(cluster, f"CREATE TABLE t AS {SERIES}")
    check(cluster)


def test_a_write_waits_for_workers_that_are_all_silent_for_a_while(cluster):
    run(cluster, "CREATE TABLE t (n BIGINT, m BIGINT)")
    for worker in cluster.workers:
        worker.pause()
    wait_until(lambda: set(disks.worker_states(cluster).values()) == {"silent"}, "the silence")
    with concurrent.futures.ThreadPoolExecutor() as pool:
        writing = pool.submit(run, cluster, f"INSERT INTO t {SERIES}")
        concurrent.futures.wait([writing], timeout=4)
        for worker in cluster.workers:
            worker.resume()
        writing.result()
    check(cluster)


def test_the_coordinator_dies_in_mid_write(loaded):
    files = disks.copy_counts(loaded.workers)
    with in_mid_write(loaded, f"INSERT INTO t {SLOW_SERIES}") as writing:
        loaded.coordinator.kill()
        assert isinstance(writing.exception(), psycopg.OperationalError)
    revive(loaded, loaded.coordinator)
    check(loaded)
    wait_until(lambda: disks.copy_counts(loaded.workers) == files, "the orphans to go", 40)
    check(loaded)


@pytest.mark.parametrize("prepare", [False, True])
def test_a_coordinator_that_is_stopped_never_denies_a_write_that_happened(cluster, prepare):
    def write(writer: int) -> tuple[int, bool]:
        """Returns how many rows were confirmed, and whether one more may be there."""
        with cluster.connect() as connection:
            for n in range(10_000):
                try:
                    connection.execute(f"INSERT INTO t VALUES ({writer})", prepare=prepare)
                except psycopg.Error as error:
                    return n, error.sqlstate in (None, "08007")

    run(cluster, "CREATE TABLE t (writer INT)")
    with concurrent.futures.ThreadPoolExecutor(12) as pool:
        outcomes = pool.map(write, range(12))
        writers = "SELECT count(DISTINCT writer) FROM t"
        wait_until(lambda: run(cluster, writers) == [(12,)], "all writers to be at work")
        os.kill(cluster.coordinator.pid, signal.SIGTERM)
    wait_until(lambda: not cluster.coordinator.alive, "the coordinator to stop")
    revive(cluster, cluster.coordinator)
    found = dict(run(cluster, "SELECT writer, count(*) FROM t GROUP BY writer"))
    for writer, (confirmed, in_doubt) in enumerate(outcomes):
        assert confirmed <= found[writer] <= confirmed + in_doubt


def test_an_emptied_disk_and_a_rolled_back_one_are_refilled(loaded, tmp_path):
    run(loaded, f"CREATE TABLE doomed AS {SERIES}")
    worker = fullest(loaded)
    shutil.copytree(worker.dir / "tables", tmp_path / "earlier")
    run(loaded, "DROP TABLE doomed; INSERT INTO t SELECT * FROM t")
    disks.wait_until_whole(loaded)

    worker.kill()
    shutil.rmtree(worker.dir / "tables")
    shutil.copytree(tmp_path / "earlier", worker.dir / "tables")
    revive(loaded, worker)
    check(loaded, times=2)
    disks.wait_until_whole(loaded)

    revive(loaded, fullest(loaded), empty_disk=True)
    check(loaded, times=2)
    disks.wait_until_whole(loaded)

    # In one step, since the living worker refills a folder while it is being emptied.
    (fullest(loaded).dir / "tables").rename(tmp_path / "gone")
    check(loaded, times=2)
    disks.wait_until_whole(loaded)


@pytest.mark.parametrize("scanned", [True, False])
def test_damaged_copies_are_never_read_and_are_replaced(loaded, scanned):
    copies = disks.copies_on(fullest(loaded))
    good = {path.name: path.read_bytes() for path in copies}
    flip_a_bit(copies[0])
    os.truncate(copies[1], copies[1].stat().st_size // 2)
    for path in copies[2:]:
        flip_a_bit(path)
    if scanned:
        check(loaded)

    def all_are_good() -> bool:
        found = [path for worker in loaded.workers for path in disks.copies_on(worker)]
        with contextlib.suppress(FileNotFoundError):
            return all(path.read_bytes() == good[path.name] for path in found if path.name in good)

    wait_until(all_are_good, "the damaged copies to be replaced", 45)
    disks.wait_until_whole(loaded)
    check(loaded)


def test_a_file_with_no_good_copy_is_named(loaded):
    copy = disks.copies_on(fullest(loaded))[0]
    holders, good = holders_of(loaded, copy), copy.read_bytes()
    for holder in holders:
        flip_a_bit(holder.dir / "tables" / copy.name)
    error = error_of(loaded, DIGEST.format("t"))
    assert (error.sqlstate, f"t/{copy.name}" in error.message_primary) == ("XX001", True)
    assert holders_of(loaded, copy) == holders, "a damaged copy is better than none"
    copy.write_bytes(good)

    def is_taken_up() -> bool:
        copies = []
        for worker in loaded.workers:
            # The new copy may go to a third disk, and the damaged one is then deleted.
            with contextlib.suppress(FileNotFoundError):
                copies.append((worker.dir / "tables" / copy.name).read_bytes())
        assert good in copies
        return copies == [good, good]

    wait_until(is_taken_up, "the restored copy to be taken up")
    disks.wait_until_whole(loaded)
    check(loaded)


def test_a_file_with_no_reachable_copy_is_named(loaded):
    copy = disks.copies_on(fullest(loaded))[0]
    holders = holders_of(loaded, copy)
    for holder in holders:
        holder.kill()
    others = disks.copy_counts([worker for worker in loaded.workers if worker.alive])
    lost = set(disks.copy_counts(holders)) - set(others)
    error = error_of(loaded, DIGEST.format("t"))
    assert error.sqlstate == "58030"
    assert any(f"t/{name}" in error.message_primary for name in lost)
    assert all(holder.name in error.message_detail for holder in holders)
    assert run(loaded, "SELECT count(*) FROM t WHERE n < 0") == [(0,)], "no file had to be opened"
    revive(loaded, holders[0])
    check(loaded)


def test_a_read_and_a_write_wait_30_s_for_all_holders(tmp_path):
    with Cluster(tmp_path, workers=3, slots=1) as cluster:
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n; CREATE TABLE u (n INT)")
        holders = [worker for worker in cluster.workers if disks.copies_on(worker)]
        waits = "SELECT 1 FROM system.queries WHERE waiting_for LIKE 'a stored file%'"
        with concurrent.futures.ThreadPoolExecutor() as pool, contextlib.ExitStack() as paused:
            for holder in holders:
                holder.pause()
                paused.callback(holder.resume)
            statements = ["SELECT n + 1 FROM t", "INSERT INTO u VALUES (1)"]
            running = [pool.submit(run, cluster, sql) for sql in statements]
            assert not concurrent.futures.wait(running, timeout=30).done
            assert run(cluster, waits)
        assert [it.result() for it in running] == [[(2,)], []]


def test_a_full_disk_fails_the_write_and_changes_nothing(tmp_path):
    with Cluster(tmp_path / "cluster", workers=2, disk="24MiB") as cluster:
        run(cluster, f"CREATE TABLE t AS {SERIES} WHERE value <= 1000")
        files = disks.copy_counts(cluster.workers)
        noise = f"SELECT n, (random() * 9e18)::bigint FROM ({SERIES})"
        error = error_of(cluster, f"INSERT INTO t {noise} UNION ALL {noise}")
        assert (error.sqlstate, "disk is full" in error.message_primary) == ("53100", True)
        assert run(cluster, "SELECT count(*) FROM t") == [(1000,)]
        wait_until(lambda: disks.copy_counts(cluster.workers) == files, "the room to come back")
        run(cluster, "INSERT INTO t SELECT * FROM t")


def test_a_retired_worker_holds_nothing_and_a_new_one_takes_its_share(loaded):
    run(loaded, "INSERT INTO t SELECT * FROM t")
    worker = fullest(loaded)
    run(loaded, f"ALTER WORKER '{worker.name}' RETIRE")
    run(loaded, "INSERT INTO t SELECT * FROM t")
    wait_until(lambda: disks.worker_states(loaded)[worker.name] == "retired", "it to retire")
    worker.kill()
    assert run(loaded, "SELECT files_under_replicated FROM system.tables") == [(0,)]
    check(loaded, times=4)

    second, third, _ = (other.name for other in loaded.workers if other is not worker)
    run(loaded, f"ALTER WORKER '{second}' RETIRE")
    assert error_of(loaded, f"ALTER WORKER '{third}' RETIRE").sqlstate == "53000"
    run(loaded, f"ALTER WORKER '{second}' RESUME")

    run(loaded, f"ALTER WORKER '{worker.name}' RESUME")
    revive(loaded, worker, empty_disk=True)
    shares = "SELECT min(stored_bytes) > 0.7 * avg(stored_bytes) FROM system.workers"
    while run(loaded, shares) != [(True,)]:
        check(loaded, times=4)
    disks.wait_until_whole(loaded)
    check(loaded, times=4)


def catalog_command(cluster: Cluster, verb: str, *flags) -> None:
    command = [paths.PROGRAM, verb, "--catalog", cluster.catalog, *flags]
    command += disks.adopting(cluster) if verb == "restore" else []
    subprocess.run(command, check=True)


@pytest.mark.parametrize("catalog", ["empty", "old"])
def test_a_wrong_catalog_serves_nothing_and_deletes_nothing(loaded, tmp_path, catalog):
    catalog_command(loaded, "backup", "--to", tmp_path / "backup.db")
    run(loaded, f"INSERT INTO t SELECT * FROM t; CREATE TABLE later AS {SERIES}")
    disks.wait_until_whole(loaded)
    names = set(disks.copy_counts(loaded.workers))
    loaded.stop()
    # Until the cluster has stopped, the right catalog may still move a copy to an emptier disk.
    files = disks.copy_counts(loaded.workers)
    assert set(files) == names and min(files.values()) >= 2
    loaded.set_catalog_aside("latest")
    if catalog == "old":
        catalog_command(loaded, "restore", "--from", tmp_path / "backup.db")
    else:
        with pytest.raises(RuntimeError, match="belongs to another cluster"):
            loaded.start()
        # Even workers that have forgotten their cluster keep their files.
        for worker in loaded.workers:
            for name in disks.CLUSTER_FILES:
                (worker.dir / name).unlink()
    loaded.start()
    assert set(disks.worker_states(loaded).values()) == {"ahead of the catalog"}
    assert error_of(loaded, "CREATE TABLE u AS SELECT 1").sqlstate == "55000"
    for sql in [DIGEST.format("t"), "DROP TABLE t"]:
        assert error_of(loaded, sql).sqlstate == {"old": "55000", "empty": "42P01"}[catalog]
    # Longer than an orphan of a dead coordinator lasts.
    with pytest.raises(TimeoutError):
        wait_until(lambda: disks.copy_counts(loaded.workers) != files, "a deletion", 13)
    loaded.stop()
    loaded.set_catalog_aside("wrong")
    loaded.put_catalog_back("latest")
    if catalog == "old":
        # The adoption has fenced it.
        catalog_command(loaded, "backup", "--to", tmp_path / "latest.db")
        loaded.set_catalog_aside("fenced")
        catalog_command(loaded, "restore", "--from", tmp_path / "latest.db")
    loaded.start()
    if catalog == "old":
        run(loaded, "ALTER SYSTEM RECOVER CATALOG")
    check(loaded, times=2)
    check(loaded, "later")


def test_a_backup_is_restored_and_what_came_after_it_is_set_aside(loaded, tmp_path):
    run(loaded, "CREATE TABLE small (n INT)")
    for n in range(5):
        run(loaded, f"INSERT INTO small VALUES ({n})")
    catalog_command(loaded, "backup", "--to", tmp_path / "backup.db")
    for n in range(5, 10):
        run(loaded, f"INSERT INTO small VALUES ({n})")
    few_files = "SELECT files < 5 FROM system.tables WHERE name = 'small'"
    wait_until(lambda: run(loaded, few_files) == [(True,)], "the small files to be merged")
    before = set(disks.copy_counts(loaded.workers))
    run(loaded, f"CREATE TABLE later AS {SERIES}")
    later = set(disks.copy_counts(loaded.workers)) - before

    loaded.stop()
    loaded.set_catalog_aside("lost")
    catalog_command(loaded, "restore", "--from", tmp_path / "backup.db")
    loaded.start()
    run(loaded, "ALTER SYSTEM ACCEPT CATALOG")
    assert set(disks.worker_states(loaded).values()) == {"active"}
    check(loaded)
    assert run(loaded, "SELECT n FROM small ORDER BY n") == [(n,) for n in range(5)]
    run(loaded, "INSERT INTO t SELECT * FROM t")
    disks.wait_until_whole(loaded)
    assert later <= {path.name for path in loaded.folder.glob("*/tables/set-aside/*")}
    revive(loaded, loaded.coordinator)
    check(loaded, times=2)
