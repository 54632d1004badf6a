"""A pytest plugin that makes one failure enough to find its cause."""

import os
from collections.abc import Generator

import pytest

from harness.cluster import Cluster


def pytest_configure() -> None:
    # Where pytest sees one of these, it diffs unequal lists in full, which takes hours for a large
    # answer. Otherwise it names the first row that differs.
    for name in ("CI", "BUILD_NUMBER"):
        os.environ.pop(name, None)


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup() -> None:
    Cluster.last_reports.clear()


# Outermost, so that it is known by then whether the failure was expected.
@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport() -> Generator[None, pytest.TestReport, pytest.TestReport]:
    report = yield
    if report.failed:
        for text in [*Cluster.last_reports, *(it.report() for it in list(Cluster.in_use))]:
            report.sections.append(("Cluster", text))
    return report
