"""The clusters of the rehearsal: a real coordinator, with stand-ins or with real workers."""

import contextlib
import json
import os
import re
import socket
import subprocess
import tempfile
import urllib.request
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from benchmarks.rehearsal import tables
from harness import datasets, paths
from harness.answers import Expected
from harness.client import Client
from harness.cluster import Cluster, Node, RemoteCluster, wait_until
from harness.oracle import Oracle
from harness.statistics import Size, Sizes

STAND_INS = paths.PROGRAM.parent / "examples" / "stand_ins"
_COORDINATOR_CORES = 8
_SECONDS_TO_START = 300
#: `ANALYZE` would read a smaller table, and the stand-ins have no rows to give it.
_FEWEST_ROWS_SUMMARIZED = 1_000_000
_TYPES = {"DOUBLE": "DOUBLE PRECISION", "BLOB": "BYTEA", "FLOAT": "REAL"}


class Shape(NamedTuple):
    workers: int
    slots: int

    @staticmethod
    def parse(text: str) -> "Shape":
        return Shape(*map(int, text.split("x")))

    def __str__(self) -> str:
        return f"{self.workers}x{self.slots}"

    @property
    def all_slots(self) -> int:
        return self.workers * self.slots


@dataclass
class Stage:
    """A coordinator that has a suite's tables."""

    shape: Shape
    coordinator: Node
    #: The number of rows in all tables, over that on a cluster of one slot.
    data_factor: float
    #: Makes tasks wait for this share of their time. Real workers cannot.
    set_pace: Callable[[float], None] | None = None
    #: The right answer, where it is known.
    expect: Callable[[str], Expected] | None = None

    @property
    def sql(self) -> RemoteCluster:
        return RemoteCluster(self.coordinator.doors["sql"])

    def sizes(self) -> Sizes:
        with contextlib.closing(Client(self.sql)) as client:
            listed = client.records("SELECT name, row_count, size_bytes FROM system.tables")
        return {name: Size(*size) for name, *size in listed}

    def scheduler_metrics(self) -> dict[str, float]:
        """`events`, the steps' `count` and `sum`, and how many were within each bound."""
        page = _page(self.coordinator, "metrics")
        steps = r'scheduler_step_seconds_(?:bucket\{le=")?([^" ]+)\S* (\S+)'
        found = re.findall(steps, page) + re.findall(r"scheduler_(events)_total (\S+)", page)
        return {key: float(value) for key, value in found}

    def resident_bytes(self) -> int:
        pages = Path(f"/proc/{self.coordinator.pid}/statm").read_text().split()[1]
        return int(pages) * os.sysconf("SC_PAGE_SIZE")


def _page(coordinator: Node, path: str) -> str:
    """Empty until it listens."""
    try:
        with urllib.request.urlopen(f"http://{coordinator.doors['http']}/{path}") as page:
            return str(page.read(), "utf-8")
    except OSError:
        return ""


@contextlib.contextmanager
def _coordinator(folder: Path) -> Iterator[Node]:
    with contextlib.ExitStack() as stack:
        doors = {}
        for door in "sql", "flight", "http", "listen":
            free = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
            doors[door] = f"127.0.0.1:{free.getsockname()[1]}"
    command = [str(paths.PROGRAM), "coordinator", "--name=coordinator", "--log=error"]
    command += [f"--{door}={address}" for door, address in doors.items()]
    command += [
        f"--dir={folder}/coordinator",
        f"--catalog={folder}/catalog.db",
        "--max-running=210",
    ]
    threads = {"TOKIO_WORKER_THREADS": str(_COORDINATOR_CORES)}
    with subprocess.Popen(command, env=os.environ | threads) as process:
        try:
            node = Node("coordinator", "coordinator", process.pid, doors["listen"], folder, command)
            node.doors = doors
            wait_until(lambda: _page(node, "metrics"), "the coordinator", _SECONDS_TO_START)
            yield node
        finally:
            process.kill()


