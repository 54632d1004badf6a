"""Each call that a statement makes to the catalog's database fails in turn, in each way.

Success must mean that all of the statement is there. Any error but 08007 or a broken connection
must mean that none of it is. `-m long` runs every kind of statement through every protocol.
"""

import collections
import contextlib
import itertools
import json
import socket
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from urllib.parse import urlparse

import pyarrow as pa
import pytest
from psycopg import errors

from harness import flight, web
from harness.cluster import Cluster, wait_until
from harness.postgres import Postgres
from tests.bugs.test_outcomes import IN_DOUBT, SMALL, query, told
from tests.test_gathered_inserts import CLIENTS, groups_of_several

ALL = "SELECT * FROM {t}"
THREE_ROWS = (
    "CREATE TABLE {t} (a int PRIMARY KEY, b int); INSERT INTO {t} VALUES (1, 0), (2, 0), (3, 0)"
)
#: What comes before the statement, the statement, and a query that shows its effect.
KINDS = {
    "insert": ("CREATE TABLE {t} (a int)", "INSERT INTO {t} VALUES (1), (2)", ALL),
    "keyed insert": (
        "CREATE TABLE {t} (a int PRIMARY KEY)",
        "INSERT INTO {t} VALUES (1), (2)",
        ALL,
    ),
    "two tables": (
        "CREATE TABLE {t} (a int); CREATE TABLE {t}b (a int)",
        "INSERT INTO {t} VALUES (1); INSERT INTO {t}b VALUES (2)",
        "SELECT * FROM {t} UNION ALL SELECT * FROM {t}b",
    ),
    "create": ("", "CREATE TABLE {t} AS SELECT 1 AS a", ALL),
    "replace": (
        "CREATE TABLE {t} AS SELECT 1 AS a",
        "CREATE OR REPLACE TABLE {t} AS SELECT a + 1 AS a FROM {t}",
        ALL,
    ),
    "drop": ("CREATE TABLE {t} AS SELECT 1 AS a", "DROP TABLE {t}", ALL),
    "external": (
        "COPY (SELECT 1 AS a) TO '{file}'",
        "CREATE EXTERNAL TABLE {t} STORED AS PARQUET LOCATION '{file}'",
        ALL,
    ),
    "alter": (
        "CREATE TABLE {t} AS SELECT 1 AS a",
        "ALTER TABLE {t} SET (row_count = 50)",
        "SELECT catalog_rows FROM system.table_statistics WHERE name = '{t}'",
    ),
    "analyze": (
        "CREATE TABLE {t} AS SELECT 1 AS a; ALTER TABLE {t} SET (row_count = 50)",
        "ANALYZE {t}",
        "SELECT catalog_rows FROM system.table_statistics WHERE name = '{t}'",
    ),
    "view": ("", "CREATE VIEW {t} AS SELECT 1", ALL),
    "drop view": ("CREATE VIEW {t} AS SELECT 1", "DROP VIEW {t}", ALL),
    "user": ("", "CREATE USER {t}", "SELECT 1 FROM pg_roles WHERE rolname = '{t}'"),
    "drop user": (
        "CREATE USER {t}",
        "DROP USER {t}",
        "SELECT 1 FROM pg_roles WHERE rolname = '{t}'",
    ),
    "grant": ("CREATE TABLE {t} (a int)", "GRANT SELECT ON {t} TO bob", ALL),
    "revoke": (
        "CREATE TABLE {t} (a int); GRANT SELECT ON {t} TO bob",
        "REVOKE SELECT ON {t} FROM bob",
        ALL,
    ),
    "export": (
        "COPY (SELECT 1 AS a) TO '{file}';"
        "CREATE EXTERNAL TABLE {t} STORED AS PARQUET LOCATION '{file}'",
        "COPY (SELECT a + 1 AS a FROM {t}) TO '{file}'",
        ALL,
    ),
    "update": (THREE_ROWS, "UPDATE {t} SET b = b + 1 WHERE a < 3", ALL),
    "delete": (THREE_ROWS, "DELETE FROM {t} WHERE a < 3 RETURNING a", ALL),
    "upsert": (
        THREE_ROWS,
        "INSERT INTO {t} VALUES (3, 1), (4, 1) ON CONFLICT (a) DO UPDATE SET b = {t}.b + 1",
        ALL,
    ),
    "merge": (
        THREE_ROWS,
        "MERGE INTO {t} t USING (VALUES (1), (2), (4)) s(a) ON t.a = s.a"
        " WHEN MATCHED AND s.a = 1 THEN DELETE WHEN MATCHED THEN UPDATE SET b = t.b + 1"
        " WHEN NOT MATCHED THEN INSERT VALUES (s.a, 0)",
        ALL,
    ),
}
#: Its client sends the rows, which not every way can.
UPLOAD = ("CREATE TABLE {t} (a bigint)", "COPY {t} FROM STDIN", ALL)
WAYS = ["simple", "extended", "block", "call", "commit()", "COMMIT", "console"]
FAULTS = ["refused", "unsent", "unanswered", "late", "outage"]
#: Each kind meets every way and every fault, and so does each way.
CASES = [
    (kind, way, FAULTS[(row + column) % len(FAULTS)])
    for (row, kind), (column, way) in itertools.product(enumerate(KINDS), enumerate(WAYS))
]
CASES += zip(["upload"] * 5, ["simple", "block", "call", "commit()", "simple"], FAULTS, strict=True)
ALWAYS_RUN = [("insert", "block"), ("view", "extended"), ("user", "console"), ("merge", "extended")]
REFUSAL = "DO $$ BEGIN RAISE 'no room' USING ERRCODE = '53100'; END $$"
NUMBERS = itertools.count()


