"""What second tries at fixed bugs found beside them. Expected values are PostgreSQL 15's."""

import asyncio
import datetime
import shutil
from decimal import Decimal

import adbc_driver_flightsql.dbapi as adbc
import asyncpg
import pyarrow
import pyarrow.parquet
import pytest

from harness import disks
from harness.cluster import Cluster, wait_until

SMALL = {"workers": 2, "slots": 1, "memory": "512MiB", "disk": "512MiB"}


@pytest.fixture(scope="module")
def files(tmp_path_factory):
    return tmp_path_factory.mktemp("files")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, files):
    with Cluster(tmp_path_factory.mktemp("cluster"), allow=[files], **SMALL) as cluster:
        yield cluster


@pytest.fixture
def db(cluster):
    with cluster.connect() as connection:
        yield connection


def by_asyncpg(cluster: Cluster, sql: str, *values) -> list[tuple]:
    async def run():
        connection = await asyncpg.connect(cluster.url)
        try:
            return [tuple(row) for row in await connection.fetch(sql, *values)]
        finally:
            await connection.close()

    return asyncio.run(run())


def test_k35_a_timestamp_before_1970_finds_its_own_row(cluster, db, files):
    instants = pyarrow.array([-1, -1001], pyarrow.timestamp("ns", "UTC"))
    pyarrow.parquet.write_table(pyarrow.table({"id": [1, 2], "at": instants}), files / "e.parquet")
    db.execute(f"CREATE EXTERNAL TABLE early STORED AS PARQUET LOCATION '{files}/e.parquet'")
    address = f"grpc://{cluster.addresses['flight']}"
    with adbc.connect(address, autocommit=True) as connection, connection.cursor() as cursor:
        cursor.execute(
            "SELECT id FROM early WHERE at = $1", pyarrow.record_batch([instants[:1]], ["at"])
        )
        assert cursor.fetchall() == [(1,)]


def test_k36_a_parameter_before_between_has_the_type_of_the_lower_bound(db):
    sql = "SELECT %s BETWEEN DATE '2020-01-02' AND TIMESTAMP '2020-01-02 03:00'"
    assert db.execute(sql, ["2020-01-02 10:00"]).fetchall() == [(True,)]


def test_k37_two_parameters_that_meet_in_a_condition_are_texts(cluster):
    assert by_asyncpg(cluster, "SELECT 1 WHERE $1 = $2", "a", "a") == [(1,)]


def test_k37_a_text_is_sought_among_bound_texts_as_a_text(db):
    assert db.execute("SELECT 1 WHERE %s = ANY(%s)", ["Y", ["T"]]).fetchall() == []


def test_k38_an_insert_may_cast_a_parameter_to_two_types(cluster, db):
    db.execute("CREATE TABLE visits (at TIMESTAMP, day DATE)")
    noon = datetime.datetime(2020, 1, 2, 12)
    by_asyncpg(cluster, "INSERT INTO visits VALUES ($1::timestamp, $1::date)", noon)
    assert db.execute("SELECT * FROM visits").fetchall() == [(noon, noon.date())]


def test_k39_a_long_numeric_parameter_is_rounded_to_its_column(db):
    db.execute("CREATE TABLE prices (price NUMERIC(10, 2))")
    db.execute("INSERT INTO prices VALUES (%s)", [Decimal.from_float(1e-9)])
    assert db.execute("SELECT price FROM prices").fetchall() == [(0,)]


def test_k40_asyncpg_binds_an_array_of_integers(cluster):
    assert by_asyncpg(cluster, "SELECT 1 = ANY($1)", [1, 2]) == [(True,)]


def test_k41_substr_takes_small_integers_as_parameters(db):
    sql = "SELECT substr(name, %s, %s) FROM (VALUES ('abc')) v(name)"
    assert db.execute(sql, [2, 1]).fetchall() == [("b",)]


def test_s30_a_clone_that_joins_first_does_not_hide_the_original(tmp_path):
    with (
        Cluster(tmp_path / "cluster", **SMALL | {"workers": 1}) as cluster,
        cluster.connect() as db,
    ):
        (original,) = cluster.workers
        shutil.copytree(original.dir, tmp_path / "clone")
        db.execute("CREATE TABLE t WITH (copies = 1) AS SELECT 1 AS n")
        original.kill()
        command = list(original.command)
        changes = {"--name": "clone", "--listen": "127.0.0.1:0", "--dir": tmp_path / "clone"}
        for flag, value in changes.items():
            command[command.index(flag) + 1] = value
        cluster._spawn(command)
        wait_until(lambda: disks.worker_states(cluster).get("clone") == "active", "the clone")
        cluster.restart(original)
        wait_until(
            lambda: disks.worker_states(cluster).get(original.name) == "active", "the original", 8
        )
        assert db.execute("SELECT n FROM t").fetchall() == [(1,)]
