"""What each fault does. It lasts as long as its function runs, and leaves its nodes running."""

import contextlib
import itertools
import os
import random
import shutil
import signal
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from harness.cluster import Cluster, Node, wait_until
from tests.checker import history, network

_FIRST_FILE_SECONDS = 10
OTHER_DISK = "with the disk of an earlier crash"


@dataclass
class Blow:
    """One fault's victims and dice. Its function may say in `detail` what it did."""

    cluster: Cluster
    nodes: list[Node]
    seconds: float
    rng: random.Random
    detail: str = ""

    @property
    def node(self) -> Node:
        return self.nodes[0]


@dataclass(frozen=True)
class Kind:
    inflict: Callable[[Blow], None]
    #: How often it is drawn, relative to the others.
    weight: int
    #: How many workers it takes. With none, it takes the coordinator.
    workers: int = 1
    #: Its longest duration, as a share of the run's longest.
    length: float = 0.1
    partition: bool = False
    #: Its shortest duration, as such a share, if that is over a second.
    least: float = 0
    #: Whether it takes copies of stored files for good.
    destroys: bool = False
    #: Whether it takes the catalog's server, and no node.
    database: bool = False


def _crash(blow: Blow) -> None:
    blow.node.kill()
    restart_later(blow)


def _crash_and_empty(blow: Blow) -> None:
    blow.node.kill()
    restart_later(blow, empty_disk=True)


def _crash_and_roll_back(blow: Blow) -> None:
    """The node gets the disk that the last such crash left, whoever's it was."""
    blow.node.kill()
    attic = blow.cluster.folder / "old-disks"
    attic.mkdir(exist_ok=True)
    older = sorted(attic.iterdir())
    shutil.copytree(blow.node.dir, attic / f"{time.time():.6f}")
    if older:
        shutil.rmtree(blow.node.dir)
        shutil.copytree(older[-1], blow.node.dir)
        blow.detail = OTHER_DISK
    restart_later(blow)


def _terminate(blow: Blow) -> None:
    os.kill(blow.node.pid, signal.SIGTERM)
    try:
        wait_until(lambda: not blow.node.alive, "SIGTERM to take effect", history.PATIENCE_SECONDS)
    finally:
        restart_later(blow)


def restart_later(blow: Blow, empty_disk: bool = False) -> None:
    # Half come back at once, before anyone has missed them.
    time.sleep(blow.rng.choice([0, blow.seconds]))
    blow.cluster.restart(blow.node, empty_disk)


def _pause(blow: Blow) -> None:
    blow.node.pause()
    time.sleep(blow.seconds)
    blow.node.resume()


def _slow(blow: Blow) -> None:
    with blow.node.slowed(10):
        time.sleep(blow.seconds)


def _damage(blow: Blow, spoil: Callable[[Path, random.Random], None]) -> None:
    """Spoils each exchange file that the worker has or writes, once. It waits for a first one."""
    spoiled, began = set(), time.monotonic()
    while time.monotonic() - began < (blow.seconds if spoiled else _FIRST_FILE_SECONDS):
        for file in set((blow.node.dir / "outputs").glob("*")) - spoiled:
            with contextlib.suppress(FileNotFoundError):
                if file.stat().st_size:
                    spoil(file, blow.rng)
                    spoiled.add(file)
        time.sleep(0.01)
    blow.detail = f"({len(spoiled)} files)"


def _truncate(file: Path, rng: random.Random) -> None:
    os.truncate(file, int(rng.random() * file.stat().st_size))


def flip_a_bit(file: Path, rng: random.Random) -> None:
    with file.open("r+b", buffering=0) as opened:
        position = rng.randrange(os.fstat(opened.fileno()).st_size)
        (byte,) = os.pread(opened.fileno(), 1, position)
        os.pwrite(opened.fileno(), bytes([byte ^ 1 << rng.randrange(8)]), position)


def _cut(blow: Blow, others: list[Node]) -> None:
    outward = [(blow.node, other) for other in others if other is not blow.node]
    inward = [(other, node) for node, other in outward]
    ways = {"(outward)": outward, "(inward)": inward, "(both ways)": outward + inward}
    blow.detail = blow.rng.choice(list(ways))
    with network.cut(ways[blow.detail]):
        time.sleep(blow.seconds)


def _cut_many_links(blow: Blow) -> None:
    """A third of the links of its workers, each one way. Most have a detour."""
    links = [(node, other) for node in blow.nodes for other in blow.cluster.workers]
    links = [blow.rng.sample(link, 2) for link in links if link[0] is not link[1]]
    links = blow.rng.sample(links, len(links) // 3 + 1)
    blow.detail = f"({len(links)} links)"
    with network.cut(links):
        time.sleep(blow.seconds)


def _cut_off_group(blow: Blow) -> None:
    """Its workers reach only each other and the coordinators."""
    others = [worker for worker in blow.cluster.workers if worker not in blow.nodes]
    with network.cut(itertools.product(blow.nodes, others)):
        time.sleep(blow.seconds)


def partition(others: Callable[[Blow], list[Node]], workers: int = 1) -> Kind:
    return Kind(lambda blow: _cut(blow, others(blow)), 2, workers, length=0.5, partition=True)


KINDS = {
    "kill": Kind(_crash, 3),
    "kill_and_empty": Kind(_crash_and_empty, 2),
    "kill_and_roll_back": Kind(_crash_and_roll_back, 2),
    "terminate": Kind(_terminate, 2),
    "pause": Kind(_pause, 4, length=1),
    "slow": Kind(_slow, 2, length=0.3),
    "truncate": Kind(lambda blow: _damage(blow, _truncate), 2, length=0.2),
    "corrupt": Kind(lambda blow: _damage(blow, flip_a_bit), 2, length=0.2),
    "cut_from_all": partition(lambda blow: blow.cluster.nodes),
    "cut_from_coordinator": partition(lambda blow: blow.cluster.coordinators),
    "cut_from_workers": partition(lambda blow: blow.cluster.workers),
    "cut_one_link": partition(lambda blow: blow.nodes, workers=2),
    "cut_many_links": Kind(_cut_many_links, 2, workers=2, length=0.5, partition=True),
    "cut_off_group": Kind(_cut_off_group, 2, workers=2, length=0.5, partition=True),
    "kill_coordinator": Kind(_crash, 1, workers=0),
    "kill_and_empty_coordinator": Kind(_crash_and_empty, 1, workers=0),
    "terminate_coordinator": Kind(_terminate, 1, workers=0),
    "pause_coordinator": Kind(_pause, 1, workers=0, length=0.2),
}

#: The only faults that may cost a client its connection.
COORDINATOR_DEATHS = {
    "kill_coordinator",
    "kill_and_empty_coordinator",
    "terminate_coordinator",
    "fail_syncs_of_coordinator",
}
