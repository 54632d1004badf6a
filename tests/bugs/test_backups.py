"""A backup or a restore stalls, or fails at its last step."""

import contextlib
import signal
import sqlite3
import subprocess
from pathlib import Path

import psycopg
import pytest

from harness import paths
from harness.cluster import wait_until
from harness.postgres import Postgres
from harness.preload import preloading
from tests.bugs import test_recovery
from tests.bugs.test_catalog import kill_all, pivotwell
from tests.bugs.test_clocks import DAY, with_clocks

#: With `STALL` set, a process stops before it renames. Otherwise it syncs no folder after that.
AT_THE_RENAME = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int fails;

int rename(const char *from, const char *to) {
    if (getenv("STALL")) raise(SIGSTOP);
    else fails = 1;
    return renameat(AT_FDCWD, from, AT_FDCWD, to);
}

int fsync(int fd) {
    struct stat file;
    if (fails && fstat(fd, &file) == 0 && S_ISDIR(file.st_mode)) return errno = EIO, -1;
    return syscall(SYS_fsync, fd);
}
"""


@pytest.fixture
def faulty(tmp_path) -> dict[str, str]:
    (source := tmp_path / "faults.c").write_text(AT_THE_RENAME)
    return preloading(source, tmp_path)


@pytest.fixture
def postgres(tmp_path):
    """With an empty catalog, of which `latest.db` is a backup."""
    with contextlib.closing(Postgres()) as postgres:
        assert pivotwell("backup", "--catalog", postgres.url, "--to", tmp_path / "latest.db")
        yield postgres


@contextlib.contextmanager
def spawned(arguments: list, **options):
    with subprocess.Popen([paths.PROGRAM, *arguments], **options) as process:
        try:
            yield process
        finally:
            process.kill()


@contextlib.contextmanager
def paused_at(table: str, postgres: Postgres, arguments: list):
    waits = f"SELECT 1 FROM pg_locks WHERE NOT granted AND relation = '{table}'::regclass"
    with psycopg.connect(postgres.url) as database:
        database.execute(f"LOCK TABLE {table}")
        with spawned(arguments) as process:
            wait_until(lambda: database.execute(waits).fetchall(), "it to get there")
            process.send_signal(signal.SIGSTOP)
            database.commit()
            yield process


@pytest.mark.parametrize("moment", ["copy", "rename"])
def test_ops21_a_backup_that_two_have_overtaken_replaces_nothing(
    tmp_path, postgres, faulty, moment
):
    backup = ["backup", "--catalog", postgres.url, "--to", to := tmp_path / "latest.db"]
    stalling = {
        "copy": paused_at("first_accounts", postgres, backup),
        "rename": spawned(backup, env=faulty | {"STALL": "1"}),
    }
    with stalling[moment] as slow:
        wait_until(lambda: "(stopped)" in Path(f"/proc/{slow.pid}/status").read_text(), "its stall")
        assert pivotwell(*backup) and pivotwell(*backup)
        newest = to.read_bytes()
        slow.send_signal(signal.SIGCONT)
        assert (slow.wait(), to.read_bytes() == newest) == (1, True)
    assert not list(tmp_path.glob(".*"))


def test_ops21_a_backup_that_is_in_place_keeps_its_files_though_it_fails(tmp_path, faulty):
    (catalog := tmp_path / "catalog.db").touch()
    with spawned(["backup", "--catalog", catalog, "--to", tmp_path / "a.db"], env=faulty) as backup:
        assert (backup.wait(), (tmp_path / "a.db").exists()) == (1, True)
    with contextlib.closing(sqlite3.connect(catalog)) as database:
        assert database.execute("SELECT count(latest) FROM backups").fetchall() == [(1,)]


def test_ops20_a_restore_that_falls_silent_does_not_lock_the_catalog_for_good(tmp_path, postgres):
    restore = ["restore", "--catalog", postgres.url, "--from", tmp_path / "latest.db"]
    with paused_at("first_accounts", postgres, restore):
        wait_until(lambda: pivotwell(*restore), "a second restore")


def test_ops35_a_backup_that_only_one_has_overtaken_succeeds(tmp_path, postgres):
    backup = ["backup", "--catalog", postgres.url, "--to"]
    with paused_at("first_accounts", postgres, [*backup, tmp_path / "daily.db"]) as slow:
        wait_until(lambda: "(stopped)" in Path(f"/proc/{slow.pid}/status").read_text(), "its stall")
        assert pivotwell(*backup, tmp_path / "hourly.db")
        slow.send_signal(signal.SIGCONT)
        assert (slow.wait(), (tmp_path / "daily.db").exists()) == (0, True)


def test_ops49_a_timers_lock_file_does_not_make_a_backup_a_catalog(tmp_path):
    with test_recovery.started(tmp_path, workers=1) as cluster:
        first = test_recovery.back_up(cluster, "nightly").read_bytes()
        (tmp_path / "nightly.db.lock").touch()
        assert test_recovery.back_up(cluster, "nightly").read_bytes() != first


def test_ops51_a_dead_coordinators_clock_does_not_bar_a_restore(tmp_path):
    with with_clocks(tmp_path, [DAY]) as cluster:
        backup = test_recovery.back_up(cluster)
        kill_all(cluster)
        command = [paths.PROGRAM, "restore", "--catalog", cluster.catalog, "--from", backup]
        assert subprocess.run(command).returncode == 0
