"""Makes the tests' data sets and installs their tools, while `scripts/test` builds the program.

Otherwise the first test to need one makes it, and every other test that needs it waits.
It also finds out early if the tests that cut the network cannot run.
"""

from harness import datasets, maven
from tests.bugs.test_arrow_java import ADBC
from tests.checker import network
from tests.conftest import TABLES
from tests.test_suites import SCALES
from tests.tools import install

JARS = [
    "net.hydromatic:sql-logic-test:0.3",
    "org.apache.arrow:flight-sql-jdbc-driver:18.3.0",
    "org.apache.arrow:flight-sql-jdbc-driver:19.0.0",
    "org.postgresql:postgresql:42.7.13",
]


def main() -> None:
    network.is_available()
    for suite, scale in SCALES.items():
        if suite != "freight":  # The program itself makes that one.
            datasets.dataset(suite, scale)
    datasets.dataset("tpcds", 0.1)
    for script in sorted(TABLES.glob("*.sql")):
        datasets.from_script(script)
    for coordinates in JARS:
        maven.jar(coordinates)
    maven.class_path(ADBC)
    install.python_programs()
    install.node_client()
    install.go_client()


if __name__ == "__main__":
    main()
