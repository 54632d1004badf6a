import uuid

import psycopg
import pytest
from adbc_driver_flightsql import dbapi

from harness.cluster import Cluster
from harness.postgres import Postgres


@pytest.fixture(scope="package")
def folder(tmp_path_factory):
    """The servers see its files."""
    return tmp_path_factory.mktemp("files")


@pytest.fixture(scope="package")
def cluster(tmp_path_factory, folder):
    """Its workers are so small that a load of a few megabytes takes several rounds."""
    with Cluster(tmp_path_factory.mktemp("cluster"), [folder], workers=2, memory="256MiB") as own:
        yield own


@pytest.fixture(scope="package")
def postgres():
    server = Postgres(timezone="UTC")
    yield server
    server.close()


def in_own_schema(url: str):
    with psycopg.connect(url, autocommit=True) as connection:
        name = f"s{uuid.uuid4().hex}"
        connection.execute(f"CREATE SCHEMA {name}; SET search_path = {name}")
        connection.execute(f"SET application_name = {name}")
        yield connection


@pytest.fixture
def ours(cluster):
    yield from in_own_schema(cluster.url)


@pytest.fixture
def referee(postgres):
    yield from in_own_schema(postgres.url)


@pytest.fixture
def flight(cluster, ours):
    (schema,) = ours.execute("SELECT current_schema()").fetchone()
    login = {"username": "ann", "password": "x"}
    url = f"grpc://{cluster.addresses['flight']}"
    with (
        dbapi.connect(url, db_kwargs=login, autocommit=True) as connection,
        connection.cursor() as cursor,
    ):
        cursor.executescript(f"SET search_path = {schema}; SET application_name = {schema}")
        yield cursor


def writes(connection, verb: str) -> int:
    """How many of this session's statements in the history begin with the `verb`."""
    own = "application_name = current_setting('application_name')"
    counting = f"SELECT count(*) FROM system.queries WHERE {own} AND starts_with(sql, '{verb}')"
    return connection.execute(counting).fetchone()[0]
