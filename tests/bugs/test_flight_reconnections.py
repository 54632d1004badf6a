"""What a Flight SQL client keeps, or is refused, since its library may reconnect unasked."""

import contextlib
import subprocess
from functools import partial

import adbc_driver_flightsql.dbapi as adbc
import pytest
from pyarrow import ArrowException, flight

from harness import disks, paths
from harness import flight as wire
from harness.cluster import Cluster
from harness.proxy import Proxy
from tests.bugs import known_issue
from tests.bugs.outcomes import recovered, rows_or_none

HEADER = "adbc.flight.sql.rpc.call_header.timezone"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), workers=2, slots=2) as cluster:
        yield cluster


@pytest.fixture
def db(cluster):
    """An autocommit connection. The table `t` has the key 1."""
    with cluster.connect(prepare_threshold=None) as connection:
        connection.execute("CREATE OR REPLACE TABLE t AS SELECT 1 AS a")
        yield connection


def keys(db) -> list[int]:
    return [a for (a,) in db.execute("SELECT a FROM t ORDER BY a")]


@pytest.fixture
def proxy(cluster):
    return Proxy(cluster.addresses["flight"])


class Bare(wire.SqlClient):
    """`pyarrow.flight`, which takes no pass from a reply."""

    def __init__(self, proxy: Proxy, *login: str):
        super().__init__(proxy.address, *login)


@pytest.mark.parametrize("login", [(), ("ada", "x")], ids=["no pass", "the login's pass"])
@pytest.mark.parametrize("end", ["COMMIT", "ROLLBACK"])
@pytest.mark.parametrize("cut_after", [1, 2])
def test_k79_a_bare_client_splits_no_transaction(db, proxy, login, end, cut_after):
    client, steps = Bare(proxy, *login), ["BEGIN", *(f"INSERT INTO t VALUES ({a})" for a in (2, 3))]
    wanted = [1]
    with contextlib.suppress(ArrowException):
        for number, sql in enumerate([*steps, end], start=1):
            client.run(sql)
            if number == cut_after:
                proxy.cut()
        wanted += [2, 3] if end == "COMMIT" else []
    assert keys(db) == wanted


@pytest.mark.parametrize(
    "text",
    [
        "BEGIN",
        "INSERT INTO t VALUES (2); BEGIN",
        "BEGIN; COMMIT AND CHAIN; INSERT INTO t VALUES (2); SELECT 1",
        "SET timezone = 'Asia/Tokyo'",
        "INSERT INTO t VALUES (2); SELECT set_config('timezone', 'Asia/Tokyo', false)",
        "SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY",
    ],
)
def test_k79_a_call_without_a_pass_that_leaves_state_is_undone(db, proxy, text):
    client = Bare(proxy)
    with pytest.raises(ArrowException, match=r"0A000.*shows no pass"):
        client.run(text)
    client.run("INSERT INTO t VALUES (3)")
    assert (client.run("SHOW timezone"), keys(db)) == (["UTC"], [1, 3])


def test_k79_a_call_without_a_pass_may_have_state_of_its_own(db, proxy):
    client, insert = Bare(proxy), "INSERT INTO t VALUES"
    assert client.run("SET LOCAL timezone = 'Asia/Tokyo'; SHOW timezone") == ["Asia/Tokyo"]
    client.run(f"SET timezone = 'Asia/Tokyo'; {insert} (2); RESET timezone")
    client.run(f"BEGIN; {insert} (3); COMMIT; SET timezone = 'UTC'")
    with pytest.raises(ArrowException, match="22012"):
        client.run(f"BEGIN; {insert} (4); SELECT 1 / 0; COMMIT")
    client.run(f"{insert} (5)")
    assert keys(db) == [1, 2, 3, 5]


