"""Every registered function, with huge and odd arguments, beside a well-behaved client.

scripts/python -m tests.fuzz.calls --statements 100000 --seed 1

Any answer or error will do. What must hold is that the bystander sees no error and no long wait, no
node stays down, no worker passes its budget, and every statement ends soon after its timeout.
"""

import argparse
import random
import resource
import select
import sys
import tempfile
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

import psycopg
from psycopg.pq import DiagnosticField

from harness.bystander import MIB, Bystander, MemoryWatch
from harness.cluster import Cluster

_TIMEOUT_SECONDS = 1
#: A statement that has not ended by then is a finding.
_PATIENCE_SECONDS = 20
#: Keeps a coordinator that breaks its own bounds from taking the machine with it.
_COORDINATOR_DATA_BYTES = 12 << 30

#: For each kind of argument, an ordinary value and then the others.
_VALUES = {
    "int": [
        *["2", "0", "-1", "70000", "30000000", "2147483647", "(-2147483647 - 1)"],
        *["100000000000000", "9223372036854775807", "(-9223372036854775807 - 1)"],
    ],
    "text": [
        *["'a'", "''", "'g'", "'day'", "'%'", "'\\'", "'(.*)'", "'(a*)*b'", "'.{1000}{1000}'"],
        *["'%2000000000s'", "'%1$2000000000s'", "'List(Int64)'", "'FixedSizeBinary(2000000000)'"],
        *[
            "'[1]'",
            "'sha256'",
            "'FixedSizeList(2000000000, Int64)'",
            "'base64'",
            "'é😀'",
            "repeat('a', 300000)",
        ],
        *[
            "repeat('ab,', 500000)",
            "repeat('é', 4000000)",
            "repeat('\\1', 50000)",
            "repeat('%a', 20000)",
        ],
        *["repeat('(', 100000)", "repeat('[', 100000)", "repeat('9', 100000)"],
        *["repeat('YYYY', 50000)", "repeat('{\"a\":', 50000)", "repeat('List(', 50000)"],
    ],
    "list": [
        *["ARRAY[1, 2]", "ARRAY[]::bigint[]", "ARRAY[NULL, 9223372036854775807]"],
        *["range(30000)", "range(200000)", "range(600000)", "array_repeat(range(300), 300)"],
        *["string_to_array(repeat('a,', 50000), ',')", "ARRAY[repeat('a', 1000000)]"],
    ],
    "float": [
        "0.5::float8",
        "'NaN'::float8",
        "'-Infinity'::float8",
        "1e308::float8",
        "1e-320::float8",
    ],
    "numeric": ["1.5", "99999999999999999999999999999999999999", "0.00000000000000000000000000001"],
    "time": [
        *["TIMESTAMP '2020-02-29 12:00'", "TIMESTAMP '0001-01-01'", "TIMESTAMP '9999-12-31'"],
        *["DATE '0001-01-01'", "DATE '9999-12-31'", "TIMESTAMPTZ '2262-04-11 23:47:16+00'"],
    ],
    "interval": [
        *["INTERVAL '1 day'", "INTERVAL '0'", "INTERVAL '1 microsecond'", "INTERVAL '-1 second'"],
        *["INTERVAL '178000000 years'", "INTERVAL '1 month -30 days'"],
    ],
    "json": [
        "'[1]'::json",
        "('[' || repeat('1,', 500000) || '1]')::json",
        "repeat('[', 99999)::json",
    ],
    "bool": ["true", "false"],
    "bytes": ["'a'::bytea", "''::bytea", "repeat('a', 1000000)::bytea"],
    "row": ["named_struct('a', 1)", "named_struct('a', range(100000))"],
    "map": ["map(['a'], [1])", "map(range(30000), range(30000))"],
    "lambda": ["x -> x", "x -> range(100000)", "x -> repeat('a', 1000000)", "x -> true"],
}
_KINDS, _WEIGHTS = list(_VALUES), [8, 8, 4, 2, 1, 2, 1.5, 0.7, 0.7, 0.5, 0.3, 0.3, 0.3]
_SOURCES = ["parts", "parts", "parts", "generate_series(1, 20000) g(v)"]
#: The kinds of arguments with which every function is tried first, and then with random ones.
_USUAL_SHAPES = """; int; text; list; float; time; bool; json; json text; bytes; map; interval;
    int int; text int; text text; list int; int list; list list; list text; list lambda;
    float float; text time; time text; time time; interval time; map text; row text; bytes text;
    int int int; text int int; text int text; text text text; text text int; list int int;
    list text text; time time interval; int float int; float float float; text text text text;
    text text int text; list int int int"""


