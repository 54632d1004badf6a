"""A client is told what became of its transaction: all of it, none of it, or else 08007."""

import contextlib
import itertools
import random
import re
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import adbc_driver_flightsql.dbapi as adbc
import psycopg
import pytest
from pyarrow import ArrowException
from pyarrow.flight import FlightCallOptions, FlightClient

from harness import flight
from harness.cluster import Cluster, wait_until
from harness.flight import SqlClient
from harness.proxy import Proxy
from tests.bugs.outcomes import Link, recovered, rows_or_none

SMALL = {"workers": 3, "slots": 1, "memory": "512MiB"}
IN_DOUBT = ("08007", "no connection")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder, allowed = tmp_path_factory.mktemp("cluster"), [tmp_path_factory.getbasetemp()]
    with Cluster(folder, allow=allowed, catalog="postgres", **SMALL) as cluster:
        yield cluster


@pytest.fixture
def db(cluster):
    """An autocommit connection. The table `t` is empty."""
    with cluster.connect(prepare_threshold=None) as connection:
        connection.execute("CREATE OR REPLACE TABLE t (a int)")
        yield connection


@pytest.fixture(params=[(), ("ada", "x")], ids=["no pass", "the login's pass"])
def client(request, cluster):
    client = SqlClient(cluster.addresses["flight"], *request.param)
    with client.client:
        yield client


def keys(db) -> list[int]:
    return [a for (a,) in db.execute("SELECT a FROM t ORDER BY a")]


def insert(a: int) -> str:
    return f"INSERT INTO t VALUES ({a})"


def told(call, *arguments) -> str | None:
    """The SQLSTATE with which it fails."""
    try:
        call(*arguments)
    except psycopg.Error as error:
        return error.sqlstate or "no connection"
    except (adbc.Error, ArrowException, OSError) as error:
        return state[1] if (state := re.search(r"ERROR (\w{5}):", str(error))) else "no connection"
    return None


def message(kind: bytes, body: bytes = b"") -> bytes:
    return kind + struct.pack("!i", len(body) + 4) + body


def query(sql: str) -> bytes:
    return message(b"Q", sql.encode() + b"\0")


def bound(sql: str) -> bytes:
    return message(b"P", b"\0" + sql.encode() + bytes(3)) + message(b"B", bytes(8))


EXECUTE, SYNC, TERMINATE = message(b"E", bytes(5)), message(b"S"), message(b"X")


def conversation(cluster, *turns: bytes) -> list[list[str]]:
    """The values, tags and SQLSTATEs that answer each turn, up to a ReadyForQuery or the end."""
    with cluster.connect() as session, socket.socket(fileno=socket.dup(session.fileno())) as wire:
        wire.settimeout(60)
        answers = []
        with wire.makefile("rb") as reader:
            for turn in turns:
                wire.sendall(turn)
                answers.append(answer := [])
                while header := reader.read(5):
                    kind, body = header[:1], reader.read(struct.unpack("!i", header[1:])[0] - 4)
                    if kind == b"Z":
                        break
                    if kind == b"E":
                        answer.append(body.split(b"\0C")[1][:5].decode())
                    elif kind in b"CD":
                        answer.append((body[:-1] if kind == b"C" else body[6:]).decode())
        return answers


@pytest.mark.parametrize("end", [message(b"c"), message(b"f", b"why\0")], ids=["done", "fail"])
@pytest.mark.parametrize("is_extended", [False, True])
def test_cli1_statements_after_a_refused_copy_get_their_own_answers(cluster, db, end, is_extended):
    copy, rows = "COPY missing FROM STDIN", message(b"d", b"7\n") * 100 + end
    load = bound(copy) + EXECUTE + SYNC + rows if is_extended else query(copy) + rows
    later = map(query, [insert(1), "SELECT a FROM t", "SELECT 1 / 0"])
    answers = [["42P01"], ["INSERT 0 1"], ["1", "SELECT 1"], ["22012"]]
    assert conversation(cluster, load, *later) == answers


def test_cli1_an_insert_is_confirmed_only_as_often_as_it_runs(cluster, db):
    turn = bound(insert(1)) + EXECUTE + EXECUTE + SYNC
    assert (conversation(cluster, turn), keys(db)) == ([["INSERT 0 1", "55000"]], [])


@pytest.mark.parametrize("sql", ["SELECT 1", f"BEGIN; {insert(1)}", "BEGIN; SELECT 1 / 0"])
def test_cli4_a_goodbye_gets_no_answer(cluster, db, sql):
    assert (conversation(cluster, query(sql), TERMINATE)[1], keys(db)) == ([], [])