@pytest.mark.parametrize("how", ["SET", "option"])
def test_k76_a_setting_is_kept_with_the_logins_pass_and_refused_without(proxy, how):
    def change(client: Bare) -> None:
        if how == "SET":
            client.run("SET timezone = 'Asia/Tokyo'")
        else:
            client.set_option("timezone", "Asia/Tokyo")

    change(client := Bare(proxy, "ada", "x"))
    for _ in range(2):
        proxy.cut()
        assert client.run("SHOW timezone") == ["Asia/Tokyo"]
    with pytest.raises(ArrowException, match="0A000"):
        change(Bare(proxy))


@pytest.mark.parametrize("begin", [["BEGIN"], ["BEGIN", "SET LOCAL timezone = 'Asia/Tokyo'"]])
def test_k79_a_shared_pass_leads_no_write_into_anothers_block(db, proxy, begin):
    first, second = Bare(proxy, "ada", "x"), Bare(proxy)
    second.options = first.options
    for sql in begin:
        first.run(sql)
    with pytest.raises(ArrowException, match="25P02"):
        second.run("INSERT INTO t VALUES (2)")
    second.run("ROLLBACK")
    second.run("INSERT INTO t VALUES (3)")
    first.run("INSERT INTO t VALUES (4)")
    first.run("COMMIT")
    assert keys(db) == [1, 3, 4]


@pytest.fixture
def sharing(proxy):
    """Connects ADBC, each time with the same pass."""
    [(_, token)] = Bare(proxy, "ada", "x").options.headers
    options = {"adbc.flight.sql.authorization_header": token.decode()}
    return partial(adbc.connect, f"grpc://{proxy.address}", db_kwargs=options)


def test_k79_nor_into_one_that_a_prepared_statement_has_begun(db, sharing):
    with sharing(autocommit=True) as first:
        zone_after(first, "BEGIN")
        with pytest.raises(adbc.Error, match="25P02"), sharing(autocommit=True) as second:
            zone_after(second, "INSERT INTO t VALUES (2)")
        zone_after(first, "INSERT INTO t VALUES (3)", "COMMIT")
    assert keys(db) == [1, 3]


def test_k79_nor_into_one_that_a_driver_keeps_open(db, sharing):
    with sharing(autocommit=False) as first:
        zone_after(first, "INSERT INTO t VALUES (2)")
        first.commit()
        with sharing(autocommit=True) as second:
            zone_after(second, "INSERT INTO t VALUES (3)")
    assert keys(db) == [1, 2, 3]


def test_k79_a_shared_pass_splits_no_transaction(db, proxy):
    first, second = Bare(proxy, "ada", "x"), Bare(proxy)
    second.options = first.options
    second.run("SELECT 1")
    first.run("BEGIN; INSERT INTO t VALUES (2)")
    second.run("SET timezone = 'Asia/Tokyo'")
    proxy.cut()
    with contextlib.suppress(ArrowException):
        first.run("INSERT INTO t VALUES (3)")
        first.run("COMMIT")
    assert keys(db) in ([1], [1, 2, 3]), "half of the transaction has committed"


def beside(first: Bare, address: str) -> wire.SqlClient:
    second = wire.SqlClient(address)
    second.options = first.options
    return second


@pytest.mark.parametrize("leaves", [False, True])
def test_k79_a_loss_is_not_forgotten_once_another_has_been_told_of_it(db, proxy, leaves):
    first = Bare(proxy, "ada", "x")
    first.run("BEGIN; INSERT INTO t VALUES (2)")
    proxy.cut()
    second = beside(first, proxy.address)
    with pytest.raises(ArrowException, match="25P02"):
        second.run("ROLLBACK")
    for sql in "BEGIN", "INSERT INTO t VALUES (5)", "COMMIT":
        second.run(sql)
    if leaves:
        second.client.close()
    for sql in "INSERT INTO t VALUES (3)", "COMMIT":
        with pytest.raises(ArrowException, match="25P02"):
            first.run(sql)
    assert keys(db) == [1, 5]


