"""A catalog that is lost or old catches up from the archives that the workers keep."""

import concurrent.futures
import contextlib
import itertools
import random
import shutil
import sqlite3
import struct
import subprocess
import threading
import time
from pathlib import Path

import psycopg
import pytest

from harness import disks, flight, paths
from harness.cluster import Cluster, Node, wait_until
from harness.preload import preloading
from harness.web import ask, log_in
from tests.bugs import on_each_catalog
from tests.bugs.test_catalog import kill_all, snapshot, state_of
from tests.bugs.test_storage import error_of, retire, run

RECOVER, ACCEPT = "ALTER SYSTEM RECOVER CATALOG", "ALTER SYSTEM ACCEPT CATALOG"
NUMBERS = "SELECT n FROM t ORDER BY n"
_lost = itertools.count()
#: No listing of a worker's stored files ends while the file that `SLOW` names is there.
SLOW_LISTING = r"""
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

DIR *opendir(const char *path) {
    while (strstr(path, "/tables") && access(getenv("SLOW"), F_OK) == 0) usleep(10000);
    return ((DIR *(*)(const char *))dlsym(RTLD_NEXT, "opendir"))(path);
}
"""


def started(folder: Path, workers: int = 2, **options) -> Cluster:
    sizes = {"slots": 1, "memory": "512MiB", "disk": "512MiB"}
    return Cluster(folder / "cluster", allow=[folder], workers=workers, **sizes, **options)


@pytest.fixture
def cluster(tmp_path):
    with started(tmp_path, workers=3) as cluster:
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        yield cluster


def back_up(cluster: Cluster, name: str = "monday") -> Path:
    to = cluster.folder.with_name(f"{name}.db")
    subprocess.run([paths.PROGRAM, "backup", "--catalog", cluster.catalog, "--to", to], check=True)
    return to


def replace_catalog(cluster: Cluster, backup: Path) -> None:
    """Kills every node, and leaves the cluster stopped with only this backup for a catalog."""
    for node in cluster.nodes:
        if node.alive:
            node.kill()
    cluster.stop()
    cluster.set_catalog_aside(f"lost_{next(_lost)}")
    command = [paths.PROGRAM, "restore", "--catalog", cluster.catalog, "--from", backup]
    subprocess.run([*command, *disks.adopting(cluster)], check=True)


def lose_catalog(cluster: Cluster, backup: Path) -> None:
    """With the coordinators' whole disks."""
    replace_catalog(cluster, backup)
    for node in cluster.coordinators:
        (node.dir / "stamp").unlink(missing_ok=True)
    cluster.start()


def archive_of(worker: Node) -> Path:
    return worker.dir / ".pivotwell-archive"


def records(worker: Node) -> list[bytes]:
    """Each has two lengths, what those measure, and a checksum."""
    found, rest = [], archive_of(worker).read_bytes() if archive_of(worker).exists() else b""
    while len(rest) >= 16 and (size := 24 + sum(struct.unpack_from("<QQ", rest))) <= len(rest):
        found, rest = [*found, rest[:size]], rest[size:]
    return found


def await_workers(cluster: Cluster, count: int) -> None:
    def have_joined() -> bool:
        with contextlib.suppress(psycopg.OperationalError):
            return len(disks.worker_states(cluster)) == count

    wait_until(have_joined, "the workers")


