"""The scenario that writes, while backups with rows are made, cut off and expired all along.

In the end every disk is destroyed, with the catalog. Backups are restored on new clusters of other
sizes, where a worker is killed meanwhile. What is read there is judged like a read that was sent
when the backup was.
"""

import itertools
import random
import re
import shutil
import sys
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, replace
from pathlib import Path

import psycopg

from harness.cluster import Cluster
from tests.checker import history
from tests.checker import run as first
from tests.checker.clients import attempt
from tests.checker.judge import coverage
from tests.checker.record import Query
from tests.checker.several import Doors, await_every_end
from tests.checker.writes import clients, faults, judge, record
from tests.checker.writes import run as plain

_RESTORES = 3
_CANCELLED = "57014"
#: Each step is one transaction, so a backup has all of these of a step, or none.
_STEPS = """SELECT (SELECT array_agg(n ORDER BY n) FROM steps), (SELECT n FROM last_step),
    (SELECT array_agg(n ORDER BY n) FROM (SELECT CAST(substr(table_name, 6) AS bigint) n
     FROM information_schema.table_privileges
     WHERE grantee = 'PUBLIC' AND table_name ~ '^step_'))"""


@dataclass
class Backup(Query):
    name: str = ""
    #: What `_STEPS` has found, if it was restored.
    steps: tuple | None = None


@dataclass
class Record(record.Record):
    backups: list[Backup] = field(default_factory=list)
    #: When each step was sent, and when it was confirmed if it was.
    steps: list[Query] = field(default_factory=list)
    #: The reads of restored backups, each with its backup's times.
    restored: list[record.Read] = field(default_factory=list)
    kept: list[str] = field(default_factory=list)


class Clients(clients.Clients):
    def send(self, query: Query) -> str:
        """Returns its notices."""
        notices = []

        def send(connection: psycopg.Connection) -> None:
            connection.add_notice_handler(lambda it: notices.append(it.message_primary))
            for message in query.sql.split("\n"):
                connection.execute(message)

        attempt(self._door_for(query), query, send)
        return " ".join(notices)

    def keep_backing_up(self, folder: Path) -> None:
        rng, seen = random.Random(self._seed), self._record
        while not self.stop.wait(rng.random()) or not any(it.name for it in seen.backups):
            sql = f"BACKUP CLUSTER TO '{folder}'" + rng.choice(["", "", " FULL"])
            if rng.random() < 0.3:
                sql = f"SET statement_timeout = {rng.randrange(1, 300)}\n{sql}"
            backup = Backup(f"backup-{len(seen.backups)}", "backup", sql, {"adaptive": "on"})
            notice = self.send(backup)
            backup.name = "" if backup.error else re.search(r"backup (\S+) has", notice)[1]
            seen.backups.append(backup)

    def keep_expiring(self, folder: Path) -> None:
        while not self.stop.wait(1):
            if made := sum(bool(it.name) for it in self._record.backups):
                sql = f"EXPIRE BACKUPS IN '{folder}' KEEP {_RESTORES + made // 2}"
                self.send(expiry := Query("expiry", "expiry", sql, {"adaptive": "on"}))
                self._record.queries.append(expiry)

    def keep_stepping(self) -> None:
        for n in itertools.takewhile(lambda _: not self.stop.wait(0.2), itertools.count(1)):
            sql = (
                f"INSERT INTO steps VALUES ({n}); "
                f"CREATE OR REPLACE VIEW last_step AS SELECT {n} n; "
                f"CREATE VIEW step_{n} AS SELECT 1 one; GRANT SELECT ON step_{n} TO PUBLIC"
            )
            self.send(step := Query(f"step-{n}", "step", sql, {"adaptive": "on"}))
            self._record.steps.append(step)


@dataclass
class Plan(plain.Plan):
    queries: int = 1000
    faults: int = 60
    longest_fault_seconds: float = 15


