"""Runs the steps of `scripts/test`, each as soon as it can begin. That script lists the options."""

import json
import os
import shutil
import signal
import sys
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.paths import ROOT, TARGET
from harness.suite import cache, changed
from harness.suite.steps import Steps

LOGS = TARGET / "test"
CORES = len(os.sched_getaffinity(0))
GIB = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >> 30
PROCESSES = int(os.environ.get("PIVOTWELL_TEST_PROCESSES") or max(1, min(CORES, GIB // 3)))
#: The tests that fill memory or count time get four cores and 12 GiB each.
PROCESSES_ALONE = max(1, min(PROCESSES // 4, GIB // 12))

#: One profile and one set of packages throughout, so that DataFusion is compiled once.
_RELEASE = ["--release", "--locked", "--workspace"]
_PYTHON = "scripts/python"
_NO_TESTS_CHOSEN = 5
_SECONDS_FOR_LIKELY_TESTS = 90
_SECONDS_OF_A_WARM_BUILD = 10
#: Otherwise each of pytest's processes rewrites all assertions, which takes it 10 s.
_KEEP_BYTECODE = {"PYTHONDONTWRITEBYTECODE": ""}


def side_by_side(*jobs: Callable[[], object]) -> None:
    with ThreadPoolExecutor(len(jobs)) as threads:
        for running in [threads.submit(job) for job in jobs]:
            running.result()


def _is_news(line: str) -> bool:
    """Of the output of `cargo test`."""
    return bool(line) and not line.endswith(" ... ok") and not line.startswith("running ")


def pytest(steps: Steps, name: str, arguments: list[str], environment: dict[str, str]) -> bool:
    """Returns whether any test was chosen."""
    command = [_PYTHON, "-m", "pytest", "--quiet", "--durations", "10", *arguments]
    # Pytest cuts the line that names a failure to the width of the terminal.
    environment = environment | _KEEP_BYTECODE | {"PYTHONUNBUFFERED": "1", "COLUMNS": "200"}
    code = steps.run(name, command, ROOT, environment, lambda _: True, (0, _NO_TESTS_CHOSEN))
    return code != _NO_TESTS_CHOSEN


class WholeRun:
    """The Python tests begin once the program is linked, and all else runs beside them."""

    def __init__(self, steps: Steps, arguments: list[str], runs_tests: bool) -> None:
        self._steps, self._arguments, self._runs_tests = steps, arguments, runs_tests
        self._program = TARGET / "release" / "pivotwell"
        self._unlinked = {
            it.name: it for it in (self._program, self._program.parent / "examples" / "stand_ins")
        }
        self._has_program = False
        self._has_console = True
        self._linked_or_failed = threading.Event()
        self._has_chosen_tests = False
        self._environment = {
            "PIVOTWELL_DATA": os.environ.get("PIVOTWELL_DATA") or str(cache.data(ROOT))
        }

    def run(self) -> None:
        side_by_side(self._rust, self._lints, self._python)
        if self._runs_tests and self._has_program:
            self._pytest("Python tests, alone", PROCESSES_ALONE, "alone and not long")
            if not self._has_chosen_tests:
                self._steps.fail("Python tests", "The arguments choose no test.")

    def _rust(self) -> None:
        try:
            with cache.sources(ROOT) as sources:
                side_by_side(lambda: self._build_and_test(sources), lambda: self._clippy(sources))
        finally:
            self._linked_or_failed.set()

    def _build_and_test(self, sources: Path) -> None:
        run, target = self._steps.run, {"CARGO_TARGET_DIR": str(cache.folder() / "target")}
        build = ["cargo", "build", "--quiet", *_RELEASE, "--all-targets", "--keep-going"]
        build += ["--message-format", "json-render-diagnostics"]
        code = run("build", build, sources, target, self._hear_cargo)
        self._linked_or_failed.set()
        if not self._has_console:
            self._steps.fail("console", "The console could not be bundled. Is Node.js installed?")
            # Otherwise the cache would keep the program without it.
            clean = ["cargo", "clean", "--release", "--package", "pivotwell-console"]
            run("clean", clean, sources, target)
        elif code == 0 and not self._has_program:
            self._steps.fail("program", f"The build did not yield {self._program}.")
        elif code == 0 and self._runs_tests:
            # One test catches thousands of panics, and takes minutes if each prints its stack.
            settings = {"RUST_BACKTRACE": "0", "RUST_TEST_THREADS": str(max(2, PROCESSES // 4))}
            test = ["cargo", "test", *_RELEASE, "--no-fail-fast"]
            run("Rust tests", test, sources, target | settings, _is_news)

    def _hear_cargo(self, line: str) -> bool:
        """Takes the programs out of the cache, where another checkout may soon replace them."""
        if not line.startswith('{"reason":'):
            return True
        message = json.loads(line)
        if message["reason"] == "build-script-executed":
            script = Path(message["out_dir"], "bundle", "console.js")
            self._has_console &= not script.exists() or script.stat().st_size > 0
        elif program := self._unlinked.pop(Path(message.get("executable") or "").name, None):
            program.parent.mkdir(parents=True, exist_ok=True)
            partial = program.with_suffix(".partial")
            Path(shutil.copy(message["executable"], partial)).replace(program)
            self._has_program |= program == self._program
            if not self._unlinked:
                self._linked_or_failed.set()
        return False

    def _clippy(self, sources: Path) -> None:
        command = ["cargo", "clippy", "--quiet", *_RELEASE, "--all-targets", "--keep-going"]
        command += ["--", "-D", "warnings"]
        target = {"CARGO_TARGET_DIR": str(cache.folder() / "lints")}
        self._steps.run("clippy", command, sources, target)

    def _lints(self) -> None:
        run, npm = self._steps.run, ["npm", "--prefix", "console"]
        run("rustfmt", ["cargo", "fmt", "--all", "--check", "--", "--color=never"], ROOT)
        run("ruff format", [_PYTHON, "-m", "ruff", "format", "--check", "."], ROOT)
        run("ruff", [_PYTHON, "-m", "ruff", "check", "."], ROOT)
        install = ["ci", "--ignore-scripts", "--prefer-offline", "--no-audit", "--no-fund"]
        if run("console's packages", [*npm, *install], ROOT) == 0:
            run("console's lints", [*npm, "run", "check"], ROOT)
        run("mypy", ["scripts/typecheck"], ROOT)

    def _python(self) -> None:
        self._steps.run("data and tools", [_PYTHON, "-m", "tests.prepare"], ROOT, self._environment)
        if self._runs_tests and not self._linked_or_failed.wait(_SECONDS_OF_A_WARM_BUILD):
            collect = [_PYTHON, "-m", "pytest", "--collect-only", "--quiet", "--quiet"]
            self._steps.run("tests' bytecode", collect, ROOT, self._environment | _KEEP_BYTECODE)
        self._linked_or_failed.wait()
        if self._runs_tests and self._has_program:
            self._pytest("Python tests", PROCESSES, "not alone and not long")

    def _pytest(self, name: str, processes: int, marks: str) -> None:
        arguments = ["-n", str(processes), "-m", marks, f"--save-durations={LOGS}/durations.txt"]
        if pytest(self._steps, name, arguments + self._arguments, self._environment):
            self._has_chosen_tests = True


def run_changed(steps: Steps, since: str = "HEAD") -> None:
    choice = changed.choose(ROOT, changed.edited(ROOT, since), changed.last_failures(ROOT))
    if not choice.crates and not choice.to_collect:
        steps.say(f"No test has failed, and nothing that tests read differs from {since}.")
        return
    build = ["cargo", "build", "--quiet", "--profile", "quick", "-p", "pivotwell"]
    if steps.run("quick build", build, ROOT) != 0:
        return

    def rust() -> None:
        for crate in sorted(choice.crates):
            steps.run(f"{crate}'s tests", ["scripts/test-quick", crate], ROOT, shows=_is_news)

    def python() -> None:
        arguments = ["-n", str(PROCESSES), "-m", "not alone and not long", *choice.to_collect]
        arguments += [f"--for-seconds={_SECONDS_FOR_LIKELY_TESTS}"]
        arguments += [f"--required={it}" for it in sorted(choice.required)]
        # The Rust tests of the program's own crate replace the file that Cargo has built.
        environment = {"PIVOTWELL": shutil.copy(TARGET / "quick" / "pivotwell", str(LOGS))}
        environment["PIVOTWELL_DATA"] = os.environ.get("PIVOTWELL_DATA") or str(cache.data(ROOT))
        if choice.to_collect:
            pytest(steps, "Python tests", arguments, environment)

    side_by_side(rust, python)
    steps.say(
        "This was a choice, without lints or the tests marked `alone`. `scripts/test` has all."
    )


def main(arguments: list[str]) -> int:
    shutil.rmtree(LOGS, ignore_errors=True)
    LOGS.mkdir(parents=True)
    steps = Steps(LOGS)
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, lambda *_: steps.stop())
    match arguments:
        case ["--changed", *since]:
            run_changed(steps, *since)
        case ["--build"]:
            WholeRun(steps, [], runs_tests=False).run()
        case _:
            WholeRun(steps, arguments, runs_tests=True).run()
    return 0 if steps.report() else 1


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
