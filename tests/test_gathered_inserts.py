"""Concurrent small inserts share files, and each still has its own outcome."""

import itertools
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import Cluster
from tests.fuzz.changes import COLUMNS, Statements, outcome

CLIENTS = 12


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("gathering"), workers=3) as cluster:
        yield cluster


def at_once(cluster, scripts: list[list[str]]) -> list[str]:
    """The tag or the SQLSTATE of each statement."""

    def run(script: list[str]) -> list[tuple]:
        with cluster.connect() as connection:
            return [outcome(connection, sql) for sql in script]

    with ThreadPoolExecutor(len(scripts)) as threads:
        outcomes = itertools.chain(*threads.map(run, scripts))
    return [it[1] if it[0] == "error" else it[0] for it in outcomes]


def groups_of_several(connection, table: str) -> int:
    sql = "SELECT count(*) FROM system.queries WHERE state = 'finished' AND sql ~ %s"
    return connection.execute(sql, [rf"rows of ([2-9]|\d\d) inserts into {table}$"]).fetchone()[0]


def test_gathered_rows_are_stored_as_any_others(cluster):
    draw, columns = Statements(1), ", ".join(f"{name} {it[0]}" for name, it in COLUMNS.items())
    rows = [f"({n}, {', '.join(map(draw.value, COLUMNS))})" for n in range(20 * CLIENTS)]
    lists = [", ".join(pair) for pair in zip(rows[::2], rows[1::2], strict=True)]
    with cluster.connect() as db:
        for table in "alone", "shared":
            db.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, {columns})")
        db.execute(f"INSERT INTO alone VALUES {', '.join(rows)}")
        inserts = [f"INSERT INTO shared VALUES {it}" for it in lists]
        assert set(at_once(cluster, [inserts[n::CLIENTS] for n in range(CLIENTS)])) == {
            "INSERT 0 2"
        }
        assert outcome(db, "SELECT * FROM shared") == outcome(db, "SELECT * FROM alone")
        assert groups_of_several(db, "shared")


def test_a_bad_insert_fails_only_itself(cluster):
    def script(client: int) -> list[str]:
        values = [f"({100 * client + n}, 1)" for n in range(30)]
        values[client], values[client + 3], values[client + 6] = (
            "(-1, 1)",
            "(-2, NULL)",
            "(-3, 1/0)",
        )
        return [f"INSERT INTO picky VALUES {it}" for it in values]

    with cluster.connect() as db:
        db.execute("CREATE TABLE picky (id int PRIMARY KEY, v int NOT NULL)")
        outcomes, stored = (
            Counter(at_once(cluster, [*map(script, range(CLIENTS))])),
            27 * CLIENTS + 1,
        )
        assert outcomes == {
            "INSERT 0 1": stored,
            "23505": CLIENTS - 1,
            "23502": CLIENTS,
            "22012": CLIENTS,
        }
        assert (
            db.execute("SELECT count(*), count(DISTINCT id) FROM picky").fetchone() == (stored,) * 2
        )
        assert groups_of_several(db, "picky")


def test_an_insert_that_times_out_in_a_group_leaves_no_row(cluster):
    scripts = [
        [f"INSERT INTO hasty VALUES ({client}, {n})" for n in range(40)]
        for client in range(CLIENTS)
    ]
    for client, script in enumerate(scripts):
        script[0] = f"SET statement_timeout = {[5, 15, 40, 120][client] if client < 4 else 0}"
    with cluster.connect() as db:
        db.execute("CREATE TABLE hasty (client int, n int)")
        outcomes = at_once(cluster, scripts)
        assert set(outcomes) <= {"SET", "INSERT 0 1", "57014"}
        confirmed = [divmod(at, 40) for at, tag in enumerate(outcomes) if tag == "INSERT 0 1"]
        assert sorted(db.execute("SELECT * FROM hasty")) == confirmed
