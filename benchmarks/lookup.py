"""What the coordinator adds to the shortest statements, beside another build of the program.

Both run at once, and take the same statements in turns, so that a machine that drifts slows both.
The processor time is that of the coordinator and its sandboxes.
"""

import argparse
import contextlib
import os
import tempfile
import time
from pathlib import Path
from statistics import median

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq

from harness import paths
from harness.cluster import Cluster

_STATEMENTS = {
    "no table": "SELECT {}",
    "stored table": "SELECT twice / 2 FROM stored WHERE id = {}",
    "external table": "SELECT twice / 2 FROM outside WHERE id = {}",
    "join": "SELECT o.id FROM outside o JOIN stored s USING (id) WHERE s.id = {}",
}
_ROWS = 10_000


def _processor_seconds(cluster: Cluster) -> float:
    pids = [cluster.coordinator.pid, *cluster.coordinator.sandboxes]
    fields = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids]
    return sum(int(it[11]) + int(it[12]) for it in fields) / os.sysconf("SC_CLK_TCK")


def _fill(connection: psycopg.Connection, file: Path) -> None:
    connection.execute(f"CREATE EXTERNAL TABLE outside STORED AS PARQUET LOCATION '{file}'")
    connection.execute("CREATE TABLE stored AS SELECT * FROM outside")
    connection.execute("ANALYZE")


def _seconds(connection: psycopg.Connection, sql: str, key: int) -> float:
    started = time.perf_counter()
    assert connection.execute(sql.format(key)).fetchall() == [(key,)]
    return time.perf_counter() - started


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.lookup", description=__doc__)
    parser.add_argument("--against", type=Path, help="the other program")
    parser.add_argument("--count", type=int, default=1000, help="of each statement")
    options = parser.parse_args()
    programs = [paths.PROGRAM, *filter(None, [options.against])]
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        table = pa.table({"id": range(_ROWS), "twice": range(0, 2 * _ROWS, 2)})
        pq.write_table(table, folder / "t.parquet")
        clusters = [
            stack.enter_context(Cluster(folder / str(at), [folder], workers=2, program=program))
            for at, program in enumerate(programs)
        ]
        connections = [stack.enter_context(cluster.connect()) for cluster in clusters]
        for connection in connections:
            _fill(connection, folder / "t.parquet")
        for name, sql in _STATEMENTS.items():
            before = [_processor_seconds(cluster) for cluster in clusters]
            rounds = [
                [_seconds(connection, sql, key % _ROWS) for connection in connections]
                for key in range(options.count)
            ]
            for at, program in enumerate(programs):
                used = (_processor_seconds(clusters[at]) - before[at]) / options.count
                waited = median(times[at] for times in rounds)
                print(f"{name}: {1e3 * waited:.2f} ms, processor {1e3 * used:.2f} ms, {program}")


if __name__ == "__main__":
    main()
