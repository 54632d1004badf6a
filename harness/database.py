"""A data set loaded into both a cluster and the oracle, with statistics that can be made false."""

from harness.answers import Expected, WrongAnswer
from harness.client import Client, Result
from harness.cluster import Cluster
from harness.datasets import DataSet
from harness.oracle import Oracle
from harness.statistics import Lie, Statistics


class Database:
    """The tables exist for the length of a `with` block, and start with true statistics."""

    def __init__(
        self, cluster: Cluster, data: DataSet, oracle_threads: int = 2, location: str | None = None
    ):
        """The cluster reads a copy of the data at `location`, if one is given."""
        self._location = location or data.folder
        self.cluster = cluster
        self.data = data
        self.tables = data.tables
        self.client = Client(cluster)
        self.oracle = Oracle(self.tables, oracle_threads)
        self._expected: dict[str, Expected] = {}

    def __enter__(self) -> "Database":
        self.create_tables()
        self.statistics = Statistics(self.client, self.tables)
        return self

    def create_tables(self) -> None:
        for name in self.tables:
            location = f"'{self._location}/{name}/'"
            self.client.execute(
                f"CREATE EXTERNAL TABLE {name} STORED AS PARQUET LOCATION {location}"
            )

    def __exit__(self, error_type, *_) -> None:
        if error_type is None and not self.client.connection.closed:
            for name in self.tables:
                self.client.execute(f"DROP TABLE {name}")
        self.client.close()
        self.oracle.close()

    def set_statistics(self, lie: Lie | None) -> None:
        self.statistics.set(lie)

    def expect(self, sql: str) -> Expected:
        if sql not in self._expected:
            self._expected[sql] = self.oracle.expect(sql)
        return self._expected[sql]

    def check(self, sql: str, **settings) -> Result:
        """Runs a query as `Client.run` does, and raises `WrongAnswer` unless DuckDB agrees."""
        __tracebackhide__ = True
        expected = self.expect(sql)
        result = self.client.run(sql, **settings)
        try:
            expected.check(result.rows)
        except WrongAnswer as wrong:
            raise WrongAnswer(f"{wrong}\nwith {settings}:\n{sql}") from None
        return result
