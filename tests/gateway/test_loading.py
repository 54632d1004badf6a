"""`COPY FROM STDIN` and batches through a gateway, when they fail or their coordinator does."""

import contextlib
import os
import signal
import socket
import struct
import time

import psycopg
import pytest

from harness.cluster import wait_until
from tests.gateway.conftest import host_of
from tests.gateway.test_every_break import column, outcomes, stage

__all__ = ["stage"]


def message(kind: bytes, body: bytes = b"") -> bytes:
    return kind + struct.pack("!i", len(body) + 4) + body


def bound(sql: bytes) -> bytes:
    """What libpq sends for a statement with parameters."""
    parse, bind = message(b"P", b"\0" + sql + bytes(3)), message(b"B", bytes(8))
    return parse + bind + message(b"E", bytes(5)) + message(b"S")


@contextlib.contextmanager
def raw(connection: psycopg.Connection):
    """Yields a function that sends bytes, and returns the kinds of the replies up to `last`."""
    with socket.socket(fileno=os.dup(connection.fileno())) as wire, wire.makefile("rb") as replies:
        wire.settimeout(120)

        def ask(request: bytes, last) -> bytes:
            wire.sendall(request)
            kinds = b""
            while not kinds.endswith(last):
                kind, length = struct.unpack("!ci", replies.read(5))
                replies.read(length - 4)
                # A coordinator that resumes a session repeats its settings.
                kinds += kind.strip(b"S")
            return kinds

        yield ask


def test_a_copy_that_fails_as_it_moves_is_answered_once(stage):
    """A second ReadyForQuery would give the client each later answer one statement late."""

    def load(c):
        c.execute("BEGIN; INSERT INTO log VALUES (1)")
        with raw(c) as ask:
            if b"G" not in ask(bound(b"COPY log FROM STDIN"), (b"G", b"Z")):
                return b"refused"
            rest = message(b"d", b"2\n") + message(b"c") + message(b"S")
            return ask(rest + message(b"Q", b"\0"), b"I")

    seen = {(result, *log) for _, result, log in outcomes(stage, load)}
    assert seen == {(b"refused",), (b"EZI",), (b"CZI",)}


def test_a_text_with_a_write_and_a_copy_is_never_half_applied(stage):
    def load(c):
        with raw(c) as ask:
            sql = b"INSERT INTO log VALUES (1); COPY log FROM STDIN; COPY log FROM STDIN\0"
            kinds = ask(message(b"Q", sql), (b"G", b"Z"))
            for row in (b"2\n", b"3\n"):
                if kinds.endswith(b"G"):
                    kinds = ask(message(b"d", row) + message(b"c"), (b"G", b"Z"))
            return kinds[-2:]

    seen = {(result, *log) for _, result, log in outcomes(stage, load)}
    assert seen == {(b"EZ",), (b"CZ", 1, 2, 3)}


def bad_copy(c):
    with c.cursor().copy("COPY log FROM STDIN") as copy:
        copy.write("1\nx\n3\n")


def bad_batch(c):
    c.cursor().executemany("INSERT INTO log VALUES (%s::text::bigint)", [["1"], ["x"], ["3"]])


@pytest.mark.parametrize("load", [bad_copy, bad_batch])
def test_a_bad_row_fails_the_whole_load_at_every_break(stage, load):
    def conversation(c):
        with pytest.raises(psycopg.errors.InvalidTextRepresentation):
            load(c)
        return c.execute("INSERT INTO log VALUES (9)").rowcount

    assert {(result, *log) for _, result, log in outcomes(stage, conversation)} == {(1, 9)}


@pytest.mark.parametrize(
    ("route", "how", "megabytes"),
    [("gateway", "SIGKILL", 4), ("gateway", "SIGTERM", 20), ("direct", "SIGTERM", 1)],
)
def test_a_copy_outlives_the_end_of_its_coordinator(pair, client, route, how, megabytes):
    client.execute("CREATE TABLE log (n bigint)")
    host, rows = host_of(pair, client), megabytes * 10

    def refuses() -> bool:
        with contextlib.suppress(psycopg.OperationalError), pair.connect(host):
            return False
        return True

    with contextlib.closing(pair.connect(host)) as direct:
        cursor = (client if route == "gateway" else direct).cursor()
        with cursor.copy("COPY log FROM STDIN") as copy:
            for n in range(rows):
                copy.write(f"{n:100000}\n")
            os.kill(host.pid, signal.Signals[how])
            wait_until(refuses, "the coordinator to take no new work")
            # A drain that did not wait for the upload would be over by then.
            time.sleep(1)
            copy.write(f"{rows}\n")
    assert column(client.execute("SELECT n FROM log ORDER BY n")) == list(range(rows + 1))