def test_k79_a_block_that_follows_anothers_in_one_call_is_recorded(db, proxy):
    first = Bare(proxy, "ada", "x")
    first.run("BEGIN; INSERT INTO t VALUES (2)")
    second = beside(first, proxy.address)
    with pytest.raises(ArrowException, match="25P02"):
        second.run("SELECT 1")
    second.run("ROLLBACK; BEGIN; INSERT INTO t VALUES (3)")
    first.run("COMMIT")
    proxy.cut()
    with pytest.raises(ArrowException, match="25P02"):
        second.run("INSERT INTO t VALUES (4); COMMIT")
    assert keys(db) == [1, 2]


def test_k79_a_setting_does_not_pass_between_connections(proxy):
    first = Bare(proxy, "ada", "x")
    first.run("SELECT 1")
    beside(first, proxy.address).run("SET timezone = 'Asia/Tokyo'")
    proxy.cut()
    with pytest.raises(ArrowException, match="55000"):
        first.run("SHOW timezone")
    assert first.run("SHOW timezone") == ["UTC"]


def test_k79_drivers_that_began_with_one_pass_each_keep_their_own(db, proxy, sharing):
    with sharing(autocommit=False) as first, sharing(autocommit=True) as second:
        with first.cursor() as one, second.cursor() as two:
            one.executemany("INSERT INTO t VALUES (?)", [[2]])
            two.executescript("SET timezone = 'Asia/Tokyo'")
            proxy.cut()
            assert zone_after(second) == "Asia/Tokyo"
            with pytest.raises(adbc.Error, match="25P02"):
                one.execute("INSERT INTO t VALUES (3)")
        first.rollback()
        assert zone_after(first) == "UTC"
    assert keys(db) == [1]


def test_k79_a_transaction_that_two_connections_took_writes_for_does_not_commit(db, proxy):
    passes = []

    class Listener(flight.ClientMiddleware):
        def received_headers(self, headers):
            passes.extend(headers.get("authorization", []))

    class Listeners(flight.ClientMiddlewareFactory):
        def start_call(self, _):
            return Listener()

    first, second = Bare(proxy), Bare(proxy)
    first.client = flight.connect(f"grpc://{proxy.address}", middleware=[Listeners()])
    transaction = first.begin()
    second.options = flight.FlightCallOptions(headers=[(b"authorization", passes[-1].encode())])
    second.run("INSERT INTO t VALUES (2)", transaction)
    first.run("INSERT INTO t VALUES (3)", transaction)
    with pytest.raises(ArrowException, match="another connection"):
        first.end(transaction, commit=True)
    assert keys(db) == [1]


def with_a_block_of_adbc(proxy: Proxy, stack: contextlib.ExitStack):
    connection = stack.enter_context(adbc.connect(f"grpc://{proxy.address}"))
    cursor = stack.enter_context(connection.cursor())
    return lambda a: cursor.executemany("INSERT INTO t VALUES (?)", [[a]]), connection.commit


def with_a_block_of_sql(proxy: Proxy, _):
    client = Bare(proxy, "ada", "x")

    def insert(a: int) -> None:
        client.run(f"{'BEGIN;' * (a == 1)} INSERT INTO t VALUES ({a})")

    return insert, partial(client.run, "COMMIT")


@pytest.mark.parametrize("connect", [with_a_block_of_adbc, with_a_block_of_sql])
@pytest.mark.parametrize("fault", ["failover", "restore"])
def test_rec1_a_record_that_the_catalog_lost_splits_no_transaction(tmp_path, connect, fault):
    catalog, backup = "postgres" if fault == "failover" else "sqlite", tmp_path / "backup.db"
    with (
        Cluster(tmp_path / "c", workers=2, catalog=catalog) as cluster,
        contextlib.ExitStack() as stack,
    ):

        def tool(*words):
            subprocess.run([paths.PROGRAM, *words, "--catalog", cluster.catalog], check=True)

        assert rows_or_none(cluster, "CREATE TABLE t (a int)") == []
        proxy = Proxy(cluster.addresses["flight"])
        insert, commit = connect(proxy, stack)
        cluster.postgres.lag() if fault == "failover" else tool("backup", "--to", backup)
        insert(1)
        if fault == "failover":
            cluster.postgres.fail_over()
        else:
            cluster.coordinator.kill()
            cluster.set_catalog_aside("lost")
            tool("restore", "--from", backup, *disks.adopting(cluster))
            cluster.restart(cluster.coordinator)
        assert recovered(cluster, "SELECT count(*) FROM t") == [(0,)]
        proxy.cut()
        for step in partial(insert, 2), commit:
            with pytest.raises((adbc.Error, ArrowException), match=r"25P02|55000"):
                step()
        assert rows_or_none(cluster, "SELECT * FROM t") == []


