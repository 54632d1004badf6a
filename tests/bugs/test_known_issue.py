"""The mark for open bugs excuses only the failure that it names."""

import re
import subprocess
import sys

from harness import paths

MARKED = """
import psycopg, pytest
from tests.bugs import known_issue

out_of_memory = known_issue("a symptom", fails_with="53200: .*too wide")

@pytest.fixture
def broken():
    raise psycopg.errors.OutOfMemory("a row is too wide")

@out_of_memory
def test_as_expected():
    raise psycopg.errors.OutOfMemory("a row is too wide")

@out_of_memory
def test_another_state():
    raise psycopg.errors.DiskFull("a row is too wide")

@out_of_memory
def test_another_message():
    raise psycopg.errors.OutOfMemory("a table is too large")

@out_of_memory
def test_in_a_fixture(broken):
    pass

@out_of_memory
def test_fixed():
    pass

@known_issue("a symptom", fails_with="AssertionError: assert 1 == 2")
def test_wrong_answer():
    assert 1 == 2

@known_issue("a symptom", fails_with="DID NOT RAISE")
def test_no_error():
    with pytest.raises(ValueError):
        pass
"""


def test_t15_a_known_issue_that_fails_in_another_way_is_a_failure(tmp_path):
    (tmp_path / "test_marked.py").write_text(MARKED)
    command = [sys.executable, "-m", "pytest", "-v", f"--rootdir={tmp_path}", tmp_path]
    printed = subprocess.run(command, cwd=paths.ROOT, capture_output=True, text=True).stdout
    assert dict(re.findall(r"::test_(\w+) ([A-Z]+)", printed)) == {
        "as_expected": "XFAIL",
        "another_state": "FAILED",
        "another_message": "FAILED",
        "in_a_fixture": "ERROR",
        "fixed": "FAILED",
        "wrong_answer": "XFAIL",
        "no_error": "XFAIL",
    }
