"""Every way of loading gives the value that a parameter of the same type gives.

scripts/python -m tests.fuzz.loading --rounds 1000

A round draws a column's type, a time zone and a date style. It sends random values as parameters,
and then by `COPY` as text, as CSV and in binary. It also sends Arrow's values of some type, which
need not be the column's, as Flight SQL's parameters and by ingestion.
"""

import argparse
import json
import struct
import sys
import tempfile
import uuid
from collections import Counter
from collections.abc import Callable
from decimal import Decimal
from pathlib import Path
from random import Random

import psycopg
import pyarrow as pa
from adbc_driver_flightsql import dbapi

from harness.cluster import Cluster

VALUES_PER_ROUND = 40
ZONES = ["UTC", "America/New_York", "Asia/Kolkata", "Europe/London", "Africa/Monrovia"]
#: By PostgreSQL's name, Python's.
ENCODINGS = {"UTF8": "utf-8", "WIN1251": "cp1251", "WIN1252": "cp1252", "LATIN1": "latin-1"}
#: Among them are the bytes of each byte order mark, in each of the encodings.
PIECES = ["яю", "юя", "п»ї", "ÿþ", "þÿ", "ï»¿", "\ufeff", "😀", "\\N", "\\.", "NULL"]
PIECES += [*"\t\r\n\\\"',; {}a1"]
DAY = 86_400


def words(random: Random) -> str:
    return "".join(random.choices(PIECES, k=random.randrange(4)))


def whole(random: Random, bits: int) -> int:
    limit = 1 << random.choice([bits - 1, random.randrange(bits)])
    return random.choice([-limit, limit - 1, random.randrange(-limit, limit)])


def real(random: Random) -> float:
    if random.random() < 0.03:
        return random.choice([float("nan"), float("inf"), -0.0, 1e23, 1e-30])
    return random.choice([random.randrange(-99, 99) / 2, random.uniform(-99, 99), 0.1])


def exact(random: Random, scale: int) -> Decimal:
    return Decimal(random.choice([whole(random, 14), 5, -15, 25])).scaleb(-scale)


