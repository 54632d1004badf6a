"""Random histories allow and refuse just what a real PostgreSQL does, and leave the same rights.

PIVOTWELL_HISTORIES=100-200 runs other seeds.
"""

import contextlib
import os

import psycopg
import pytest

from harness.cluster import Cluster
from harness.postgres import Postgres

from .histories import ADMIN, RELATIONS, RIGHTS, SETUP, TEARDOWN, USERS, History

#: These once found that DROP OWNED left default privileges, and that altering needed SELECT.
FRUITFUL = [104, 108]
SEEDS = [*range(*map(int, os.environ.get("PIVOTWELL_HISTORIES", "0-8").split("-"))), *FRUITFUL]
STEPS = 400


@pytest.fixture(scope="module")
def urls(tmp_path_factory):
    with (
        Cluster(tmp_path_factory.mktemp("histories"), workers=2) as cluster,
        contextlib.closing(Postgres(fsync="off", log_min_messages="fatal")) as postgres,
    ):
        create_admin = f"CREATE USER {ADMIN} SUPERUSER PASSWORD '{ADMIN}'"
        postgres.administer(create_admin, "CREATE DATABASE pivotwell")
        with cluster.connect() as connection:
            connection.execute(create_admin)
        yield cluster.url, postgres.url


def outcome(connection: psycopg.Connection, sql: str) -> str | list:
    """The rows in order, or the SQLSTATE."""
    try:
        cursor = connection.execute(sql, prepare=False)
    except psycopg.Error as error:
        return error.sqlstate
    return sorted(cursor.fetchall(), key=str) if cursor.description else []


def has_two_faults(sql: str, ours: str | list, theirs: str | list) -> bool:
    """Whether both refuse it, and only look for its faults in a different order."""
    if " TABLE " in sql and " AS SELECT" in sql:
        return theirs == "42P07" and ours in ("42501", "42P16")
    if "JOIN" in sql or "UNION" in sql:
        return (ours, theirs) == ("42501", "42P01")
    return "PUBLIC WITH" in sql and ours == "0LP01" and theirs in ("42501", "3F000")


def relations(connection: psycopg.Connection) -> list:
    """The order of the grants does not matter, and with none the owner has all privileges."""
    rows = connection.execute(RELATIONS).fetchall()
    return sorted(
        (*row, sorted([f"{row[3]}=arwdDxt/{row[3]}"] if acl is None else acl)) for *row, acl in rows
    )


@pytest.mark.parametrize("seed", SEEDS)
def test_a_history_goes_as_in_postgresql(urls, seed):
    with contextlib.ExitStack() as stack:

        def connect(user: str) -> list[psycopg.Connection]:
            login = {"user": user, "password": user, "dbname": "pivotwell", "autocommit": True}
            return [stack.enter_context(psycopg.connect(url, **login)) for url in urls]

        watchers = connect(ADMIN)
        for watcher in watchers:
            watcher.execute("; ".join(SETUP))
            stack.callback(watcher.execute, "; ".join(TEARDOWN))
        sessions = {user: connect(user) for user in [ADMIN, *USERS]}
        for session in [it for both in sessions.values() for it in both]:
            stack.callback(session.execute, "DISCARD TEMP")

        history, known, allowed = History(seed), [], 0
        for step in range(STEPS):
            user, sql = history.next(known)
            ours, theirs = (outcome(session, sql) for session in sessions[user])
            print(f"{user}: {sql}; -- {theirs}")
            assert ours == theirs or has_two_faults(sql, ours, theirs), f"{user}: {sql}"
            # PostgreSQL would leave a former member the role that they have set.
            if sql.startswith("REVOKE") and " ON " not in sql:
                for session in [it for both in sessions.values() for it in both]:
                    session.execute("RESET ROLE")
            allowed += isinstance(theirs, list)
            if isinstance(theirs, list) and ("CREATE" in sql or not sql.startswith("SELECT")):
                own, known = map(relations, watchers)
                assert own == known, f"after {user}: {sql}"
            for question in RIGHTS if step % 40 == 39 else []:
                ours, theirs = (outcome(watcher, question) for watcher in watchers)
                assert isinstance(theirs, list) and ours == theirs
        assert STEPS * 0.2 < allowed < STEPS * 0.9


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="after a new membership, PostgreSQL 15 keeps its old search path until that is set",
)
def test_a_bare_name_is_created_in_the_same_schema_as_in_postgresql(urls):
    test_a_history_goes_as_in_postgresql(urls, 126)