@pytest.mark.parametrize("is_told", [False, True])
def test_rec1_a_driver_goes_on_after_rolling_a_lost_transaction_back(db, proxy, is_told):
    with adbc.connect(f"grpc://{proxy.address}") as connection:
        zone_after(connection, "INSERT INTO t VALUES (2)")
        proxy.cut()
        if is_told:
            with pytest.raises(adbc.Error, match="25P02"):
                zone_after(connection)
        connection.rollback()
        zone_after(connection, "INSERT INTO t VALUES (3)")
        connection.commit()
    assert keys(db) == [1, 3]


def test_rec1_a_restart_of_the_database_costs_a_client_one_error_at_most(tmp_path):
    with Cluster(tmp_path, workers=2, catalog="postgres") as cluster:
        proxy = Proxy(cluster.addresses["flight"])
        bare = Bare(proxy, "ada", "x")
        with adbc.connect(f"grpc://{proxy.address}") as driver:
            cluster.postgres.crash()
            cluster.postgres.start()
            recovered(cluster, "SELECT 1")
            zone_after(driver)
            proxy.cut()
            assert zone_after(driver) == "UTC"
        with pytest.raises(ArrowException, match="55000"):
            bare.run("SELECT 1")
        proxy.cut()
        assert bare.run("SELECT 1") == [1]


def test_k80_a_setting_outlives_a_reconnection_beside_the_long_header_that_it_replaced(proxy):
    options = {HEADER.replace("timezone", "application_name"): "x" * 1800}
    with (
        adbc.connect(f"grpc://{proxy.address}", db_kwargs=options, autocommit=True) as connection,
        connection.cursor() as cursor,
    ):
        cursor.execute("SET application_name = 'short'")
        cursor.fetchall()
        proxy.cut()
        assert zone_after(connection) == "UTC"
        cursor.execute("SHOW application_name")
        assert cursor.fetchall() == [("short",)]


def test_k80_a_long_header_outlives_a_reconnection(proxy):
    options = {HEADER.replace("timezone", "application_name"): "x" * 1100}
    with adbc.connect(f"grpc://{proxy.address}", db_kwargs=options, autocommit=True) as connection:
        zone_after(connection)
        proxy.cut()
        assert zone_after(connection) == "UTC"


def zone_after(connection, *statements: str) -> str:
    with connection.cursor() as cursor:
        for sql in [*statements, "SHOW timezone"]:
            cursor.execute(sql)
        return cursor.fetchall()[0][0]


@pytest.mark.parametrize("reset", ["RESET timezone", "RESET ALL"])
@pytest.mark.parametrize("first", [None, "Europe/Oslo"])
@pytest.mark.parametrize("cuts", [0, 2])
def test_k80_reset_goes_back_to_the_first_sessions_value(proxy, reset, first, cuts):
    options = {HEADER: first} if first else {}
    with adbc.connect(f"grpc://{proxy.address}", db_kwargs=options, autocommit=True) as connection:
        connection.adbc_connection.set_options(**{HEADER: "Asia/Tokyo"})
        zone_after(connection, "SET timezone = 'America/Lima'")
        for _ in range(cuts):
            proxy.cut()
            assert zone_after(connection) == "America/Lima"
        assert zone_after(connection, reset) == (first or "UTC")
        for _ in range(cuts):
            proxy.cut()
            assert zone_after(connection) == (first or "UTC")


