"""The data sets that tests and benchmarks query, made on first use and cached.

A data set is a folder with one folder of Parquet files for each table. It appears whole or not
at all, and several processes may ask for it at once: one makes it while the others wait.
"""

import fcntl
import hashlib
import math
import shutil
import subprocess
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import duckdb
import duckdb_extensions

from harness import paths

#: Each of these keeps half of its queries in a folder `held_out`, for the final measurement.
HALVED_SUITES = ("keys", "nulls", "wide", "clicks", "groups", "warehouse")
SUITES = ("tpch", "tpcds", "freight", "music", *HALVED_SUITES)
FREIGHT_TABLES = (
    *("campaigns", "carriers", "claims", "contracts", "customers", "depots", "documents"),
    *("invoices", "lanes", "payments", "rates", "scans", "shipments", "vehicles"),
)

_BENCHMARKS = paths.ROOT / "benchmarks"
_TPC_GENERATORS = {"tpch": "dbgen", "tpcds": "dsdgen"}
_MOST_FILES_PER_TABLE = 16


@dataclass(frozen=True)
class DataSet:
    folder: Path

    @property
    def tables(self) -> dict[str, Path]:
        """Each table's folder, by name."""
        return {file.parent.name: file.parent for file in sorted(self.folder.glob("*/*.parquet"))}


def dataset(suite: str, scale: float, seed: int = 1, disorder: float = 0) -> DataSet:
    """The tables of a suite at a scale. TPC's are the same for every seed.

    `disorder` is the share of each table's rows that is moved to random places.
    """
    if disorder and suite != "freight":
        raise ValueError(f"only freight can be made with disorder, and not {suite}")
    name = f"{suite}-{scale:g}"
    if suite in _TPC_GENERATORS:
        return DataSet(cached(name, lambda folder: _make_tpc(suite, scale, folder)))
    name += "" if seed == 1 else f"-seed-{seed}"
    if suite == "freight":
        name += f"-disorder-{disorder:g}" if disorder else ""
        return DataSet(cached(name, lambda folder: _make_freight(scale, seed, disorder, folder)))
    return from_ddl(suite, (_BENCHMARKS / suite / "tables.ddl").read_text(), scale, seed)


def from_ddl(name: str, ddl: str, scale: float, seed: int) -> DataSet:
    """The tables that DuckDB creates by `ddl`, which may use the benchmarks' macros."""
    name += f"-{scale:g}" + ("" if seed == 1 else f"-seed-{seed}")
    return DataSet(cached(name, lambda folder: _make_from_ddl(ddl, scale, seed, folder)))


def from_script(script: Path) -> DataSet:
    """The tables that a DuckDB script creates, each in several files."""
    sql = script.read_text()

    def make(folder: Path) -> None:
        with duckdb.connect() as db:
            db.execute(sql)
            _export_all(db, folder, least_rows_per_file=4)

    digest = hashlib.sha256(sql.encode()).hexdigest()[:12]
    return DataSet(cached(f"{script.stem}-{digest}", make))


def queries(suite: str) -> dict[str, str]:
    """The text of each query of a suite, by name."""
    if suite not in _TPC_GENERATORS:
        return _read_queries(_BENCHMARKS / suite)
    with _with_extension(suite) as db:
        numbered = db.execute(f"SELECT query_nr, query FROM {suite}_queries()").fetchall()
    return {f"{number:02}": sql.strip().rstrip(";") for number, sql in numbered}


def held_out_queries(suite: str) -> dict[str, str]:
    """The queries that nobody may tune to. Only `HALVED_SUITES` have any."""
    return _read_queries(_BENCHMARKS / suite / "held_out")


def cached(name: str, make: Callable[[Path], None]) -> Path:
    """A folder of the data folder, which `make` fills if it is not there yet."""
    folder = paths.DATA / name
    paths.DATA.mkdir(parents=True, exist_ok=True)
    with open(paths.DATA / f".{name}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not folder.exists():
            partial = paths.DATA / f".{name}.partial"
            shutil.rmtree(partial, ignore_errors=True)
            partial.mkdir()
            make(partial)
            partial.rename(folder)
    return folder


def _read_queries(folder: Path) -> dict[str, str]:
    return {it.stem: it.read_text().strip().rstrip(";") for it in sorted(folder.glob("*.sql"))}


def _with_extension(name: str, database: str = ":memory:") -> duckdb.DuckDBPyConnection:
    db = duckdb.connect(database)
    db.execute("SET enable_progress_bar = false")
    duckdb_extensions.import_extension(name, con=db)
    db.execute(f"LOAD {name}")
    return db


def _make_tpc(suite: str, scale: float, folder: Path) -> None:
    scratch = folder / "scratch.duckdb"
    with _with_extension(suite, str(scratch)) as db:
        db.execute(f"CALL {_TPC_GENERATORS[suite]}(sf = {scale})")
        _export_all(db, folder, least_rows_per_file=100_000)
    scratch.unlink()
    (folder / "queries").mkdir()
    for name, sql in queries(suite).items():
        (folder / "queries" / f"{name}.sql").write_text(f"{sql};\n")


def _export_all(db: duckdb.DuckDBPyConnection, folder: Path, least_rows_per_file: int) -> None:
    for (table,) in db.execute("SHOW TABLES").fetchall():
        (folder / table).mkdir()
        (rows,) = db.execute(f"SELECT coalesce(max(rowid) + 1, 1) FROM {table}").fetchone()
        per_file = max(least_rows_per_file, math.ceil(rows / _MOST_FILES_PER_TABLE))
        for number, start in enumerate(range(0, rows, per_file)):
            part = f"SELECT * FROM {table} WHERE rowid >= {start} AND rowid < {start + per_file}"
            db.execute(f"COPY ({part}) TO '{folder / table}/{number:05}.parquet'")


def _make_freight(scale: float, seed: int, disorder: float, folder: Path) -> None:
    flags = ["--scale", f"{scale:g}", "--seed", str(seed), "--out", str(folder)]
    flags += ["--disorder", str(disorder)] if disorder else []
    subprocess.run([paths.PROGRAM, "generate", *flags], check=True, stdout=subprocess.DEVNULL)


def _make_from_ddl(ddl: str, scale: float, seed: int, folder: Path) -> None:
    spill = folder / "spill"
    with duckdb.connect(config={"temp_directory": str(spill)}) as db:
        db.execute("SET enable_progress_bar = false")
        db.execute(f"CREATE MACRO scale() AS {scale}; CREATE MACRO seed() AS {seed}")
        db.execute((_BENCHMARKS / "macros.ddl").read_text())
        db.execute(ddl)
        _export_all(db, folder, least_rows_per_file=100_000)