class FailingLink:
    """Stands before PostgreSQL, and fails the first call that has not failed before.

    The coordinator's own rounds come between a statement's calls. So a call is known by its text,
    by the one before it in its transaction, and by whether it is the first, second or a later such.
    """

    def __init__(self, url: str):
        self._port, self._listener = urlparse(url).port, socket.create_server(("127.0.0.1", 0))
        own = self._listener.getsockname()[1]
        self.url = url.replace(f":{self._port}/", f":{own}/") + "?sslmode=disable"
        self._lock, self._fault, self._outage_ends = threading.Lock(), None, 0
        threading.Thread(target=self._accept, daemon=True).start()

    def close(self) -> None:
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    @contextlib.contextmanager
    def failing(self, fault: str, failed: list):
        """Adds the call that it fails to `failed`."""
        with self._lock:
            self._fault, self._failed, self._counts = fault, failed, collections.Counter()
        try:
            yield
        finally:
            with self._lock:
                self._fault, self._outage_ends = None, 0

    def _fault_of(self, before: bytes, text: bytes) -> str | None:
        with self._lock:
            if not self._fault:
                is_out = time.monotonic() < self._outage_ends
                return "refused" if is_out else None
            self._counts[before, text] += 1
            call = before, text, min(self._counts[before, text], 3)
            if call in self._failed:
                return None
            self._failed.append(call)
            fault, self._fault = self._fault, None
            self._outage_ends = time.monotonic() + 1 if fault == "outage" else 0
            return fault

    def _accept(self) -> None:
        with contextlib.suppress(OSError):
            while near := self._listener.accept()[0]:
                threading.Thread(target=self._serve, args=[near], daemon=True).start()

    def _serve(self, near: socket.socket) -> None:
        def answer() -> None:
            with contextlib.suppress(OSError):
                while data := far.recv(1 << 16):
                    with contextlib.suppress(OSError):
                        near.sendall(data)
            with contextlib.suppress(OSError):
                near.shutdown(socket.SHUT_RDWR)

        with (
            contextlib.suppress(OSError, struct.error),
            near,
            near.makefile("rb") as reader,
            socket.create_connection(("127.0.0.1", self._port)) as far,
            contextlib.ExitStack() as at_the_end,
        ):
            for end in near, far:
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            answering = threading.Thread(target=answer, daemon=True)
            answering.start()
            at_the_end.callback(answering.join)
            at_the_end.callback(far.shutdown, socket.SHUT_WR)
            far.sendall(counted(reader))
            for before, text, call in calls(reader):
                fault = self._fault_of(before, text) if text else None
                if fault == "refused":
                    first = {b"COMMIT": "ROLLBACK;", b"BEGIN ": "BEGIN;"}.get(text[:6], "")
                    call = query(first + REFUSAL)
                elif fault:
                    near.shutdown(socket.SHUT_RDWR)
                    time.sleep(0.3 * (fault == "late"))
                    far.sendall(call * (fault != "unsent"))
                    break
                far.sendall(call)


