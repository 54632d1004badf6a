"""One statement can hurt only itself: what a worker does about code that nobody has looked at."""

import contextlib
import os
import re
import resource
import signal
import time
import urllib.error
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

from harness.bystander import Bystander, MemoryWatch
from harness.client import Client
from harness.cluster import Cluster, wait_until
from harness.ports import free_address
from harness.preload import preloading
from tests.fuzz import calls

#: Each is one call that takes minutes and allocates next to nothing. Every worker gets some.
LONG_CALLS = """SELECT min(levenshtein(repeat('ab', 200000 + v::int % 2), repeat('b', 400000)))
    FROM generate_series(1, 100000000) g(v)"""

#: Each of its tasks takes hours, in short turns.
LONG_TASKS = """SELECT max(md5((v + w)::text))
    FROM generate_series(1, 100000000) g(v), generate_series(1, 10000) h(w)"""

#: Its rows cannot be computed again, and are far more than a coordinator holds for its client.
UNREPEATABLE = """SELECT d.v, r, repeat('x', 100)
    FROM (SELECT v, random() AS r FROM generate_series(1, 1000) g(v) LIMIT 1000) d
    JOIN generate_series(1, 2000000) h(w) ON d.v = w % 1000 + 1"""


@pytest.fixture(scope="session")
def broken_library(tmp_path_factory) -> dict[str, str]:
    """The environment in which `sinh` is a function that nobody has looked at."""
    return preloading(Path(__file__).parent / "broken_sinh.c", tmp_path_factory.mktemp("library"))


def poison(how: int) -> str:
    """Its stage starts on every worker at once. See `broken_sinh.c` for the ways."""
    return f"SELECT max(sinh(greatest({how}, -v))) FROM generate_series(1, 100000000) g(v)"


@contextlib.contextmanager
def watched(folder: Path, **options) -> Iterator[tuple[Cluster, Bystander]]:
    size = {"workers": 3, "slots": 2, "memory": "256MiB"} | options
    with Cluster(folder / "cluster", [folder], **size) as cluster:
        with cluster.connect() as connection:
            connection.execute("CREATE TABLE parts (v bigint)")
            for part in range(8):
                connection.execute(f"INSERT INTO parts VALUES ({part})")
        # Waits are for the fuzzer to judge, on a quiet machine. These tests catch a hang.
        with Bystander(cluster, longest_wait_seconds=20) as bystander:
            yield cluster, bystander
        print(bystander.summary())
        bystander.check()


@contextlib.contextmanager
def unrepeatable_rows(cluster: Cluster) -> Iterator[Iterator[tuple]]:
    with (
        cluster.connect(cluster.coordinators[-1]) as connection,
        contextlib.closing(connection.cursor().stream(UNREPEATABLE, size=10_000)) as rows,
    ):
        yield rows


def error_of(cluster: Cluster, sql: str, **settings) -> psycopg.Error:
    with contextlib.closing(Client(cluster)) as client, pytest.raises(psycopg.Error) as raised:
        client.run(sql, **settings)
    return raised.value


def logs(cluster: Cluster) -> list[str]:
    return [cluster.log_of(worker) for worker in cluster.workers]


def starts(cluster: Cluster) -> list[int]:
    return [log.count("the worker is ready") for log in logs(cluster)]


def wait_for_restarts(cluster: Cluster) -> None:
    wait_until(lambda: min(starts(cluster)) > 1, "every worker to restart", seconds=90)


def go_on(bystander: Bystander, statements: int = 12) -> None:
    goal = bystander.statements + statements
    wait_until(lambda: bystander.statements >= goal, "the bystander to go on")


