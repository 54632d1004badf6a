"""The families of hostile cases. A seed draws a family's sizes, skews and places."""

import itertools
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from random import Random

import duckdb

from harness.datasets import DataSet

#: A table's alias, or a probe side and a build side.
Tree = str | tuple["Tree", "Tree"]


@dataclass
class Case:
    #: The DuckDB query that makes each table.
    tables: dict[str, str]
    #: The table behind each alias.
    aliases: dict[str, str]
    #: Each condition, with the aliases that it reads.
    conditions: dict[str, set[str]]
    select: str
    #: The orders to try, where all would be thousands.
    orders: list[Tree] | None = None

    def write(self, folder: Path, threads: int) -> DataSet:
        with duckdb.connect(config={"threads": threads}) as db:
            db.execute("SET enable_progress_bar = false")
            # `pick` is even in [0, n), `chance` is even in [0, 1), and `skewed` favours low values.
            db.execute("""
                CREATE MACRO pick(i, salt, n) AS (hash(i * 1009 + salt) % n::ubigint)::int;
                CREATE MACRO chance(i, salt) AS (hash(i * 1009 + salt) % 1000000007) / 1000000007;
                CREATE MACRO skewed(i, salt, n, power) AS floor(n * chance(i, salt) ** power)::int
            """)
            for name, query in self.tables.items():
                (folder / name).mkdir(parents=True)
                db.execute(f"COPY ({query}) TO '{folder / name}/0.parquet'")
        return DataSet(folder)

    def trees(self) -> list[Tree]:
        """Every tree without a cross join, bushy or not, with each join both ways round."""
        return self.orders or list(self._trees(frozenset(self.aliases)))

    def _trees(self, aliases: frozenset[str]) -> Iterator[Tree]:
        if len(aliases) == 1:
            yield from aliases
        for size in range(len(aliases) - 1, 0, -1):
            for probe in map(frozenset, itertools.combinations(sorted(aliases), size)):
                if any(" = " in condition for condition in self._between(probe, aliases - probe)):
                    yield from itertools.product(self._trees(probe), self._trees(aliases - probe))

    def _between(self, left: frozenset[str], right: frozenset[str]) -> list[str]:
        return [
            condition
            for condition, read in self.conditions.items()
            if read <= left | right and read & left and read & right
        ]

    def sql(self, tree: Tree) -> str:
        own = [condition for condition, read in self.conditions.items() if len(read) == 1]
        where = f" WHERE {' AND '.join(own)}" if own else ""
        return f"SELECT {self.select} FROM {self._joined(tree)[0]}{where}"

    def _joined(self, tree: Tree) -> tuple[str, frozenset[str]]:
        if isinstance(tree, str):
            return f"{self.aliases[tree]} {tree}", frozenset([tree])
        (probe, left), (build, right) = map(self._joined, tree)
        return f"({probe} JOIN {build} ON {' AND '.join(self._between(left, right))})", left | right


def _events(rows: int, **columns: str) -> str:
    listed = ", ".join(f"({value})::int AS {name}" for name, value in columns.items())
    return f"SELECT i, {listed} FROM range({rows}) t(i)"


def _band(rng: Random, rows: int, share: float) -> str:
    start = rng.randrange(int(rows * (1 - share)))
    return f"i BETWEEN {start} AND {start + int(rows * share)}"


def _spread(rng: Random, least: float, most: float) -> float:
    """Even on a logarithmic scale."""
    return least * (most / least) ** rng.random()


def _star(events: str, tariffs: str, accounts: int, rng: Random) -> Case:
    """`accounts` keeps few events, by a condition that no filter on one table can test."""
    span = int(_spread(rng, 2000, 40_000))
    cap = f"{span} - pick(i, 7, {span // 50})"
    return Case(
        {
            "events": events,
            "tariffs": tariffs,
            "accounts": f"SELECT i::int c, {cap} cap FROM range({accounts}) t(i)",
        },
        {"e": "events", "a": "accounts", "t": "tariffs"},
        {"a.c = e.c": {"a", "e"}, f"a.cap < e.i % {span}": {"a", "e"}, "t.k = e.k": {"t", "e"}},
        "count(*), sum(t.v)",
    )


