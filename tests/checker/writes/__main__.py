import sys

from tests.checker import writes
from tests.checker.writes.run import SCENARIO

if __name__ == "__main__":
    sys.exit(SCENARIO.main(writes.__name__, writes.__doc__))
