"""Draws a tree of joins under an aggregate, and writes it in three ways."""

from collections.abc import Iterator
from dataclasses import dataclass, field
from random import Random
from typing import Literal

from benchmarks.generated.tables import Schema

Way = Literal["inner", "left", "exists", "not exists"]
_WAYS: tuple[Way, ...] = ("inner",) * 12 + ("left", "left", "exists", "not exists")


@dataclass
class Node:
    """One appearance of a table. Only a leaf is joined in another way than `inner`."""

    name: str
    table: int
    #: Its column that is joined to its parent, and that parent's.
    key: str = ""
    parent_key: str = ""
    way: Way = "inner"
    filters: list[str] = field(default_factory=list)
    #: The share of its rows that pass them.
    kept: float = 1
    children: list["Node"] = field(default_factory=list)

    @property
    def is_test(self) -> bool:
        return self.way.endswith("exists")

    @property
    def fans_out(self) -> bool:
        return self.key != "id" and not self.is_test

    @property
    def item(self) -> str:
        return f"t{self.table} {self.name}"

    @property
    def equality(self) -> str:
        return f"{self.name}.{self.key} = {self.parent_key}"

    def all(self) -> Iterator["Node"]:
        yield self
        for child in self.children:
            yield from child.all()

    def least_kept(self) -> float:
        return min(it.kept for it in self.all() if it.way == "inner") if self.way == "inner" else 1

    def conditions(self) -> list[str]:
        return [self.equality, *self.filters]

    def test(self) -> str:
        return f"{self.way} (SELECT 1 FROM {self.item} WHERE {' AND '.join(self.conditions())})"


@dataclass
class Join:
    """Counts the rows of each group of `root`, sums the values of one table, and takes the greatest
    of another."""

    root: Node
    summed: Node
    greatest: Node

    @staticmethod
    def draw(schema: Schema, tables: int, rng: Random) -> "Join":
        (table,) = rng.choices(range(len(schema.rows)), [it**0.5 for it in schema.rows])
        nodes = [Node("x0", table)]
        fans_left = rng.randint(0, 4)
        while len(nodes) < tables:
            parent = rng.choice([it for it in nodes if it.way == "inner"])
            fans_out = rng.random() < fans_left / (tables - len(nodes))
            fans_left -= fans_out
            own, table, key = rng.choice(_edges(schema, parent.table, fans_out))
            child = Node(f"x{len(nodes)}", table, key, f"{parent.name}.{own}", rng.choice(_WAYS))
            parent.children.append(child)
            nodes.append(child)
        for node in rng.sample(nodes, rng.randint(0, min(tables, 4))):
            node.kept = rng.choice([0.003, 0.02, 0.1, 0.3, 0.5, 0.8])
            columns = rng.choice(["a", "ab", "c", "c"])
            node.filters = [f"{node.name}.{it} < {round(1000 * node.kept)}" for it in columns]
        shown = [it for it in nodes if not it.is_test]
        return Join(nodes[0], rng.choice(shown), rng.choice(shown))

    def _select(self, items: str, conditions: list[str]) -> str:
        calls = f"count(*), sum({self.summed.name}.v), max({self.greatest.name}.v)"
        return f"SELECT x0.g, {calls} FROM {items}{_where(conditions)} GROUP BY 1 ORDER BY 1"

    def in_no_order(self, rng: Random) -> str:
        nodes = rng.sample(nodes := list(self.root.all()), len(nodes))
        inner = [it for it in nodes if it.way == "inner"]
        items = " CROSS JOIN ".join(it.item for it in inner)
        items += "".join(_joined(it) for it in nodes if it.way == "left")
        conditions = [it.equality for it in inner if it is not self.root]
        conditions += [condition for it in inner for condition in it.filters]
        conditions += [it.test() for it in nodes if it.is_test]
        return self._select(items, rng.sample(conditions, len(conditions)))

    def in_good_order(self) -> str:
        """From the root outwards: the joins that drop rows first, and those that fan out last."""
        items, conditions, open_ = self.root.item, [*self.root.filters], [*self.root.children]
        while open_:
            open_.remove(node := min(open_, key=lambda it: (it.fans_out, it.least_kept())))
            open_ += node.children
            if node.is_test:
                conditions.append(node.test())
            else:
                items += _joined(node)
        return self._select(items, conditions)

    def grouped(self) -> str:
        """Whatever fans out is first grouped by its key, so no step has more rows than a table."""
        return self._summary(self.root, "g") + " ORDER BY 1"

    def _summary(self, top: Node, key: str) -> str:
        """For each `key` of `top`: how many rows its subtree has, and the calls that read those."""
        items, conditions, weights = top.item, [*top.filters], {}
        sums, greatest = {}, ""
        open_ = [top]
        while open_:
            open_.remove(node := min(open_, key=lambda it: (it.fans_out, it.least_kept())))
            if node.is_test:
                conditions.append(node.test())
                continue
            if node.fans_out and node is not top:
                rows = f"({self._summary(node, node.key)}) {node.name}"
                items += f" {node.way} JOIN {rows} ON {node.equality}"
                weights[node.name] = f"coalesce({node.name}.n, 1)"
                inside, summed, most = list(node.all()), f"{node.name}.s", f"{node.name}.m"
            else:
                items += "" if node is top else _joined(node)
                open_ += node.children
                inside, summed, most = [node], f"{node.name}.v", f"{node.name}.v"
            if any(it is self.summed for it in inside):
                sums[node.name] = summed
            if any(it is self.greatest for it in inside):
                greatest = most
        calls = [
            f"sum({' * '.join(weights.values())})::bigint AS n" if weights else "count(*) AS n"
        ]
        if sums:
            calls.append(f"sum({' * '.join((weights | sums).values())})::numeric(22, 2) AS s")
        calls += [f"max({greatest}) AS m"] if greatest else []
        select = ", ".join([f"{top.name}.{key}", *calls])
        return f"SELECT {select} FROM {items}{_where(conditions)} GROUP BY 1"


def _edges(schema: Schema, table: int, fans_out: bool) -> list[tuple[str, int, str]]:
    """A column of `table`, another table, and the column of that which it may be joined to."""
    own = [it for it in schema.references if it.source == table]
    if not fans_out:
        return [(it.column, it.target, "id") for it in own]
    to_many = [("id", it.source, it.column) for it in schema.references if it.target == table]
    many_to_many = [
        (mine.column, other.source, other.column)
        for mine in own
        for other in schema.references
        if other.target == mine.target
    ]
    return 2 * to_many + many_to_many


def _joined(node: Node) -> str:
    return f" {node.way} JOIN {node.item} ON {' AND '.join(node.conditions())}"


def _where(conditions: list[str]) -> str:
    return f" WHERE {' AND '.join(conditions)}" if conditions else ""
