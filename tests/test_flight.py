"""Flight SQL, through ADBC into pandas, Polars and DuckDB, and through bare Flight."""

import concurrent.futures
import datetime
import decimal
import random
import uuid

import adbc_driver_manager as adbc
import duckdb
import pandas
import polars
import pyarrow
import pytest
from pyarrow import flight

from harness import flight as wire
from harness.cluster import Cluster, wait_until
from harness.web import ask

ENDLESS = "SELECT value FROM generate_series(1, 1000000000000)"
SILENT = f"SELECT sum(value % 7) FROM ({ENDLESS})"
JOIN = "SELECT a.id, b.id AS other, a.s FROM a JOIN b ON a.k = b.k ORDER BY 1, 2"


@pytest.fixture
def arrow(small):
    with wire.connect(small.cluster) as connection:
        yield connection


def tagged(sql: str) -> str:
    return f"{sql} -- {uuid.uuid4().hex}"


def record(small, sql: str, state: str):
    """Waits for the query's row of the history to be in `state`."""
    find = f"SELECT * FROM system.queries WHERE sql LIKE '%{sql[-32:]}' AND state = '{state}'"
    return wait_until(lambda: small.client.records(find), f"the query to be {state}", 30)[0]


def fetch(connection, sql: str, parameters=None) -> list[tuple]:
    with connection.cursor() as cursor:
        cursor.execute(sql, parameters)
        return cursor.fetchall()


def test_pandas_polars_and_duckdb_get_the_answer(small, arrow):
    expected = small.check(JOIN).rows
    frame = pandas.read_sql(JOIN, arrow, dtype_backend="pyarrow")
    assert [tuple(row.values()) for row in pyarrow.table(frame).to_pylist()] == expected
    assert polars.read_database(JOIN, arrow).rows() == expected
    with arrow.cursor() as cursor:
        cursor.execute(JOIN)
        assert duckdb.from_arrow(cursor.fetch_record_batch()).fetchall() == expected


@pytest.mark.parametrize("port", ["flight", "sql"])
def test_every_type_arrives_as_itself(small, port):
    sql = "SELECT * FROM types ORDER BY id"
    with wire.connect(small.cluster, port) as connection, connection.cursor() as cursor:
        cursor.execute(sql)
        table = cursor.fetch_arrow_table()
    assert [tuple(row.values()) for row in table.to_pylist()] == small.check(sql).rows
    assert table.schema.field("price").type == pyarrow.decimal128(12, 2)
    assert table.schema.field("label").type == pyarrow.string()


def test_an_empty_answer_has_its_columns(arrow):
    with arrow.cursor() as cursor:
        assert cursor.adbc_execute_schema("SELECT id, s FROM nothing").names == ["id", "s"]
        cursor.execute("SELECT id, s FROM nothing")
        assert cursor.fetch_arrow_table().shape == (0, 2)


def test_wide_rows_fit_a_default_message(small):
    client = wire.bare(small.cluster)
    sql = "SELECT repeat(value::text, 1000) AS t FROM generate_series(10000, 19999)"
    reader = client.do_get(client.get_flight_info(wire.query(sql)).endpoints[0].ticket)
    batches = [chunk.data for chunk in reader]
    assert max(batch.nbytes for batch in batches) < 4 << 20
    texts = sorted(pyarrow.Table.from_batches(batches)["t"].to_pylist())
    assert texts == [str(value) * 1000 for value in range(10000, 20000)]


@pytest.mark.parametrize(
    ("condition", "value", "ids"),
    [
        ("big = ?", 9007199254740993, [2]),
        ("label = $1", 'it\'s, "quoted"', [3]),
        ("price = ?", decimal.Decimal("-0.01"), [2]),
        ("dbl = ?", 0.1, [1]),
        ("flag = ?", False, [2, 4]),
        ("day = ?", datetime.date(1969, 12, 31), [2]),
        ("day = ?", "1969-12-31", [2]),
        ("moment = ?", datetime.datetime(2024, 2, 29, 12, 30, 45, 123456), [1]),
        ("instant = ?", datetime.datetime.fromisoformat("2000-01-01T01:00:00+01:00"), [2, 4]),
        ("raw = ?", b"\x00\x01", [1]),
        ("id = ANY(?)", [2, 5, 9], [2, 5]),
        ("id = ? AND '?' = '?'", None, []),
    ],
)
def test_a_parameter_is_bound(arrow, condition, value, ids):
    rows = fetch(arrow, f"SELECT id FROM types WHERE {condition} ORDER BY id", [value])
    assert [row[0] for row in rows] == ids


