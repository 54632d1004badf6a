"""A conversation has the same results wherever the link to its coordinator breaks.

A proxy breaks the link just before and just after each mark in turn. Between two marks, all breaks
look the same to a gateway.
"""

import contextlib
import itertools
import socket
import threading
from pathlib import Path

import psycopg
import pytest

from harness.cluster import Cluster
from tests.gateway.conftest import SMALL_PAGES, connect, gateway_to

ROWS = 20_000
WIDE = "SELECT n, repeat('x', 30) FROM numbers"
MARK = (ord("~"), 2)


class Breaker:
    """Stands between a gateway and its coordinator."""

    def __init__(self, target: str):
        host, port = target.split(":")
        self._target, self._listener = (host, int(port)), socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        #: Each mark makes two moments. The link breaks at those that are `due`.
        self.moment, self.due = 0, set()
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self) -> None:
        with self._listener, contextlib.suppress(OSError):
            while True:
                near = self._listener.accept()[0]
                threading.Thread(target=self._replies, args=[near], daemon=True).start()

    def _is_due(self) -> bool:
        self.moment += 1
        return self.moment in self.due

    def _replies(self, near: socket.socket) -> None:
        is_cut = threading.Event()
        with near, contextlib.suppress(OSError), socket.create_connection(self._target) as far:
            for end in (near, far):
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=self._requests, args=(near, far, is_cut), daemon=True).start()
            with far.makefile("rb") as replies:
                unsent = []
                while not is_cut.is_set() and (header := replies.read(5)):
                    body = replies.read(int.from_bytes(header[1:]) - 4)
                    is_mark = (header[0], *body[:1]) == MARK
                    if is_mark and self._is_due():
                        is_cut.set()
                    else:
                        unsent.append(header + body)
                        if is_mark and self._is_due():
                            is_cut.set()
                    if header[0] not in b"Dd":
                        near.sendall(b"".join(unsent))
                        unsent.clear()
            for end in (near, far):
                end.shutdown(socket.SHUT_RDWR)

    @staticmethod
    def _requests(near: socket.socket, far: socket.socket, is_cut: threading.Event) -> None:
        with contextlib.suppress(OSError):
            while (data := near.recv(1 << 16)) and not is_cut.is_set():
                far.sendall(data)


