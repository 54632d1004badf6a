"""The differences from PostgreSQL that stay. Each is named by words of its entry in the list of
docs/dialect.md, and excuses no more than that entry says.
"""

import json
import math
import re
from collections.abc import Callable
from dataclasses import dataclass
from decimal import Decimal
from fractions import Fraction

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


_INEXACT = r" / |\b(numeric_)?(avg|stddev|var|sqrt|exp|ln|log|pow|to_number)\w*\(| \^ "
_OF_NO_SCALE = r"(\)|col\([^()]*')::numeric(?!\()"


def _last_decimal(case: Case) -> bool:
    """Past the 20th decimal, or past the 16th digit if an operand had no stated scale."""
    has_lost_scale = len(re.findall(_INEXACT, case.sql)) > 1 or re.search(_OF_NO_SCALE, case.sql)

    def rounds_alike(*texts: str) -> bool:
        if not all(re.fullmatch(r"-?[\d.]+", text) for text in texts):
            return False
        ours, theirs = map(Fraction, texts)
        digits = 15 if has_lost_scale else 28
        return abs(ours - theirs) <= max(Fraction(1, 10**20), abs(theirs) / 10**digits)

    can_round = re.search(f"{_INEXACT}| \\* |::numeric$", case.form.sql)
    return bool(can_round) and case.each_row("numeric", rounds_alike)


def _exact_sums(case: Case) -> bool:
    """PostgreSQL rounds at each row. That shows in the last digits, unless huge values cancel."""
    if not re.match(r"(sum|avg|stddev|var|covar|corr|regr_)", case.form.sql):
        return False
    if case.theirs.message == "value out of range: overflow":
        return not case.ours.state
    can_cancel = re.search(r"e\+?\d\d|\d{10}", case.sql)
    tolerance = {"float4": 1e-5, "float8": 1e-9}.get(case.ours.type)

    def is_near(*texts: str) -> bool:
        ours, theirs = map(float, texts)
        return math.isfinite(ours) and (
            bool(can_cancel) or math.isclose(ours, theirs, rel_tol=tolerance, abs_tol=tolerance)
        )

    return bool(tolerance) and case.each_row(case.ours.type, is_near)


def _cube_root(case: Case) -> bool:
    def is_next(a: str, b: str) -> bool:
        return math.isclose(float(a), float(b), rel_tol=1e-15)

    return case.form.sql.startswith("cbrt(") and case.each_row("float8", is_next)


def _equal_zeros(case: Case) -> bool:
    picks_one = re.match(r"(greatest|least|nullif|min|max|mode|sum)\(|SELECT", case.form.sql)
    return bool(picks_one) and any(
        case.each_row(name, lambda *zeros: set(zeros) == {"0", "-0"})
        for name in ("float4", "float8")
    )


def _overflow_within(case: Case) -> bool:
    is_formula = len(re.findall(r" [-+*/%] |\(- |abs\(", case.sql)) > (" " in case.form.sql)
    overflows = re.fullmatch("(integer|smallint) out of range", case.theirs.message)
    return bool(is_formula and overflows) and not case.ours.state


def _harmless_extension(case: Case) -> bool:
    is_extreme = re.match(
        r"function (min|max)\((boolean|bytea|uuid)\) does not", case.theirs.message
    )
    is_plus = case.theirs.message.startswith("operator does not exist: + timestamp")
    return (
        bool(is_extreme)
        or is_plus
        or ("SELECT NULL AS" in case.sql and case.theirs.state == "42804")
    )


def _size_of_numeric(case: Case) -> bool:
    def is_same(*texts: str) -> bool:
        ours, theirs = (text.removesuffix(" bytes") for text in texts)
        return " " not in ours + theirs and math.isclose(float(ours), float(theirs), rel_tol=1e-15)

    return case.form.sql.startswith("pg_size_pretty(") and case.each_row("text", is_same)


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
    is_text_there = re.match(r"CASE ('|NULL)|.*SELECT ('[^']*'|NULL) (AS k )?FROM", case.sql, re.S)
    return (
        case.theirs.state == "42725"
        or "has type unknown" in case.theirs.message
        or (bool(is_text_there) and case.theirs.state in ("42883", "42804"))
    )


def _combining_mark(case: Case) -> bool:
    return "\u0301" in case.sql and bool(re.search(r"\\[mMyY]|\[:<:\]", case.sql))


def _julian_decimals(case: Case) -> bool:
    def is_rounded(ours: str, theirs: str) -> bool:
        return abs(Decimal(ours) - Decimal(theirs)) <= Decimal("0.5e-20")

    return case.form.sql.startswith("extract(julian") and case.each_row("numeric", is_rounded)


def _time_of_a_timestamp(case: Case) -> bool:
    has_t = re.search(r"'\d{4}-\d\d-\d\dT\d", case.sql)
    return bool(has_t) and case.ours.type == "time" and case.theirs.state == "22007"


def _equal_documents(case: Case) -> bool:
    picks_one = re.match(r"(min|max|mode|greatest|least|percentile_disc)\(", case.form.sql)
    return bool(picks_one) and case.each_row("jsonb", lambda a, b: json.loads(a) == json.loads(b))


def _more_overloads(case: Case) -> bool:
    lacking = [
        r"function (min|max)\(jsonb\)",
        r"function jsonb?_\w+\((json|text|character)",
        r"operator does not exist: (text|character varying) [-#]>",
        r"operator does not exist: [\w ]+\[\] \S+ [\w ]+\[\]",
    ]
    return any(re.match(pattern, case.theirs.message) for pattern in lacking)


def _unread_nul(case: Case) -> bool:
    return case.theirs.state == "22P05" and bool(re.search(r"<json>", case.form.sql))


def _two_faults(case: Case) -> bool:
    states = (case.ours.state, case.theirs.state)
    if case.form.sql.startswith("make_timestamptz(") and states == ("22023", "22008"):
        return case.ours.message.startswith("time zone")
    return set(states) == {"22007", "22008"}


EXCUSES: dict[str, Callable[[Case], bool]] = {
    "one scale for a whole column": _trailing_zeros,
    "tell every microsecond apart": _julian_decimals,
    "read from the text of any timestamp": _time_of_a_timestamp,
    "Of equal intervals": _equal_intervals,
    "has room for 20 decimals": _last_decimal,
    "trailing zeros can differ": _size_of_numeric,
    "overflows only inside a formula": _overflow_within,
    "PostgreSQL rounds at each row": _exact_sums,
    "`cbrt` is correctly rounded": _cube_root,
    "also take booleans, bytes and UUIDs": _harmless_extension,
    "Of two zeros": _equal_zeros,
    "`varchar` and `char(n)` are `text`": _text_types,
    "`1` and `1.0` in `jsonb`": _equal_documents,
    "Some calls work that PostgreSQL lacks": _more_overloads,
    "only where that string is read": _unread_nul,
    "wrong in two ways": _two_faults,
    "An array of arrays is a list of lists": _lists_of_lists,
    "A quoted constant that meets no type is text": _untyped_constant,
    "a combining mark is part of its word": _combining_mark,
}


def excuse(form: Form, sql: str, ours: Answer, theirs: Answer) -> str | None:
    case = Case(form, sql, ours, theirs)
    return next((words for words, applies in EXCUSES.items() if applies(case)), None)