@on_each_catalog
def test_p16_a_restored_catalog_catches_up_with_every_kind_of_change(tmp_path, catalog):
    def as_user(user: str, sql: str, password: str | None = None) -> list[tuple] | str:
        try:
            with cluster.connect(user=user, password=password or user) as connection:
                cursor = connection.execute(sql)
                return cursor.fetchall() if cursor.description else []
        except psycopg.Error as error:
            return error.sqlstate or "no connection"

    def everything() -> list:
        return [as_user(user, sql) for user in ["root", "ada", "bob", "eve"] for sql in looks]

    names = ["t", "updated", "dropped", "later", "outside", "v", "gone", "w"]
    looks = [f"SELECT * FROM {name} ORDER BY 1" for name in names]
    looks += ["SHOW statement_timeout", "INSERT INTO later (n) VALUES (1)"]
    looks += ["SELECT name, kind, copies FROM system.tables ORDER BY 1"]
    before = """
        CREATE USER root SUPERUSER PASSWORD 'root'; CREATE USER ada PASSWORD 'old';
        CREATE USER eve PASSWORD 'eve'; CREATE TABLE t AS SELECT 1 AS n;
        CREATE TABLE updated AS SELECT 1 AS n; CREATE TABLE dropped AS SELECT 1 AS n;
        CREATE VIEW v AS SELECT 1 AS n; CREATE VIEW gone AS SELECT 1; GRANT SELECT ON t, v TO ada"""
    since = f"""
        INSERT INTO t VALUES (2); CREATE OR REPLACE TABLE updated AS SELECT n + 1 AS n FROM updated;
        DROP TABLE dropped;
        CREATE TABLE later (n INT PRIMARY KEY, x TEXT DEFAULT 'x') WITH (copies = 1);
        INSERT INTO later (n) VALUES (1); COPY (SELECT 5 AS n) TO '{tmp_path}/outside.parquet';
        CREATE EXTERNAL TABLE outside STORED AS PARQUET LOCATION '{tmp_path}/outside.parquet';
        CREATE OR REPLACE VIEW v AS SELECT 'a secret of a view' AS n; DROP VIEW gone; ANALYZE t;
        CREATE VIEW w AS SELECT * FROM later; REVOKE SELECT ON t FROM ada; DROP USER eve;
        ALTER USER ada PASSWORD 'ada'; CREATE USER bob PASSWORD 'bob'; GRANT SELECT ON w TO bob;
        ALTER USER bob SET statement_timeout = '77s'"""
    with started(tmp_path, catalog=catalog) as cluster:
        run(cluster, before)
        backup = back_up(cluster)
        assert all(as_user("root", sql) == [] for sql in since.split(";"))
        expected = everything()
        kept = b"".join(it for worker in cluster.workers for it in records(worker))
        assert kept and b"SCRAM" not in kept and b"secret" not in kept
        lose_catalog(cluster, backup)
        assert as_user("root", NUMBERS) == "55000"
        assert as_user("ada", RECOVER, password="old") == "42501"
        assert as_user("root", RECOVER) == []
        assert everything() == expected
        assert as_user("ada", "SELECT 1", password="old") == "no connection"

        assert as_user("root", "INSERT INTO t VALUES (3)") == []
        lose_catalog(cluster, backup)
        assert as_user("root", RECOVER) == []
        assert as_user("root", NUMBERS) == [(1,), (2,), (3,)]


@on_each_catalog
def test_p16_no_write_is_lost_that_was_confirmed_before_the_kill(tmp_path, catalog):
    """Two coordinators take inserts, which are merged meanwhile, and more than one snapshot's."""
    confirmed, tried, enough = set(), itertools.count(), threading.Event()

    def insert(coordinator: Node) -> None:
        with contextlib.suppress(psycopg.Error), cluster.connect(coordinator) as connection:
            for n in tried:
                connection.execute(f"INSERT INTO t VALUES ({n})")
                confirmed.add(n)
                if len(confirmed) > 200:
                    enough.set()

    with started(tmp_path, workers=3, coordinators=2, catalog=catalog) as cluster:
        backup = back_up(cluster)
        run(cluster, "CREATE TABLE t (n INT)")
        with concurrent.futures.ThreadPoolExecutor() as pool:
            pool.map(insert, cluster.coordinators * 2)
            enough.wait(120)
            kill_all(cluster)
        assert enough.is_set()
        lose_catalog(cluster, backup)
        assert run(cluster, RECOVER) == []
        with cluster.connect(cluster.coordinators[1]) as other:
            found = [n for (n,) in other.execute(NUMBERS)]
        assert len(found) == len(set(found)) and confirmed <= set(found)
        assert len(found) <= len(confirmed) + 4
        disks.wait_until_whole(cluster)


def test_p16_a_backup_of_any_age_is_enough_and_archives_stay_short(cluster):
    backup = back_up(cluster)
    run(cluster, "CREATE OR REPLACE TABLE t AS SELECT 2 AS n")
    for n in range(100):
        run(cluster, f"CREATE OR REPLACE VIEW v AS SELECT n + {n} AS n FROM t")
    for _ in range(2):
        back_up(cluster, "later")
    disks.wait_until_whole(cluster)
    wait_until(lambda: all(len(records(it)) < 70 for it in cluster.workers), "new snapshots")
    lose_catalog(cluster, backup)
    assert run(cluster, RECOVER) == []
    assert run(cluster, "SELECT n FROM v") == [(101,)]


