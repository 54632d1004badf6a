"""A shortcut supplies a plan or a file, so each rule holds whether it is forced on or off."""

import psycopg
import pytest

from harness.plans import plans_reused

SHORTCUTS = ("plan_cache", "gather_inserts", "single_task")


@pytest.mark.parametrize("mode", ["on", "off"])
def test_rights_keys_and_unseen_rows_count_either_way(own_cluster, mode):
    with own_cluster.connect() as one, own_cluster.connect() as other:
        for name in SHORTCUTS:
            one.execute(f"SET pivotwell.{name} = {mode}")
        one.execute("CREATE TABLE t (id INT PRIMARY KEY, word TEXT NOT NULL)")
        one.execute("CREATE TABLE feed (id INT, word TEXT NOT NULL)")
        for table in ("t", "feed"):
            for key in (1, 2):
                one.execute(f"INSERT INTO {table} VALUES ({key}, 'w{key}')")
                found = one.execute(f"SELECT word FROM {table} WHERE id = {key}")
                assert found.fetchall() == [(f"w{key}",)]
            with pytest.raises(psycopg.errors.NotNullViolation):
                one.execute(f"INSERT INTO {table} VALUES (3, NULL)")
        with pytest.raises(psycopg.errors.UniqueViolation):
            one.execute("INSERT INTO t VALUES (1, 'again')")

        one.execute("BEGIN; SELECT * FROM t WHERE id = 1")
        other.execute("INSERT INTO t VALUES (4, 'unseen')")
        with pytest.raises(psycopg.errors.SerializationFailure):
            one.execute("DROP TABLE t; COMMIT")
        one.execute("ROLLBACK")

        groups = "SELECT count(*) FROM system.queries WHERE sql LIKE '-- write the rows of%'"
        has_gathered = other.execute(groups).fetchone()[0] > 0
        has_reused = plans_reused(own_cluster.coordinator) > 0
        assert (has_gathered, has_reused) == (mode == "on",) * 2

        one.execute("CREATE USER ada SUPERUSER PASSWORD 'x'; CREATE ROLE guest; SET ROLE guest")
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            one.execute("SELECT word FROM t WHERE id = 1")