def test_k80_a_users_new_default_does_not_reach_a_session_that_reconnects(own_cluster):
    with own_cluster.connect() as db:
        db.execute("CREATE USER ada SUPERUSER PASSWORD 'a'")
    proxy, login = Proxy(own_cluster.addresses["flight"]), {"username": "ada", "password": "a"}
    with adbc.connect(f"grpc://{proxy.address}", db_kwargs=login, autocommit=True) as connection:
        assert zone_after(connection, "ALTER USER ada SET timezone = 'Asia/Tokyo'") == "UTC"
        proxy.cut()
        assert zone_after(connection) == "UTC"
    with adbc.connect(f"grpc://{proxy.address}", db_kwargs=login, autocommit=True) as connection:
        assert zone_after(connection) == "Asia/Tokyo"


def test_cli24_a_lost_transaction_can_be_run_again_after_a_rollback_in_sql(db, proxy):
    with adbc.connect(f"grpc://{proxy.address}") as connection, connection.cursor() as cursor:
        cursor.execute("INSERT INTO t VALUES (2)")
        proxy.cut()
        with pytest.raises(adbc.Error, match="Send ROLLBACK"):
            cursor.execute("INSERT INTO t VALUES (3)")
        cursor.execute("ROLLBACK")
        cursor.execute("INSERT INTO t VALUES (2), (3)")
        connection.commit()
    assert keys(db) == [1, 2, 3]


@pytest.mark.parametrize("login", [(), ("ada", "x")], ids=["no pass", "the login's pass"])
@pytest.mark.parametrize("commit", [False, True])
def test_cli26_what_may_have_committed_is_not_called_rolled_back(db, proxy, login, commit):
    client = Bare(proxy, *login)
    client.run("INSERT INTO t VALUES (2)", transaction := client.begin())
    client.end(transaction, commit=True)
    proxy.cut()
    with pytest.raises(ArrowException, match="08007"):
        client.end(transaction, commit)
    assert keys(db) == [1, 2]


def test_cli26_nor_does_a_commit_overtake_a_rollback_on_another_connection(db, proxy):
    first, second = Bare(proxy, "ada", "x"), Bare(proxy)
    second.options = first.options
    first.run("INSERT INTO t VALUES (2)", transaction := first.begin())
    second.end(transaction, commit=False)
    with pytest.raises(ArrowException, match="25P02"):
        first.end(transaction, commit=True)
    assert keys(db) == [1]


class MissingPasses(Bare, flight.ClientMiddlewareFactory):
    """Calls itself ADBC, which misses the pass of a streamed reply now and then."""

    def __init__(self, proxy: Proxy):
        super().__init__(proxy)
        self.passes, agent = [], [("grpc.primary_user_agent", "ADBC Flight SQL Driver")]
        address = f"grpc://{proxy.address}"
        self.client = flight.connect(address, middleware=[self], generic_options=agent)

    def start_call(self, _):
        class Listener(flight.ClientMiddleware):
            def received_headers(_, headers):
                self.passes.extend(headers.get("authorization", []))

        return Listener()

    def take_pass(self) -> None:
        header = b"authorization", self.passes[-1].encode()
        self.options = flight.FlightCallOptions(headers=[header])


@pytest.mark.parametrize("begins", [True, False], ids=["commit", "change to autocommit"])
def test_cli29_a_driver_that_missed_a_beginnings_pass_commits_nothing_unasked(db, proxy, begins):
    driver = MissingPasses(proxy)
    first = driver.begin()
    driver.take_pass()
    insert = driver.prepare("INSERT INTO t VALUES (2)", first)
    driver.end(first, commit=True)
    driver.take_pass()
    second = begins and driver.begin()
    for _ in range(2):
        proxy.cut()
        with pytest.raises(ArrowException, match="25P02"):
            driver.execute(insert)
    if begins:
        driver.end(second, commit=False)
        third = driver.begin()
        driver.execute(insert)
        driver.end(third, commit=True)
    else:
        driver.execute(driver.prepare("INSERT INTO t VALUES (2)"))
    assert keys(db) == [1, 2]


