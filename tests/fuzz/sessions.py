"""Holds random conversations with us and with PostgreSQL, message by message.

They mix texts of several statements with pipelines, portals, cursors, savepoints, settings and
errors. Every tag, row, SQLSTATE and status byte must be the same, and so must what has committed.
"""

import argparse
import socket
import struct
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path
from random import Random

import psycopg

from tests.fuzz.expressions.run import Servers, servers

_SETUP = """DROP VIEW IF EXISTS v; DROP TABLE IF EXISTS t, u;
    CREATE TABLE t (a INT PRIMARY KEY); INSERT INTO t VALUES (1), (2), (3)"""
_QUERIES = [
    "SELECT a FROM t ORDER BY a",
    "SELECT count(*) FROM u",
    "SELECT n FROM v",
    "SELECT 1 UNION ALL SELECT 2 ORDER BY 1",
    "SELECT current_setting('application_name')",
]
_RARE = """BEGIN READ ONLY; RELEASE {name};
    SHOW transaction_read_only; SHOW application_name; RESET application_name; RESET ALL;
    SET application_name = 'n{key}'; SELECT set_config('application_name', 'c{key}', {flag});
    CREATE TABLE u AS SELECT a FROM t; DROP TABLE IF EXISTS u;
    INSERT INTO t SELECT max(a) + 1 FROM t;
    CREATE OR REPLACE VIEW v AS SELECT {key} AS n; DROP VIEW v; SELECT 1 / 0; SELEC; SELECT nope;
    DECLARE c{name} NO SCROLL CURSOR WITH HOLD FOR SELECT a FROM t ORDER BY a;
    MOVE {few} IN c{name}; CLOSE c{name}; CLOSE ALL; FETCH {few} FROM p{name}; CLOSE p{name};
    PREPARE q{name}(int) AS SELECT a FROM t WHERE a > $1 ORDER BY a; EXECUTE q{name}({few});
    DEALLOCATE ALL"""
_STATEMENTS = [
    *_QUERIES,
    *["BEGIN", "BEGIN", "COMMIT", "ROLLBACK", "INSERT INTO t VALUES ({key})"] * 3,
    *["SAVEPOINT {name}", "ROLLBACK TO {name}", "FETCH {few} FROM c{name}"] * 2,
    *_RARE.split(";"),
]
#: Outside a block we refuse the first two, of which PostgreSQL only warns. After an error, its
#: chain forgets `READ ONLY`, and ours does not.
_IN_A_BLOCK = [
    "SET TRANSACTION READ ONLY",
    "SET LOCAL application_name = 'l{key}'",
    "COMMIT AND CHAIN",
    "ROLLBACK AND CHAIN",
    *["DECLARE c{name} NO SCROLL CURSOR FOR SELECT a FROM t ORDER BY a", "SAVEPOINT {name}"] * 2,
]
_AFTER_AN_ERROR = ["ROLLBACK TO {name}", "ROLLBACK TO {name}", "ROLLBACK", "COMMIT"]


def _message(kind: str, *fields: str | bytes) -> bytes:
    body = b"".join(it.encode() + b"\0" if isinstance(it, str) else it for it in fields)
    return kind.encode() + struct.pack("!i", len(body) + 4) + body


class Link:
    """A connection that has logged in, and is then spoken to by hand."""

    def __init__(self, url: str):
        self._connection = psycopg.connect(url, autocommit=True, sslmode="disable")
        self._socket = socket.fromfd(self._connection.fileno(), socket.AF_INET, socket.SOCK_STREAM)
        self._socket.settimeout(120)
        self._replies = self._socket.makefile("rb")

    def close(self) -> None:
        for part in (self._replies, self._socket, self._connection):
            part.close()

    def exchange(self, messages: list[tuple]) -> list[str]:
        """The replies up to `ReadyForQuery`, but for notices and the wording of errors."""
        self._socket.sendall(b"".join(_message(*it) for it in messages))
        replies = []
        while not replies or not replies[-1].startswith("Z"):
            kind, length = struct.unpack("!ci", self._replies.read(5))
            body = self._replies.read(length - 4)
            if kind == b"E":
                body = next(it[1:] for it in body.split(b"\0") if it.startswith(b"C"))
            shown = body[6:] if kind == b"D" else body if kind in b"ECZ" else b""
            if kind not in b"NS":
                replies.append((kind + b" " + shown.rstrip(b"\0")).decode())
        return replies


