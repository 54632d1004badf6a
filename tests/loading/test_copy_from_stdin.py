"""`COPY … FROM STDIN`, in each format, with PostgreSQL as the referee."""

import asyncio
import socket
import subprocess
from random import Random

import asyncpg
import psycopg
import pytest

from harness.cluster import Cluster, wait_until

from .conftest import writes

#: Each type, with values of it.
TYPES = {
    "smallint": ["-32768"],
    "bigint": ["9223372036854775807"],
    "real": ["1.1", "'NaN'"],
    "float8": ["'-Infinity'", "1e-300", "'-0'"],
    "numeric": ["1.500", "'NaN'", "1e50"],
    "numeric(6, 2)": ["-1.005"],
    "boolean": ["true", "false"],
    "text": [r"E'\uFEFFa\tb\\N\r\n\"x\",'", "''", r"'\.'", "' é '"],
    "varchar(3)": ["'ab  '"],
    "char(3)": ["'a'"],
    "bytea": [r"'\x005c0aff'", "''"],
    "date": ["'0044-03-15 BC'", "'infinity'"],
    "time": ["'23:59:59.999999'"],
    "timestamp": ["'2026-03-29 02:30:00.123456'"],
    "timestamp(3)": ["'2026-03-29 02:30:00.1236'"],
    "timestamptz": ["'2026-10-25 02:30+02'", "'-infinity'"],
    "interval": ["'1 year -2 days 00:00:03.5'"],
    "uuid": ["'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'"],
    "json": [r"""' {"a":  "\n"} '"""],
    "jsonb": ["""'{"b": 1, "a": [1.50]}'"""],
    "int[]": ["'{1,NULL}'", "'{}'"],
    "text[]": [r"""ARRAY['a "b"', 'NULL', '', E'\\', NULL]"""],
    "date[]": ["'{2026-01-02}'"],
}
MANY = 400_000


def send(connection, statement: str, *pieces: bytes) -> int:
    with connection.cursor() as cursor:
        with cursor.copy(statement) as copy:
            for piece in pieces:
                copy.write(piece)
        return cursor.rowcount


def dump(connection, table: str, options: str = "") -> bytes:
    statement = f"COPY (SELECT * FROM {table} ORDER BY 1) TO STDOUT {options}"
    with connection.cursor().copy(statement) as copy:
        return b"".join(copy)


def outcome(connection, columns: str, rest: str, data: bytes) -> tuple | str:
    """What a new table holds after a load, or the class of the error."""
    connection.execute(f"DROP TABLE IF EXISTS t; CREATE TABLE t ({columns})")
    try:
        return send(connection, f"COPY t {rest}", data), sorted(dump(connection, "t").split(b"\n"))
    except psycopg.Error as error:
        assert dump(connection, "t") == b""
        return error.sqlstate[:2]


def numbered(count: int) -> bytes:
    """Each row of this CSV has two lines."""
    return b"".join(b'%d,"a line\nand another, %d"\n' % (it, it) for it in range(count))


@pytest.mark.parametrize("options", ["", "(FORMAT csv, HEADER)", "(FORMAT binary)"])
def test_every_type_is_loaded_as_postgres_wrote_it(ours, referee, options):
    columns = ", ".join(f"c{at} {own}" for at, own in enumerate(TYPES))
    for connection in (ours, referee):
        connection.execute(f"SET TIME ZONE 'Europe/Berlin'; CREATE TABLE t (id int, {columns})")
    for row in range(5):
        values = ", ".join((own + ["NULL"] * 5)[row] for own in TYPES.values())
        referee.execute(f"INSERT INTO t VALUES ({row}, {values})")
    data = dump(referee, "t", options)
    assert send(ours, f"COPY t FROM STDIN {options}", *(bytes([it]) for it in data)) == 5
    assert dump(ours, "t") == dump(referee, "t")


