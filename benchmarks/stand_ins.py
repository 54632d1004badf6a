"""A real coordinator and catalog of 80 TB, with hundreds of workers that only pretend to read.

Real: the coordinator, its catalog, the clients, and every message and socket to the workers.
Pretended: the files, which are only listed, and the tasks. A stand-in waits for as long as a task's
rows would take, and reports plausible counts. No rows move between workers, so this shows what the
coordinator allows, and nothing of disks or of the exchange. Build its two programs first:

    cargo build --release -p pivotwell -p pivotwell-catalog --bins --examples
"""

import argparse
import contextlib
import json
import os
import random
import re
import socket
import statistics
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import psycopg

from harness import paths
from harness.cluster import Node, wait_until
from harness.postgres import Postgres

_EXAMPLES = Path(paths.PROGRAM).parent / "examples"
_COLUMNS = """shipment BIGINT, customer BIGINT, depot INT, at TIMESTAMP, status TEXT, scanner INT,
    day DATE, weight NUMERIC(10, 2), note TEXT, carrier INT"""
_SHARE_OF_FILES = {"scans": 0.75, "shipments": 0.25}
_KEYS = 10**12
_COORDINATOR_CORES = 8
_JOIN = """SELECT count(*), max(a.weight + b.weight)
    FROM scans a JOIN shipments b ON a.shipment = b.shipment"""


class StandIns:
    """The process that has all of them."""

    def __init__(self, process: subprocess.Popen[str], slots: int) -> None:
        self.process, self.slots = process, slots

    def totals(self) -> dict[str, int]:
        assert self.process.stdin and self.process.stdout
        print(file=self.process.stdin, flush=True)
        return dict(json.loads(self.process.stdout.readline()))


@dataclass
class Coordinator:
    node: Node

    def connect(self) -> psycopg.Connection:
        url = f"postgresql://analyst@{self.node.doors['sql']}/pivotwell"
        return psycopg.connect(url, autocommit=True)

    def page(self, path: str) -> str:
        """Empty until it listens."""
        try:
            with urllib.request.urlopen(f"http://{self.node.doors['http']}/{path}") as page:
                return str(page.read(), "utf-8")
        except OSError:
            return ""


@contextlib.contextmanager
def started_coordinator(folder: Path, catalog: str, most_running: int) -> Iterator[Coordinator]:
    with contextlib.ExitStack() as stack:
        doors = {}
        for door in "sql", "flight", "http", "listen":
            free = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
            doors[door] = f"127.0.0.1:{free.getsockname()[1]}"
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:_COORDINATOR_CORES]))
    command = ["taskset", "-c", cores, str(paths.PROGRAM), "coordinator", "--name=coordinator"]
    command += [f"--{door}={address}" for door, address in doors.items()]
    command += [f"--dir={folder}/coordinator", f"--catalog={catalog}", "--log=warn"]
    with subprocess.Popen([*command, f"--max-running={most_running}"]) as process:
        try:
            node = Node("coordinator", "coordinator", process.pid, doors["listen"], folder, command)
            node.doors = doors
            wait_until(lambda: Coordinator(node).page("metrics"), "the coordinator", 300)
            yield Coordinator(node)
        finally:
            process.terminate()


def fill(folder: Path, catalog: str, options: argparse.Namespace) -> None:
    (folder / "inventory").touch()
    with (
        started_coordinator(folder, catalog, 1) as coordinator,
        joined(coordinator, options),
        coordinator.connect() as connection,
    ):
        for table in _SHARE_OF_FILES:
            connection.execute(f"CREATE TABLE {table} ({_COLUMNS})".encode())
    for table, share in _SHARE_OF_FILES.items():
        sizes = [int(options.files * share), options.mib_a_file, _KEYS, options.workers]
        command = [str(_EXAMPLES / "fill_catalog"), catalog, table, *map(str, sizes)]
        subprocess.run([*command, folder / "inventory"], check=True)


