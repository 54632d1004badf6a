"""A pytest plugin that spreads tests over processes by their durations, and reports at once.

With `-n`, each process takes the longest batch that is left. A failure is printed when it happens.
"""

import time
from collections import Counter, deque
from pathlib import Path

import pytest
from xdist.remote import Producer
from xdist.scheduler import LoadScheduling
from xdist.workermanage import WorkerController

from harness.suite import durations
from harness.suite.durations import Durations, file_of, function_of


def pytest_addoption(parser: pytest.Parser) -> None:
    group = parser.getgroup("schedule", "the order of tests under -n")
    group.addoption("--save-durations", type=Path, metavar="FILE", help="add the times to FILE")
    group.addoption(
        "--for-seconds",
        type=float,
        help="run the shortest tests first, begin none after so long, and list what is left out",
    )
    group.addoption(
        "--required",
        action="append",
        default=[],
        metavar="FILE_OR_FUNCTION",
        help="with --for-seconds: run these tests first, however long they take",
    )


def pytest_configure(config: pytest.Config) -> None:
    if not hasattr(config, "workerinput"):
        config.pluginmanager.register(Controller(config))


class BatchScheduling(LoadScheduling):  # type: ignore[misc]
    """Hands out `pending` a batch at a time."""

    pending: list[int]
    collection: list[str] | None

    def __init__(self, config: pytest.Config, log: Producer) -> None:
        super().__init__(config, log)
        self.left_out: list[str] = []
        self._sizes: deque[int] = deque()
        self._optional: set[int] = set()
        self._deadline = float("inf")

    def schedule(self) -> None:
        if self.collection is None:
            if not self._check_nodes_have_same_collection():
                return
            self.collection = next(iter(self.node2collection.values()))
            self._plan(self.collection)
            # Every process gets one of the longest batches before any gets a second.
            for node in self.nodes:
                self._send_batch(node)
        for node in self.nodes:
            self.check_schedule(node)

    def check_schedule(self, node: WorkerController, duration: float = 0) -> None:
        if self._optional and time.monotonic() > self._deadline:
            assert self.collection
            self.left_out += [self.collection[it] for it in self.pending if it in self._optional]
            self.pending = [it for it in self.pending if it not in self._optional]
            self._optional.clear()
        if node.shutting_down:
            return
        # A process begins a test only once it knows the next one, or that there is none.
        while self.pending and len(self.node2pending[node]) < 2:
            self._send_batch(node)
        if not self.pending:
            node.shutdown()

    def _plan(self, tests: list[str]) -> None:
        known, seconds = Durations(), self.config.option.for_seconds
        required = set(self.config.option.required)
        optional = set()
        if seconds is not None:
            optional = {it for it in tests if not required & {file_of(it), function_of(it)}}
            self._deadline = time.monotonic() + seconds
        batches = durations.longest_first(
            (it for it in tests if it not in optional), known, len(self.nodes)
        )
        batches += durations.shortest_first((it for it in tests if it in optional), known)
        # A test that is named twice on the command line is collected twice.
        places: dict[str, list[int]] = {it: [] for it in tests}
        for place, test in enumerate(tests):
            places[test].append(place)
        self._optional = {place for test in optional for place in places[test]}
        self.pending = [places[test].pop(0) for batch in batches for test in batch.tests]
        self._sizes = deque(len(batch.tests) for batch in batches)

    def _send_batch(self, node: WorkerController) -> None:
        """The tests of a process that has crashed come last, one at a time."""
        self._send_tests(node, self._sizes.popleft() if self._sizes else 1)


class Controller:
    """The hooks of the process that prints."""

    def __init__(self, config: pytest.Config) -> None:
        self._config = config
        self._scheduling: BatchScheduling | None = None
        self._seconds: dict[str, float] = {}

    @pytest.hookimpl(optionalhook=True)
    def pytest_xdist_make_scheduler(self, log: Producer) -> BatchScheduling | None:
        if self._config.option.dist == "load":
            self._scheduling = BatchScheduling(self._config, log)
        return self._scheduling

    @pytest.hookimpl(trylast=True)
    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        self._seconds[report.nodeid] = self._seconds.get(report.nodeid, 0) + report.duration
        terminal = self._config.pluginmanager.get_plugin("terminalreporter")
        if report.failed and self._scheduling and terminal:
            terminal.write_line("")
            terminal.write_line(f"Failed in {report.when}: {report.nodeid}", red=True)
            terminal.write_line(report.longreprtext)
            terminal.flush()

    def pytest_terminal_summary(self, terminalreporter: pytest.TerminalReporter) -> None:
        if self._scheduling and (left_out := self._scheduling.left_out):
            terminalreporter.section(f"{len(left_out)} tests were left out for lack of time")
            for file, count in sorted(Counter(map(file_of, left_out)).items()):
                terminalreporter.write_line(f"{count:5} in {file}")

    def pytest_sessionfinish(self) -> None:
        if path := self._config.option.save_durations:
            saved = Durations(path)
            saved.update(self._seconds)
            saved.save(path)
