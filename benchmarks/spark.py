"""Spark as a peer: executors of the workers' number and size, on the same files.

Its catalog gets true statistics of every column that a query names, and can be told the same lies.
A session that has failed a query is replaced, so that one lack of memory does not spoil the next.
"""

import argparse
import os
import re
import sys
import tempfile
import threading
import time

import sqlglot
from pyspark.sql import SparkSession

from benchmarks.results import Results, Run
from benchmarks.variants import TRUE, Variant
from harness.answers import Expected, WrongAnswer
from harness.datasets import DataSet
from harness.statistics import LIES, Lie, Size

#: All that differs from Spark's defaults, in which adaptive execution and Bloom filters are on.
SETTINGS = {
    "spark.sql.cbo.enabled": "true",
    "spark.sql.cbo.joinReorder.enabled": "true",
    "spark.sql.autoBroadcastJoinThreshold": "64m",
    "spark.sql.adaptive.maxShuffledHashJoinLocalMapThreshold": "64m",
    "spark.sql.session.timeZone": "UTC",
    "spark.locality.wait": "0",
    "spark.executor.extraJavaOptions": "-XX:+UseParallelGC",
    "spark.driver.memory": "8g",
    "spark.driver.maxResultSize": "0",
    "spark.driver.host": "127.0.0.1",
    # Shuffle files are deleted only when the driver collects its garbage.
    "spark.cleaner.periodicGC.interval": "30s",
    "spark.ui.enabled": "false",
    "spark.ui.showConsoleProgress": "false",
    "spark.log.level": "OFF",
}
_SHUFFLE_PARTITIONS_PER_CORE = 4
_WARM_UP_LIMIT_SECONDS = 180
_LEAST_LIMIT_SECONDS = 10
#: A column with this share of distinct values is taken to gain more as its table grows.
_KEY_LIKE = 0.1


class Spark:
    def __init__(self, data: DataSet, size: argparse.Namespace, scratch: str, words: set[str]):
        """`words` are those of the queries, and so include every column that matters."""
        os.environ["SPARK_LOCAL_IP"] = "127.0.0.1"
        number, unit = re.fullmatch(r"(\d+)([MG])iB", size.memory).groups()
        megabytes = int(number) * (1024 if unit == "G" else 1)
        partitions = _SHUFFLE_PARTITIONS_PER_CORE * size.workers * size.slots
        self._settings = SETTINGS | {
            "spark.master": f"local-cluster[{size.workers},{size.slots},{megabytes}]",
            "spark.executor.memory": f"{megabytes}m",
            "spark.sql.shuffle.partitions": str(partitions),
            "spark.local.dir": scratch,
            "spark.sql.warehouse.dir": scratch,
        }
        self._tables, self._told = data.tables, {}
        self._start()
        self._truth = {table: self._analyze(table, words) for table in self._tables}
        self._told = self._truth

    def close(self) -> None:
        self._session.stop()

    def set_statistics(self, lie: Lie | None) -> None:
        sizes = {
            table: Size(known.rowCount().get(), known.sizeInBytes())
            for table, known in self._truth.items()
        }
        false = lie(sizes) if lie else {}
        self._told = self._truth | {
            table: self._resized(self._truth[table], sizes[table], size)
            for table, size in false.items()
        }
        self._tell()

    def run(self, sql: str, limit_seconds: float) -> tuple[list[tuple], float]:
        """The rows, and the seconds until the driver had them all as Arrow."""
        (sql,) = sqlglot.transpile(sql, read="postgres", write="spark")
        timer = threading.Timer(limit_seconds, self._session.sparkContext.cancelAllJobs)
        timer.start()
        try:
            started = time.perf_counter()
            table = self._session.sql(sql).toArrow()
            seconds = time.perf_counter() - started
        finally:
            timer.cancel()
        return list(zip(*(column.to_pylist() for column in table.columns), strict=True)), seconds

    def restart(self) -> None:
        self.close()
        self._start()
        self._tell()

    def _start(self) -> None:
        self._session = SparkSession.builder.config(map=self._settings).getOrCreate()
        self._jvm = self._session._jvm
        self._catalog = self._session._jsparkSession.sessionState().catalog()
        for table, folder in self._tables.items():
            self._session.sql(f"CREATE TABLE {table} USING parquet LOCATION '{folder}'")
            # Waits for the executors, and has them load their classes.
            self._session.sql(f"SELECT count(*) FROM {table}").collect()

    def _analyze(self, table: str, words: set[str]):
        columns = [name for name in self._session.table(table).columns if name.lower() in words]
        which = f"FOR COLUMNS {', '.join(columns)}" if columns else ""
        self._session.sql(f"ANALYZE TABLE {table} COMPUTE STATISTICS {which}")
        return self._catalog.getTableMetadata(self._identifier(table)).stats().get()

    def _tell(self) -> None:
        for table, statistics in self._told.items():
            self._catalog.alterTableStats(self._identifier(table), self._jvm.scala.Some(statistics))
            planned = self._session.table(table)._jdf.queryExecution().optimizedPlan().stats()
            assert planned.rowCount().equals(statistics.rowCount()), f"Spark ignored {table}'s size"

    def _resized(self, statistics, true: Size, false: Size):
        """As if last analyzed at that size: counts of distinct and NULL values follow."""
        factor, columns = false.rows / max(1, true.rows), statistics.colStats()
        for name in str(columns.keys().mkString(" ")).split():
            old = columns.apply(name)
            distinct, nulls = old.distinctCount().get(), old.nullCount().get()
            if distinct > _KEY_LIKE * true.rows:
                distinct = max(1, distinct * factor)
            new = old.copy(
                self._some(min(distinct, false.rows)),
                old.min(),
                old.max(),
                self._some(nulls * factor),
                old.avgLen(),
                old.maxLen(),
                old.histogram(),
                old.version(),
            )
            columns = columns.updated(name, new)
        arguments = self._jvm.java.util.ArrayList()
        to_java = self._jvm.scala.jdk.javaapi.CollectionConverters.asJava
        arguments.addAll(to_java(self._some(false.bytes).toList()))
        arguments.extend([self._some(false.rows), columns])
        return statistics.getClass().getConstructors()[0].newInstance(arguments.toArray())

    def _some(self, number: float):
        """An `Option[BigInt]`. Py4J turns a bare `BigInt` into a long, so Spark must parse it."""
        text = self._jvm.PythonUtils.toScalaMap(
            {"c.version": "2", "c.distinctCount": str(round(number))}
        )
        parser = self._jvm.org.apache.spark.sql.catalyst.catalog.CatalogColumnStat
        return parser.fromMap("t", "c", text).get().distinctCount()

    def _identifier(self, table: str):
        return self._session._jsparkSession.sessionState().sqlParser().parseTableIdentifier(table)