def test_cli5_a_second_transaction_is_refused_and_harms_none(db, client):
    first = client.begin()
    assert told(client.begin) == "25001"
    client.run(insert(1), first)
    assert told(client.begin) == "25001"
    client.end(first, commit=True)
    assert keys(db) == [1]


@pytest.mark.parametrize("commit", [False, True])
def test_cli5_a_call_that_names_no_transaction_commits_by_itself(db, client, commit):
    prepared, transaction = client.prepare(insert(1)), client.begin()
    client.run(insert(9), transaction)
    client.execute(prepared)
    client.run(insert(2))
    assert client.run("SELECT a FROM t ORDER BY a") == keys(db) == [1, 2]
    states = [told(client.run, sql) for sql in ("SELECT 1 / 0", "ROLLBACK", "COMMIT", "BEGIN")]
    assert states == ["22012", "25001", "25001", "25001"]
    assert told(client.prepare, "SELECT * FROM nowhere") == "42P01"
    assert client.run("SELECT a FROM t ORDER BY a", transaction) == [1, 2, 9]
    client.end(transaction, commit)
    assert keys(db) == [1, 2, 9][: 2 + commit]


def test_cli23_a_statement_that_go_prepared_earlier_splits_no_transaction(cluster, db):
    client = SqlClient(cluster.addresses["flight"], agent="grpc-go/1.75.0")
    write, read = client.prepare(insert(1)), client.prepare("SELECT a FROM t")
    transaction = client.begin()
    client.run(insert(2), transaction)
    assert client.execute(read) == [2]
    assert told(client.execute, write) == "25001"
    assert (told(client.end, transaction, True), keys(db)) == ("25P02", [])
    client.execute(write)
    assert keys(db) == [1]


@pytest.mark.parametrize("rolls_back", [False, True])
def test_cli25_a_connection_works_after_a_commit_that_met_a_conflict(db, client, rolls_back):
    transaction = client.begin()
    client.run(insert(1), transaction)
    db.execute("CREATE OR REPLACE TABLE t (a int)")
    assert told(client.end, transaction, True) == "40001"
    if rolls_back:
        client.end(transaction, commit=False)
    assert told(client.end, transaction, True) == "25P02"
    client.run(insert(2))
    assert keys(db) == [2]


def test_cli27_a_cursor_that_is_declared_beside_a_transaction_outlasts_it(cluster):
    client = SqlClient(cluster.addresses["flight"], "ada", "x")
    transaction = client.begin()
    client.run("DECLARE h CURSOR WITH HOLD FOR SELECT * FROM generate_series(1, 9)")
    assert client.run("FETCH 2 FROM h") == [1, 2]
    client.end(transaction, commit=False)
    assert client.run("FETCH 2 FROM h") == [3, 4]


def test_cli27_nor_does_it_take_the_name_of_one_inside(cluster):
    client = SqlClient(cluster.addresses["flight"], "ada", "x")
    client.run("DECLARE h CURSOR FOR SELECT 1", transaction := client.begin())
    beside = "DECLARE h CURSOR WITH HOLD FOR SELECT 2"
    assert told(client.run, beside) == "42P03"
    assert client.run("FETCH 1 FROM h", transaction) == [1]
    client.end(transaction, commit=True)
    assert client.run(f"{beside}; FETCH 1 FROM h") == [2]


def test_cli5_a_setting_beside_a_transaction_outlasts_its_rollback(cluster):
    client = SqlClient(cluster.addresses["flight"], "ada", "x")
    transaction = client.begin()
    client.run("SET application_name = 'inside'", transaction)
    client.run("SET timezone = 'Asia/Tokyo'")
    assert client.run("SHOW application_name") != ["inside"]
    client.end(transaction, commit=False)
    assert client.run("SHOW timezone") == ["Asia/Tokyo"]


@pytest.mark.parametrize("has_another", [False, True])
def test_cli5_the_id_of_an_ended_transaction_is_refused(db, client, has_another):
    old = client.begin()
    prepared = client.prepare(insert(1), old)
    client.end(old, commit=False)
    new = client.begin() if has_another else b""
    client.run(insert(2), new)
    assert told(client.execute, prepared) == told(client.run, insert(3), old) == "25P02"
    assert told(client.prepare, insert(4), old) == "25P02"
    assert told(client.end, old, True) == told(client.end, old, False) == "25P02"
    client.run(insert(5), new)
    if has_another:
        client.end(new, commit=True)
    assert keys(db) == [2, 5]


