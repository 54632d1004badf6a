"""Reads the system tables, on a connection that does not wait for ever."""

import contextlib
import os
import socket
import threading
from collections import defaultdict
from collections.abc import Iterator
from datetime import datetime, timezone

import psycopg
from psycopg.rows import dict_row

from harness.cluster import Cluster
from tests.checker.record import Entry, Pivot

#: Whatever takes longer has hung. It is well above the longest fault, on a slow machine too.
PATIENCE_SECONDS = 180

_ENTRY_COLUMNS = [name for name in Entry.__dataclass_fields__ if name != "pivots"]


class Hung(psycopg.OperationalError):
    pass


@contextlib.contextmanager
def connect(cluster: Cluster, **options) -> Iterator[psycopg.Connection]:
    """A connection that is cut from this side when patience runs out, which raises `Hung`."""
    gave_up = threading.Event()
    connection = cluster.connect(
        prepare_threshold=None, connect_timeout=PATIENCE_SECONDS, **options
    )
    with contextlib.closing(connection), socket.socket(fileno=os.dup(connection.fileno())) as line:

        def give_up() -> None:
            gave_up.set()
            line.shutdown(socket.SHUT_RDWR)

        timer = threading.Timer(PATIENCE_SECONDS, give_up)
        timer.start()
        try:
            yield connection
        except psycopg.Error as error:
            if gave_up.is_set():
                raise Hung(f"no end after {PATIENCE_SECONDS} s") from error
            raise
        finally:
            timer.cancel()


def select(cluster: Cluster, sql: str) -> list[dict]:
    """The rows of a query, with times as seconds."""
    with connect(cluster) as connection:
        rows = connection.cursor(row_factory=dict_row).execute(sql).fetchall()
    return [{name: _plain(value) for name, value in row.items()} for row in rows]


def pivots(cluster: Cluster, where: str = "true") -> list[tuple[int, Pivot]]:
    """Query ids and their pivots, in the order of the plan versions."""
    columns = ", ".join(Pivot._fields).replace("join_id", "coalesce(join_id, 0) AS join_id")
    rows = select(
        cluster,
        f"SELECT query_id, {columns} FROM system.adaptations WHERE {where} "
        "ORDER BY query_id, plan_version, occurred_at, kind, reason, join_id",
    )
    return [(row.pop("query_id"), Pivot(**row)) for row in rows]


def entries(cluster: Cluster, tag: str | None = None) -> dict[str, list[Entry]]:
    """The history of the clients' queries, or of one, by tag."""
    named = f"= '{tag}'" if tag else "LIKE 'query-%'"
    rows = select(
        cluster,
        f"SELECT application_name, {', '.join(_ENTRY_COLUMNS)} FROM system.queries "
        f"WHERE application_name {named} AND sql NOT LIKE 'SET %'",
    )
    by_tag, by_id = defaultdict(list), {}
    for row in rows:
        name = row.pop("application_name")
        by_id[row["query_id"]] = Entry(**row)
        by_tag[name].append(by_id[row["query_id"]])
    where = f"query_id = {next(iter(by_id))}" if len(by_id) == 1 else "true"
    for query_id, pivot in pivots(cluster, where):
        if query_id in by_id:
            by_id[query_id].pivots.append(pivot)
    return by_tag


def workers(cluster: Cluster) -> dict[str, int]:
    """The running tasks of each active worker. There is none while no coordinator answers."""
    try:
        rows = select(cluster, "SELECT * FROM system.workers WHERE state = 'active'")
    except psycopg.OperationalError:
        return {}
    return {row["name"]: row["running_tasks"] for row in rows}


def _plain(value):
    if isinstance(value, datetime):
        return value.replace(tzinfo=value.tzinfo or timezone.utc).timestamp()
    return value
