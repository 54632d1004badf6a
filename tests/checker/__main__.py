"""The command line of the first scenario, in which clients read external tables."""

import sys

from tests import checker
from tests.checker.command import Scenario
from tests.checker.faults import KINDS
from tests.checker.judge import CHECKS, errors_follow_rows
from tests.checker.run import Plan, run

if __name__ == "__main__":
    scenario = Scenario(Plan, KINDS, run, [*CHECKS, errors_follow_rows])
    sys.exit(scenario.main("tests.checker", checker.__doc__))
