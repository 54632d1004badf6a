"""One statement can hurt only itself: what a worker does about code that nobody has looked at."""

import contextlib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

from harness.bystander import Bystander
from harness.client import Client
from harness.cluster import Cluster, wait_until

#: Each is one call that takes minutes and allocates next to nothing. Every worker gets some.
LONG_CALLS = """SELECT min(levenshtein(repeat('ab', 200000 + v::int % 2), repeat('b', 400000)))
    FROM generate_series(1, 100000000) g(v)"""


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


def error_of(cluster: Cluster, sql: str, **settings) -> psycopg.Error:
    with contextlib.closing(Client(cluster)) as client, pytest.raises(psycopg.Error) as raised:
        client.run(sql, **settings)
    return raised.value


def logs(cluster: Cluster) -> list[str]:
    return [cluster.log_of(worker) for worker in cluster.workers]


def go_on(bystander: Bystander, statements: int = 12) -> None:
    goal = bystander.statements + statements
    wait_until(lambda: bystander.statements >= goal, "the bystander to go on")


def test_a_function_that_would_pass_the_budget_fails_alone(tmp_path):
    text = "repeat('x', 100000 + v::int)"
    with watched(tmp_path) as (cluster, _):
        for sql in [
            "SELECT approx_percentile_cont(0.5, 100000000000000) WITHIN GROUP (ORDER BY v) "
            "FROM parts",
            f"SELECT length(array_to_string(range(100000), {text})) FROM parts",
            f"SELECT length(regexp_replace({text}, '(.*)', repeat('\\1', 30000))) FROM parts",
            "SELECT max(array_position(l, a)) "
            "FROM (SELECT array_agg(v) l FROM generate_series(1, 30000) g(v)) x, unnest(l) u(a)",
        ]:
            error = error_of(cluster, sql, pivot_chaos=1)
            assert error.sqlstate == "53200" and "was refused" in error.diag.message_detail, sql
        assert not any("restarting" in log for log in logs(cluster))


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
        restarted = lambda: all(log.count("the worker is ready") == 2 for log in logs(cluster))  # noqa: E731
        wait_until(restarted, "the restarts", seconds=90)
        go_on(bystander)
        assert pids == [worker.pid for worker in cluster.workers if worker.alive]
