"""A driver that has reconnected writes in the transaction that it means, and learns its end."""

import threading
import time
from types import SimpleNamespace

import adbc_driver_flightsql.dbapi as adbc
import pytest

from harness.cluster import Cluster, wait_until
from harness.flight import SqlClient, field
from harness.proxy import Proxy
from tests.bugs import known_issue
from tests.bugs import test_flight_reconnections as reconnections
from tests.bugs.outcomes import recovered
from tests.bugs.test_flight_reconnections import Bare, MissingPasses, beside
from tests.bugs.test_outcomes import insert, keys, told

cluster, db, proxy = reconnections.cluster, reconnections.db, reconnections.proxy


def go(proxy: Proxy) -> SqlClient:
    """Arrow's driver for `database/sql` shows no pass, even with a user name."""
    return SqlClient(proxy.address, agent="grpc-go/1.75.0")


@pytest.mark.parametrize("has_reconnected", [False, True])
def test_cli32_gos_handle_stays_in_a_lost_transaction_that_was_empty(db, proxy, has_reconnected):
    client, other = go(proxy), go(proxy)
    write, read = client.prepare(insert(2)), client.prepare("SELECT a FROM t")
    if has_reconnected:
        proxy.cut()
    transaction = client.begin()
    others = other.prepare(insert(3))
    assert client.execute(read) == [1]
    proxy.cut()
    assert [told(client.execute, write) for _ in range(2)] == ["25P02"] * 2
    other.execute(others)
    client.end(transaction, commit=False)
    assert keys(db) == [1, 3]
    client.execute(write)
    assert keys(db) == [1, 2, 3]


@pytest.mark.parametrize("release", ["this", "3936fd77"])
def test_cli32_so_does_one_that_nothing_links_to_that_transaction(db, proxy, release):
    client = go(proxy)
    write = client.prepare(insert(2)) if release == "this" else field(1, insert(2).encode())
    proxy.cut()
    transaction = client.begin()
    for tells_server in False, True:
        proxy.cut(tells_server)
        assert [told(client.execute, write) for _ in range(2)] == ["25P02"] * 2
    client.end(transaction, commit=False)
    assert keys(db) == [1]
    client.execute(write)
    assert keys(db) == [1, 2]


def test_cli42_a_late_write_does_not_run_once_its_transaction_is_rolled_back(db, proxy):
    client = go(proxy)
    write = client.prepare(insert(2))
    proxy.cut()
    transaction = client.begin()
    proxy.cut()
    # The same client, on the connections before and after a break that the server does not notice.
    client.client.list_actions()
    go(proxy).end(transaction, commit=False)
    assert (told(client.update, write), keys(db)) == ("25P02", [1])
    client.update(write)
    assert keys(db) == [1, 2]


def after_a_lost_transaction(proxy: Proxy) -> tuple[SqlClient, bytes, bytes]:
    """A client whose handle has run again, with that and the transaction, whose end is unsent."""
    client = go(proxy)
    write = client.prepare(insert(2))
    proxy.cut()
    transaction = client.begin()
    proxy.cut()
    assert told(client.execute, write) == "25P02"
    wait_until(lambda: told(client.execute, write) is None, "the refusals to end")
    return client, write, transaction


def test_cli32_a_block_that_may_be_anothers_stops_no_handle_for_good(db, proxy):
    client, write, transaction = after_a_lost_transaction(proxy)
    proxy.cut()
    client.execute(write)
    assert (told(client.end, transaction, False), keys(db)) == ("08007", [1, 2, 2])
    client.run(insert(3), later := client.begin())
    proxy.cut()
    client.end(later, commit=False)


@known_issue("a retry that outlasts the refusals commits by itself", fails_with=r"\[1, 2\] ==")
def test_cli32_a_handle_that_is_tried_for_long_stays_in_its_lost_transaction(db, proxy):
    client, _, transaction = after_a_lost_transaction(proxy)
    told(client.end, transaction, False)
    assert keys(db) == [1]


def test_cli32_a_handle_whose_own_block_is_lost_is_refused_until_the_next(db, proxy):
    client = go(proxy)
    write = client.prepare(insert(2))
    client.begin()
    proxy.cut()
    for pause in 11, 0:
        assert told(client.execute, write) == "25P02"
        time.sleep(pause)
    client.end(client.begin(), commit=False)
    client.execute(write)
    assert keys(db) == [1, 2]


