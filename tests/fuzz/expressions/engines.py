"""Asks either engine what an expression is, in each of several cases.

PostgreSQL goes first, and catches each error on the server. We are then asked for all that it
answered in one statement, which is halved if it fails, and for a few of the others one by one.
"""

from collections.abc import Callable
from dataclasses import dataclass

import psycopg

from tests.fuzz.expressions.forms import type_names

#: How many failures of one expression are tracked down, and how many of PostgreSQL's are tried.
_FAILURES = 3

_ATTEMPT = """
CREATE FUNCTION attempt(queries text[])
RETURNS TABLE (texts text[], type oid, state text, message text) LANGUAGE plpgsql AS $$
DECLARE query text;
BEGIN
    FOREACH query IN ARRAY queries LOOP
        BEGIN
            EXECUTE 'SELECT array_agg(CASE WHEN num_nulls(v) = 0 THEN format(''%s'', v) END),
                min(pg_typeof(v)::oid) FROM ((' || query || ') OFFSET 0) AS answer (v)'
                INTO texts, type;
            state := NULL;
        EXCEPTION WHEN OTHERS THEN
            state := SQLSTATE;
            message := SQLERRM;
        END;
        RETURN NEXT;
    END LOOP;
END $$"""


@dataclass(frozen=True)
class Answer:
    """The text of each row and their type, or an error."""

    rows: tuple[str | None, ...] = ()
    type: str | None = None
    state: str | None = None
    message: str = ""

    def __str__(self) -> str:
        if self.state:
            return f"{self.state} {self.message[:110]!r}"
        shown = ", ".join("NULL" if row is None else repr(row[:120]) for row in self.rows)
        return f"{shown or 'no rows'} {self.type or ''}"


class Referee:
    def __init__(self, connection: psycopg.Connection):
        self.connection = connection
        self.types = type_names(connection)

    def install(self) -> None:
        self.connection.execute(_ATTEMPT)

    def answers(self, queries: list[str]) -> list[Answer]:
        rows = self.connection.execute("SELECT * FROM attempt(%s)", [queries])
        return [
            Answer(state=state, message=message)
            if state
            else Answer(tuple(texts or ()), self.types.get(oid))
            for texts, oid, state, message in rows
        ]


class Pivotwell:
    def __init__(self, connection: psycopg.Connection, types: dict[int, str]):
        self.connection = connection
        self._types = types

    def columns(self, sql: str) -> list[Answer]:
        """An answer for each column, or one error."""
        result = self.connection.pgconn.exec_(sql.encode())
        if result.status != psycopg.pq.ExecStatus.TUPLES_OK:
            state, message = (result.error_field(ord(field)) for field in "CM")
            if state is None:
                raise ConnectionError(f"the connection was lost in {sql}")
            return [Answer(state=state.decode(), message=message.decode())]

        def column(at: int) -> Answer:
            cells = (result.get_value(row, at) for row in range(result.ntuples))
            rows = tuple(cell if cell is None else cell.decode(errors="replace") for cell in cells)
            return Answer(rows, self._types[result.ftype(at)])

        return [column(at) for at in range(result.nfields)]

    def keyed(self, sql: str, keys: list[int]) -> list[Answer]:
        """An answer for each key, from a query of keys and values, or one error."""
        found, *values = self.columns(sql)
        if found.state:
            return [found]
        rows = {key: [] for key in keys}
        for key, value in zip(found.rows, values[0].rows, strict=True):
            rows[int(key)].append(value)
        return [Answer(tuple(rows[key]), values[0].type) for key in keys]


def in_batches(
    ask: Callable[[list[int]], list[Answer]], expected: dict[int, Answer]
) -> dict[int, Answer]:
    """Our answers in the cases that PostgreSQL has judged. Some are left out if many fail."""
    answers, failures = {}, 0
    pending = [[case for case, answer in expected.items() if not answer.state]]
    while pending and failures < _FAILURES:
        if not (cases := pending.pop()):
            continue
        found = ask(cases)
        if found[0].state and len(cases) > 1:
            pending += [cases[len(cases) // 2 :], cases[: len(cases) // 2]]
        else:
            answers |= zip(cases, found, strict=True)
            failures += bool(found[0].state)
    one_of_each = {answer.message[:24]: case for case, answer in expected.items() if answer.state}
    for case in list(one_of_each.values())[:_FAILURES]:
        [answers[case]] = ask([case])
    return answers
