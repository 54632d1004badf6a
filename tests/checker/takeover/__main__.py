import sys

from tests.checker import takeover
from tests.checker.takeover.run import SCENARIO

if __name__ == "__main__":
    sys.exit(SCENARIO.main(takeover.__name__, takeover.__doc__))
