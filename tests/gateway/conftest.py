import contextlib
import socket
import uuid

import psycopg
import pytest

from harness import paths
from harness.cluster import Cluster, Node, wait_until
from tests.test_coordinators import free_address, running

ROWS = 200_000
CREATE_NUMBERS = f"CREATE TABLE numbers AS SELECT n FROM generate_series(1, {ROWS}) g(n)"
#: Small slices give a small answer many pages.
SMALL_PAGES = "-c pivotwell.pivot_chaos=7"


def connect(address: str, **options) -> psycopg.Connection:
    url = f"postgresql://analyst@{address}/pivotwell"
    return psycopg.connect(url, **{"autocommit": True, **options})


@contextlib.contextmanager
def gateway_to(servers: str, folder, *flags):
    """Yields the address of a gateway that is no part of a local cluster."""
    address = free_address()
    host, port = address.split(":")

    def listens() -> bool:
        with socket.socket() as probe:
            return probe.connect_ex((host, int(port))) == 0

    command = [paths.PROGRAM, "gateway", "--sql", address, "--server", servers, *flags]
    with running(command, folder / f"gateway-{port}.log"):
        wait_until(listens, "the gateway")
        yield address


def host_of(cluster: Cluster, connection: psycopg.Connection) -> Node:
    """The coordinator that has the session."""
    marked = f"SELECT count(*) FROM generate_series(1, 2000000) AS t{uuid.uuid4().hex}"
    connection.execute(marked)
    sql = "SELECT coordinator FROM system.queries WHERE sql = %s"
    (name,) = connection.execute(sql, [marked]).fetchone()
    return next(node for node in cluster.coordinators if node.name == name)


@pytest.fixture
def pair(tmp_path):
    """Two coordinators behind a gateway, with the table `numbers`."""
    with Cluster(tmp_path / "pair", [tmp_path], workers=2, coordinators=2, gateways=1) as cluster:
        with cluster.connect() as connection:
            connection.execute(CREATE_NUMBERS)
        yield cluster


@pytest.fixture
def client(pair):
    with contextlib.closing(connect(pair.addresses["gateway"])) as connection:
        yield connection
