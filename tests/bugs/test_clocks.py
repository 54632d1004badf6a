"""A wall clock that is wrong, or is set, changes only the times in the history."""

import contextlib
import sqlite3
import subprocess
import time
from pathlib import Path

import pyarrow as pa
import pytest

from harness import disks, flight, paths
from harness.cluster import Cluster, wait_until
from harness.preload import preloading
from tests.bugs.test_storage import run, small_cluster

DAY = 86_400
#: As it starts, a node reads by how many seconds its clock is ahead, from a file of its name.
#: Its children inherit that.
WRONG_CLOCK = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

static long ahead;

__attribute__((constructor)) static void start(int count, char **arguments) {
    for (int at = 1; at + 1 < count; at++) {
        if (strcmp(arguments[at], "--dir")) continue;
        char path[4096];
        snprintf(path, sizeof path, "%s/%s", getenv("CLOCKS"), basename(arguments[at + 1]));
        FILE *file = fopen(path, "r");
        if (file && fscanf(file, "%4000s", path) == 1) setenv("AHEAD", path, 1);
    }
    ahead = getenv("AHEAD") ? atol(getenv("AHEAD")) : 0;
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    int outcome = syscall(SYS_clock_gettime, clock, now);
    if (clock == CLOCK_REALTIME) now->tv_sec += ahead;
    return outcome;
}

int gettimeofday(struct timeval *now, void *zone) {
    int outcome = syscall(SYS_gettimeofday, now, zone);
    now->tv_sec += ahead;
    return outcome;
}
"""


def with_clocks(folder: Path, ahead: list[int]) -> Cluster:
    """One coordinator for each clock. SQLite has the time of whoever asks it."""
    source = folder / "clock.c"
    source.write_text(WRONG_CLOCK)
    for number, seconds in enumerate(ahead):
        (folder / f"coordinator-{number}").write_text(str(seconds))
    environment = preloading(source, folder) | {"CLOCKS": str(folder)}
    return small_cluster(folder, coordinators=len(ahead), catalog="sqlite", environment=environment)


def test_p43_a_query_is_not_too_old_for_a_coordinator_whose_clock_is_ahead(tmp_path):
    with with_clocks(tmp_path, [0, DAY]) as cluster:
        wait_until(lambda: len(run(cluster, "SELECT name FROM system.coordinators")) == 2, "both")
        with flight.bare(cluster) as client:
            info = client.get_flight_info(flight.query("SELECT * FROM generate_series(1, 3000000)"))
            cluster.coordinator.kill()
        cluster.addresses = cluster.coordinators[1].doors
        with flight.bare(cluster) as client:
            assert client.do_get(info.endpoints[0].ticket).read_all().num_rows == 3_000_000


def test_rec35_a_coordinator_that_started_later_knows_how_long_a_query_has_run(tmp_path):
    """The limit is set only after the move, so that the first owner cannot apply it."""
    with with_clocks(tmp_path, [0, -DAY]) as cluster:
        first, second = cluster.coordinators
        wait_until(lambda: len(run(cluster, "SELECT name FROM system.coordinators")) == 2, "both")
        with flight.bare(cluster) as client:
            query = flight.query("SELECT * FROM generate_series(1, 3000000)")
            late, in_time = (client.get_flight_info(query).endpoints[0].ticket for _ in range(2))
            time.sleep(8)
            cluster.restart(second)
            wait_until(lambda: cluster.active_workers(second), "its start")
            first.kill()
        cluster.addresses = second.doors
        run(cluster, "ALTER USER ALL SET statement_timeout = '5s'")
        with flight.bare(cluster) as client, pytest.raises(pa.ArrowException, match="timeout"):
            client.do_get(late).read_all()
        run(cluster, "SET statement_timeout = 0; ALTER USER ALL SET statement_timeout = '1h'")
        with flight.bare(cluster) as client:
            assert client.do_get(in_time).read_all().num_rows == 3_000_000


def test_p44_no_transaction_is_given_up_for_a_silence_that_only_a_clock_shows(tmp_path):
    """The transaction is idle for longer than a coordinator may be silent."""
    with with_clocks(tmp_path, [0, DAY]) as cluster, cluster.connect() as connection:
        connection.execute("CREATE TABLE t (n INT)")
        with connection.transaction():
            connection.execute("INSERT INTO t VALUES (1)")
            time.sleep(15)
        assert run(cluster, "SELECT n FROM t") == [(1,)]


@pytest.mark.parametrize("change", ["DROP TABLE t", "a lost disk"])
def test_p44_files_are_looked_after_though_the_clock_has_been_set_back(tmp_path, change):
    with with_clocks(tmp_path, [DAY]) as cluster:
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n; CREATE TABLE u AS SELECT 1; DROP TABLE u")
        disks.wait_until_whole(cluster)
        (tmp_path / "coordinator-0").unlink()
        cluster.coordinator.kill()
        cluster.stop()
        cluster.start()
        if change == "a lost disk":
            cluster.restart(cluster.workers[0], empty_disk=True)
            wait_until(lambda: disks.copies_on(cluster.workers[0]), "a repair")
        else:
            run(cluster, change)
            wait_until(lambda: not disks.copy_counts(cluster.workers), "its files to go")


def test_rec34_a_start_with_a_clock_that_is_ahead_forgets_no_living_coordinator(tmp_path):
    """The first is paused, so that it cannot enter itself again before the second has looked."""
    with with_clocks(tmp_path, [0, DAY]) as cluster:
        first, second = cluster.coordinators
        run(cluster, "CREATE TABLE t (n INT)")
        listed = "SELECT name FROM system.coordinators"
        wait_until(lambda: len(run(cluster, listed)) == 2, "both")
        first.pause()
        cluster.restart(second)
        wait_until(lambda: cluster.active_workers(second), "its start")
        names = "SELECT DISTINCT name FROM coordinators"
        with contextlib.closing(sqlite3.connect(cluster.catalog)) as catalog:
            assert len(catalog.execute(names).fetchall()) == 2
            first.kill()
            wait_until(lambda: len(catalog.execute(names).fetchall()) == 1, "the dead to go")


@pytest.mark.long
def test_rec37_a_clock_that_is_ahead_gives_up_no_query_whose_owner_restarts(tmp_path):
    rows = 300_000
    with with_clocks(tmp_path, [0, DAY]) as cluster:
        owner, other = cluster.coordinators
        run(
            cluster, f"CREATE TABLE t AS SELECT i, md5(i::text) s FROM generate_series(1, {rows}) i"
        )
        servers = f"{owner.doors['flight']},{other.doors['flight']}"
        sql = "SELECT i, repeat(s, 24) FROM t ORDER BY 1"
        command = [paths.PROGRAM, "sql", "--format", "csv", "--server", servers, "-c", sql]
        for _ in range(3):
            with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as shell:
                lines = [shell.stdout.readline() for _ in range(1000)]
                other.kill()
                owner.kill()
                for node in other, owner:
                    cluster.restart(node)
                    wait_until(lambda node=node: cluster.active_workers(node), "its start")
                    time.sleep(1)
                lines += shell.stdout.readlines()
                assert len(lines) == rows + 1, shell.stderr.read()
