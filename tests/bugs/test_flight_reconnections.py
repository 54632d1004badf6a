"""What a Flight SQL client keeps, or is refused, since its library may reconnect unasked."""

import contextlib
from functools import partial

import adbc_driver_flightsql.dbapi as adbc
import pytest
from pyarrow import ArrowException, flight

from harness import flight as wire
from harness.cluster import Cluster
from harness.proxy import Proxy
from tests.bugs import known_issue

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


class Bare:
    """`pyarrow.flight`, which takes no pass from a reply. It repeats that of its login, if any."""

    def __init__(self, proxy: Proxy, *login: str):
        self.client = flight.connect(f"grpc://{proxy.address}")
        headers = [self.client.authenticate_basic_token(*login)] if login else []
        self.options = flight.FlightCallOptions(headers=headers)

    def run(self, sql: str) -> list:
        """The first column of its answer."""
        endpoints = self.client.get_flight_info(wire.query(sql), self.options).endpoints
        tables = [self.client.do_get(it.ticket, self.options).read_all() for it in endpoints]
        return [value for table in tables for value in table[0].to_pylist()]

    def set_option(self, name: str, value: str) -> None:
        entry = wire.field(1, name.encode()) + wire.field(2, wire.field(1, value.encode()))
        list(self.client.do_action(("SetSessionOptions", wire.field(1, entry)), self.options))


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


@known_issue(
    "connections that share a pass overwrite each other's record of their session",
    fails_with="half of the transaction has committed",
)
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


@known_issue("a header counts twice towards what a pass can carry", fails_with="55000")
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
