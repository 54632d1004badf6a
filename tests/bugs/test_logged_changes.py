"""The coordinator's log says who dropped, replaced or granted what, if that committed."""

import re

import pytest

from harness.cluster import Cluster, wait_until
from tests.bugs.test_sql import outcome


@pytest.fixture(scope="module")
def logged(tmp_path_factory):
    """Gives the lines about changes that a script causes."""
    with Cluster(tmp_path_factory.mktemp("cluster"), workers=2) as cluster, cluster.connect() as db:

        def lines() -> list[str]:
            found = re.findall(r'(\w+) by="\w*"(.*)', cluster.log_of(cluster.coordinator))
            return ["".join(it).strip() for it in found]

        def logged(script: str) -> list[str]:
            last, before = 'dropped tables="last"', len(lines())
            assert outcome(db, f"{script}; CREATE TABLE last (n int); DROP TABLE last") == []
            wait_until(lambda: last in lines()[before:], last)
            return lines()[before:-1]

        yield logged


def test_sec17_what_is_rolled_back_is_not_logged(logged):
    script = """CREATE TABLE a (n int); CREATE TABLE b (n int); DROP TABLE IF EXISTS none;
        BEGIN; DROP TABLE a; GRANT SELECT ON b TO PUBLIC; ROLLBACK;
        BEGIN; DROP TABLE b; SAVEPOINT s; DROP TABLE a; ROLLBACK TO s; COMMIT"""
    assert logged(script) == ['dropped tables="b"']


def test_sec17_a_replacement_is_logged(logged):
    script = """CREATE OR REPLACE TABLE c (n int); CREATE OR REPLACE TABLE c AS SELECT 1 AS n;
        CREATE OR REPLACE VIEW v AS SELECT 1 AS n; CREATE OR REPLACE VIEW v AS SELECT 2 AS n"""
    assert logged(script) == ['replaced tables="c"', 'replaced views="v"']
