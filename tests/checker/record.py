"""All that was seen in one run. It holds facts and no verdicts. Times are seconds since 1970."""

from collections import Counter
from dataclasses import dataclass, field
from functools import cached_property
from typing import NamedTuple

#: How many rows a PostgreSQL client takes at a time. An error discards an unfinished chunk.
ROWS_PER_CHUNK = 100

#: Under these faults a worker still serves all that it holds, if late or by a detour.
_KEEP_COPIES_IN_REACH = {"slow", "cut_one_link", "cut_many_links"}
#: After these a copy is gone, and not just out of reach.
_DESTROY_COPIES = {"kill_and_empty", "kill_and_roll_back", "spoil_copies", "empty_before_a_commit"}
#: A worker may take this long to serve again once its fault has ended. TCP doubles its waits.
_RECOVERY_SECONDS = 20


@dataclass
class Answer:
    """A right answer is `count` of these rows, and if `ordered` the first ones, in order."""

    rows: list[tuple]
    count: int
    ordered: bool = False

    @cached_property
    def multiset(self) -> Counter:
        return Counter(self.rows)


class Pivot(NamedTuple):
    """A row of `system.adaptations`."""

    plan_version: int
    kind: str
    occurred_at: float
    reason: str
    observed_rows: int
    observed_bytes: int
    slices_kept: int
    slices_remaining: int
    rows_streamed: int
    join_id: int = 0


@dataclass
class Entry:
    """A row of `system.queries`, with its pivots."""

    query_id: int
    state: str
    submitted_at: float
    finished_at: float | None
    plan_version: int = 1
    rows_streamed: int = 0
    attempts_retried: int = 0
    error: str | None = None
    takeovers: int = 0
    pivots: list[Pivot] = field(default_factory=list)


class Error(NamedTuple):
    #: `None` if the connection broke without a word from the server.
    sqlstate: str | None
    message: str


@dataclass
class Query:
    """What a client sent, and what it received."""

    #: Its `application_name`, which no other query shares.
    tag: str
    case: str
    sql: str
    settings: dict[str, object] = field(default_factory=dict)
    #: Whether a part of it can answer differently twice.
    unrepeatable: bool = False
    #: The coordinator that it was sent to, where there is a choice.
    coordinator: str | None = None
    sent_at: float = 0
    #: When the client last made sure, before it sent this, that a coordinator listens.
    probed_at: float | None = None
    first_row_at: float | None = None
    #: Only the shell's clients note it.
    last_row_at: float = 0
    ended_at: float = 0
    rows: list[tuple] = field(default_factory=list)
    error: Error | None = None
    #: Whether the client gave up waiting.
    hung: bool = False
    #: Its history as soon as it had ended, unless the coordinator could not be asked.
    entries_at_end: list[Entry] | None = None
    #: Its history when the run was over.
    entries: list[Entry] = field(default_factory=list)

    @property
    def preamble(self) -> str:
        return "; ".join(f"SET pivotwell.{name} = '{it}'" for name, it in self.settings.items())

    def __str__(self) -> str:
        return f"{self.tag} ({self.case}, {self.settings})"


@dataclass
class Fault:
    kind: str
    nodes: list[str]
    #: The moment that it was meant to hit.
    aim: str = "random"
    began_at: float = 0
    #: When the nemesis let go, or started the node again.
    ended_at: float = 0
    detail: str = ""

    @property
    def seconds(self) -> float:
        return self.ended_at - self.began_at

    def overlaps(self, query: Query) -> bool:
        return self.began_at <= query.ended_at and query.sent_at <= self.ended_at

    def __str__(self) -> str:
        what = " ".join(filter(None, [self.kind, *self.nodes, self.detail]))
        return f"{what} for {self.seconds:.1f} s"


@dataclass
class Record:
    answers: dict[str, Answer]
    memory_budget_bytes: int
    queries: list[Query] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    #: The highest `VmHWM` of each worker, over all its processes.
    memory_peak_bytes: dict[str, int] = field(default_factory=dict)
    memory_peak_at: dict[str, float] = field(default_factory=dict)
    #: Each query id and pivot that anyone read from the log while the run went on.
    pivots_seen: set[tuple[int, Pivot]] = field(default_factory=set)
    pivots_kept: set[tuple[int, Pivot]] = field(default_factory=set)
    tables_confirmed: set[str] = field(default_factory=set)
    tables_kept: set[str] = field(default_factory=set)
    #: Nodes that died unprovoked, would not stop, or did not come back.
    incidents: list[str] = field(default_factory=list)
    #: The files and tasks that remained once the cluster had been idle for a while.
    leftovers: list[str] = field(default_factory=list)
    #: Statements that were meant to fail, and how often workers restarted themselves.
    hostile: list[Query] = field(default_factory=list)
    own_restarts: int = 0
    #: The tags of the queries that were parked, and then resumed.
    resumed: set[str] = field(default_factory=set)
    restarted_pids: set[int] = field(default_factory=set)

    def faults_during(self, query: Query) -> list[Fault]:
        return [fault for fault in self.faults if fault.overlaps(query)]

    def workers_struck_during(self, query: Query) -> int:
        """Those that met a fault which can hide or lose a copy."""
        return len(_workers_of(self._hiding_faults(query)))

    def workers_out_at_once(self, query: Query) -> int:
        """The most whose stored files were out of reach, or gone, at any one moment."""
        faults = self._hiding_faults(query)

        def still_tells(fault: Fault, at: float) -> bool:
            return fault.kind in _DESTROY_COPIES or at <= fault.ended_at + _RECOVERY_SECONDS

        moments = [fault.began_at for fault in faults]
        felt = [
            [it for it in faults if it.began_at <= at and still_tells(it, at)] for at in moments
        ]
        return max((len(_workers_of(together)) for together in felt), default=0)

    def _hiding_faults(self, query: Query) -> list[Fault]:
        return [it for it in self.faults_during(query) if it.kind not in _KEEP_COPIES_IN_REACH]


def _workers_of(faults: list[Fault]) -> set[str]:
    return {node for fault in faults for node in fault.nodes if node.startswith("worker")}
