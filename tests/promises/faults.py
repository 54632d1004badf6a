"""Faults, and a watch on the nodes from outside: their memory, their lives and their disks.

A disk is destroyed only when the documents allow it: no file is short of copies.
"""

import contextlib
import os
import random
import shutil
import signal
import subprocess
import threading
import time
import traceback
from pathlib import Path
from urllib.parse import urlparse

import psycopg

from harness import namespaces, paths
from harness.cluster import Cluster, Node, wait_until
from tests.checker import network
from tests.promises.clients import connect
from tests.promises.power import Disk
from tests.promises.relay import Relay

DATABASE = "database"
RECOVERY_SECONDS = 120
WORKER = ["kill", "term", "pause", "slow", "mute", "deafen", "isolate", "cut_link", "cut_peers"]
WORKER += ["reset"]
DISK = ["empty", "roll_back"]
COORDINATOR = ["kill_coordinator", "term_coordinator", "pause_coordinator", "cut_from_workers"]
COORDINATOR += ["isolate_coordinator"]
EVERYTHING = ["kill_workers", "pause_workers", "kill_all", "pause_all"]
CATALOG = ["crash_database", "cut_from_database"]
#: Each strikes up to a tenth of the workers at once.
GROUP = ["kill_group", "term_group", "pause_group", "cut_group", "isolate_group"]
DAMAGE = ["damage_spills", "damage_spills", "damage_outputs"]