def test_a_prepared_statement_is_described_and_runs_again(arrow):
    sql = "SELECT count(*) FROM a WHERE k = ? AND s <> ?"
    with arrow.cursor() as cursor:
        assert cursor.adbc_prepare(sql).types == [pyarrow.int32(), pyarrow.string()]
        for values, count in [((1, "bee"), 2), ((1, "ant"), 1), ((4, ""), 1)]:
            cursor.execute(sql, values)
            assert cursor.fetchall() == [(count,)]
        with pytest.raises(adbc.Error, match="1 values were bound to 2 parameters"):
            cursor.execute(sql, (1,))


def test_tools_can_browse(arrow):
    assert arrow.adbc_get_info()["vendor_name"] == "Pivotwell"
    assert arrow.adbc_get_table_types() == ["TABLE", "VIEW"]
    assert arrow.adbc_get_table_schema("a").names == ["id", "k", "v", "s"]
    objects = arrow.adbc_get_objects(db_schema_filter="pub%", table_name_filter="ty_es")
    (catalog,) = objects.read_all().to_pylist()
    (schema,) = catalog["catalog_db_schemas"]
    (table,) = schema["db_schema_tables"]
    assert (catalog["catalog_name"], table["table_name"]) == ("pivotwell", "types")
    assert table["table_columns"][1]["column_name"] == "flag"
    assert (arrow.adbc_current_catalog, arrow.adbc_current_db_schema) == ("pivotwell", "public")


def test_settings_belong_to_one_connection(small, arrow):
    option = "adbc.flight.sql.session.option.pivotwell."
    fetch(arrow, "SET pivotwell.adaptive = off")
    arrow.adbc_connection.set_options(**{option + "join_order": "written"})
    assert arrow.adbc_connection.get_option(option + "adaptive") == "off"
    assert fetch(arrow, "SHOW pivotwell.join_order") == [("written",)]
    with pytest.raises(adbc.Error, match="invalid value"):
        arrow.adbc_connection.set_options(**{option + "join_order": "backwards"})
    header = {"adbc.flight.sql.rpc.call_header.application_name": "notebook"}
    with wire.connect(small.cluster, **header) as other:
        assert fetch(other, "SHOW pivotwell.adaptive") == [("on",)]
        fetch(other, sql := tagged("SELECT count(*) FROM a"))
    assert record(small, sql, "finished").application_name == "notebook"


def test_settings_outlive_a_restart_of_the_coordinator(own_cluster):
    def shown():
        try:
            return fetch(connection, "SHOW pivotwell.adaptive")
        except adbc.OperationalError:
            return None

    with wire.connect(own_cluster) as connection:
        fetch(connection, "SET pivotwell.adaptive = off")
        own_cluster.restart(own_cluster.coordinator)
        assert wait_until(shown, "the driver to connect again") == [("off",)]


def test_errors_have_their_code_and_hint(arrow):
    with pytest.raises(adbc.ProgrammingError, match=r"(?s)42P01.*\"missing\".*HINT"):
        fetch(arrow, "SELECT * FROM missing")
    with pytest.raises(Exception, match="22012: division by zero"):
        fetch(arrow, "SELECT 1 / (5000000 - value) FROM generate_series(1::int8, 5000000)")
    with pytest.raises(Exception, match="statement timeout"):
        fetch(arrow, f"SET statement_timeout = 200; {SILENT}")


def test_two_answers_are_read_at_once_and_one_is_closed(small, arrow):
    with arrow.cursor() as endless, arrow.cursor() as finite:
        endless.execute(sql := tagged(ENDLESS))
        finite.execute("SELECT value FROM generate_series(1::int8, 3000000)")
        assert endless.fetchone()
        endless.close()
        record(small, sql, "cancelled")
        assert finite.fetch_arrow_table().num_rows == 3000000


@pytest.mark.parametrize("statement", [SILENT, f"EXPLAIN ANALYZE {SILENT}"])
def test_a_driver_cancels(small, arrow, statement):
    with arrow.cursor() as cursor, concurrent.futures.ThreadPoolExecutor() as pool:
        sql = tagged(statement)
        running = pool.submit(lambda: (cursor.execute(sql), cursor.fetchall()))
        record(small, sql, "running")
        cursor.adbc_cancel()
        assert running.exception(timeout=30)
        record(small, sql, "cancelled")