def narrow_band(rng: Random, scale: float) -> Case:
    """In one short run of rows, a key matches hundreds. Elsewhere it matches next to none."""
    rows, accounts = int(220e6 * scale), int(_spread(rng, 2e5, 2e6))
    fan_out, keys, salt = int(_spread(rng, 100, 1000)), rng.randrange(100, 2000), rng.randrange(99)
    band = _band(rng, rows, _spread(rng, 0.003, 0.03))
    k = f"if({band}, pick(i, {salt}, {keys}), {keys} + pick(i, {salt}, 5000000))"
    tariffs = f"""
        SELECT (i % {keys})::int k, pick(i, 3, 100) v FROM range({keys * fan_out}) t(i)
        UNION ALL SELECT {keys} + pick(i, 4, 5000000), 1 FROM range({rng.randrange(5000)}) t(i)
    """
    return _star(_events(rows, k=k, c=f"pick(i, {salt + 100}, {accounts})"), tariffs, accounts, rng)


def late_skew(rng: Random, scale: float) -> Case:
    """A key that is new in the last rows takes most of them, and has many partners."""
    rows, accounts = int(220e6 * scale), int(_spread(rng, 2e5, 2e6))
    keys, fan_out = int(_spread(rng, 1e5, 4e6)), int(_spread(rng, 50, 1000))
    late, salt = int(rows * (1 - _spread(rng, 0.01, 0.05))), rng.randrange(99)
    domain = int(keys * _spread(rng, 1, 300))
    k = f"if(i > {late} AND chance(i, 5) < 0.7, {keys // 2}, pick(i, {salt}, {domain}))"
    tariffs = f"""
        SELECT if(i < {keys}, i, {keys // 2})::int k, pick(i, 3, 100) v
        FROM range({keys + fan_out}) t(i) ORDER BY k
    """
    return _star(_events(rows, k=k, c=f"pick(i, {salt + 100}, {accounts})"), tariffs, accounts, rng)


def halves(rng: Random, scale: float) -> Case:
    """In each half of a table, one join multiplies the rows and the other drops nearly all."""
    rows, keys = int(120e6 * scale), int(_spread(rng, 1e3, 5e4))
    fan_out, middle = rng.randrange(5, 16), int(rows * rng.uniform(0.2, 0.8))
    rare, salt = int(keys * _spread(rng, 200, 2000)), rng.randrange(99)
    side = f"SELECT (i % {keys})::int k, pick(i, {{}}, 100) v FROM range({keys * fan_out}) t(i)"
    events = _events(
        rows,
        x=f"pick(i, {salt}, if(i < {middle}, {keys}, {rare}))",
        y=f"pick(i, {salt + 100}, if(i < {middle}, {rare}, {keys}))",
    )
    return Case(
        {"events": events, "fees": side.format(3), "taxes": side.format(4)},
        {"e": "events", "f": "fees", "t": "taxes"},
        {"f.k = e.x": {"e", "f"}, "t.k = e.y": {"e", "t"}},
        "count(*), sum(f.v), sum(t.v)",
    )


def rare_keys(rng: Random, scale: float) -> Case:
    """A few rare keys have a vast number of partners, nearly all of which the next join drops."""
    rows, keys = int(360e6 * scale), int(_spread(rng, 2e4, 1e6))
    hubs, giants = int(_spread(rng, 1e3, 2e6)), rng.randrange(1, 30)
    fan_out, salt = int(_spread(rng, 2e5, 2e6)) // giants, rng.randrange(99)
    rate = _spread(rng, 5, 30) / fan_out
    k = f"if(chance(i, 5) < {rate}, {keys} + pick(i, 6, {giants}), pick(i, {salt}, {keys}))"
    legs = f"""
        SELECT if(i < {keys}, i, {keys} + i % {giants})::int k,
            if(i < {keys} OR i % 500 = 0, 0, {hubs}) + pick(i, 3, {hubs}) h
        FROM range({keys + giants * fan_out}) t(i) ORDER BY hash(i)
    """
    return Case(
        {
            "events": _events(rows, k=k),
            "legs": legs,
            "hubs": f"SELECT i::int h, pick(i, 4, 100) v FROM range({hubs}) t(i)",
        },
        {"e": "events", "l": "legs", "h": "hubs"},
        {"l.k = e.k": {"e", "l"}, "h.h = l.h": {"l", "h"}},
        "count(*), sum(h.v)",
    )


