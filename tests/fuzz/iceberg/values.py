"""Random columns, values and conditions, and how each is said to the writers and to Pivotwell."""

import datetime
import math
import operator
import random
import uuid
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from decimal import Decimal

from pyiceberg import types as t

NAMES = ["id", "kind", "sent", "sent-month", "ship mode", "2nd", "région", "Kind", "数", "select"]
NAMES += ["a_x2Db", "a-b", "_x", "per%cent", "it's", "k=v", "data", "partition"]
_WORDS = ["", "a", "ab", "abc", "b", "é", "éa", "\uffee", "😀", "a b/c=d", "null", "z" * 40, "it's"]
_EPOCH = datetime.datetime(1970, 1, 1)
_DAYS = [-366, -365, -32, -31, -1, 0, 1, 31, 20_000, 20_001, 20_030]
_MICROSECONDS = [-1, 0, 0, 1, 999_999, 3_600_000_000, 86_399_000_000]
OPERATORS = {"=": operator.eq, "<": operator.lt, "<=": operator.le, ">": operator.gt}
OPERATORS |= {">=": operator.ge, "<>": operator.ne}


def column_type(rng: random.Random, depth: int = 0) -> t.IcebergType:
    """The ids inside it are placeholders, which a writer replaces."""

    def fresh() -> int:
        return rng.randrange(10_000, 10**9)

    if depth < 2 and rng.random() < 0.2 / (depth + 1) + (0.4 if depth == 1 else 0):
        match rng.randrange(3):
            case 0 if depth == 0:
                return t.ListType(fresh(), column_type(rng, 1), element_required=False)
            case 1 if depth == 0:
                value = column_type(rng, 1)
                return t.MapType(fresh(), t.StringType(), fresh(), value, value_required=False)
        names = rng.sample(NAMES, rng.randint(1, 3))
        fields = [t.NestedField(fresh(), name, column_type(rng, 2)) for name in names]
        return t.StructType(*fields)
    common = [t.IntegerType(), t.StringType(), t.DateType(), t.TimestampType()]
    rare = [t.LongType(), t.FloatType(), t.DoubleType(), t.DecimalType(4, 2), t.BooleanType()]
    return rng.choice([*common, *common, *rare, t.TimestamptzType(), t.UUIDType(), t.BinaryType()])


def wider(kind: t.IcebergType) -> t.IcebergType | None:
    match kind:
        case t.IntegerType():
            return t.LongType()
        case t.FloatType():
            return t.DoubleType()
        case t.DecimalType() if kind.precision < 28:
            return t.DecimalType(kind.precision + 8, kind.scale)
    return None


def value(rng: random.Random, kind: t.IcebergType, nulls: float = 0.12):
    """From few enough values that they repeat, and on both sides of each transform's steps."""
    if rng.random() < nulls:
        return None
    match kind:
        case t.StructType():
            return {field.name: value(rng, field.field_type) for field in kind.fields}
        case t.ListType():
            return [value(rng, kind.element_type) for _ in range(rng.randrange(3))]
        case t.MapType():
            return [(key, value(rng, kind.value_type)) for key in "kl"[: rng.randrange(3)]]
        case t.BooleanType():
            return rng.random() < 0.5
        case t.LongType() if rng.random() < 0.2:
            return rng.choice([-1, 1]) * (2**40 + rng.randrange(3))
        case t.IntegerType() | t.LongType():
            return rng.choice([-11, -10, -1, 0, 1, 2, 3, 9, 10, 2**31 - 1])
        case t.FloatType() | t.DoubleType():
            return rng.choice([-1.5, 0.0, 0.25, 7.0, math.inf])
        case t.DecimalType():
            return Decimal(rng.choice([-129, -1, 0, 1, 128, 9_999])).scaleb(-2)
        case t.DateType():
            return _EPOCH.date() + datetime.timedelta(rng.choice(_DAYS))
        case t.TimestampType() | t.TimestamptzType():
            zone = datetime.timezone.utc if isinstance(kind, t.TimestamptzType) else None
            since = datetime.timedelta(rng.choice(_DAYS), 0, rng.choice(_MICROSECONDS))
            return (_EPOCH + since).replace(tzinfo=zone)
        case t.UUIDType():
            return uuid.UUID(int=rng.randrange(5) * (2**128 // 5 + 12_345))
        case t.BinaryType():
            return rng.choice([b"", b"\0", b"ab", b"\xff\x80"])
    return rng.choice(_WORDS)


def quoted(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'


def text(plain) -> str:
    return "'" + str(plain).replace("'", "''") + "'"


def literal(plain) -> str:
    match plain:
        case bytes():
            return f"decode('{plain.hex()}', 'hex')"
        case bool() | int() | Decimal():
            return str(plain)
        case float():
            return f"{text(plain)}::float8"
    return text(plain)


@dataclass
class Leaf:
    """A value of no nested type, somewhere in a row."""

    sql: str
    kind: t.IcebergType
    of: Callable[[dict], object]


def leaves(fields: t.StructType) -> list[Leaf]:
    def inside(leaf: Leaf) -> Iterator[Leaf]:
        def step(sql: str, kind: t.IcebergType, get: Callable) -> Iterator[Leaf]:
            def of(row):
                return None if (outer := leaf.of(row)) is None else get(outer)

            return inside(Leaf(leaf.sql + sql, kind, of))

        match leaf.kind:
            case t.StructType():
                for it in leaf.kind.fields:
                    yield from step(
                        f"[{text(it.name)}]", it.field_type, operator.itemgetter(it.name)
                    )
            case t.ListType():
                yield from step("[2]", leaf.kind.element_type, lambda it: (*it, None, None)[1])
            case t.MapType():
                yield from step("['k']", leaf.kind.value_type, lambda it: dict(it).get("k"))
            case t.UUIDType():
                yield Leaf(leaf.sql, leaf.kind, lambda row: _as_uuid(leaf.of(row)))
            case _:
                yield leaf

    columns = (
        Leaf(quoted(it.name), it.field_type, operator.itemgetter(it.name)) for it in fields.fields
    )
    return [leaf for column in columns for leaf in inside(column)]


def _as_uuid(read) -> uuid.UUID | None:
    return uuid.UUID(bytes=read) if isinstance(read, bytes) else read and uuid.UUID(str(read))


def condition(rng: random.Random, among: list[Leaf]) -> tuple[str, Callable[[dict], bool]]:
    """Its SQL, and whether a row passes."""
    leaf, draw = rng.choice(among), rng.random()
    some = [value(rng, leaf.kind, nulls=0) for _ in range(3)]
    if draw < 0.2:
        (a, passes_a), (b, passes_b) = condition(rng, among), condition(rng, among)
        word, join = rng.choice([("AND", all), ("OR", any)])
        return f"({a} {word} {b})", lambda row: join([passes_a(row), passes_b(row)])
    if draw < 0.3:
        return f"{leaf.sql} IS NULL", lambda row: leaf.of(row) is None
    if draw < 0.4:
        some += some
        return f"{leaf.sql} IN ({', '.join(map(literal, some))})", lambda row: leaf.of(row) in some
    sign, holds = rng.choice([*OPERATORS.items(), ("=", operator.eq)])
    sql = f"{leaf.sql} {sign} {literal(some[0])}"
    return sql, lambda row: (own := leaf.of(row)) is not None and holds(own, some[0])