@known_issue("a rollback that never arrived stops the handles", fails_with="25P02")
def test_cli32_a_handle_runs_after_a_rollback_that_never_arrived(db, proxy):
    client = go(proxy)
    write = client.prepare(insert(2))
    client.begin()
    proxy.cut()
    client.execute(write)


def test_cli46_others_lost_blocks_prolong_no_refusal(db, proxy):
    client, other = go(proxy), go(proxy)
    write = client.prepare(insert(2))
    other.begin()
    proxy.cut()

    def runs_after_anothers_rollback() -> bool:
        go(proxy).end(other.begin(), commit=False)
        other.client = go(proxy).client
        return told(client.execute, write) is None

    assert told(client.execute, write) == "25P02"
    for _ in range(40):
        if runs_after_anothers_rollback():
            break
        time.sleep(0.4)
    assert keys(db) == [1, 2]


def test_cli32_transactions_that_have_ended_cost_none(db, proxy):
    clients = [go(proxy) for _ in range(4)]
    handles = [it.prepare(insert(2)) for it in clients]
    for number, client in enumerate(clients):
        client.run(insert(3) if number < 2 else "SELECT 1", transaction := client.begin())
        client.end(transaction, commit=number % 2)
    proxy.cut()
    assert list(map(told, (it.execute for it in clients), handles)) == [None] * 4
    assert keys(db) == [1, 2, 2, 2, 2, 3]


@pytest.mark.parametrize("was_off", [False, True])
def test_cli29_a_driver_that_turned_autocommit_off_commits_nothing_unasked(db, proxy, was_off):
    driver = MissingPasses(proxy)
    first = driver.begin()
    driver.take_pass()
    write = driver.prepare(insert(2), first)
    driver.end(first, commit=True)
    if not was_off:
        driver.prepare("SELECT 1")
    driver.take_pass()
    driver.update(write)
    second = driver.begin()
    proxy.cut()
    assert told(driver.execute, write) == told(driver.update, write) == "25P02"
    driver.end(second, commit=False)
    assert keys(db) == [1, 2]


@pytest.mark.parametrize("prepares", ["in the transaction", "after it", "after the cut"])
def test_cli36_a_driver_that_turned_autocommit_on_loses_no_write(db, proxy, prepares):
    driver = MissingPasses(proxy)
    transaction = driver.begin()
    driver.take_pass()
    old = prepares == "in the transaction" and driver.prepare(insert(2), transaction)
    driver.end(transaction, commit=True)
    if prepares == "after it":
        old = driver.prepare(insert(2))
    proxy.cut()
    assert not old or told(driver.execute, old) == "25P02"
    driver.execute(driver.prepare(insert(3)))
    assert keys(db) == [1, 3]


def test_cli34_one_update_with_autocommit_is_enough_to_go_on_after_a_reconnection(db, proxy):
    with adbc.connect(f"grpc://{proxy.address}") as connection, connection.cursor() as cursor:
        cursor.executemany("INSERT INTO t VALUES (?)", [[2]])
        connection.commit()
        # Its pass cannot be missed.
        connection.adbc_get_table_types()
        connection.adbc_connection.set_autocommit(True)
        cursor.executemany("INSERT INTO t VALUES (?)", [[3]])
        proxy.cut()
        cursor.executemany("INSERT INTO t VALUES (?)", [[4]])
        assert keys(db) == [1, 2, 3, 4]


class CutsABeginning(Proxy):
    """Once armed, it breaks the connection in the place of the next `BeginTransaction`."""

    is_armed = False

    def _pass_on(self, source, target):
        def receive(size: int) -> bytes:
            if b"BeginTransaction" in (data := source.recv(size)) and self.is_armed:
                self.is_armed = False
                return b""
            return data

        super()._pass_on(SimpleNamespace(recv=receive), target)


