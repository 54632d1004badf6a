"""Binds parameters in the places of every function, operator and cast, beside PostgreSQL.

The forms and the values are the expression fuzzer's. A case counts only if both engines agree on
it with typed constants, and PostgreSQL takes it with parameters. So a difference is the binding's.
"""

import argparse
import re
import sys
import tempfile
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from random import Random

from psycopg.pq import PGconn, PGresult

from tests.fuzz.expressions import values
from tests.fuzz.expressions.forms import HOLE, Form, all_forms
from tests.fuzz.expressions.run import Servers, servers
from tests.fuzz.expressions.values import KINDS

#: A driver that is told one of these takes the same values as for the other.
_ALIKE = {"int2": "int8", "int4": "int8", "varchar": "text", "name": "text"}


class Engines:
    def __init__(self, ours: PGconn, referee: PGconn, types: dict[int, str]):
        self._links, self._types = (ours, referee), types
        self._oids = {name: oid for oid, name in types.items()}

    def compare(self, form: Form, chance: Random) -> Iterator[tuple[str, str]]:
        """Each way of binding, and how the engines differ in it, if they do."""
        types = [KINDS[kind].type for kind in form.kinds]
        drawn = [values.draw(chance, kind) for kind in form.kinds]
        places = range(len(types))
        bound = list(places) if chance.random() < 0.2 else [chance.choice(places)]
        constants = [values.typed(*it) for it in zip(drawn, types, strict=True)]
        columns = ", ".join(f"{it} AS c{at}" for at, it in enumerate(constants))

        def query(spelled: dict[int, str]) -> bytes:
            operands = (spelled.get(at, f"c{at}") for at in places)
            sql = HOLE.sub(lambda _: next(operands), form.sql)
            sql = sql if form.role == "query" else f"SELECT {sql} AS v FROM sample"
            return sql.replace("FROM sample", f"FROM (SELECT 1 AS id, {columns}) s").encode()

        written = query({at: f"({constants[at]})" for at in bound})
        ours, theirs = (self._outcome(link.exec_(written)) for link in self._links)
        if ours != theirs or isinstance(theirs, str):
            return
        sql = query({at: f"${number}" for number, at in enumerate(bound, 1)})
        texts = [None if drawn[at] is None else drawn[at].encode() for at in bound]
        oids = [self._oids[types[at]] for at in bound]
        binaries = [self._binary(*it) for it in zip(texts, oids, strict=True)]
        narrow = [self._narrowest(*it) for it in zip(texts, oids, strict=True)]
        ways = {
            "as text": lambda link: self._outcome(link.exec_params(sql, texts)),
            "as typed text": lambda link: self._outcome(link.exec_params(sql, texts, oids)),
            "in binary": lambda link: self._outcome(
                link.exec_params(sql, binaries, oids, [1] * len(oids))
            ),
            "as smallint": lambda link: self._outcome(link.exec_params(sql, texts, narrow)),
            "described": lambda link: self._described(link, sql, texts),
        }
        if narrow == oids:
            del ways["as smallint"]
        for way, send in ways.items():
            ours, theirs = map(send, self._links)
            if not isinstance(theirs, str):
                case = f"{sql.decode()} with {texts}  is  {ours}  but should be  {theirs}"
                yield way, "" if ours == theirs else case

    def _binary(self, text: bytes | None, oid: int) -> bytes | None:
        result = self._links[1].exec_params(b"SELECT $1", [text], [oid], result_format=1)
        return result.get_value(0, 0)

    def _narrowest(self, text: bytes | None, oid: int) -> int:
        """As psycopg types an integer."""
        is_small = text and self._types[oid] in ("int4", "int8") and abs(int(text)) < 2**15
        return self._oids["int2"] if is_small else oid

    def _described(self, link: PGconn, sql: bytes, texts: list) -> tuple | str:
        told = link.prepare(b"", sql)
        if not told.error_message:
            told = link.describe_prepared(b"")
        outcome = self._outcome(told if told.error_message else link.exec_prepared(b"", texts))
        names = [self._types[told.param_type(at)] for at in range(told.nparams)]
        names = [re.sub(r"^\w+", lambda it: _ALIKE.get(it[0], it[0]), name) for name in names]
        return outcome if isinstance(outcome, str) else (names, *outcome)

    def _outcome(self, result: PGresult) -> tuple | str:
        if result.error_message:
            return " ".join((result.error_field(ord(it)) or b"").decode()[:90] for it in "CM")
        name = self._types[result.ftype(0)]
        rows = [result.get_value(row, 0) for row in range(result.ntuples)]
        return name.replace("varchar", "text"), rows


def fuzz(both: Servers, seed: int, pattern: str = "") -> tuple[Counter, dict]:
    """Tries each form once. Returns how often each way was compared, and a case of each finding."""
    chance, compared, found = Random(seed), Counter(), {}
    with both.connect() as (ours, referee):
        engines = Engines(ours.connection.pgconn, referee.connection.pgconn, referee.types)
        for form in all_forms(referee.connection):
            if form.kinds and re.search(pattern, form.sql):
                for way, difference in engines.compare(form, chance):
                    compared[way] += 1
                    if difference:
                        found[form.sql, way] = difference
    return compared, found


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=1, help="each tries every form once")
    parser.add_argument("--forms", default="", help="a regular expression that chooses among them")
    flags = parser.parse_args()
    compared, found = Counter(), {}
    with tempfile.TemporaryDirectory() as folder, servers(Path(folder)) as both:
        for seed in range(flags.seed, flags.seed + flags.rounds):
            counts, differences = fuzz(both, seed, flags.forms)
            compared, found = compared + counts, found | differences
    for (form, way), case in sorted(found.items()):
        print(f"{form}, {way}: {case}")
    print(f"{compared.total():,} cases, {dict(compared)}: {len(found)} findings")
    return bool(found)


if __name__ == "__main__":
    sys.exit(main())