def counted(reader) -> bytes:
    """A length, and all that it measures."""
    length = reader.read(4)
    return length + reader.read(struct.unpack("!i", length)[0] - 4)


def calls(reader):
    """The text before it in its transaction, the text that it runs if any, and its bytes."""
    prepared, before, text, call = {}, b"", b"", b""
    while kind := reader.read(1):
        body = counted(reader)
        call, words = call + kind + body, body[4:].split(b"\0", 2)
        if kind == b"P":
            prepared[words[0]] = words[1]
        elif kind in b"BQ":
            text = words[0] if kind == b"Q" else prepared[words[1]]
        if kind in b"SQ":
            yield before, text, call
            if text.startswith(b"BEGIN") or (before and text):
                before = b"" if text in (b"COMMIT", b"ROLLBACK") else text
            text = call = b""


@pytest.fixture(scope="module")
def link():
    with (
        contextlib.closing(Postgres()) as server,
        contextlib.closing(FailingLink(server.url)) as it,
    ):
        yield it


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, link):
    folder, allowed = tmp_path_factory.mktemp("cluster"), [tmp_path_factory.getbasetemp()]
    with Cluster(folder, allowed, catalog="", flags=["--catalog", link.url], **SMALL) as cluster:
        with cluster.connect(user="ada") as session:
            session.execute("CREATE USER ada SUPERUSER PASSWORD 'x'; CREATE USER bob PASSWORD 'x'")
        yield cluster


def in_the_console(address: str, cookie: str, sql: str) -> None:
    reply = web.ask(address, "/api/sql", {"sql": sql, "limit": 1}, Cookie=cookie)
    last = json.loads(reply.text.splitlines()[-1])
    if last.get("event") != "end":
        raise errors.lookup(last.get("problem", last)["sqlstate"])


@contextlib.contextmanager
def through(cluster: Cluster, way: str, sql: str):
    """Yields a call that runs `sql` and commits it."""

    def pipelined() -> None:
        with session.pipeline():
            for statement in sql.split(";"):
                session.execute(statement)

    if way == "console":
        address = cluster.addresses["http"]
        yield partial(in_the_console, address, web.log_in(address, "ada", "x"), sql)
    elif way == "call":
        client = flight.SqlClient(cluster.addresses["flight"], "ada", "x")
        with client.client:
            yield partial(client.run, f"SET timezone = 'Asia/Tokyo'; {sql}")
    elif way in ("commit()", "COMMIT"):
        with flight.connect(cluster, username="ada", password="x") as it, it.cursor() as cursor:
            end = it.commit if way == "commit()" else partial(cursor.execute, "COMMIT")
            # An export is confirmed by its own call, and no transaction undoes it.
            end = partial(told, end) if sql.startswith("COPY") else end
            yield lambda: (cursor.executescript(sql), end())
    else:
        with contextlib.closing(cluster.connect(user="ada", password="x")) as session:
            text = f"BEGIN; {sql}; COMMIT" if way == "block" else sql
            yield pipelined if way == "extended" else partial(session.execute, text)


@contextlib.contextmanager
def uploading_through(cluster: Cluster, way: str, sql: str):
    """The same for a `COPY … FROM STDIN`, in whose place Flight SQL has its ingestion."""

    def copy() -> None:
        if way == "block":
            session.execute("BEGIN")
        with session.cursor().copy(sql) as rows:
            rows.write("1\n2\n")
        if way == "block":
            session.execute("COMMIT")

    def ingest() -> None:
        cursor.adbc_ingest(sql.split()[1], pa.table({"a": [1, 2]}), mode="append")
        if way == "commit()":
            it.commit()

    if way in ("call", "commit()"):
        it = flight.connect(cluster, username="ada", password="x")
        with it, it.cursor() as cursor:
            it.adbc_connection.set_autocommit(way == "call")
            yield ingest
    else:
        with contextlib.closing(cluster.connect(user="ada", password="x")) as session:
            yield copy


