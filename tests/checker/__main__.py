"""The checker's command line. It exits with 1 if a promise was broken."""

import argparse
import logging
import shutil
import sys
import tempfile
import time
from dataclasses import fields
from pathlib import Path

from tests import checker
from tests.checker import network, report
from tests.checker.faults import KINDS
from tests.checker.judge import judge
from tests.checker.run import Plan, run


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "python -m tests.checker",
        description=checker.__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    for option in fields(Plan):
        if option.name != "kinds":
            flag = "--" + option.name.replace("_", "-")
            parser.add_argument(flag, type=option.type, default=option.default, help="%(default)s")
    parser.add_argument("--kinds", nargs="+", choices=KINDS, default=list(KINDS), help="all")
    parser.add_argument("--keep", action="store_true", help="keeps the logs of a run that passed")
    return parser.parse_args()


def main() -> int:
    options = vars(parse_options())
    keep, plan = options.pop("keep"), Plan(**options)
    # It warns whenever it cannot cancel a query whose coordinator has died.
    logging.getLogger("psycopg").setLevel(logging.ERROR)
    if obstacle := network.obstacle():
        print(f"Partitions are skipped: {obstacle}.")
        plan.kinds = [name for name in plan.kinds if not KINDS[name].partition]

    folder, started = Path(tempfile.mkdtemp(prefix="pivotwell-checker-")), time.monotonic()
    print(f"{plan}\nin {folder}", flush=True)
    record = run(plan, folder)
    (folder / "timeline.txt").write_text(report.timeline(record))
    violations = judge(record)
    print(f"{report.summary(record)}\n{report.verdict(violations)}")
    print(f"in {time.monotonic() - started:.0f} s")
    if violations or keep:
        print(f"The timeline, the catalog and the nodes' logs are in {folder}")
    else:
        shutil.rmtree(folder)
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
