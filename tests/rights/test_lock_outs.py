"""A lock-out ends a user's sessions and tokens on every protocol, even if it is lifted at once."""

import contextlib
import uuid

import psycopg
import pytest
from pyarrow.flight import FlightUnauthenticatedError

from harness.cluster import Cluster
from harness.flight import SqlClient
from harness.proxy import Proxy
from harness.web import ask, log_in
from tests.bugs.test_lock_outs import state_of
from tests.gateway.conftest import connect, gateway_to

LOCK_OUTS = {
    "nologin": "ALTER USER {0} NOLOGIN; ALTER USER {0} LOGIN",
    "no password": "ALTER USER {0} PASSWORD NULL; ALTER USER {0} PASSWORD 'x'",
}
ENDED = ["28000", "no connection"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), workers=2, slots=1) as cluster:
        with cluster.connect() as first:
            first.execute("CREATE USER root SUPERUSER PASSWORD 'root'")
        yield cluster


@pytest.fixture(params=LOCK_OUTS.values(), ids=LOCK_OUTS)
def user(request, cluster):
    """A new user's name, and a function that locks them out and lets them in again."""
    name = f"u{uuid.uuid4().hex}"
    with cluster.connect(user="root", password="root") as root:
        root.execute(f"CREATE USER {name} PASSWORD 'x'")
        yield name, lambda: root.execute(request.param.format(name))


def test_over_postgres(cluster, user):
    name, lock_out = user
    with contextlib.closing(cluster.connect(user=name, password="x")) as session:
        lock_out()
        assert state_of(session, "SELECT 1") in ENDED
    with cluster.connect(user=name, password="x") as session:
        assert state_of(session, "SELECT 1") is None


def test_over_flight(cluster, user):
    name, lock_out = user
    client, other = (SqlClient(cluster.addresses["flight"], name, "x") for _ in range(2))
    assert client.run("SELECT 1") == [1]
    lock_out()
    other.options = client.options
    for caller in client, client, other:
        with pytest.raises(FlightUnauthenticatedError, match="28000"):
            caller.run("SELECT 1")
    assert SqlClient(cluster.addresses["flight"], name, "x").run("SELECT 1") == [1]


def test_over_http(cluster, user):
    (name, lock_out), address = user, cluster.addresses["http"]

    def status(cookie: str) -> int:
        return ask(address, "/api/sql", {"sql": "SELECT 1", "limit": 1}, Cookie=cookie).status

    cookie = log_in(address, name, "x")
    assert status(cookie) == 200
    lock_out()
    assert (status(cookie), status(log_in(address, name, "x"))) == (401, 200)


@pytest.mark.parametrize("moves", [False, True])
def test_through_a_gateway(cluster, user, tmp_path, moves):
    (name, lock_out), proxy = user, Proxy(cluster.coordinator.doors["sql"])
    with gateway_to(proxy.address, tmp_path) as address:

        def new_session() -> contextlib.closing[psycopg.Connection]:
            return contextlib.closing(connect(address, user=name, password="x"))

        with new_session() as session:
            lock_out()
            if moves:
                proxy.cut()
            assert state_of(session, "SELECT 1") in ENDED
        with new_session() as session:
            proxy.cut()
            assert state_of(session, "SELECT 1") is None