def test_cli29_what_it_prepared_after_a_missed_pass_outlasts_a_reconnection(db, proxy):
    driver = MissingPasses(proxy)
    transaction = driver.begin()
    insert = driver.prepare("INSERT INTO t VALUES (2)", transaction)
    driver.take_pass()
    proxy.cut()
    driver.execute(insert)
    assert keys(db) == [1]
    driver.end(transaction, commit=True)
    assert keys(db) == [1, 2]


def test_cli31_a_driver_that_missed_the_pass_of_its_first_answer_may_write(db, proxy):
    driver = MissingPasses(proxy)
    asks_for_transactions = wire.command("CommandGetSqlInfo", wire.field(1, bytes([8])))
    info = driver.client.get_flight_info(flight.FlightDescriptor.for_command(asks_for_transactions))
    driver.take_pass()
    driver.client.do_get(info.endpoints[0].ticket, driver.options).read_all()
    proxy.cut()
    driver.run("INSERT INTO t VALUES (2)")
    assert keys(db) == [1, 2]


def use_gos_handle_after_a_cut(db, proxy, sql: str, *login: str) -> None:
    client = wire.SqlClient(proxy.address, *login, agent="grpc-go/1.75.0")
    handle, transaction = client.prepare(sql), client.begin()
    client.run("INSERT INTO t VALUES (2)", transaction)
    proxy.cut()
    with pytest.raises(ArrowException, match="25P02"):
        client.execute(handle)
    client.end(transaction, commit=False)
    assert keys(db) == [1]
    proxy.cut()
    client.execute(handle)


@pytest.mark.parametrize("sql", ["SELECT count(*) FROM t", "INSERT INTO t VALUES (3)"])
def test_cli32_gos_earlier_statement_does_not_run_outside_its_lost_transaction(db, proxy, sql):
    use_gos_handle_after_a_cut(db, proxy, sql, "ada", "x")


def test_cli32_nor_does_it_without_a_login(db, proxy):
    use_gos_handle_after_a_cut(db, proxy, "INSERT INTO t VALUES (3)")


def test_cli33_nor_is_a_commit_in_sql_called_rolled_back(db, proxy):
    client = Bare(proxy)
    client.run("INSERT INTO t VALUES (2); COMMIT", transaction := client.begin())
    proxy.cut()
    with pytest.raises(ArrowException, match="08007"):
        client.end(transaction, commit=False)


@known_issue(
    "after a change to autocommit and a cut, a prepared write is refused", fails_with="25P02"
)
def test_cli34_a_driver_that_changed_to_autocommit_may_write_after_a_reconnection(db, proxy):
    driver = MissingPasses(proxy)
    transaction = driver.begin()
    driver.take_pass()
    insert = driver.prepare("INSERT INTO t VALUES (2)", transaction)
    driver.end(transaction, commit=True)
    driver.take_pass()
    proxy.cut()
    driver.execute(insert)


def test_rec29_a_driver_gets_its_answer_or_40001_at_a_failover(tmp_path):
    with Cluster(tmp_path, workers=3, slots=1, coordinators=2, catalog="postgres") as cluster:
        client = flight.connect(f"grpc://{cluster.addresses['flight']}")
        sql = "SELECT x, md5(x::text) FROM generate_series(1, 2000000) x"
        reader = client.do_get(client.get_flight_info(wire.query(sql)).endpoints[0].ticket)
        first = len(reader.read_chunk().data)
        cluster.postgres.fail_over()
        try:
            assert first + len(reader.read_all()) == 2_000_000
        except (ArrowException, OSError) as error:
            if "40001" not in str(error):
                raise
