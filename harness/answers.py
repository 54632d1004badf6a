"""Decides whether rows are a right answer to a query.

SQL leaves the order of ties open, and with it which of them a `LIMIT` keeps. So the right answers
are described as a sequence of tie groups: an answer must take the right number of rows from each
group in turn, as multisets. Values must be equal, except where either engine computed a float.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from decimal import Decimal
from functools import cached_property
from itertools import chain

_DOUBLE_TOLERANCE = 1e-9
_SINGLE_TOLERANCE = 1e-6
_ROWS_SHOWN = 5


class WrongAnswer(AssertionError):
    pass


@dataclass
class TieGroup:
    """Rows that may come in any order, of which the answer holds `taken`."""

    rows: list[tuple]
    taken: int

    def is_exactly(self, rows: list[tuple]) -> bool:
        return rows == self.rows or dict(Counter(rows)) == self._counts

    @cached_property
    def _counts(self) -> dict[tuple, int]:
        return dict(Counter(self.rows))


@dataclass
class Expected:
    groups: list[TieGroup]
    #: The columns that hold single-precision floats.
    singles: frozenset[int] = frozenset()

    def __len__(self) -> int:
        return sum(group.taken for group in self.groups)

    def check(self, rows: Sequence[tuple]) -> None:
        """Raises `WrongAnswer` unless these rows, in this order, are a right answer."""
        __tracebackhide__ = True
        rows = canonical_rows(rows)
        if len(rows) != len(self):
            allowed = [row for group in self.groups for row in group.rows]
            raise self._wrong(f"{len(rows)} rows instead of {len(self)}", rows, allowed)
        start = 0
        for group in self.groups:
            taken = rows[start : start + group.taken]
            if not group.is_exactly(taken) and self._unmatched(taken, group.rows)[0]:
                raise self._wrong(
                    f"rows {start + 1}..{start + group.taken} differ", taken, group.rows
                )
            start += group.taken

    def _wrong(self, what: str, rows: list[tuple], allowed: list[tuple]) -> WrongAnswer:
        lines = [what]
        for label, rest in zip(("surplus", "missing"), self._unmatched(rows, allowed), strict=True):
            lines += [f"  {len(rest)} {label}:"] + [f"    {row}" for row in rest[:_ROWS_SHOWN]]
        return WrongAnswer("\n".join(lines))

    def _unmatched(self, rows: list[tuple], allowed: list[tuple]) -> tuple[list, list]:
        """Pairs rows off, exactly where it can, and returns what is left of each side."""
        have, want = Counter(rows), Counter(allowed)
        surplus, missing = list((have - want).elements()), list((want - have).elements())
        inexact = {i for row in surplus + missing for i, v in enumerate(row) if _holds_float(v)}
        if not inexact:
            return surplus, missing

        def exact_part(row: tuple) -> tuple:
            return tuple(None if i in inexact else value for i, value in enumerate(row))

        def magnitudes(row: tuple) -> list[float]:
            return [float(v) for i, v in enumerate(row) if i in inexact and _is_number(v)]

        candidates = defaultdict(list)
        for row in sorted(missing, key=magnitudes):
            candidates[exact_part(row)].append(row)
        left = []
        for row in sorted(surplus, key=magnitudes):
            others = candidates[exact_part(row)]
            found = next((i for i, other in enumerate(others) if self._alike(row, other)), None)
            if found is None:
                left.append(row)
            else:
                del others[found]
        return left, [row for others in candidates.values() for row in others]

    def _alike(self, row: tuple, expected: tuple) -> bool:
        return all(
            alike(a, b, _SINGLE_TOLERANCE if i in self.singles else _DOUBLE_TOLERANCE)
            for i, (a, b) in enumerate(zip(row, expected, strict=True))
        )


def alike(value, expected, tolerance: float = _DOUBLE_TOLERANCE) -> bool:
    """Whether two canonical values are equal, but for the rounding of floats and divisions."""
    if isinstance(value, tuple) and isinstance(expected, tuple):
        return len(value) == len(expected) and all(
            alike(a, b, tolerance) for a, b in zip(value, expected, strict=True)
        )
    if not (_is_number(value) and _is_number(expected) and _holds_float((value, expected))):
        return value == expected
    # DuckDB divides decimals as floats. A decimal quotient can be off in its last place.
    places = -value.as_tuple().exponent if isinstance(value, Decimal) else 0
    last_place = 10.0**-places if places >= 2 else 0
    return math.isclose(value, expected, rel_tol=tolerance, abs_tol=max(tolerance, last_place))


def canonical_rows(rows: Sequence[tuple]) -> list[tuple]:
    """Rows of plain values are canonical already, which is far quicker to see than to redo."""
    kinds = set(map(type, chain.from_iterable(rows)))
    if kinds.isdisjoint((tuple, list, dict, bool, float)):
        return list(map(tuple, rows))
    return [canonical(row) for row in rows]


def canonical(value):
    """A hashable form in which NaN equals itself, and `true` does not equal 1."""
    kind = type(value)
    if kind is tuple or kind is list:
        return tuple(map(canonical, value))
    if kind is dict:
        return tuple(map(canonical, value.values()))
    if kind is bool:
        return "<true>" if value else "<false>"
    if kind is float and math.isnan(value):
        return "<NaN>"
    return value


def _is_number(value) -> bool:
    return isinstance(value, int | float | Decimal)


def _holds_float(value) -> bool:
    return type(value) is float or (type(value) is tuple and any(map(_holds_float, value)))
