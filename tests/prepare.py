"""Makes the tests' data sets and installs their tools, while `scripts/test` builds the program.

Otherwise the first test to need one makes it, and every other test that needs it waits.
It also finds out early if the tests that cut the network cannot run.
"""

from harness import datasets
from tests.checker import network
from tests.conftest import TABLES
from tests.test_suites import SCALES
from tests.tools import install


def main() -> None:
    network.is_available()
    for suite, scale in SCALES.items():
        if suite != "freight":  # The program itself makes that one.
            datasets.dataset(suite, scale)
    for script in sorted(TABLES.glob("*.sql")):
        datasets.from_script(script)
    install.python_programs()
    install.node_client()
    install.go_client()


if __name__ == "__main__":
    main()
