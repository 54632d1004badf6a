"""The scenario that writes, beside all that an operator does and that a disk can do to a commit.

The shared tables are updated by replacement while rows are inserted. Workers retire and are emptied
at once, syncs fail, a disk is lost between a copy and its commit, and backups are made all along.
In the end all nodes are killed and the catalog is lost, twice. It is recovered from the first
backup, and then the last but one is restored and accepted.
"""

import contextlib
import itertools
import os
import random
import shutil
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import NamedTuple

import psycopg

from harness import disks, paths
from harness.cluster import Cluster, wait_until
from harness.preload import preloading
from tests.checker import faults as plain_faults
from tests.checker import history
from tests.checker import run as first
from tests.checker.faults import Blow, Kind
from tests.checker.judge import coverage
from tests.checker.several import Doors, await_every_end
from tests.checker.writes import clients, faults, judge, record
from tests.checker.writes import run as plain
from tests.checker.writes.record import Read, Write

_UPDATES_SHARE = 0.1
_BETWEEN_BACKUPS_SECONDS = 5
_FIRST_FILE_SECONDS = 10
_CONFLICT = "could not serialize access due to concurrent update"


class Backup(NamedTuple):
    file: Path
    began_at: float
    ended_at: float


@dataclass
class Record(record.Record):
    backups: list[Backup] = field(default_factory=list)
    #: Once the last backup but one has been accepted.
    restored: list[Read] = field(default_factory=list)


class Clients(clients.Clients):
    def create_tables(self, count: int) -> None:
        clients.create_tables(self.doors, count)

    def _write(self, write: Write) -> Write:
        rng = random.Random(f"{self._seed} update {write.tag}")
        if write.case == "insert" and rng.random() < _UPDATES_SHARE:
            sql = f"CREATE OR REPLACE TABLE {write.table} AS SELECT batch, n FROM {write.table}"
            write = replace(write, case="update", sql=sql, unrepeatable=False, adds=None)
        return super()._write(write)


def _retire_and_empty(blow: Blow) -> None:
    """It counts as no loss of copies, so another disk may be lost meanwhile."""
    doors, name = Doors.of(blow.cluster), blow.node.name

    def is_retired() -> bool:
        with contextlib.suppress(psycopg.OperationalError), history.connect(doors) as connection:
            state = f"SELECT state FROM system.workers WHERE name = '{name}'"
            if (found := connection.execute(state).fetchall()) == [("active",)]:
                connection.execute(f"ALTER WORKER '{name}' RETIRE")
            return found == [("retired",)]

    def resume() -> bool:
        with contextlib.suppress(psycopg.OperationalError), history.connect(doors) as connection:
            connection.execute(f"ALTER WORKER '{name}' RESUME")
            return True

    wait_until(is_retired, "its retirement", history.PATIENCE_SECONDS)
    blow.cluster.restart(blow.node, empty_disk=True)
    wait_until(resume, "its return to work", history.PATIENCE_SECONDS)


def _empty_before_a_commit(blow: Blow) -> None:
    before = set(disks.copies_on(blow.node))
    deadline = time.monotonic() + _FIRST_FILE_SECONDS
    while set(disks.copies_on(blow.node)) <= before and time.monotonic() < deadline:
        time.sleep(0.001)
    time.sleep(blow.rng.random() / 50)
    blow.cluster.restart(blow.node, empty_disk=True)


def _fail_syncs(blow: Blow) -> None:
    """Then the node is killed, and what it could not sync is zeroed."""
    order = blow.cluster.folder / "failing-syncs" / blow.node.name
    lost = order.with_name(f"{order.name}-lost")
    lost.mkdir(parents=True)
    order.touch()
    time.sleep(blow.seconds)
    order.unlink()
    # A coordinator exits if it cannot sync its catalog as it starts again.
    if blow.node.alive:
        blow.node.kill()
    files = list(lost.iterdir())
    for file in files:
        size = file.stat().st_size
        os.truncate(file, 0)
        os.truncate(file, size)
    blow.detail = f"({len(files)} files)"
    shutil.rmtree(lost)
    plain_faults.restart_later(blow)


KINDS = {name: faults.KINDS[name] for name in ["kill", "pause", "kill_coordinator"]} | {
    "retire_and_empty": Kind(_retire_and_empty, 4),
    "empty_before_a_commit": Kind(_empty_before_a_commit, 4, destroys=True),
    "fail_syncs": Kind(_fail_syncs, 3, destroys=True),
    "fail_syncs_of_coordinator": Kind(_fail_syncs, 2, workers=0),
}


class Nemesis(faults.Nemesis):
    KINDS = KINDS


@dataclass
class Plan(plain.Plan):
    queries: int = 1000
    faults: int = 60
    kinds: list[str] = field(default_factory=lambda: list(KINDS))
    longest_fault_seconds: float = 15


