"""A prototype of a stored join index, made by hand in SQL on the `warehouse` tables.

The parent's rows are numbered in the order of their time, and each child row gets its parent's
number. The child keeps its own order. Joins on the number are timed beside those on the key, also
when a share of the child's rows is not covered and takes the ordinary join. So are building the
index, and the writes that must keep it. Every answer must equal that of the join on the key.
"""

import argparse
import contextlib
import time
from collections.abc import Callable
from dataclasses import dataclass
from statistics import median

from tabulate import tabulate

from benchmarks import local, processor
from harness import datasets
from harness.client import Client


@dataclass(frozen=True)
class Index:
    parent: str
    child: str
    key: str
    parent_order: str
    child_order: str
    #: The columns of the join's result, and what it is grouped by.
    outputs: str
    groups: str


_INDEXES = (
    Index(
        *("orders", "payments", "checkout_id", "placed_at", "paid_at"),
        *("count(*), sum(c.amount)", "p.channel, c.method"),
    ),
    Index(
        *("parcels", "tracking_events", "tracking_no", "receipt_no", "happened_at"),
        *("count(*), max(c.happened_at), sum(p.grams)", "p.carrier, c.event"),
    ),
    Index(
        *("customers", "visits", "customer_id", "joined_on", "seen_at"),
        *("count(*), sum(c.dwell_ms)", "p.tier"),
    ),
    Index(
        *("products", "order_lines", "sku", "product_id", "order_id"),
        *("count(*), sum(c.price)", "p.category"),
    ),
)

#: Runs a statement so many times, and returns its rows, and the medians of its time and processor time.
Timer = Callable[[str, int], tuple[list[tuple[object, ...]], str]]


def _measure(index: Index, timed: Timer, repeats: int) -> dict[str, str]:
    parent, child, key = index.parent, index.child, index.key
    figures = {}

    def once(name: str, sql: str) -> None:
        figures[name] = timed(sql, 1)[1]

    def join(source: str) -> str:
        return f"SELECT {index.groups}, {index.outputs} FROM {source} GROUP BY {index.groups}"

    def with_numbers(rows: str, columns: str = "c.*") -> str:
        return f"SELECT {columns}, p.n FROM {rows} c LEFT JOIN numbered p USING ({key})"

    expected, figures["Join on the key"] = timed(
        join(f"{child} c JOIN {parent} p USING ({key})"), repeats
    )
    once(
        "Number the parent",
        f"""CREATE TABLE numbered AS SELECT *, row_number() OVER (ORDER BY {index.parent_order}) AS n
        FROM {parent} ORDER BY n""",
    )
    in_order = f"ORDER BY c.{index.child_order}"
    once(
        "Build the child's column",
        f"CREATE TABLE side AS {with_numbers(child, f'c.{index.child_order}')} {in_order}",
    )
    timed(f"CREATE TABLE indexed AS {with_numbers(child)} {in_order}", 1)
    rows, figures["Join on the number"] = timed(join("indexed c JOIN numbered p USING (n)"), repeats)
    assert rows == expected

    # The newest rows are those that an index would not cover yet.
    for percent in (1, 10):
        late = f"(SELECT * FROM indexed ORDER BY {index.child_order} DESC LIMIT "
        late += f"{timed('SELECT count(*) FROM indexed', 1)[0][0][0] * percent // 100})"
        cut = timed(f"SELECT min({index.child_order})::text FROM {late} late", 1)[0][0][0]
        parts = [
            join(f"indexed c JOIN numbered p ON p.{on} = c.{on} AND c.{index.child_order} {op} '{cut}'")
            for on, op in (("n", "<"), (key, ">="))
        ]
        figures[f"The same, {percent}% not covered"] = timed(" UNION ALL ".join(parts), repeats)[1]

    timed(f"CREATE TABLE fresh AS SELECT * FROM {child} WHERE {index.child_order} >= '{cut}'", 1)
    timed(f"CREATE TABLE plain AS SELECT * FROM {child} LIMIT 0", 1)
    for count in (1, 100_000):
        fresh = f"(SELECT * FROM fresh LIMIT {count})"
        for name, sql in (
            ("plain", f"INSERT INTO plain SELECT * FROM {fresh} c"),
            ("kept", f"INSERT INTO indexed {with_numbers(fresh)}"),
        ):
            figures[f"Insert {count:,} children, {name}"] = timed(sql, repeats)[1]
    for name, sql in (
        ("Find the children of 100 changed parents", "n IN (SELECT n FROM numbered"),
        ("Find the orphans of 100 new parents", f"n IS NULL AND {key} IN (SELECT {key} FROM numbered"),
    ):
        figures[name] = timed(f"SELECT count(*) FROM indexed WHERE {sql} WHERE n % 1000 = 0 AND n <= 100000)", repeats)[1]
    for table in ("numbered", "side", "indexed", "fresh", "plain"):
        timed(f"DROP TABLE {table}", 1)
    return figures


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.join_index", description=__doc__)
    parser.add_argument("--scale", type=float, default=3)
    parser.add_argument("--repeats", type=int, default=5)
    local.add_size_options(parser, workers=4, slots=3)
    options = parser.parse_args()
    data = datasets.dataset("warehouse", options.scale)
    with (
        local.cluster(data.folder, options) as cluster,
        contextlib.closing(Client(cluster)) as client,
    ):
        local.load(cluster, data, stored=True)

        def timed(sql: str, repeats: int) -> tuple[list[tuple[object, ...]], str]:
            runs = []
            for _ in range(repeats):
                used = processor.ProcessorTime(node.pid for node in cluster.nodes)
                began, cursor = time.perf_counter(), client.connection.execute(sql)
                runs.append((time.perf_counter() - began, used.seconds()))
            rows = sorted(cursor.fetchall()) if cursor.description else []
            return rows, "; ".join(f"{1000 * median(it):.0f}" for it in zip(*runs, strict=True))

        measured = [_measure(index, timed, options.repeats) for index in _INDEXES]
    heads = ["ms; processor ms", *(f"{it.child}.{it.key}" for it in _INDEXES)]
    print(tabulate([[name, *(it[name] for it in measured)] for name in measured[0]], heads, "github"))


if __name__ == "__main__":
    main()