@contextlib.contextmanager
def joined(coordinator: Coordinator, options: argparse.Namespace) -> Iterator[StandIns]:
    command = [str(_EXAMPLES / "stand_ins"), f"--coordinator={coordinator.node.address}"]
    command += [
        f"--inventory={coordinator.node.dir}/inventory",
        f"--dir={coordinator.node.dir}/stand-ins",
    ]
    command += [f"--workers={options.workers}"]
    command += [f"--slots={options.slots}", f"--nanoseconds-a-row={options.nanoseconds_a_row}"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as it:
        with coordinator.connect() as connection:
            active = "SELECT * FROM system.workers WHERE state = 'active'"
            wait_until(lambda: connection.execute(active).rowcount == options.workers, "all", 300)
        yield StandIns(it, options.workers * options.slots)


def milliseconds(connection: psycopg.Connection, sql: str) -> float:
    started = time.perf_counter()
    assert connection.execute(sql.encode()).rowcount >= 1
    return 1000 * (time.perf_counter() - started)


def lookup(connection: psycopg.Connection) -> float:
    return milliseconds(
        connection, f"SELECT * FROM scans WHERE shipment = {random.randrange(1, _KEYS)}"
    )


def describe(times: list[float]) -> str:
    median, high = (statistics.quantiles(times, n=100, method="inclusive")[at] for at in (49, 98))
    return f"median {median:.1f} ms, 99th percentile {high:.1f}, worst {max(times):.0f}"


@contextlib.contextmanager
def counting_steps(coordinator: Coordinator) -> Iterator[None]:
    """Prints how much processor time the scheduler's steps have taken meanwhile."""

    def read() -> dict[str, float]:
        pattern = r'scheduler_step_seconds_(?:bucket\{le=")?([^" ]+)\S* (\S+)'
        found = re.findall(pattern, coordinator.page("metrics"))
        return {key: float(value) for key, value in found}

    before = read()
    yield
    steps = {key: value - before[key] for key, value in read().items()}
    limits = ("0.003", "0.01", "0.03", "0.1")
    longer = (f"{steps['count'] - steps[it]:.0f} over {1000 * float(it):.0f} ms" for it in limits)
    print(f"  {steps['count']:.0f} steps took {steps['sum']:.1f} s: {', '.join(longer)}")


def beside_lookups(coordinator: Coordinator, stand_ins: StandIns, name: str, sql: str) -> None:
    before, times = stand_ins.totals(), list[float]()
    with (
        counting_steps(coordinator),
        coordinator.connect() as long,
        coordinator.connect() as short,
        ThreadPoolExecutor(1) as pool,
    ):
        running = pool.submit(milliseconds, long, sql)
        while not running.done() or len(times) < 2:
            times.append(lookup(short))
            time.sleep(0.01)
        seconds = running.result() / 1000
        done = {key: value - before[key] for key, value in stand_ins.totals().items()}
        print(
            f"{name}: {seconds:.1f} s, {done['tasks'] - len(times)} tasks, slots "
            f"{done['busy_microseconds'] / 1e6 / seconds / stand_ins.slots:.0%} busy, "
            f"{done['rows_local'] / done['rows_scanned']:.0%} of rows read where they lie"
        )
        print("  lookups meanwhile:", describe(times))


def crowd(coordinator: Coordinator, options: argparse.Namespace) -> None:
    with counting_steps(coordinator), contextlib.ExitStack() as stack:
        connections = [stack.enter_context(coordinator.connect()) for _ in range(options.queries)]
        short = stack.enter_context(coordinator.connect())
        pool = stack.enter_context(ThreadPoolExecutor(options.queries))
        running = [pool.submit(milliseconds, connection, _JOIN) for connection in connections]
        for connection in connections:
            stack.callback(connection.cancel)
        times, until = list[float](), time.monotonic() + options.crowd_seconds
        while time.monotonic() < until or len(times) < 2:
            times.append(lookup(short))
            time.sleep(0.01)
        assert not any(query.done() and query.exception() for query in running)
        print(f"{options.queries} joins at once, and lookups:", describe(times))


def measure(coordinator: Coordinator, stand_ins: StandIns, options: argparse.Namespace) -> None:
    with coordinator.connect() as connection:
        lookup(connection)
        print("lookup:", describe([lookup(connection) for _ in range(300)]))
        first_rows = [milliseconds(connection, "SELECT * FROM scans LIMIT 1") for _ in range(300)]
        print("LIMIT 1:", describe(first_rows))
    print(f"peak memory so far: {coordinator.node.peak_memory_bytes >> 20} MiB")
    if "scan" in options.parts:
        beside_lookups(coordinator, stand_ins, "scan", "SELECT max(weight) FROM scans")
    if "join" in options.parts:
        beside_lookups(coordinator, stand_ins, "join", _JOIN)
    if "crowd" in options.parts:
        crowd(coordinator, options)
    print(f"peak memory: {coordinator.node.peak_memory_bytes >> 20} MiB")


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.stand_ins", description=__doc__)
    parser.add_argument("--parts", nargs="*", default=["scan", "join", "crowd"])
    parser.add_argument("--files", type=int, default=3_600_000)
    parser.add_argument("--mib-a-file", type=int, default=22)
    parser.add_argument("--workers", type=int, default=240)
    parser.add_argument("--slots", type=int, default=32)
    parser.add_argument("--nanoseconds-a-row", type=int, default=100)
    parser.add_argument("--queries", type=int, default=200)
    parser.add_argument("--crowd-seconds", type=float, default=20)
    parser.add_argument("--catalog", choices=["sqlite", "postgres"], default="sqlite")
    parser.add_argument("--dir", type=Path, help="keeps a SQLite catalog for the next run")
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        scratch = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="pivotwell-bench-")))
        folder = options.dir or scratch
        folder.mkdir(parents=True, exist_ok=True)
        catalog = f"{folder}/catalog.db"
        if options.catalog == "postgres":
            catalog = stack.enter_context(contextlib.closing(Postgres())).url
        if not (folder / "inventory").exists():
            fill(folder, catalog, options)
        print(f"{options.files:,} files on {options.workers} stand-ins, in {options.catalog}")
        started = time.monotonic()
        coordinator = stack.enter_context(started_coordinator(folder, catalog, options.queries + 1))
        stand_ins = stack.enter_context(joined(coordinator, options))
        print(f"all joined after {time.monotonic() - started:.0f} s")
        measure(coordinator, stand_ins, options)


if __name__ == "__main__":
    main()