@dataclass
class Tally:
    states: Counter = field(default_factory=Counter)
    findings: list[str] = field(default_factory=list)
    #: A statement for each function that ended in an internal error. Those hurt nobody else.
    panics: dict[str, str] = field(default_factory=dict)
    #: For each function, the kinds of arguments that it has accepted.
    shapes: dict[str, list[tuple[str, ...]]] = field(default_factory=lambda: defaultdict(list))
    probed: set[str] = field(default_factory=set)


class Caller:
    """One hostile client."""

    def __init__(self, cluster: Cluster, seed: str, tally: Tally):
        self._cluster, self._rng, self._tally = cluster, random.Random(seed), tally
        self._connection: psycopg.Connection | None = None

    def run(self, functions: list[tuple[str, str]], on_coordinator: float) -> None:
        for name, kind in functions:
            if name not in self._tally.probed:
                self._tally.probed.add(name)
                for shape in _USUAL_SHAPES.split(";"):
                    self._probe(name, kind, tuple(shape.split()))
            if self._rng.random() < 0.3:
                self._probe(name, kind, self._shape(name))
            shape = self._rng.choice(self._tally.shapes[name] or [self._shape(name)])
            sql = self._statement(name, kind, shape, self._rng.random() < on_coordinator)
            state, message = self._execute(sql)
            self._tally.states[state] += 1
            if state == "XX000":
                self._tally.panics.setdefault(name, f"{sql}: {message[:200]}")
        if self._connection:
            self._connection.close()

    def _shape(self, name: str) -> tuple[str, ...]:
        rng, known = self._rng, self._tally.shapes[name]
        start = rng.choice(known) if known and rng.random() < 0.5 else ()
        more = 1 if start else rng.choices(range(6), [0.3, 4, 5, 4, 1, 0.3])[0]
        return (*start, *rng.choices(_KINDS, _WEIGHTS, k=more))[:7]

    def _probe(self, name: str, kind: str, shape: tuple[str, ...]) -> None:
        """A shape that gives an answer is drawn more often than one whose values were refused."""
        if shape not in self._tally.shapes[name]:
            call = self._call(name, kind, [_VALUES[it][0] for it in shape])
            state, _ = self._execute(f"SELECT {call}")
            self._tally.shapes[name] += [shape] * {"00000": 6, "22000": 1, "22023": 1}.get(state, 0)

    def _call(self, name: str, kind: str, arguments: list[str]) -> str:
        if "percentile" in name and arguments:
            return f"{name}({', '.join(arguments[1:])}) WITHIN GROUP (ORDER BY {arguments[0]})"
        windowed = kind == "w" or (kind == "a" and self._rng.random() < 0.2)
        return f"{name}({', '.join(arguments)})" + (" OVER ()" if windowed else "")

    def _statement(self, name: str, kind: str, shape: tuple[str, ...], on_coordinator: bool) -> str:
        rng = self._rng
        arguments = [rng.choice(_VALUES[it][: 1 if rng.random() < 0.1 else None]) for it in shape]
        if on_coordinator:
            source = rng.choice(["", " FROM (VALUES (1), (2)) t(v)"])
            return f"SELECT {self._call(name, kind, arguments)}{source}"
        # One argument at least depends on the row, so that the call cannot be folded.
        varying = [at for at, it in enumerate(shape) if it != "lambda"]
        for at in rng.sample(varying, min(len(varying), rng.choice([1, 1, 2, 7]))):
            arguments[at] = f"CASE WHEN v <> 7 THEN {arguments[at]} END"
        source = rng.choice(_SOURCES)
        rows = f"SELECT {self._call(name, kind, arguments)} AS x FROM {source}"
        return f"{rows} WHERE v = 1" if rng.random() < 0.3 else f"SELECT count(x) FROM ({rows}) t"

    def _execute(self, sql: str) -> tuple[str, str]:
        """The statement's SQLSTATE and message. Its rows are not decoded."""
        if not self._connection:
            self._connection = self._cluster.connect(application_name="hostile")
            self._connection.execute(f"SET statement_timeout = '{_TIMEOUT_SECONDS}s'")
        line, outcome = self._connection.pgconn, ("00000", "")
        deadline = time.monotonic() + _PATIENCE_SECONDS
        try:
            line.send_query(sql.encode())
            while True:
                while line.flush() or line.is_busy():
                    if not select.select([line.socket], [], [], deadline - time.monotonic())[0]:
                        raise TimeoutError("it did not end")
                    line.consume_input()
                if not (result := line.get_result()):
                    return outcome
                if state := result.error_field(DiagnosticField.SQLSTATE):
                    outcome = (
                        state.decode(),
                        result.error_field(DiagnosticField.MESSAGE_PRIMARY).decode(),
                    )
        except (psycopg.OperationalError, TimeoutError, ValueError) as error:
            self._tally.findings.append(f"{sql}: {error}")
            self._connection.close()
            self._connection = None
            return "lost", ""


