"""A cluster with an administrator, on which each test gets analysts of its own."""

import contextlib
import uuid

import psycopg
import pytest

from harness.cluster import Cluster


class User:
    """A session. An analyst has a schema of their own name."""

    def __init__(self, cluster: Cluster, name: str, coordinator=None):
        self.name = name
        self.connection = cluster.connect(coordinator, user=name, password=name)

    def __str__(self) -> str:
        return self.name

    def __call__(self, sql: str) -> list | None:
        """The rows of the last statement."""
        cursor = self.connection.execute(sql)
        while cursor.nextset():
            pass
        return cursor.fetchall() if cursor.description else None

    def error(self, sql: str) -> psycopg.Error:
        with pytest.raises(psycopg.Error) as raised:
            self(sql)
        return raised.value

    def refusal(self, sql: str) -> str:
        return self.error(sql).sqlstate


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("rights")
    with Cluster(folder / "cluster", [folder], workers=2, coordinators=2) as cluster:
        with cluster.connect() as connection:
            connection.execute("CREATE USER boss SUPERUSER PASSWORD 'boss'")
        yield cluster


@pytest.fixture
def log_in(cluster):
    with contextlib.ExitStack() as stack:

        def log_in(name: object, coordinator=None) -> User:
            user = User(cluster, str(name), coordinator)
            stack.callback(user.connection.close)
            return user

        yield log_in


@pytest.fixture
def boss(log_in) -> User:
    return log_in("boss")


@pytest.fixture
def new_analyst(boss, log_in):
    def new_analyst(stem: str) -> User:
        name = f"{stem}_{uuid.uuid4().hex[:6]}"
        boss(f"CREATE USER {name} PASSWORD '{name}'; CREATE SCHEMA AUTHORIZATION {name}")
        return log_in(name)

    return new_analyst


@pytest.fixture
def ann(new_analyst) -> User:
    return new_analyst("ann")


@pytest.fixture
def ben(new_analyst) -> User:
    return new_analyst("ben")
