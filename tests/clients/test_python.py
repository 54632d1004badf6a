"""psycopg 2, asyncpg, and SQLAlchemy with pandas. `test_postgres.py` has psycopg 3."""

import asyncio
import contextlib
import io
from datetime import date, datetime, timedelta
from decimal import Decimal

import asyncpg
import pandas as pd
import psycopg2
import pytest
import sqlalchemy as sa
from sqlalchemy.dialects.postgresql import JSONB

from tests.bugs.test_sql import outcome


@pytest.fixture
def old_connection(small):
    with contextlib.closing(psycopg2.connect(small.cluster.url)) as connection:
        yield connection


@pytest.fixture(params=["psycopg", "psycopg2"])
def engine(small, request):
    engine = sa.create_engine(sa.make_url(small.cluster.url).set(f"postgresql+{request.param}"))
    yield engine
    engine.dispose()


@pytest.mark.parametrize(
    "value",
    [
        *[None, True, -3, Decimal("-1.50"), "it's a \\ b", date(2024, 2, 29)],
        *[datetime(1969, 1, 2, 3, 4, 5, 6), timedelta(days=-2, seconds=5.5), [1, None], ["a b"]],
    ],
    ids=repr,
)
def test_psycopg2_gets_back_what_it_quoted(old_connection, value):
    cursor = old_connection.cursor()
    cursor.execute("SELECT %s", [value])
    assert cursor.fetchall() == [(value,)]


def test_psycopg2_quotes_bytes_and_lists(old_connection):
    cursor = old_connection.cursor()
    cursor.execute("SELECT id, raw FROM types WHERE raw = %s", [b"\x00\x01"])
    assert [(id, bytes(raw)) for id, raw in cursor] == [(1, b"\x00\x01")]
    sql = "SELECT id FROM a WHERE id IN %s OR id = ANY(%s) OR s = ANY(%s) ORDER BY id"
    cursor.execute(sql, [(1, 2), [], ["cat"]])
    assert cursor.fetchall() == [(1,), (2,), (4,)]


def test_psycopg2_reads_through_a_named_cursor_in_a_read_only_session(old_connection):
    old_connection.set_session(isolation_level="REPEATABLE READ", readonly=True)
    with old_connection, old_connection.cursor("ids") as cursor:
        cursor.itersize = 3
        cursor.execute("SELECT id FROM a ORDER BY id")
        assert [id for (id,) in cursor] == list(range(1, 11))


def test_psycopg2_copies_a_table(old_connection):
    file = io.StringIO()
    old_connection.cursor().copy_to(file, "b", sep="|", columns=["id", "v"])
    assert sorted(file.getvalue().splitlines())[:2] == ["1|10", "2|\\N"]


def test_asyncpg_prepares_binds_and_reads_in_binary(small):
    async def session():
        connection = await asyncpg.connect(small.cluster.url)
        sql = "SELECT price, day, label FROM types WHERE id = $1 AND day < $2"
        row = await connection.fetchrow(sql, 2, date(1970, 1, 1))
        async with connection.transaction():
            ids = [id async for (id,) in connection.cursor("SELECT id FROM a", prefetch=3)]
        await connection.close()
        return tuple(row), sorted(ids)

    row, ids = asyncio.run(session())
    assert (row, ids) == ((Decimal("-0.01"), date(1969, 12, 31), "São Paulo"), list(range(1, 11)))


def test_sqlalchemy_inspects(engine, view):
    inspector = sa.inspect(engine)
    assert {"a", "types"} <= set(inspector.get_table_names()) - {view}
    assert inspector.get_view_names() == [view]
    assert "v >= 30" in inspector.get_view_definition(view)
    assert {"public", "system"} <= set(inspector.get_schema_names())
    assert inspector.has_table("a") and not inspector.has_table("nowhere")
    assert "queries" in inspector.get_table_names(schema="system")
    assert inspector.get_pk_constraint("a")["constrained_columns"] == []
    assert inspector.get_foreign_keys("a") == inspector.get_indexes("a") == []
    assert inspector.get_sequence_names() == inspector.get_enums() == []
    assert [str(column["type"]) for column in inspector.get_columns("types")] == [
        *["INTEGER", "BOOLEAN", "SMALLINT", "BIGINT", "REAL", "DOUBLE PRECISION", "NUMERIC(12, 2)"],
        *["TEXT", "DATE", "TIMESTAMP", "TIMESTAMP", "BYTEA", "ARRAY"],
    ]


def test_sqlalchemy_reflects_and_builds_a_query(engine, view):
    metadata = sa.MetaData()
    metadata.reflect(engine, views=True)
    big, b = metadata.tables[view], metadata.tables["b"]
    query = sa.select(big.c.id, sa.func.count()).join(b, b.c.id >= big.c.id).where(b.c.s != "eel")
    with engine.connect().execution_options(stream_results=True) as connection:
        assert connection.execute(query.group_by(big.c.id).limit(5)).all() == [(5, 3)]


def test_pandas_reads_a_table_and_a_query(engine):
    table = pd.read_sql_table("types", engine, index_col="id")
    assert (len(table), table.loc[1, "label"], table.loc[1, "tags"]) == (5, "Hamburg", [1, 2, 3])
    query = sa.text("SELECT id FROM a WHERE s = :word ORDER BY id")
    chunks = pd.read_sql(query, engine, params={"word": "ant"}, chunksize=2)
    assert [list(chunk["id"]) for chunk in chunks] == [[1, 2], [8]]


def test_gap7_pandas_writes_a_frame_with_its_index(own_cluster):
    engine = sa.create_engine(sa.make_url(own_cluster.url).set("postgresql+psycopg"))
    for _ in range(2):
        pd.DataFrame({"id": [7, 8]}).to_sql("frame", engine, if_exists="replace")
    engine.dispose()
    with own_cluster.connect() as db:
        assert outcome(db, "SELECT * FROM frame ORDER BY id") == [(0, 7), (1, 8)]
        db.execute("CREATE UNIQUE INDEX by_id ON frame (id)")
        assert outcome(db, "INSERT INTO frame VALUES (2, 8)") == "23505"
        assert outcome(db, "CREATE INDEX i ON frame (missing)") == "42703"
        assert outcome(db, "CREATE INDEX i ON frame (id) INCLUDE (missing)") == "42703"
        db.execute("CREATE INDEX ON frame USING gist (id int8_ops DESC) INCLUDE (id)")
        db.execute("CREATE INDEX ON frame (id) WITH (fillfactor = 70)")
        assert outcome(db, "CREATE INDEX i ON missing (id)") == "42P01"


def test_gap9_sqlalchemy_reads_a_nested_key_of_jsonb(engine):
    document = sa.cast({"to": {"city": "Leeds", "stops": [4, 5]}}, JSONB)
    to = sa.select(document.label("body")).subquery().c.body["to"]
    with engine.connect() as connection:
        row = connection.execute(sa.select(to["city"].astext, to["stops"][-1], to["city"][0])).one()
    assert row == ("Leeds", 5, None)
