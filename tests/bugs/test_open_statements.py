"""Open bugs that one statement shows, with no fault."""

import contextlib
import random
import string
import subprocess

from harness import paths
from harness.postgres import Postgres
from tests.bugs import known_issue
from tests.bugs.test_recovery import back_up, started
from tests.bugs.test_storage import error_of


@known_issue("a very long name bars a restore into PostgreSQL", fails_with="index row size")
def test_ops59_any_name_that_is_accepted_moves_to_postgres(tmp_path):
    name = "".join(random.Random(1).choices(string.ascii_lowercase, k=6000))
    with started(tmp_path, catalog="sqlite") as cluster, contextlib.closing(Postgres()) as server:
        error_of(cluster, f"CREATE TABLE {name} AS SELECT 1 AS n")
        restore = [paths.PROGRAM, "restore", "--catalog", server.url, "--from", back_up(cluster)]
        done = subprocess.run(restore, capture_output=True, text=True)
        assert done.returncode == 0, done.stderr
