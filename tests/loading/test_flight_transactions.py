"""Over Flight SQL, an ingestion or a batch belongs to the transaction that it names."""

import pyarrow as pa
import pytest
from adbc_driver_flightsql import dbapi
from pyarrow.flight import FlightDescriptor

from harness.flight import SqlClient, command, field
from harness.proxy import Proxy
from tests.bugs.test_flight_reconnections import MissingPasses
from tests.bugs.test_outcomes import keys, told

#: Fail if the table is missing, and append if it exists.
APPEND = bytes([8, 2, 16, 2])


@pytest.fixture
def client(cluster, ours):
    """Its session has the table `t` on its path, which is empty."""
    ours.execute("CREATE TABLE t (a int)")
    (schema,) = ours.execute("SELECT current_schema()").fetchone()
    client = SqlClient(cluster.addresses["flight"], "ann", "x")
    with client.client:
        client.run(f"SET search_path = {schema}")
        yield client


def send(client: SqlClient, call: bytes, values: list[int]) -> None:
    rows = pa.table({"a": pa.array(values, pa.int32())})
    descriptor = FlightDescriptor.for_command(call)
    writer, reader = client.client.do_put(descriptor, rows.schema, client.options)
    with writer:
        writer.write_table(rows)
        writer.done_writing()
        reader.read()


def ingestion(_: SqlClient, transaction: bytes, schema: str = "") -> bytes:
    body = field(1, APPEND) + field(2, b"t") + field(3, schema.encode()) + field(6, transaction)
    return command("CommandStatementIngest", body)


def batch(client: SqlClient, transaction: bytes) -> bytes:
    prepared = client.prepare("INSERT INTO t VALUES (?)", transaction)
    return command("CommandPreparedStatementUpdate", field(1, prepared))


each_load = pytest.mark.parametrize("load", [ingestion, batch])


@each_load
@pytest.mark.parametrize("commit", [False, True])
def test_a_load_that_names_no_transaction_commits_by_itself(ours, client, load, commit):
    alone, transaction = load(client, b""), client.begin()
    send(client, load(client, transaction), [8, 9])
    send(client, alone, [1, 2])
    assert keys(ours) == [1, 2]
    client.end(transaction, commit)
    assert keys(ours) == ([1, 2, 8, 9] if commit else [1, 2])


@each_load
@pytest.mark.parametrize("has_another", [False, True])
def test_a_load_for_an_ended_transaction_is_refused(ours, client, load, has_another):
    first = client.begin()
    late = load(client, first)
    client.end(first, commit=False)
    second = client.begin() if has_another else b""
    assert told(send, client, late, [1, 2]) == "25P02"
    client.run("INSERT INTO t VALUES (9)", second)
    if has_another:
        client.end(second, commit=True)
    assert keys(ours) == [9]


def test_adbcs_ingestion_joins_its_transaction_without_naming_it(cluster, ours, client):
    (schema,) = ours.execute("SELECT current_schema()").fetchone()
    with dbapi.connect(f"grpc://{cluster.addresses['flight']}") as adbc, adbc.cursor() as cursor:
        for key, end in (1, adbc.rollback), (2, adbc.commit):
            cursor.adbc_ingest("t", pa.table({"a": [key]}), "append", db_schema_name=schema)
            assert keys(ours) == []
            end()
    assert keys(ours) == [2]


@pytest.mark.parametrize("autocommit", [False, True])
def test_adbcs_first_ingestion_after_a_missed_pass_is_refused(cluster, ours, client, autocommit):
    """Its new session cannot tell whether it has a transaction, and it has prepared no write."""
    (schema,) = ours.execute("SELECT current_schema()").fetchone()
    proxy = Proxy(cluster.addresses["flight"])
    driver = MissingPasses(proxy)
    first = driver.begin()
    driver.take_pass()
    driver.end(first, commit=True)
    if not autocommit:
        driver.prepare("SELECT 1")
        driver.take_pass()
        driver.begin()
    proxy.cut()
    assert (told(send, driver, ingestion(driver, b"", schema), [1]), keys(ours)) == ("25P02", [])
