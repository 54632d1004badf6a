"""Mutated SQL and mutated PostgreSQL messages. Any answer will do but a bug, a hang or a crash.

scripts/python -m tests.fuzz.hostile --statements 100000 --conversations 20000 --seed 1
"""

import argparse
import contextlib
import random
import re
import socket
import struct
import sys
import tempfile
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import psycopg

from harness import datasets
from harness.cluster import Cluster
from harness.database import Database

_TESTS = Path(__file__).parent.parent
_TOKEN = re.compile(r"'[^']*'|[\w.]+|::|[<>=!|~#-]+|\S")
#: The SQLSTATE of an error, but for the one that answers the client's hanging up.
_STATE = re.compile(rb"\0C(?!57014)(\w{5})\0")
_OPERAND = re.compile(r"'.*|[\d.]+|(\w\.)?(id|k|v|s)")
_TYPED = [
    "NULL::int",
    "'{}'::int[]",
    "[1.5]",
    "INTERVAL '1 day'",
    "now()",
    "DATE '0001-01-01'",
    "true",
]
_EXTREMES = ["NULL", "''", "'{'", "0", "-1", "9223372036854775807", "1e308", "0.5", "$1", "*", "[]"]
_SESSION = [
    "COPY (SELECT * FROM types) TO STDOUT (FORMAT csv, HEADER true, FORCE_QUOTE (id), NULL 'x')",
    "PREPARE p (int, text) AS SELECT $1, $2",
    "EXECUTE q (1, 'a')",
    "DECLARE c CURSOR WITH HOLD FOR SELECT * FROM a",
    "FETCH FORWARD 2 FROM d",
    "EXPLAIN ANALYZE SELECT * FROM a JOIN b USING (k)",
    "SET application_name TO 'x'",
    "SELECT set_config('jit', 'on', false), current_setting('jit'), 'a'::regclass::text",
    "SELECT format_type(atttypid, atttypmod), pg_typeof(attnum) FROM pg_attribute, pg_index",
    "SELECT * FROM information_schema.columns WHERE table_name = 'a'",
]
_FRESH_SESSION = """DISCARD ALL; PREPARE q (int) AS SELECT $1, $2;
    DECLARE d CURSOR WITH HOLD FOR VALUES (1)"""
#: Types by their oids, each with a value in binary.
_VALUES = {
    16: b"\1",
    17: b"\\x00",
    20: bytes(8),
    25: b"{a,b}",
    701: bytes(8),
    1007: struct.pack("!7i", 1, 0, 23, 1, 1, 4, 7),
    1082: bytes(4),
    1083: bytes(8),
    1184: bytes(8),
    1186: bytes(16),
    1700: struct.pack("!5h", 1, 0, 0, 2, 12),
}


def mutated_statements(rng: random.Random, functions: list[str]) -> Iterator[str]:
    lines = [line for file in sorted(_TESTS.glob("sql/*.sql")) for line in file.open()]
    expressions = (_TESTS / "sql" / "functions.txt").read_text().splitlines()[2::2]
    corpus = [line.strip()[:-1] for line in lines if re.match(r"(SELECT|WITH).*;$", line)]
    corpus += [f"SELECT {expression} FROM a" for expression in expressions] + _SESSION * 4
    corpus = [_TOKEN.findall(sql) for sql in corpus]
    words = [token for tokens in corpus for token in tokens if token[0].islower()]
    while True:
        if rng.random() < 0.5:
            yield " ".join(_with_other_values(rng, rng.choice(corpus), functions))
            continue
        tokens, other = list(rng.choice(corpus)), rng.choice(corpus)
        for _ in range(rng.choice([1, 1, 1, 2, 4])):
            at, start = rng.randrange(len(tokens) + 1), rng.randrange(len(other))
            new = [[], [rng.choice(words)], [rng.choice(_EXTREMES)], other[start : start + 6]]
            tokens[at : at + rng.choice([0, 1, 1, 1, 3])] = rng.choices(new, [1, 4, 4, 1])[0]
        yield " ".join(tokens)


def _with_other_values(rng: random.Random, tokens: list[str], functions: list[str]) -> list[str]:
    """Most other mutations end at the parser. These keep the syntax, and upset the types."""

    def value(old: str) -> str:
        new = rng.choice([*_EXTREMES[:-3], *_TYPED, old, old])
        arguments = ", ".join(rng.sample([new, old, "1", "'a'"], rng.randint(1, 3)))
        return rng.choice([new, f"{rng.choice(functions)}({arguments})"])

    places = [at for at, token in enumerate(tokens) if _OPERAND.fullmatch(token)]
    chosen = rng.choice(places or [None])
    return [value(token) if at == chosen else token for at, token in enumerate(tokens)]


