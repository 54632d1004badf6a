"""Joins that search by range, or keep a first match, give DuckDB's rows while workers fail."""

import contextlib
from collections import Counter
from collections.abc import Iterator

import duckdb
import pytest

from harness.client import Client
from harness.cluster import Cluster, Node, wait_until
from harness.scenes import attach_queries

#: Parcel 0 is far busier than the rest. Times tie, some are null, and each side has parcels alone.
TABLES = {
    "claims": """SELECT i AS id, nullif(greatest(i % 400 - 20, 0), 7) AS parcel,
        nullif(i * 7919 % 2003, 5) AS t FROM range(20000) r(i)""",
    "scans": """SELECT i AS id, nullif(greatest(i // 2 % 300 - 10, 0) * 2, 8) AS parcel,
        nullif(i // 2 * 6007 % 1999, 9) AS t FROM range(20000) r(i)""",
}
NEAR = "s.parcel = c.parcel AND s.t BETWEEN c.t - 5 AND c.t"
BEFORE = "s.parcel = c.parcel AND s.t <= c.t"
LATEST = f"FROM scans s WHERE {BEFORE} ORDER BY s.t DESC, s.id LIMIT 1"
#: What follows a claim's id. `ASOF` may take any of the scans that tie, so it shows only the time.
JOINS = {
    "inner": "s.id FROM claims c JOIN scans s ON s.id > c.id AND s.id <= c.id + 2",
    "left": f"s.id FROM claims c LEFT JOIN scans s ON {NEAR}",
    "full": f"s.id FROM claims c FULL JOIN scans s ON {NEAR}",
    "semi": f"c.t FROM claims c WHERE EXISTS (SELECT 1 FROM scans s WHERE {BEFORE})",
    "anti": f"c.t FROM claims c WHERE NOT EXISTS (SELECT 1 FROM scans s WHERE {NEAR})",
    "asof": f"s.t FROM claims c ASOF JOIN scans s ON {BEFORE}",
    "asof_left": "s.t FROM claims c ASOF LEFT JOIN scans s ON s.t > c.t",
    "lateral": f"s.id FROM claims c LEFT JOIN LATERAL (SELECT s.id {LATEST}) s ON true",
    "max": f"(SELECT max(s.t) FROM scans s WHERE {BEFORE}) FROM claims c",
}
#: DuckDB's own inner `ASOF` can match a null time, so it is asked in other words.
PLAIN = {"asof": f"max(s.t) FROM claims c JOIN scans s ON {BEFORE} GROUP BY c.id"}
#: Rows are made wide, so that a client that does not read holds the query in mid-stream.
PADDING = "repeat('x', 4000 + coalesce(c.id, 0)::int % 2)"
FAULTS = ["killed", "paused", "restarted"]
WORKERS = 3


@pytest.fixture(scope="module")
def scene(tmp_path_factory):
    folder = tmp_path_factory.mktemp("range_faults")
    with (
        Cluster(folder / "cluster", [folder], workers=WORKERS) as cluster,
        duckdb.connect(config={"threads": 2}) as oracle,
    ):
        client = Client(cluster)
        attach_queries(client, folder, 2048, **TABLES)
        for name, rows in TABLES.items():
            oracle.execute(f"CREATE TABLE {name} AS {rows}")
        yield cluster, client, oracle
        client.close()


@contextlib.contextmanager
def suffering(cluster: Cluster, worker: Node, fault: str) -> Iterator[None]:
    """The worker runs again after the block."""
    with contextlib.ExitStack() as afterwards:
        if fault == "killed":
            worker.kill()
            afterwards.callback(cluster.restart, worker)
        elif fault == "paused":
            worker.pause()
            afterwards.callback(worker.resume)
        else:
            cluster.restart(worker)
        yield


@pytest.mark.parametrize("strategy", ["broadcast", "shuffle"])
@pytest.mark.parametrize("join", JOINS)
def test_a_search_outlives_a_worker(scene, join, strategy):
    """Faults take turns until one has cost an attempt. Every answer on the way must be right."""
    cluster, client, oracle = scene
    case = list(JOINS).index(join) + (strategy == "shuffle")
    expected = Counter(oracle.execute(f"SELECT c.id, {(JOINS | PLAIN)[join]}").fetchall())
    for turn in range(30):
        wait_until(lambda: cluster.active_workers() == WORKERS, "the workers")
        before = {worker.name: worker.processor_seconds for worker in cluster.workers}
        tag = f"{join} {strategy} {turn}"
        with cluster.connect(application_name=tag) as connection:
            connection.execute(f"SET pivotwell.join_strategy = {strategy}")
            connection.execute(f"SET pivotwell.pivot_chaos = {case + 1}")
            stream = connection.cursor().stream(f"SELECT {PADDING}, c.id, {JOINS[join]}")
            rows = Counter([next(stream)[1:]])
            busiest = max(cluster.workers, key=lambda it: it.processor_seconds - before[it.name])
            with suffering(cluster, busiest, FAULTS[(case + turn) % len(FAULTS)]):
                rows.update(row[1:] for row in stream)
        assert rows == expected
        (record,) = client.records(
            f"SELECT * FROM system.queries WHERE application_name = '{tag}' AND sql LIKE '%claims%'"
        )
        assert (record.state, record.rows_streamed) == ("finished", rows.total())
        if record.attempts_retried > 0:
            return
    pytest.fail("no worker had anything to lose")
