"""Every type, with its extreme values and nested, is exported and read back.

scripts/python -m tests.fuzz.exports [--only interval]

Each column goes to CSV and to Parquet, from the coordinator and from workers, to a disk or bucket.
Pivotwell reads it back, and so does PostgreSQL from CSV, and pyarrow and DuckDB from Parquet. An
export may be refused only for a reason in `REFUSALS`.
"""

import argparse
import contextlib
import itertools
import re
import sys
import tempfile
import uuid
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from decimal import Decimal
from pathlib import Path

import duckdb
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq

from harness import s3
from harness.cluster import Cluster
from harness.postgres import Postgres

_TEXTS = [
    "",
    " a, b ",
    "NULL",
    "null",
    "\\.",
    "\\N",
    '"{\\}',
    "\r",
    "a\r\nb",
    "\ufeffa",
    "é😀",
    "\t",
]
_INSTANTS = ["4713-01-01 00:00:00+00 BC", "1883-11-18 12:00:00+00", "1960-01-01 00:00:00.5+00"]
#: Each has a bug's worth of trouble, or is the last of its type.
WRITTEN = {
    "bool": ["t", "f"],
    "int2": ["-32768", "32767"],
    "int4": ["-2147483648", "2147483647"],
    "int8": ["-9223372036854775808", "9223372036854775807"],
    "float4": ["NaN", "-Infinity", "Infinity", "-0", "1e-45", "3.4028235e38", "0.1"],
    "float8": ["NaN", "-Infinity", "-0", "5e-324", "0.1", "1.7976931348623157e308", "1e23"],
    "numeric(38,0)": ["9" * 38, "-" + "9" * 38],
    "numeric(38,38)": ["0." + "9" * 38, "-0." + "0" * 37 + "1"],
    "numeric(9,2)": ["-9999999.99", "0.10"],
    "numeric(18,4)": ["99999999999999.9999", "0"],
    "numeric(1,0)": ["-9", "9"],
    "numeric": ["-999999999999999999.99999999999999999999", "0.00000000000000000001", "1.5", "0"],
    "text": _TEXTS,
    "varchar(3)": ["", "a  ", "é😀,"],
    "char(3)": ["", "a", " b"],
    "bytea": ["\\x", "\\x005c2220", " a ", "\\xff"],
    "uuid": ["ffffffff-0000-0000-0000-000000000001", "00000000-0000-0000-0000-000000000000"],
    "json": ['{"b":1,  "a": [1e400, "b,\\"c"], "a":\n2}', "null", '""', " 1 "],
    "jsonb": ['{"b": 1.10, "a": [1, "b,\\"c"]}', "null", '""', "[]"],
    "date": ["4713-01-01 BC", "0001-12-31 BC", "0001-01-01", "1582-10-10", "200000-12-31"],
    "time": ["00:00", "23:59:59.999999", "24:00"],
    "timestamp": ["4713-01-01 00:00:00.000001 BC", "200000-12-31 23:59:59.999999", "1969-12-31"],
    "timestamp(0)": ["4713-01-01 00:00:01 BC", "1969-12-31 23:59:59", "200000-12-31"],
    "timestamp(3)": ["0001-01-01 00:00:00.001", "1969-12-31 23:59:59.999"],
    "timestamptz": [*_INSTANTS, "200000-12-31 23:59:59.999999+00", "2026-10-25 00:30:00+00"],
    "timestamptz(0)": ["0044-03-15 12:00:00+00 BC", "1960-01-01 00:00:00+00"],
    "interval": ["-1 day -00:00:00.000001", "3 days 23:00:00", "0", "100000000 days"],
    "interval ": ["178000000 years", "-1 mon 1 day -1 second", "36 hours", "2562047 hours"],
}

