"""A parameter or a constant of no declared type takes the type that PostgreSQL infers for it."""

import pytest

from tests.bugs import known_issue
from tests.bugs.test_sql import agree, ours, referee, servers

__all__ = ["agree", "ours", "referee", "servers"]


@known_issue(
    "beside a char(n), an untyped parameter that PostgreSQL takes for text loses its spaces",
    fails_with="AssertionError",
)
@pytest.mark.parametrize(
    "condition",
    [
        "$1::text IS NULL OR c = $1",
        "v = $1 AND c = $1",
        "c = ANY (ARRAY[$1])",
        "CASE $1 WHEN c THEN true END",
    ],
)
def test_a_parameter_that_is_inferred_as_text_keeps_its_spaces(agree, condition):
    agree(f"PREPARE asked AS SELECT count(*) FROM codes WHERE {condition}; EXECUTE asked ('a ')")


@known_issue("array_cat of two untyped parameters is refused", fails_with="AssertionError.*42883")
def test_two_untyped_arrays_are_arrays_of_text(agree):
    agree("PREPARE joined AS SELECT array_cat($1, $2); EXECUTE joined ('{a}', '{b}')")


@known_issue(
    "substring reads two untyped arguments as positions, and not as a pattern and its escape",
    fails_with="AssertionError",
)
@pytest.mark.parametrize("arguments", ["'2', '3'", """'%#"l+#"%', '#'"""])
def test_two_untyped_arguments_of_substring_are_texts(agree, arguments):
    agree(f"PREPARE cut AS SELECT substring('hello', $1, $2); EXECUTE cut ({arguments})")


@known_issue(
    "INTERSECT and EXCEPT refuse a quoted constant beside a number",
    fails_with="AssertionError.*42804",
)
@pytest.mark.parametrize("sql", ["SELECT '1' INTERSECT SELECT 1", "SELECT 2 EXCEPT SELECT '1'"])
def test_a_quoted_constant_takes_the_type_of_the_other_side(agree, sql):
    agree(sql)
