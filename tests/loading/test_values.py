"""A loaded value is the one that a parameter of the same type gives."""

import datetime
import struct
import uuid
from decimal import Decimal

import psycopg
import pyarrow as pa
import pytest
from adbc_driver_flightsql import dbapi

from .test_copy_from_stdin import send

NOON = datetime.datetime(2026, 1, 5, 12, tzinfo=datetime.UTC)
IN_NEW_YORK = pa.timestamp("us", "America/New_York")
INT4, FLOAT4, VARCHAR, INT4_ARRAY = 23, 700, 1043, 1007


@pytest.mark.parametrize(
    "sent, column, stored",
    [
        (pa.array([NOON], IN_NEW_YORK), "timestamp", "2026-01-05 21:00:00"),
        (pa.array([[NOON]], pa.list_(IN_NEW_YORK)), "timestamp[]", '{"2026-01-05 21:00:00"}'),
        (pa.array([NOON.replace(hour=3)], IN_NEW_YORK), "date", "2026-01-05"),
        (pa.array([NOON], pa.timestamp("ns", "-05:00")), "time", "21:00:00"),
        (pa.array([NOON], IN_NEW_YORK).dictionary_encode(), "text", "2026-01-05 21:00:00+09"),
        (pa.array([0.1], pa.float32()), "float8", "0.10000000149011612"),
        (pa.array([Decimal("1.5")]), "int", "2"),
        (pa.array([1999], pa.timestamp("ns")), "timestamp", "1970-01-01 00:00:00.000001"),
        (pa.array([1999], pa.duration("ns")), "interval", "00:00:00.000001"),
        (pa.array([True]), "varchar(4)", "true"),
    ],
)
def test_cli48_an_ingested_value_is_converted_from_its_own_type(ours, flight, sent, column, stored):
    ours.execute(f"CREATE TABLE t (v {column})")
    flight.executescript("SET timezone = 'Asia/Tokyo'")
    flight.executemany("INSERT INTO t VALUES (?)", pa.table({"v": sent}))
    flight.adbc_ingest("t", pa.table({"v": sent}), mode="append")
    assert ours.execute("SELECT v::text FROM t").fetchall() == [(stored,)] * 2


def test_cli50_a_uuid_fills_a_char_column(ours):
    value = uuid.uuid4()
    ours.execute("CREATE TABLE t (v char(37))")
    ours.execute("INSERT INTO t VALUES (%s)", [value])
    assert ours.execute("SELECT v FROM t").fetchall() == [(f"{value} ",)]


def test_cli50_nanoseconds_in_a_list_are_refused_either_way(ours, flight):
    ours.execute("CREATE TABLE t (v time[])")
    sent = pa.table({"v": pa.array([[1999]], pa.list_(pa.duration("ns")))})
    with pytest.raises(dbapi.Error, match="finer than microseconds"):
        flight.executemany("INSERT INTO t VALUES (?)", sent)
    with pytest.raises(dbapi.Error, match="finer than microseconds"):
        flight.adbc_ingest("t", sent, mode="append")


def array_of(element_type: int, element: bytes) -> bytes:
    return struct.pack("!6i", 1, 0, element_type, 1, 1, len(element)) + element


def copy_binary(connection, field: bytes) -> None:
    row = struct.pack("!hi", 1, len(field)) + field
    header = b"PGCOPY\n\xff\r\n\0" + bytes(8)
    send(connection, "COPY t FROM STDIN (FORMAT binary)", header + row + b"\xff\xff")


def test_cli49_a_binary_array_of_other_elements_is_refused(ours, referee):
    reals, ints = array_of(FLOAT4, struct.pack("!f", 1.5)), array_of(INT4, struct.pack("!i", 7))
    for connection in ours, referee:
        connection.execute("CREATE TABLE t (v int[])")
        with pytest.raises(psycopg.errors.DatatypeMismatch):
            copy_binary(connection, reals)
        copy_binary(connection, ints)
        insert = b"INSERT INTO t VALUES ($1)"
        for field, state in [(reals, b"42804"), (ints, None)]:
            result = connection.pgconn.exec_params(insert, [field], [INT4_ARRAY], [1])
            assert result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) == state
        assert connection.execute("SELECT v FROM t").fetchall() == [([7],)] * 2


def test_cli49_a_binary_array_of_another_type_of_text_is_loaded(ours):
    ours.execute("CREATE TABLE t (v text[])")
    copy_binary(ours, array_of(VARCHAR, b"a"))
    assert ours.execute("SELECT v FROM t").fetchall() == [(["a"],)]


@pytest.mark.parametrize("word", ["яюг", "юяг", "п»їг"])
@pytest.mark.parametrize("count", [2, 500_000], ids=["at the start", "in each part"])
def test_lak34_letters_that_look_like_a_byte_order_mark_are_letters(ours, folder, word, count):
    data = f"{word}\n".encode("cp1251") * count
    (path := folder / "marks.csv").write_bytes(data)
    ours.execute("CREATE TABLE t (s text)")
    send(ours, "COPY t FROM STDIN (ENCODING 'WIN1251')", data)
    ours.execute(f"COPY t FROM '{path}' (ENCODING 'WIN1251')")
    assert ours.execute("SELECT s, count(*) FROM t GROUP BY s").fetchall() == [(word, 2 * count)]


@pytest.mark.parametrize("mark, codec", [("", "utf-16-le"), ("\ufeff", "utf-16-be")])
def test_lak34_only_a_mark_of_utf_16_tells_its_byte_order(ours, folder, mark, codec):
    """Without a mark, its first three bytes are the mark of UTF-8."""
    (path := folder / "unicode.csv").write_bytes(f"{mark}\ubbef¿\n".encode(codec))
    ours.execute(f"CREATE TABLE t (s text); COPY t FROM '{path}' (ENCODING 'UTF16')")
    assert ours.execute("SELECT s FROM t").fetchall() == [("\ubbef¿",)]
