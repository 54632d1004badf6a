"""The judge is strict: it accepts every right answer, and no other."""

from decimal import Decimal

import pytest

from harness.answers import WrongAnswer
from harness.oracle import Oracle

T = "(VALUES ('a', 1), ('b', 2), ('c', 2), ('d', 2), ('e', NULL)) AS t(s, n)"


def letters(text: str) -> list[tuple]:
    return [(letter,) for letter in text]


@pytest.mark.parametrize(
    ("clauses", "right", "wrong"),
    [
        ("", ["abcde", "edcba"], ["abcd", "abcdd", "abcdee"]),
        ("ORDER BY n", ["abcde", "adcbe"], ["eabcd", "bacde"]),
        ("ORDER BY n DESC, 1", ["ebcda"], ["bcdae", "ecbda"]),
        ("ORDER BY -n LIMIT 2", ["bc", "db"], ["bb", "ba", "b"]),
        ("ORDER BY n LIMIT 2 OFFSET 3", ["be", "de"], ["ae", "bc", "ed"]),
        ("LIMIT 2", ["ab", "ea"], ["aa", "ax", "abc"]),
        ("WHERE n > 9", [""], ["a"]),
    ],
)
def test_order_ties_and_limits(clauses, right, wrong):
    expected = Oracle({}).expect(f"SELECT s FROM {T} {clauses}")
    for answer in right:
        expected.check(letters(answer))
    for answer in wrong:
        with pytest.raises(WrongAnswer):
            expected.check(letters(answer))


@pytest.mark.parametrize(
    ("expression", "right", "wrong"),
    [
        ("7 / 2", [3], [3.5, None]),
        ("1e0 / 3", [0.3333333333333, Decimal("0.333333")], [0.33333, Decimal("0.333335"), 0]),
        ("123456789012.34", [Decimal("123456789012.340")], [Decimal("123456789012.35")]),
        ("9007199254740993", [9007199254740993], [9007199254740992]),
        ("0.1::real", [0.1], [0.1001]),
        ("'NaN'::double", [float("nan")], [0.0, None]),
        ("true", [True], [1]),
        ("''", [""], [None, " "]),
    ],
)
def test_values(expression, right, wrong):
    expected = Oracle({}).expect(f"SELECT {expression}")
    for value in right:
        expected.check([(value,)])
    for value in wrong:
        with pytest.raises(WrongAnswer):
            expected.check([(value,)])