def test_p16_the_archives_outlive_their_disks(cluster):
    backup = back_up(cluster)
    run(cluster, "INSERT INTO t VALUES (2)")
    for worker in cluster.workers:
        cluster.restart(worker, empty_disk=True)
        wait_until(lambda worker=worker: records(worker), "its archive")
        disks.wait_until_whole(cluster)
    replace_catalog(cluster, backup)
    damaged = archive_of(cluster.workers[0])
    damaged.write_bytes(damaged.read_bytes()[:-1])
    cluster.start()
    cluster.workers[1].kill()
    assert run(cluster, RECOVER) == []
    assert run(cluster, NUMBERS) == [(1,), (2,)]


def test_p16_an_archive_that_ends_too_early_is_not_taken_for_all(cluster):
    missed, *told = cluster.workers
    backup = back_up(cluster)
    run(cluster, "CREATE VIEW v AS SELECT 1")
    missed.kill()
    run(cluster, "CREATE OR REPLACE VIEW v AS SELECT 2")
    replace_catalog(cluster, backup)
    for node in [cluster.coordinator, missed]:
        cluster.restart(node)
    await_workers(cluster, 1)
    assert state_of(cluster, RECOVER) == "55000"
    assert state_of(cluster, "SELECT * FROM v") == "55000"
    for node in told:
        cluster.restart(node)
    await_workers(cluster, 3)
    assert run(cluster, RECOVER) == []
    assert run(cluster, "SELECT * FROM v") == [(2,)]


def test_p16_what_was_given_up_stays_given_up(cluster):
    monday = back_up(cluster)
    run(cluster, "CREATE TABLE u AS SELECT 2 AS n")
    tuesday = back_up(cluster, "tuesday")
    lose_catalog(cluster, monday)
    run(cluster, ACCEPT)
    run(cluster, "CREATE TABLE other AS SELECT 3 AS n")
    lose_catalog(cluster, tuesday)
    assert run(cluster, RECOVER) == []
    assert run(cluster, "SELECT name FROM system.tables ORDER BY 1") == [("other",), ("t",)]
    assert run(cluster, "SELECT n FROM other") == [(3,)]


def test_p16_another_clusters_catalog_cannot_read_an_archive(cluster, tmp_path):
    with started(tmp_path / "other", workers=1) as other:
        backup = back_up(other)
    replace_catalog(cluster, backup)
    for worker in cluster.workers:
        for name in disks.CLUSTER_FILES:
            (worker.dir / name).unlink()
    before = [records(worker) for worker in cluster.workers]
    cluster.start()
    assert "lacks its key" in str(error_of(cluster, RECOVER))
    assert [records(worker) for worker in cluster.workers] == before


@pytest.mark.parametrize("why", ["a restart of its machine", "another coordinator"])
def test_p26_a_record_that_may_be_old_does_not_vouch_for_a_catalog(tmp_path, why):
    """Its record lacks a commit, and at first only a worker that missed it is back."""
    with started(tmp_path, workers=3, coordinators=1 + (why == "another coordinator")) as cluster:
        first, (missed, *told) = cluster.coordinator, cluster.workers
        run(cluster, "CREATE VIEW v AS SELECT 1")
        stamp, backup = first.dir / "stamp", back_up(cluster)
        missed.kill()
        if why == "another coordinator":
            wait_until(lambda: "shared" in stamp.read_text(), "it to take note of the other")
            first.kill()
        boot = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
        old_stamp = stamp.read_text().replace(boot, "earlier")
        with cluster.connect(cluster.coordinators[-1]) as connection:
            connection.execute("CREATE OR REPLACE VIEW v AS SELECT 2")
        replace_catalog(cluster, backup)
        stamp.write_text(old_stamp)
        for node in [first, missed]:
            cluster.restart(node)
        await_workers(cluster, 1)
        assert state_of(cluster, "SET statement_timeout = '4s'; SELECT * FROM v") == "57014"
        for node in told:
            cluster.restart(node)
        assert state_of(cluster, "SELECT * FROM v") == "55000"
        assert run(cluster, RECOVER) == []
        assert run(cluster, "SELECT * FROM v") == [(2,)]


def test_p16_a_logout_is_recovered_and_none_is_made_in_an_old_catalog(cluster):
    run(cluster, "CREATE USER root SUPERUSER PASSWORD 'root'")
    backup = back_up(cluster)
    ended, open_ = (log_in(cluster.addresses["http"], "root", "root") for _ in range(2))
    assert ask(cluster.addresses["http"], "/api/logout", {}, Cookie=ended).status == 200
    lose_catalog(cluster, backup)
    address = cluster.addresses["http"]
    assert ask(address, "/api/logout", {}, Cookie=open_).status != 200
    with cluster.connect(user="root", password="root") as root:
        root.execute(RECOVER)
    assert [ask(address, "/api/queries", Cookie=it).status for it in (ended, open_)] == [401, 200]


