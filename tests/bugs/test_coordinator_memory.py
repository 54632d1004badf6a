"""What one user sends or defines takes bounded memory in the coordinator, and fails nobody else."""

from decimal import Decimal

import psycopg
import pytest

from harness.cluster import Cluster

MIB = 1 << 20


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path, [], 2, 1, "256MiB") as cluster:
        yield cluster


def rows(connection, sql):
    return connection.execute(sql).fetchall()


def failure(connection, sql, values):
    with pytest.raises(psycopg.Error) as raised:
        connection.execute(sql, values)
    return raised.value.sqlstate


HUGE = Decimal("1e131000")


@pytest.mark.parametrize(
    ("marks", "values"),
    [
        (["%b"], [[HUGE] * 5_000]),
        (["%b"] * 5_000, [HUGE] * 5_000),
        (["%t"] * 60, [[1] * 150_000] * 60),
    ],
    ids=["list", "many", "texts"],
)
def test_sec6_parameters_are_charged_as_they_are_decoded(cluster, marks, values):
    with cluster.connect() as db:
        db.execute("ALTER USER ALL SET pivotwell.max_prepared_size = '8MiB'")
        before = cluster.coordinator.peak_memory_bytes
        assert failure(db, f"SELECT coalesce({', '.join(marks)}) IS NULL", values) == "53400"
        assert cluster.coordinator.peak_memory_bytes - before < 250 * MIB
        assert db.execute("SELECT length(%b)", ["x" * 7 * MIB]).fetchall() == [(7 * MIB,)]


def test_sec7_a_transaction_keeps_one_copy_of_each_view(cluster):
    with cluster.connect() as db:
        before = cluster.coordinator.peak_memory_bytes
        with db.transaction():
            for i in range(200):
                db.execute(f"CREATE OR REPLACE VIEW v{i} AS SELECT /* {'x' * 20_000} */ {i} AS n")
        assert cluster.coordinator.peak_memory_bytes - before < 400 * MIB
        assert rows(db, "SELECT * FROM v199") == [(199,)]


def test_sec8_a_statement_pays_only_for_the_views_that_it_names(tmp_path):
    """All views together are larger than a message from a sandbox may be."""
    with Cluster(tmp_path, [], 1, 1, "1GiB") as cluster, cluster.connect() as db:
        db.execute("BEGIN")
        for i in range(17):
            db.execute(f"CREATE VIEW v{i} AS SELECT /* {'x' * 4_000_000} */ {i} AS n")
        db.execute("COMMIT")
        for begin in "BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ":
            db.execute(begin)
            assert rows(db, "SELECT 1") == [(1,)]
            assert rows(db, "SELECT * FROM v3, v16") == [(3, 16)]
            assert rows(db, "SELECT count(*) FROM pg_class WHERE relname ~ '^v[0-9]'") == [(17,)]
            length = "SELECT length(definition) > 4e6 FROM pg_views WHERE viewname = 'v5'"
            assert rows(db, length) == [(True,)]
            db.execute("COMMIT")
