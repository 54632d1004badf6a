"""What the steps share: the cluster, the reference answers, and the file of results."""

import argparse
import contextlib
import hashlib
import json
import os
import pickle
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path

import psycopg

from harness.answers import Expected, TieGroup, WrongAnswer, canonical_rows
from harness.client import Client, Result
from harness.cluster import RemoteCluster, wait_until
from harness.statistics import Size, Sizes

_TIME_TO_JOIN_SECONDS = 60
_TIME_FOR_THE_LAST_SECONDS = 10
_TOTALS = ("bytes_shuffled", "bytes_broadcast", "bytes_spilled", "attempts_retried")


def in_any_order(rows: list[tuple]) -> Expected:
    return Expected([TieGroup(canonical_rows(rows), len(rows))])


class Trial:
    def __init__(self, options: argparse.Namespace):
        self.options, self.cluster = options, RemoteCluster(options.server)
        self.scale = options.scale or options.workers * options.scale_per_worker
        #: The step that is running, and how long it may take.
        self.step, self.seconds, self.failures = "", 0.0, 0
        self._kept = options.out.with_suffix(".kept")
        self._kept.mkdir(parents=True, exist_ok=True)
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
            result = self.client.run(sql, self.options.limit, adaptive="off", **settings)
            self.save(query=name, variant="reference", **self._figures(result))
            return in_any_order(result.rows)

        return self.kept(sql, find)

    def run(self, name: str, variant: str, sql: str, expected: Expected, **settings):
        """Saves what became of one query, and returns its result if that was right."""
        spent, began, result = self.coordinator_seconds(), time.time(), None
        try:
            result = self.client.run(sql, self.options.limit, **settings)
            figures = self._figures(result)
            expected.check(result.rows)
            figures["outcome"] = "right"
        except WrongAnswer as wrong:
            figures, result = figures | {"outcome": "wrong", "error": str(wrong)}, None
        except psycopg.Error as error:
            figures = {"outcome": "failed", "error": f"{error.sqlstate} {error}"}
        self.failures += result is None
        figures["coordinator_seconds"] = round(self.coordinator_seconds() - spent, 2)
        self.save(query=name, variant=variant, began=round(began, 1), **figures)
        return result

    def _figures(self, result: Result) -> dict:
        pivots = [
            (row.join_id, row.kind, row.observed_bytes, row.rows_streamed)
            for row in result.adaptations
        ]
        totals = {name: getattr(result.record, name) for name in _TOTALS}
        seconds = round(result.seconds, 3)
        figures = {"seconds": seconds, "rows": len(result.rows), **totals, "pivots": pivots}
        with contextlib.suppress(OSError, KeyError, TypeError):
            figures |= self._timeline(result.record.query_id)
        return figures

    def _timeline(self, query: int) -> dict:
        """Its faults, and each stage's title, when it began and ended, and its attempts."""
        url = f"http://{self.options.console}/api/queries/{query}"
        with urllib.request.urlopen(url, timeout=3) as answer:
            timeline = json.load(answer)["picture"]["timeline"]
        stages = [
            (it["title"], round(it["launched"], 2), round(it["ended"] or 0, 2), it["attempts"])
            for it in timeline["stages"]
        ]
        return {"faults": timeline["faults_in_all"], "stages": stages}

    def true_sizes(self) -> Sizes:
        return self.kept("sizes", self._sizes)

    def _sizes(self) -> Sizes:
        listed = self.client.records("SELECT name, row_count, size_bytes FROM system.tables")
        return {name: Size(*size) for name, *size in listed}

    def lie(self, sizes: Sizes) -> None:
        for name, size in sizes.items():
            self.client.execute(
                f"ALTER TABLE {name} SET (row_count = {size.rows}, size_bytes = {size.bytes})"
            )

    def tell_the_truth(self) -> None:
        """A lie may wipe out detail, which only a new look at the table brings back."""
        for name, size in self._sizes().items():
            if size.rows != self.true_sizes()[name].rows:
                self.client.execute(f"ANALYZE {name}")

    def save_memory(self) -> None:
        workers = self.client.records("SELECT * FROM system.workers")
        self.save(
            active=sum(worker.state == "active" for worker in workers),
            memory_peak=max(worker.memory_peak_bytes for worker in workers),
            memory_budget=min(worker.memory_budget_bytes for worker in workers),
            coordinator_memory_peak=int(self._process("status").split("VmHWM:")[1].split()[0])
            << 10,
        )

    def coordinator_seconds(self) -> float:
        fields = self._process("stat").rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def _process(self, file: str) -> str:
        return Path(f"/proc/{self.options.coordinator_pid}/{file}").read_text()
