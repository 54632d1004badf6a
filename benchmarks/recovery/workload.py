"""Two shuffles in a row: a join whose last files hold a hot key, and a grouping by another key."""

import math
from dataclasses import dataclass
from pathlib import Path

import duckdb

from harness.client import Client

#: Each sum depends on which rows met in the join and in a group, so a lost or doubled row shows.
QUERY = """SELECT count(*) AS lanes, sum(scans * scans), sum(weight * (lane % 1000)) FROM (
    SELECT p.lane, count(*) AS scans, sum(s.depot * p.weight) AS weight
    FROM scans s JOIN parcels p ON s.parcel = p.parcel GROUP BY p.lane) lanes"""
_FILES_A_WORKER = 4
_HOT_PARCEL = 7
_PARCELS_A_LANE = 8
#: Primes, so that keys come in no order.
_SCAN_STRIDE, _PARCEL_STRIDE = 1_000_000_007, 998_244_353


@dataclass(frozen=True)
class Workload:
    folder: Path
    workers: int
    #: There is one parcel for every two scans.
    scans_a_worker: int
    #: The share of the scans, all at the table's end, that are of one parcel.
    hot_share: float

    def write(self) -> list[tuple[object, ...]]:
        """Returns the query's answer, by DuckDB."""
        scans = self.workers * self.scans_a_worker
        parcels, first_hot = scans // 2, round(scans * (1 - self.hot_share))
        parcel = f"if(i < {first_hot}, i * {_SCAN_STRIDE} % {parcels}, {_HOT_PARCEL})"
        tables = {
            "scans": (scans, f"{parcel} AS parcel, i % 1000 AS depot"),
            "parcels": (
                parcels,
                f"i * {_PARCEL_STRIDE} % {parcels} AS parcel, i % 97 AS weight, "
                f"i % {parcels // _PARCELS_A_LANE} AS lane",
            ),
        }
        with duckdb.connect(config={"threads": 4}) as db:
            for name, (rows, columns) in tables.items():
                (self.folder / name).mkdir(parents=True)
                per_file = math.ceil(rows / self.workers / _FILES_A_WORKER)
                for start in range(0, rows, per_file):
                    part = (
                        f"SELECT {columns} FROM range({start}, {min(rows, start + per_file)}) t(i)"
                    )
                    db.execute(f"COPY ({part}) TO '{self.folder / name}/{start:012}.parquet'")
                db.execute(f"CREATE VIEW {name} AS FROM '{self.folder / name}/*.parquet'")
            return db.execute(QUERY).fetchall()

    def attach(self, client: Client) -> None:
        for name in ("scans", "parcels"):
            location = f"STORED AS PARQUET LOCATION '{self.folder / name}/'"
            client.execute(f"CREATE EXTERNAL TABLE {name} {location}; ANALYZE {name}")