#: One more is `infinity` to DuckDB.
_LONG = 2**63 - 2
_WITH_NUL = pa.array(["a\0b"])
#: Types that only other programs' files have.
IN_FILES = [
    pa.array([-128, 127], pa.int8()),
    pa.array([0, 255], pa.uint8()),
    pa.array([0, 2**16 - 1], pa.uint16()),
    pa.array([0, 2**32 - 1], pa.uint32()),
    pa.array([0, 2**64 - 1], pa.uint64()),
    pa.array([0.1, -65504.0, 6e-8], pa.float32()).cast(pa.float16()),
    pa.array([Decimal("9" * 66 + "." + "9" * 10), Decimal("-1e-10")], pa.decimal256(76, 10)),
    pa.array([Decimal("-99.9"), Decimal(0)], pa.decimal32(3, 1)),
    pa.array([-_LONG, _LONG, -1, 1], pa.timestamp("ns")),
    pa.array([-_LONG, _LONG, -1, 1], pa.timestamp("ns", "Asia/Tokyo")),
    pa.array([-1, 253402300799], pa.timestamp("s", "-09:30")),
    pa.array([-86_400_000, 86_400_000], pa.date64()),
    pa.array([1_000, 86_399_999_999_000], pa.time64("ns")),
    pa.array([1, 86_399], pa.time32("s")),
    pa.array([-1, 90_000], pa.duration("s")),
    pa.array([-1, 90_000_001], pa.duration("ms")),
    pa.array([-1, 90_000_000_001], pa.duration("us")),
    pa.array([-1_000, 1, 90_000_000_000_001], pa.duration("ns")),
    pa.array([b"\0\xff,", b"abc"], pa.binary(3)),
    pa.array([b"\xff" * 16], pa.binary(16)),
    pa.array(_TEXTS, pa.large_string()),
    pa.array(_TEXTS).dictionary_encode(),
    _WITH_NUL,
]

#: What the documents say is refused.
REFUSALS = ["a struct or a map to CSV", "an array of arrays to CSV", "a NUL byte to CSV"]
REFUSALS += ["an interval with"]
#: Parquet has no type for durations, and DuckDB reads Arrow's as counts. Its own decimals end at 38
#: digits, and its instants at microseconds.
BEYOND_DUCKDB = ["interval", "duration", "decimal256", "timestamp[ns, tz"]

#: How a value is nested, and how it is taken out again.
_SHAPES = {
    "array": ("ARRAY[v, NULL, v]", "v"),
    "struct": ("named_struct('a', v, 'b', id)", "(v).a"),
    "arrays": ("ARRAY[ARRAY[v], ARRAY[v]]", "v"),
    "structs": ("ARRAY[named_struct('a', ARRAY[v]), NULL]", "(v[1]).a"),
    "map": ("map(ARRAY['k'], ARRAY[v])", "map_values(v)"),
}
_CSV_OPTIONS = ["", ", HEADER", ", DELIMITER ':', NULL 'NULL'", ", QUOTE '''', ESCAPE '\\'"]
_ZONES = ["UTC", "Africa/Monrovia", "America/St_Johns"]


@dataclass
class Case:
    name: str
    #: It has the columns `id` and `v`.
    query: str
    #: What `v` is declared as, if it can be.
    kind: str | None = None
    #: Whether PostgreSQL gives the query the same rows.
    is_portable: bool = False
    #: What is compared of it. A struct's own text depends on how its fields are kept.
    shown: str = "v"
    #: A text with one is neither stored, nor sent to a PostgreSQL client.
    has_nul: bool = False

    def texts(self, db: psycopg.Connection, query: str) -> list[bytes | None]:
        marked = rf"regexp_replace(({self.shown})::text, '\x00', '<NUL>', 'g')"
        shown = marked if self.has_nul else self.shown
        result = db.execute(f"SELECT {shown} FROM ({query}) AS it ORDER BY id").pgresult
        texts = [result.get_value(row, 0) for row in range(result.ntuples)]
        # A column of Parquet has one scale, and a plain `numeric` one for each value.
        if self.name.split()[0] == "numeric":
            return [it and re.sub(rb"(\.\d*[1-9])0+\b|\.0+\b", rb"\1", it) for it in texts]
        return texts


