"""Random expressions that cannot fail, and that mean the same in PostgreSQL and DuckDB."""

from random import Random

from tests.fuzz.tables import Column, Kind, value

COMPARISONS = ["=", "<>", "<", "<=", ">", ">="]


def literal(rng: Random, kind: Kind) -> str:
    chosen = value(kind, int(rng.expovariate(1 / 6)))
    return {Kind.TEXT: f"'{chosen}'", Kind.DATE: f"DATE '{chosen}'"}.get(kind, f"({chosen})")


def column_of(rng: Random, columns: list[Column], kind: Kind) -> Column:
    """A column of this kind, or failing that a constant."""
    fitting = [column for column in columns if column.kind == kind]
    return rng.choice(fitting) if fitting else Column(f"(SELECT {literal(rng, kind)})", kind)


def pairs(left: list[Column], right: list[Column]) -> list[tuple[Column, Column]]:
    return [(a, b) for a in left for b in right if a.kind == b.kind]


def scalar(rng: Random, columns: list[Column]) -> Column:
    column = rng.choice(columns)
    if rng.random() < 0.8:
        return column
    sql, kind = column.sql, column.kind
    other = rng.choice([c for c in columns if c.kind == kind]).sql
    forms = [
        f"coalesce({sql}, {literal(rng, kind)})",
        f"coalesce({sql}, {other})",
        f"CASE WHEN {predicate(rng, columns)} THEN {sql} END",
        f"CASE WHEN {sql} IS NULL THEN {literal(rng, kind)} ELSE {other} END",
    ]
    forms += {Kind.NUMBER: [f"({sql} + 1)"], Kind.TEXT: [f"({sql} || 'x')"]}.get(kind, [])
    return Column(rng.choice(forms), kind)


def predicate(rng: Random, columns: list[Column]) -> str:
    if rng.random() < 0.2:
        a, b = predicate(rng, columns), predicate(rng, columns)
        return rng.choice([f"({a} OR {b})", f"({a} OR {b})", f"({a} AND {b})", f"(NOT {a})"])
    column = rng.choice(columns)
    sql, kind = column.sql, column.kind
    other = rng.choice([c for c in columns if c.kind == kind and c != column] or [column]).sql
    forms = [
        f"{sql} {rng.choice(COMPARISONS)} {literal(rng, kind)}",
        f"{sql} {rng.choice(['<>', '>', '>='])} {literal(rng, kind)}",
        f"{sql} {rng.choice(COMPARISONS)} {other}",
        f"{sql} IS {rng.choice(['', 'NOT ', 'NOT '])}NULL",
        f"{sql} {rng.choice(['', 'NOT '])}IN ({', '.join(literal(rng, kind) for _ in range(3))})",
        f"{sql} IS DISTINCT FROM {literal(rng, kind)}",
    ]
    if kind == Kind.TEXT:
        forms.append(f"{sql} LIKE '%{rng.randrange(4)}%'")
    return f"({rng.choice(forms)})"


def equality(rng: Random, a: Column, b: Column) -> str:
    operator = "IS NOT DISTINCT FROM" if rng.random() < 0.08 else "="
    shift = " + 1" if a.kind == Kind.NUMBER and rng.random() < 0.08 else ""
    return f"({a.sql} {operator} {b.sql}{shift})"


def comparison(rng: Random, left: list[Column], right: list[Column]) -> str:
    """A condition on both sides that is not a join key."""
    if not (comparable := pairs(left, right)) or rng.random() < 0.25:
        return f"({predicate(rng, left)} OR {predicate(rng, right)})"
    a, b = rng.choice(comparable)
    return f"({a.sql} {rng.choice(COMPARISONS[1:])} {b.sql})"


def aggregate(rng: Random, columns: list[Column], distinct: bool = True) -> Column:
    """An aggregate whose value does not depend on the order of its rows."""
    column = rng.choice(columns)
    sql = f"DISTINCT {column.sql}" if distinct and rng.random() < 0.2 else column.sql
    forms = [Column("count(*)", Kind.NUMBER), Column(f"count({sql})", Kind.NUMBER)]
    if column.kind == Kind.NUMBER:
        forms += [Column(f"sum({sql})", Kind.NUMBER)] * 2
    if column.kind != Kind.BOOLEAN:
        forms += [Column(f"{name}({column.sql})", column.kind) for name in ("min", "max")]
    return rng.choice(forms)


def window(rng: Random, columns: list[Column]) -> Column:
    """A window function whose value does not depend on the order of ties."""
    clauses = []
    if rng.random() < 0.8:
        keys = rng.sample(columns, min(len(columns), rng.randint(1, 2)))
        clauses.append(f"PARTITION BY {', '.join(key.sql for key in keys)}")
    call = aggregate(rng, columns, distinct=False)
    if rng.random() < 0.6:
        clauses.append(f"ORDER BY {rng.choice(columns).sql}{direction(rng)}")
        call = rng.choice(
            [call, Column("rank()", Kind.NUMBER), Column("dense_rank()", Kind.NUMBER)]
        )
    return Column(f"{call.sql} OVER ({' '.join(clauses)})", call.kind)


def direction(rng: Random) -> str:
    return rng.choice(["", "", " DESC", " NULLS FIRST", " DESC NULLS LAST"])
