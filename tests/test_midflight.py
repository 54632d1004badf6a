"""Real counts change a join that is running. Nothing here sets `pivot_chaos`."""

import contextlib
import uuid
from collections import Counter
from collections.abc import Callable, Iterator
from datetime import UTC, datetime

import pytest

from harness import datasets, paths
from harness.client import Result
from harness.cluster import Cluster, Node, wait_until
from harness.database import Database
from harness.statistics import only
from harness.web import ask
from tests.conftest import TABLES

#: Nothing short of the explosion itself has the written order weighed again.
AS_WRITTEN = {"join_order": "written", "sampling": "off", "divergence_threshold": 30}
LEGS = "events e JOIN legs l ON l.k = e.k JOIN hubs h ON h.h = l.h AND h.cap > l.load"
#: The same rows, in a form that DuckDB cannot get wrong.
FEW_LEGS = "events e JOIN (FROM legs WHERE load < 5) l ON l.k = e.k"
#: Rows are made wide, so that a client that does not read holds the query in mid-stream.
PADDING = "repeat('x', 600)"


def data() -> datasets.DataSet:
    return datasets.from_script(TABLES / "midflight.sql")


def dense_when_late(join: str, step: int, *tests: str) -> str:
    """Keeps every other sixteenth of a series, which runs late, and one row in `step`.

    No statistic tells that. The tests all mean the same, and each lowers the estimate.
    """
    early = "greatest(7500000 - (s.i - 1) % 15000000, 0)"
    kept = (f"least(s.i % {step >> n}, {early}) {test}" for n, test in enumerate(tests))
    return f"""
        SELECT count(*), sum(s.i), sum(p.v)
        FROM generate_series(1, 120000000) s(i) {join} parcels p ON p.k = s.i
        WHERE {" AND ".join(kept)}
    """


def test_sides_are_swapped_while_the_build_side_is_being_written(load):
    result = load(data()).check(dense_when_late("JOIN", 8000, "= 0", "= 0", "= 0"), sampling="off")
    (pivot,) = result.pivots("swap_sides")
    assert pivot.slices_kept and pivot.slices_remaining


def test_a_shuffle_becomes_a_broadcast_while_its_probe_side_is_being_written(load):
    result = load(data()).check(
        dense_when_late("LEFT JOIN", 100, "= 0", "< 1", "< 1"), sampling="off"
    )
    (pivot,) = result.pivots("shuffle_to_broadcast")
    assert not result.pivots("broadcast_to_shuffle")
    assert pivot.slices_kept and pivot.slices_remaining


def test_no_sample_is_taken_when_sampling_is_off(load):
    sql = "EXPLAIN ANALYZE SELECT count(*) FROM events e JOIN parcels p ON p.k = e.k"
    client = load(data(), only(events=1e-3)).client
    for sampling in "on", "off":
        text = str(client.run(sql, sampling=sampling, file_statistics="off").rows)
        assert ("of events yielded" in text) == (sampling == "on")


EXPLOSIONS = {
    "plain": LEGS,
    "a derived table that computes": """(
        SELECT e.i % 4000000 AS i, l.h % 1000 AS hub, l.load FROM events e JOIN legs l ON l.k = e.k
    ) e JOIN hubs h ON h.h = e.hub AND h.cap > e.load""",
    "a filter above an outer join": """events e JOIN legs l ON l.k = e.k
        LEFT JOIN hubs h ON h.h = l.h AND h.cap < l.load WHERE h.h IS NULL""",
}


@pytest.mark.parametrize("tables", EXPLOSIONS.values(), ids=EXPLOSIONS)
def test_an_exchange_that_explodes_is_not_written_to_its_end(load, tables):
    """Nothing may be broadcast, so the 200 million pairs of the first join would all be written."""
    database, sql = load(data()), "SELECT count(*), sum(e.i) FROM {}"
    result = database.client.run(sql.format(tables), broadcast_limit=1, **AS_WRITTEN)
    database.expect(sql.format(FEW_LEGS)).check(result.rows)
    assert result.pivots("reorder_joins")
    assert result.record.bytes_shuffled < 200e6


@pytest.fixture(scope="module")
def shared(tmp_path_factory) -> Iterator[Database]:
    with (
        Cluster(tmp_path_factory.mktemp("cluster"), [paths.DATA]) as cluster,
        Database(cluster, data()) as database,
    ):
        yield database


@pytest.fixture
def damageable(shared) -> Iterator[Database]:
    """Its workers are as good as new after each test."""
    yield shared
    renew_workers(shared)


def renew_workers(database: Database) -> None:
    for worker in database.cluster.workers:
        database.cluster.restart(worker)
    wait_for_workers(database)


def wait_for_workers(database: Database) -> None:
    idle = "state = 'active' AND running_tasks = 0"
    count = f"SELECT count(*) AS n FROM system.workers WHERE {idle}"
    wait_until(lambda: database.client.records(count)[0].n == 4, "four idle workers")


