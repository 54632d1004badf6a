"""Bugs that were found through the test suite's own failures."""

import os
import random
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

from harness.cluster import Cluster, wait_until
from harness.postgres import Postgres
from harness.preload import preloading
from tests.checker.faults import KINDS, Blow
from tests.checker.judge import judge
from tests.checker.record import Entry, Error, Fault
from tests.checker.run import Plan, read_history, run
from tests.checker.writes import judge as writes
from tests.checker.writes.record import Digest, Record, Write

MOST, LEAST = "9223372036854775807", "-9223372036854775808"

#: The first call makes an illegal access. The next, which is the try alone, fills the heap of C.
GREEDY_SINH = r"""
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <unistd.h>

double sinh(double x) {
    char thread[16] = "";
    prctl(PR_GET_NAME, thread);
    if (strcmp(thread, "compute") != 0) return 0;
    if (mkdir(getenv("MARK"), 0700) == 0) return *(volatile double *)8;
    sleep(3);
    for (int blocks = 0;; blocks++) {
        memset(malloc(64 << 10), 1, 64 << 10);
        if (blocks > 2000) usleep(500);
    }
}
"""

#: One worker makes an illegal access, outside any query, two seconds after each start.
CRASHING_WORKER = r"""
#include <pthread.h>
#include <string.h>
#include <unistd.h>

static void *crash(void *unused) { sleep(2); return *(void *volatile *)8; }

__attribute__((constructor)) static void start(int count, char **arguments) {
    pthread_t thread;
    for (int at = 2; at < count && strcmp(arguments[1], "worker") == 0; at++)
        if (strcmp(arguments[at], "worker-0") == 0) pthread_create(&thread, 0, crash, 0);
}
"""

#: A busy disk: the sync of a commit in PostgreSQL takes 12 s.
STALLED_DISK = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int file) {
    char title[200] = "";
    int own = open("/proc/self/cmdline", O_RDONLY);
    read(own, title, sizeof title - 1), close(own);
    if (strstr(title, "postgres: ") && strstr(title, "COMMIT")) sleep(12);
    return syscall(SYS_fdatasync, file);
}
"""


def library(source: str, folder: Path) -> dict[str, str]:
    (folder / "library.c").write_text(source)
    return preloading(folder / "library.c", folder)


def outcome(cluster: Cluster, sql: str) -> list[tuple] | str:
    with cluster.connect() as connection:
        try:
            return connection.execute(sql).fetchall()
        except psycopg.Error as error:
            return f"{error.sqlstate} {error.diag.message_primary}"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), workers=1, memory="256MiB") as cluster:
        yield cluster


@pytest.mark.parametrize(
    ("edge", "other", "frame", "counts"),
    [
        (MOST, "1", "range between current row and 5 following", [1, 1, 1]),
        (MOST, "1", "range between 5 following and unbounded following", [1, 1, 2]),
        (LEAST, "1", "nulls first range between 5 preceding and current row", [1, 1, 1]),
        (MOST, "1", "desc range between 5 preceding and current row", [1, 1, 1]),
        ("2", "1", f"range between current row and {MOST} following", [1, 1, 2]),
        (
            "date '2020-01-02'",
            "date '2020-01-01'",
            "range between current row and interval '280000 years' following",
            [1, 1, 2],
        ),
    ],
    ids=["following", "start", "preceding", "descending", "large_offset", "date"],
)
def test_t0_a_range_that_overflows_keeps_nulls_apart(cluster, edge, other, frame, counts):
    """The counts are PostgreSQL's. An error of range is sound too."""
    rows = f"(VALUES (1, {edge}), (2, NULL), (3, {other})) v (i, n)"
    got = outcome(cluster, f"SELECT count(*) OVER (ORDER BY n {frame}) FROM {rows} ORDER BY i")
    assert got == [(count,) for count in counts] or got[:5] in ("22003", "22008", "0A000")


