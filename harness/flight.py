"""Flight SQL clients: ADBC as analysts use it, and bare Flight for what ADBC hides."""

import adbc_driver_flightsql.dbapi as adbc
from pyarrow import flight

from harness.cluster import Cluster

_TYPES = "type.googleapis.com/arrow.flight.protocol.sql."


def connect(cluster: Cluster, port: str = "flight", **options: str) -> adbc.Connection:
    return adbc.connect(f"grpc://{cluster.addresses[port]}", db_kwargs=options)


def bare(cluster: Cluster) -> flight.FlightClient:
    return flight.connect(f"grpc://{cluster.addresses['flight']}")


def field(number: int, value: bytes) -> bytes:
    """One field of a protocol buffer, of the kind that has a length."""
    length, digits = len(value), bytearray()
    while length > 127:
        digits.append(length & 127 | 128)
        length >>= 7
    return bytes([number << 3 | 2, *digits, length]) + value


def command(name: str, body: bytes) -> bytes:
    return field(1, (_TYPES + name).encode()) + field(2, body)


def query(sql: str) -> flight.FlightDescriptor:
    body = field(1, sql.encode())
    return flight.FlightDescriptor.for_command(command("CommandStatementQuery", body))


def ticket(query_id: int, rows: int, checkpoint: int | None = None) -> bytes:
    """For a query's answer after its first `rows` rows, the last of which had that checkpoint."""
    handle = f"query/{query_id}/{rows}" + ("" if checkpoint is None else f"/{checkpoint}")
    return command("TicketStatementQuery", field(1, handle.encode()))
