"""The PostgreSQL protocol as clients use it: types, parameters, portals, cursors, transactions."""

import json
import socket
import struct
import urllib.request
from datetime import date, datetime, time, timedelta, timezone
from decimal import Decimal

import psycopg
import pytest
from psycopg import errors
from psycopg.pq import TransactionStatus

VALUES = {
    "true": ("bool", True),
    "CAST(-7 AS tinyint)": ("int2", -7),
    "CAST(7 AS integer)": ("int4", 7),
    "9007199254740993": ("int8", 9007199254740993),
    "arrow_cast(4294967295, 'UInt32')": ("int8", 2**32 - 1),
    "arrow_cast('18446744073709551615', 'UInt64')": ("numeric", Decimal(2**64 - 1)),
    "CAST(1.5 AS real)": ("float4", 1.5),
    "CAST('1e100' AS double)": ("float8", 1e100),
    "CAST('-Infinity' AS double)": ("float8", float("-inf")),
    "CAST('-0.050' AS decimal(9, 3))": ("numeric", Decimal("-0.050")),
    f"CAST('{'9' * 60}.5' AS decimal(70, 1))": ("numeric", Decimal(f"{'9' * 60}.5")),
    "'São Paulo'": ("text", "São Paulo"),
    "arrow_cast('x', 'Dictionary(Int32, Utf8)')": ("text", "x"),
    "X'00ff'::bytea": ("bytea", b"\x00\xff"),
    "DATE '1969-12-31'": ("date", date(1969, 12, 31)),
    "TIME '01:02:03.5'": ("time", time(1, 2, 3, 500_000)),
    "TIMESTAMP '2024-02-29 12:30:45.123456'": (
        "timestamp",
        datetime(2024, 2, 29, 12, 30, 45, 123_456),
    ),
    "TIMESTAMPTZ '2024-02-29 12:00:00+02'": (
        "timestamptz",
        datetime(2024, 2, 29, 10, tzinfo=timezone.utc),
    ),
    "INTERVAL '-1 day 2 hours'": ("interval", timedelta(days=-1, hours=2)),
    "ARRAY[1, NULL]": ("int4[]", [1, None]),
    "ARRAY['a b', 'NULL', '', '\"']": ("text[]", ["a b", "NULL", "", '"']),
    "NULL": ("text", None),
}

PARAMETERS = [
    None,
    True,
    -3,
    2**62,
    10**30,
    0.1,
    float("inf"),
    Decimal("-12345.6700"),
    "it's; a \\ $1",
    b"\x00'\xff",
    date(1999, 12, 31),
    time(23, 59, 59, 1),
    datetime(1969, 1, 2, 3, 4, 5, 6),
    datetime(9999, 1, 2, tzinfo=timezone(timedelta(hours=-5))),
    timedelta(days=-2, seconds=5, microseconds=7),
    [1, None, 3],
]


class Wire:
    """A client that sends single messages, for what psycopg never does."""

    def __init__(self, connection: psycopg.Connection):
        self.socket = socket.socket(fileno=socket.dup(connection.fileno()))
        self.socket.settimeout(30)
        self.reader = self.socket.makefile("rb")
        self.unsent = b""

    def send(self, kind: bytes, body: bytes = b"") -> None:
        self.unsent += kind + struct.pack("!i", len(body) + 4) + body

    def bind(self, sql: str) -> None:
        self.send(b"P", b"\0" + sql.encode() + b"\0\0\0")
        self.send(b"B", bytes(8))

    def execute(self, most_rows: int) -> None:
        self.send(b"E", b"\0" + struct.pack("!i", most_rows))

    def sync(self) -> str:
        """Sends all messages at once, and returns the kinds of those that come back."""
        self.send(b"S")
        self.socket.sendall(self.unsent)
        self.unsent = b""
        kinds = ""
        while not kinds.endswith("Z") and (header := self.reader.read(5)):
            self.reader.read(struct.unpack("!i", header[1:])[0] - 4)
            kinds += chr(header[0])
        return kinds


