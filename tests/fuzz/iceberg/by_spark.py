"""Spark as a writer: rows through SQL, and the table's shape through Iceberg's Java interface."""

import os
import random
import subprocess
import sys
from pathlib import Path

from pyiceberg import types as t
from pyiceberg.schema import Schema

from harness import datasets, maven
from tests.fuzz.iceberg.by_pyiceberg import as_arrow
from tests.fuzz.iceberg.history import KEY

#: Iceberg's runtime is built for one minor version of Spark, which is not that of the benchmarks.
PYSPARK = "pyspark==4.1.4"
RUNTIME = "org.apache.iceberg:iceberg-spark-runtime-4.1_2.13:1.12.0"
_UPKEEP = [
    "rewrite_data_files(table => '{}', options => map('min-input-files', '2'))",
    "rewrite_manifests('{}')",
    "rewrite_position_delete_files(table => '{}', options => map('rewrite-all', 'true'))",
    "expire_snapshots(table => '{}', older_than => now(), clean_expired_metadata => true)",
]


def _start(folder: Path):
    def install(into: Path) -> None:
        pip = [sys.executable, "-m", "pip", "install", "--quiet", "--target", into, PYSPARK]
        subprocess.run(pip, check=True)

    packages = datasets.cached(PYSPARK.replace("==", "-"), install)
    sys.path.insert(0, str(packages))
    os.environ |= {"SPARK_LOCAL_IP": "127.0.0.1", "SPARK_HOME": str(packages / "pyspark")}
    from pyspark.sql import SparkSession

    settings = {
        "spark.master": "local[2]",
        "spark.driver.memory": "2g",
        "spark.driver.extraClassPath": str(maven.jar(RUNTIME)),
        "spark.driver.extraJavaOptions": "-XX:+UseSerialGC",
        "spark.local.dir": str(folder),
        "spark.log.level": "OFF",
        "spark.ui.enabled": "false",
        "spark.ui.showConsoleProgress": "false",
        "spark.sql.caseSensitive": "true",
        "spark.sql.codegen.wholeStage": "false",
        "spark.sql.session.timeZone": "UTC",
        "spark.sql.shuffle.partitions": "2",
        "spark.sql.warehouse.dir": str(folder / "unused"),
        "spark.sql.extensions": "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions",
        "spark.sql.catalog.lake": "org.apache.iceberg.spark.SparkCatalog",
        "spark.sql.catalog.lake.type": "hadoop",
        "spark.sql.catalog.lake.cache-enabled": "false",
        "spark.sql.catalog.lake.warehouse": f"file://{folder}",
    }
    return SparkSession.builder.config(map=settings).getOrCreate()


class Spark:
    versions = [1, 2, 2, 3]

    def __init__(self, folder: Path):
        self._folder, self._spark = folder, _start(folder)
        self._java = self._spark._jvm.org.apache.iceberg
        self._tables = self._java.hadoop.HadoopTables(self._spark._jsc.hadoopConfiguration())

    @property
    def _table(self):
        return self._tables.load(self._location)

    def _type(self, kind: t.IcebergType):
        holder = Schema(t.NestedField(1, "it", kind)).model_dump_json()
        return self._java.SchemaParser.fromJson(holder).findType("it")

    def _frame(self, rows: list[dict]):
        from pyspark.sql.pandas.types import to_arrow_schema

        schema = self._spark.table(self._name).schema
        return self._spark.createDataFrame(as_arrow(rows, to_arrow_schema(schema), str), schema)

    def create(self, name, schema, properties) -> None:
        self._name, self._location = f"lake.fuzz.{name}", f"file://{self._folder}/fuzz/{name}"
        columns = self._java.SchemaParser.fromJson(schema.model_dump_json())
        whole = self._java.PartitionSpec.unpartitioned()
        self._tables.create(columns, whole, properties, self._location)

    def metadata_location(self) -> str:
        return self._table.operations().current().metadataFileLocation()

    def schema(self) -> Schema:
        return Schema.model_validate_json(self._java.SchemaParser.toJson(self._table.schema()))

    def partition_fields(self) -> list[str]:
        fields = self._table.spec().fields()
        return [it.name() for it in fields if it.transform().toString() != "void"]

    def read(self) -> list[dict]:
        return self._spark.table(self._name).toArrow().to_pylist()

    def append(self, rows) -> None:
        self._frame(rows).writeTo(self._name).append()

    def delete(self, keys) -> None:
        self._spark.sql(f"DELETE FROM {self._name} WHERE {KEY} IN ({', '.join(map(str, keys))})")

    def update(self, rows) -> None:
        self._frame(rows).createOrReplaceTempView("changed")
        self._spark.sql(
            f"MERGE INTO {self._name} t USING changed c ON t.{KEY} = c.{KEY} "
            "WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *"
        )

    def add_column(self, parent, name, kind) -> None:
        self._table.updateSchema().addColumn(
            ".".join(parent) or None, name, self._type(kind)
        ).commit()

    def drop_column(self, path) -> None:
        self._table.updateSchema().deleteColumn(".".join(path)).commit()

    def rename_column(self, path, name) -> None:
        self._table.updateSchema().renameColumn(".".join(path), name).commit()

    def widen_column(self, path, kind) -> None:
        self._table.updateSchema().updateColumn(".".join(path), self._type(kind)).commit()

    def move_first(self, path) -> None:
        self._table.updateSchema().moveFirst(".".join(path)).commit()

    def add_partition(self, path, transform, name) -> None:
        function = self._java.transforms.Transforms.fromString(transform)
        term = self._java.expressions.Expressions.transform(".".join(path), function)
        self._table.updateSpec().addField(name, term).commit()

    def drop_partition(self, name) -> None:
        self._table.updateSpec().removeField(name).commit()

    def rename_partition(self, name, new_name) -> None:
        self._table.updateSpec().renameField(name, new_name).commit()

    def upgrade(self) -> None:
        version = min(3, self._table.operations().current().formatVersion() + 1)
        changes = self._table.updateProperties().set("format-version", str(version))
        changes.set("write.delete.mode", "merge-on-read").commit()

    def maintain(self, rng: random.Random) -> None:
        self._spark.sql(f"CALL lake.system.{rng.choice(_UPKEEP).format(self._name)}").collect()
