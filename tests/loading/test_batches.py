"""A driver's batch of inserts is one write, and otherwise behaves as in PostgreSQL."""

import asyncio
import datetime
from decimal import Decimal

import asyncpg
import pandas
import psycopg
import pyarrow
import pytest
import sqlalchemy
from adbc_driver_flightsql import dbapi

from .conftest import writes


def test_values_of_changing_types_are_one_write(ours, referee):
    rows = [
        (it**5, [None, "a ", "é"][it % 3], [Decimal("1.005"), 2, 0.25, None][it % 4], "2026-01-02")
        for it in range(300)
    ]
    for connection in (ours, referee):
        connection.execute(
            "CREATE TABLE t (a bigint, c char(3), n numeric(6, 2), d date, e int DEFAULT 7)"
        )
        cursor = connection.cursor()
        cursor.executemany("INSERT INTO t VALUES (%s, %s, %s, %s::date + 1, DEFAULT)", rows)
        assert cursor.rowcount == len(rows)
    assert writes(ours, "INSERT") == 1
    asked = "SELECT * FROM t ORDER BY a"
    assert ours.execute(asked).fetchall() == referee.execute(asked).fetchall()


def replies(connection, steps: list[tuple[str, list]]) -> list:
    """Sends the statements in one pipeline."""
    link = connection.pgconn
    link.enter_pipeline_mode()
    for sql, values in steps:
        link.send_query_params(sql.encode(), values)
    link.pipeline_sync()
    found = []
    while (
        result := link.get_result()
    ) is None or result.status != psycopg.pq.ExecStatus.PIPELINE_SYNC:
        if result is not None:
            value = result.get_value(0, 0) if result.ntuples else None
            found.append(
                (result.status, result.command_status, result.error_field(ord("C")), value)
            )
    link.exit_pipeline_mode()
    return [*found, connection.execute("SELECT * FROM t ORDER BY 1").fetchall()]


@pytest.mark.parametrize(
    "odd",
    [
        ("INSERT INTO t VALUES ($1)", [b"3"]),
        ("INSERT INTO t VALUES ($1)", [b"x"]),
        ("INSERT INTO t VALUES ($1)", [b"\xff"]),
        ("INSERT INTO t VALUES ($1)", [None]),
        ("INSERT INTO t VALUES ($1)", []),
        ("INSERT INTO t VALUES ($1 + (SELECT count(*) FROM t))", [b"100"]),
        ("SELECT count(*) FROM t", []),
        ("SELEC", []),
        ("COMMIT", []),
        ("ROLLBACK", []),
    ],
    ids=str,
)
def test_each_statement_of_a_pipeline_gets_the_reply_of_postgres(ours, referee, odd):
    steps = [("INSERT INTO t VALUES ($1)", [b"%d" % it]) for it in range(40)]
    steps[21:21] = [odd, odd]
    for connection in (ours, referee):
        connection.execute("CREATE TABLE t (id int PRIMARY KEY)")
    assert replies(ours, steps) == replies(referee, steps)


def test_pandas_and_asyncpg_write_in_bulk(cluster, ours):
    frame = pandas.DataFrame({"kg": [it / 4 for it in range(2000)], "name": ["a", None] * 1000})
    engine = sqlalchemy.create_engine(cluster.url.replace("postgresql:", "postgresql+psycopg:"))
    frame.to_sql("framed", engine)
    engine.dispose()

    async def add() -> None:
        connection = await asyncpg.connect(cluster.url)
        rows = [(it, 1.0, "b") for it in range(9000)]
        await connection.executemany("INSERT INTO framed VALUES ($1, $2, $3)", rows)
        await connection.close()

    asyncio.run(add())
    totals = ours.execute("SELECT count(*), count(name), sum(kg) FROM public.framed").fetchone()
    assert totals == (11_000, 10_000, frame.kg.sum() + 9000)
    history = "SELECT count(*) FROM system.queries WHERE sql LIKE 'INSERT INTO framed%'"
    assert ours.execute(history).fetchone()[0] <= 4


def test_a_batch_over_flight_is_one_write(ours, flight):
    ours.execute("CREATE TABLE t (id int, s text)")
    flight.executemany("INSERT INTO t VALUES (?, ?)", [(it, "a") for it in range(100)])
    assert ours.execute("SELECT sum(id) FROM t").fetchone() == (4950,)
    assert writes(ours, "INSERT") == 1


def test_ingested_values_are_read_back(flight):
    moment = datetime.datetime(2026, 1, 2, 3, 4, 5, 678)
    values = {
        "text": ["\ufeffa\t\\N\n", None],
        "Big Number": [2**63 - 1, 0],
        "float": [0.1, float("inf")],
        "flag": [True, None],
        "bytes": [b"\0\\", b""],
        "price": [Decimal("-1.250"), None],
        "day": [moment.date(), None],
        "clock": [moment, None],
        "instant": pyarrow.array([moment, None], pyarrow.timestamp("ns", "Asia/Tokyo")),
        "seconds": pyarrow.array([10**9, -1], pyarrow.timestamp("s", "-03:30")),
        "list": [['a "b"', None], []],
        "category": pyarrow.array(["x", None]).dictionary_encode(),
    }
    sent = pyarrow.table(values)
    assert flight.adbc_ingest("t", sent) == 2
    flight.execute("SELECT * FROM t ORDER BY 1")
    assert flight.fetch_arrow_table().to_pylist() == sent.to_pylist()


def test_an_ingestion_obeys_its_mode_and_is_whole_or_nothing(ours, flight):
    def count() -> int:
        return ours.execute("SELECT count(*) FROM t").fetchone()[0]

    one = pyarrow.table({"id": [1]})
    with pytest.raises(dbapi.Error, match="does not exist"):
        flight.adbc_ingest("t", one, mode="append")
    for mode, rows in [("create_append", 1), ("create_append", 2), ("append", 3), ("replace", 1)]:
        assert flight.adbc_ingest("t", one, mode=mode) == 1 and count() == rows
    with pytest.raises(dbapi.Error, match="already exists"):
        flight.adbc_ingest("t", one, mode="create")
    texts = pyarrow.table({"id": ["1234567890123"] * 1_000_000 + ["x"]})
    with pytest.raises(dbapi.Error, match="line 1000001 "):
        flight.adbc_ingest("t", texts.to_reader(100_000), mode="append")
    assert count() == 1


def test_an_ingestion_may_be_larger_than_what_a_user_may_have_under_way(ours, flight):
    batch = pyarrow.record_batch({"s": ["a" * 4000] * 1000})
    batches = pyarrow.RecordBatchReader.from_batches(batch.schema, [batch] * 80)
    assert flight.adbc_ingest("t", batches) == 80_000