def test_another_connection_cancels_by_flight_info(small):
    client = wire.bare(small.cluster)
    info = client.get_flight_info(wire.query(sql := tagged(ENDLESS)))
    reader = client.do_get(info.endpoints[0].ticket)
    reader.read_chunk()
    action = flight.Action("CancelFlightInfo", wire.field(1, info.serialize()))
    assert [it.body for it in wire.bare(small.cluster).do_action(action)] == [b"\x08\x01"]
    record(small, sql, "cancelled")
    with pytest.raises(pyarrow.ArrowException, match="57014"):
        reader.read_all()


def test_polling_gives_a_partition_that_another_connection_reads(small, arrow):
    with arrow.cursor() as cursor:
        cursor.adbc_statement.set_options(**{"adbc.statement.exec.incremental": "true"})
        sql = "SELECT count(*) FROM generate_series(1, 2000000000) WHERE value % 7 = 0"
        (partition,), _ = cursor.adbc_execute_partitions(sql)
    with wire.connect(small.cluster) as other, other.cursor() as cursor:
        cursor.adbc_read_partition(partition)
        assert cursor.fetchall() == [(2000000000 // 7,)]


def test_reading_goes_on_in_mid_page_and_never_goes_back(small):
    rows, client = 3_000_000, wire.bare(small.cluster)
    client.get_flight_info(
        wire.query(sql := tagged(f"SELECT * FROM generate_series(1::int8, {rows})"))
    )
    query_id, values = record(small, sql, "running").query_id, []

    def exchange(start: int):
        descriptor = flight.FlightDescriptor.for_command(wire.ticket(query_id, start))
        return wire.bare(small.cluster).do_exchange(descriptor)

    _, displaced = first = exchange(0)
    values += displaced.read_chunk().data[0].to_pylist()[:7]
    writer, reader = exchange(7)
    for chunk in reader:
        values += chunk.data[0].to_pylist()
        writer.write_metadata(str(len(values)).encode())
    assert sorted(values) == list(range(1, rows + 1))
    with pytest.raises(flight.FlightUnavailableError, match="another reader"):
        first[1].read_all()
    with pytest.raises(pyarrow.ArrowException):
        client.do_get(flight.Ticket(wire.ticket(query_id, 7))).read_all()


def test_a_client_that_does_not_read_holds_little_memory(own_cluster):
    with wire.connect(own_cluster) as connection, connection.cursor() as cursor:
        cursor.execute(ENDLESS)
        waiting = "SELECT 1 FROM system.queries WHERE waiting_for LIKE 'the client%'"
        wait_until(lambda: fetch(connection, waiting), "the query to wait for its client")
        reader, size = cursor.fetch_record_batch(), 0
        while size < 1 << 30:
            size += reader.read_next_batch().nbytes
    assert own_cluster.coordinator.peak_memory_bytes < 500 << 20


def test_a_dying_coordinator_never_leaves_a_short_answer(own_cluster):
    client = wire.bare(own_cluster)
    reader = client.do_get(client.get_flight_info(wire.query(ENDLESS)).endpoints[0].ticket)
    reader.read_chunk()
    own_cluster.coordinator.kill()
    with pytest.raises(flight.FlightError):
        reader.read_all()


def test_a_driver_follows_its_endpoint_to_another_coordinator(tmp_path):
    rows = 20_000_000
    sql = f"SELECT value FROM generate_series(1::int8, {rows})"
    begun = f"SELECT 1 FROM system.queries WHERE sql = '{sql}' AND rows_streamed > 0"
    with Cluster(tmp_path, workers=2, coordinators=2) as cluster, wire.connect(cluster) as driver:
        alive = "SELECT count(*) FROM system.coordinators"
        wait_until(lambda: fetch(driver, alive) == [(2,)], "the coordinators to meet")
        assert fetch(driver, "SELECT count(*) FROM generate_series(1, 9)") == [(9,)]
        assert fetch(driver, "SELECT max(takeovers) FROM system.queries") == [(0,)]
        with driver.cursor() as cursor:
            (partition,), _ = cursor.adbc_execute_partitions(sql)
        wait_until(lambda: fetch(driver, begun), "the first rows to be released")
        with driver.cursor() as cursor:
            cluster.coordinator.kill()
            cursor.adbc_read_partition(partition)
            values = polars.from_arrow(cursor.fetch_arrow_table())["value"]
    assert (len(values), values.n_unique(), values.min(), values.max()) == (rows, rows, 1, rows)


def test_damaged_requests_get_errors_and_harm_nothing(small):
    client, noise = wire.bare(small.cluster), random.Random(1)
    text, handle = wire.field(1, b"SELECT 1"), wire.field(1, wire.field(1, b"SELECT $1"))
    commands = [
        wire.command("CommandStatementQuery", text),
        wire.command("CommandStatementUpdate", text),
        wire.command("CommandPreparedStatementQuery", handle),
        wire.command("CommandGetTables", wire.field(3, b"%_\\") + b"\x28\x01"),
        wire.command("CommandGetSqlInfo", b"\x08\x01"),
        wire.command("ActionCreatePreparedStatementRequest", text),
        wire.field(1, wire.field(1, b"statement_timeout") + wire.field(2, wire.field(1, b"0"))),
        wire.ticket(1 << 63, 1 << 63),
    ]
    actions = [action.type for action in client.list_actions()]
    values = pyarrow.record_batch({"a": [1]})

    def put(descriptor):
        writer, replies = client.do_put(descriptor, values.schema)
        with writer:
            writer.write(values)
            writer.done_writing()
            replies.read()

    calls = [
        lambda body: client.get_flight_info(flight.FlightDescriptor.for_command(body)),
        lambda body: client.get_schema(flight.FlightDescriptor.for_command(body)),
        lambda body: client.do_get(flight.Ticket(body)).read_all(),
        lambda body: client.do_exchange(flight.FlightDescriptor.for_command(body))[1].read_all(),
        lambda body: list(client.do_action(flight.Action(noise.choice(actions), body))),
        lambda body: put(flight.FlightDescriptor.for_command(body)),
    ]
    refused = 0
    for _ in range(3000):
        body = bytearray(noise.choice(commands))
        for _ in range(noise.randrange(3)):
            at = noise.choice([noise.randrange(len(body)), -noise.randrange(1, 12)])
            body[at] = noise.choice([0, 0x7F, 0xFF, noise.randrange(256)])
        try:
            noise.choice(calls)(bytes(body))
        except pyarrow.ArrowException as error:
            assert "ERROR " in str(error) and "XX000" not in str(error), (body, error)
            refused += 1
    assert 1000 < refused < 3000
    with pytest.raises(pyarrow.ArrowException, match="too large"):
        client.get_flight_info(wire.query("-" * (17 << 20)))
    small.check(JOIN)


@pytest.mark.parametrize("value", ["{}", "ARRAY[{}]"])
def test_q46_an_interval_that_arrow_cannot_hold_is_refused(arrow, value):
    long = "interval '3000000 hours'"
    with arrow.cursor() as cursor:
        with pytest.raises(Exception, match="292 years"):
            cursor.execute(f"SELECT {value.format(long)}")
            cursor.fetch_arrow_table()
        cursor.execute(f"SELECT justify_hours({long})")
        assert tuple(cursor.fetch_arrow_table()[0][0].as_py()) == (0, 125_000, 0)


def test_cli8_an_empty_table_of_values_inserts_nothing_and_spares_its_transaction(own_cluster):
    some = pyarrow.table({"id": [1, 2]})
    with wire.connect(own_cluster) as connection, connection.cursor() as cursor:
        cursor.execute("CREATE TABLE parts (id int)")
        for part in some, pyarrow.Table.from_batches([], some.schema), some.slice(0, 0):
            cursor.executemany("INSERT INTO parts VALUES (?)", part)
        connection.commit()
        assert fetch(connection, "SELECT id FROM parts ORDER BY id") == [(1,), (2,)]


@pytest.mark.parametrize("options", ["", "(FORMAT csv, DELIMITER '|', NULL 'N')"])
def test_cli6_copy_to_stdout_is_refused_where_its_format_cannot_be_obeyed(small, arrow, options):
    sql = f"COPY (SELECT 1 AS a, NULL AS b) TO STDOUT {options}"
    with pytest.raises(adbc.Error, match="(?s)0A000.*--format csv"):
        fetch(arrow, sql)
    console = ask(small.cluster.addresses["http"], "/api/sql", {"sql": sql, "limit": 1})
    assert console.json["problem"]["sqlstate"] == "0A000"


@pytest.mark.parametrize("rows", [0, 7])
def test_rec8_the_ticket_of_a_query_that_the_catalog_lacks_fails_with_40001(small, rows):
    ticket = flight.Ticket(wire.ticket(1 << 62, rows, 0))
    with wire.bare(small.cluster) as client, pytest.raises(Exception, match="40001"):
        client.do_get(ticket).read_all()
