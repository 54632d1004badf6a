"""A worker sleeps through a pivot, and wakes with work of the old plan while the query runs."""

import itertools
import time
from collections import Counter
from collections.abc import Iterator

import pytest

from harness import datasets
from harness.cluster import Cluster, Node, wait_until
from harness.database import Database
from tests.conftest import TABLES

PAUSE_SECONDS = 30

# Far more bytes than the coordinator holds for a client, so the join waits while nobody reads.
JOIN = "SELECT p.id, l.id, repeat(p.label, 4) FROM parcels p JOIN legs l ON p.route = l.route"
STRATEGY_PIVOTS = "('broadcast_to_shuffle', 'shuffle_to_broadcast')"


@pytest.fixture
def database(tmp_path) -> Iterator[Database]:
    data = datasets.from_script(TABLES / "faults.sql")
    with (
        Cluster(tmp_path, [data.folder], workers=3, slots=1) as cluster,
        Database(cluster, data) as database,
    ):
        yield database


class Attempt:
    """One run of the join. A chaos seed decides only the odds that it pivots at the right time."""

    def __init__(self, database: Database, connection, seed: int):
        self.database, self.tag, self.rows = database, f"split-{seed}", []
        connection.execute(f"SET pivotwell.pivot_chaos = {seed}")
        connection.execute("SET pivotwell.join_strategy = broadcast")
        connection.execute(f"SET application_name = '{self.tag}'")
        self.stream = connection.cursor().stream(JOIN, size=1000)

    def read(self, count: int | None) -> None:
        self.rows += itertools.islice(self.stream, count)

    def record(self):
        (record,) = self.database.client.records(
            f"SELECT * FROM system.queries WHERE application_name = '{self.tag}' AND sql = '{JOIN}'"
        )
        return record

    def worker(self, node: Node):
        (row,) = self.database.client.records(
            f"SELECT * FROM system.workers WHERE name = '{node.name}'"
        )
        return row

    def changed_strategy_after(self, version: int) -> bool:
        return bool(
            self.database.client.records(
                f"SELECT 1 FROM system.adaptations WHERE query_id = {self.record().query_id} "
                f"AND plan_version > {version} AND kind IN {STRATEGY_PIVOTS} "
                "AND slices_kept > 0 AND slices_remaining > 0"
            )
        )

    def split(self, total_rows: int) -> bool:
        """Plays the story, and says whether every part of it happened."""
        self.read(1)
        busy = [node for node in self.database.cluster.workers if self.worker(node).running_tasks]
        if not busy:
            return False
        sleeper, wakes_at = busy[0], time.monotonic() + PAUSE_SECONDS
        sleeper.pause()
        try:
            old_version = self.record().plan_version
            self.read(total_rows // 3)
            wait_until(lambda: self.worker(sleeper).state != "active", "it to be missed")
            if not (
                self.worker(sleeper).running_tasks and self.changed_strategy_after(old_version)
            ):
                return False
            time.sleep(max(0, wakes_at - time.monotonic()))
        finally:
            sleeper.resume()
            wait_until(lambda: self.worker(sleeper).state == "active", "it to wake")
        wait_until(lambda: not self.worker(sleeper).running_tasks, "it to report its old work")
        record = self.record()
        return record.state == "running" and record.rows_streamed < total_rows


def test_a_worker_that_wakes_after_a_pivot_adds_no_row_and_loses_none(database):
    expected = Counter(database.oracle.db.execute(JOIN).fetchall())
    for seed in range(1, 201):
        with database.cluster.connect() as connection:
            attempt = Attempt(database, connection, seed)
            was_split = attempt.split(expected.total())
            attempt.read(None)
        received = Counter(attempt.rows)
        assert ((received - expected).total(), (expected - received).total()) == (0, 0)
        if was_split:
            return
    pytest.fail("no seed changed the strategy while a worker slept on a probe slice")