def test_cli5_adbc_keeps_its_prepared_statement_from_one_transaction_to_the_next(cluster, db):
    with flight.connect(cluster) as connection, connection.cursor() as cursor:
        connection.adbc_connection.set_autocommit(True)
        cursor.execute("INSERT INTO t VALUES (?)", [1])
        connection.adbc_connection.set_autocommit(False)
        for a, end in (2, connection.rollback), (3, connection.commit), (4, connection.rollback):
            cursor.execute("INSERT INTO t VALUES (?)", [a])
            end()
    assert keys(db) == [1, 3]


@pytest.mark.parametrize("shared", ["connection", "pass"])
def test_cli5_random_transactions_are_whole_or_absent_as_their_clients_were_told(
    cluster, db, shared
):
    proxy, numbers = Proxy(cluster.addresses["flight"]), itertools.count()
    first, allowed = SqlClient(proxy.address, "ada", "x"), {}

    def transact(client: SqlClient, way: str, a: int, commit: bool) -> set[int]:
        """How often the table may have `a` afterwards."""
        transaction, write = [], lambda: client.run(insert(a), *transaction)
        if way == "alone":
            end, rows = write, 1
        elif way == "sql":
            end, rows = partial(client.run, "COMMIT" if commit else "ROLLBACK"), 2 * commit
            if told(client.run, "BEGIN") or told(write) or told(write):
                return {0}
        else:
            end, rows = lambda: client.end(*transaction, commit), 2 * commit
            if told(lambda: transaction.append(client.begin())):
                return {0}
            if told(write) or told(write):
                told(client.end, *transaction, False)
                return {0}
        state = told(end)
        return {rows} if state is None else {0, rows} if state in IN_DOUBT else {0}

    def work(seed: int) -> None:
        dice, client = random.Random(seed), first
        if shared == "pass":
            client = SqlClient(proxy.address)
            client.options = first.options
        ways = ["alone", "named", "named"] + ["sql"] * 3 * (shared == "pass")
        while not cutting.done() or {2} not in list(allowed.values()):
            a, way = next(numbers), dice.choice(ways)
            allowed[a] = transact(client, way, a, dice.random() < 0.7)
            while way == "sql" and told(client.run, "ROLLBACK"):
                time.sleep(0.01)

    with ThreadPoolExecutor(5) as pool:
        cutting = pool.submit(lambda: [proxy.cut() for _ in range(6)])
        list(pool.map(work, range(4)))
    found = dict(db.execute("SELECT a, count(*) FROM t GROUP BY a").fetchall())
    assert {a: found.get(a, 0) for a in allowed if found.get(a, 0) not in allowed[a]} == {}


@pytest.mark.parametrize(
    ("value", "state"),
    [
        ("1.0 / 70000", "22003"),
        ("'NaN'::numeric", "0A000"),
        ("'infinity'::date", "0A000"),
        ("interval '3000000 hours'", "22008"),
    ],
)
def test_rec9_a_call_whose_answer_arrow_cannot_hold_keeps_no_write(cluster, db, value, state):
    db.execute(f"CREATE OR REPLACE TABLE odd AS SELECT {value} AS x")
    client = SqlClient(cluster.addresses["flight"])
    assert (told(client.run, f"{insert(1)}; SELECT * FROM odd"), keys(db)) == (state, [])


def test_rec9_an_answer_that_fails_after_its_commit_says_so(db, client):
    call = flight.query(f"{insert(1)}; SELECT * FROM generate_series(1, 3)")
    [endpoint] = client.client.get_flight_info(call, client.options).endpoints
    list(client.client.do_action(("pivotwell.Interrupt", b""), client.options))
    for _ in range(2):
        assert (
            told(lambda: client.client.do_get(endpoint.ticket, client.options).read_all())
            == "08007"
        )
    assert keys(db) == [1]


def test_cli30_a_query_that_fails_late_says_that_a_commit_came_before(db, client):
    with pytest.raises(ArrowException, match=r"(?s)22012.*have taken effect"):
        client.run(f"{insert(1)}; COMMIT; SELECT 1 / (a - a) FROM t")
    assert keys(db) == [1]


def test_rec9_a_statement_after_a_commit_keeps_its_own_error(db, client):
    with pytest.raises(ArrowException, match=r"(?s)42P01.*have taken effect"):
        client.run(f"BEGIN; {insert(1)}; COMMIT; SELECT * FROM nowhere")
    assert keys(db) == [1]


