"""Writes and reads on a cluster elsewhere, while you cut its power, and then judges the rows.

    python -m tests.checker.writes.remote --server HOST:PORT --seconds 300

It replaces the tables `ledger_*`, `numbers_*` and `own_*`, as the administrator that `PGUSER` and
`PGPASSWORD` name. It is not told of the faults, so any error is excused until the last reads, by
which time every node must be back. Run it on a machine that keeps its power.
"""

import argparse
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.cluster import RemoteCluster
from tests.checker import report
from tests.checker.command import quieten_psycopg
from tests.checker.judge import judge, no_hang
from tests.checker.several import Doors
from tests.checker.writes.clients import Clients, create_tables
from tests.checker.writes.judge import CHECKS_OF_ROWS, found_no_table
from tests.checker.writes.record import Record
from tests.checker.writes.run import summary_of_rows


class _Watched(RemoteCluster):
    """A machine without power closes no connection, so the client must ask."""

    def connect(self, **options):
        return super().connect(keepalives_idle=2, keepalives_interval=1, **options)


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--server", nargs="+", required=True, help="each coordinator's --sql")
    parser.add_argument("--seconds", type=float, default=300)
    parser.add_argument("--clients", type=int, default=4)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--timeline", type=Path, help="a file for every statement and its end")
    options = parser.parse_args()
    quieten_psycopg()

    record, doors = Record({}, 0), Doors({server: _Watched(server) for server in options.server})
    create_tables(doors, options.clients)
    clients = Clients(doors, record, options.seed)
    with ThreadPoolExecutor(options.clients) as threads:
        jobs = [threads.submit(clients.work) for _ in range(options.clients)]
        time.sleep(options.seconds)
        clients.stop.set()
    for job in jobs:
        job.result()
    unread = [
        f"{read} failed with {read.error}"
        for read in clients.read_everything()
        if read.error and not found_no_table(read)
    ]
    violations = judge(record, [*CHECKS_OF_ROWS, no_hang]) | (
        {"last reads": unread} if unread else {}
    )
    if options.timeline:
        options.timeline.write_text(report.timeline(record))
    print(f"{summary_of_rows(record)}\n{report.verdict(violations)}")
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