def hidden_rows(rng: Random, scale: float) -> Case:
    """Two conditions that look independent and selective pass a whole band together."""
    rows, orders = int(300e6 * scale), int(_spread(rng, 60e6, 150e6) * scale)
    band, salt = _band(rng, orders, rng.uniform(0.03, 0.1)), rng.randrange(99)
    customers = int(_spread(rng, 1e5, 2e6))
    table = _events(
        orders,
        p=f"if({band}, 500, pick(i, 1, 1000))",
        q=f"if({band}, 500, 501 + pick(i, 2, 1000) - 1000 * (i % 2))",
        g=f"pick(i, {salt}, {int(_spread(rng, 2e3, 2e5))})",
        c=f"pick(i, 8, {customers * int(_spread(rng, 20, 500))})",
    )
    return Case(
        {
            "orders": table,
            "events": _events(rows, g=f"pick(i, {salt + 100}, 5000000)"),
            "customers": f"SELECT i::int c, pick(i, 4, 100) v FROM range({customers}) t(i)",
        },
        {"e": "events", "o": "orders", "c": "customers"},
        {"o.g = e.g": {"o", "e"}, "c.c = o.c": {"o", "c"}, "o.p - o.q = 0": {"o"}},
        "count(*), sum(c.v)",
    )


def _edges(edges: int, nodes: int, power: float, salt: int) -> str:
    """The busy nodes lie anywhere among the others."""
    node = f"(skewed(i, {{}}, {nodes}, {power})::bigint * 7919 + {nodes // 2}) % {nodes}"
    pairs = f"SELECT {node.format(salt)} a, {node.format(salt + 100)} b FROM range({edges}) t(i)"
    return f"""
        SELECT DISTINCT least(a, b)::int src, greatest(a, b)::int dst FROM ({pairs})
        WHERE a <> b ORDER BY ALL
    """


def triangle(rng: Random, scale: float) -> Case:
    edges = int(_spread(rng, 1.6e6, 3e6) * scale)
    nodes, power = edges // rng.randrange(8, 30), rng.uniform(1.8, 2.3)
    tables = ("calls", "mails", "visits")
    return Case(
        {table: _edges(edges, nodes, power, rng.randrange(99)) for table in tables},
        dict(zip("rst", tables, strict=True)),
        {"r.dst = s.src": {"r", "s"}, "s.dst = t.dst": {"s", "t"}, "r.src = t.src": {"r", "t"}},
        "count(*), sum(r.src % 7)",
    )


def clique(rng: Random, scale: float) -> Case:
    """Four nodes that all know each other. The orders are those that add one node at a time."""
    edges = int(_spread(rng, 9e5, 1.3e6) * scale)
    nodes, power = edges // rng.randrange(6, 14), rng.uniform(2.0, 2.4)
    pairs = ["".join(pair) for pair in itertools.combinations("pqrs", 2)]
    ends = [(pair, *end) for pair in pairs for end in zip(pair, ("src", "dst"), strict=True)]
    conditions = {
        f"{one}.{column} = {other}.{other_column}": {one, other}
        for (one, node, column), (other, same, other_column) in itertools.combinations(ends, 2)
        if node == same
    }
    orders: list[Tree] = []
    for order in itertools.permutations("pqrs"):
        added = [sorted((old, new)) for at, new in enumerate(order) for old in order[:at]]
        tree, *rest = map("".join, added)
        for alias in rest:
            tree = (tree, alias)
        orders.append(tree)
    return Case(
        {"knows": _edges(edges, nodes, power, rng.randrange(99))},
        dict.fromkeys(pairs, "knows"),
        conditions,
        "count(*), sum(pq.src % 7)",
        orders,
    )


FAMILIES: dict[str, Callable[[Random, float], Case]] = {
    family.__name__: family
    for family in (narrow_band, late_skew, halves, rare_keys, hidden_rows, triangle, clique)
}


def draw(seed: int, scale: float) -> tuple[str, Case]:
    """Seeds take the families in turn."""
    family = list(FAMILIES)[seed % len(FAMILIES)]
    return family, FAMILIES[family](Random(seed), scale)