def test_a_function_that_would_pass_the_budget_fails_alone(tmp_path):
    text = "repeat('x', 100000 + v::int)"
    with watched(tmp_path) as (cluster, _):
        for sql in [
            "SELECT approx_percentile_cont(0.5, 100000000000000) WITHIN GROUP (ORDER BY v) "
            "FROM parts",
            f"SELECT length(replace({text}, 'x', {text})) FROM parts",
            "SELECT length(string_agg(v::text, repeat('x', 1000000))) "
            "FROM generate_series(1, 30000) g(v)",
        ]:
            error = error_of(cluster, sql, pivot_chaos=1)
            assert error.sqlstate == "53200" and "was refused" in error.diag.message_detail, sql
        assert not any("restarting" in log for log in logs(cluster))
        # It could have been 10 GB, but is not.
        with cluster.connect() as connection:
            found = connection.execute(
                f"SELECT max(length(replace({text}, 'y', {text}))) FROM parts"
            )
            assert found.fetchall() == [(100_007,)]


def test_a_batch_that_would_pass_the_budget_is_computed_in_smaller_ones(tmp_path):
    with watched(tmp_path) as (cluster, _), cluster.connect() as connection:
        found = connection.execute(
            "SELECT min(length(array_to_string(string_to_array(s, NULL), repeat('x', 300)))) "
            "FROM (SELECT lpad(v::text, 200) AS s FROM generate_series(1, 8000) g(v)) t"
        )
        assert found.fetchall() == [(200 + 199 * 300,)]
        assert any("was refused" in log for log in logs(cluster))


def test_long_calls_keep_nobody_waiting_and_end_when_they_are_cancelled(tmp_path):
    with (
        watched(tmp_path, memory="192MiB") as (cluster, bystander),
        contextlib.closing(Client(cluster)) as client,
        ThreadPoolExecutor() as threads,
    ):
        pids = [worker.pid for worker in cluster.workers]
        running = threads.submit(client.run, LONG_CALLS)
        spent = [worker.processor_seconds for worker in cluster.workers]
        for worker, before in zip(cluster.workers, spent, strict=True):
            wait_until(lambda w=worker, b=before: w.processor_seconds > b + 2, "long calls")
        go_on(bystander)
        assert not running.done()
        client.connection.cancel_safe()
        with pytest.raises(psycopg.errors.QueryCanceled):
            running.result()
        # Every worker gives up its threads, and restarts in its turn to be rid of them.
        wait_until(lambda: all("breach=Stuck" in log for log in logs(cluster)), "lost threads")
        wait_for_restarts(cluster)
        go_on(bystander)
        assert pids == [worker.pid for worker in cluster.workers if worker.alive]


@pytest.mark.parametrize("sql", [LONG_CALLS, LONG_TASKS], ids=["calls", "tasks"])
def test_many_long_queries_of_one_user_leave_room_for_another(tmp_path, sql):
    with watched(tmp_path, workers=2) as (cluster, bystander), contextlib.ExitStack() as stack:
        worker = cluster.workers[0]
        hostile = stack.enter_context(cluster.connect(user="eve"))
        before = worker.processor_seconds
        for number in range(20):
            hostile.execute(f"DECLARE c{number} CURSOR WITH HOLD FOR {sql}")
        wait_until(lambda: worker.processor_seconds > before + 8, "long queries")
        go_on(bystander)


@pytest.mark.parametrize(("how", "state"), [(1, "XX000"), (2, "54001")], ids=["abort", "overflow"])
def test_a_crash_on_every_worker_costs_the_others_nothing(tmp_path, broken_library, how, state):
    with watched(tmp_path, environment=broken_library, coordinators=2) as (cluster, bystander):
        with unrepeatable_rows(cluster) as rows:
            drawn = {next(rows)[:2]}
            crashes = [0]
            # Its first tasks go wherever slots are free, which is nearly always everywhere.
            while min(crashes) == 0:
                error = error_of(cluster, poison(how))
                assert error.sqlstate == state and "crashed a worker" in str(error)
                crashes = [log.count("ended by force") for log in logs(cluster)]
            go_on(bystander)
            # Two workers hold the rows, and no coordinator restarts those.
            time.sleep(2)
            assert sorted(starts(cluster))[:2] == [1, 1]
            rest = [row[:2] for row in rows]
            assert len(rest) == 2_000_000 - 1 and len(drawn.union(rest)) == 1000
        wait_for_restarts(cluster)
        go_on(bystander)
        # A task for each slot and one beside, and then one more try. Some crash after their query.
        culprits = re.findall(r"ended by force query=(\w+)", "".join(logs(cluster)))
        assert len(culprits) >= sum(crashes)
        assert max(map(culprits.count, culprits)) <= 3 * 3 + 1


