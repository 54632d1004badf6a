"""A lookup among very many row groups of external files, from the client's side.

The files are real. They are links to a few, so that they take little room, but for the one that
has the wanted row.
"""

import argparse
import os
import tempfile
from pathlib import Path

import pyarrow
import pyarrow.parquet

from benchmarks import local
from benchmarks.large_catalog import timed

_ORIGINALS = 16
_ROWS_A_GROUP = 10


def write(path: Path, number: int, groups: int) -> None:
    ids = range(number * groups * _ROWS_A_GROUP, (number + 1) * groups * _ROWS_A_GROUP)
    table = pyarrow.table({"id": ids, "depot": [n % 7 for n in ids], "note": map(str, ids)})
    pyarrow.parquet.write_table(table, path, row_group_size=_ROWS_A_GROUP)


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.many_row_groups", description=__doc__)
    parser.add_argument("--files", type=int, default=2000)
    parser.add_argument("--groups", type=int, default=1000, help="row groups of each file")
    parser.add_argument("--lookups", type=int, default=50)
    local.add_size_options(parser, workers=2, slots=2)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="pivotwell-bench-") as scratch:
        paths = [Path(scratch, f"{number:06}.parquet") for number in range(options.files)]
        for number, path in enumerate(paths):
            if number <= _ORIGINALS:
                write(path, number, options.groups)
            else:
                os.link(paths[1 + number % _ORIGINALS], path)
        with local.cluster(scratch, options) as cluster, cluster.connect() as connection:
            define = f"CREATE EXTERNAL TABLE t STORED AS PARQUET LOCATION '{scratch}'"
            connection.execute(define.encode())
            print("first lookup:", timed(connection, ["SELECT * FROM t WHERE id = 0"]))
            lookups = (f"SELECT * FROM t WHERE id = {n}" for n in range(options.lookups))
            print("later ones:", timed(connection, lookups))
            print(f"peak memory: {cluster.coordinator.peak_memory_bytes >> 20} MiB")


if __name__ == "__main__":
    main()