@pytest.mark.parametrize("binary", [False, True])
@pytest.mark.parametrize("sql", VALUES)
def test_a_value_arrives_with_its_type(connection, sql, binary):
    cursor = connection.execute(f"SELECT {sql}", binary=binary)
    type_name, value = VALUES[sql]
    known = connection.adapters.types[type_name]
    assert cursor.description[0].type_code == (known.array_oid if "[" in type_name else known.oid)
    assert cursor.fetchall() == [(value,)]


@pytest.mark.parametrize("binary", [False, True])
def test_stored_values_equal_duckdbs(small, connection, binary):
    sql = "SELECT * FROM types"
    small.expect(sql).check(connection.execute(sql, binary=binary).fetchall())


def test_column_names_may_repeat(connection):
    cursor = connection.execute("SELECT a.id, b.id, a.id FROM a JOIN b ON a.id = b.id + 8")
    assert [column.name for column in cursor.description] == ["id"] * 3
    assert sorted(cursor) == [(9, 1, 9), (10, 2, 10)]


@pytest.mark.parametrize("placeholder", ["%t", "%b"])
@pytest.mark.parametrize("value", PARAMETERS, ids=repr)
def test_a_parameter_comes_back_as_it_went(connection, value, placeholder):
    assert connection.execute(f"SELECT {placeholder}", [value]).fetchall() == [(value,)]


@pytest.mark.parametrize(
    ("sql", "parameters", "ids"),
    [
        ("SELECT id FROM a WHERE k = %s AND s = %s ORDER BY id", [1, "ant"], [1, 2]),
        ("SELECT id FROM a WHERE id + %s = 3", ["1"], [2]),
        ("SELECT id FROM a ORDER BY id LIMIT %s OFFSET %s", ["2", 1], [2, 3]),
        ("SELECT id FROM a WHERE id = ANY(%s) ORDER BY id", [[2, 4]], [2, 4]),
        ("SELECT id FROM a WHERE s = ANY(%s) ORDER BY id", [["bee", "Dog"]], [3, 7]),
        ("SELECT id FROM a WHERE id = ANY(%s) ORDER BY id", ["{2,4}"], [2, 4]),
        ("SELECT id FROM a WHERE upper(s) LIKE upper(%s)", ["b%"], [3]),
        ("SELECT id FROM a WHERE k IN (SELECT k FROM b WHERE v = %s)", [15], [6]),
        ("SELECT id FROM types WHERE day < %s AND price = %s", ["1970-01-01", "-0.01"], [2]),
        ("SELECT id FROM types WHERE price = %s", ["19.994"], []),
    ],
)
def test_parameters_stand_where_literals_do(connection, sql, parameters, ids):
    assert [id for (id,) in connection.execute(sql, parameters)] == ids


def test_a_prepared_statement_runs_with_new_values(connection):
    for id in range(1, 9):
        found = connection.execute("SELECT id FROM a WHERE id = %s", [id], prepare=True)
        assert found.fetchall() == [(id,)]
    connection.execute("DEALLOCATE ALL")
    assert connection.pgconn.exec_prepared(b"_pg3_0", [b"1"]).error_field(ord("C")) == b"26000"


def test_a_statement_is_described_before_it_has_values(connection):
    sql = b"SELECT id, $3::date FROM (VALUES (1, 'x')) t (id, s) WHERE id = $1 AND s = $2"
    connection.pgconn.prepare(b"s", sql)
    described = connection.pgconn.describe_prepared(b"s")
    name = lambda oid: connection.adapters.types[oid].name  # noqa: E731
    assert [name(described.param_type(n)) for n in range(3)] == ["int8", "text", "date"]
    assert [name(described.ftype(n)) for n in range(2)] == ["int4", "date"]
    rows = connection.pgconn.exec_prepared(b"s", [b"1", b"x", b"2024-01-02"])
    assert rows.get_value(0, 1) == b"2024-01-02"


def test_a_portal_is_suspended_and_goes_on(connection):
    wire = Wire(connection)
    wire.bind("VALUES (1), (2), (3), (4), (5)")
    for _ in range(3):
        wire.execute(2)
    assert wire.sync() == "12" + "DDs" + "DDs" + "DC" + "Z"


