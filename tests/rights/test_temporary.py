"""Nobody else sees a temporary table, and its files go with its session, however that ends."""

import socket

import pytest

from harness.cluster import wait_until

COPIES = "SELECT sum(stored_files) FROM system.workers"


def test_nobody_else_sees_it(boss, log_in, ann):
    ann("CREATE TABLE t AS SELECT 'lasting' AS x; CREATE TEMP TABLE t AS SELECT 'passing' AS x")
    ann("CREATE VIEW scratch AS SELECT * FROM t; GRANT SELECT ON t, scratch TO PUBLIC; RESET ALL")
    assert ann("SELECT * FROM t") == ann("SELECT * FROM pg_temp.scratch") == [("passing",)]
    assert ann.refusal(f"CREATE VIEW {ann}.v AS SELECT * FROM t") == "42P16"
    [(schema,)] = ann("SELECT nspname FROM pg_namespace WHERE nspname LIKE 'pg_temp%'")
    again = log_in(ann)
    assert again("SELECT * FROM t") == [("lasting",)]
    for other in (again, boss):
        for sql in [
            "SELECT * FROM {}.t",
            "SELECT * FROM {}.scratch",
            "DROP TABLE {}.t",
            "CREATE TABLE {}.u (x int)",
        ]:
            assert other.refusal(sql.format(schema)) == "42501"
        for listing in [
            "system.tables",
            "system.grants",
            "system.audit",
            "pg_namespace",
            "pg_class",
        ]:
            rows = str(other(f"SELECT * FROM {listing}"))
            assert schema not in rows and "scratch" not in rows
    assert ann("DISCARD ALL; SELECT * FROM t") == [("lasting",)]
    ann("DROP TABLE t")


@pytest.mark.parametrize("end", ["goodbye", "cut", "dropped user", "killed coordinator"])
def test_its_files_go_with_its_session(cluster, boss, log_in, ann, end):
    wait_until(lambda: boss(COPIES) == [(0,)], "earlier files to go")
    coordinator = cluster.coordinators[1]
    ann = log_in(ann, coordinator)
    ann("CREATE TEMP TABLE t AS SELECT * FROM generate_series(1, 1000)")
    wait_until(lambda: boss(COPIES) != [(0,)], "the files to be listed")
    if end == "goodbye":
        ann.connection.close()
    elif end == "cut":
        ann("BEGIN; INSERT INTO t VALUES (0)")
        with socket.fromfd(ann.connection.fileno(), socket.AF_INET, socket.SOCK_STREAM) as line:
            line.shutdown(socket.SHUT_RDWR)
    elif end == "dropped user":
        boss(f"DROP OWNED BY {ann}; DROP USER {ann}")
    else:
        coordinator.kill()
        cluster.restart(coordinator)
    wait_until(lambda: boss(COPIES) == [(0,)], "the files to go")


def test_a_session_that_has_lost_it_does_not_reach_the_table_behind_it(ann):
    ann("CREATE VIEW t AS SELECT 1 AS x")
    # This is what a client of Flight SQL brings along to another coordinator.
    ann("SET pivotwell.has_temporary_tables = on")
    assert ann.refusal("SELECT * FROM t") == ann.refusal("DROP VIEW t") == "55000"
    assert ann("DISCARD TEMP; SELECT * FROM t") == [(1,)]
