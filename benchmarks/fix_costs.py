"""Times the paths that the correctness fixes touched, so that two programs can be compared.

    PIVOTWELL=OTHER/target/release/pivotwell scripts/python -m benchmarks.fix_costs

Each part is warmed up, and every answer is checked. It prints a line of seconds for each part.
"""

import argparse
import contextlib
import functools
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from statistics import median

from harness import datasets, flight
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
_SALES = """SELECT o_orderkey AS id, o_custkey % 5 AS dept,
    CASE WHEN o_orderkey % 10 > 0 THEN o_totalprice END AS price FROM orders"""
_DISTINCTS = """SELECT count(DISTINCT n), count(DISTINCT md5(n::text)), sum(DISTINCT n),
    approx_distinct(i % 2), count(*) FROM (SELECT i,
    CASE WHEN i % 7 > 0 THEN i * 7919 % 1000003 END AS n FROM generate_series(1, 150000) s(i)) t"""
_LISTS = """SELECT sum(length(array_to_string(notes, ''))) FROM
    (SELECT array_agg(l_comment) AS notes FROM lineitem GROUP BY l_partkey) t"""
_ORDERED = """SELECT count(*), max(md5(notes)) FROM (SELECT string_agg(l_comment, ','
    ORDER BY l_linenumber) AS notes FROM lineitem GROUP BY l_orderkey) t"""

Times = Iterator[tuple[str, float]]


