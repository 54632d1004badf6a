"""The faults of a run that writes.

Two workers are always spared, so that a write can have its copies. Copies are destroyed on one disk
at a time: the next waits until `files_under_replicated` has been 0, which is what the docs ask.
"""

import contextlib
import shutil
import time
from dataclasses import replace
from pathlib import Path

import psycopg

from harness import disks
from harness.cluster import Cluster, Node, wait_until
from tests.checker import faults, history
from tests.checker.faults import Blow, Kind
from tests.checker.record import Fault
from tests.checker.several import NemesisOfSeveral
from tests.checker.takeover import faults as of_coordinators
from tests.checker.writes.record import Record

_SPARED_WORKERS = 2
_COPIES_SPOILED = 3


def keep_old_disks(cluster: Cluster) -> None:
    for worker in cluster.workers:
        shutil.copytree(worker.dir, _old_disk(cluster, worker))


def _old_disk(cluster: Cluster, worker: Node) -> Path:
    return cluster.folder / "old-disks" / worker.name


def _roll_back(blow: Blow) -> None:
    """The worker gets the disk that it had when this last befell it, or at the start."""
    blow.node.kill()
    old = _old_disk(blow.cluster, blow.node)
    newer = blow.node.dir.rename(old.with_suffix(".newer"))
    old.rename(blow.node.dir)
    newer.rename(old)
    faults.restart_later(blow)


def _spoil_copies(blow: Blow) -> None:
    """It lasts until each spoiled copy is whole again, or gone."""
    counts, good = disks.copy_counts(blow.cluster.workers), {}
    copies = [path for path in disks.copies_on(blow.node) if counts[path.name] > 1]
    for path in blow.rng.sample(copies, min(len(copies), _COPIES_SPOILED)):
        with contextlib.suppress(FileNotFoundError):
            good[path] = path.read_bytes()
            faults.flip_a_bit(path, blow.rng)
    blow.detail = f"({len(good)} files)"

    def is_mended(path: Path) -> bool:
        with contextlib.suppress(FileNotFoundError):
            return path.read_bytes() == good[path]
        return True

    wait_until(lambda: all(map(is_mended, good)), "good copies", history.PATIENCE_SECONDS)
    # The catalog hears of a copy that is gone within one round of the keeper.
    time.sleep(blow.seconds)


_UNCHANGED = [
    *("kill", "terminate", "pause", "cut_from_all", "cut_from_coordinator", "cut_from_workers"),
    *("kill_and_empty_coordinator", "terminate_coordinator"),
]

KINDS = {name: faults.KINDS[name] for name in _UNCHANGED} | {
    "kill_and_empty": replace(faults.KINDS["kill_and_empty"], weight=4, destroys=True),
    "kill_and_roll_back": Kind(_roll_back, 4, destroys=True),
    "spoil_copies": Kind(_spoil_copies, 1, destroys=True),
    "kill_coordinator": replace(faults.KINDS["kill_coordinator"], weight=3),
    "pause_coordinator": replace(faults.KINDS["pause_coordinator"], weight=2, length=1),
    "cut_coordinator_from_workers": of_coordinators.KINDS["cut_coordinator_from_workers"],
}
USUAL_KINDS = list(KINDS)

#: These need `--catalog postgres`, and strike only if they are asked for.
DATABASE_KINDS = ["restart_database", "cut_coordinator_from_database", "cut_coordinator_from_all"]
KINDS |= {name: of_coordinators.KINDS[name] for name in DATABASE_KINDS}

#: These make a holder late rather than absent, so that it is raced. They too must be asked for.
LAGGING_KINDS = ["slow", "cut_one_link", "cut_many_links", "cut_off_group"]
KINDS |= {name: faults.KINDS[name] for name in LAGGING_KINDS}


class Nemesis(NemesisOfSeveral):
    KINDS = KINDS

    def __init__(self, cluster: Cluster, record: Record, clients, longest_seconds: float):
        super().__init__(cluster, record, clients, longest_seconds)
        #: The worker whose copies were destroyed, until they have been made again.
        self._bereft: str | None = None
        self._bereft_is_back = False

    def _victims(self, kind: Kind, free: list[Node]) -> list[Node]:
        if self._bereft and self._bereft_is_back and self._is_whole():
            self._bereft = None
        too_few = kind.workers and len(free) - kind.workers < _SPARED_WORKERS
        if too_few or (kind.destroys and self._bereft):
            return []
        victims = super()._victims(kind, free)
        if kind.destroys:
            self._bereft, self._bereft_is_back = victims[0].name, False
        return victims

    def _is_whole(self) -> bool:
        short = "SELECT name FROM system.tables WHERE files_under_replicated > 0"
        with contextlib.suppress(psycopg.OperationalError):
            return not set(self._doors) <= self._struck and not history.select(self._doors, short)
        return False

    def _strike(self, fault: Fault, blow: Blow) -> None:
        super()._strike(fault, blow)
        self._bereft_is_back |= self.KINDS[fault.kind].destroys

    def _recovered(self, nodes: list[Node]) -> bool:
        if not self._bereft_is_back and nodes[0].name == self._bereft:
            self._check_claim(nodes[0])
        return super()._recovered(nodes)

    def _check_claim(self, worker: Node) -> None:
        claim = (
            "SELECT stored_files FROM system.workers "
            f"WHERE name = '{worker.name}' AND state = 'active'"
        )
        before = disks.copies_on(worker)
        with contextlib.suppress(psycopg.OperationalError):
            for row in history.select(self._doors, claim):
                if row["stored_files"] > (held := len({*before, *disks.copies_on(worker)})):
                    self._record.false_claims.append(
                        f"{worker.name} was active at {time.time():.1f} with "
                        f"{row['stored_files']} files to its name, and {held} on its disk"
                    )
