"""A reproduction of every bug that has been found, named `test_<id>_…`, one file a subject.

`journal/bugs/` tells the story of each. One that is still open is marked with `known_issue`, and
has a line in docs/known-issues.md.
"""

import os
import re

import pytest

on_each_catalog = pytest.mark.parametrize("catalog", ["sqlite", "postgres"])


def known_issue(symptom: str, *, fails_with: str, strict: bool = True) -> pytest.MarkDecorator:
    """Expects a test to fail in one way. Any other failure, and any in a fixture, is a real one.

    `fails_with` is a regular expression that is searched for in the exception as `describe` writes
    it. Not `strict` is for a test that passes when chance hides its bug.
    """

    def is_expected(error: BaseException) -> bool:
        is_in_the_test = os.environ.get("PYTEST_CURRENT_TEST", "").endswith("(call)")
        return is_in_the_test and re.search(fails_with, describe(error), re.DOTALL) is not None

    expected = pytest.RaisesExc(BaseException, check=is_expected)
    return pytest.mark.xfail(reason=symptom, strict=strict, raises=expected)


def describe(error: BaseException) -> str:
    """Such as `AssertionError: assert 1 == 2`, or with a SQLSTATE `OutOfMemory 53200: a row …`."""
    name = " ".join(filter(None, [type(error).__name__, getattr(error, "sqlstate", None)]))
    return f"{name}: {error}"
