"""The differences from PostgreSQL that stay. Each is named by words of its entry in the list of
docs/dialect.md, and excuses no more than that entry says.
"""

import json
import math
import re
from collections.abc import Callable
from dataclasses import dataclass
from decimal import Decimal

from tests.fuzz.expressions import exact
from tests.fuzz.expressions.engines import Answer, Referee
from tests.fuzz.expressions.forms import Form


@dataclass(frozen=True)
class Case:
    form: Form
    sql: str
    ours: Answer
    theirs: Answer
    referee: Referee
    #: Of an aggregate or a window: for each argument, a query of its values.
    operands: list[str]

    def is_as(self, other: str) -> bool:
        """Whether our rows are PostgreSQL's for this other expression."""
        [answer] = self.referee.answers([f"SELECT {other.replace('col(', '(')}"])
        return not (answer.state or self.ours.state) and answer.rows == self.ours.rows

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
    """Only below the outermost select list."""
    if case.form.role in ("scalar", "set") and not re.search(r"\bSELECT\b", case.sql):
        return False

    def trimmed(text: str) -> str:
        return re.sub(r"(\.\d*[1-9])0+\b|\.0+\b", lambda zeros: zeros[1] or "", text)

    return case.each_row("numeric", lambda a, b: trimmed(a) == trimmed(b))


def _exact_sums(case: Case) -> bool:
    """Ours must be the exact result."""
    name = re.match(r"(sum|avg|stddev|var|covar|corr|regr_)\w*", case.form.sql)
    overflows = case.theirs.message == "value out of range: overflow"
    if not name or case.ours.type not in ("float4", "float8"):
        return False
    if case.ours.type != case.theirs.type and not overflows:
        return False
    casts = ["::int::float8" if kind == "bool" else "::float8" for kind in case.form.kinds]
    queries = [f"SELECT v{to} FROM ({of}) a" for to, of in zip(casts, case.operands, strict=True)]
    rows = list(zip(*(answer.rows for answer in case.referee.answers(queries)), strict=True))
    if "FILTER" in case.form.sql:
        rows = [row[:1] for row in rows if row[1] == "1"]
    frames = [rows]
    if "DISTINCT" in case.form.sql:
        frames = [list(set(rows))]
    elif "2 PRECEDING" in case.form.sql:
        frames = [rows[max(0, end - 2) : end + 1] for end in range(len(rows))]

    def is_exact(ours: str | None, frame: list[tuple]) -> bool:
        known = [tuple(map(float, row)) for row in frame if None not in row]
        return exact.is_rounded(ours, exact.aggregate(name[0], known), case.ours.type)

    return len(frames) == len(case.ours.rows) and all(map(is_exact, case.ours.rows, frames))


def _cube_root(case: Case) -> bool:
    def is_next(a: str, b: str) -> bool:
        return math.isclose(float(a), float(b), rel_tol=1e-15)

    return case.form.sql.startswith("cbrt(") and case.each_row("float8", is_next)


def _equal_zeros(case: Case) -> bool:
    picks_one = re.match(r"(min|max|mode)\(", case.form.sql)
    return bool(picks_one) and any(
        case.each_row(name, lambda *zeros: set(zeros) == {"0", "-0"})
        for name in ("float4", "float8")
    )


def _overflow_within(case: Case) -> bool:
    """Ours must be the value of the formula in 64 bits."""
    overflows = re.fullmatch("(integer|smallint) out of range", case.theirs.message)
    return bool(overflows) and case.is_as(re.sub(r"::int[24]\b(?!\[)", "::int8", case.sql))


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


def _text_types(case: Case) -> bool:
    """Only the name of the type differs."""
    shown = re.sub(r"^(varchar|name)\b|^bpchar(?=\[)", "text", case.theirs.type or "")
    return case.ours.rows == case.theirs.rows and shown == case.ours.type


