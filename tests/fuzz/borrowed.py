"""Random arguments and formats for the functions that are borrowed from DuckDB, which referees.

    python -m tests.fuzz.borrowed --cases 100000

A call gives DuckDB's answer or is refused. Those that are marked as usual may not be refused.
"""

import argparse
import random
import sys
import tempfile
from collections import Counter
from collections.abc import Callable
from datetime import datetime, timedelta
from pathlib import Path

import duckdb
import psycopg

from harness.cluster import Cluster

ZONES = ["UTC", "Europe/London", "America/New_York", "Asia/Kolkata", "Australia/Lord_Howe"]
PRINTED = [*"aAwudbhBmyYGHIpMSfgjUWVcxXT%", *(f"-{it}" for it in "dmyHIMSj")]
#: At most one of each list is in a usual format.
READ = [["Y", "y"], ["m", "b", "B", "-m"], ["d", "-d"], ["H", "I %p"], ["M"], ["S"], ["f", "g"]]
SEPARATORS = ["", "", " ", "-", "/", ":", ".", ",", "T", "  "]
STEPS = ["minutes", "hours", "days", "weeks", "months", "years", "seconds", "milliseconds"]

#: The call in our dialect, in DuckDB's, and whether it is a usual one.
Case = tuple[str, str, bool]


def moment(rng: random.Random) -> datetime:
    year = rng.choice([2026, 2024, 2000, 1999, rng.randint(1972, 2036)])
    # Years and summer times begin and end near these days.
    day = rng.choice([0, 364, 58, 87, 297, rng.randrange(365)]) + rng.randint(-3, 3)
    micros = rng.choice([0, 43_200 * 10**6, rng.randrange(86_400 * 10**6)])
    return datetime(year, 1, 1) + timedelta(days=day, microseconds=micros)  # noqa: DTZ001


def constant(rng: random.Random) -> str:
    at = moment(rng)
    return rng.choice([f"DATE '{at.date()}'", f"TIMESTAMP '{at}'", f"TIMESTAMPTZ '{at}+00'"])


def format_of(rng: random.Random, fields: list[str], separators: list[str]) -> str:
    return "".join(f"%{field}{rng.choice(separators)}" for field in fields)


def alike(call: str, is_usual: bool = True) -> Case:
    return call, call, is_usual


def strftime(rng: random.Random, _: duckdb.DuckDBPyConnection) -> Case:
    is_usual = rng.random() < 0.9
    fields = rng.choices(PRINTED if is_usual else [*PRINTED, *"nzZeFsDq"], k=rng.randint(1, 5))
    return alike(f"strftime({constant(rng)}, '{format_of(rng, fields, SEPARATORS)}')", is_usual)


def printed(rng: random.Random, duck: duckdb.DuckDBPyConnection, form: str) -> str:
    return duck.execute("SELECT strftime(?::timestamp, ?)", [moment(rng), form]).fetchall()[0][0]


def strptime(rng: random.Random, duck: duckdb.DuckDBPyConnection) -> Case:
    is_usual = rng.random() < 0.4
    fields = [rng.choice(it) for it in rng.sample(READ, rng.randint(1, len(READ)))]
    if not is_usual:
        fields += rng.choices(PRINTED, k=rng.randint(0, 2))
    form = format_of(rng, fields, [" ", "-", ",", "."] if is_usual else SEPARATORS).rstrip()
    text = printed(rng, duck, form)
    for _ in range(0 if is_usual else rng.randint(0, 2)):
        at = rng.randint(0, len(text))
        text = text[:at] + rng.choice(["", "", " ", "0", "9", "a"]) + text[at + rng.randrange(2) :]
    return alike(f"strptime('{text}', '{form}')", is_usual)


def to_timestamp(rng: random.Random, duck: duckdb.DuckDBPyConnection) -> Case:
    """DataFusion's, which reads in UTC. It needs a whole date."""
    fields = [it for it in [rng.choice(["H", "I %p"]), "M", "S", "f"] if rng.random() < 0.6]
    form = "%Y%m%d" + format_of(rng, fields, ["", ":", ".", ","])
    args = f"'{printed(rng, duck, form)}', '{form}'"
    name = rng.choice(["to_timestamp", "to_timestamp_micros"])
    return f"{name}({args}) AT TIME ZONE 'UTC'", f"strptime({args})", "f" not in fields