def test_p16_a_large_catalog_is_archived_on_a_few_of_many_disks(tmp_path):
    """Its snapshot takes several pieces. The disks that keep it are lost, all but one."""
    noise = [random.Random(seed).randbytes(100_000).hex() for seed in range(24)]
    with started(tmp_path, workers=7) as cluster:
        backup = back_up(cluster)
        views = (f"CREATE VIEW v{n} AS SELECT '{text}' AS x" for n, text in enumerate(noise))
        with cluster.connect() as connection, connection.transaction():
            for sql in views:
                connection.execute(sql)

        def keepers() -> list[Node]:
            return [worker for worker in cluster.workers if records(worker)]

        wait_until(lambda: len(keepers()) >= 5, "the archives")
        for worker in keepers()[1:]:
            cluster.restart(worker, empty_disk=True)
        await_workers(cluster, 7)
        run(cluster, "CREATE VIEW last AS SELECT x FROM v23")
        lose_catalog(cluster, backup)
        assert run(cluster, RECOVER) == []
        assert run(cluster, "SELECT x FROM last") == [(noise[23],)]


def test_p16_a_standby_that_lagged_catches_up_under_running_coordinators(tmp_path):
    with started(tmp_path, coordinators=2, catalog="postgres") as cluster:
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n; CREATE TABLE u AS SELECT 1 AS n")
        cluster.postgres.lag()
        run(cluster, "INSERT INTO t VALUES (2); DROP TABLE u; CREATE VIEW u AS SELECT 3")

        def refuses(node: Node) -> bool:
            try:
                with cluster.connect(node) as connection:
                    assert connection.execute(NUMBERS).fetchall() == [(1,), (2,)]
            except psycopg.Error as error:
                return error.sqlstate == "55000"

        assert not any(refuses(node) for node in cluster.coordinators)
        cluster.postgres.fail_over()
        for node in cluster.coordinators:
            wait_until(lambda node=node: refuses(node), "a refusal")
        await_workers(cluster, 2)
        assert run(cluster, RECOVER) == []
        for node in cluster.coordinators:
            with cluster.connect(node) as connection:
                assert connection.execute("SELECT sum(n), max(u) FROM t, u x(u)").fetchall() == [
                    (3, 3)
                ]


def test_p16_a_recovery_waits_for_no_disk_that_has_gone_since_the_backup(tmp_path):
    with started(tmp_path, workers=4) as cluster:
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        backup, old, new = back_up(cluster), cluster.workers[:2], cluster.workers[2:]
        for worker in old:
            retire(cluster, worker)
            worker.kill()
        run(cluster, "INSERT INTO t VALUES (2)")
        replace_catalog(cluster, backup)
        cluster.restart(cluster.coordinator, empty_disk=True)
        for worker in new:
            cluster.restart(worker)
        await_workers(cluster, 2)
        began = time.monotonic()
        run(cluster, RECOVER)
        assert time.monotonic() - began < 45, "it has waited for them as long as it ever does"
        assert run(cluster, NUMBERS) == [(1,), (2,)]


@pytest.mark.parametrize("whose", ["a file that was put back", "a copy", "another boot's"])
def test_p26_a_catalog_for_which_no_witness_is_left_is_refused(cluster, whose):
    """The catalog and the coordinator's record are rolled back, and every worker is emptied."""
    stamp = cluster.coordinator.dir / "stamp"
    run(cluster, "CREATE VIEW v AS SELECT 1")
    backup, old = back_up(cluster), stamp.read_text()
    run(cluster, "CREATE OR REPLACE VIEW v AS SELECT 2")
    replace_catalog(cluster, backup)
    if whose == "a copy":
        stamp.unlink()
    boot = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    stamp.write_text(old.replace(boot, "earlier") if whose == "another boot's" else old)
    for worker in cluster.workers:
        shutil.rmtree(worker.dir)
    # The new disks are no witnesses at the second start either.
    for _ in range(2):
        cluster.stop()
        cluster.start()
        assert state_of(cluster, "SELECT * FROM v") == "55000"
    run(cluster, ACCEPT)
    assert run(cluster, "CREATE TABLE u AS SELECT * FROM v") == []
    cluster.stop()
    cluster.start()
    assert run(cluster, "SELECT * FROM u") == [(1,)]


