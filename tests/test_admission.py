"""A full cluster queues long queries, lets short ones through, and refuses what it cannot hold."""

import contextlib
import socket
from collections.abc import Iterator

import psycopg
import pytest

from harness.client import Client
from harness.cluster import Cluster, wait_until

RUNNING, QUEUED = 3, 5
#: It computes for ever, and so keeps its place.
ENDLESS = "SELECT max(repeat(value::text, 2)) FROM generate_series(1, 1000000000000)"


class Crowd:
    def __init__(self, cluster: Cluster):
        self.cluster = cluster
        self.observer = Client(cluster)
        self.connections: list[psycopg.Connection] = []

    def ask(self, user: str, count: int = 1) -> None:
        for _ in range(count):
            self.connections.append(self.cluster.connect(user=user))
            # A cursor is declared once its query is with the scheduler.
            self.connections[-1].execute(f"DECLARE c CURSOR WITH HOLD FOR {ENDLESS}")

    def queries(self) -> list:
        return self.observer.records(
            "SELECT * FROM system.queries WHERE sql LIKE '%repeat%' ORDER BY query_id"
        )

    def states(self) -> list[str]:
        return [query.state for query in self.queries()]

    def hang_up(self, position: int) -> None:
        with socket.fromfd(self.connections[position].fileno(), 0, 0) as line:
            line.shutdown(socket.SHUT_RDWR)


@pytest.fixture
def crowd(tmp_path) -> Iterator[Crowd]:
    limits = {"PIVOTWELL_MAX_RUNNING": str(RUNNING), "PIVOTWELL_MAX_QUEUED": str(QUEUED)}
    with Cluster(tmp_path, workers=2, slots=1, environment=limits) as cluster:
        crowd = Crowd(cluster)
        with contextlib.closing(crowd.observer):
            yield crowd
        for connection in crowd.connections:
            connection.close()


def test_long_queries_wait_with_a_reason_and_a_short_one_passes_them(crowd):
    crowd.ask("bob", RUNNING + 2)
    wait_until(lambda: crowd.states() == ["running"] * RUNNING + ["queued"] * 2, "the queue")
    expected = [False] * RUNNING + [True] * 2
    wait_until(
        lambda: ["admission:" in (it.waiting_for or "") for it in crowd.queries()] == expected,
        "the reasons",
    )
    short = crowd.observer.run("SELECT sum(value) FROM generate_series(1, 1000)")
    assert short.rows == [(500500,)] and short.record.state == "finished"


def test_the_next_place_goes_to_the_user_who_has_the_fewest(crowd):
    crowd.ask("bob", RUNNING + 2)
    crowd.ask("ann")
    crowd.hang_up(0)
    expected = ["cancelled", "running", "running", "queued", "queued", "running"]
    wait_until(lambda: crowd.states() == expected, "Ann's query to be admitted")


def test_a_full_queue_refuses_the_user_who_filled_it(crowd):
    crowd.ask("bob", RUNNING + QUEUED)
    with pytest.raises(psycopg.Error) as refused, crowd.cluster.connect(user="bob") as bob:
        bob.execute("SELECT sum(value) FROM generate_series(1, 1000)")
    assert refused.value.sqlstate == "53000" and refused.value.diag.message_hint

    with crowd.cluster.connect(user="ann") as ann:
        assert ann.execute("SELECT count(*) FROM generate_series(1, 9)").fetchall() == [(9,)]