@pytest.fixture(scope="module")
def stage(tmp_path_factory):
    folder, allowed = tmp_path_factory.mktemp("breaks"), [tmp_path_factory.getbasetemp()]
    with Cluster(folder / "cluster", allowed, workers=2) as cluster, cluster.connect() as direct:
        direct.execute("CREATE TABLE numbers (n bigint)")
        for first in range(1, ROWS, ROWS // 4):
            last = first + ROWS // 4 - 1
            direct.execute(f"INSERT INTO numbers SELECT * FROM generate_series({first}, {last})")
        breaker = Breaker(cluster.coordinator.doors["sql"])
        with gateway_to(breaker.address, folder) as address:
            yield direct, breaker, address


def outcomes(stage, conversation):
    """Yields its result and the table `log` after it: first unbroken, and then for each break."""
    direct, breaker, address = stage
    for moment in itertools.count():
        # The second break of a pair hits the session just after it has been resumed.
        for due in [{moment}, {moment, moment + 1}] if moment else [set()]:
            direct.execute("CREATE OR REPLACE TABLE log (n bigint)")
            with contextlib.closing(connect(address, options=SMALL_PAGES)) as connection:
                breaker.moment, breaker.due = 0, due
                try:
                    result = conversation(connection)
                except psycopg.Error as error:
                    error.add_note(f"broken at {due}")
                    raise
                finally:
                    breaker.due = set()
            yield due, result, column(direct.execute("SELECT n FROM log ORDER BY n"))
        if moment > breaker.moment:
            return


def column(rows) -> list:
    return [row[0] for row in rows]


def is_each_number_once(numbers) -> bool:
    return sorted(numbers) == list(range(1, ROWS + 1))


def replies(connection, sql: str) -> list:
    """Of each statement of a simple query."""
    connection.pgconn.send_query(sql.encode())
    results = connection.wait(psycopg.generators.execute(connection.pgconn))
    return [(it.command_status, it.ntuples, it.error_field(ord("C"))) for it in results]


def simple_query(c):
    return is_each_number_once(column(c.execute(WIDE)))


def bound_query(c):
    sql = "SELECT a.n, repeat(%s, 30) FROM numbers a JOIN numbers b ON a.n = b.n"
    rows = c.execute(sql, ["x"], binary=True)
    return is_each_number_once(column(rows)), rows.statusmessage


def copy_out(c):
    with c.cursor().copy(f"COPY ({WIDE}) TO STDOUT (FORMAT binary)") as copy:
        copy.set_types(["int8", "text"])
        return is_each_number_once(column(copy.rows()))


def cursor(c):
    c.execute(f"BEGIN; SET LOCAL timezone = 'Asia/Tokyo'; DECLARE c CURSOR FOR {WIDE}")
    numbers = column(c.execute("FETCH 7 FROM c")) + column(c.execute("FETCH 9000 c", binary=True))
    numbers += column(c.execute("FETCH ALL FROM c"))
    zones = column(c.execute("SHOW timezone"))
    c.execute("COMMIT")
    return is_each_number_once(numbers), zones + column(c.execute("SHOW timezone"))


def session_state(c):
    c.execute("SET application_name = 'a'; PREPARE twice(int) AS SELECT 2 * $1")
    seen = column(c.execute("SELECT %s + 1", [1], prepare=True))
    replies(c, "BEGIN; SAVEPOINT s; SET application_name = 'b'")
    began = column(c.execute("SELECT now()"))
    replies(c, "ROLLBACK TO s")
    seen += column(c.execute("SELECT %s + 1", [2], prepare=True))
    seen += column(c.execute("EXECUTE twice(2)")) + column(c.execute("SHOW application_name"))
    return seen, began == column(c.execute("SELECT now()"))


def inserts(c):
    first = c.execute("INSERT INTO log VALUES (1), (2)").statusmessage
    return first, c.execute("INSERT INTO log VALUES (%s)", [3]).statusmessage


def returning(c):
    inserted = column(c.execute("INSERT INTO log VALUES (1) RETURNING n"))
    updated = c.execute("UPDATE log SET n = n + %s RETURNING n", [1])
    return inserted, updated.statusmessage, column(updated)


def several_commits(c):
    sql = "BEGIN; INSERT INTO log VALUES (1); COMMIT; SELECT * FROM log; INSERT INTO log VALUES (2)"
    return replies(c, sql + "; SELECT * FROM log")


def pipeline(c):
    c.cursor().executemany("INSERT INTO log VALUES (%s)", [[1], [2], [3]])


def long_pipeline(c):
    """It is longer than the gateway's window."""
    c.cursor().executemany("INSERT INTO log VALUES (%s)", [[n] for n in range(500)])


def copy_in(c):
    with c.cursor() as cursor:
        with cursor.copy("COPY log FROM STDIN") as copy:
            for n in range(200):
                copy.write(f"{n}\n")
        return cursor.rowcount, column(c.execute("SELECT count(*) FROM log"))


def bound_copy_in(c):
    c.pgconn.send_query_params(b"COPY log FROM STDIN", [])
    c.wait(psycopg.generators.execute(c.pgconn))
    c.pgconn.put_copy_data(b"1\n2\n")
    tags = [c.wait(psycopg.generators.copy_end(c.pgconn, None)).command_status]
    return tags, column(c.execute("SELECT count(*) FROM log"))


def temporary_table(c):
    c.execute("CREATE TEMP TABLE log AS SELECT 5 AS n")
    c.execute("INSERT INTO public.log SELECT n FROM log; SET application_name = 'after'")
    name = column(c.execute("SHOW application_name"))
    c.execute("DISCARD ALL")
    return name, column(c.execute("SHOW application_name"))


def failed_statement(c):
    return replies(c, "INSERT INTO log VALUES (1); SELECT 1 / (n - n) FROM numbers")[-1][2]


TAGS = [b"BEGIN", b"INSERT 0 1", b"COMMIT", b"SELECT 1", b"INSERT 0 1", b"SELECT 2"]
EXPECTED = {
    simple_query: (True, []),
    bound_query: ((True, f"SELECT {ROWS}"), []),
    copy_out: (True, []),
    cursor: ((True, ["Asia/Tokyo", "UTC"]), []),
    session_state: (([2, 3, 4, "a"], True), []),
    inserts: (("INSERT 0 2", "INSERT 0 1"), [1, 2, 3]),
    several_commits: (list(zip(TAGS, [0, 0, 0, 1, 0, 2], [None] * 6, strict=True)), [1, 2]),
    returning: (([1], "UPDATE 1", [2]), [2]),
    pipeline: (None, [1, 2, 3]),
    long_pipeline: (None, list(range(500))),
    copy_in: ((200, [200]), list(range(200))),
    bound_copy_in: (([b"COPY 2"], [2]), [1, 2]),
    temporary_table: ((["after"], [""]), [5]),
    failed_statement: (b"22012", []),
}


@pytest.mark.parametrize("conversation", EXPECTED, ids=lambda it: it.__name__)
def test_no_break_shows(stage, conversation):
    seen = list(outcomes(stage, conversation))
    assert [it for it in seen if it[1:] != EXPECTED[conversation]] == []
    assert len(seen) > 4


def test_a_transaction_commits_whole_or_fails_with_40001_on_a_connection_that_lives(stage):
    def transaction(c):
        try:
            with c.transaction():
                c.execute("INSERT INTO log VALUES (1)")
                c.execute("INSERT INTO log VALUES (%s)", [2])
        except psycopg.errors.SerializationFailure:
            return column(c.execute("SELECT 'lost'"))
        return ["committed"]

    seen = {(*result, *log) for _, result, log in outcomes(stage, transaction)}
    assert seen == {("lost",), ("committed", 1, 2)}


def test_a_copy_that_has_outgrown_the_buffer_loads_all_or_fails_with_40001(stage):
    def load(c):
        try:
            with c.cursor().copy("COPY log FROM STDIN") as copy:
                for n in range(200):
                    copy.write(f"{n:100000}\n")
        except psycopg.errors.SerializationFailure:
            return column(c.execute("SELECT 'lost'"))
        return ["loaded"]

    seen = {(*result, len(log)) for _, result, log in outcomes(stage, load)}
    assert seen == {("lost", 0), ("loaded", 200)}


def test_a_repeatable_transaction_never_sees_a_later_row(stage):
    def transaction(c):
        c.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        seen = column(c.execute("SELECT count(*) FROM log"))
        stage[0].execute("INSERT INTO log VALUES (1)")
        with contextlib.suppress(psycopg.errors.SerializationFailure):
            seen += column(c.execute("SELECT count(*) FROM log"))
        return seen

    assert {count for _, seen, _ in outcomes(stage, transaction) for count in seen} == {0}


def test_a_write_that_loses_its_returned_rows_does_not_invite_a_retry(stage):
    def write(c):
        ((_, rows, state),) = replies(c, "INSERT INTO log SELECT n FROM numbers RETURNING n")
        return state or rows

    seen = {(result, len(log)) for _, result, log in outcomes(stage, write)}
    assert seen == {(ROWS, ROWS), (b"08007", ROWS)}


@pytest.mark.parametrize("suffix", [".csv", "/"], ids=["file", "folder"])
def test_an_export_is_published_once(stage, tmp_path, suffix):
    names = (f"{tmp_path}/out{number}{suffix}" for number in itertools.count())

    def export(c):
        tag = c.execute(f"COPY numbers TO '{(name := next(names))}' (FORMAT csv)").statusmessage
        files = Path(name).glob("*.csv") if suffix == "/" else [Path(name)]
        return tag, is_each_number_once(int(n) for it in files for n in it.read_text().split())

    assert {result for _, result, _ in outcomes(stage, export)} == {(f"COPY {ROWS}", True)}
