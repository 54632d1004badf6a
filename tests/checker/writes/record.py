"""What was seen in a run that writes, beyond what any run records."""

from dataclasses import dataclass, field
from functools import cached_property
from typing import NamedTuple

from tests.checker import record
from tests.checker.record import Error, Query

UNDEFINED_TABLE = "42P01"
KEY_REPEATED = "23505"


class Digest(NamedTuple):
    """A batch, summed up."""

    batch: int
    rows: int
    sum: int
    sum_of_squares: int

    @classmethod
    def of_whole(cls, batch: int, size: int) -> "Digest":
        return cls(batch, size, size * (size + 1) // 2, size * (size + 1) * (2 * size + 1) // 6)


class Claim(NamedTuple):
    """A key that other writes may have too."""

    table: str
    key: int
    #: Whether the write itself has it twice.
    is_repeated: bool = False


@dataclass
class Write(Query):
    """`case` is `insert`, `create`, `replace` or `drop`."""

    table: str = ""
    #: What it adds, or with `replace` what it leaves.
    adds: Digest | None = None
    claim: Claim | None = None

    @property
    def confirmed(self) -> bool:
        return self.error is None

    @property
    def refused(self) -> bool:
        """An error means that nothing changed, unless it is one of a connection."""
        return self.error is not None and self.error.sqlstate not in (None, "08007")


@dataclass
class Read(Query):
    """It scans each of `tables`. A row is the place of one in that list, and then a digest."""

    tables: tuple[str, ...] = ()

    def scans(self) -> list[list[tuple]]:
        found = [[] for _ in self.tables]
        for row in self.rows:
            found[row[0]].append(row[1:])
        return found


class Loss(NamedTuple):
    """How a read ended after every copy of one of its files had been deleted."""

    file: str
    error: Error | None


@dataclass
class Record(record.Record):
    #: Workers that were active with more files to their name than on their disks.
    false_claims: list[str] = field(default_factory=list)
    #: The rows of each batch on all disks together, as DuckDB counts them once all is mended.
    rows_on_disks: dict[int, int] | None = None
    loss: Loss | None = None

    @property
    def writes(self) -> list[Write]:
        return [query for query in self.queries if isinstance(query, Write)]

    @property
    def reads(self) -> list[Read]:
        return [query for query in self.queries if isinstance(query, Read)]

    @cached_property
    def batches_seen(self) -> set[int]:
        """Ask once the run is over."""
        return {row[1] for read in self.reads for row in read.rows}
