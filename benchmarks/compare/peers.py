"""DuckDB 2.0 and Hyper as engines. `host.py` runs each in the peers' own Python environment."""

import contextlib
import fcntl
import os
import pickle
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import psycopg

from benchmarks.compare.engine import Answer, Engine, QueryFailed
from benchmarks.processor import ProcessorTime
from harness import paths
from harness.datasets import DataSet

_HERE = Path(__file__).parent
_ENVIRONMENT = paths.TARGET / "venv-peers"


@contextlib.contextmanager
def duckdb(data: DataSet, threads: int, loaded: bool) -> Iterator[Engine]:
    with _host() as (_, ask):
        ask(("duckdb" if loaded else "duckdb_parquet", _files(data), threads))

        def run(sql: str, limit_seconds: float) -> Answer:
            reply = ask((sql, limit_seconds))
            if isinstance(reply, str):
                raise QueryFailed(reply)
            table, seconds, processor_seconds = reply
            rows = list(zip(*(column.to_pylist() for column in table.columns), strict=True))
            return Answer(rows, seconds, processor_seconds)

        yield run


@contextlib.contextmanager
def hyper(data: DataSet, threads: int) -> Iterator[Engine]:
    """Hyper speaks PostgreSQL's protocol, so it is timed through the same client as Pivotwell."""
    with (
        _host() as (pid, ask),
        psycopg.connect(
            **ask(("hyper", _files(data), threads)), autocommit=True, prepare_threshold=None
        ) as connection,
    ):

        def run(sql: str, limit_seconds: float) -> Answer:
            timer = threading.Timer(limit_seconds, connection.cancel)
            timer.start()
            processor, started = ProcessorTime([pid]), time.perf_counter()
            try:
                cursor = connection.execute(sql.encode())
            except psycopg.Error as error:
                raise QueryFailed(str(error)) from None
            finally:
                seconds = time.perf_counter() - started
                timer.cancel()
            return Answer(cursor.fetchall(), seconds, processor.seconds())

        yield run


def _files(data: DataSet) -> dict[str, list[str]]:
    return {name: sorted(map(str, it.glob("*.parquet"))) for name, it in data.tables.items()}


@contextlib.contextmanager
def _host() -> Iterator[tuple[int, Callable[[Any], Any]]]:
    """Yields the host's pid, and a function that sends it a request and returns its reply."""
    # Hyper has a client for S3, which must not look for a cloud's metadata service.
    environment = os.environ | {"AWS_EC2_METADATA_DISABLED": "true"}
    with (
        tempfile.TemporaryDirectory(prefix="pivotwell-bench-") as scratch,
        subprocess.Popen(
            [_python(), _HERE / "host.py"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            cwd=scratch,
            env=environment,
        ) as process,
    ):

        def ask(request: Any) -> Any:
            assert process.stdin and process.stdout
            pickle.dump(request, process.stdin)
            process.stdin.flush()
            return pickle.load(process.stdout)

        yield process.pid, ask


def _python() -> Path:
    """The interpreter of the peers' environment, which is made on first use."""
    python, wanted = _ENVIRONMENT / "bin" / "python", _HERE / "requirements.txt"
    _ENVIRONMENT.mkdir(parents=True, exist_ok=True)
    with open(_ENVIRONMENT / "requirements.txt", "a+") as installed:
        fcntl.flock(installed, fcntl.LOCK_EX)
        installed.seek(0)
        if installed.read() != wanted.read_text():
            subprocess.run([sys.executable, "-m", "venv", _ENVIRONMENT], check=True)
            install = ["-m", "pip", "install", "--quiet", "--requirement", str(wanted)]
            subprocess.run([python, *install], check=True, stdout=sys.stderr)
            installed.truncate(0)
            installed.write(wanted.read_text())
    return python
