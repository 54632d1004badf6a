"""What each query should return, and how long it takes with the cluster to itself."""

from collections.abc import Callable

from benchmarks.load.mix import Query
from benchmarks.load.traffic import Outcome
from benchmarks.results import FLOOR_SECONDS
from harness.answers import Expected, TieGroup, WrongAnswer, canonical_rows
from harness.client import Client

WRONG = "wrong answer"

#: The best time alone is the least of a run with each of these, unless one is under the floor.
_TRIES = ("on", "on", "off")


class Yardstick:
    """Must be made while the cluster is idle and its statistics are true."""

    def __init__(
        self,
        client: Client,
        queries: list[Query],
        expect: Callable[[str], Expected],
        tries: tuple[str, ...] = _TRIES,
    ):
        distinct = dict.fromkeys(query.sql for query in queries)
        self._expected = {sql: expect(sql) for sql in distinct}
        self.seconds_alone = {sql: self._best_alone(client, sql, tries) for sql in self._expected}

    @classmethod
    def of(cls, known: dict[str, tuple[float, Expected]]) -> "Yardstick":
        """From each query's time alone and its answer."""
        made = cls.__new__(cls)
        made.seconds_alone = {sql: seconds for sql, (seconds, _) in known.items()}
        made._expected = {sql: expected for sql, (_, expected) in known.items()}
        return made

    def _best_alone(self, client: Client, sql: str, tries: tuple[str, ...]) -> float:
        best = float("inf")
        for adaptive in tries:
            if best > FLOOR_SECONDS:
                result = client.run(sql, adaptive=adaptive)
                self._expected[sql].check(result.rows)
                best = min(best, result.seconds)
        return best

    def check(self, outcomes: list[Outcome]) -> None:
        """Turns each wrong answer into an error, and frees the rows."""
        for outcome in outcomes:
            if outcome.cursor is not None:
                try:
                    self._expected[outcome.query.sql].check(outcome.cursor.fetchall())
                except WrongAnswer as wrong:
                    outcome.error = f"{WRONG}: {wrong}"
                outcome.cursor.close()
                outcome.cursor = None

    def slowdown(self, outcome: Outcome) -> float:
        if outcome.error:
            return float("inf")
        return outcome.seconds / max(self.seconds_alone[outcome.query.sql], FLOOR_SECONDS)


def non_adaptive_answer(client: Client, sql: str) -> Expected:
    """The multiset of the cluster's reference run, for data that DuckDB cannot reach."""
    rows = canonical_rows(client.run(sql, 600, adaptive="off").rows)
    return Expected([TieGroup(rows, len(rows))])