def read_with_a_break(
    database: Database, sql: str, meanwhile: Callable[[], None], **settings
) -> Result:
    """Reads one row, waits until the query is held up by its client, and later reads the rest."""
    tag = uuid.uuid4().hex
    options = " ".join(f"-c pivotwell.{name}={value}" for name, value in settings.items())
    connection = database.cluster.connect(application_name=tag, options=options)
    with connection, contextlib.closing(connection.cursor().stream(sql, size=1)) as stream:
        rows = [next(stream)[:-1]]
        wait_for_workers(database)
        assert Result(database.client, sql, tag, [], 0).record.state == "running"
        meanwhile()
        rows += (row[:-1] for row in stream)
    return Result(database.client, sql, tag, rows, 0)


def assert_same_rows(database: Database, result: Result, sql: str) -> None:
    assert Counter(result.rows) == Counter(database.oracle.db.execute(sql).fetchall())


@pytest.mark.parametrize("fault", [None, "kill", "pause"])
def test_the_order_changes_after_the_client_has_rows(damageable, fault):
    struck_at = []

    def strike() -> None:
        """Three of the four, since any one of them may hold nothing that is still needed."""
        for worker in damageable.cluster.workers[:3] if fault else []:
            getattr(worker, fault)()
        struck_at.append(datetime.now(UTC))

    sql = f"SELECT e.i, l.h, {PADDING} FROM {LEGS}"
    result = read_with_a_break(damageable, sql, strike, **AS_WRITTEN)
    assert_same_rows(damageable, result, f"SELECT e.i, l.h FROM {FEW_LEGS}")
    pivot, *_ = result.pivots("reorder_joins")
    assert 0 < pivot.rows_streamed < len(result.rows)
    assert pivot.slices_kept and pivot.slices_remaining
    assert pivot.occurred_at > struck_at[0]
    assert result.record.attempts_retried or not fault


def read_while_workers_shrink(database: Database, small: list[Node], fault: str | None) -> Result:
    """Replaces workers in mid-stream by ones that have no room for the broadcast."""
    cluster = database.cluster
    victim = cluster.workers[1]

    def replace_the_workers() -> None:
        for worker in small:
            command = worker.command
            at = command.index("--memory") + 1
            worker.command = [*command[:at], "192MiB", *command[at + 1 :]]
            cluster.restart(worker)
            worker.command = command
        wait_for_workers(database)
        if fault:
            getattr(victim, fault)()

    rows = """
        FROM generate_series(1, 45000000) s(i) LEFT JOIN notes n ON n.k = s.i
        WHERE coalesce(length(n.note), 0) > 0 OR s.i = 1
    """
    result = read_with_a_break(
        database, f"SELECT s.i, n.v, n.note || {PADDING} {rows}", replace_the_workers
    )
    if fault:
        cluster.restart(victim)
    assert_same_rows(database, result, f"SELECT s.i, n.v {rows}")
    return result


def assert_refused_in_mid_stream(result: Result) -> None:
    (pivot,) = result.pivots("broadcast_to_shuffle")
    assert "refused" in pivot.reason
    assert 0 < pivot.rows_streamed < len(result.rows)
    assert pivot.slices_kept and pivot.slices_remaining


@pytest.mark.parametrize("fault", [None, "kill", "pause"])
def test_the_strategy_changes_after_the_client_has_rows(damageable, fault):
    small = damageable.cluster.workers
    assert_refused_in_mid_stream(read_while_workers_shrink(damageable, small, fault))


def was_passed_over(database: Database, result: Result, worker: Node) -> bool:
    """Whether the worker's last process has neither refused a slice of the result nor made one."""
    path = f"/api/queries/{result.record.query_id}"
    timeline = ask(database.cluster.addresses["http"], path).json["picture"]["timeline"]
    faults = [it for it in timeline["faults"] if it["worker"] == worker.name]
    replaced_at = min((it["at"] for it in faults), default=0)
    last = max(stage["id"] for stage in timeline["stages"])
    since = [it for it in timeline["attempts"] if it["began"] > replaced_at]
    made = [(it["stage"], it["worker"]) for it in since if it["outcome"] == "committed"]
    return (last, worker.name) not in made and not any("refused" in it["what"] for it in faults)


@pytest.mark.parametrize("fault", [None, "kill", "pause"])
def test_one_small_worker_among_large_ones_changes_the_strategy(damageable, fault):
    """It may rightly be found slow, and get none of the last slices. Then it gets another query."""
    small = damageable.cluster.workers[0]
    for _ in range(20):
        result = read_while_workers_shrink(damageable, [small], fault)
        if result.pivots("broadcast_to_shuffle") or not was_passed_over(damageable, result, small):
            break
        renew_workers(damageable)
    assert_refused_in_mid_stream(result)
