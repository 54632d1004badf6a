"""Runs each query alone, and names the walls that it meets."""

import contextlib
import re
import time
import uuid
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field

import psycopg

from benchmarks.rehearsal.clusters import Shape, Stage
from benchmarks.rehearsal.watch import Watched, watching
from harness.answers import WrongAnswer
from harness.client import Client, Result

LONGEST_CANCEL_SECONDS = 0.2
MOST_BYTES_OVER_SMALL = 1.5
#: Bytes are compared only if each slot writes more than this.
_FEWEST_BYTES = 10 << 20


@dataclass
class Rehearsed:
    name: str
    shape: Shape
    watched: Watched
    error: str = ""
    attempts: int = 0
    #: How many joins ended with each strategy.
    joins: Counter[str] = field(default_factory=Counter)
    pivots: Counter[str] = field(default_factory=Counter)
    #: To exchanges, relays aside, for the data of one slot.
    bytes_written: float = 0

    def __str__(self) -> str:
        return (
            f"{self.name} on {self.shape}: {self.watched}; {self.attempts:,} attempts, "
            f"{self.bytes_written / 2**20:.1f} MiB written; {_listed(self.joins)}; "
            f"pivots: {_listed(self.pivots)}"
        )

    def walls_in_counts(self, small: "Rehearsed") -> Iterator[str]:
        if self.error:
            yield self.error
        if self.error or small.error or self.bytes_written <= _FEWEST_BYTES:
            return
        if (times := self.bytes_written / max(1, small.bytes_written)) > MOST_BYTES_OVER_SMALL:
            plans = f"{_listed(self.joins)}, against {_listed(small.joins)}"
            yield f"writes {times:.1f} times as much as on {small.shape} ({plans})"

    def walls(self, small: "Rehearsed") -> Iterator[str]:
        yield from self.walls_in_counts(small)
        if self.watched.steps_over_20_ms:
            yield f"stalls others for up to {1000 * self.watched.longest_step:g} ms"


def _listed(counts: Counter[str]) -> str:
    return ", ".join(f"{count} {name}" for name, count in sorted(counts.items())) or "none"


def rehearse(stage: Stage, name: str, sql: str, limit_seconds: float) -> Rehearsed:
    tag, error, rows = uuid.uuid4().hex, "", []
    with contextlib.closing(Client(stage.sql)) as client:
        client.execute(f"SET statement_timeout = {round(1000 * limit_seconds)}")
        client.execute(f"SET application_name = '{tag}'")
        with watching(stage) as watched:
            began = time.monotonic()
            try:
                rows = client.connection.execute(sql.encode()).fetchall()
            except psycopg.errors.QueryCanceled:
                late = time.monotonic() - began - limit_seconds
                error = f"timed out after {limit_seconds:g} s"
                error += f", and {late:.1f} s late" if late > LONGEST_CANCEL_SECONDS else ""
            except psycopg.Error as failure:
                error = f"failed with {failure.sqlstate} {failure}"
        client.execute("RESET ALL")
        if stage.expect and not error:
            try:
                stage.expect(sql).check(rows)
            except WrongAnswer as wrong:
                error = f"gave a wrong answer: {wrong}"
        rehearsed = Rehearsed(name, stage.shape, watched, error)
        _read_profile(Result(client, sql, tag, [], 0), rehearsed, stage.data_factor)
    return rehearsed


def _read_profile(result: Result, rehearsed: Rehearsed, data_factor: float) -> None:
    rehearsed.pivots = Counter(it.kind for it in result.adaptations)
    query, records = f"query_id = {result.record.query_id}", result.client.records
    stages = records(f"SELECT stage, title, attempts FROM system.query_stages WHERE {query}")
    rehearsed.attempts = sum(it.attempts for it in stages)
    relays = {it.stage for it in stages if it.title in ("relay", "exchange")}
    strategies = {}
    for step in records(f"SELECT * FROM system.query_steps WHERE {query} ORDER BY stage"):
        if join := re.match(r"Join (j\d+) (\w+)", step.step):
            strategies[join[1]] = join[2]
        elif re.match("Shuffle by|Gather rows|Sort by", step.step) and step.stage not in relays:
            rehearsed.bytes_written += (step.output_bytes or 0) / data_factor
    rehearsed.joins = Counter(strategies.values())
