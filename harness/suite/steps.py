"""Commands that run side by side. What matters is printed at once, and again in a last report."""

import contextlib
import os
import re
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

#: How pytest and Cargo name what has failed.
_FAILURE = re.compile(r"(FAILED|ERROR) \S+\.py|test .* \.\.\. FAILED$|error[:[]|Diff in ")
_PYTEST_RESULT = re.compile(r"(\d+ \w+, )*\d+ \w+ in [\d.]+s")
_CARGO_RESULT = re.compile(r"test result: \w+\. (\d+) passed; (\d+) failed")
_NAMED_FAILURES = 40

#: Gets each line of a command's output, and says whether to print it.
Filter = Callable[[str], bool]


@dataclass
class Step:
    name: str
    began: float
    ended: float = 0
    has_passed: bool = False
    lines: list[str] = field(default_factory=list)

    @property
    def counts(self) -> str:
        if binaries := [it for it in map(_CARGO_RESULT.match, self.lines) if it]:
            passed, failed = (sum(int(it[group]) for it in binaries) for group in (1, 2))
            return f"{passed} passed, {failed} failed"
        return next(filter(_PYTEST_RESULT.match, reversed(self.lines)), "")


class Steps:
    """Any thread may run a step. Each leaves all of its output in a file in `logs`."""

    def __init__(self, logs: Path) -> None:
        self._logs = logs
        self._began = time.monotonic()
        self._steps: list[Step] = []
        self._running: set[subprocess.Popen[str]] = set()
        self._is_stopped = False
        self._lock = threading.RLock()

    @property
    def seconds(self) -> float:
        return time.monotonic() - self._began

    def run(
        self,
        name: str,
        command: Sequence[str | Path],
        folder: Path,
        environment: Mapping[str, str] | None = None,
        shows: Filter | None = None,
        good_codes: Collection[int] = (0,),
    ) -> int:
        """Returns the exit code. Without `shows`, the output is printed only if the step fails."""
        step, code = Step(name, self.seconds), 1
        self._steps.append(step)
        self.say(f"== {name}: began at {step.began:.0f} s")
        with open(self._logs / f"{name.replace(' ', '-')}.log", "w", buffering=1) as log:

            def hear(line: str) -> None:
                print(line, file=log)
                if shows is None:
                    step.lines.append(line)
                elif shows(line):
                    step.lines.append(line)
                    self.say(line)

            try:
                code = self._execute(command, folder, environment or {}, hear)
            except OSError as error:
                hear(f"error: {command[0]} did not run: {error}")
        step.ended, step.has_passed = self.seconds, code in good_codes
        unseen = [] if shows or step.has_passed else step.lines
        verdict = "passed" if step.has_passed else f"FAILED with code {code}"
        self.say("\n".join([*unseen, f"== {name}: {verdict} at {step.ended:.0f} s"]))
        return code

    def fail(self, name: str, why: str) -> None:
        self._steps.append(Step(name, self.seconds, self.seconds, lines=[why]))
        self.say(f"{why}\n== {name}: FAILED")

    def say(self, text: str) -> None:
        with self._lock:
            print(text, flush=True)

    def stop(self) -> None:
        """Interrupts the commands, as Ctrl-C would, so that they can end what they have started."""
        with self._lock:
            self._is_stopped = True
            for process in self._running:
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(process.pid, signal.SIGINT)

    def report(self) -> bool:
        """Prints every step and every failure, and returns whether all have passed."""
        lines = ["", f"{'Step':<22}{'From':>5}{'To':>7}"]
        for it in self._steps:
            verdict = "ok" if it.has_passed else "FAILED"
            lines.append(f"{it.name:<22}{it.began:5.0f}{it.ended:7.0f} s  {verdict:<8}{it.counts}")
        failed = [it for it in self._steps if not it.has_passed]
        for it in failed:
            named = list(filter(_FAILURE.match, it.lines)) or it.lines[-5:]
            lines += ["", f"{it.name}:", *named[:_NAMED_FAILURES]]
            if more := named[_NAMED_FAILURES:]:
                lines.append(f"and {len(more)} more")
        if failed:
            names = ", ".join(it.name for it in failed)
            lines += ["", f"FAILED, in {self.seconds:.0f} s: {names}. Logs are in {self._logs}."]
        else:
            lines += ["", f"Everything passed, in {self.seconds:.0f} s."]
        self.say("\n".join(line.rstrip() for line in lines))
        return not failed

    def _execute(
        self,
        command: Sequence[str | Path],
        folder: Path,
        environment: Mapping[str, str],
        hear: Callable[[str], None],
    ) -> int:
        with self._lock:
            if self._is_stopped:
                raise InterruptedError("the run was stopped")
            process = subprocess.Popen(
                command,
                cwd=folder,
                env={**os.environ, **environment},
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                text=True,
                errors="replace",
                start_new_session=True,
            )
            self._running.add(process)

        def listen() -> None:
            assert process.stdout
            for line in process.stdout:
                hear(line.rstrip("\n"))

        # A server that a killed test has left behind may hold the pipe open for ever.
        listener = threading.Thread(target=listen, daemon=True)
        listener.start()
        code = process.wait()
        listener.join(timeout=30)
        with self._lock:
            self._running.remove(process)
        return code