def time_queries(
    data: DataSet,
    queries: dict[str, tuple[str, Expected]],
    variants: list[Variant],
    results: Results,
) -> None:
    """Warms up on every query, then repeats them with true statistics, and tells each lie once."""
    options = argparse.Namespace(**results.setup)
    words = {word for sql, _ in queries.values() for word in re.findall(r"\w+", sql.lower())}
    with tempfile.TemporaryDirectory(prefix="pivotwell-bench-") as scratch:
        spark = Spark(data, options, scratch, words)
        try:
            limits = {}
            for name, query in queries.items():
                usual = _run(spark, name, *query, variants[0], _WARM_UP_LIMIT_SECONDS).seconds
                limit = max(_LEAST_LIMIT_SECONDS, options.patience * usual)
                limits[name] = min(limit, _WARM_UP_LIMIT_SECONDS)
            for variant in variants:
                spark.set_statistics(LIES.get(variant.statistics))
                for name in list(queries) * (options.repeats if variant.statistics == TRUE else 1):
                    results.add(_run(spark, name, *queries[name], variant, limits[name]))
        finally:
            spark.close()


def _run(
    spark: Spark, name: str, sql: str, expected: Expected, variant: Variant, limit: float
) -> Run:
    """A run that fails is charged only the time that it took, which can only flatter Spark."""
    started = time.perf_counter()
    try:
        rows, seconds = spark.run(sql, limit)
        run = Run(name, variant, "right", seconds)
        expected.check(rows)
    except WrongAnswer as wrong:
        run.outcome, run.error = "wrong", str(wrong)
    except Exception as error:
        seconds = time.perf_counter() - started
        outcome = "timed out" if seconds >= limit else "failed"
        run = Run(name, variant, outcome, seconds, error=str(error))
        if outcome == "failed":
            spark.restart()
    print(f"{name} ({variant}): {run.outcome}, {run.seconds:.2f} s", file=sys.stderr)
    return run
