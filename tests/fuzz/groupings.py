"""Draws chains of joins and of operators without brackets, for `tests.fuzz.statements`."""

from random import Random

COLUMNS = {"t": ["id", "a", "b", "c"], "u": ["id", "a", "b"]}
KINDS = ["JOIN", "INNER JOIN", "LEFT JOIN", "RIGHT OUTER JOIN", "FULL JOIN"]
ROW = """(SELECT id, a::int, b::text AS x, ARRAY[id, b, 2] AS l, a > 1 AS o,
    '{"1": "2", "2": [1]}'::jsonb AS j FROM u) s"""
#: By type: an integer, a text, a truth and a list. A capital stands for an operand of that type.
OPERANDS = {
    "I": ["id", "s.a", "1", "2", "3", "s.l[1]", "l[2]"],
    "T": ["x", "s.x", "'1'::text", "'2%'::text", 'x COLLATE "C"'],
    "B": ["o", "true", "false", "EXISTS (SELECT 1)"],
    "L": ["l", "s.l[2:3]", "ARRAY[1, 2]"],
}
OPERATIONS = {
    "I": [
        *(f"{{I}} {it} {{I}}" for it in ["+", "-", "*", "&", "|", "OPERATOR(pg_catalog.*)"]),
        *["- {I}", "{I} / 2", "{I} % 3", "{I} >> 1", "({I})", "s.l[{I}]", "length({T})"],
    ],
    "T": ["{T} || {T}", "{T} || {I}", "{B} || {T}", "{I}::text", "j ->> {T}", "({T})"],
    "B": [
        *(f"{{I}} {it} {{I}}" for it in ["=", "<", "<>", "IS DISTINCT FROM", "OPERATOR(=)"]),
        *(f"{{T}} {it} {{T}}" for it in ["~", "!~", "~~", "LIKE", "NOT ILIKE", "^@", "="]),
        *(f"{{B}} {it} {{B}}" for it in ["AND", "OR", "=", "IS NOT DISTINCT FROM"]),
        *["NOT {B}", "{B} IS NULL", "{I} NOTNULL", "{B} IS NOT TRUE", "{L} @> {L}", "({B})"],
        *["{I} BETWEEN {I} AND {I}", "{I} NOT IN (1, {I})", "{B} IN (true)", "{I} = ANY ({L})"],
        *["{T} LIKE {T} ESCAPE '!x'::char", "- id ^ 2 * 3 > {I}"],
    ],
    "L": ["{L} || {L}", "{L} || {I}", "({L})[1:2]"],
}


class Groupings:
    def __init__(self, seed: int):
        self.random, self.tables = Random(seed), 0
        self.pick = self.random.choice

    def table(self) -> tuple[str, list[str], list[str]]:
        """Its text, its qualified columns, and the names that `*` has."""
        self.tables += 1
        name, alias = self.pick(list(COLUMNS)), f"r{self.tables}"
        names = self.random.sample(["id", "a", "b", "d"], 2)
        read = ", ".join(self.random.sample(["id", "a", "b"], 2))
        text = f"(SELECT {read} FROM {name}) {alias} ({', '.join(names)})"
        if self.random.random() < 0.2:
            text, names = f"{name} {alias}", COLUMNS[name]
        return text, [f"{alias}.{it}" for it in names], names

    def joins(self, count: int) -> tuple[str, list[str], list[str]]:
        """The same of so many tables. Only a join with a condition can have joins on its right."""
        if count == 1:
            return self.table()
        form, kind = self.pick(["ON", "USING", "NATURAL", "NATURAL", "CROSS"]), self.pick(KINDS)
        nested = self.random.randint(1, count - 1) if form in ("ON", "USING") else 1
        (left, own, names), (right, other, more) = self.joins(count - nested), self.joins(nested)
        shared = [it for it in names if it in more]
        if form == "CROSS":
            text, shared = f"{left} CROSS JOIN {right}", []
        elif form == "NATURAL":
            text = f"{left} NATURAL {kind} {right}"
        elif form == "USING" and shared:
            shared = [self.pick(shared)]
            text = f"{left} {kind} {right} USING ({shared[0]})"
        else:
            text, shared = f"{left} {kind} {right} ON {self.pick(own)} = {self.pick(other)}", []
        return text, own + other, shared + [it for it in names + more if it not in shared]

    def value(self, kind: str, depth: int) -> str:
        """It is drawn as a tree but written without brackets, so it may well mean another."""
        if depth == 0 or self.random.random() < 0.15:
            return self.pick(OPERANDS[kind])
        first, *rest = self.pick(OPERATIONS[kind]).split("{")
        return first + "".join(self.value(it[0], depth - 1) + it[2:] for it in rest)

    def script(self) -> list[str]:
        if self.random.random() < 0.3:
            return [f"SELECT * FROM {self.joins(self.random.randint(3, 4))[0]}"]
        return [f"SELECT {self.value(self.pick('ITBB'), self.pick([1, 2, 2, 3]))}, id FROM {ROW}"]
