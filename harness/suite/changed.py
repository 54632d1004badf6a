"""The tests that an edit most likely affects. All crates end in one program, so it is a guess."""

import json
import subprocess
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path

from harness.suite.durations import file_of, function_of

_EVERYTHING = ["."]
#: For the start of an edited path, patterns of the files and folders in `tests/` to try.
LIKELY: dict[tuple[str, ...], list[str]] = {
    ("crates/dialect/", "crates/sql/", "crates/calendar/", "crates/visit/"): [
        *("test_sql.py", "test_*numerics.py", "test_numbers.py", "test_time.py", "test_views.py"),
        *("test_expressions.py", "test_row_order.py", "test_changes.py", "everyday"),
        *("bugs/test_sql.py", "bugs/test_statements.py", "bugs/test_*types.py"),
    ],
    ("crates/formats/",): ["lake", "loading", "test_skipping.py", "bugs/test_files.py"],
    ("crates/server/", "crates/listener/"): [
        *("clients", "test_postgres.py", "test_flight.py", "test_logins.py"),
        *("bugs/test_clients.py", "bugs/test_drivers.py"),
    ],
    ("crates/gateway/",): ["gateway"],
    ("crates/operators/", "crates/executor/", "crates/worker/", "crates/containment/"): [
        *("test_sql.py", "test_memory.py", "test_containment.py", "test_range_joins.py"),
        *("bugs/test_budgets.py", "bugs/test_operators.py"),
    ],
    ("crates/planner/", "crates/scheduler/", "crates/exchange/"): [
        *("test_suites.py", "test_pivots.py", "test_multiway.py", "test_midflight.py"),
        *("test_in_place.py", "test_faults.py", "bugs/test_pivots.py"),
    ],
    ("crates/catalog/", "crates/snapshot/", "crates/replication/", "crates/filestore/"): [
        *("test_stored*.py", "test_transactions.py", "test_changes.py", "upgrades", "rights"),
        *("bugs/test_storage.py", "bugs/test_catalog.py", "bugs/test_recovery.py"),
    ],
    ("crates/console/", "console/"): ["test_console*.py"],
    ("crates/simulator/",): [],
    ("tests/sql/",): ["test_sql.py", "test_expressions.py", "test_*num*.py", "test_time.py"],
    ("benchmarks/",): ["test_benchmark.py", "test_comparison.py", "test_suites.py"],
    ("python/", "deploy/"): ["test_packages.py"],
    ("docs/", "README.md"): ["test_tutorial.py", "test_manual.py", "lake/test_manual_examples.py"],
    ("journal/", "CHANGELOG.md", "CONTRIBUTING.md", "tests/README.md"): [],
}


@dataclass
class Choice:
    #: Whose Rust tests run.
    crates: set[str] = field(default_factory=set)
    #: Test files and functions that run in any case.
    required: set[str] = field(default_factory=set)
    #: Files and folders whose tests run while there is time.
    likely: set[str] = field(default_factory=set)

    @property
    def to_collect(self) -> list[str]:
        return sorted(self.likely | set(map(file_of, self.required)))


def edited(checkout: Path, since: str) -> list[str]:
    """The files that differ from a commit, and those that git has not been told of."""
    commands = [
        ["git", "diff", "-z", "--name-only", "--no-renames", since, "--"],
        ["git", "ls-files", "-z", "--others", "--exclude-standard"],
    ]
    listed = "".join(subprocess.check_output(it, cwd=checkout, text=True) for it in commands)
    return listed.split("\0")[:-1]


def last_failures(checkout: Path) -> list[str]:
    path = checkout / ".pytest_cache/v/cache/lastfailed"
    return list(json.loads(path.read_text())) if path.exists() else []


def choose(checkout: Path, files: Iterable[str], failures: Iterable[str]) -> Choice:
    choice = Choice()
    choice.required = {function_of(it) for it in failures if (checkout / file_of(it)).exists()}
    for file in files:
        path = Path(file)
        if path.parts[0] == "crates" and (checkout / "crates" / path.parts[1]).is_dir():
            choice.crates.add(path.parts[1])
        if path.parts[0] == "tests" and path.match("test_*.py"):
            if (checkout / path).exists():
                choice.required.add(file)
            continue
        nearby = [path.parts[1]] if path.parts[0] == "tests" and path.parts[2:] else _EVERYTHING
        patterns = next((it for starts, it in LIKELY.items() if file.startswith(starts)), nearby)
        for pattern in patterns:
            found = checkout.glob(f"tests/{pattern}".removesuffix("/."))
            choice.likely |= {str(it.relative_to(checkout)) for it in found}
    return choice