def cases(db: psycopg.Connection, folder: Path) -> Iterator[Case]:
    plain = []
    for kind, texts in WRITTEN.items():
        rows = [f"({at}, '{text}'::{kind})" for at, text in enumerate(texts)]
        values = f"(VALUES {', '.join(rows)}, (-1, NULL::{kind})) AS given (id, v)"
        plain.append(Case(kind, f"SELECT id, v FROM {values}", kind, is_portable=True))
    for at, values in enumerate(IN_FILES):
        has_nul = values is _WITH_NUL
        values = values.take(pa.array([*range(len(values)), None]))
        ids = pa.array(range(len(values)), pa.int32())
        pq.write_table(pa.table({"id": ids, "v": values}), path := folder / f"in_{at}.parquet")
        db.execute(f"CREATE OR REPLACE EXTERNAL TABLE in_{at} STORED AS PARQUET LOCATION '{path}'")
        plain.append(Case(f"Arrow's {values.type}", f"SELECT id, v FROM in_{at}", has_nul=has_nul))
    for case in plain:
        yield case
        for shape, (nested, shown) in _SHAPES.items():
            query = f"SELECT id, CASE WHEN id <> 1 THEN {nested} END AS v FROM ({case.query}) AS it"
            kind = f"{case.kind}[]" if case.kind and shape == "array" else None
            kind = None if "char" in case.name else kind
            yield Case(f"{case.name} in {shape}", query, kind, bool(kind), shown, case.has_nul)


class Trips:
    def __init__(self, db, postgres, store: s3.Store, folder: Path):
        self.db, self.postgres, self.store, self.folder = db, postgres, store, folder
        self.outcomes: Counter[str] = Counter()
        self.findings: list[str] = []
        self._turns = itertools.count()

    def make(self, case: Case) -> None:
        for form, is_folder in itertools.product(["csv", "parquet"], [False, True]):
            turn, name = next(self._turns), uuid.uuid4().hex
            root = f"s3://lake/{name}" if turn % 3 == 0 else self.folder / name
            (self.folder / name).mkdir()
            target = f"{root}/out/" if is_folder else f"{root}/out.{form}"
            options = f"FORMAT {form}" + (_CSV_OPTIONS[turn % 7 % 4] if form == "csv" else "")
            self.db.execute(f"SET TIME ZONE '{_ZONES[turn % 5 % 3]}'")
            with self._step(case, f"to {form}", f"{target} ({options})") as outcome:
                try:
                    self.db.execute(f"COPY ({case.query}) TO '{target}' ({options})")
                except psycopg.errors.FeatureNotSupported as error:
                    assert any(reason in str(error) for reason in REFUSALS), error
                    outcome[0] = "refused"
                    continue
                finally:
                    self.db.execute(f"SET TIME ZONE '{_ZONES[turn % 2 * 2]}'")
                self._read_back(case, form, target, options, self._files(root, name, form))

    def _files(self, root, name: str, form: str) -> list[Path]:
        for key, content in self.store.objects(f"s3://lake/{name}/").items():
            (self.folder / name / key.replace("/", "_")).write_bytes(content)
        return sorted((self.folder / name).rglob(f"*.{form}"))

    def _read_back(self, case: Case, form: str, target: str, options: str, files: list[Path]):
        db, expected = self.db, case.texts(self.db, case.query)
        with self._step(case, f"from {form}, by COPY", options) as outcome:
            db.execute("DROP TABLE IF EXISTS back")
            try:
                columns = f"(id int, v {case.kind})" if case.kind else f"AS {case.query} LIMIT 0"
                db.execute(f"CREATE TABLE back {columns}")
            except psycopg.errors.FeatureNotSupported:
                outcome[0] = "no stored table has the type"
            else:
                try:
                    db.execute(f"COPY back FROM '{target}' ({options})")
                except psycopg.errors.CharacterNotInRepertoire as error:
                    assert case.has_nul, error
                    outcome[0], loaded = "refused", []
                else:
                    assert not case.has_nul, "a NUL was stored"
                    loaded = expected
                _compare(case.texts(db, "SELECT * FROM back"), loaded)
        if form == "csv":
            if case.kind and options == "FORMAT csv, HEADER":
                with self._step(case, "from csv, in place"):
                    where = f"(id int, v {case.kind}) STORED AS CSV LOCATION '{target}'"
                    db.execute(f"CREATE OR REPLACE EXTERNAL TABLE there {where}")
                    _compare(case.texts(db, "SELECT * FROM there"), expected)
            return self._by_postgres(case, options, files) if case.is_portable else None
        for columns in ["", f"(id int, v {case.kind})"][: 1 + bool(case.kind)]:
            with self._step(case, "from parquet, in place", columns):
                where = f"STORED AS PARQUET LOCATION '{target}'"
                db.execute(f"CREATE OR REPLACE EXTERNAL TABLE there {columns} {where}")
                _compare(case.texts(db, "SELECT * FROM there"), expected)
        for reader, copy in [("pyarrow", _copy_by_pyarrow), ("DuckDB", _copy_by_duckdb)]:
            if reader == "DuckDB" and any(kind in case.name for kind in BEYOND_DUCKDB):
                continue
            with self._step(case, f"from parquet, by {reader}"):
                copy(files, path := files[0].parent / f"_{reader}")
                db.execute(
                    f"CREATE OR REPLACE EXTERNAL TABLE there STORED AS PARQUET LOCATION '{path}'"
                )
                _compare(case.texts(db, "SELECT * FROM there"), expected)

    def _by_postgres(self, case: Case, options: str, files: list[Path]) -> None:
        with self._step(case, "from csv, by PostgreSQL", options):
            server = self.postgres
            server.execute(f"DROP TABLE IF EXISTS back; CREATE TABLE back (id int, v {case.kind})")
            for file in files:
                with server.cursor().copy(f"COPY back FROM STDIN ({options})") as copy:
                    copy.write(file.read_bytes())
            _compare(case.texts(server, "TABLE back"), case.texts(server, case.query))

    @contextlib.contextmanager
    def _step(self, case: Case, step: str, detail: str = "") -> Iterator[list[str]]:
        outcome = ["the same" if step.startswith("from") else "written"]
        try:
            yield outcome
        except (AssertionError, psycopg.Error, pa.ArrowException, OSError, duckdb.Error) as error:
            outcome[0] = "a finding"
            self.findings.append(f"{case.name}, {step}: {error} {detail}".replace("\n", " "))
        finally:
            self.outcomes[f"{step}: {outcome[0]}"] += 1