@pytest.mark.parametrize(
    "sql",
    [
        insert(2),
        pytest.param(
            insert(3),
            marks=known_issue(
                "ADBC has fallen back to autocommit", fails_with=r"\(None, \[1, 2, 3"
            ),
        ),
    ],
)
def test_cli34_a_commit_that_breaks_between_its_calls_is_no_change_to_autocommit(cluster, db, sql):
    proxy = CutsABeginning(cluster.addresses["flight"])
    with adbc.connect(f"grpc://{proxy.address}") as connection, connection.cursor() as cursor:
        cursor.execute(insert(2))
        proxy.is_armed = True
        assert told(connection.commit)
        proxy.cut()
        assert (told(cursor.execute, sql), keys(db)) == ("25P02", [1, 2])


def test_k79_nor_does_sql_commit_what_two_connections_took_writes_for(db, proxy):
    first = MissingPasses(proxy)
    transaction = first.begin()
    first.take_pass()
    beside(first, proxy.address).run(insert(2), transaction)
    first.run(insert(3), transaction)
    assert (told(first.run, "COMMIT", transaction), keys(db)) == ("25P02", [1])


def test_cli24_a_driver_that_ends_transactions_in_sql_outlasts_reconnections(db, proxy):
    with adbc.connect(f"grpc://{proxy.address}") as connection, connection.cursor() as cursor:
        cursor.execute(insert(9))
        proxy.cut()
        assert told(cursor.execute, insert(8)) == "25P02"
        for sql in "ROLLBACK", "", insert(2), "COMMIT", "", "ROLLBACK", insert(7):
            cursor.execute(sql) if sql else proxy.cut()
        connection.rollback()
    assert keys(db) == [1, 2]


@pytest.mark.parametrize("end", ["ROLLBACK", "COMMIT"])
def test_cli33_a_block_of_sql_whose_commit_had_arrived_is_not_ended_again(db, proxy, end):
    client = Bare(proxy, "ada", "x")
    client.run(f"BEGIN; {insert(2)}")
    if end == "COMMIT":
        db.execute("CREATE OR REPLACE TABLE t (a int)")
    assert told(client.run, "COMMIT") == ("40001" if end == "COMMIT" else None)
    proxy.cut()
    assert [told(client.run, it) for it in (end, "ROLLBACK")] == ["08007", None]


def test_cli33_nor_is_a_drivers_block(db, proxy):
    with adbc.connect(f"grpc://{proxy.address}") as connection, connection.cursor() as cursor:
        cursor.execute("SELECT 1")
        cursor.executemany("INSERT INTO t VALUES (?); COMMIT", [[2]])
        proxy.cut()
        assert told(cursor.execute, "ROLLBACK") == "08007"
        connection.rollback()
    assert keys(db) == [1, 2]


def test_cli33_nor_is_a_commit_that_many_others_have_followed(db, proxy):
    client = Bare(proxy, "ada", "x")
    client.run(insert(2), first := client.begin())
    client.end(first, commit=True)
    for _ in range(130):
        client.run("CREATE OR REPLACE VIEW v AS SELECT 1", later := client.begin())
        client.end(later, commit=True)
    client.run(insert(3), last := client.begin())
    proxy.cut()
    assert [told(client.end, it, False) for it in (first, first, last)] == ["08007", "08007", None]


def test_cli33_nor_is_one_that_a_recovery_has_brought_back(tmp_path):
    with Cluster(tmp_path, workers=2, catalog="postgres") as cluster:
        client = Bare(proxy := Proxy(cluster.addresses["flight"]))
        client.run("CREATE TABLE t (a int)")
        cluster.postgres.lag()
        client.run(insert(2), transaction := client.begin())
        client.end(transaction, commit=True)
        cluster.postgres.fail_over()
        assert recovered(cluster, "SELECT * FROM t") == [(2,)]
        proxy.cut()
        assert told(client.end, transaction, False) == "08007"


class LosesReplies(Proxy):
    def __init__(self, cluster: Cluster):
        self.is_armed, self.is_muted = False, False
        super().__init__(cluster.addresses["flight"])

    def lose_reply(self, cursor: adbc.Cursor, sql: str) -> None:
        """The connection breaks once the server has begun to answer `sql`."""
        self.is_armed, self.has_cut = True, threading.Event()
        assert told(cursor.execute, sql) == "no connection"
        assert self.has_cut.wait(60)

    def _pass_on(self, source, target):
        is_reply = source.getsockname() != self._listener.getsockname()

        def receive(size: int) -> bytes:
            data = source.recv(size)
            if not is_reply and self.is_armed and b"CommandPrepared" in data:
                self.is_armed, self.is_muted = False, True
            # A pass makes a reply longer than the frames that keep a connection going.
            elif is_reply and self.is_muted and len(data) > 150:
                self.is_muted = False
                self.cut()
                self.has_cut.set()
                return b""
            return data

        super()._pass_on(SimpleNamespace(recv=receive), target)