def _lists_of_lists(case: Case) -> bool:
    """PostgreSQL has no array of lists that are NULL, empty or of different lengths."""
    is_nesting = re.match(r"(ARRAY\[|array_agg\()<\w+\[\]>", case.form.sql)
    # An array is now and then drawn for a hole of another type.
    is_nesting = is_nesting or "cannot accumulate" in case.theirs.message
    has_no_items = all(re.fullmatch(r"([{},]|NULL)+", row or "") for row in case.ours.rows)
    return bool(is_nesting and not case.ours.state) and (
        case.theirs.state in ("2202E", "22004") or (case.theirs.rows == ("{}",) and has_no_items)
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
    """Ours must be the answer for a letter in the mark's place."""
    if "\u0301" not in case.sql or not re.search(r"\\[mMyY]|\[:[<>]:\]", case.sql):
        return False
    [answer] = case.referee.answers(
        [f"SELECT {case.sql.replace('col(', '(')}".replace("\u0301", "語")]
    )
    rows = tuple(row and row.replace("\u0301", "語") for row in case.ours.rows)
    return not (answer.state or case.ours.state) and answer.rows == rows


def _julian_decimals(case: Case) -> bool:
    def is_rounded(ours: str, theirs: str) -> bool:
        return abs(Decimal(ours) - Decimal(theirs)) <= Decimal("0.5e-20")

    return case.form.sql.startswith("extract(julian") and case.each_row("numeric", is_rounded)


def _time_of_a_timestamp(case: Case) -> bool:
    spaced = re.sub(r"('\d{4}-\d\d-\d\d)T(?=\d)", r"\1 ", case.sql)
    return case.ours.type == "time" and case.theirs.state == "22007" and case.is_as(spaced)


def _equal_documents(case: Case) -> bool:
    def read(text: str) -> object:
        """To Python, a bare 1 would equal `true`."""
        return json.loads(text, parse_int=number, parse_float=number)

    def number(digits: str) -> tuple[Decimal]:
        return (Decimal(digits),)

    picks_one = re.match(r"(min|max|mode|greatest|least|percentile_disc)\(", case.form.sql)
    return bool(picks_one) and case.each_row("jsonb", lambda a, b: read(a) == read(b))


def _more_overloads(case: Case) -> bool:
    lacking = [
        r"function (min|max)\(jsonb\)",
        r"function jsonb?_\w+\((json|text|character)",
        r"operator does not exist: (text|character varying) [-#]>",
        r"operator does not exist: [\w ]+\[\] \S+ [\w ]+\[\]",
    ]
    return any(re.match(pattern, case.theirs.message) for pattern in lacking)


def _wide_dimension(case: Case) -> bool:
    """Ours must be the answer for an `integer`, or NULL for a dimension that no array has."""
    if not re.match(r"function array_(upper|lower)\(.*\[\], bigint\)", case.theirs.message):
        return False
    is_huge = re.search(r"\d{11}'::int8(?!\[)", case.sql) and case.ours.rows == (None,)
    return bool(is_huge) or case.is_as(case.sql.replace("::int8", "::int4"))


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
    "overflows only inside a formula": _overflow_within,
    "PostgreSQL rounds at each row": _exact_sums,
    "`cbrt` is correctly rounded": _cube_root,
    "also take booleans, bytes and UUIDs": _harmless_extension,
    "Of two zeros": _equal_zeros,
    "reach the client as `text`": _text_types,
    "`1` and `1.0` in `jsonb`": _equal_documents,
    "Some calls work that PostgreSQL lacks": _more_overloads,
    "a `bigint` can stand for a count": _wide_dimension,
    "only where that string is read": _unread_nul,
    "wrong in two ways": _two_faults,
    "may hold lists that are NULL or differ in length": _lists_of_lists,
    "A quoted constant that meets no type is text": _untyped_constant,
    "a combining mark is part of its word": _combining_mark,
}


def excuse(case: Case) -> str | None:
    return next((words for words, applies in EXCUSES.items() if applies(case)), None)