@contextlib.contextmanager
def failing_write(cluster, tables: list[str], nth: int):
    """The database refuses that write to these tables. Yields whether it has come to that."""
    with psycopg.connect(cluster.catalog, autocommit=True) as direct:
        direct.execute(f"""
            CREATE SEQUENCE IF NOT EXISTS writes; SELECT setval('writes', 1, false);
            CREATE OR REPLACE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                IF nextval('writes') = {nth} THEN RAISE 'no room' USING ERRCODE = '53100'; END IF;
                RETURN NULL;
            END $$""")
        for table in tables:
            direct.execute(f"""CREATE OR REPLACE TRIGGER refuse BEFORE INSERT OR UPDATE OR DELETE
                ON {table} EXECUTE FUNCTION refuse()""")
        try:
            yield lambda: direct.execute("SELECT nextval('writes')").fetchone()[0] > nth
        finally:
            direct.execute("SELECT setval('writes', 1000000)")


@contextlib.contextmanager
def through(cluster, way: str, sql: str):
    """Yields a call that runs `sql` and commits it."""
    if way in ("simple", "block"):
        with cluster.connect() as session:
            yield partial(session.execute, sql if way == "simple" else f"BEGIN; {sql}; COMMIT")
    elif way == "call":
        client = SqlClient(cluster.addresses["flight"], "ada", "x")
        yield partial(client.run, f"SET timezone = 'Asia/Tokyo'; {sql}")
    else:
        with flight.connect(cluster) as connection, connection.cursor() as cursor:
            end = connection.commit if way == "commit()" else partial(cursor.execute, "COMMIT")
            yield lambda: (cursor.executescript(sql), end())


@pytest.mark.parametrize("way", ["simple", "block", "call", "commit()", "COMMIT"])
@pytest.mark.parametrize("kind", ["insert", "view", "export"])
def test_rec3_whichever_write_to_the_catalog_fails_the_client_is_told_the_truth(
    cluster, db, tmp_path, way, kind
):
    tables = ["passes", "queries", "stored_files", "stored_tables", "views"]
    for nth in itertools.count(1):
        file = tmp_path / f"{nth}.csv"
        db.execute("DROP VIEW IF EXISTS v")
        sql, is_there = {
            "insert": (insert(nth), lambda a=nth: a in keys(db)),
            "view": ("CREATE VIEW v AS SELECT 1", lambda: not told(db.execute, "SELECT * FROM v")),
            "export": (f"COPY (SELECT 1) TO '{file}'", file.exists),
        }[kind]
        with through(cluster, way, sql) as run, failing_write(cluster, tables, nth) as has_struck:
            state, was_struck = told(run), has_struck()
        assert state in IN_DOUBT or is_there() == (state is None), f"write {nth} gave {state}"
        if not was_struck:
            assert state is None
            break


@pytest.mark.parametrize("standby_lags", [True, False])
def test_rec2_an_insert_that_failed_is_not_there_after_a_recovery(tmp_path, standby_lags):
    with (
        Cluster(tmp_path, coordinators=2, catalog="postgres", **SMALL) as cluster,
        Link(cluster, cluster.coordinators[1], b"INSERT INTO stored_files") as link,
    ):
        other, writer = cluster.coordinators
        session, count = cluster.connect(writer), "SELECT count(*) FROM t"
        session.execute("CREATE TABLE t (a int)")

        def fail_over():
            wait_until(lambda: rows_or_none(cluster, count, other) == [(1,)], "the commit")
            # This takes the insert to the replicas too.
            rows_or_none(cluster, "CREATE VIEW v AS SELECT 1", other)
            cluster.postgres.fail_over()

        link.strike(cluster.postgres.lag if standby_lags else lambda: None, fail_over)
        state = told(session.execute, insert(1))
        assert link.struck.wait(60), "the fault was not made"
        assert recovered(cluster, count, other) == [(1,)]
        assert state in (None, *IN_DOUBT)


def test_rec2_a_commit_that_nobody_has_seen_is_made_again(tmp_path):
    with (
        Cluster(tmp_path, catalog="postgres", **SMALL) as cluster,
        Link(cluster, cluster.coordinator, b"INSERT INTO stored_files") as link,
    ):
        session = cluster.connect()
        session.execute("CREATE TABLE t (a int)")
        link.strike(cluster.postgres.crash, cluster.postgres.start)
        state = told(session.execute, insert(1))
        assert link.struck.wait(60), "the fault was not made"
        assert (state, keys(session)) == (None, [1])