def fuzz_statements(cluster: Cluster, seed: int, count: int) -> tuple[list[str], Counter]:
    """What went wrong, and how often each SQLSTATE came. Its timeout may end a statement."""
    findings, states = [], Counter()
    with cluster.connect(options="-c statement_timeout=2s") as connection:
        functions = [
            name
            for (name,) in connection.execute(
                "SELECT routine_name FROM information_schema.routines"
            )
        ]
        statements = mutated_statements(random.Random(seed), sorted(functions))
        for _, sql in zip(range(count), statements, strict=False):
            connection.pgconn.send_query(sql.encode())
            while result := connection.pgconn.get_result():
                if result.status == psycopg.pq.ExecStatus.COPY_OUT:
                    while connection.pgconn.get_copy_data(0)[0] >= 0:
                        pass
                    continue
                state = (result.error_field(ord("C")) or b"00000").decode()
                states[state] += 1
                if state == "XX000" or connection.broken:
                    findings.append(f"{result.error_field(ord('M'))}: {sql}")
            if connection.broken:
                break
            connection.execute(_FRESH_SESSION)
    return findings, states


def mutated_conversation(rng: random.Random) -> bytes:
    oid, value = rng.choice(list(_VALUES.items()))
    bound = struct.pack("!3hi", 1, rng.random() < 0.8, 1, len(value)) + value
    messages = [
        (
            b"",
            struct.pack("!i", 196608) + b"user\0ada\0database\0pivotwell\0options\0-c jit=on\0\0",
        ),
        (b"P", b"s\0SELECT $1\0" + struct.pack("!hi", 1, oid)),
        (b"D", b"Ss\0"),
        (b"B", b"p\0s\0" + bound + struct.pack("!2h", 1, rng.randrange(2))),
        (b"D", b"Pp\0"),
        (b"E", b"p\0" + struct.pack("!i", 1)),
        (b"C", b"Pp\0"),
        (b"S", b""),
        (b"Q", b"COPY (SELECT 1) TO STDOUT\0"),
    ]
    for _ in range(rng.randint(1, 3)):
        at = rng.choice([0, 3, 3, 3, *range(len(messages))]) % len(messages)
        kind, body = messages[at]
        match rng.randrange(6):
            case 0:
                messages.insert(rng.randrange(len(messages)) + 1, (kind or b"p", body))
            case 1:
                messages[at] = (bytes([rng.choice(b"BCDEFHPQScdfp\0")]), body)
            case _:
                messages[at] = (kind, _mutated(rng, body))
    sent = b"".join(kind + struct.pack("!i", len(body) + 4) + body for kind, body in messages)
    return _mutated(rng, sent) if rng.random() < 0.2 else sent


def _mutated(rng: random.Random, data: bytes) -> bytes:
    at = rng.randrange(len(data) + 1)
    new = rng.choice([b"", b"\0", b"\xff", b"\x7f\xff\xff\xff", b"\x80\0\0\0", rng.randbytes(2)])
    return data[:at] + new + data[at + rng.choice([len(new), len(new), 1, len(data)]) :]


def fuzz_messages(cluster: Cluster, seed: int, count: int) -> tuple[list[str], Counter]:
    """The same for conversations. The server must answer in whole messages, and then hang up."""
    findings, states, rng = [], Counter(), random.Random(seed)
    host, port = cluster.addresses["sql"].rsplit(":", 1)
    for _ in range(count):
        sent, received = mutated_conversation(rng), b""
        with socket.create_connection((host, int(port)), timeout=30) as client:
            client.sendall(sent)
            # Hanging up would cancel what is still to be answered, so wait for the usual end first.
            client.settimeout(0.05)
            with contextlib.suppress(OSError):
                while not received.endswith(b"COPY 1\0Z\0\0\0\5I") and (more := client.recv(65536)):
                    received += more
            client.settimeout(30)
            with contextlib.suppress(OSError):
                client.shutdown(socket.SHUT_WR)
            with contextlib.suppress(ConnectionResetError):
                received += b"".join(iter(lambda: client.recv(65536), b""))
        states.update(map(bytes.decode, _STATE.findall(received)[:1] or [b"00000"]))
        rest = received
        while len(rest) >= 5 and len(rest) > (length := struct.unpack("!I", rest[1:5])[0]) >= 4:
            rest = rest[length + 1 :]
        # The port takes a caller that begins with P for a client of Flight SQL.
        if (rest and not sent.startswith(b"P")) or b"CXX000" in received:
            findings.append(f"{sent} was answered {received[-300:]}")
    return findings, states


def main() -> None:
    parser = argparse.ArgumentParser("python -m tests.fuzz.hostile", description=__doc__)
    parser.add_argument("--statements", type=int, default=10_000)
    parser.add_argument("--conversations", type=int, default=2_000)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    data = datasets.from_script(_TESTS / "tables" / "small.sql")
    with (
        tempfile.TemporaryDirectory() as folder,
        Cluster(Path(folder), [data.folder]) as cluster,
        Database(cluster, data),
    ):
        findings, states = fuzz_statements(cluster, options.seed, options.statements)
        print("statements:", states.most_common())
        more, states = fuzz_messages(cluster, options.seed, options.conversations)
        print("conversations:", states.most_common())
        findings += more
        findings += [f"{node.name} died" for node in cluster.nodes if not node.alive]
        print(*findings, f"{len(findings)} findings", sep="\n")
    sys.exit(1 if findings else 0)


if __name__ == "__main__":
    main()