@pytest.mark.parametrize(
    "rest, data",
    [
        ("FROM STDIN", b""),
        ("FROM STDIN", b"1\t\\x41\\101\\7\\xg\\q\\\\\\\nz\n2\t\\N\n3\t\\\\N\n\\.\n"),
        ("FROM STDIN", b"1\ta\r\n2\tb"),
        ("FROM STDIN", b"1\ta\r2\tb\r"),
        ("FROM STDIN", b"1\ta\rb\n"),
        ("FROM STDIN", b"1\t\\0\n"),
        ("FROM STDIN", b"1\t\xff\n"),
        ("FROM STDIN", b"1\ta\tb\n"),
        ("FROM STDIN", b"\ta\n"),
        ("FROM STDIN (DELIMITER '|', NULL '')", b'|"a\\|\n'),
        ("FROM STDIN (HEADER, FREEZE false)", b"n\ts\n1\ta\n"),
        ("(s) FROM STDIN", b"a\n\n"),
        ("(s, n) FROM STDIN WITH CSV HEADER DELIMITER AS ';'", b's;n\n"a;""b";1\n'),
        ("FROM STDIN (FORMAT csv)", b'1,\n2,""\n3,"\\.\n\\."\n\\.\n'),
        ("FROM STDIN (FORMAT csv)", b'1,"a\nb"\r2,c\r'),
        ("FROM STDIN (FORMAT csv)", b'1,"open\n'),
        ("FROM STDIN (FORMAT csv, QUOTE '''', ESCAPE '\\')", b"1,'a\\'b'\n"),
        ("FROM STDIN (FORMAT csv, FORCE_NULL (n), FORCE_NOT_NULL (s))", b'"",\n'),
        ("FROM STDIN CSV FORCE NOT NULL s", b"1,\n"),
        ("FROM STDIN (FORMAT csv, HEADER MATCH)", b"n,s\n1,2\n"),
        ("FROM STDIN (FORMAT csv, HEADER MATCH)", b"s,n\n1,2\n"),
        ("FROM STDIN (FORMAT csv, ENCODING 'WIN1252')", b"1,K\xf6ln \x80\n"),
        ("FROM STDIN (FORMAT csv, ENCODING 'LATIN1')", b"1,K\xf6ln \x80\n"),
        ("FROM STDIN (ENCODING 'nosuch')", b""),
        ("FROM STDIN (FORMAT nosuch)", b""),
        ("(nosuch) FROM STDIN", b""),
        ("FROM STDIN BINARY", b"1\ta\n"),
        ("(n) FROM STDIN BINARY", b"PGCOPY\n\xff\r\n" + bytes(9) + b"\xff\xff"),
        ("(n) FROM STDIN BINARY", b"PGCOPY\n\xff\r\n" + bytes(9) + b"\xff\xff\0"),
        ("(n) FROM STDIN BINARY", b"PGCOPY\n\xff\r\n" + bytes(9) + b"\0\1\0\0\0\4\0\0"),
        ("(n) FROM STDIN BINARY", b"PGCOPY\n\xff\r\n" + bytes(9) + b"\0\1\0\0\0\5wider\xff\xff"),
    ],
)
def test_options_and_bad_input_are_treated_as_in_postgres(ours, referee, rest, data):
    asked = "n int DEFAULT 7, s text", rest, data
    assert outcome(ours, *asked) == outcome(referee, *asked)


@pytest.mark.parametrize("options", ["", "(FORMAT csv)", "(FORMAT csv, ESCAPE '\\')", "BINARY"])
def test_records_stay_whole_across_parts_and_rounds(ours, referee, options):
    for connection in (ours, referee):
        connection.execute("CREATE TABLE t (id int PRIMARY KEY, s text)")
    referee.execute(r"""INSERT INTO t SELECT i,
        repeat(translate(md5(i::text), '012345', E'"\n\\,\t\r'),
        CASE i WHEN 777 THEN 70000 ELSE i % 7 END) FROM generate_series(1, 150000) i""")
    data = dump(referee, "t", options)
    cuts = [0, *sorted(Random(1).sample(range(len(data)), 200)), len(data)]
    pieces = [data[start:end] for start, end in zip(cuts, cuts[1:], strict=False)]
    assert send(ours, f"COPY t FROM STDIN {options}", *pieces) == 150_000
    assert writes(ours, "COPY t") > 1
    assert dump(ours, "t", options) == data


@pytest.mark.parametrize(
    "last, state, words",
    [
        (
            b"x,a\n",
            "22P02",
            f'line {2 * MANY + 1} of the input: "x" is not a value for column "id"',
        ),
        (b"1\n", "22P04", f"line {2 * MANY + 1} of the input: expected 2 fields, found 1"),
        (b",a\n", "23502", f'column "id" of line {2 * MANY + 1} '),
        (b"-1," + b"a" * 41, "22001", f'column "s" of line {2 * MANY + 1} '),
        (b'-1,"' + b"a\n" * 10_000_000, "22P04", "a quote is not closed"),
        (b"0,a\n", "23505", "duplicate key"),
    ],
    ids=["value", "fields", "null", "length", "quote", "key"],
)
def test_a_bad_last_line_is_named_and_changes_nothing(ours, last, state, words):
    ours.execute("CREATE TABLE t (id int PRIMARY KEY, s varchar(40))")
    with pytest.raises(psycopg.Error, match=words) as failure:
        send(ours, "COPY t FROM STDIN CSV", numbered(MANY), last)
    assert failure.value.sqlstate == state
    assert dump(ours, "t") == b""


