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


EXCUSES: dict[str, Callable[[Case], bool]] = {
    "one scale for a whole column": _trailing_zeros,
    "a quotient prints 18": _last_decimal,
}


def excuse(form: Form, sql: str, ours: Answer, theirs: Answer) -> str | None:
    case = Case(form, sql, ours, theirs)
    return next((words for words, applies in EXCUSES.items() if applies(case)), None)