@pytest.mark.parametrize("how", [3, 4], ids=["illegal_access", "heap_of_c"])
def test_a_worker_that_cannot_go_on_names_the_query_and_restarts(tmp_path, broken_library, how):
    size = {"workers": 3, "slots": 2, "memory": "256MiB"}
    with (
        Cluster(tmp_path, environment=broken_library, **size) as cluster,
        MemoryWatch(cluster.workers) as memory,
        contextlib.closing(Client(cluster)) as client,
        ThreadPoolExecutor() as threads,
    ):
        long = "SELECT count(DISTINCT v % 1000) FROM generate_series(1, 300000000) g(v)"
        beside = threads.submit(client.run, long)
        assert "crashed a worker" in str(error_of(cluster, poison(how)))
        assert beside.result().rows == [(1000,)]
        wait_until(lambda: cluster.active_workers() == 3 and max(starts(cluster)) > 1, "restarts")
        assert all(worker.alive for worker in cluster.workers)
        assert max(memory.peaks.values()) <= 256 << 20
        reported = client.records("SELECT max(memory_peak_bytes) AS peak FROM system.workers")
        assert how == 3 or reported[0].peak > 200 << 20


def test_a_signal_from_outside_counts_against_no_query(tmp_path):
    with (
        Cluster(tmp_path, workers=1, slots=1) as cluster,
        contextlib.closing(Client(cluster)) as client,
        contextlib.closing(Client(cluster)) as observer,
        ThreadPoolExecutor() as threads,
    ):
        (worker,) = cluster.workers
        sql = "SELECT sum(levenshtein(repeat('a', 20000 + v::int), repeat('b', 20000))) FROM "
        running = threads.submit(client.run, sql + "generate_series(1, 2) g(v)")
        for number in (signal.SIGABRT, signal.SIGSEGV, signal.SIGABRT, signal.SIGKILL):
            tasks = "SELECT 1 FROM system.workers WHERE running_tasks > 0"
            wait_until(lambda: observer.records(tasks), "a task")  # noqa: B023
            resource.prlimit(worker.pid, resource.RLIMIT_CORE, (0, 0))
            os.kill(worker.pid, number)
            wait_until(lambda: not worker.alive and not cluster.active_workers(), "it to die")
            cluster.restart(worker)
        assert running.result().rows == [(40003,)]


def test_a_worker_that_must_restart_is_not_ready(tmp_path, broken_library):
    address = free_address()

    def readiness() -> str:
        try:
            return str(urllib.request.urlopen(f"http://{address}/ready").status)
        except urllib.error.HTTPError as refusal:
            return refusal.read().decode()
        except OSError as error:
            return str(error)

    environment = broken_library | {"PIVOTWELL_WORKER_HTTP": address}
    with Cluster(tmp_path, workers=1, environment=environment) as cluster:
        with unrepeatable_rows(cluster) as rows:
            next(rows)
            assert readiness() == "200"
            error_of(cluster, poison(1))
            assert "must restart" in readiness()
        wait_for_restarts(cluster)
        wait_until(lambda: readiness() == "200", "it to be ready")


def test_a_sample_of_hostile_calls(tmp_path):
    with Cluster(tmp_path, workers=3, memory="256MiB") as cluster:
        with Bystander(cluster, longest_wait_seconds=20) as bystander:
            tally = calls.fuzz(cluster, seed=1, count=60)
        bystander.check()
    assert not tally.findings and tally.states["00000"] > 10


def test_huge_constants_never_reach_a_worker(tmp_path):
    with watched(tmp_path, memory="192MiB") as (cluster, _):
        constant = "replace(repeat('a', 10000), 'a', repeat('b', 3000))"
        error = error_of(cluster, f"SELECT max(strpos({constant}, v::text)) FROM parts")
        assert error.sqlstate == "53200" and "constants" in str(error)
        assert starts(cluster) == [1, 1, 1]