@pytest.mark.parametrize("end", ["gives up", "is cut off", "is cancelled"])
def test_a_load_that_is_not_finished_changes_nothing(cluster, ours, end):
    ours.execute("CREATE TABLE t (id int, s text)")
    (schema,) = ours.execute("SELECT current_schema()").fetchone()
    with cluster.connect(application_name=schema) as loader:
        link = loader.pgconn
        link.nonblocking = 0
        link.exec_(f"COPY {schema}.t FROM STDIN CSV".encode())
        link.put_copy_data(numbered(MANY))
        wait_until(lambda: writes(ours, "COPY s"), "a round to be written")
        assert dump(ours, "t") == b""
        if end == "is cut off":
            with socket.fromfd(loader.fileno(), socket.AF_INET, socket.SOCK_STREAM) as line:
                line.shutdown(socket.SHUT_RDWR)
            loader.close()
            others = f"SELECT count(*) FROM pg_stat_activity WHERE application_name = '{schema}'"
            wait_until(lambda: ours.execute(others).fetchone() == (1,), "the session to end")
        else:
            loader.cancel() if end == "is cancelled" else None
            link.put_copy_end(b"no more" if end == "gives up" else None)
            assert link.get_result().error_field(ord("C")) == b"57014"
            assert link.get_result() is None and loader.execute("SELECT 1").fetchone() == (1,)
    assert dump(ours, "t") == b""


def test_a_load_is_a_part_of_its_transaction(ours):
    ours.execute("CREATE TABLE t (id int)")
    with ours.transaction():
        send(ours, "COPY t FROM STDIN", b"1\n")
        with ours.transaction(force_rollback=True):
            send(ours, "COPY t FROM STDIN", b"2\n")
            assert dump(ours, "t") == b"1\n2\n"
    ours.execute("BEGIN READ ONLY")
    with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
        send(ours, "COPY t FROM STDIN", b"3\n")
    ours.execute("ROLLBACK")
    assert dump(ours, "t") == b"1\n"


def test_the_extended_protocol_can_load(ours):
    ours.execute("CREATE TABLE t (id int)")
    link = ours.pgconn
    link.exec_params(b"COPY t FROM STDIN", [])
    link.put_copy_data(b"1\n")
    link.put_copy_end()
    assert link.get_result().command_status == b"COPY 1" and link.get_result() is None
    assert dump(ours, "t") == b"1\n"


def test_psql_and_asyncpg_load(cluster, ours, tmp_path):
    (tmp_path / "rows.csv").write_text("id,s\n1,a\n")
    script = f"""CREATE TABLE by_clients (id int, s text);
\\copy by_clients FROM '{tmp_path}/rows.csv' CSV HEADER
COPY by_clients FROM STDIN;\n2\tb\n\\.\n"""
    subprocess.run(["psql", "-vON_ERROR_STOP=1", cluster.url], input=script.encode(), check=True)

    async def load() -> None:
        connection = await asyncpg.connect(cluster.url)
        await connection.copy_records_to_table("by_clients", records=[(3, "c")])
        await connection.close()

    asyncio.run(load())
    assert dump(ours, "public.by_clients") == b"1\ta\n2\tb\n3\tc\n"


def test_loading_needs_only_the_right_to_insert(tmp_path):
    with Cluster(tmp_path, workers=2) as cluster:
        with cluster.connect() as boss:
            boss.execute("""CREATE TABLE t (id int, s text);
                CREATE USER boss SUPERUSER PASSWORD 'x';
                CREATE USER ann PASSWORD 'x'; GRANT INSERT (id) ON t TO ann""")
        with cluster.connect(user="ann", password="x") as ann:
            assert send(ann, "COPY t (id) FROM STDIN", b"1\n") == 1
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                send(ann, "COPY t FROM STDIN", b"1\ta\n")


def test_a_load_outlives_a_worker(tmp_path):
    with Cluster(tmp_path, workers=3, memory="256MiB") as cluster, cluster.connect() as ours:
        ours.execute("CREATE TABLE t (id int, s text)")
        with ours.cursor().copy("COPY t FROM STDIN CSV") as copy:
            for turn in range(4):
                copy.write(numbered(MANY))
                if turn == 1:
                    cluster.workers[0].kill()
        totals = "SELECT count(*), sum(id), count(DISTINCT s) FROM t"
        assert ours.execute(totals).fetchone() == (4 * MANY, 4 * sum(range(MANY)), MANY)
