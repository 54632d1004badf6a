"""What the scenarios' command lines share. Each exits with 1 if a promise was broken."""

import argparse
import logging
import shutil
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass, fields, replace
from pathlib import Path

from tests.checker import network, report
from tests.checker.faults import Kind
from tests.checker.judge import Check, judge
from tests.checker.record import Record
from tests.checker.run import Plan


@dataclass(frozen=True)
class Scenario:
    plan: type[Plan]
    kinds: dict[str, Kind]
    run: Callable[[Plan, Path], Record]
    checks: list[Check]
    summary: Callable[[Record], str] = report.summary

    def check(self, plan: Plan, folder: Path) -> tuple[bool, str]:
        """Whether every promise held, and a report. The timeline is left in `folder`."""
        if any(self.kinds[name].partition for name in plan.kinds) and not network.is_available():
            print(f"Partitions are skipped: {network.obstacle()}.")
            plan.kinds = [name for name in plan.kinds if not self.kinds[name].partition]
        record = self.run(replace(plan, checks=self.checks), folder)
        (folder / "timeline.txt").write_text(report.timeline(record))
        violations = judge(record, self.checks)
        return not violations, f"{self.summary(record)}\n{report.verdict(violations)}"

    def main(self, module: str, description: str) -> int:
        options = vars(self._parser(module, description).parse_args())
        keep, plan = options.pop("keep"), self.plan(**options)
        quieten_psycopg()
        folder, started = Path(tempfile.mkdtemp(prefix="pivotwell-checker-")), time.monotonic()
        print(f"{plan}\nin {folder}", flush=True)
        held, text = self.check(plan, folder)
        print(f"{text}\nin {time.monotonic() - started:.0f} s")
        if keep or not held:
            print(f"The timeline, the catalog and the nodes' logs are in {folder}")
        else:
            shutil.rmtree(folder)
        return 0 if held else 1

    def _parser(self, module: str, description: str) -> argparse.ArgumentParser:
        parser = argparse.ArgumentParser(
            f"python -m {module}",
            description=description,
            formatter_class=argparse.RawDescriptionHelpFormatter,
        )
        add = parser.add_argument
        for option in fields(self.plan):
            if option.name not in ("kinds", "checks"):
                flag = "--" + option.name.replace("_", "-")
                add(flag, type=option.type, default=option.default, help="%(default)s")
        add("--kinds", nargs="+", choices=self.kinds, default=argparse.SUPPRESS)
        add("--keep", action="store_true", help="keeps the logs of a run that passed")
        return parser


def quieten_psycopg() -> None:
    """It warns whenever it cannot cancel a query whose coordinator has died."""
    logging.getLogger("psycopg").setLevel(logging.ERROR)