@contextlib.contextmanager
def loaded(
    suite: str, scale: float, out: Path, memory: str = "4GiB", workers: int = 4, slots: int = 3
) -> Iterator[Database]:
    data = datasets.dataset(suite, scale)
    with (
        tempfile.TemporaryDirectory(prefix="pivotwell-bench-") as scratch,
        Cluster(Path(scratch), [data.folder, out], workers, slots, memory) as cluster,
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


def on_both(database: Database, sql: str) -> float:
    """Runs a statement on the oracle too, and returns the cluster's seconds."""
    database.oracle.db.execute(sql)
    return timed(database, sql)


def tpch(scale: float, out: Path) -> Times:
    with loaded("tpch", scale, out) as database:
        times = {name: warm(database, sql) for name, sql in datasets.queries("tpch").items()}
        yield "tpch", sum(times.values())
        yield from ((f"tpch_{name}", times[name]) for name in ("01", "02", "08", "14", "17", "20"))
        yield "range_window", warm(database, _RANGE)
        copies = [
            timed(database, f"COPY lineitem TO '{out}/{n}/' (FORMAT parquet)") for n in range(3)
        ]
        written = database.oracle.expect(_DIGEST.format(f"'{out}/2/*.parquet'"))
        written.check(database.check(_DIGEST.format("lineitem")).rows)
        yield "copy_to_parquet", median(copies[1:])


def short(scale: float, out: Path) -> Times:
    with loaded("tpch", scale, out) as database:
        everywhere = functools.partial(on_both, database)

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
        started = time.perf_counter()
        for n in range(_SHORT):
            with flight.connect(database.cluster) as connection, connection.cursor() as cursor:
                cursor.executescript(f"INSERT INTO notes VALUES ({n})")
                connection.commit()
        seconds = time.perf_counter() - started
        database.oracle.db.execute(f"INSERT INTO notes FROM range({_SHORT})")
        database.check("SELECT count(*), sum(n) FROM notes")
        yield "flight_commits", seconds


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


def catalog(scale: float, out: Path) -> Times:
    """Creates tables and drops them again."""
    with loaded("tpch", scale, out) as database:
        seconds = []
        for n in range(_SHORT // 2 + 1):
            created = on_both(database, f"CREATE TABLE made_{n} (n bigint)")
            database.check(f"SELECT count(*) FROM made_{n}")
            seconds.append(created + on_both(database, f"DROP TABLE made_{n}"))
        yield "ddl", sum(seconds[1:])


def hiding(scale: float, out: Path) -> Times:
    """Lookups by a user who may read only the view. With `=`, the view is computed whole."""
    with loaded("tpch", scale, out) as database:
        on_both(database, f"CREATE TABLE sales AS {_SALES} ORDER BY id")
        on_both(database, "CREATE TABLE chosen AS SELECT 1 AS dept")
        ids = database.oracle.db.execute("SELECT id FROM sales WHERE dept = 1 ORDER BY id LIMIT 21")
        lookups = [f"SELECT price FROM shown WHERE id = {id}" for (id,) in ids.fetchall()]
        database.client.execute("CREATE USER analyst SUPERUSER PASSWORD 'benchmark'")
        database.client.execute("CREATE USER reader PASSWORD 'benchmark'")
        with database.cluster.connect(
            user="reader", password="benchmark", prepare_threshold=None
        ) as reader:
            for name, test in (("hiding_view_equals", "="), ("hiding_view_in", "IN")):
                view = f"SELECT * FROM sales WHERE dept {test} (SELECT dept FROM chosen)"
                on_both(database, f"CREATE VIEW shown AS {view}")
                database.client.execute("GRANT SELECT ON shown TO reader")
                seconds = []
                for sql in lookups:
                    expected, started = database.expect(sql), time.perf_counter()
                    rows = reader.execute(sql).fetchall()
                    seconds.append(time.perf_counter() - started)
                    expected.check(rows)
                yield name, sum(seconds[1:])
                on_both(database, "DROP VIEW shown")


def decimals(scale: float, out: Path) -> Times:
    """Sends up to 300,000 decimals to the client."""
    with loaded("tpch", scale, out) as database:
        on_both(database, f"CREATE TABLE sales AS {_SALES} WHERE o_orderkey <= 1200000")
        yield "send_price", warm(database, "SELECT price FROM sales")
        yield "send_coalesce", warm(database, "SELECT coalesce(price, 0) FROM sales")


def distincts(scale: float, out: Path) -> Times:
    with loaded("tpch", scale, out, "192MiB", workers=1, slots=2) as database:
        database.oracle.db.execute("CREATE MACRO approx_distinct(x) AS count(DISTINCT x)")
        yield "distincts", warm(database, _DISTINCTS)


def bulk(scale: float, out: Path) -> Times:
    """Stores all of `lineitem`, gathers it into lists, and sends it over Flight SQL."""
    with loaded("tpch", scale, out) as database:
        digest = database.expect(_DIGEST.format("lineitem"))
        stores, sends = [], []
        for _ in range(3):
            stores.append(timed(database, "CREATE TABLE kept AS SELECT * FROM lineitem"))
            digest.check(database.client.run(_DIGEST.format("kept")).rows)
            database.client.execute("DROP TABLE kept")
        yield "store", median(stores)
        yield "lists", warm(database, _LISTS)
        yield "ordered_texts", warm(database, _ORDERED)
        database.oracle.db.execute(f"COPY lineitem TO '{out}/lineitem.csv' (HEADER false)")
        database.client.execute("CREATE TABLE kept AS SELECT * FROM lineitem LIMIT 0")
        yield "load_csv", timed(database, f"COPY kept FROM '{out}/lineitem.csv' (FORMAT csv)")
        digest.check(database.client.run(_DIGEST.format("kept")).rows)
        with flight.connect(database.cluster) as connection, connection.cursor() as cursor:
            for _ in range(3):
                started = time.perf_counter()
                cursor.execute("SELECT * FROM lineitem")
                received = cursor.fetch_arrow_table()
                sends.append(time.perf_counter() - started)
                database.oracle.db.register("received", received)
                digest.check(database.oracle.db.execute(_DIGEST.format("received")).fetchall())
        yield "flight_answer", median(sends)


def main() -> None:
    every = (tpch, short, freight, spill, catalog, hiding, decimals, distincts, bulk)
    parts = {part.__name__: part for part in every}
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
