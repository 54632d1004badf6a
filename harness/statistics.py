"""Lies about the sizes of tables. A lie maps the true sizes to what the catalog is told."""

import random
from collections.abc import Callable, Collection
from typing import NamedTuple

from harness.client import Client


class Size(NamedTuple):
    rows: int
    bytes: int

    def times(self, factor: float) -> "Size":
        return Size(max(1, round(self.rows * factor)), max(1, round(self.bytes * factor)))


Sizes = dict[str, Size]
Lie = Callable[[Sizes], Sizes]


def scaled(factor: float) -> Lie:
    """Every table is wrong by the same factor."""
    return lambda sizes: {table: size.times(factor) for table, size in sizes.items()}


def inverted(sizes: Sizes) -> Sizes:
    """The largest table is said to have the rows of the smallest, and so on."""
    ranked = sorted(sizes, key=lambda table: (sizes[table].rows, table))
    return {
        table: sizes[table].times(sizes[opposite].rows / max(1, sizes[table].rows))
        for table, opposite in zip(ranked, reversed(ranked), strict=True)
    }


def mixed(seed: int) -> Lie:
    """Each table is wrong by its own factor, of up to a million either way."""

    def factor(table: str) -> float:
        return 10 ** random.Random(f"{seed} {table}").uniform(-6, 6)

    return lambda sizes: {table: size.times(factor(table)) for table, size in sizes.items()}


def only(**factors: float) -> Lie:
    """The named tables are wrong by the given factors, and the others are right."""
    return lambda sizes: {table: sizes[table].times(factor) for table, factor in factors.items()}


LIES: dict[str, Lie] = {
    "too_small": scaled(1 / 1000),
    "too_large": scaled(1000),
    "inverted": inverted,
    "mix_1": mixed(1),
    "mix_2": mixed(2),
}


class Statistics:
    """What a cluster's catalog says of some tables. It starts with the truth."""

    def __init__(self, client: Client, tables: Collection[str]):
        self.client = client
        for name in tables:
            client.execute(f"ANALYZE {name}")
        listed = client.records("SELECT name, row_count, size_bytes FROM system.tables")
        self._true: Sizes = {name: Size(*size) for name, *size in listed if name in tables}
        self._false: Sizes = {}
        self.row_counts = {name: size.rows for name, size in self._true.items()}

    def set(self, lie: Lie | None) -> None:
        """Makes the catalog tell this lie, or with `None` the truth."""
        sizes = lie(self._true) if lie else {}
        # A lie may wipe out detail, so the next one must start from the truth.
        for name, _ in self._false.items() - sizes.items():
            self.client.execute(f"ANALYZE {name}")
        for name, size in sizes.items() - self._false.items():
            self.client.execute(
                f"ALTER TABLE {name} SET (row_count = {size.rows}, size_bytes = {size.bytes})"
            )
        self._false = sizes
