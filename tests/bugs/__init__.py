"""A reproduction of every bug that has been found, named `test_<id>_…`, one file a subject.

`journal/bugs/` tells the story of each. One that is still open is marked with `known_issue`, and
has a line among the README's known issues.
"""

import pytest

on_each_catalog = pytest.mark.parametrize("catalog", ["sqlite", "postgres"])


def known_issue(symptom: str, strict: bool = True) -> pytest.MarkDecorator:
    """Expects a test to fail. Not `strict` is for one that passes when chance hides its bug."""
    return pytest.mark.xfail(reason=symptom, strict=strict)