def test_rev2_an_export_is_not_published_before_the_catalog_is_proven(tmp_path):
    file = tmp_path / "data" / "report.csv"
    file.parent.mkdir()
    file.write_text("old")
    with (
        ThreadPoolExecutor() as pool,
        Cluster(tmp_path / "cluster", [file.parent], catalog="postgres", **SMALL) as cluster,
    ):
        session, (*away, last) = cluster.connect(), cluster.workers
        session.execute("CREATE TABLE t AS SELECT 1 AS a")
        for worker in cluster.workers:
            worker.pause()
        export = pool.submit(
            told, session.execute, f"COPY (SELECT * FROM generate_series(1, 3)) TO '{file}'"
        )
        with psycopg.connect(cluster.catalog, autocommit=True) as direct:
            begun = "SELECT 1 FROM queries WHERE sql LIKE 'COPY%'"
            wait_until(lambda: direct.execute(begun).fetchall(), "the export")
            direct.execute("CHECKPOINT")
        for worker in away:
            worker.kill()
        cluster.postgres.fail_over()
        last.resume()
        time.sleep(6)
        session.cancel()
        assert (export.result(), file.read_text()) == ("57014", "old")


@pytest.mark.parametrize("rows", [20_000, 100_000])
@pytest.mark.parametrize("reads_ahead", [0, 1])
def test_n15_unread_answers_never_make_a_call_hang(cluster, rows, reads_ahead):
    address, options = cluster.addresses["flight"], [("grpc.http2.bdp_probe", reads_ahead)]
    call, readers = flight.query(f"SELECT * FROM generate_series(1, {rows})"), []
    with FlightClient(f"grpc://{address}", generic_options=options) as client:

        def begin_to_read() -> None:
            [endpoint] = client.get_flight_info(call, FlightCallOptions(timeout=30)).endpoints
            readers.append(client.do_get(endpoint.ticket))

        assert next(filter(None, (told(begin_to_read) for _ in range(200))), None) in (
            None,
            "53400",
        )
        assert len(readers) >= 128
        assert {it.read_all().num_rows for it in readers} == {rows}
        begin_to_read()
        assert readers[-1].read_all().num_rows == rows


@pytest.mark.filterwarnings("ignore:Cannot disable autocommit")
def test_cli13_a_connection_from_during_an_outage_keeps_no_rolled_back_row(own_cluster):
    assert rows_or_none(own_cluster, "CREATE TABLE t (a int)") == []
    own_cluster.coordinator.kill()
    with flight.connect(own_cluster) as connection, connection.cursor() as cursor:
        own_cluster.restart(own_cluster.coordinator)
        wait_until(lambda: not told(cursor.execute, "SELECT * FROM t"), "the driver to connect")
        connection.adbc_get_info()
        assert told(cursor.execute, insert(1)) == told(cursor.executescript, insert(2)) == "25006"
        connection.rollback()
    assert rows_or_none(own_cluster, "SELECT * FROM t") == []


def test_cli13_one_that_was_only_cut_off_may_write(cluster, db):
    proxy = Proxy(cluster.addresses["flight"])
    with adbc.connect(f"grpc://{proxy.address}", autocommit=True) as connection:
        for a in 1, 2:
            proxy.cut()
            with connection.cursor() as cursor:
                cursor.executescript(insert(a))
    assert keys(db) == [1, 2]


@pytest.mark.parametrize(
    ("before", "after", "state"),
    [
        ("SAVEPOINT s", "ROLLBACK TO s", None),
        ("SAVEPOINT s; SAVEPOINT inner_one", "RELEASE inner_one; ROLLBACK TO s", None),
        ("SAVEPOINT s", "SAVEPOINT later; ROLLBACK TO later", "25P02"),
        ("SAVEPOINT s; ROLLBACK TO s", "RELEASE s", "25P02"),
    ],
)
def test_cli14_a_query_fails_its_transaction_unless_it_was_undone(
    cluster, db, before, after, state
):
    fails_late = """SELECT CASE WHEN g = 1000000 THEN date 'infinity' END, md5(g::text)
        FROM generate_series(1, 1000000) t(g) ORDER BY g"""
    client = SqlClient(cluster.addresses["flight"], "ada", "x")
    client.run(f"BEGIN; {insert(1)}; {before}")
    [endpoint] = client.client.get_flight_info(flight.query(fails_late), client.options).endpoints
    client.run(after)
    assert told(client.client.do_get(endpoint.ticket, client.options).read_all) == "0A000"
    assert (told(client.run, "COMMIT"), keys(db)) == (state, [] if state else [1])