class Nemesis:
    def __init__(self, cluster: Cluster, seed: int, relay: Relay | None, disks: dict[str, Disk]):
        self.cluster, self.seed, self.relay = cluster, seed, relay
        #: Of the nodes whose death is a loss of power, and of their catalog.
        self.disks = disks
        self.faults: list[dict] = []
        #: What befell a node that was not struck, or one that did not recover.
        self.troubles: list[str] = []
        #: Of the checker's own.
        self.mishaps: list[str] = []
        self.peaks: dict[str, int] = {}
        #: For each stored file: [worker, first seen, last seen] of each stay on a disk.
        self.copies: dict[str, list[list]] = {}
        #: (query, version, kind), as seen while the query ran.
        self.pivots_seen: set[tuple] = set()
        #: The file of each, and when it began and ended.
        self.backups: list[dict] = []
        self.stopping, self.done = threading.Event(), threading.Event()
        self._lock, self._struck, self._disk_lock = threading.Lock(), set(), threading.Lock()

    def watch(self) -> None:
        """A stall of this machine is noted as a pause of every node."""
        stays, dead, last = {}, set(), time.time()
        while not self.done.wait(0.1 + len(self.cluster.workers) / 1000):
            now = time.time()
            if now - last > 0.6 + len(self.cluster.workers) / 400:
                stall = {"kind": "stall", "nodes": [node.name for node in self.cluster.nodes]}
                self.faults.append(stall | {"began": last, "healed": now, "recovered": now + 1})
            last, before, stays = now, stays, {}
            self._read_peaks()
            for worker in self.cluster.workers:
                with contextlib.suppress(OSError):
                    for file in os.listdir(worker.dir / "tables"):
                        if not (stay := before.get((worker.name, file))):
                            self.copies.setdefault(file, []).append(stay := [worker.name, now, now])
                        stay[2], stays[worker.name, file] = now, stay
            with self._lock:
                for node in self.cluster.nodes:
                    if node.name not in self._struck | dead and not node.alive:
                        dead.add(node.name)
                        self.troubles.append(f"{node.name} died unprovoked at {now:.1f}")

    def _read_peaks(self) -> None:
        for worker in self.cluster.workers:
            with contextlib.suppress(KeyError):
                peak = worker.peak_memory_bytes
                self.peaks[worker.name] = max(self.peaks.get(worker.name, 0), peak)

    def lane(self, number: int, kinds: list[str], lengths: list[float]) -> None:
        """Inflicts one fault after another. Several lanes overlap theirs."""
        rng = random.Random(f"{self.seed} lane {number}")
        while not self.stopping.wait(rng.uniform(0.3, 3)):
            kind, seconds = rng.choice(kinds), rng.choice(lengths) * rng.uniform(0.9, 1.1)
            try:
                self.inflict(kind, seconds, rng)
            except Exception:
                self.mishaps.append(traceback.format_exc())
                return

    def inflict(self, kind: str, seconds: float, rng: random.Random) -> None:
        if kind == "back_up":
            return self._back_up()
        with contextlib.ExitStack() as turn:
            if kind in DISK:
                if not self._disk_lock.acquire(blocking=False):
                    return
                turn.callback(self._disk_lock.release)
            if not (names := self._claim(kind, rng)):
                return
            turn.callback(self._struck.difference_update, names)
            nodes = [node for node in self.cluster.nodes if node.name in names]
            if kind == "roll_back":
                self._save_disk(nodes[0])
                self.stopping.wait(rng.uniform(1, 8))
            if kind in DISK and not self._may_lose_a_disk():
                return
            if kind == "retire" and not self._retire(nodes[0]):
                return
            queued = kind not in DISK and rng.random() < 0.5 and self._await_pivot()
            self._read_peaks()
            fault = {"kind": kind, "nodes": names, "began": time.time(), "met_queue": queued}
            self.faults.append(fault)
            with self._struck_by(kind, nodes, rng, fault):
                time.sleep(seconds)
                self._read_peaks()
            if kind == "retire":
                self._alter_worker(nodes[0], "RESUME")
            fault["healed"] = time.time()
            try:
                wait_until(lambda: self._recovered(names), "recovery", RECOVERY_SECONDS)
            except TimeoutError:
                self.troubles.append(f"not active {RECOVERY_SECONDS} s after {fault}")
            fault["recovered"] = time.time()

    def _claim(self, kind: str, rng: random.Random) -> list[str]:
        """Of several coordinators one is spared, unless all nodes are killed."""
        workers = [node.name for node in self.cluster.workers]
        coordinators = [node.name for node in self.cluster.coordinators]
        whole = dict(zip(EVERYTHING, [workers] * 2 + [workers + coordinators] * 2, strict=True))
        whole |= {"crash_database": [DATABASE], "lose_answers": [DATABASE]}
        with self._lock:
            if kind in whole:
                names = [] if self._struck & set(whole[kind]) else whole[kind]
            else:
                role = (
                    workers
                    if kind in [*WORKER, *GROUP, *DISK, *DAMAGE, "retire", "cut_pair"]
                    else coordinators
                )
                free = [name for name in role if name not in self._struck]
                count = 2 if kind in ("cut_link", "cut_pair") else 1
                if kind in GROUP:
                    count = rng.randint(2, max(2, len(workers) // 10))
                names = rng.sample(free, count) if len(free) >= count + (len(role) > 1) else []
            self._struck.update(names)
        return names

    @contextlib.contextmanager
    def _struck_by(self, kind: str, nodes: list[Node], rng: random.Random, fault: dict):
        cluster, node = self.cluster, nodes[0] if nodes else None
        outward = [(node, other) for other in cluster.nodes if other is not node]
        to_workers = [link for link in outward if link[1].role == "worker"]
        others = [it for it in cluster.nodes if it.name not in fault["nodes"]]
        loses_disk = kind in DISK or kind == "retire"
        if kind.startswith(("kill", "term")) or loses_disk:
            for it in nodes:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(it.pid, signal.SIGTERM if kind.startswith("term") else signal.SIGKILL)
            try:
                wait_until(lambda: not any(it.alive for it in nodes), "an exit")
            except TimeoutError:
                self.troubles.append(f"{node.name} was still there 60 s after {kind}")
            if self.disks and kind.startswith("kill"):
                self._lose_power(nodes)
            if loses_disk or node.role == "coordinator" and rng.random() < 0.5:
                shutil.rmtree(node.dir, ignore_errors=True)
            if kind == "roll_back":
                node.dir.with_suffix(".old").rename(node.dir)
            yield
            for it in nodes:
                cluster.restart(it)
        elif kind.startswith("pause"):
            for it in nodes:
                it.pause()
            yield
            for it in nodes:
                it.resume()
        elif kind == "lose_answers":
            self.relay.lossy.value = 1
            yield
            self.relay.lossy.value = 0
        elif kind == "crash_database":
            cluster.postgres.crash()
            yield
            cluster.postgres.start()
        else:
            with {
                "slow": lambda: node.slowed(6),
                "damage_spills": lambda: _damaging(
                    [it.dir / "spills" for it in cluster.workers], fault
                ),
                "damage_outputs": lambda: _damaging([node.dir / "outputs"], fault),
                "reset": lambda: _resetting(node),
                "mute": lambda: network.cut(outward),
                "deafen": lambda: network.cut(_back(outward)),
                "isolate": lambda: network.cut(outward + _back(outward)),
                "cut_link": lambda: network.cut(_some_way([tuple(nodes)], rng)),
                "cut_peers": lambda: network.cut(_some_way(to_workers, rng)),
                "cut_from_workers": lambda: network.cut(_some_way(to_workers, rng)),
                "cut_group": lambda: network.parted(
                    nodes, [it for it in others if it.role == "worker"]
                ),
                "cut_pair": lambda: network.parted(nodes[:1], nodes[1:]),
                "isolate_group": lambda: network.parted(nodes, others),
                "isolate_coordinator": lambda: network.isolated(node),
                "cut_from_database": lambda: network.cut_from_port(
                    node, urlparse(cluster.postgres.url).port
                ),
            }[kind]():
                yield

    def _lose_power(self, nodes: list[Node]) -> None:
        """The catalog is on the coordinators' machine."""
        names = [it.name for it in nodes]
        if all(it.name in names for it in self.cluster.coordinators):
            names.append(DATABASE)
        if not all([self.disks[name].lose_power() for name in names]):
            self.mishaps.append(f"a write that was not synced outlived the power of {names}")

    def _back_up(self) -> None:
        """The first is kept, and the last two."""
        number = len(self.backups) % 2 if self.backups else "first"
        file = self.cluster.folder.with_name(f"backup-{number}.db")
        command = [paths.PROGRAM, "backup", "--catalog", self.cluster.catalog, "--to", file]
        began, done = time.time(), subprocess.run(command, capture_output=True, text=True)
        if done.returncode:
            self.troubles.append(f"a backup failed: {done.stderr}")
        else:
            self.backups.append({"file": str(file), "began": began, "ended": time.time()})
        self.stopping.wait(8)

    def _alter_worker(self, worker: Node, verb: str) -> None:
        sql = f"ALTER WORKER '{worker.name}' {verb}"
        wait_until(lambda: self.ask(sql) is not None, sql, RECOVERY_SECONDS)

    def _retire(self, worker: Node) -> bool:
        """As soon as it is `retired`, its disk may be destroyed, whatever befalls the others."""
        self._alter_worker(worker, "RETIRE")
        state = f"SELECT state FROM system.workers WHERE name = '{worker.name}'"
        try:
            return wait_until(lambda: self.ask(state) == [("retired",)], state, RECOVERY_SECONDS)
        except TimeoutError:
            self.troubles.append(f"{worker.name} had not retired after {RECOVERY_SECONDS} s")
            self._alter_worker(worker, "RESUME")
            return False

    def _save_disk(self, worker: Node) -> None:
        """As a snapshot would. A file that goes meanwhile is simply not in it."""
        old = worker.dir.with_suffix(".old")
        shutil.rmtree(old, ignore_errors=True)
        subprocess.run(["cp", "-a", worker.dir, old], stderr=subprocess.DEVNULL)

    def ask(self, sql: str, coordinator: Node | None = None) -> list[tuple] | None:
        """None if no coordinator that is well answers."""
        well = [node for node in self.cluster.coordinators if node.name not in self._struck]
        if coordinator or well:
            door = (coordinator or random.choice(well)).doors["sql"]
            with contextlib.suppress(psycopg.Error), connect(door) as connection:
                cursor = connection.execute(sql)
                return cursor.fetchall() if cursor.description else []
        return None

    def _may_lose_a_disk(self) -> bool:
        deadline = time.time() + 20
        while time.time() < deadline and not self.stopping.wait(0.1):
            if self.ask("SELECT sum(files_under_replicated) FROM system.tables") == [(0,)]:
                return True
        return False

    def _await_pivot(self) -> bool:
        """Waits up to a second for a running query's next pivot. Says whether any is queued."""
        deadline, queued = time.time() + 1, False
        sql = """
            SELECT query_id, a.plan_version, kind FROM system.adaptations a
            JOIN system.queries USING (query_id) WHERE state = 'running'
            UNION ALL SELECT NULL, NULL, 'queued' FROM system.queries WHERE state = 'queued'"""
        while time.time() < deadline and DATABASE not in self._struck:
            rows = set(self.ask(sql) or [])
            pivots = rows - {(None, None, "queued")}
            queued, is_news = rows != pivots, not pivots <= self.pivots_seen
            self.pivots_seen |= pivots
            if is_news:
                break
            time.sleep(0.03)
        return queued

    def _recovered(self, names: list[str]) -> bool:
        """Whether every coordinator that is well has every worker that is well."""
        time.sleep(0.2)
        others = self._struck - set(names)
        wanted = {node.name for node in self.cluster.workers} - others
        if DATABASE in others:
            return False
        for node in self.cluster.coordinators:
            if node.name not in others:
                rows = self.ask("SELECT name FROM system.workers WHERE state = 'active'", node)
                if rows is None or not wanted <= {name for (name,) in rows}:
                    return False
        return True


def _back(links: list[tuple]) -> list[tuple]:
    return [(to, source) for source, to in links]


def _some_way(links: list[tuple], rng: random.Random) -> list[tuple]:
    return rng.choice([links, _back(links), links + _back(links)])


@contextlib.contextmanager
def _damaging(folders: list[Path], fault: dict):
    """Flips a bit in a file of these folders, or cuts it short, about three times a second."""
    done, rng, fault["files"] = threading.Event(), random.Random(fault["began"]), 0

    def damage() -> None:
        while not done.wait(0.02):
            # The file may go at any moment, and there may be none, or an empty one.
            with contextlib.suppress(OSError, IndexError, ValueError):
                path = rng.choice([it for top in folders for it in top.rglob("*") if it.is_file()])
                with path.open("r+b", buffering=0) as file:
                    at = rng.randrange(path.stat().st_size)
                    if rng.random() < 0.25:
                        file.truncate(at)
                    else:
                        flipped = os.pread(file.fileno(), 1, at)[0] ^ 1 << rng.randrange(8)
                        os.pwrite(file.fileno(), bytes([flipped]), at)
                fault["files"] += 1
                done.wait(0.3)

    thread = threading.Thread(target=damage)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()


@contextlib.contextmanager
def _resetting(worker: Node):
    """A partition that answers: each packet of the worker's connections breaks its connection."""
    table, port = f"reset_{worker.group}", worker.address.rpartition(":")[2]
    matches = [f"ct mark {worker.group}", f"ct original proto-dst {port}"]
    rules = "".join(f"tcp flags & rst == 0 {it} reject with tcp reset\n" for it in matches)
    chain = f"chain rules {{\ntype filter hook input priority 0\n{rules}}}"
    namespaces.run(["nft", "-f", "-"], f"table ip {table} {{\n{chain}\n}}\n")
    try:
        yield
    finally:
        namespaces.run(["nft", "delete", "table", "ip", table])