def test_an_error_skips_to_the_next_sync(connection):
    wire = Wire(connection)
    for sql in ["SELECT 1", "SELECT nonsense", "SELECT 2"]:
        wire.bind(sql)
        wire.execute(0)
    assert wire.sync() == "12DC" + "12E" + "Z"
    assert connection.execute("SELECT 3").fetchall() == [(3,)]


def test_a_malformed_message_ends_only_its_connection(small, connection):
    wire = Wire(connection)
    wire.send(b"B", b"\0\0\x7f")
    assert wire.sync() == "E"
    small.check("SELECT count(*) FROM a")


def test_several_statements_run_in_order_until_one_fails(connection):
    cursor = connection.execute("SELECT ';'; ; SELECT 2 -- ;")
    assert [cursor.fetchall(), cursor.nextset(), cursor.fetchall()] == [[(";",)], True, [(2,)]]
    with pytest.raises(errors.DivisionByZero):
        connection.execute(
            "SET application_name = a; COMMIT; "
            "SET application_name = b; SELECT 1 / 0; SET application_name = c; COMMIT"
        )
    assert connection.info.parameter_status("application_name") == "a"


def test_an_error_fails_a_transaction_until_it_is_rolled_back(connection):
    connection.autocommit = False
    with pytest.raises(errors.UndefinedColumn):
        connection.execute("SELECT nonsense")
    assert connection.info.transaction_status == TransactionStatus.INERROR
    with pytest.raises(errors.InFailedSqlTransaction):
        connection.execute("SELECT 1")
    connection.rollback()
    connection.execute("SELECT 1")
    with pytest.raises(errors.UndefinedColumn), connection.transaction():
        connection.execute("SELECT nonsense")
    assert connection.info.transaction_status == TransactionStatus.INTRANS
    with connection.transaction():
        assert connection.execute("SELECT 1").fetchall() == [(1,)]
    connection.commit()
    assert connection.info.transaction_status == TransactionStatus.IDLE


def test_a_cursor_gives_each_row_once(connection):
    with connection.transaction(), connection.cursor("ids") as cursor:
        cursor.execute("SELECT id FROM a WHERE id > %s ORDER BY id", [1])
        assert cursor.fetchone() == (2,)
        assert connection.execute("SELECT count(*) FROM b").fetchall() == [(9,)]
        cursor.scroll(3)
        assert cursor.fetchmany(2) == [(6,), (7,)]
        assert cursor.fetchall() == [(8,), (9,), (10,)]


def test_only_a_cursor_with_hold_outlives_its_transaction(connection):
    with connection.transaction():
        connection.execute("DECLARE brief CURSOR FOR VALUES (1)")
        connection.execute("DECLARE held CURSOR WITH HOLD FOR VALUES (2)")
    assert connection.execute("FETCH ALL held").fetchall() == [(2,)]
    with pytest.raises(errors.InvalidCursorName):
        connection.execute("FETCH brief")


@pytest.mark.parametrize("explain", ["EXPLAIN", "EXPLAIN ANALYZE"])
def test_a_plan_is_one_column_of_lines(connection, explain):
    cursor = connection.execute(f"{explain} SELECT count(*) FROM a JOIN b USING (k)")
    lines = [line for (line,) in cursor]
    assert cursor.description[0].name == "QUERY PLAN"
    assert len(lines) > 1 and not any("\n" in line for line in lines)


def test_a_cursor_that_cannot_be_declared_raises_the_reason(connection):
    with (
        pytest.raises(errors.UndefinedColumn),
        connection.transaction(),
        connection.cursor("c") as c,
    ):
        c.execute("SELECT nonsense FROM a")


def test_health_and_metrics(small):
    def get(path: str) -> str:
        with urllib.request.urlopen(f"http://{small.cluster.addresses['http']}{path}") as page:
            return page.read().decode()

    small.check("SELECT count(*) FROM a")
    assert json.loads(get("/health"))["active_workers"] == 4
    assert 'pivotwell_queries_total{state="finished"}' in get("/metrics")
