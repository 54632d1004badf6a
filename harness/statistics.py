"""Lies about the sizes of tables. A lie maps the true sizes to what the catalog is told."""

import random
from collections.abc import Callable
from typing import NamedTuple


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