def test_p26_an_emptied_disk_does_not_vouch_for_a_catalog(cluster):
    missed, emptied, told = cluster.workers
    run(cluster, "CREATE VIEW v AS SELECT 1")
    backup = back_up(cluster)
    missed.kill()
    run(cluster, "CREATE OR REPLACE VIEW v AS SELECT 2")
    replace_catalog(cluster, backup)
    for node in [cluster.coordinator, emptied, missed]:
        cluster.restart(node, empty_disk=node is not missed)
    await_workers(cluster, 2)
    assert state_of(cluster, "SET statement_timeout = '4s'; SELECT * FROM v") == "57014"
    cluster.restart(told)
    assert state_of(cluster, "SELECT * FROM v") == "55000"


@on_each_catalog
def test_p26_a_restored_catalog_that_alone_is_left_is_refused(tmp_path, catalog):
    """So is the cluster's own, which may have been rolled back in place."""

    def start_with_empty_folders() -> None:
        cluster.stop()
        for node in cluster.nodes:
            shutil.rmtree(node.dir)
        cluster.start()

    with started(tmp_path, catalog=catalog) as cluster:
        run(cluster, "CREATE VIEW v AS SELECT 1")
        backup = back_up(cluster)
        run(cluster, "CREATE OR REPLACE VIEW v AS SELECT 2")
        start_with_empty_folders()
        assert state_of(cluster, "SELECT * FROM v") == "55000"
        run(cluster, ACCEPT)
        assert run(cluster, "SELECT * FROM v") == [(2,)]
        replace_catalog(cluster, backup)
        for _ in range(2):
            start_with_empty_folders()
            assert state_of(cluster, "SELECT * FROM v") == "55000"
        run(cluster, ACCEPT)
        # A catalog that still counted as a copy would wait for both workers.
        kill_all(cluster)
        for node in cluster.coordinator, cluster.workers[0]:
            cluster.restart(node)
        await_workers(cluster, 1)
        assert run(cluster, "SELECT * FROM v") == [(1,)]


def test_p26_a_standby_that_lagged_and_alone_is_left_is_refused(tmp_path):
    with started(tmp_path, catalog="postgres") as cluster:
        run(cluster, "CREATE VIEW v AS SELECT 1")
        cluster.postgres.lag()
        run(cluster, "CREATE OR REPLACE VIEW v AS SELECT 2")
        cluster.stop()
        cluster.postgres.fail_over()
        for node in cluster.nodes:
            shutil.rmtree(node.dir)
        cluster.start()
        assert state_of(cluster, "SELECT * FROM v") == "55000"


def test_p26_a_failover_that_was_lived_through_is_not_held_against_the_catalog(tmp_path):
    """The backup of a standby that has never been proven would replace no other."""

    def has_settled() -> bool:
        with psycopg.connect(cluster.catalog) as database:
            ((home,),) = database.execute("SELECT value FROM counters WHERE name = 'home'")
        return home >> 32 > 1

    with started(tmp_path, catalog="postgres") as cluster:
        earlier = back_up(cluster).read_bytes()
        run(cluster, "CREATE VIEW v AS SELECT 1")
        cluster.postgres.fail_over()
        wait_until(has_settled, "it to note its new timeline")
        cluster.stop()
        assert back_up(cluster).read_bytes() != earlier
        shutil.rmtree(cluster.workers[0].dir)
        cluster.start()
        assert run(cluster, "SELECT * FROM v") == [(1,)]
        cluster.stop()
        cluster.postgres.fail_over()
        with pytest.raises(subprocess.CalledProcessError):
            back_up(cluster)


def test_p26_a_coordinators_record_does_not_stand_in_for_emptied_replicas(cluster):
    run(cluster, "CREATE VIEW v AS SELECT 1")
    kill_all(cluster)
    cluster.stop()
    for worker in cluster.workers:
        shutil.rmtree(worker.dir)
    cluster.start()
    assert state_of(cluster, "SELECT * FROM v") == "55000"
    assert run(cluster, ACCEPT) == [("t", "1")]
    assert run(cluster, "SELECT * FROM v") == [(1,)]


def test_p36_a_worker_that_was_emptied_but_for_its_hidden_files_joins_a_new_cluster(cluster):
    cluster.stop()
    cluster.set_catalog_aside("earlier")
    for node in cluster.nodes:
        subprocess.run("rm -r ./*", shell=True, cwd=node.dir, check=True)
    cluster.start()
    assert run(cluster, "CREATE TABLE t AS SELECT 2 AS n") == []


