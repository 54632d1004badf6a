"""Times the paths that the correctness fixes touched, so that two programs can be compared.

    PIVOTWELL=OTHER/target/release/pivotwell scripts/python -m benchmarks.fix_costs

Each part is warmed up, and every answer is checked. It prints a line of seconds for each part.
"""

import argparse
import contextlib
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from statistics import median

from harness import datasets
from harness.cluster import Cluster
from harness.database import Database
from harness.statistics import LIES

_SHORT = 200
_LOOKUP = "SELECT o_custkey, o_totalprice FROM orders WHERE o_orderkey = {}"
_VIEW = "SELECT n_name, r_name FROM nation JOIN region ON n_regionkey = r_regionkey"
_RANGE = """SELECT sum(near) FROM (SELECT sum(o_totalprice) OVER (PARTITION BY o_custkey % 1000
    ORDER BY o_orderkey RANGE BETWEEN 100000 PRECEDING AND CURRENT ROW) AS near FROM orders) t"""
_HOT_KEY = """SELECT count(*), max(a.l_comment || b.l_comment || b.l_shipinstruct)
    FROM (SELECT *, l_orderkey * 8 + l_linenumber AS id FROM lineitem) a
    FULL JOIN (SELECT *, 9 AS id FROM lineitem) b ON a.id = b.id + b.l_orderkey / 1000000000"""
_DIGEST = "SELECT count(*), sum(l_extendedprice), max(l_comment) FROM {}"

Times = Iterator[tuple[str, float]]


@contextlib.contextmanager
def loaded(suite: str, scale: float, out: Path, memory: str = "4GiB") -> Iterator[Database]:
    data = datasets.dataset(suite, scale)
    with (
        tempfile.TemporaryDirectory(prefix="pivotwell-bench-") as scratch,
        Cluster(Path(scratch), [data.folder, out], 4, 3, memory) as cluster,
        Database(cluster, data, 12) as database,
    ):
        yield database


def warm(database: Database, sql: str, repeats: int = 3) -> float:
    database.check(sql)
    return median(database.check(sql).seconds for _ in range(repeats))


def timed(database: Database, sql: str) -> float:
    started = time.perf_counter()
    database.client.execute(sql)
    return time.perf_counter() - started


def tpch(scale: float, out: Path) -> Times:
    with loaded("tpch", scale, out) as database:
        times = {name: warm(database, sql) for name, sql in datasets.queries("tpch").items()}
        yield "tpch", sum(times.values())
        yield from ((f"tpch_{name}", times[name]) for name in ("01", "02", "17", "20"))
        yield "range_window", warm(database, _RANGE)
        copies = [
            timed(database, f"COPY lineitem TO '{out}/{n}/' (FORMAT parquet)") for n in range(3)
        ]
        written = database.oracle.expect(_DIGEST.format(f"'{out}/2/*.parquet'"))
        written.check(database.check(_DIGEST.format("lineitem")).rows)
        yield "copy_to_parquet", median(copies[1:])


def short(scale: float, out: Path) -> Times:
    with loaded("tpch", scale, out) as database:

        def everywhere(sql: str) -> float:
            database.oracle.db.execute(sql)
            return timed(database, sql)

        def total(queries: list[str]) -> float:
            for sql in queries:
                database.expect(sql)
            database.check(queries[0])
            return sum(database.check(sql).seconds for sql in queries)

        yield "lookups", total([_LOOKUP.format(1 + 640 * n) for n in range(_SHORT)])
        yield "no_table", total(["SELECT 1 + 1"] * _SHORT)
        everywhere(f"CREATE VIEW places AS {_VIEW}")
        yield "view", total(["SELECT n_name FROM places WHERE r_name = 'ASIA'"] * _SHORT)
        everywhere("DROP VIEW places")
        everywhere("CREATE TABLE notes (n bigint)")
        inserts = [everywhere(f"INSERT INTO notes VALUES ({n})") for n in range(_SHORT + 1)]
        database.check("SELECT n FROM notes")
        yield "inserts", sum(inserts[1:])


def freight(scale: float, out: Path) -> Times:
    with loaded("freight", scale, out) as database:
        queries = datasets.queries("freight").values()
        for name, lie in (("freight_true", None), ("freight_false", LIES["inverted"])):
            database.set_statistics(lie)
            yield name, sum(warm(database, sql, repeats=1) for sql in queries)


def spill(scale: float, out: Path) -> Times:
    with loaded("tpch", scale, out, "256MiB") as database:
        runs = [database.check(_HOT_KEY, adaptive="off", join_order="written") for _ in range(2)]
        print(f"{runs[1].record.bytes_spilled >> 20} MiB spilled")
        yield "spilling_join", runs[1].seconds


def main() -> None:
    parts = {part.__name__: part for part in (tpch, short, freight, spill)}
    parser = argparse.ArgumentParser("python -m benchmarks.fix_costs", description=__doc__)
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--parts", nargs="+", choices=parts, default=list(parts))
    options = parser.parse_args()
    for part in options.parts:
        with tempfile.TemporaryDirectory(prefix="pivotwell-bench-") as out:
            for name, seconds in parts[part](options.scale, Path(out)):
                print(f"{name} {seconds:.4f}", flush=True)


if __name__ == "__main__":
    main()