def ticks(random: Random, per_second: int) -> int:
    """Many lie around an hour that New York skips or repeats."""
    near = random.choice([1772953200, 1793512800, random.randrange(-(2**32), 2**32)])
    fraction = random.choice([0, per_second // 2, per_second - 1, random.randrange(per_second)])
    return (near + random.randrange(-3, 3) * 1800) * per_second + fraction


def day(random: Random) -> str:
    year, one, other = random.randint(1900, 2100), random.randint(1, 12), random.randint(1, 12)
    forms = [f"{year}-{one:02}-{other:02}", f"{one}/{other}/{year}", f"{one}.{other}.{year}"]
    return random.choice([*forms * 3, f"{one} Mar {year} BC", "infinity"])


def clock(random: Random) -> str:
    fraction = random.choice(["", ".5", ".9995", ".1234565", f".{random.randrange(10**6)}"])
    return f"{random.randrange(24):02}:{random.randrange(60):02}:59{fraction}"


def moment(random: Random) -> str:
    date = random.choice([day(random), "2026-03-08", "2026-11-01"])
    zone = random.choice(["", "", "Z", "-03:30", " Asia/Tokyo"])
    return date if date[-1].isalpha() else f"{date} {clock(random)}{zone}"


def document(random: Random) -> str:
    value = random.choice([words(random), 1.5, None, [1, {}], {words(random): True}])
    return json.dumps(value, indent=random.choice([None, 1]), ensure_ascii=False)


def span(random: Random) -> str:
    return f"{whole(random, 8)} mons {whole(random, 8)} days {clock(random)}"


def quoted(text: str) -> str:
    return '"' + text.replace("\\", "\\\\").replace('"', '\\"') + '"'


def some(random: Random, draw: Callable, count: int) -> list:
    return [None if random.random() < 0.1 else draw(random) for _ in range(count)]


#: A column's type, with its family and what draws a text for it.
COLUMNS: dict[str, tuple[str, Callable]] = {
    "boolean": ("boolean", lambda it: it.choice(["t", "FALSE", " yes", "0", "on"])),
    "smallint": ("number", lambda it: f"{whole(it, 16):+}"),
    "int": ("number", lambda it: f" {whole(it, 32)} "),
    "bigint": ("number", lambda it: str(whole(it, 64))),
    **dict.fromkeys(["real", "float8"], ("number", lambda it: repr(real(it)))),
    **dict.fromkeys(
        ["numeric", "numeric(9, 2)", "numeric(38, 10)"],
        ("number", lambda it: str(exact(it, it.randrange(13)))),
    ),
    **dict.fromkeys(["text", "varchar(40)", "char(40)"], ("text", words)),
    "bytea": ("bytes", lambda it: "\\x" + it.randbytes(it.randrange(4)).hex()),
    "uuid": ("uuid", lambda it: str(uuid.UUID(bytes=it.randbytes(16)))),
    **dict.fromkeys(["json", "jsonb"], ("json", document)),
    **dict.fromkeys(
        ["date", "timestamp", "timestamp(0)", "timestamp(3)", "timestamptz", "timestamptz(3)"],
        ("moment", moment),
    ),
    "time": ("span", clock),
    "interval": ("span", span),
}
UNITS = {"s": 1, "ms": 10**3, "us": 10**6, "ns": 10**9}
#: An Arrow type, with its family and what draws a value of it.
SENT: list[tuple[pa.DataType, str, Callable]] = [
    (pa.bool_(), "boolean", lambda it: it.random() < 0.5),
    (pa.int8(), "number", lambda it: whole(it, 8)),
    (pa.int32(), "number", lambda it: whole(it, 16)),
    (pa.int64(), "number", lambda it: whole(it, 64)),
    (pa.uint64(), "number", lambda it: whole(it, 64) % 2**64),
    (pa.float32(), "number", real),
    (pa.float64(), "number", real),
    (pa.decimal128(9, 1), "number", lambda it: exact(it, 1)),
    (pa.decimal128(38, 3), "number", lambda it: exact(it, 3)),
    (pa.decimal256(60, 12), "number", lambda it: exact(it, 12)),
    (pa.binary(), "bytes", lambda it: it.randbytes(it.randrange(4))),
    (pa.binary(3), "bytes", lambda it: it.randbytes(3)),
    (pa.binary(16), "uuid", lambda it: it.randbytes(16)),
    (pa.date32(), "moment", lambda it: ticks(it, 1) // DAY),
    (pa.date64(), "moment", lambda it: ticks(it, 1) // DAY * DAY * 1000),
    *(
        (pa.timestamp(unit, zone), "moment", lambda it, each=each: ticks(it, each))
        for unit, each in UNITS.items()
        for zone in [None, "America/New_York", "+09:30"]
    ),
    (pa.time32("ms"), "span", lambda it: it.randrange(DAY * 10**3)),
    (pa.time64("us"), "span", lambda it: it.randrange(DAY * 10**6)),
    (pa.duration("ms"), "span", lambda it: whole(it, 32)),
    (pa.duration("ns"), "span", lambda it: whole(it, 40) * 1000 + (it.random() < 0.02)),
    (pa.month_day_nano_interval(), "span", lambda it: (whole(it, 8), 1, whole(it, 40) * 1000)),
]


class Rounds:
    def __init__(self, db: psycopg.Connection, flight: dbapi.Connection):
        self.db, self.flight = db, flight
        self.outcomes: Counter[str] = Counter()
        self.findings: list[str] = []

    def play(self, seed: int) -> None:
        self.random = random = Random(seed)
        kind = random.choice([*COLUMNS])
        # No stored array has intervals, or a length for its texts.
        is_list = random.random() < 0.2 and "char" not in kind and kind != "interval"
        family, draw = COLUMNS[kind]
        kind = kind + "[]" if is_list else kind
        settings = f"SET timezone = '{random.choice(ZONES)}'; "
        settings += f"SET DateStyle = 'ISO, {random.choice(['MDY', 'DMY'])}'"
        self.case = f"round {seed}, {kind}, {settings}"
        self.db.execute(f"{settings}; DROP TABLE IF EXISTS t; CREATE TABLE t (v {kind}, id int)")
        with self.flight.cursor() as cursor:
            cursor.executescript(settings)

        def listed(random: Random) -> str:
            items = some(random, draw, random.randrange(3))
            return "{" + ",".join("NULL" if it is None else quoted(it) for it in items) + "}"

        texts = some(random, listed if is_list else draw, VALUES_PER_ROUND)
        self.encoding = random.choice([*ENCODINGS])
        codec = ENCODINGS[self.encoding]
        texts = [it and it.encode(codec, "ignore").decode(codec) for it in texts]
        self.compare(texts, self.bind_texts, self.copy_text, self.copy_csv)
        if self.load(self.bind_texts, texts)[0] is None:
            result = self.db.execute("SELECT v FROM t ORDER BY id", binary=True).pgresult
            self.oid = result.ftype(0)
            fields = [result.get_value(row, 0) for row in range(result.ntuples)]
            self.compare(fields, self.bind_binary, self.copy_binary)

        related = [it for it in SENT if it[1] == family]
        if random.random() < 0.15 or not (related or family == "text"):
            sent = pa.array(texts, random.choice([pa.string(), pa.large_string()]))
        else:
            own, _, draw = random.choice(related if related and random.random() < 0.9 else SENT)
            each = (lambda it: some(it, draw, it.randrange(3))) if is_list else draw
            sent = pa.array(some(random, each, VALUES_PER_ROUND), pa.list_(own) if is_list else own)
        self.case += f", from {sent.type}"
        self.compare(sent, self.bind_arrow, self.ingest)

    def compare(self, values, bind: Callable, *ways: Callable) -> None:
        """If the parameters are refused, so must the load be. Then some values are tried alone."""
        refusal, expected = self.load(bind, values)
        for way in ways:
            error, found = self.load(way, values)
            if error and not refusal and way == self.ingest and "but expression is of" in error:
                # A parameter in `VALUES` is cast. A load assigns, as `INSERT … SELECT` does.
                verdict = "cannot be assigned"
            elif found == expected:
                verdict = "both refused" if error else "the same"
            else:
                verdict, pairs = "a finding", zip(values, found, expected, strict=False)
                shown = error or refusal or next((it for it in pairs if it[1] != it[2]), "rows")
                self.findings.append(
                    f"{self.case}, {way.__name__}: {len(found)} rows for {len(expected)}: {shown}"
                )
            self.outcomes[f"{way.__name__}: {verdict}"] += len(values)
        for at in range(3 if refusal and len(values) > 1 else 0):
            self.compare(values[at : at + 1], bind, *ways)

    def load(self, way: Callable, values) -> tuple[str | None, list]:
        """The error if there is one, and the text of each value that the table then has."""
        self.db.execute("TRUNCATE t")
        try:
            way(values)
        except (psycopg.Error, dbapi.Error) as error:
            if getattr(error, "sqlstate", None) == "XX000":
                self.findings.append(f"{self.case}, {way.__name__}: {error}")
            refusal = str(error)
        else:
            refusal = None
        result = self.db.execute("SELECT v FROM t ORDER BY id").pgresult
        return refusal, [result.get_value(row, 0) for row in range(result.ntuples)]

    def _bind(self, values: list, oid: int, form: int) -> None:
        rows = ", ".join(f"(${at + 1}, {at})" for at in range(len(values)))
        insert, count = f"INSERT INTO t VALUES {rows}".encode(), len(values)
        result = self.db.pgconn.exec_params(insert, values, [oid] * count, [form] * count)
        if result.error_message:
            raise psycopg.errors.error_from_result(result)

    def bind_texts(self, texts: list) -> None:
        self._bind([it if it is None else it.encode() for it in texts], 0, 0)

    def bind_binary(self, fields: list) -> None:
        self._bind(fields, self.oid, 1)

    def bind_arrow(self, values: pa.Array) -> None:
        with self.flight.cursor() as cursor:
            cursor.executemany("INSERT INTO t VALUES (?, ?)", _numbered(values))

    def ingest(self, values: pa.Array) -> None:
        with self.flight.cursor() as cursor:
            cursor.adbc_ingest("t", _numbered(values), mode="append")

    def _copy(self, options: str, data: bytes) -> None:
        cut = self.random.randrange(len(data))
        with self.db.cursor().copy(f"COPY t FROM STDIN ({options})") as copy:
            copy.write(data[:cut])
            copy.write(data[cut:])

    def _copy_lines(self, options: str, fields: list[str], delimiter: str) -> None:
        end = self.random.choice(["\n", "\r\n"])
        lines = "".join(f"{field}{delimiter}{at}{end}" for at, field in enumerate(fields))
        # The first such character of the data is a byte order mark, and no part of a value.
        lines = "\ufeff" * lines.startswith("\ufeff") + lines
        data = lines.encode(ENCODINGS[self.encoding])
        self._copy(f"{options}, ENCODING '{self.encoding}'", data)

    def copy_text(self, texts: list) -> None:
        escapes = str.maketrans({"\\": "\\\\", "\t": "\\t", "\n": "\\n", "\r": "\\r"})
        fields = ["\\N" if it is None else it.translate(escapes) for it in texts]
        self._copy_lines("FORMAT text", fields, "\t")

    def copy_csv(self, texts: list) -> None:
        delimiter = self.random.choice(",;")

        def field(text: str) -> str:
            is_plain = text and not {*text} & {delimiter, *'"\r\n'} and self.random.random() < 0.8
            return text if is_plain else '"' + text.replace('"', '""') + '"'

        fields = ["" if it is None else field(it) for it in texts]
        self._copy_lines(f"FORMAT csv, DELIMITER '{delimiter}'", fields, delimiter)

    def copy_binary(self, fields: list) -> None:
        data = b"PGCOPY\n\xff\r\n\0" + bytes(8)
        for at, field in enumerate(fields):
            data += struct.pack("!hi", 2, -1 if field is None else len(field)) + (field or b"")
            data += struct.pack("!ii", 4, at)
        self._copy("FORMAT binary", data + b"\xff\xff")


def _numbered(values: pa.Array) -> pa.RecordBatch:
    return pa.record_batch({"v": values, "id": pa.array(range(len(values)), pa.int32())})


def run(folder: Path, seeds: range) -> Rounds:
    login = {"username": "ann", "password": "x"}
    with (
        Cluster(folder / "cluster", [folder], workers=2) as cluster,
        cluster.connect(prepare_threshold=None) as db,
        dbapi.connect(f"grpc://{cluster.addresses['flight']}", login, autocommit=True) as flight,
    ):
        rounds = Rounds(db, flight)
        for seed in seeds:
            rounds.play(seed)
    return rounds


def main() -> None:
    parser = argparse.ArgumentParser("python -m tests.fuzz.loading", description=__doc__)
    parser.add_argument("--rounds", type=int, default=1000)
    parser.add_argument("--seed", type=int, default=1, help="of the first round")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        rounds = run(Path(folder), range(options.seed, options.seed + options.rounds))
    counts = (f"{count:>8} {what}" for what, count in sorted(rounds.outcomes.items()))
    print(*rounds.findings, *counts, f"{len(rounds.findings)} findings", sep="\n")
    sys.exit(1 if rounds.findings else 0)


if __name__ == "__main__":
    main()
