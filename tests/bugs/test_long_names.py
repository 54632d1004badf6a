"""A name that one kind of catalog accepts must fit the other."""

import contextlib
import random
import sqlite3
import string
import subprocess

import psycopg
import pytest

from harness import paths
from harness.postgres import Postgres
from tests.bugs.test_catalog import state_of
from tests.bugs.test_recovery import back_up, started
from tests.bugs.test_storage import run

LONGEST = 1024


def name_of(length: int) -> str:
    """PostgreSQL would compress one that repeats itself."""
    return "".join(random.Random(length).choices(string.ascii_lowercase, k=length))


def test_ops59_any_name_that_is_accepted_moves_to_postgres(tmp_path):
    longest, too_long = name_of(LONGEST), name_of(6000)
    with started(tmp_path, catalog="sqlite") as cluster, contextlib.closing(Postgres()) as server:
        for name in too_long, name_of(LONGEST + 1), "é" * LONGEST:
            for kind in "TABLE", "VIEW":
                assert state_of(cluster, f'CREATE {kind} "{name}" AS SELECT 1 AS n') == "42622"
        with pytest.raises(psycopg.OperationalError, match="a name may have 1024 bytes"):
            cluster.connect(user=too_long)
        with cluster.connect(user=longest) as connection:
            connection.execute(f"CREATE TABLE {longest} AS SELECT 1 AS n")
        restore = [paths.PROGRAM, "restore", "--catalog", server.url, "--from", back_up(cluster)]
        done = subprocess.run(restore, capture_output=True, text=True)
        assert done.returncode == 0, done.stderr


def test_ops59_nor_may_a_worker_have_a_longer_one():
    command = [paths.PROGRAM, "worker", "--name", name_of(6000), "--help"]
    assert "a name may have" in subprocess.run(command, capture_output=True, text=True).stderr


def test_ops59_a_longer_name_of_an_earlier_version_stays_in_use(tmp_path):
    name = name_of(6000)
    with started(tmp_path, catalog="sqlite") as cluster:
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        cluster.stop()
        with contextlib.closing(sqlite3.connect(cluster.catalog)) as catalog, catalog:
            for table in "tables", "stored_tables":
                catalog.execute(f"UPDATE {table} SET name = ? WHERE name = 't'", [name])
            rename = "UPDATE directory SET record = json_set(record, '$.name', ?)"
            catalog.execute(f"{rename} WHERE record ->> 'name' = 't'", [name])
        cluster.start()
        run(cluster, f"INSERT INTO {name} VALUES (2)")
        run(cluster, f"CREATE OR REPLACE TABLE {name} AS SELECT sum(n) AS n FROM {name}")
        assert run(cluster, f"SELECT n FROM {name}") == [(3,)]
        run(cluster, f"DROP TABLE {name}")