def test_p36_no_statement_writes_over_an_archive(tmp_path):
    """Not even where a worker's own folder is allowed."""
    folder = tmp_path / "cluster" / "worker-0"
    folder.mkdir(parents=True)
    with started(tmp_path, flags=["--allow-path", folder]) as cluster:
        export = f"COPY (SELECT 1) TO '{archive_of(cluster.workers[0])}' (FORMAT csv)"
        assert state_of(cluster, export) == "42501"


@on_each_catalog
def test_p37_a_retirement_is_not_forgotten_with_the_catalog(tmp_path, catalog):
    with started(tmp_path, workers=3, catalog=catalog) as cluster:
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        backup, worker = back_up(cluster), cluster.workers[0]
        retire(cluster, worker)
        lose_catalog(cluster, backup)
        assert state_of(cluster, "CREATE TABLE u WITH (copies = 3) AS SELECT 1") == "55000"
        run(cluster, RECOVER)
        wait_until(lambda: disks.worker_states(cluster)[worker.name] == "retired", "it to show")


def test_p38_a_restore_takes_no_query_over_and_gives_out_no_id_again(tmp_path):
    last = "SELECT max(query_id) FROM system.queries"
    with started(tmp_path, coordinators=2, catalog="sqlite") as cluster:
        with flight.bare(cluster) as client:
            rows = flight.query("SELECT * FROM generate_series(1, 100000000)")
            client.do_get(client.get_flight_info(rows).endpoints[0].ticket).read_chunk()
            backup = back_up(cluster)
        cluster.stop()
        cluster.start()
        run(cluster, "SELECT * FROM generate_series(1, 2)")
        ((given,),) = run(cluster, last)
        replace_catalog(cluster, backup)
        with contextlib.closing(sqlite3.connect(cluster.catalog)) as restored:
            assert restored.execute("SELECT count(*) FROM journals").fetchone() == (0,)
        cluster.start()
        run(cluster, "SELECT * FROM generate_series(1, 2)")
        assert run(cluster, last) > [(given,)]


@on_each_catalog
def test_p40_a_write_at_another_coordinator_may_follow_an_acceptance_at_once(tmp_path, catalog):
    with started(tmp_path, coordinators=2, catalog=catalog) as cluster:
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        for day in "monday", "tuesday", "wednesday":
            backup = back_up(cluster, day)
            run(cluster, "INSERT INTO t VALUES (2)")
            lose_catalog(cluster, backup)
            with cluster.connect(cluster.coordinators[1]) as other:
                with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
                    other.execute(NUMBERS)
                run(cluster, ACCEPT)
                other.execute("INSERT INTO t VALUES (1)")
        assert run(cluster, NUMBERS) == [(1,)] * 4


def test_p48_a_new_disk_stands_for_the_old_one_only_once_it_has_spoken(tmp_path):
    """The catalog is rolled back in place. Each new disk joins, and is slow to say what it has."""
    source, slow = tmp_path / "slow.c", tmp_path / "slow"
    source.write_text(SLOW_LISTING)
    environment = preloading(source, tmp_path) | {"SLOW": str(slow)}
    with started(tmp_path, catalog="sqlite", environment=environment) as cluster:
        run(cluster, "CREATE VIEW v AS SELECT 1")
        snapshot(cluster, tmp_path / "old.db")
        for worker in cluster.workers:
            worker.kill()
        for worker in cluster.workers:
            cluster.restart(worker, empty_disk=True)
        run(cluster, "CREATE OR REPLACE VIEW v AS SELECT 2")
        cluster.coordinator.kill()
        for log in cluster.folder.glob("catalog.db-*"):
            log.unlink()
        shutil.copyfile(tmp_path / "old.db", cluster.catalog)
        slow.touch()
        cluster.restart(cluster.coordinator, empty_disk=True)
        await_workers(cluster, 2)
        assert state_of(cluster, "SET statement_timeout = '4s'; SELECT * FROM v") == "57014"
        slow.unlink()
        assert state_of(cluster, "SELECT * FROM v") == "55000"


