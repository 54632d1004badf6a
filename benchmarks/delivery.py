"""How fast ten million rows reach a client on loopback, and what the coordinator holds meanwhile.

Each client reads the same join, with 4 columns and with 16, and every count of rows is checked.
The time is from sending the query to the last row. Memory is the coordinator's resident size.
"""

import argparse
import os
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path
from statistics import median

from benchmarks import local
from harness import flight, paths
from harness.cluster import Cluster

_JOIN = "FROM lineitem JOIN supplier ON s_suppkey = l_suppkey WHERE l_orderkey <= {last_order}"
_COLUMNS = {4: "l_orderkey, l_extendedprice, l_shipdate, s_name", 16: "lineitem.*"}


def psql_copy(cluster: Cluster, sql: str) -> int:
    command = ["psql", cluster.url, "-X", "-c", rf"\copy ({sql}) TO '{os.devnull}' CSV"]
    return int(subprocess.check_output(command).split()[-1])


def libpq(binary: bool) -> Callable[[Cluster, str], int]:
    """Takes the rows in chunks as libpq parses them, and makes no Python objects of them."""

    def read(cluster: Cluster, sql: str) -> int:
        with cluster.connect() as connection:
            pq, rows = connection.pgconn, 0
            pq.send_query_params(sql.encode(), None, result_format=int(binary))
            pq.set_chunked_rows_mode(10_000)
            while result := pq.get_result():
                assert not result.error_message, result.error_message
                rows += result.ntuples
            return rows

    return read


def arrow(cluster: Cluster, sql: str) -> tuple[int, int]:
    """The rows and the bytes of the Arrow batches that ADBC hands to Python."""
    with flight.connect(cluster) as connection, connection.cursor() as cursor:
        cursor.execute(sql)
        sizes = [(batch.num_rows, batch.nbytes) for batch in cursor.fetch_record_batch()]
    return tuple(map(sum, zip(*sizes, strict=True)))


def shell_csv(cluster: Cluster, sql: str) -> int:
    command = [paths.PROGRAM, "sql", "--cluster", cluster.folder, "--format", "csv", "-c", sql]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as shell:
        return int(subprocess.check_output(["wc", "-l"], stdin=shell.stdout)) - 1


#: Each reads all rows of a query, and returns how many there were.
READERS = {"libpq text": libpq(False), "libpq binary": libpq(True), "psql COPY csv": psql_copy}
READERS |= {"ADBC": lambda cluster, sql: arrow(cluster, sql)[0], "shell csv": shell_csv}


def measure(cluster: Cluster, read: Callable[[], None]) -> tuple[float, list[float]]:
    """The seconds that `read` takes, and the coordinator's most MB in each half of them."""
    status, samples, done = Path(f"/proc/{cluster.coordinator.pid}/statm"), [], threading.Event()

    def sample() -> None:
        while not done.wait(0.02):
            samples.append(int(status.read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") / 1e6)

    sampler = threading.Thread(target=sample)
    sampler.start()
    started = time.perf_counter()
    try:
        read()
    finally:
        seconds = time.perf_counter() - started
        done.set()
        sampler.join()
    half = len(samples) // 2
    return seconds, [max(part, default=0) for part in (samples[:half], samples[half:])]


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.delivery", description=__doc__)
    parser.add_argument(
        "--rows", type=int, default=10_000_000, help="about, and 60 million at most"
    )
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--readers", nargs="+", choices=READERS, default=list(READERS))
    local.add_size_options(parser, workers=4, slots=2)
    options = parser.parse_args()
    join = _JOIN.format(last_order=options.rows + options.rows // 500)
    with local.database("tpch", 10, options) as database:
        cluster = database.cluster
        ((rows,),) = database.check(f"SELECT count(*) {join}").rows
        print(f"{rows:,} rows: median (slowest), and the coordinator's peak in each half")
        for name in options.readers:
            for width, columns in _COLUMNS.items():

                def read(reader=READERS[name], sql=f"SELECT {columns} {join}") -> None:
                    assert reader(cluster, sql) == rows

                times, peaks = zip(
                    *(measure(cluster, read) for _ in range(options.repeats)), strict=True
                )
                first, second = map(max, zip(*peaks, strict=True))
                speed = ""
                if name == "ADBC":
                    size = arrow(cluster, f"SELECT {columns} {join}")[1] / 1e6
                    speed = f"{size / median(times):.0f} ({size / max(times):.0f}) MB/s, "
                print(
                    f"{name}, {width} columns: {rows / median(times) / 1e6:.2f} "
                    f"({rows / max(times) / 1e6:.2f}) million rows/s, {speed}"
                    f"{first:.0f} and {second:.0f} MB",
                    flush=True,
                )


if __name__ == "__main__":
    main()
