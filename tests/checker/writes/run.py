"""One run that writes. At its end the disks are read by another engine, and a file is destroyed."""

import contextlib
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

import duckdb

from harness import disks
from harness.cluster import Cluster
from tests.checker import history, report
from tests.checker import run as first
from tests.checker.clients import ask
from tests.checker.command import Scenario
from tests.checker.several import Doors, await_every_end
from tests.checker.writes.clients import LEDGERS, Clients, create_tables, make_read
from tests.checker.writes.faults import KINDS, USUAL_KINDS, Nemesis, keep_old_disks
from tests.checker.writes.judge import CHECKS
from tests.checker.writes.record import UNDEFINED_TABLE, Loss, Record


@dataclass
class Plan(first.Plan):
    queries: int = 3000
    faults: int = 100
    kinds: list[str] = field(default_factory=lambda: list(USUAL_KINDS))
    longest_fault_seconds: float = 25
    memory_mib: int = 256
    coordinators: int = 2
    #: Or `postgres`.
    catalog: str = "sqlite"
    #: Shorter than most faults, so that repair races with a worker's return.
    repair_after_seconds: int = 2


def run(plan: Plan, folder: Path, clients_type=Clients, environment=(), **options) -> Record:
    record = Record({}, plan.memory_mib << 20)
    repair = {"PIVOTWELL_REPAIR_AFTER_SECONDS": str(plan.repair_after_seconds)}
    environment = dict(environment) | repair
    options |= {"coordinators": plan.coordinators, "catalog": plan.catalog}
    with first.stage(plan, KINDS, folder, environment=environment, **options) as cluster:
        own_files = first.files(cluster)
        keep_old_disks(cluster)
        clients = clients_type(Doors.of(cluster), record, plan.seed)
        create_tables(clients.doors, plan.clients, clients.KEYS)
        first.play(plan, cluster, record, clients, Nemesis)
        await_every_end(cluster)
        _await_repair(cluster, record)
        first.look_for_leftovers(cluster, record, lambda: _scratch_files(cluster) - own_files)
        _read_disks(cluster, record)
        _crash_all(cluster)
        clients.read_everything()
        first.read_history(cluster, record)
        _lose_a_file(cluster, record)
    return record


def _await_repair(cluster: Cluster, record: Record) -> None:
    try:
        disks.wait_until_whole(cluster, history.PATIENCE_SECONDS)
    except TimeoutError as trouble:
        record.incidents.append(str(trouble))


def _scratch_files(cluster: Cluster) -> set[Path]:
    return {path for path in first.files(cluster) if path.parent.name != "tables"}


def _crash_all(cluster: Cluster) -> None:
    for node in cluster.nodes:
        node.kill()
    for node in cluster.nodes:
        cluster.restart(node)
    first.await_workers(cluster)


def _batch_files(cluster: Cluster, db: duckdb.DuckDBPyConnection) -> list[str]:
    files = [str(path) for worker in cluster.workers for path in disks.copies_on(worker)]
    named = "SELECT file_name FROM parquet_schema(?) WHERE name = 'batch'"
    return [file for (file,) in db.execute(named, [files]).fetchall()]


def _read_disks(cluster: Cluster, record: Record) -> None:
    """Small files may still be merged, so only a reading during which none changed counts."""
    counts = "SELECT batch, count(*) FROM read_parquet(?) GROUP BY batch"
    with duckdb.connect() as db:
        while record.rows_on_disks is None:
            before = disks.copy_counts(cluster.workers)
            _await_repair(cluster, record)
            with contextlib.suppress(duckdb.IOException):
                rows = dict(db.execute(counts, [_batch_files(cluster, db)]).fetchall())
                if before == disks.copy_counts(cluster.workers):
                    record.rows_on_disks = rows


def _lose_a_file(cluster: Cluster, record: Record) -> None:
    before = set(disks.copy_counts(cluster.workers))
    with cluster.connect() as connection:
        connection.execute(f"CREATE TABLE doomed AS SELECT * FROM {LEDGERS[0]}")
    # A small one may have had out-of-order rows, which the write has sorted into another file.
    sizes = {}
    for path in (it for worker in cluster.workers for it in disks.copies_on(worker)):
        with contextlib.suppress(FileNotFoundError):
            sizes[path.name] = path.stat().st_size
    file = max(sizes.keys() - before, key=sizes.get)
    for worker in cluster.workers:
        (worker.dir / "tables" / file).unlink(missing_ok=True)
    read = make_read(-1, ("doomed",), {"adaptive": "on"})
    ask(cluster, read, lambda: None, {})
    record.loss = Loss(file, read.error)


def summary_of_rows(record: Record) -> str:
    def outcome(write) -> str:
        return "confirmed" if write.confirmed else "refused" if write.refused else "unknown"

    seen = record.batches_seen
    writes = Counter(f"{write.case} {outcome(write)}" for write in record.writes)
    unknown = [write for write in record.writes if write.adds and outcome(write) == "unknown"]
    errors = Counter(query.error.sqlstate or "lost" for query in record.queries if query.error)
    absent = errors.pop(UNDEFINED_TABLE, 0)
    return (
        f"{len(record.writes)} writes: {dict(sorted(writes.items()))}\n"
        f"{sum(write.adds.batch in seen for write in unknown)} of the unknown ones were seen\n"
        f"{len(record.reads)} reads, of which {absent} met a dropped table\n"
        f"other errors: {dict(sorted(errors.items()))}"
    )


SCENARIO = Scenario(
    Plan, KINDS, run, CHECKS, lambda record: f"{summary_of_rows(record)}\n{report.summary(record)}"
)
