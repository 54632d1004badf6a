"""What the steps share: the cluster, the reference answers, and the file of results."""

import argparse
import contextlib
import hashlib
import json
import math
import os
import pickle
import re
import time
import urllib.request
from collections import Counter
from collections.abc import Callable
from concurrent.futures import Future
from pathlib import Path

import psycopg

from benchmarks.load.summary import percentile
from harness.answers import Expected, TieGroup, WrongAnswer, canonical_rows
from harness.client import Client, Result
from harness.cluster import RemoteCluster, wait_until
from harness.statistics import Size, Sizes

_TIME_TO_JOIN_SECONDS = 30
_TIME_FOR_THE_LAST_SECONDS = 10
#: The columns of `system.queries` that are saved, beside all that count bytes.
_TOTALS = (
    *("query_id", "plan_version", "rows_streamed", "attempts_retried", "outputs_discarded"),
    *("cpu_seconds", "discarded_cpu_seconds", "idle_seconds", "detours"),
)
_FAULTS_SAVED = 12
_USUAL_LIMIT_SECONDS = 60
#: What is saved of each query's profile.
_PROFILE = {
    "steps": """SELECT stage, left(step, 50), round(seconds) AS s, round(cpu_seconds), output_rows
        FROM system.query_steps WHERE query_id = {} ORDER BY seconds DESC LIMIT 8""",
    "discards": """SELECT reason, attempts, outputs, round(cpu_seconds)
        FROM system.query_discards WHERE query_id = {}""",
    "remote_file_bytes": """SELECT sum(file_bytes_received)::int8
        FROM system.query_workers WHERE query_id = {}""",
    "sent_and_peers": """SELECT median(bytes_sent)::int8, max(bytes_sent), max(peers) AS peers
        FROM system.query_workers WHERE query_id = {}""",
}


def spread(values: list[float]) -> dict[int, float]:
    return {p: round(percentile(values, p), 3) for p in (1, 10, 50, 90, 100)} if values else {}


def in_any_order(rows: list[tuple]) -> Expected:
    return Expected([TieGroup(canonical_rows(rows), len(rows))])


def _judge_the_history(result: Result) -> str:
    """Checks that no row was sent twice, and that every plan version has its pivot on record."""
    if result.record.rows_streamed != len(result.rows):
        return "rows miscounted"
    logged = {row.plan_version for row in result.adaptations}
    return "right" if logged >= set(range(2, result.record.plan_version + 1)) else "pivot unlogged"


def slot_seconds(row) -> dict[str, float]:
    """The columns of a stage or a worker that say what its slots did."""
    named = ((name.partition("slot_seconds_")[2], it) for name, it in row._asdict().items())
    return {use: it or 0 for use, it in named if use}