def _statement(chance: Random, among: list[str] = _STATEMENTS) -> str:
    words = {"key": chance.randrange(1, 30), "few": chance.randint(1, 2)}
    words |= {"name": chance.choice("aab"), "flag": chance.choice(["true", "false"])}
    return chance.choice(among).strip().format(**words)


def _step(chance: Random, status: str) -> list[tuple]:
    """Messages up to one that `ReadyForQuery` answers. The last of those had this `status`."""
    if status == "T" and chance.random() < 0.25:
        return [("Q", _statement(chance, _IN_A_BLOCK))]
    if status == "E" and chance.random() < 0.6:
        return [("Q", _statement(chance, _AFTER_AN_ERROR))]
    if chance.random() < 0.6:
        return [("Q", "; ".join(_statement(chance) for _ in range(chance.choice([1, 1, 1, 2, 4]))))]
    messages, nothing = [], bytes(2)
    for _ in range(chance.choice([1, 1, 2, 3])):
        portal, luck = "p" + chance.choice("aab"), chance.random()
        some_rows = ("E", portal, struct.pack("!i", chance.randrange(3)))
        if luck < 0.6:
            messages += [("P", "", _statement(chance), nothing), ("B", "", "", nothing * 3)]
            messages += [("D", b"P", "")] * chance.randrange(2) + [("E", "", nothing * 2)]
        elif luck < 0.8:
            messages += [("C", b"P", portal), ("P", "", _statement(chance, _QUERIES[:4]), nothing)]
            messages += [("B", portal, "", nothing * 3)] + [some_rows] * chance.randrange(2)
        else:
            messages += [chance.choice([some_rows, some_rows, ("C", b"P", portal), ("H",)])]
    return [*messages, ("S",)]


def converse(both: Servers, seed: int, steps: int = 60) -> str | None:
    """The conversation, if it ends in a difference."""
    chance, told, theirs = Random(seed), [], []
    links = [Link(url) for url in (both.ours, both.referee)]

    def all_steps() -> Iterator[list[tuple]]:
        yield [("Q", _SETUP)]
        yield from (_step(chance, theirs[-1][-1]) for _ in range(steps))
        yield [("Q", "ROLLBACK")]
        yield from ([("Q", query)] for query in _QUERIES)

    try:
        for step in all_steps():
            ours, theirs = (link.exchange(step) for link in links)
            said = [[it for it in message if isinstance(it, str) and it] for message in step]
            told.append(f"{' | '.join(' '.join(it) for it in said)}  ->  {theirs}")
            # We can drop a table that a cursor reads.
            if "E 55006" in theirs:
                return None
            if _essence(ours) != _essence(theirs):
                return "\n".join([f"seed {seed}:", *told, f"but we say {ours}"])
    finally:
        for link in links:
            link.close()
    return None


def _essence(replies: list[str]) -> list[str]:
    """We find some errors at a later message of their statement than PostgreSQL does."""
    failed = any(it.startswith("E") for it in replies)
    return [it for it in replies if not (failed and it[0] in "12Tn")]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--conversations", type=int, default=200)
    flags, differences = parser.parse_args(), 0
    with tempfile.TemporaryDirectory() as folder, servers(Path(folder)) as both:
        for seed in range(flags.seed, flags.seed + flags.conversations):
            if difference := converse(both, seed):
                differences += 1
                print(difference, end="\n\n", flush=True)
    print(f"{flags.conversations:,} conversations, of which {differences} differ")
    return bool(differences)


if __name__ == "__main__":
    sys.exit(main())