@pytest.mark.parametrize("fault", ["a conflict", "a cut"])
@pytest.mark.parametrize("again", ["in SQL", "by an action", "twice"])
def test_cli40_a_repeated_commit_confirms_nothing_that_the_first_has_lost(
    cluster, db, fault, again
):
    proxy = LosesReplies(cluster)
    with adbc.connect(f"grpc://{proxy.address}") as connection, connection.cursor() as cursor:
        cursor.execute(insert(2))
        proxy.cut() if fault == "a cut" else db.execute("CREATE OR REPLACE TABLE t (a int)")
        for _ in range(2 if again == "twice" else 1):
            proxy.lose_reply(cursor, "COMMIT")
        if again == "by an action":
            assert told(connection.commit) == "08007"
        else:
            assert told(cursor.execute, "COMMIT") == "08007"
            assert [told(cursor.execute, "ROLLBACK") for _ in range(2)] == ["08007", None]
            cursor.execute(insert(3))
            connection.commit()
            assert 3 in keys(db)
    assert 2 not in keys(db)


@pytest.mark.parametrize(
    "texts",
    [
        [f"BEGIN; {insert(2)}", "COMMIT AND CHAIN"],
        [f"BEGIN; {insert(2)}", "COMMIT; BEGIN"],
        [f"BEGIN; {insert(2)}", "COMMIT; SELECT 1"],
        ["BEGIN; CREATE OR REPLACE VIEW v AS SELECT 1; COMMIT", f"BEGIN; {insert(2)}; COMMIT"],
    ],
    ids=["chain", "begin", "query", "whole"],
)
def test_cli41_no_rollback_succeeds_after_a_commit_whose_reply_was_lost(cluster, db, texts):
    proxy = LosesReplies(cluster)
    uri = f"grpc://{proxy.address}"
    with adbc.connect(uri, autocommit=True) as connection, connection.cursor() as cursor:
        cursor.execute(texts[0])
        proxy.lose_reply(cursor, texts[1])
        # The driver takes the pass of a session that has yet to tell it.
        connection.adbc_get_table_types()
        proxy.cut()
        assert [told(cursor.execute, "ROLLBACK") for _ in range(2)] == ["08007", None]
    assert keys(db) == [1, 2]


@pytest.mark.parametrize("autocommit", [False, True])
def test_cli41_a_commit_whose_reply_arrived_is_not_doubted(db, proxy, autocommit):
    uri = f"grpc://{proxy.address}"
    with adbc.connect(uri, autocommit=autocommit) as connection, connection.cursor() as cursor:
        cursor.execute(f"BEGIN; {insert(2)}; COMMIT AND CHAIN")
        proxy.cut()
        cursor.execute("COMMIT")
    assert keys(db) == [1, 2]


@pytest.mark.parametrize("end", ["commit", "rollback"])
def test_cli45_a_query_does_not_use_up_the_doubt_in_a_drivers_block(cluster, db, end):
    proxy = LosesReplies(cluster)
    with adbc.connect(f"grpc://{proxy.address}") as connection, connection.cursor() as cursor:
        cursor.execute(insert(2))
        if end == "commit":
            db.execute("CREATE OR REPLACE TABLE t (a int)")
        proxy.lose_reply(cursor, "COMMIT")
        assert cursor.execute("SELECT 1").fetchall() == [(1,)]
        assert told(getattr(connection, end)) == "08007"


def test_cli45_nor_does_it_after_a_block_of_sql(cluster, db):
    proxy = LosesReplies(cluster)
    uri = f"grpc://{proxy.address}"
    with adbc.connect(uri, autocommit=True) as connection, connection.cursor() as cursor:
        cursor.execute(f"BEGIN; {insert(2)}")
        proxy.lose_reply(cursor, "COMMIT")
        assert cursor.execute("SELECT 1").fetchall() == [(1,)]
        assert told(cursor.execute, "ROLLBACK") == "08007"
