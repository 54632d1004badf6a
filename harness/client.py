"""A client's connection: it runs a query under given settings, and reads the query's record."""

import time
import uuid
from dataclasses import dataclass
from functools import cached_property

from psycopg.rows import namedtuple_row

from harness.cluster import Cluster, RemoteCluster


@dataclass
class Result:
    """The rows of a finished query. Its record is read from the system tables on demand."""

    client: "Client"
    sql: str
    #: The `application_name` under which it ran, which no other query shares.
    tag: str
    rows: list[tuple]
    seconds: float

    @cached_property
    def record(self):
        """Its row of `system.queries`."""
        rows = self.client.records(
            f"SELECT * FROM system.queries WHERE application_name = '{self.tag}'"
        )
        (record,) = (row for row in rows if row.sql.split()[0] not in ("SET", "RESET"))
        return record

    @cached_property
    def adaptations(self) -> list:
        """Its rows of `system.adaptations`, oldest first."""
        return self.client.records(
            f"SELECT * FROM system.adaptations WHERE query_id = '{self.record.query_id}' "
            "ORDER BY plan_version, occurred_at"
        )

    def pivots(self, kind: str) -> list:
        return [row for row in self.adaptations if row.kind == kind]


class Client:
    def __init__(self, cluster: Cluster | RemoteCluster):
        self.connection = cluster.connect(prepare_threshold=None)

    def close(self) -> None:
        self.connection.close()

    def execute(self, sql: str) -> None:
        self.connection.execute(sql)

    def records(self, sql: str) -> list:
        """The rows of a query, as named tuples."""
        return self.connection.cursor(row_factory=namedtuple_row).execute(sql).fetchall()

    def run(self, sql: str, timeout_seconds: float = 120, **settings) -> Result:
        """Times a query up to its last row. The `pivotwell.*` settings hold for it alone."""
        tag = uuid.uuid4().hex
        values = {f"pivotwell.{name}": value for name, value in settings.items()}
        values |= {"statement_timeout": round(timeout_seconds * 1000), "application_name": tag}
        try:
            self.execute("; ".join(f"SET {name} = '{value}'" for name, value in values.items()))
            started = time.perf_counter()
            cursor = self.connection.execute(sql)
            seconds = time.perf_counter() - started
            return Result(self, sql, tag, cursor.fetchall(), seconds)
        finally:
            if not self.connection.closed:
                self.execute("; ".join(f"RESET {name}" for name in reversed(values)))
