"""The differences from PostgreSQL that stay. Each is named by words of its entry in the list of
docs/dialect.md, and excuses no more than that entry says.
"""

import re
from collections.abc import Callable
from dataclasses import dataclass
from decimal import Decimal

from tests.fuzz.expressions.engines import Answer
from tests.fuzz.expressions.forms import Form


@dataclass(frozen=True)
class Case:
    form: Form
    sql: str
    ours: Answer
    theirs: Answer

    def each_row(self, type_name: str, alike: Callable[[str, str], bool]) -> bool:
        """Whether both are of this type, and each pair of rows is equal or alike."""
        ours, theirs = self.ours, self.theirs
        return (
            ours.type == theirs.type
            and (ours.type or "").removesuffix("[]") == type_name
            and len(ours.rows) == len(theirs.rows)
            and all(
                a == b or (a is not None and b is not None and alike(a, b))
                for a, b in zip(ours.rows, theirs.rows, strict=True)
            )
        )


def _trailing_zeros(case: Case) -> bool:
    def trimmed(text: str) -> str:
        return re.sub(r"(\.\d*[1-9])0+\b|\.0+\b", lambda zeros: zeros[1] or "", text)

    return case.each_row("numeric", lambda a, b: trimmed(a) == trimmed(b))


def _last_decimal(case: Case) -> bool:
    def rounds_alike(*texts: str) -> bool:
        if not all(re.fullmatch(r"-?[\d.]+", text) for text in texts):
            return False
        places = min(len(text.partition(".")[2]) for text in texts)
        return abs(Decimal(texts[0]) - Decimal(texts[1])) <= Decimal(1).scaleb(-places)

    is_inexact = re.search(r" / |^(avg|stddev|var|sqrt|exp|ln|log|pow)| \^ ", case.form.sql)
    return bool(is_inexact) and case.each_row("numeric", rounds_alike)


def _text_types(case: Case) -> bool:
    """Only the name of the type differs, or the spaces that pad a `char`."""
    ours, theirs = case.ours, case.theirs
    if theirs.type == "bpchar" and ours.type == "text":
        return ours.rows == tuple(row and row.rstrip(" ") for row in theirs.rows)
    return ours.rows == theirs.rows and (theirs.type or "").replace("varchar", "text") == ours.type


def _lists_of_lists(case: Case) -> bool:
    is_nesting = re.match(r"(ARRAY\[|array_agg\()<\w+\[\]>", case.form.sql)
    return bool(is_nesting) and (
        case.theirs.state in ("2202E", "22004") or "{}" in case.theirs.rows
    )


def _equal_intervals(case: Case) -> bool:
    def length(text: str) -> Decimal:
        days = {"year": 360, "mon": 30, "day": 1}
        total = sum(
            int(n) * days[unit] * 86_400 for n, unit in re.findall(r"(\S+) (year|mon|day)", text)
        )
        for sign, *clock in re.findall(r"(-?)(\d+):(\d+):([\d.]+)", text):
            total += sum(
                Decimal(sign + n) * unit for n, unit in zip(clock, (3600, 60, 1), strict=True)
            )
        return total

    picks_one = re.match(r"min\(|max\(|mode\(|percentile_", case.form.sql)
    return bool(picks_one) and case.each_row("interval", lambda a, b: length(a) == length(b))


def _untyped_constant(case: Case) -> bool:
    return case.theirs.state == "42725" or "has type unknown" in case.theirs.message


def _combining_mark(case: Case) -> bool:
    return "\u0301" in case.sql and bool(re.search(r"\\[mMyY]|\[:<:\]", case.sql))


EXCUSES: dict[str, Callable[[Case], bool]] = {
    "one scale for a whole column": _trailing_zeros,
    "Of equal intervals": _equal_intervals,
    "has room for 20 decimals": _last_decimal,
    "`varchar` and `char(n)` are `text`": _text_types,
    "An array of arrays is a list of lists": _lists_of_lists,
    "A quoted constant that meets no type is text": _untyped_constant,
    "a combining mark is part of its word": _combining_mark,
}


def excuse(form: Form, sql: str, ours: Answer, theirs: Answer) -> str | None:
    case = Case(form, sql, ours, theirs)
    return next((words for words, applies in EXCUSES.items() if applies(case)), None)
