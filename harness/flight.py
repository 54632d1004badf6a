"""Flight SQL clients: ADBC as analysts use it, and bare Flight for what ADBC hides."""

import adbc_driver_flightsql.dbapi as adbc
from pyarrow import flight, schema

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


def fields(encoded: bytes) -> dict[int, bytes]:
    """Those of a protocol buffer, all of which have a length."""
    found, rest = {}, iter(encoded)
    for key in rest:
        length, shift = 0, 0
        for byte in rest:
            length, shift = length | (byte & 127) << shift, shift + 7
            if byte < 128:
                break
        found[key >> 3] = bytes(next(rest) for _ in range(length))
    return found


class SqlClient:
    """Makes the calls of Arrow's `FlightSqlClient`. It repeats the pass of its login, if any."""

    def __init__(self, address: str, *login: str, agent: str = "") -> None:
        options = [("grpc.primary_user_agent", agent)] if agent else []
        self.client = flight.connect(f"grpc://{address}", generic_options=options)
        headers = [self.client.authenticate_basic_token(*login)] if login else []
        self.options = flight.FlightCallOptions(headers=headers)

    def run(self, sql: str, transaction: bytes = b"") -> list:
        """The first column of its answer."""
        return self._ask("CommandStatementQuery", field(1, sql.encode()) + field(2, transaction))

    def prepare(self, sql: str, transaction: bytes = b"") -> bytes:
        return self._act("CreatePreparedStatement", field(1, sql.encode()) + field(2, transaction))

    def execute(self, prepared: bytes) -> list:
        return self._ask("CommandPreparedStatementQuery", field(1, prepared))

    def update(self, prepared: bytes) -> None:
        """Runs it by `DoPut`, with no values."""
        call = command("CommandPreparedStatementUpdate", field(1, prepared))
        descriptor = flight.FlightDescriptor.for_command(call)
        writer, reader = self.client.do_put(descriptor, schema([]), self.options)
        with writer:
            writer.done_writing()
            reader.read()

    def begin(self) -> bytes:
        return self._act("BeginTransaction", b"")

    def end(self, transaction: bytes, commit: bool) -> None:
        self._act("EndTransaction", field(1, transaction) + bytes([16, 1 if commit else 2]))

    def set_option(self, name: str, value: str) -> None:
        entry = field(1, name.encode()) + field(2, field(1, value.encode()))
        list(self.client.do_action(("SetSessionOptions", field(1, entry)), self.options))

    def _ask(self, name: str, body: bytes) -> list:
        descriptor = flight.FlightDescriptor.for_command(command(name, body))
        endpoints = self.client.get_flight_info(descriptor, self.options).endpoints
        tables = [self.client.do_get(it.ticket, self.options).read_all() for it in endpoints]
        return [value for table in tables for value in table[0].to_pylist()]

    def _act(self, name: str, body: bytes) -> bytes:
        """The first field of the result, if there is one."""
        action = flight.Action(name, command(f"Action{name}Request", body))
        results = [it.body.to_pybytes() for it in self.client.do_action(action, self.options)]
        return fields(fields(results[0])[2])[1] if results else b""


def ticket(query_id: int, rows: int, checkpoint: int | None = None) -> bytes:
    """For a query's answer after its first `rows` rows, the last of which had that checkpoint."""
    handle = f"query/{query_id}/{rows}" + ("" if checkpoint is None else f"/{checkpoint}")
    return command("TicketStatementQuery", field(1, handle.encode()))
