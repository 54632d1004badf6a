"""Runs one peer, in the peers' Python environment and in a scratch folder.

It reads pickled requests from its standard input, until that is closed, and answers each on its
standard output. The first names the engine, each table's files and the number of threads. Besides
the threads, only what an answer's meaning needs is set, and the peers keep their own memory limits.
"""

import contextlib
import pickle
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import duckdb
import tableauhyperapi as hyper  # type: ignore[import-not-found]

Tables = dict[str, list[str]]


def requests() -> Iterator[Any]:
    with contextlib.suppress(EOFError):
        while True:
            yield pickle.load(sys.stdin.buffer)


def reply(message: object) -> None:
    pickle.dump(message, sys.stdout.buffer)
    sys.stdout.buffer.flush()


def serve_duckdb(tables: Tables, threads: int, loaded: bool) -> None:
    """Answers each query with an Arrow table and its times, or with the text of an error."""
    config: dict[str, Any] = {"threads": threads, "autoinstall_known_extensions": False}
    db = duckdb.connect("tables.duckdb", config=config)
    db.execute("""
        SET default_null_order = 'nulls_last_on_asc_first_on_desc';
        SET integer_division = true;
        SET TimeZone = 'UTC';
        SET enable_progress_bar = false;
        SET parquet_metadata_cache = true
    """)
    for name, files in tables.items():
        db.execute(f"CREATE {'TABLE' if loaded else 'VIEW'} {name} AS FROM read_parquet({files})")
    db.execute("CHECKPOINT")
    reply(None)
    for sql, limit_seconds in requests():
        timer = threading.Timer(limit_seconds, db.interrupt)
        timer.start()
        processor, started = time.process_time(), time.perf_counter()
        try:
            table = db.sql(sql).to_arrow_table()
            reply((table, time.perf_counter() - started, time.process_time() - processor))
        except (duckdb.Error, OSError) as error:
            reply(str(error))
        finally:
            timer.cancel()


def serve_hyper(tables: Tables, threads: int) -> None:
    """Answers with the parameters by which libpq reaches the loaded database."""
    database = Path("tables.hyper").resolve()
    parameters = {
        # Hyper counts the machine's cores, whichever of them it may use.
        "soft_concurrent_query_thread_limit": str(threads),
        "hard_concurrent_query_thread_limit": str(threads),
        # The default format cannot store decimals of over 18 digits, or single-precision floats.
        "default_database_version": "4",
        "log_config": "",
    }
    telemetry = hyper.Telemetry.DO_NOT_SEND_USAGE_DATA_TO_TABLEAU
    with hyper.HyperProcess(telemetry, parameters=parameters) as process:
        with hyper.Connection(process.endpoint, database, hyper.CreateMode.CREATE) as connection:
            for name, files in tables.items():
                source = f"external(ARRAY{files}, FORMAT => 'parquet')"
                connection.execute_command(f"CREATE TABLE {name} AS SELECT * FROM {source}")
        socket = process.endpoint.connection_descriptor.removeprefix("tab.domain://")
        host, _, port = socket.partition("/domain/.s.PGSQL.")
        reply(
            {"host": host, "port": port, "user": "tableau_internal_user", "dbname": str(database)}
        )
        next(requests(), None)


if __name__ == "__main__":
    engine, tables, threads = pickle.load(sys.stdin.buffer)
    if engine == "hyper":
        serve_hyper(tables, threads)
    else:
        serve_duckdb(tables, threads, loaded=engine == "duckdb")
