"""`scripts/test` runs no stale code, loses no test, and names every failure."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from harness import paths
from harness.suite import cache, changed, durations
from harness.suite.steps import Steps
from tests.bugs.test_harness import printed_by_pytest

MANIFEST = """[package]
name = "toy"
edition = "2024"
[workspace]
[[bin]]
name = "toy"
path = "crates/main.rs"
"""
MAIN = 'fn main() {{ print!("{} {{}}", include_str!("../console/page")) }}'


@pytest.fixture(autouse=True)
def own_cache(tmp_path, monkeypatch) -> None:
    monkeypatch.setenv("PIVOTWELL_CACHE", str(tmp_path / "cache"))


def checkout(folder: Path, files: dict[str, str]) -> Path:
    """Its files are older than any build, as those of a checkout from yesterday."""
    for name, text in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(text)
        os.utime(folder / name, (1e9, 1e9))
    return folder


def test_each_checkout_gets_its_own_program_and_an_equal_one_builds_nothing(tmp_path):
    def run(name: str, word: str, page: str) -> tuple[str, bool]:
        files = {"Cargo.toml": MANIFEST, "crates/main.rs": MAIN.format(word), "console/page": page}
        with cache.sources(checkout(tmp_path / name, files)) as sources:
            command = ["cargo", "run", "--offline", "--target-dir", tmp_path / "target"]
            done = subprocess.run(command, cwd=sources, capture_output=True, text=True)
        return done.stdout, "Compiling" in done.stderr

    assert run("first", "old", "a") == ("old a", True)
    assert run("clone", "old", "a") == ("old a", False)
    assert run("edited", "new", "a") == ("new a", True)
    assert run("edited", "new", "b") == ("new b", True)
    assert run("first", "old", "a") == ("old a", True)


def test_a_file_that_a_checkout_lacks_leaves_the_copy(tmp_path):
    copy = tmp_path / "copy"
    cache.mirror(checkout(tmp_path / "a", {"crates/gone/x": "", "crates/y": ""}), copy)
    cache.mirror(checkout(tmp_path / "b", {"crates/y/z": ""}), copy)
    left = {str(it.relative_to(copy)) for it in copy.rglob("*")}
    assert left == {"crates", "crates/y", "crates/y/z"}


@pytest.mark.parametrize("generator", ["crates/freight/src/a.rs", "benchmarks/music/tables.ddl"])
def test_data_is_made_again_by_a_generator_that_has_changed(tmp_path, generator):
    first, same, other = (
        cache.data(checkout(tmp_path / name, {generator: text}))
        for name, text in [("first", "1"), ("same", "1"), ("other", "2")]
    )
    assert first == same != other


def test_long_tests_come_first_and_short_neighbours_stay_together(tmp_path):
    measured = {"a.py::x[1]": 0.1, "a.py::x[2]": 0.3, "b.py::long": 100.0, "b.py::y": 5.0}
    known = durations.Durations(tmp_path / "durations.txt")
    known.update(measured)
    known.save(tmp_path / "durations.txt")
    known = durations.Durations(tmp_path / "durations.txt")
    batches = durations.longest_first([*measured, "c.py::new"], known, processes=1)
    expected = [["b.py::long"], ["b.py::y"], ["c.py::new"], ["a.py::x[1]", "a.py::x[2]"]]
    assert [it.tests for it in batches] == expected


def test_every_test_runs_once_though_one_kills_its_process(tmp_path):
    tests = f"""import os, pytest
@pytest.mark.parametrize("n", range(200))
def test_it(n):
    with open("{tmp_path}/ran", "a") as ran:
        print(n, file=ran)
    if n == 7:
        os._exit(1)
    assert n != 9, "nine is wrong"
"""
    printed = printed_by_pytest(tmp_path, tests, "-q", "-n", "2")
    assert sorted(map(int, (tmp_path / "ran").read_text().split())) == list(range(200))
    assert "2 failed, 198 passed" in printed
    assert printed.index("nine is wrong") < printed.index("= FAILURES ="), printed


def test_with_a_time_limit_the_required_tests_run_and_the_rest_are_listed(tmp_path):
    tests = """import pytest
@pytest.mark.parametrize("n", range(50))
def test_optional(n): pass
@pytest.mark.parametrize("n", range(30))
def test_required(n): pass
"""
    options = ["-n", "1", "--for-seconds=0", "--required=test_inner.py::test_required"]
    printed = printed_by_pytest(tmp_path, tests, *options)
    assert "30 passed" in printed and "50 in test_inner.py" in printed, printed


def test_the_last_lines_name_each_failure(tmp_path, capsys):
    steps = Steps(tmp_path)
    failing = "print('FAILED tests/a.py::test_b - why', *range(99), sep='\\n'); exit(1)"
    steps.run("bad", [sys.executable, "-c", failing], tmp_path)
    steps.run("absent", [tmp_path / "no-such-program"], tmp_path)
    steps.run("good", ["true"], tmp_path)
    assert "test_b" in capsys.readouterr().out
    assert not steps.report()
    report = capsys.readouterr().out
    assert "FAILED tests/a.py::test_b - why" in report and "no-such-program did not run" in report
    assert "s: bad, absent." in report.splitlines()[-1]


def test_an_edit_chooses_its_crate_its_tests_and_the_last_failures():
    edited = ["crates/gateway/src/lib.rs", "tests/test_sql.py", "tests/lake/conftest.py"]
    failures = ["tests/test_time.py::test_x[1]", "tests/test_gone.py::test_y"]
    assert changed.choose(paths.ROOT, [*edited, "journal/README.md"], failures) == changed.Choice(
        crates={"gateway"},
        required={"tests/test_sql.py", "tests/test_time.py::test_x"},
        likely={"tests/gateway", "tests/lake"},
    )
    assert changed.choose(paths.ROOT, ["Cargo.lock"], []).likely == {"tests"}


def test_the_map_of_edits_names_only_what_exists():
    for starts, patterns in changed.LIKELY.items():
        assert [it for it in starts if not (paths.ROOT / it).exists()] == []
        assert [it for it in patterns if not list((paths.ROOT / "tests").glob(it))] == []