class Trial:
    def __init__(self, options: argparse.Namespace):
        self.options, self.cluster = options, RemoteCluster(options.server)
        self.scale = options.scale or options.workers * options.scale_per_worker
        #: The step that is running, and how long it may take.
        self.step, self.seconds, self.failures = "", 0.0, 0
        self._kept = options.out.with_suffix(".kept")
        self._kept.mkdir(parents=True, exist_ok=True)
        #: The `time.monotonic()` at which the running step is interrupted.
        self.deadline = math.inf
        self.totals_file: Path = options.totals or self._kept / "totals.csv"
        self.totals_written: Future[None] | None = None
        self.connect()

    def connect(self) -> None:
        self.client = wait_until(self._connect, "the coordinator")

    def wait_for_workers(self, count: int) -> None:
        def lacking() -> int:
            active = self.client.records("SELECT name FROM system.workers WHERE state = 'active'")
            return count - len(active)

        wait_until(lambda: lacking() <= self.options.may_lack, "the workers", _TIME_TO_JOIN_SECONDS)
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: lacking() <= 0, "the last workers", _TIME_FOR_THE_LAST_SECONDS)

    def _connect(self) -> Client | None:
        try:
            return Client(self.cluster)
        except psycopg.OperationalError:
            return None

    def save(self, **figures) -> None:
        figures = {"step": self.step, "workers": self.options.workers, **figures}
        line = json.dumps({"at": round(time.time(), 1), "scale": self.scale, **figures})
        with self.options.out.open("a") as file:
            print(line, file=file)
        print(line, flush=True)

    def lines(self) -> list[dict]:
        """All that has been saved, also by earlier runs of this program."""
        return list(map(json.loads, self.options.out.read_text().splitlines()))

    def last_query(self) -> int:
        return self.client.records("SELECT coalesce(max(query_id), 0) FROM system.queries")[0][0]

    def finishes(self, first_query: int, last_query: int) -> list[dict]:
        """The stages of these queries, with times from the start of the first."""
        among = f"query_id BETWEEN {first_query} AND {last_query}"
        began = dict(
            self.client.records(f"SELECT query_id, submitted_at FROM system.queries WHERE {among}")
        )

        def describe(it) -> dict:
            offset = (began[it.query_id] - min(began.values())).total_seconds()
            times = (
                it.launched_after,
                it.half_finished_after,
                it.most_finished_after,
                it.all_finished_after,
            )
            return {
                "title": it.title,
                "workers": it.workers,
                "attempts": it.attempts,
                **{
                    name: round(offset + time, 3)
                    for name, time in zip(("launched", "half", "most", "last"), times, strict=True)
                },
                "spent": {
                    use: round(seconds, 3) for use, seconds in slot_seconds(it).items() if seconds
                },
                "why": f"{it.last_worker}, {it.last_cause}: {it.last_detail}"
                if it.last_cause
                else "",
            }

        stages = self.client.records(
            f"SELECT * FROM system.query_stages WHERE {among} AND workers > 0"
        )
        return list(map(describe, stages))

    def kept(self, name: str, make: Callable[[], object]):
        """What `make` returned when it was first asked for this name and these tables."""
        key = f"{self.scale} {self.options.seed} {name}"
        file = self._kept / hashlib.sha256(key.encode()).hexdigest()
        if not file.exists():
            file.write_bytes(pickle.dumps(make()))
        return pickle.loads(file.read_bytes())

    def expect(self, name: str, sql: str, **settings) -> Expected:
        """The answer of the reference run. The statistics must be true."""

        def find() -> Expected:
            result = self.client.run(sql, self._limit(), adaptive="off", **settings)
            self.save(query=name, variant="reference", **self._figures(result))
            return in_any_order(result.rows)

        return self.kept(sql, find)

    def _limit(self, own: float = _USUAL_LIMIT_SECONDS) -> float:
        """A query times out a little before its step does, so that its profile is still saved."""
        return max(1, min(own * self.options.patience, self.deadline - time.monotonic() - 3))

    def run(
        self,
        name: str,
        variant: str,
        sql: str,
        expected: Expected | None,
        limit: float = _USUAL_LIMIT_SECONDS,
        **settings,
    ):
        """Saves what became of one query, and returns its result if that kept the promises."""
        spent, began, result, figures = self.coordinator_seconds(), time.time(), None, {}
        try:
            try:
                result = self.client.run(sql, self._limit(limit), **settings)
            finally:
                figures["coordinator_seconds"] = round(self.coordinator_seconds() - spent, 2)
            figures |= self._figures(result)
            if expected is not None:
                expected.check(result.rows)
            figures["is_checked"] = expected is not None
            figures["outcome"] = _judge_the_history(result)
        except WrongAnswer as wrong:
            figures |= {"outcome": "wrong", "error": str(wrong)}
        except psycopg.Error as error:
            figures |= self._figures_of_the_failed(sql, began)
            figures |= {"outcome": "failed", "error": f"{error.sqlstate} {error}"}
        self.save(query=name, variant=variant, began=round(began, 1), **figures)
        self.failures += figures["outcome"] != "right"
        return result if figures["outcome"] == "right" else None

    def _figures_of_the_failed(self, sql: str, began: float) -> dict:
        seconds = time.time() - began
        with contextlib.suppress(psycopg.Error, ValueError):
            ((tag,),) = self.client.records(
                f"""SELECT application_name FROM system.queries
                WHERE error IS NOT NULL AND user_name = current_user
                AND extract(epoch FROM submitted_at) >= {began} LIMIT 1"""
            )
            return self._figures(Result(self.client, sql, tag, [], seconds))
        return {}

    def _figures(self, result: Result) -> dict:
        record, query = result.record._asdict(), result.record.query_id
        figures = {"seconds": round(result.seconds, 3), "rows": len(result.rows)}
        figures |= {name: it for name, it in record.items() if name in _TOTALS or "bytes" in name}
        figures["pivots"] = [
            (row.join_id, row.kind, row.observed_bytes, row.rows_streamed)
            for row in result.adaptations
        ]
        figures["mid_stream_from_counts"] = [
            (row.kind, row.slices_kept)
            for row in result.adaptations
            if 0 < row.rows_streamed < len(result.rows) and "pivot_chaos" not in row.reason
        ]
        for name, sql in _PROFILE.items():
            figures[name] = self.client.records(sql.format(query))
        figures["by_worker"] = self._by_worker(query)
        figures["finishes"] = self.finishes(query, query)
        named = set(re.findall(r"(?:FROM|JOIN) (\w+)", result.sql))
        figures["table_rows"] = sum(
            it.rows for name, it in self.true_sizes().items() if name in named
        )
        with contextlib.suppress(OSError, KeyError, TypeError):
            figures |= self._timeline(query)
        return figures

    def _by_worker(self, query: int) -> dict:
        """The percentiles of each number in `system.query_workers`."""
        rows = self.client.records(f"SELECT * FROM system.query_workers WHERE query_id = {query}")
        return {
            name: spread([getattr(row, name) or 0 for row in rows])
            for name, value in (rows[0]._asdict().items() if rows else ())
            if isinstance(value, int | float) and name != "query_id"
        }

    def _timeline(self, query: int) -> dict:
        """Its faults."""
        url = f"http://{self.options.console}/api/queries/{query}"
        with urllib.request.urlopen(url, timeout=3) as answer:
            timeline = json.load(answer)["picture"]["timeline"]
        first = [
            (round(it["at"], 2), it["worker"], it["what"][:100])
            for it in timeline["faults"][:_FAULTS_SAVED]
        ]
        return {"faults": timeline["faults_in_all"], "first_faults": first}

    def true_sizes(self) -> Sizes:
        return self.kept("sizes", self._sizes) if self._sizes() else {}

    def _sizes(self) -> Sizes:
        listed = self.client.records("SELECT name, row_count, size_bytes FROM system.tables")
        return {name: Size(*size) for name, *size in listed}

    def lie(self, sizes: Sizes) -> None:
        for name, size in sizes.items():
            self.client.execute(
                f"ALTER TABLE {name} SET (row_count = {size.rows}, size_bytes = {size.bytes})"
            )

    def tell_the_truth(self, *tables: str) -> None:
        """About these tables, or all. A lie wipes out detail, which only ANALYZE brings back."""
        true, listed = self.true_sizes(), self._sizes()
        for name in tables or listed:
            if listed[name].rows != true[name].rows:
                self.client.execute(f"ANALYZE {name}")

    def save_memory(self) -> None:
        workers = self.client.records("SELECT * FROM system.workers")
        measured = [it for it in workers if it.memory_peak_bytes and it.memory_budget_bytes]
        over = sum(it.memory_peak_bytes > it.memory_budget_bytes for it in measured)
        self.failures += over
        self.save(
            active=sum(worker.state == "active" for worker in workers),
            others=Counter(worker.state for worker in workers if worker.state != "active"),
            links_broken=sum(worker.broken_links or 0 for worker in workers),
            over_budget=over,
            memory_peak=max(worker.memory_peak_bytes for worker in measured),
            memory_budget=min(worker.memory_budget_bytes for worker in measured),
            coordinator_memory_peak=int(self._process("status").split("VmHWM:")[1].split()[0])
            << 10,
        )

    def coordinator_seconds(self) -> float:
        fields = self._process("stat").rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def _process(self, file: str) -> str:
        return Path(f"/proc/{self.options.coordinator_pid}/{file}").read_text()
