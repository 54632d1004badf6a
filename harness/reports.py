"""A pytest plugin that makes one failure enough to find its cause, and keeps little else."""

import os
import shutil
from collections.abc import Generator
from pathlib import Path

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


@pytest.hookimpl(wrapper=True)
def pytest_fixture_setup(
    fixturedef: pytest.FixtureDef[object], request: pytest.FixtureRequest
) -> Generator[None, object, object]:
    """The folders of a module's fixture go after it has ended, unless a test failed meanwhile."""
    if fixturedef.scope != "module" or "tmp_path_factory" not in fixturedef.argnames:
        return (yield)
    base = request.getfixturevalue("tmp_path_factory").getbasetemp()
    before, failures = set(base.iterdir()), request.session.testsfailed
    made: set[Path] = set()

    def remove() -> None:
        if request.session.testsfailed == failures:
            for folder in made:
                shutil.rmtree(folder, ignore_errors=True)

    # Finalizers run last to first.
    request.addfinalizer(remove)
    value = yield
    made.update(set(base.iterdir()) - before)
    return value


# Outermost, so that it is known by then whether the failure was expected.
@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport() -> Generator[None, pytest.TestReport, pytest.TestReport]:
    report = yield
    if report.failed:
        for text in [*Cluster.last_reports, *(it.report() for it in list(Cluster.in_use))]:
            report.sections.append(("Cluster", text))
    return report
