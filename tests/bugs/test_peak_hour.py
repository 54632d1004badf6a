"""Lookups among 600 users. These tests count time, so they need an idle machine."""

import contextlib
import itertools
import resource
import threading
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from random import Random

import psycopg
import pytest

from benchmarks.load import summary
from benchmarks.load.mix import Mix
from benchmarks.load.traffic import Traffic, poisson
from benchmarks.load.yardstick import Yardstick, non_adaptive_answer
from benchmarks.results import FLOOR_SECONDS
from harness import datasets
from harness.client import Client
from harness.cluster import Cluster
from harness.statistics import Statistics
from tests.bugs import known_issue

pytestmark = pytest.mark.long

#: For the slowdown at the 99th percentile.
AIM = 4
SECONDS = 15
HEAVY = """SELECT count(*), max(md5(a.event || b.event))
    FROM (SELECT scan_id / 200 AS k, event FROM scans) a
    JOIN (SELECT scan_id / 200 AS k, event FROM scans) b USING (k)"""


class PeakHour:
    def __init__(self, cluster: Cluster, client: Client):
        for name in datasets.FREIGHT_TABLES:
            client.execute(f"CREATE TABLE {name} AS SELECT * FROM freight('{name}', 0.3, 1)")
        sizes = Statistics(client, datasets.FREIGHT_TABLES).row_counts
        self.cluster, self.queries = cluster, Mix(sizes, 1, 600).draw(100)
        self.yardstick = Yardstick(client, self.queries, partial(non_adaptive_answer, client))
        with Traffic(cluster.connect) as traffic:
            self.capacity = summary.throughput(traffic.closed_loop(self.queries * 3, 24))

    def slowdown_of_lookups(self, share_of_capacity: float) -> float:
        rate = share_of_capacity * self.capacity
        queries = list(itertools.islice(itertools.cycle(self.queries), round(rate * SECONDS)))
        with Traffic(self.cluster.connect) as traffic:
            outcomes = traffic.open_loop(poisson(queries, rate, Random(1)))
            self.yardstick.check(outcomes)
        print(summary.describe("traffic", outcomes, self.yardstick, self.capacity))
        assert {it.error[:5] for it in outcomes if it.error} <= {"53000"}
        alone = self.yardstick.seconds_alone
        lookups = [it for it in outcomes if alone[it.query.sql] < FLOOR_SECONDS]
        return summary.percentile((it.seconds / FLOOR_SECONDS for it in lookups), 99)


@pytest.fixture(scope="module")
def peak_hour(tmp_path_factory):
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with (
        Cluster(tmp_path_factory.mktemp("peak"), [], 5, 1, "1GiB") as cluster,
        contextlib.closing(Client(cluster)) as client,
    ):
        yield PeakHour(cluster, client)


@known_issue("overload reaches the lookups", fails_with=r"assert \S+ <= 4", strict=False)
def test_n18_lookups_are_quickly_answered_or_refused_at_twice_the_capacity(peak_hour):
    assert peak_hour.slowdown_of_lookups(2) <= AIM


@known_issue("heavy joins slow the slowest lookups", fails_with=r"assert \S+ <= 4", strict=False)
def test_n45_lookups_do_not_notice_two_heavy_joins(peak_hour):
    is_over = threading.Event()

    def keep_joining(user: str) -> None:
        with peak_hour.cluster.connect(user=user) as connection:
            connection.execute("SET statement_timeout = '5s'")
            while not is_over.is_set():
                with contextlib.suppress(psycopg.errors.QueryCanceled):
                    connection.execute(HEAVY)

    with ThreadPoolExecutor() as pool:
        reports = [pool.submit(keep_joining, user) for user in ["first", "second"]]
        try:
            slowdown = peak_hour.slowdown_of_lookups(0.6)
        finally:
            is_over.set()
    assert [it.exception() for it in reports] == [None, None]
    assert slowdown <= AIM