def run(plan: Plan, folder: Path) -> Record:
    seen, backups = Record({}, plan.memory_mib << 20), folder / "backups"
    backups.mkdir()
    environment = {"PIVOTWELL_REPAIR_AFTER_SECONDS": str(plan.repair_after_seconds)}
    options = {"coordinators": plan.coordinators, "catalog": plan.catalog, "allow": [backups]}
    with first.stage(
        plan, faults.KINDS, folder / "cluster", environment=environment, **options
    ) as cluster:
        faults.keep_old_disks(cluster)
        writers = Clients(Doors.of(cluster), seen, plan.seed)
        clients.create_tables(writers.doors, plan.clients)
        with cluster.connect() as connection:
            connection.execute("CREATE TABLE steps (n BIGINT)")
            connection.execute("CREATE VIEW last_step AS SELECT 0 n")
        with ThreadPoolExecutor() as threads:
            jobs = [threads.submit(writers.keep_stepping)]
            jobs += [
                threads.submit(it, backups)
                for it in (writers.keep_backing_up, writers.keep_expiring)
            ]
            first.play(plan, cluster, seen, writers, faults.Nemesis)
        for job in jobs:
            job.result()
        await_every_end(cluster)
        seen.kept = [it["backup"] for it in history.select(cluster, f"SHOW BACKUPS IN '{backups}'")]
        with cluster.connect() as connection:
            for name in seen.kept:
                connection.execute(f"VERIFY BACKUP '{name}' IN '{backups}'")
        for node in cluster.nodes:
            node.kill()
            shutil.rmtree(node.dir)
    kept = [it for it in seen.backups if it.name in seen.kept]
    struck = sorted(kept[:-1], key=lambda it: not seen.faults_during(it))
    sizes = [plan.workers - 2, plan.workers + 2, 1]
    for backup, workers in zip([kept[-1], *struck], sizes, strict=False):
        with Cluster(folder / f"on-{workers}", [backups], workers, catalog=plan.catalog) as cluster:
            _restore(cluster, backups, backup, writers, seen)
    return seen


def _restore(
    cluster: Cluster, folder: Path, backup: Backup, writers: Clients, seen: Record
) -> None:
    kill = threading.Timer(0.3 * random.random(), cluster.restart, [cluster.workers[-1]])
    with cluster.connect() as connection:
        kill.start()
        connection.execute(f"RESTORE CLUSTER FROM '{folder}' BACKUP '{backup.name}'")
        kill.join()
        backup.steps = connection.execute(_STEPS).fetchone()
    before, writers.doors = len(seen.queries), Doors.of(cluster)
    reads = writers.read_everything()
    del seen.queries[before:]
    seen.restored += [replace(it, sent_at=backup.sent_at, ended_at=backup.ended_at) for it in reads]


def restored_rows(seen: Record) -> Iterator[str]:
    """A backup has all that was confirmed before it began, and is a state that a read can see."""
    both = replace(seen, queries=seen.queries + seen.restored)
    for check in judge.CHECKS_OF_ROWS:
        yield from check(both)
    for read in seen.restored:
        if read.error and not judge.found_no_table(read):
            yield f"{read} of a restored backup failed with {read.error}"


def one_moment(seen: Record) -> Iterator[str]:
    """Its rows, views and grants are of the same transactions."""
    for backup in (it for it in seen.backups if it.steps):
        rows, view, grants = backup.steps
        steps = list(enumerate(seen.steps, 1))
        due = {n for n, it in steps if not it.error and it.ended_at < backup.sent_at}
        allowed = {n for n, it in steps if it.sent_at < backup.ended_at}
        is_in_doubt = any(it.error for n, it in steps if n in (rows or []))
        has_view = view == max(rows or [0]) or (is_in_doubt and view in rows)
        if rows != grants or not has_view or not due <= set(rows or []) <= allowed:
            yield f"{backup.name} has the rows {rows}, the view of {view} and the grants {grants}"


def latest_are_kept(seen: Record) -> Iterator[str]:
    made = [it.name for it in seen.backups if it.name]
    if len(seen.kept) < min(len(made), _RESTORES) or made[-1] > max(seen.kept):
        yield f"of the backups {made}, only {seen.kept} are left"


def no_needless_failure(seen: Record) -> Iterator[str]:
    """A backup fails only as any statement may, or by the timeout that it was given."""
    timed_out = [it for it in seen.backups if it.error and it.error.sqlstate == _CANCELLED]
    wanted = [it for it in seen.backups if it not in timed_out or "timeout" not in it.sql]
    yield from judge.no_needless_failure(replace(seen, queries=seen.queries + seen.steps + wanted))


@coverage
def backups_were_struck(seen: Record) -> Iterator[str]:
    if not any(it.name and seen.faults_during(it) for it in seen.backups):
        yield "no backup was made under a fault"


CHECKS = [
    restored_rows,
    one_moment,
    latest_are_kept,
    no_needless_failure,
    judge.first.no_hang,
    judge.first.memory_budget,
    judge.first.nodes_recover,
    backups_were_struck,
]


def _summary(seen: Record) -> str:
    made = [it for it in seen.backups if it.name]
    return (
        f"{len(seen.backups)} backups, of which {len(made)} were confirmed, "
        f"{sum(bool(seen.faults_during(it)) for it in made)} under a fault, and "
        f"{len(seen.kept)} kept\n{plain.SCENARIO.summary(seen)}"
    )


SCENARIO = replace(plain.SCENARIO, plan=Plan, run=run, checks=CHECKS, summary=_summary)

if __name__ == "__main__":
    sys.exit(SCENARIO.main("tests.checker.writes.backups", __doc__))
