"""The first scenario's faults and judge, while queries group, sort and rank more than fits.

The columns are of the types that exchanges pack and that Parquet keeps in dictionaries. Every other
query is read by Flight SQL's `DoGet`, as a driver would.
"""

import re
import sys
import time
from dataclasses import dataclass
from functools import partial

import pyarrow.flight

from harness import flight
from tests.checker import history
from tests.checker import run as first
from tests.checker.clients import Clients
from tests.checker.command import Scenario
from tests.checker.faults import KINDS
from tests.checker.judge import CHECKS, errors_follow_rows
from tests.checker.record import Error, Query
from tests.checker.workload import Case, Workload


def _digest(rows: str, *sums: str) -> Case:
    return Case(f"SELECT count(*), {', '.join(f'sum({it})' for it in sums)} FROM ({rows}) t")


def _numbered(call: str, window: str) -> str:
    return f"SELECT id, status, seen, {call} OVER ({window}) AS n FROM {{scans}}"


_CASES = {
    "few_groups": Case(
        "SELECT d.region, s.status, count(s.seen), sum(s.fee), sum(s.price * (1 - s.price)), "
        "min(s.seen), max(s.day) FROM {scans} s LEFT JOIN {depots} d ON s.depot = d.id "
        "GROUP BY d.region, s.status"
    ),
    "many_groups": _digest(
        "SELECT parcel, day, count(*) AS n, sum(price) AS paid, min(id) AS least, max(id) AS most "
        "FROM {scans} GROUP BY parcel, day",
        *("n * n", "paid * n", "least % 1009 * (most % 13)", "parcel"),
    ),
    "keys_that_widen": Case(
        "SELECT weight, status, count(*), sum(fee) FROM {scans} GROUP BY weight, status"
    ),
    "string_groups": _digest(
        "SELECT code, place, count(*) AS n, max(id) AS most FROM {scans} GROUP BY code, place",
        *("n", "most % 1009 * length(place) * ascii(code)"),
    ),
    "rollup": _digest(
        "SELECT status, depot, count(*) AS n, max(id) AS most FROM {scans} "
        "GROUP BY ROLLUP (status, depot, day)",
        *("n * n", "most % 1009 * depot", "length(status)"),
    ),
    "dictionary_filter": Case(
        "SELECT id, status, place, seen, day, weight, fee FROM {scans} "
        "WHERE place LIKE '%77' AND (status <> 'in' OR status IS NULL)"
    ),
    "packed_join": Case(
        "SELECT a.id, a.status, a.seen, a.fee, b.id, b.day, b.weight, b.price "
        "FROM {scans} a JOIN {scans} b ON a.parcel = b.parcel WHERE (a.id + b.id) % 199 = 5"
    ),
    "sorted": Case(
        "SELECT status, seen, id, fee FROM {scans} WHERE id % 40 = 1 "
        "ORDER BY status DESC, seen, id",
        ordered=True,
    ),
    "large_sort": _digest(_numbered("row_number()", "ORDER BY code, id"), "n * (id % 1009)"),
    "ranks": _digest(_numbered("rank()", "PARTITION BY depot ORDER BY price"), "n * (id % 1009)"),
    "top": Case(
        "SELECT fee, code, id FROM {scans} ORDER BY fee DESC, code LIMIT 20000", ordered=True
    ),
    "top_of_each": Case(
        f"SELECT * FROM ({_numbered('rank()', 'PARTITION BY depot ORDER BY seen')}) t WHERE n <= 5"
    ),
    "top_of_very_many": _digest(
        f"SELECT * FROM ({_numbered('row_number()', 'PARTITION BY parcel ORDER BY price, id')}) r "
        "WHERE n <= 2",
        "n * (id % 1009)",
    ),
}
WORKLOAD = Workload("operators.sql", ("scans", "depots"), _CASES)


class ClientsOfBothProtocols(Clients):
    def _ask(self, number: int, query: Query) -> None:
        if number % 2 == 0:
            return super()._ask(number, query)
        query.sent_at = time.time()
        try:
            self._read_by_flight(query)
        except pyarrow.ArrowException as error:
            said = " ".join(str(error).split())
            query.error = Error([*re.findall(r"ERROR (\w{5}):", said), None][0], said)
            query.hung = isinstance(error, pyarrow.flight.FlightTimedOutError)
        query.ended_at = time.time()

    def _read_by_flight(self, query: Query) -> None:
        values = {f"pivotwell.{name}": value for name, value in query.settings.items()}
        values["application_name"] = query.tag
        headers = [(name.encode(), str(value).encode()) for name, value in values.items()]
        options = pyarrow.flight.FlightCallOptions(history.PATIENCE_SECONDS, headers=headers)
        with flight.bare(self._cluster) as client:
            (endpoint,) = client.get_flight_info(flight.query(query.sql), options).endpoints
            for chunk in client.do_get(endpoint.ticket, options):
                if not query.rows:
                    query.first_row_at = time.time()
                    self.streaming.set()
                rows = zip(*(column.to_pylist() for column in chunk.data.columns), strict=True)
                query.rows.extend(self._known.get(row, row) for row in rows)


@dataclass
class Plan(first.Plan):
    queries: int = 600
    faults: int = 120


if __name__ == "__main__":
    run = partial(first.run, workload=WORKLOAD, clients_type=ClientsOfBothProtocols)
    scenario = Scenario(Plan, KINDS, run, [*CHECKS, errors_follow_rows])
    sys.exit(scenario.main("tests.checker.operators", __doc__))