@pytest.mark.parametrize("since", ["the first workers joined", "another coordinator stood in"])
def test_p48_a_restored_catalog_waits_for_the_workers(tmp_path, since):
    def start_alone(empty_disk: bool) -> None:
        cluster.restart(cluster.coordinator, empty_disk)
        wait_until(lambda: cluster.active_workers() is not None, "the coordinator")

    with started(tmp_path) as cluster:
        first, own = cluster.coordinator, cluster.coordinator.command
        if since == "the first workers joined":
            kill_all(cluster)
            cluster.set_catalog_aside("unused")
            for worker in cluster.workers:
                shutil.rmtree(worker.dir)
            start_alone(empty_disk=True)
        run(cluster, "CREATE VIEW v AS SELECT 1")
        backup = back_up(cluster)
        if since == "the first workers joined":
            for worker in cluster.workers:
                cluster.restart(worker)
        else:
            first.command = [it.replace(first.name, "standby") for it in own]
            start_alone(empty_disk=False)
        await_workers(cluster, 2)
        run(cluster, "CREATE OR REPLACE VIEW v AS SELECT 2")
        replace_catalog(cluster, backup)
        first.command = own
        start_alone(empty_disk=since == "the first workers joined")
        for sql in ["SELECT * FROM v", "CREATE VIEW w AS SELECT 3"]:
            assert state_of(cluster, f"SET statement_timeout = '4s'; {sql}") in ("55000", "57014")
        for worker in cluster.workers:
            cluster.restart(worker)
        await_workers(cluster, 2)
        assert run(cluster, RECOVER) == []
        assert run(cluster, "SELECT * FROM v") == [(2,)]


@pytest.mark.parametrize("zones", ["aaabb", "aaaaaab", "aaabc"])
def test_s38_a_confirmed_change_outlives_the_catalog_and_a_zone(tmp_path, zones):
    """The other zones answer late. The coordinator dies as soon as the last change is confirmed."""
    placed = "SELECT count(*) FROM system.workers WHERE state = 'active' AND zone IS NOT NULL"
    with started(tmp_path, workers=len(zones)) as cluster:
        for worker, zone in zip(cluster.workers, zones, strict=True):
            worker.command += ["--zone", zone]
            cluster.restart(worker)
        wait_until(lambda: run(cluster, placed) == [(len(zones),)], "the zones")
        near, far = cluster.workers[: zones.count("a")], cluster.workers[zones.count("a") :]
        backup = back_up(cluster)
        run(cluster, "CREATE VIEW v AS SELECT 0")
        late = threading.Timer(0.4, lambda: [worker.resume() for worker in far])
        with cluster.connect() as connection:
            for worker in far:
                worker.pause()
            late.start()
            for n in [1, 2, 3]:
                connection.execute(f"CREATE OR REPLACE VIEW v AS SELECT {n}")
            cluster.coordinator.kill()
        late.join()
        replace_catalog(cluster, backup)
        for node in [cluster.coordinator, *near]:
            shutil.rmtree(node.dir)
        cluster.start()
        run(cluster, RECOVER)
        assert run(cluster, "SELECT * FROM v") == [(3,)]


def next_query_id(cluster: Cluster) -> int:
    run(cluster, "SELECT * FROM generate_series(1, 2)")
    return run(cluster, "SELECT max(query_id) FROM system.queries")[0][0]


@on_each_catalog
def test_p45_a_backup_that_is_restored_twice_gives_out_no_id_again(tmp_path, catalog):
    with started(tmp_path, catalog=catalog) as cluster:
        backup, given = back_up(cluster), [next_query_id(cluster)]
        for _ in range(2):
            lose_catalog(cluster, backup)
            given.append(next_query_id(cluster))
        assert given[0] < given[1] < given[2]


@pytest.mark.parametrize("how", ["a backup is copied into place", RECOVER, ACCEPT])
def test_p45_no_query_goes_on_from_a_journal_that_has_gone_back(tmp_path, how):
    with started(tmp_path, coordinators=2, catalog="sqlite") as cluster:
        with flight.bare(cluster) as client:
            rows = flight.query("SELECT * FROM generate_series(1, 100000000)")
            reader = client.do_get(client.get_flight_info(rows).endpoints[0].ticket)
            reader.read_chunk()
            old = back_up(cluster)
            if how in (RECOVER, ACCEPT):
                snapshot(cluster, old := tmp_path / "old.db")
                run(cluster, "CREATE VIEW v AS SELECT 1")
            kill_all(cluster)
        cluster.stop()
        cluster.set_catalog_aside("lost")
        shutil.copy(old, cluster.catalog)
        cluster.start()
        if how in (RECOVER, ACCEPT):
            run(cluster, how)
        with contextlib.closing(sqlite3.connect(cluster.catalog)) as catalog:
            assert catalog.execute("SELECT count(*) FROM journals").fetchone() == (0,)