def fuzz(
    cluster: Cluster, seed: int, count: int, clients: int = 3, on_coordinator: float = 0.3
) -> Tally:
    """Goes through all functions in turn, in an order that the seed fixes."""
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE parts AS SELECT v FROM generate_series(1, 8) g(v)")
        listed = "SELECT proname, prokind FROM pg_proc WHERE prolang <> 12 ORDER BY 1, 2"
        functions = [it for it in connection.execute(listed) if "sleep" not in it[0]]
    random.Random(seed).shuffle(functions)
    calls, tally = [functions[at % len(functions)] for at in range(count)], Tally()
    with ThreadPoolExecutor(clients) as threads:
        callers = [Caller(cluster, f"{seed}.{at}", tally) for at in range(clients)]
        runs = [
            threads.submit(caller.run, calls[at::clients], on_coordinator)
            for at, caller in enumerate(callers)
        ]
    tally.findings += [f"a client gave up: {run.exception()!r}" for run in runs if run.exception()]
    return tally


def main() -> None:
    parser = argparse.ArgumentParser("python -m tests.fuzz.calls", description=__doc__)
    parser.add_argument("--statements", type=int, default=10_000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--clients", type=int, default=3)
    parser.add_argument("--workers", type=int, default=3)
    parser.add_argument("--memory", default="256MiB", help="of each worker")
    parser.add_argument("--on-coordinator", type=float, default=0.3, help="the share with no table")
    parser.add_argument("--keep", type=Path, help="a folder for the cluster, to read its logs")
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as folder,
        Cluster(
            options.keep or Path(folder), workers=options.workers, memory=options.memory
        ) as cluster,
    ):
        limit = (_COORDINATOR_DATA_BYTES, _COORDINATOR_DATA_BYTES)
        resource.prlimit(cluster.coordinator.pid, resource.RLIMIT_DATA, limit)
        with MemoryWatch(cluster.coordinators) as coordinators, Bystander(cluster) as bystander:
            arguments = options.statements, options.clients, options.on_coordinator
            tally = fuzz(cluster, options.seed, *arguments)
        logs = "".join(cluster.log_of(worker) for worker in cluster.workers)
        findings = tally.findings + bystander.complaints()
    print(*tally.panics.values(), sep="\n")
    unused = sorted(name for name, shapes in tally.shapes.items() if not shapes)
    print(f"{len(tally.shapes)} functions, of which these accepted no arguments:", *unused)
    print("statements:", tally.states.most_common())
    for what in ("was refused", "breach=Stuck", "breach=Abort", "breach=Overflow", "restarting"):
        print(f"{logs.count(what)} times in the workers' logs: {what}")
    print(bystander.summary())
    print(f"the coordinator peaked at {max(coordinators.peaks.values()) / MIB:.0f} MiB")
    print(*findings[:50], f"{len(findings)} findings", sep="\n")
    sys.exit(1 if findings else 0)


if __name__ == "__main__":
    main()