def time_bucket(rng: random.Random, _: duckdb.DuckDBPyConnection) -> Case:
    is_usual = rng.random() < 0.9
    counts = [rng.randint(1 if is_usual else -2, 40) for _ in range(1 if is_usual else 2)]
    units = rng.sample(STEPS, len(counts))
    step = " ".join(f"{count} {unit}" for count, unit in zip(counts, units, strict=True))
    return alike(f"time_bucket(INTERVAL '{step}', {constant(rng)})", is_usual)


def of_a_moment(rng: random.Random, _: duckdb.DuckDBPyConnection) -> Case:
    fields = "year quarter month week day hour minute second dayofweek isodow dayofyear weekofyear"
    name = rng.choice([*fields.split(), "dayofmonth", "last_day", "epoch", "epoch_ms"])
    at = constant(rng)
    # DuckDB rounds the seconds of an instant twice. Its microseconds give the nearest float.
    return f"{name}({at})", f"epoch_us({at}) / 1e6" if name == "epoch" else f"{name}({at})", True


def between_moments(rng: random.Random, _: duckdb.DuckDBPyConnection) -> Case:
    name = rng.choice(["datediff", "date_diff", "date_sub"])
    unit = rng.choice(["year", "quarter", "month", "week", "day", "hour", "minute", "second"])
    kind = rng.choice(["DATE", "TIMESTAMP", "TIMESTAMPTZ"])
    first = moment(rng)
    last = rng.choice([moment(rng), first + timedelta(hours=rng.uniform(-900, 900))])
    zone = "+00" if kind == "TIMESTAMPTZ" else ""
    return alike(f"{name}('{unit}', {kind} '{first}{zone}', {kind} '{last}{zone}')", False)


def array_sort(rng: random.Random, _: duckdb.DuckDBPyConnection) -> Case:
    items = ", ".join(rng.choices(["NULL", "1", "2", "-3", "10"], k=rng.randint(1, 5)))
    options = [["'ASC'", "'DESC'"], ["'NULLS FIRST'", "'NULLS LAST'"]][: rng.randrange(3)]
    args = ", ".join([f"ARRAY[{items}]::int[]", *map(rng.choice, options)])
    return alike(f"{rng.choice(['array_sort', 'list_sort'])}({args})")


KINDS: list[Callable[[random.Random, duckdb.DuckDBPyConnection], Case]] = [
    *[strftime, strptime, strptime, to_timestamp, time_bucket],
    *[of_a_moment, between_moments, array_sort],
]


def answer(connection: psycopg.Connection | duckdb.DuckDBPyConnection, call: str) -> object:
    """An error is an answer too, unless it is an internal one."""
    try:
        return connection.execute(f"SELECT {call}").fetchall()[0][0]
    except psycopg.errors.InternalError_:
        raise
    except (psycopg.DatabaseError, duckdb.Error) as error:
        return error


def is_same(found: object, expected: object) -> bool:
    """DuckDB prints an era before the time of day."""
    if isinstance(expected, str) and " (BC)" in expected:
        expected = expected.replace(" (BC)", "") + " BC"
    return found == expected


def run(ours: psycopg.Connection, seed: int, cases: int) -> tuple[Counter[str], list[str]]:
    """How many calls of each kind were answered, and the failures."""
    rng, answered, failures = random.Random(seed), Counter[str](), []
    with duckdb.connect() as duck:
        for number in range(cases):
            if number % 50 == 0:
                zone = rng.choice(ZONES)
                ours.execute(f"SET TimeZone = '{zone}'")
                duck.execute(f"SET TimeZone = '{zone}'")
            kind = rng.choice(KINDS)
            call, theirs, is_usual = kind(rng, duck)
            if kind is not array_sort and kind is not of_a_moment:
                call, theirs = f"({call})::text", f"({theirs})::text"
            found, expected = answer(ours, call), answer(duck, theirs)
            if isinstance(found, Exception):
                is_right = not is_usual or isinstance(expected, Exception)
            else:
                is_right = is_same(found, expected)
                answered[kind.__name__] += 1
            if not is_right:
                failures.append(f"{zone}: {call} is {found!r}, not {expected!r}")
    return answered, failures


def main() -> int:
    parser = argparse.ArgumentParser("python -m tests.fuzz.borrowed", description=__doc__)
    parser.add_argument("--cases", type=int, default=5000)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(prefix="pivotwell-fuzz-") as folder,
        Cluster(Path(folder), workers=1) as cluster,
        cluster.connect() as ours,
    ):
        answered, failures = run(ours, options.seed, options.cases)
    print(*failures, f"{dict(answered)} answered, {len(failures)} failed", sep="\n")
    return bool(failures)


if __name__ == "__main__":
    sys.exit(main())