def test_t1_a_worker_that_is_about_to_restart_fails_no_innocent_query(tmp_path):
    """Most rounds show it. The innocent query needs next to no memory."""
    poison = "SELECT sinh(v) FROM generate_series(1, 1) g(v)"
    innocent = "SELECT sum(v) FROM generate_series(1, 1000000) g(v)"
    environment = library(GREEDY_SINH, tmp_path)
    for number in range(8):
        folder, mark = tmp_path / f"cluster{number}", {"MARK": str(tmp_path / f"mark{number}")}
        size = {"workers": 1, "slots": 4, "memory": "256MiB"}
        with (
            Cluster(folder, environment=environment | mark, **size) as cluster,
            ThreadPoolExecutor() as threads,
        ):
            guilty = threads.submit(outcome, cluster, poison)
            wait_until(lambda c=cluster: c.log_of(c.workers[0]).count("joined") > 1, "a restart")
            time.sleep(0.5)
            assert outcome(cluster, innocent) == [(500000500000,)]
            assert isinstance(guilty.result(), str)


def test_t4_a_scratch_server_commits_though_the_disk_is_busy(monkeypatch):
    """The catalog gives a commit 10 s. No test cuts the power, so none needs these syncs."""
    with tempfile.TemporaryDirectory() as folder:
        os.chmod(folder, 0o755)  # The server runs as another user.
        monkeypatch.setenv("LD_PRELOAD", library(STALLED_DISK, Path(folder))["LD_PRELOAD"])
        server = Postgres()
        try:
            with psycopg.connect(server.url) as connection:
                connection.execute("CREATE TABLE t (n int)")
                started = time.monotonic()
                connection.commit()
                assert time.monotonic() - started < 10
        finally:
            server.close()


def test_t5_the_checker_sees_a_worker_that_crashes_unprovoked(tmp_path):
    plan = Plan(queries=40, faults=0, kinds=[], workers=3, clients=2)
    record = run(plan, tmp_path / "run", environment=library(CRASHING_WORKER, tmp_path))
    log = (tmp_path / "run" / "logs" / "worker-0.log").read_text()
    assert log.count("the worker is ready") > 1, "it did not crash"
    assert judge(record).keys() - {"faults_hit"}, "every check held"


def test_t12_only_a_copied_disk_excuses_a_worker_that_becomes_a_new_one(tmp_path):
    struck, calm = Record({}, 1), Record({}, 1)
    with Cluster(tmp_path, workers=2, slots=1, memory="256MiB") as cluster:
        for worker, joins in zip(cluster.workers, (1, 2), strict=True):
            blow = Blow(cluster, [worker], 0, random.Random(1))
            KINDS["kill_and_roll_back"].inflict(blow)
            struck.faults.append(Fault("kill_and_roll_back", [worker.name], detail=blow.detail))
            wait_until(lambda n=joins: cluster.log.read_text().count("joined c") >= n, "it")
            wait_until(lambda: cluster.active_workers() == 2, "both workers")
        read_history(cluster, struck)
        read_history(cluster, calm)
    assert (struck.own_restarts, calm.own_restarts) == (0, 1)


def refused_insert(error: Error, state: str) -> Record:
    write = Write("w", "insert", "", ended_at=100, error=error, adds=Digest.of_whole(1, 1))
    write.entries = [Entry(1, state, 0, 100)]
    return Record({}, 1, queries=[write])


@pytest.mark.parametrize(
    "faults",
    [
        [("cut_one_link", ["worker-0", "worker-1"], 1, 2)],
        [("slow", ["worker-0"], 1, 2), ("slow", ["worker-1"], 50, 51)],
    ],
    ids=["one_link", "slow_in_turn"],
)
def test_t6_the_judge_excuses_no_lost_file_when_a_holder_was_always_there(faults):
    record = refused_insert(Error("58030", "no copy of t/a-b.parquet can be reached"), "failed")
    for kind, nodes, began, ended in faults:
        record.faults.append(Fault(kind, nodes, began_at=began, ended_at=ended))
    assert list(writes.no_needless_failure(record))


def test_t6_the_judge_sees_a_refused_write_that_the_history_calls_finished():
    assert list(writes.true_history(refused_insert(Error("23502", "a NULL"), "finished")))