def _source(suite: str, name: str, table: tables.Description) -> str:
    """Nobody computes its rows. Their number and their cost decide how the load is cut."""
    if suite == "freight":
        return f"SELECT * FROM freight('{name}', {table['scale']})"
    columns = (
        f'''NULL::{_TYPES.get(it["type"], it["type"])} AS "{it["name"]}"'''
        for it in table["columns"]
    )
    return f"SELECT {', '.join(columns)} FROM generate_series(1::int8, {table['rows']})"


@contextlib.contextmanager
def of_stand_ins(suite: str, shape: Shape, bytes_a_slot: float, sql: str = "") -> Iterator[Stage]:
    """If `sql` is given, it loads only the tables that this names."""
    described = tables.full_size(suite, shape.all_slots, bytes_a_slot)
    described = {name: it for name, it in described.items() if name in sql.lower() or not sql}
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="pivotwell-")))
        coordinator = stack.enter_context(_coordinator(folder))
        with contextlib.closing(Client(RemoteCluster(coordinator.doors["sql"]))) as client:
            for name, table in described.items() if suite == "freight" else ():
                # The generator's own count decides what is loaded.
                plan = str(client.records(f"EXPLAIN {_source(suite, name, table)}"))
                table["rows"] = int(re.findall(r"estimated rows=(\d+)", plan)[-1])
        (folder / "tables.json").write_text(json.dumps(described))
        command = [str(STAND_INS), f"--coordinator={coordinator.address}", f"--dir={folder}/disks"]
        command += [f"--tables={folder}/tables.json"]
        command += [f"--workers={shape.workers}", f"--slots={shape.slots}"]
        threads = {"TOKIO_WORKER_THREADS": str(_COORDINATOR_CORES)}
        fleet = stack.enter_context(
            subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=os.environ | threads
            )
        )
        # Whichever of the two outlived the other would complain.
        stack.callback(fleet.kill)
        stack.callback(coordinator.pause)

        def set_pace(pace: float) -> None:
            assert fleet.stdin and fleet.stdout
            fleet.stdin.write(b"%d\n" % round(1000 * pace))
            fleet.stdin.flush()
            if not fleet.stdout.readline():
                raise RuntimeError("the stand-ins have ended")

        stage = Stage(shape, coordinator, shape.all_slots, set_pace)
        with contextlib.closing(Client(stage.sql)) as client:
            active = "SELECT name FROM system.workers WHERE state = 'active'"
            wait_until(
                lambda: fleet.poll() or len(client.records(active)) == shape.workers,
                "the stand-ins",
                _SECONDS_TO_START,
            )
            set_pace(0)
            for name, table in described.items():
                client.execute(f"CREATE TABLE {name} AS {_source(suite, name, table)}")
                if table["rows"] >= _FEWEST_ROWS_SUMMARIZED:
                    client.execute(f"ANALYZE {name}")
        yield stage


@contextlib.contextmanager
def of_real_workers(suite: str, shape: Shape, scale: float) -> Iterator[Stage]:
    data = datasets.dataset(suite, scale, disorder=0.01 if suite == "freight" else 0)
    memory = "2GiB" if shape.slots > 1 else "1GiB"
    with (
        tempfile.TemporaryDirectory(prefix="pivotwell-") as folder,
        Cluster(Path(folder), [data.folder], *shape, memory, "2GiB") as cluster,
        contextlib.closing(Client(cluster)) as client,
        contextlib.closing(Oracle(data.tables, 4)) as oracle,
    ):
        for name, files in data.tables.items():
            client.execute(f"CREATE EXTERNAL TABLE thin STORED AS PARQUET LOCATION '{files}/'")
            client.execute(f"CREATE TABLE {name} AS SELECT * FROM thin")
            client.execute("DROP TABLE thin")
        yield Stage(shape, cluster.coordinator, 1, expect=oracle.expect)