@pytest.mark.parametrize(
    ("kind", "way", "fault"),
    [pytest.param(*it, marks=[pytest.mark.long] * (it[:2] not in ALWAYS_RUN)) for it in CASES],
)
def test_whichever_call_fails_the_client_is_told_the_truth(
    cluster, link, tmp_path, kind, way, fault
):
    def attempt(failing) -> tuple:
        """What the client is told, and what there is before and after."""
        name = f"t{next(NUMBERS)}"
        first, sql, look = (
            it.format(t=name, file=tmp_path / f"{name}.parquet") for it in KINDS.get(kind, UPLOAD)
        )
        session.execute(first)
        before = rows_of(look)
        sending = uploading_through if kind == "upload" else through
        with sending(cluster, way, sql) as run, failing:
            state = told(run)
        after = rows_of(look)
        for what in f"TABLE IF EXISTS {name}, {name}b", f"VIEW {name}", f"USER {name}":
            told(session.execute, f"DROP {what}")
        return state, before, after

    def rows_of(look: str) -> list | None:
        with contextlib.suppress(errors.UndefinedTable, errors.InsufficientPrivilege):
            return sorted(reader.execute(look))

    connect = partial(cluster.connect, password="x", prepare_threshold=None)
    with (
        connect(user="ada") as session,
        connect(user="bob" if kind in ("grant", "revoke") else "ada") as reader,
    ):
        state, nothing, everything = attempt(contextlib.nullcontext())
        assert state is None and nothing != everything
        failed, states = [], collections.Counter()
        while states.total() == len(failed):
            state, _, found = attempt(link.failing(fault, failed))
            allowed = [nothing] * bool(state) + [everything] * (state in (None, *IN_DOUBT))
            assert found in allowed, f"{failed[-1]} gave {state}"
            states[state] += 1
        print("told:", dict(states))
        assert state is None and any(text == b"COMMIT" for _, text, _ in failed)


@pytest.mark.long
@pytest.mark.parametrize("fault", FAULTS)
def test_whichever_call_fails_each_gathered_insert_is_told_the_truth(cluster, link, fault):
    def insert_some(_) -> dict:
        with contextlib.closing(connect()) as own:
            ready.wait()
            keys = itertools.islice(NUMBERS, 3)
            return {it: told(own.execute, f"INSERT INTO {name} VALUES ({it})") for it in keys}

    connect = partial(cluster.connect, user="ada", password="x", prepare_threshold=None)
    name, failed, states = f"t{next(NUMBERS)}", [], {}
    ready = threading.Barrier(CLIENTS + 1, timeout=60)
    with connect() as session, ThreadPoolExecutor(CLIENTS) as threads:
        session.execute(f"CREATE TABLE {name} (a int)")
        for _ in itertools.takewhile(lambda it: it == len(failed), itertools.count()):
            outcomes = threads.map(insert_some, range(CLIENTS))
            wait_until(lambda: ready.n_waiting == CLIENTS, "the logins")
            with link.failing(fault, failed):
                ready.wait()
                states.update(collections.ChainMap(*outcomes))
        found = collections.Counter(a for (a,) in session.execute(f"SELECT a FROM {name}"))
        for key, state in states.items():
            allowed = [0] * bool(state) + [1] * (state in (None, *IN_DOUBT))
            assert found[key] in allowed, f"{key} gave {state}"
        print("told:", dict(collections.Counter(states.values())))
        assert groups_of_several(session, name) and any(text == b"COMMIT" for _, text, _ in failed)


def test_rec31_no_lost_answer_fails_an_export_to_a_folder(cluster, link, tmp_path):
    failed = []
    with cluster.connect(user="ada", password="x") as session:
        for number in itertools.takewhile(lambda it: it == len(failed), itertools.count()):
            with link.failing("unanswered", failed):
                state = told(session.execute, f"COPY (SELECT 1 AS a) TO '{tmp_path}/{number}/'")
            assert state is None, f"{failed[-1]} gave {state}"
            assert (tmp_path / f"{number}/_SUCCESS").exists()
    assert any(text == b"COMMIT" for _, text, _ in failed)


def test_rec36_a_coordinators_own_stall_uses_up_no_wait_for_the_database(cluster, link):
    """Two tries of a change are dropped, the second after a stall of six seconds."""
    drops = iter([0, 6])

    def fault_of(_, text: bytes) -> str | None:
        if b"INSERT INTO views" not in text or (stall := next(drops, None)) is None:
            return None
        cluster.coordinator.pause()
        time.sleep(stall)
        cluster.coordinator.resume()
        return "unsent"

    with pytest.MonkeyPatch.context() as patch, cluster.connect(user="ada", password="x") as it:
        patch.setattr(link, "_fault_of", fault_of)
        it.execute("CREATE VIEW after_a_stall AS SELECT 1")
        assert it.execute("SELECT * FROM after_a_stall").fetchall() == [(1,)]
    assert not list(drops)