def _compare(found: list, expected: list) -> None:
    different = [pair for pair in itertools.zip_longest(found, expected) if pair[0] != pair[1]]
    assert len(found) == len(expected) and not different, f"found, and expected: {different[:2]}"


def _copy_by_pyarrow(files: list[Path], to: Path) -> None:
    """What another program writes of an export shows what it has read."""
    tables = [pq.ParquetFile(it, page_checksum_verification=True).read() for it in files]
    pq.write_table(pa.concat_tables(tables), to)


def _copy_by_duckdb(files: list[Path], to: Path) -> None:
    duckdb.sql(f"COPY (FROM read_parquet({[str(it) for it in files]})) TO '{to}' (FORMAT parquet)")


def run(folder: Path, is_wanted=lambda number, name: True) -> Trips:
    with (
        s3.Store() as store,
        contextlib.closing(Postgres()) as server,
        psycopg.connect(server.url, autocommit=True, prepare_threshold=None) as postgres,
        Cluster(
            folder / "cluster",
            [folder, "s3://lake"],
            workers=2,
            environment=s3.environment(store.url),
        ) as cluster,
        cluster.connect(prepare_threshold=None) as db,
    ):
        store.client.create_bucket(Bucket="lake")
        trips = Trips(db, postgres, store, folder)
        for number, case in enumerate(cases(db, folder)):
            if is_wanted(number, case.name):
                trips.make(case)
    return trips


def main() -> None:
    parser = argparse.ArgumentParser("python -m tests.fuzz.exports", description=__doc__)
    parser.add_argument("--only", default="", help="the cases with this in their names")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        trips = run(Path(folder), lambda _, name: options.only in name)
    counts = (f"{count:>8} {what}" for what, count in sorted(trips.outcomes.items()))
    print(*trips.findings, *counts, f"{len(trips.findings)} findings", sep="\n")
    sys.exit(1 if trips.findings else 0)


if __name__ == "__main__":
    main()
