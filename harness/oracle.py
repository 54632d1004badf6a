"""DuckDB as the judge of answers, reading the same Parquet files.

Where the two dialects differ, DuckDB is set to PostgreSQL's meaning: NULLs sort as the largest
value, integers divide to integers, and the time zone is UTC.
"""

import json
import re
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import duckdb

from harness.answers import Expected, TieGroup, alike, canonical_rows

_LIMITS = ("LIMIT", "OFFSET", "FETCH")
_TOKEN = re.compile(r"""'[^']*'|"[^"]*"|--.*|[\w.]+|[()]""")


@dataclass
class _Unlimited:
    """A query without its `LIMIT` and `OFFSET`, and with any hidden sort keys as extra columns."""

    sql: str
    sort_columns: list[int]
    hidden_columns: int = 0
    offset: int = 0
    limit: float = float("inf")


class Oracle:
    def __init__(self, tables: dict[str, Path], threads: int = 2):
        self.db = duckdb.connect(config={"threads": threads})
        self.db.execute("""
            SET default_null_order = 'nulls_last_on_asc_first_on_desc';
            SET integer_division = true;
            SET TimeZone = 'UTC';
            SET enable_progress_bar = false
        """)
        for name, folder in tables.items():
            self.db.execute(f"CREATE VIEW \"{name}\" AS FROM read_parquet('{folder}/*.parquet')")

    def close(self) -> None:
        self.db.close()

    def seconds(self, sql: str) -> float:
        """The time that DuckDB takes to the last row."""
        started = time.perf_counter()
        self.db.execute(sql).to_arrow_table()
        return time.perf_counter() - started

    def expect(self, sql: str) -> Expected:
        """Every right answer to a query."""
        query = self._unlimited(sql)
        types = [str(column[1]) for column in self.db.execute(query.sql).description]
        width = len(types) - query.hidden_columns
        groups, start, end = [], 0, query.offset + query.limit
        for ties in self._ties(query.sort_columns):
            taken = min(start + len(ties), end) - max(start, query.offset)
            if taken > 0:
                groups.append(TieGroup([row[:width] for row in ties], taken))
            start += len(ties)
            if start >= end:
                break
        return Expected(groups, frozenset(i for i, type in enumerate(types) if type == "FLOAT"))

    def expect_unoptimized(self, sql: str) -> Expected:
        """A slower second opinion. DuckDB's optimizer changes the answers of a few queries."""
        self.db.execute("PRAGMA disable_optimizer")
        try:
            return self.expect(sql)
        finally:
            self.db.execute("PRAGMA enable_optimizer")

    def _ties(self, sort_columns: list[int]) -> Iterator[list[tuple]]:
        """The pending result, in runs of rows that sort alike."""
        ties, first_key = [], ()
        while rows := self.db.fetchmany(2048):
            for row in canonical_rows(rows):
                key = tuple(row[i] for i in sort_columns)
                if ties and key != first_key and not alike(key, first_key):
                    yield ties
                    ties = []
                if not ties:
                    first_key = key
                ties.append(row)
        yield ties

    def _unlimited(self, sql: str) -> _Unlimited:
        # The text is edited, and not the tree, as DuckDB prints some joins with another meaning.
        clauses = _outermost_clauses(sql)
        if not clauses.keys() - {"FROM"}:
            return _Unlimited(sql, [])
        node = self._parse(sql)["statements"][0]["node"]
        modifiers = {modifier["type"]: modifier for modifier in node["modifiers"]}
        query = _Unlimited(sql, [])
        if limit := modifiers.get("LIMIT_MODIFIER"):
            query.offset = _constant(limit["offset"], query.offset)
            query.limit = _constant(limit["limit"], query.limit)
            query.sql = sql[: min(clauses.get(word, len(sql)) for word in _LIMITS)]
        if order := modifiers.get("ORDER_MODIFIER"):
            names = [name.lower() for name in self.db.sql(sql).columns]
            hidden = []
            for key in order["orders"]:
                column = _output_column(key["expression"], names, node)
                if column is None:
                    column = len(names) + len(hidden)
                    hidden.append(f", {self._print(key['expression'])} ")
                query.sort_columns.append(column)
            end = clauses.get("FROM", clauses["ORDER"])
            query.sql = query.sql[:end] + "".join(hidden) + query.sql[end:]
            query.hidden_columns = len(hidden)
        return query

    def _parse(self, sql: str) -> dict:
        (text,) = self.db.execute("SELECT json_serialize_sql(?::varchar)", [sql]).fetchone()
        tree = json.loads(text)
        if tree["error"]:
            raise duckdb.ParserException(tree["error_message"])
        return tree

    def _print(self, expression: dict) -> str:
        tree = self._parse("SELECT 1")
        tree["statements"][0]["node"]["select_list"] = [expression]
        (sql,) = self.db.execute("SELECT json_deserialize_sql(?)", [json.dumps(tree)]).fetchone()
        return sql.removeprefix("SELECT ")


def _outermost_clauses(sql: str) -> dict[str, int]:
    """Where `FROM`, `ORDER BY` and the limits begin, outside all parentheses."""
    clauses, depth, previous = {}, 0, ""
    for token in _TOKEN.finditer(sql):
        word = token[0].upper()
        depth += (word == "(") - (word == ")")
        if depth == 0 and word in ("FROM", "ORDER", *_LIMITS) and previous != "DISTINCT":
            clauses.setdefault(word, token.start())
        previous = word
    return clauses


def _output_column(key: dict, names: list[str], node: dict) -> int | None:
    """The position of the output that a sort key names, if it names one."""
    if key["class"] == "CONSTANT":
        return key["value"]["value"] - 1
    if key["class"] == "COLUMN_REF":
        *qualifiers, name = (part.lower() for part in key["column_names"])
        if name in names and (not qualifiers or "select_list" not in node):
            return names.index(name)
    return None


def _constant(expression: dict | None, default):
    if expression is None or expression["value"]["is_null"]:
        return default
    return expression["value"]["value"]
