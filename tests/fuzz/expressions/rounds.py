"""A round fills a small table, and grows expressions over it. Its seed decides all of it.

An expression is tried on the table's columns, which workers evaluate, and again with each row's
values written in as constants, which the coordinator folds. Its arguments are columns, constants
or earlier expressions, and it is tried only on rows where those were the same in both engines.
So a difference is the fault of the root, and needs no shrinking.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from random import Random

from tests.fuzz.expressions import values
from tests.fuzz.expressions.engines import Answer, Pivotwell, Referee, in_batches
from tests.fuzz.expressions.excuses import Case, excuse
from tests.fuzz.expressions.forms import HOLE, Form
from tests.fuzz.expressions.values import KINDS, TYPES

ROWS = 32
_GROUP_ROWS = 4
_DEEPEST = 3
_COLUMN = re.compile(r"\bc\d+_\b")

#: What a comparison can end in, other than `same` and `excused`.
VERDICTS = {
    "value": "another value",
    "type": "another type",
    "accepted": "a value, where PostgreSQL finds an error in the data",
    "loose": "a value, where PostgreSQL has no such expression",
    "state": "another SQLSTATE",
    "internal": "an internal error",
    "error": "an error in the data, where PostgreSQL has a value",
    "refused": "we do not have the expression",
    "regressed": "an error, where the earlier program has the right value",
}
#: These tell the user that there is no answer, so they mislead nobody.
ALLOWED = ("error", "refused")


def verdict(ours: Answer, theirs: Answer) -> str:
    if ours.state and ours.state.startswith("XX"):
        return "internal"
    if ours.state and theirs.state:
        is_invalid = theirs.state.startswith(("42", "0A"))
        if ours.state == theirs.state or is_invalid:
            return "same"
    if ours.state:
        if ours.state.startswith(("42", "0A", "54")):
            return "refused"
        return "state" if theirs.state else "error"
    if theirs.state:
        return "loose" if theirs.state.startswith(("42", "0A")) else "accepted"
    if theirs.rows and ours.type != theirs.type:
        return "type"
    return "same" if ours.rows == theirs.rows else "value"


@dataclass
class Tally:
    #: Of the cases, by `constants` and `columns`, and by verdict.
    counts: Counter = field(default_factory=Counter)
    excused: Counter = field(default_factory=Counter)
    #: By verdict and root: how many, and the shortest case of each overload.
    found: Counter = field(default_factory=Counter)
    examples: dict[tuple[str, str], dict[str, str]] = field(default_factory=dict)

    def note(self, group: tuple[str, str], overload: str, example: str) -> None:
        known = self.examples.setdefault(group, {})
        known[overload] = min(known.get(overload, example), example, key=len)

    def add(self, other: "Tally") -> None:
        self.counts += other.counts
        self.excused += other.excused
        self.found += other.found
        for group, examples in other.examples.items():
            for overload, example in examples.items():
                self.note(group, overload, example)

    @property
    def differences(self) -> int:
        return sum(self.counts[name] for name in VERDICTS if name not in ALLOWED)

    def report(self, verdicts: list[str], examples: int) -> str:
        lines = []
        for name in verdicts:
            for group in sorted(group for group in self.found if group[0] == name):
                lines.append(f"{name}: {group[1]}  ({self.found[group]})")
                shortest = sorted(self.examples[group].values(), key=len)[:examples]
                lines += [f"    {example}" for example in shortest]
        lines += [f"{count:>10,} excused: {why}" for why, count in self.excused.most_common()]
        lines += [f"{self.counts[name]:>10,} {name}: {what}" for name, what in VERDICTS.items()]
        lines.append(
            f"{self.counts['constants']:,} expressions of constants and {self.counts['columns']:,}"
            f" on rows of columns: {self.counts['same']:,} the same, {self.differences:,} differ"
        )
        return "\n".join(lines)


@dataclass(frozen=True)
class Term:
    sql: str
    depth: int = 0
    #: The rows on which it is not known to differ, and those of them on which it fails.
    rows: frozenset[int] = frozenset(range(ROWS))
    failing: frozenset[int] = frozenset()


class Round:
    def __init__(
        self, seed: int, ours: Pivotwell, referee: Referee, earlier: Pivotwell | None = None
    ):
        self.tally, self._earlier = Tally(), earlier
        self._chance, self._ours, self._referee = Random(seed), ours, referee
        self._table = f"t{seed}"
        self._columns: dict[str, list[str]] = defaultdict(list)
        #: Each column's value in each row, as a constant.
        self._cells: dict[str, list[str]] = {}
        self._grown: dict[str, list[Term]] = defaultdict(list)
        self._seen: set[str] = set()

    def __enter__(self) -> "Round":
        declared = ["id int4", "part int4"]
        for name, kind in KINDS.items():
            for column_type in kind.columns or [kind.type] * 3:
                column = f"c{len(self._cells)}_"
                is_stored = column_type != "interval"
                self._columns[name].append(column if is_stored else f"({column}::{column_type})")
                column_type = column_type if is_stored else "text"
                drawn = (values.draw(self._chance, name) for _ in range(ROWS))
                self._cells[column] = [values.typed(value, column_type) for value in drawn]
                declared.append(f"{column} {column_type}")
        rows = ", ".join(
            f"({row}, {row // _GROUP_ROWS}, {', '.join(cells)})"
            for row, cells in enumerate(zip(*self._cells.values(), strict=True))
        )
        self._on_both(f"CREATE TABLE {self._table} ({', '.join(declared)})")
        self._on_both(f"INSERT INTO {self._table} VALUES {rows}")
        return self

    def __exit__(self, failure, *_) -> None:
        if not failure:
            self._on_both(f"DROP TABLE {self._table}")

    def _on_both(self, sql: str) -> None:
        self._referee.connection.execute(sql)
        for engine in filter(None, (self._ours, self._earlier)):
            engine.connection.execute(sql)

    def _asking_earlier(self, ask: Callable[[], Answer]) -> Answer:
        ours, self._ours = self._ours, self._earlier
        try:
            return ask()
        finally:
            self._ours = ours

    def is_shared(self, form: Form) -> bool:
        """Whether we take the form with columns, or with constants after its first argument."""
        columns = [self._columns[kind][0] for kind in form.kinds]
        constants = [values.quoted(KINDS[kind].draw(self._chance)) for kind in form.kinds]
        for arguments in (columns, columns[:1] + constants[1:]):
            sql = f"SELECT {_filled(form, arguments)} FROM {self._table} WHERE false"
            if form.role == "query":
                sql = self._sampled(_filled(form, arguments), {0})
            for engine in filter(None, (self._ours, self._earlier)):
                if verdict(engine.columns(sql)[0], Answer()) != "refused":
                    return True
        return False

    def play(self, forms: list[Form], count: int) -> None:
        """Each root is as likely as any other, however many overloads it has."""
        overloads = Counter(form.name for form in forms)
        weights = [overloads[form.name] ** -0.5 for form in forms]
        for form in self._chance.choices(forms, weights, k=count):
            self._try(form, [self._argument(kind) for kind in form.kinds])

    def _argument(self, kind: str) -> Term:
        luck = self._chance.random()
        if luck < 0.03 and kind in TYPES:
            kind = self._chance.choice(list(TYPES))
        if luck > 0.7 and self._grown[kind]:
            return self._chance.choice(self._grown[kind])
        if 0.03 < luck < (0.25 if kind in TYPES else 0.55):
            return Term(values.constant(self._chance, kind))
        return Term(self._chance.choice(self._columns[kind]))

    def _try(self, form: Form, arguments: list[Term]) -> None:
        sql = _filled(form, [argument.sql for argument in arguments])
        rows = Term("").rows.intersection(*(argument.rows for argument in arguments))
        failing = frozenset().union(*(argument.failing for argument in arguments))
        if form.role == "query":
            self._try_query(form, sql, rows - failing)
            return
        if form.role in ("aggregate", "window"):
            self._try_groups(form, arguments, rows - failing)
            return
        expected, differing = self._try_rows(form, sql, sorted(rows), failing)
        answered = [answer.type for answer in expected.values() if not answer.state]
        depth = 1 + max((argument.depth for argument in arguments), default=0)
        rows -= differing
        if form.role == "scalar" and answered and depth < _DEEPEST and len(rows) > ROWS // 2:
            failing = frozenset(row for row in rows if expected[row].state)
            if answered[0] in TYPES and len(failing) < len(rows) // 2:
                self._grown[answered[0]].append(Term(f"({sql})", depth, rows, failing))

    def _try_rows(
        self, form: Form, sql: str, rows: list[int], failing: frozenset[int]
    ) -> tuple[dict[int, Answer], set[int]]:
        """PostgreSQL's answer for each row, and the rows for which ours may be another."""
        written = {row: self._written(sql, row) for row in rows}
        expected = self._expected({row: f"SELECT {text}" for row, text in written.items()})
        # An argument's own errors have been compared already.
        worth = [row for row in rows if not (row in failing and expected[row].state)]
        fresh = {written[row]: row for row in worth if written[row] not in self._seen}
        if form.role == "set":
            fresh = dict(list(fresh.items())[:4])
        self._seen.update(fresh)

        def of_constants(cases: list[int]) -> list[Answer]:
            if form.role == "set" and len(cases) > 1:
                return [answer for case in cases for answer in of_constants([case])]
            items = (f"{written[case]} AS v{case}" for case in cases)
            return self._ours.columns(f"SELECT {', '.join(items)}")

        def of_columns(cases: list[int]) -> list[Answer]:
            chosen = f"{self._table} WHERE id IN ({', '.join(map(str, cases))})"
            return self._ours.keyed(f"SELECT id, {sql} AS v FROM {chosen}", cases)

        judged = {row: expected[row] for row in fresh.values()}
        wrong = self._compare(form, "constants", of_constants, judged, written)
        wrong = {written[row] for row in wrong}
        differing = {row for row in rows if written[row] in wrong}
        if _COLUMN.search(sql):
            judged = self._expected(
                {row: f"SELECT {sql} FROM {self._table} WHERE id = {row}" for row in worth}
            )
            shown = {row: self._written(sql, row, "col({})") for row in worth}
            differing |= self._compare(form, "columns", of_columns, judged, shown)
            expected |= {row: answer for row, answer in judged.items() if answer.state}
        elif not fresh:
            differing = set(rows)
        return expected, differing

    def _try_groups(self, form: Form, arguments: list[Term], rows: frozenset[int]) -> None:
        sql = _filled(form, [argument.sql for argument in arguments])
        members = defaultdict(list)
        for row in sorted(rows):
            members[row // _GROUP_ROWS].append(row)
        if form.role == "window":
            members = dict(list(members.items())[:2])

        last_clause = "GROUP BY part" if form.role == "aggregate" else "ORDER BY id"

        def query(items: str, parts: list[int], ending: str = last_clause) -> str:
            ids = ", ".join(str(row) for part in parts for row in members[part])
            return f"SELECT {items} FROM {self._table} WHERE id IN ({ids}) {ending}"

        def ask(parts: list[int]) -> list[Answer]:
            if form.role == "window" and len(parts) > 1:
                return [answer for part in parts for answer in ask([part])]
            return self._ours.keyed(query(f"part, {sql} AS v", parts), parts)

        expected = self._expected({part: query(f"{sql} AS v", [part]) for part in members})
        texts = {part: self._shown(sql, rows) for part, rows in members.items()}
        operands = {
            part: [query(f"{it.sql} AS v", [part], "ORDER BY id") for it in arguments]
            for part in members
        }
        self._compare(form, "columns", ask, expected, texts, operands)

    def _try_query(self, form: Form, sql: str, rows: frozenset[int]) -> None:
        sample = sorted(rows)[:8]
        query = self._sampled(sql, sample)
        expected, texts = self._expected({0: query}), {0: self._shown(sql, sample)}
        self._compare(form, "columns", lambda _: self._ours.columns(query), expected, texts)

    def _sampled(self, sql: str, rows: Iterable[int]) -> str:
        ids = ", ".join(map(str, rows)) or "-1"
        return sql.replace(
            "FROM sample", f"FROM (SELECT * FROM {self._table} WHERE id IN ({ids})) s"
        )

    def _shown(self, sql: str, rows: list[int]) -> str:
        return _COLUMN.sub(
            lambda column: f"col({', '.join(self._cells[column[0]][row] for row in rows)})", sql
        )

    def _written(self, sql: str, row: int, spelling: str = "({})") -> str:
        return _COLUMN.sub(lambda column: spelling.format(self._cells[column[0]][row]), sql)

    def _expected(self, queries: dict[int, str]) -> dict[int, Answer]:
        return dict(zip(queries, self._referee.answers(list(queries.values())), strict=True))

    def _compare(
        self,
        form: Form,
        mode: str,
        ask: Callable[[list[int]], list[Answer]],
        expected: dict[int, Answer],
        texts: dict[int, str],
        operands: dict[int, list[str]] | None = None,
    ) -> set[int]:
        """Counts each verdict, and returns the cases that nothing should be built on."""
        answers = in_batches(ask, expected)
        unsound = {case for case in expected.keys() - answers.keys() if not expected[case].state}
        for case, ours in answers.items():
            theirs = expected[case]
            found = verdict(ours, theirs)
            if self._earlier and ours.state and not theirs.state:
                then = self._asking_earlier(lambda case=case: ask([case])[0])
                found = "regressed" if verdict(then, theirs) == "same" else found
            self.tally.counts[mode] += 1
            if found != "same":
                unsound.add(case)
                asked = (operands or {}).get(case, [])
                differing = Case(form, texts[case], ours, theirs, self._referee, asked)
                if found not in (*ALLOWED, "regressed") and (why := excuse(differing)):
                    self.tally.excused[why] += 1
                    continue
                self.tally.found[found, form.name] += 1
                example = f"{texts[case]!r:.400}"[1:-1] if "\n" in texts[case] else texts[case]
                self.tally.note(
                    (found, form.name),
                    f"{form.sql} {ours.state} {theirs.state} {None in ours.rows + theirs.rows}",
                    f"{example}  is  {ours}  but should be  {theirs}",
                )
            self.tally.counts[found] += 1
        return unsound


def _filled(form: Form, arguments: list[str]) -> str:
    remaining = iter(arguments)
    return HOLE.sub(lambda _: next(remaining), form.sql)
