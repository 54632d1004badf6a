"""Runs the reproductions of deaths, stalls and broken budgets, each beside a well-behaved user.

    scripts/python -m pytest -p tests.bugs.beside tests/bugs -n 4

The reproductions are as they always are. But in every cluster that one starts, another user looks
a row up four times a second, and the workers' memory is watched. The test fails if a lookup does,
or if a worker's `VmHWM` passes its budget.
A cluster that several tests share is judged with the last.
"""

import contextlib
import re
import threading
import time

import psycopg
import pytest

from harness.bystander import MIB, MemoryWatch
from harness.cluster import Cluster

#: Not c1, whose damage the lookups could meet, nor c23, c28, c39 and c40, which end or count
#: the connections or the queries.
CHOSEN = re.compile(r"test_(c(?!(1|23|28|39|40)_)\d+|o[6-9]|o1[23]|a1[12]|a23|p13|m3)_")
ROWS = 1000
PAUSE_SECONDS = 0.25
LONGEST_WAIT_SECONDS = 60


class Lookups:
    def __init__(self, cluster: Cluster):
        self.count, self.longest_wait, self.errors = 0, 0.0, []
        self._done, self._thread = threading.Event(), threading.Thread(target=self._repeat)
        self._connection = cluster.connect(user="bystander")
        self._connection.execute(f"SET statement_timeout = '{LONGEST_WAIT_SECONDS}s'")
        rows = f"SELECT v, -v AS w FROM generate_series(1, {ROWS}) g(v)"
        self._connection.execute(f"CREATE TABLE looked_up WITH (copies = 1) AS {rows}")
        budgets = self._connection.execute("SELECT name, memory_budget_bytes FROM system.workers")
        self.budgets = dict(budgets.fetchall())
        self._thread.start()

    def close(self) -> None:
        self._done.set()
        self._thread.join()
        self._look_up()
        self._connection.close()

    def _repeat(self) -> None:
        while not self._done.wait(PAUSE_SECONDS):
            self._look_up()

    def _look_up(self) -> None:
        key, began = self.count % ROWS + 1, time.monotonic()
        try:
            rows = self._connection.execute(f"SELECT w FROM looked_up WHERE v = {key}").fetchall()
            if rows != [(-key,)]:
                self.errors.append(f"the row of {key} was {rows}")
        except psycopg.Error as error:
            self.errors.append(f"{error.sqlstate} {error}")
        self.count += 1
        self.longest_wait = max(self.longest_wait, time.monotonic() - began)


#: Of the clusters that have ended since the last report: lookups, longest wait, peak and budget.
_ended: list[tuple[int, float, int, int]] = []
_reported: list[tuple[str, int, float, int, int]] = []


@pytest.fixture(scope="session", autouse=True)
def a_bystander_in_every_cluster():
    enter, leave = Cluster.__enter__, Cluster.__exit__

    def enter_with_bystander(cluster: Cluster) -> Cluster:
        with contextlib.ExitStack() as stack:
            stack.callback(leave, enter(cluster))
            memory = stack.enter_context(MemoryWatch(cluster.workers))
            lookups = stack.enter_context(contextlib.closing(Lookups(cluster)))
            cluster.beside = stack.pop_all(), memory, lookups
        return cluster

    def leave_and_judge(cluster: Cluster, *_) -> None:
        stack, memory, lookups = cluster.beside
        stack.close()
        name = max(memory.peaks, key=memory.peaks.get)
        peak, budget = memory.peaks[name], lookups.budgets[name]
        _ended.append((lookups.count, lookups.longest_wait, peak, budget))
        assert not lookups.errors, lookups.errors[:5]
        assert peak <= budget, f"{name} reached {peak / MIB:.0f} MiB"

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Cluster, "__enter__", enter_with_bystander)
        patch.setattr(Cluster, "__exit__", leave_and_judge)
        yield


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    items[:] = [item for item in items if CHOSEN.match(item.name)]


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport():
    report = yield
    report.beside, _ended[:] = list(_ended), []
    return report


def pytest_runtest_logreport(report: pytest.TestReport) -> None:
    test = report.nodeid.partition("::test_")[2]
    _reported.extend((test, *cluster) for cluster in getattr(report, "beside", []))


def pytest_terminal_summary(terminalreporter) -> None:
    terminalreporter.section("lookups, their longest wait, and the highest peak of a worker")
    for test, count, wait, peak, budget in sorted(_reported):
        memory = f"{peak // MIB:5} of {budget // MIB:4} MiB"
        terminalreporter.line(f"{count:5} {wait:5.1f} s {memory}  {test[:100]}")