def run(plan: Plan, folder: Path, clients_type=Clients, nemesis=Nemesis) -> Record:
    seen = Record({}, plan.memory_mib << 20)
    environment = preloading(Path(__file__).with_name("failing_syncs.c"), folder)
    environment["FAILING_SYNCS"] = str(folder / "cluster" / "failing-syncs")
    environment["PIVOTWELL_REPAIR_AFTER_SECONDS"] = str(plan.repair_after_seconds)
    options = {"coordinators": plan.coordinators, "catalog": plan.catalog}
    with first.stage(
        plan, nemesis.KINDS, folder / "cluster", environment=environment, **options
    ) as cluster:
        _back_up(cluster, seen)
        writers = clients_type(Doors.of(cluster), seen, plan.seed)
        writers.create_tables(plan.clients)
        with ThreadPoolExecutor() as threads:
            backing_up = threads.submit(_keep_backing_up, cluster, seen, writers)
            first.play(plan, cluster, seen, writers, nemesis)
        backing_up.result()
        await_every_end(cluster)
        first.read_history(cluster, seen)
        writers.doors = _lose_catalog(cluster, seen.backups[0], "RECOVER")
        writers.read_everything()
        writers.doors = _lose_catalog(cluster, seen.backups[-2], "ACCEPT")
        before = len(seen.queries)
        seen.restored = writers.read_everything()
        del seen.queries[before:]
    return seen


def _back_up(cluster: Cluster, seen: Record) -> None:
    file, began_at = cluster.folder.with_name(f"backup-{len(seen.backups)}.db"), time.time()
    subprocess.run(
        [paths.PROGRAM, "backup", "--catalog", cluster.catalog, "--to", file],
        check=True,
        capture_output=True,
    )
    seen.backups.append(Backup(file, began_at, time.time()))


def _keep_backing_up(cluster: Cluster, seen: Record, writers: Clients) -> None:
    _back_up(cluster, seen)
    while not writers.stop.wait(_BETWEEN_BACKUPS_SECONDS) or len(seen.backups) < 3:
        _back_up(cluster, seen)


def _lose_catalog(cluster: Cluster, backup: Backup, verb: str) -> Doors:
    for node in cluster.nodes:
        node.kill()
    cluster.stop()
    cluster.set_catalog_aside(f"before_{verb.lower()}")
    for node in cluster.coordinators:
        shutil.rmtree(node.dir)
    restore = [paths.PROGRAM, "restore", "--catalog", cluster.catalog, "--from", backup.file]
    restore += disks.adopting(cluster, replays=verb == "RECOVER")
    subprocess.run(restore, check=True, capture_output=True)
    cluster.start()
    with history.connect(cluster) as connection:
        incomplete = connection.execute(f"ALTER SYSTEM {verb} CATALOG").fetchall()
    assert not incomplete, f"{verb} could not bring back {incomplete}"
    return Doors.of(cluster)


def restored_backup(seen: Record) -> Iterator[str]:
    """It has each insert that was confirmed before it began, and none sent after its end."""
    backup, inserts = seen.backups[-2], [it for it in seen.writes if it.case == "insert"]
    due = {(it.table, it.adds) for it in inserts if it.confirmed and it.ended_at < backup.began_at}
    allowed = {(it.table, it.adds) for it in inserts if it.sent_at < backup.ended_at}
    for read in (it for it in seen.restored if it.tables == clients.LEDGERS):
        scans = zip(read.tables, read.scans(), strict=True)
        found = {(table, digest) for table, scan in scans for digest in scan}
        if read.error or not due <= found <= allowed:
            wrong = list(itertools.islice((due - found) | (found - allowed), 5))
            yield f"{read} of the restored backup ended with {read.error}, and is wrong in {wrong}"


def no_needless_failure(seen: Record) -> Iterator[str]:
    """An update gives up if rows are inserted during each of its tries."""

    def gave_up(query) -> bool:
        return query.case == "update" and query.error and _CONFLICT in query.error.message

    yield from judge.no_needless_failure(
        replace(seen, queries=[query for query in seen.queries if not gave_up(query)])
    )


@coverage
def updates_hit(seen: Record) -> Iterator[str]:
    inserts = [it for it in seen.writes if it.case == "insert" and it.confirmed]
    updates = [it for it in seen.writes if it.case == "update" and it.confirmed]
    if not any(
        update.table == insert.table and update.sent_at < insert.ended_at < update.ended_at
        for update, insert in itertools.product(updates, inserts)
    ):
        yield "no insert was confirmed during an update of its table"


CHECKS = [
    *judge.CHECKS_OF_ROWS,
    restored_backup,
    no_needless_failure,
    judge.honest_workers,
    judge.first.no_hang,
    judge.first.memory_budget,
    judge.first.nodes_recover,
    updates_hit,
]
SCENARIO = replace(plain.SCENARIO, plan=Plan, kinds=KINDS, run=run, checks=CHECKS)

if __name__ == "__main__":
    sys.exit(SCENARIO.main("tests.checker.writes.upkeep", __doc__))