@on_each_catalog
def test_p46_a_worker_that_was_away_does_not_undo_an_acceptance(tmp_path, catalog):
    """It remembers a commit of a coordinator that the catalog has never heard of."""
    with started(tmp_path, workers=3, catalog=catalog) as cluster:
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        backup = back_up(cluster)
        cluster.stop()
        cluster.start()
        *present, away = cluster.workers
        run(cluster, "CREATE TABLE later WITH (copies = 3) AS SELECT 2 AS n")
        for worker in cluster.workers:
            worker.kill()
        cluster.restart(cluster.coordinator)
        for worker in present:
            cluster.restart(worker)
        await_workers(cluster, 2)
        run(cluster, "CREATE VIEW v AS SELECT 3")
        replace_catalog(cluster, backup)
        for node in [cluster.coordinator, *present]:
            cluster.restart(node)
        await_workers(cluster, 2)
        run(cluster, ACCEPT)
        cluster.restart(away)
        wait_until(
            lambda: disks.worker_states(cluster).get(away.name, "joining") != "joining", "it"
        )
        assert run(cluster, NUMBERS) == [(1,)]
        wait_until(lambda: list((away.dir / "tables/set-aside").glob("*")), "its later file")


def test_p47_an_acceptance_without_witnesses_holds_at_every_coordinator(tmp_path):
    with started(tmp_path, coordinators=2) as cluster:
        run(cluster, "CREATE VIEW v AS SELECT 1")
        replace_catalog(cluster, back_up(cluster))
        for worker in cluster.workers:
            shutil.rmtree(worker.dir)
        for node in cluster.coordinators:
            (node.dir / "stamp").touch()
        cluster.start()
        with cluster.connect(cluster.coordinators[1]) as other:
            with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
                other.execute("SELECT * FROM v")
            run(cluster, ACCEPT)
            other.execute("CREATE TABLE t AS SELECT * FROM v")
        assert run(cluster, "SELECT * FROM t") == [(1,)]


def test_p47_disks_that_an_acceptance_gave_up_are_not_waited_for_again(tmp_path):
    """They held files, so the catalog goes on listing them."""
    with started(tmp_path, workers=3) as cluster:
        run(cluster, "CREATE TABLE t WITH (copies = 3) AS SELECT 1 AS n")
        kill_all(cluster)
        cluster.restart(cluster.coordinator, empty_disk=True)
        cluster.restart(cluster.workers[0])
        await_workers(cluster, 1)
        run(cluster, ACCEPT)
        cluster.restart(cluster.coordinator, empty_disk=True)
        await_workers(cluster, 1)
        assert run(cluster, NUMBERS) == [(1,)]
        backup = back_up(cluster)
        run(cluster, "CREATE VIEW v AS SELECT n FROM t")
        replace_catalog(cluster, backup)
        cluster.restart(cluster.coordinator, empty_disk=True)
        cluster.restart(cluster.workers[0])
        await_workers(cluster, 1)
        run(cluster, RECOVER)
        assert run(cluster, "SELECT n FROM v") == [(1,)]


@pytest.mark.parametrize("then", ["had no users", "had another password"])
def test_x25_a_login_that_only_an_old_catalog_allows_ends_with_its_recovery(cluster, then):
    def as_user(name: str, password: str) -> psycopg.Connection:
        return cluster.connect(user=name, password=password)

    users = "CREATE USER root SUPERUSER PASSWORD 'root'; CREATE USER ada SUPERUSER PASSWORD 'old'"
    if then == "had no users":
        backup = back_up(cluster)
    run(cluster, users)
    if then == "had another password":
        backup = back_up(cluster)
    with as_user("root", "root") as root:
        root.execute("ALTER USER ada PASSWORD 'new'")
    lose_catalog(cluster, backup)
    with as_user("ada", "old") as thief, as_user("root", "root") as root:
        root.execute(RECOVER)
        with pytest.raises(psycopg.errors.InvalidAuthorizationSpecification):
            thief.execute(NUMBERS)
        if then == "had another password":
            assert root.execute(NUMBERS).fetchall() == [(1,)]


@pytest.mark.parametrize("is_damaged", [False, True])
def test_s34_a_backup_that_is_copied_into_place_is_checked_too(tmp_path, is_damaged):
    with started(tmp_path, catalog="sqlite") as cluster:
        run(cluster, "CREATE VIEW v AS SELECT 1234567 AS n")
        whole = back_up(cluster).read_bytes()
        cluster.stop()
        cluster.set_catalog_aside("lost")
        Path(cluster.catalog).write_bytes(whole.replace(b"1234567", b"1234566", is_damaged))
        if is_damaged:
            with pytest.raises(RuntimeError, match="damaged"):
                cluster.start()
            return
        for _ in range(2):
            cluster.start()
            assert run(cluster, "SELECT n FROM v") == [(1234567,)]
            kill_all(cluster)
            cluster.stop()
