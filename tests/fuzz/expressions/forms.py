"""What an expression can be at its root. PostgreSQL's catalog lists most of it, so that nothing
that we share with it is forgotten. Only what has syntax of its own is listed here.

A form is SQL with a hole for each argument, such as `round(<numeric>, <small>)`.
"""

import re
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property

import psycopg

from tests.fuzz.expressions.values import KINDS, TYPES

HOLE = re.compile(r"<([a-z][\w?\[\]]*)>")
_ARRAYS = [name for name in TYPES if name.endswith("[]")]
_NUMBERS = ["int2", "int4", "int8", "numeric", "float4", "float8"]
_MOMENTS = ["date", "time", "timestamp", "timestamptz"]
#: A form is of the first family whose pattern it matches.
FAMILIES = {
    "rows": r"\bROW\(",
    "json": r"json",
    "arrays": r"\[\]|(?i:array)",
    "time": r"date|time|interval|moment",
    "regex": r"<(regex|like|similar)>",
    "bytea": r"bytea|uuid",
    "text": r"^(?!.*(::|<picture>)).*<(text|varchar|format)>|^<(text|varchar)>::(text|varchar)",
    "numbers": r"int\d|numeric|float|small|number",
    "logic": r"",
}


@dataclass(frozen=True)
class Form:
    sql: str
    #: `scalar`, `set` if it yields rows, `aggregate`, `window`, or `query` of the table `sample`.
    role: str = "scalar"

    @cached_property
    def kinds(self) -> list[str]:
        return HOLE.findall(self.sql)

    @property
    def family(self) -> str:
        return next(name for name, pattern in FAMILIES.items() if re.search(pattern, self.sql))

    @property
    def name(self) -> str:
        """What its overloads have in common."""
        return HOLE.sub("_", self.sql)


# The kinds of a function's arguments of type `text`, in order. `-` leaves one as it is.
_SUITED_TEXT = {
    "regexp_replace": "- regex replacement flags",
    "regexp_.*": "- regex flags",
    "substring": "- regex escape",
    "like|notlike": "- like",
    "date_part|date_trunc": "field zone",
    "timezone": "zone",
    "to_date|to_timestamp": "moment? template",
    "to_number": "number? picture",
    "format": "format",
    "encode": "encoding",
    "decode": "encoded encoding",
    "jsonb?_.*": "key key",
}
#: A large integer would ask these for gigabytes, or always be out of range.
_TAKES_SMALL = (
    "repeat|right|[lr]pad|factorial|generate_.*|array_fill|round|trunc|make_.*|regexp_.*|ntile"
)
#: These tell of the server, the session or the time of day, or are called only by their syntax.
_NOT_OF_THEIR_ARGUMENTS = """pg_(?!size_pretty).*|has_.*|current_.*|.*_description|to_reg.*|_pg.*|
    format_type|version|now|.*_timestamp(?<!to_timestamp)(?<!make_timestamp)|session_user|
    inet_.*|txid_.*|getdatabaseencoding|getpgusername|row_security_active|extract|position"""

# `<T>` is each type in turn, `<N>` each type of number, and `<E>` the element of the array `<A>`.
_SCALAR_SYNTAX = """<T> IS NULL; <T> IS NOT NULL; <T> IS DISTINCT FROM <T>;
    <T> IS NOT DISTINCT FROM <T>; <T> BETWEEN <T> AND <T>; <T> NOT BETWEEN SYMMETRIC <T> AND <T>;
    <T> IN (<T>, <T>); <T> NOT IN (<T>, <T>, <T>, <T>); coalesce(<T>, <T>); nullif(<T>, <T>);
    greatest(<T>, <T>, <T>); least(<T>, <T>); CASE WHEN <bool> THEN <T> ELSE <T> END;
    CASE WHEN <bool> THEN <T> END; CASE <T> WHEN <T> THEN <text> ELSE <text> END;
    ARRAY[<T>, <T>]; <T>::text; <T>::varchar(3); <T>::char(3);
    <bool> AND <bool>; <bool> OR <bool>; NOT <bool>; <bool> IS TRUE; <bool> IS NOT FALSE;
    <bool> IS UNKNOWN;
    coalesce(<N>, <int4>); greatest(<N>, <numeric>); nullif(<N>, <float8>); <N> IN (<int8>, <N>);
    CASE WHEN <bool> THEN <N> ELSE <float4> END; <N> + <numeric>; <N> * <float8>; <int4> / <N>;
    <N> = <numeric>; <N> < <float4>; <N>::numeric(6,2); <N>::numeric(20,0);
    coalesce(<date>, <timestamp>); least(<timestamp>, <timestamptz>); <timestamp>::timestamp(0);
    <time>::time(0); <timestamp> AT TIME ZONE <zone>; <timestamptz> AT TIME ZONE <zone>;
    (<timestamp>, <timestamp>) OVERLAPS (<timestamp>, <timestamp>);
    <text> LIKE <like>; <text> NOT LIKE <like>; <text> ILIKE <like>; <text> NOT ILIKE <like>;
    <text> LIKE <like> ESCAPE <escape>; <text> SIMILAR TO <similar>;
    <text> NOT SIMILAR TO <similar> ESCAPE <escape>; <text> LIKE ANY (ARRAY[<like>, <like>]);
    substring(<text> FROM <regex>); substring(<text> SIMILAR <similar> ESCAPE <escape>);
    substring(<text> FROM <int4> FOR <int4>); substring(<text> FROM <int4>);
    substring(<text> FOR <small>); position(<text> IN <text>); position(<bytea> IN <bytea>);
    overlay(<text> PLACING <text> FROM <small>); trim(<text>); trim(BOTH <text> FROM <text>);
    overlay(<text> PLACING <text> FROM <small> FOR <small>); trim(LEADING <text> FROM <text>);
    trim(TRAILING FROM <text>); trim(<text>, <text>); <text>::char(3) = <text>::char(5);
    <text>::char(3) = 'a  '; <text>::char(3) IN ('ab ', ' '); <text>::char(3) LIKE <like>;
    <text>::char(3) ~ <regex>; concat(<text>::char(3), <text>); octet_length(<text>::char(3));
    coalesce(<varchar>, <text>::char(3)) = 'a'::char(2); coalesce(<text>::char(3), <varchar>);
    greatest(<varchar>, <text>::name) = <text>::char(3); nullif(<varchar>, <text>::char(3));
    CASE WHEN <bool> THEN <varchar> ELSE <text>::bpchar END; <varchar> = <text>::char(3);
    <text> IN (<text>::char(3), <varchar>); <timestamp>::timestamp(6); <N>::numeric(38,20);
    <E> = ANY (<A>); <E> <> ALL (<A>); <E> < ANY (<A>); <E> >= ALL (<A>); (<A>)[<small>];
    (<A>)[<small>:<small>]; (<A>)[:<small>]; (<A>)[<small>:]; <int4[]>::text[]; <int4[]>::float8[];
    ROW(<T>, <int4>) IS NULL; ROW(<T>, <text>) IS NOT NULL; ROW(<bool>, <T>) = ROW(<bool>, <T>);
    ROW(<bool>, <T>) < ROW(<bool>, <T>); ROW(<T>, <bool>) >= ROW(<T>, <bool>);
    ROW(<bool>, <small>) <> ROW(<bool>, <small>); ROW(<T>, <text>); ROW(<T>, <small>)::text;
    ROW(<bool>, <T>) IS DISTINCT FROM ROW(<bool>, <T>);
    ROW(<bool>, <small>) IN (ROW(<bool>, <small>), ROW(<bool>, <small>));
    ROW(<bool>, <small>) BETWEEN ROW(<bool>, <small>) AND ROW(<bool>, <small>)"""
_AGGREGATE_SYNTAX = """count(*) FILTER (WHERE <bool>); count(DISTINCT <T>); sum(DISTINCT <N>);
    avg(<N>) FILTER (WHERE <bool>); array_agg(id ORDER BY <T>, id);
    array_agg(id ORDER BY <T> DESC, id)"""
_WINDOW_SYNTAX = """rank() OVER (ORDER BY <T>); count(*) OVER (PARTITION BY <T>);
    sum(<N>) OVER (ORDER BY id ROWS 2 PRECEDING); avg(<N>) OVER (ORDER BY id ROWS 2 PRECEDING);
    max(<T>) OVER (ORDER BY id ROWS 2 PRECEDING)"""
_QUERY_SYNTAX = """SELECT id FROM (SELECT id, <T> AS k FROM sample) a ORDER BY k, id;
    SELECT id FROM (SELECT id, <T> AS k FROM sample) a ORDER BY k DESC, id LIMIT 3;
    SELECT min(id) FROM (SELECT id, <T> AS k FROM sample) a GROUP BY k ORDER BY 1;
    SELECT count(*) FROM (SELECT <T> FROM sample UNION SELECT <T> FROM sample) a;
    SELECT count(*) FROM (SELECT <T> FROM sample EXCEPT ALL SELECT <T> FROM sample) a;
    SELECT <T> FROM sample WHERE id = 1 UNION ALL SELECT <T> FROM sample WHERE false;
    SELECT count(*) FROM (SELECT <T> AS k FROM sample) a JOIN (SELECT <T> AS k FROM sample) b
        USING (k);
    SELECT id FROM sample WHERE <T> IN (SELECT <T> FROM sample) ORDER BY id;
    SELECT <T> > ALL (SELECT <T> FROM sample WHERE id < 2) FROM sample ORDER BY id"""
_FIELDS = """microseconds milliseconds second minute hour day dow isodow doy week month quarter year
    isoyear decade century millennium epoch julian timezone"""
_SPELLINGS = (
    dict.fromkeys(_NUMBERS, "number?")
    | dict.fromkeys(_MOMENTS, "moment?")
    | dict.fromkeys(_ARRAYS, "array?")
    | {name: f"{name}?" for name in ("bool", "interval", "bytea", "uuid", "json")}
    | {"jsonb": "json?"}
)
_POLYMORPHIC = {
    "any": "T",
    "anyelement": "T",
    "anynonarray": "T",
    "anycompatible": "T",
    "anyarray": "A",
    "anycompatiblearray": "A",
}


def type_names(referee: psycopg.Connection) -> dict[int, str]:
    rows = referee.execute("SELECT oid, regexp_replace(typname, '^_(.*)', '\\1[]') FROM pg_type")
    return dict(rows.fetchall())


def all_forms(referee: psycopg.Connection) -> list[Form]:
    names = {oid: _POLYMORPHIC.get(name, name) for oid, name in type_names(referee).items()}
    general = [*_functions(referee, names), *_operators(referee, names), *_casts(referee, names)]
    for role, syntax in (
        ("scalar", _SCALAR_SYNTAX),
        ("aggregate", _AGGREGATE_SYNTAX),
        ("window", _WINDOW_SYNTAX),
        ("query", _QUERY_SYNTAX),
    ):
        general += [Form(" ".join(sql.split()), role) for sql in syntax.split(";")]
    for source in [*_MOMENTS, "interval"]:
        general += [Form(f"extract({field} FROM <{source}>)") for field in _FIELDS.split()]
    forms = {Form(sql, form.role) for form in general for sql in _instances(form.sql)}
    known = (form for form in forms if all(kind in KINDS for kind in form.kinds))
    return sorted(known, key=lambda form: form.sql)


def _instances(sql: str) -> list[str]:
    if "<A>" in sql:
        return [re.sub("<[ET]>", f"<{a[:-2]}>", sql).replace("<A>", f"<{a}>") for a in _ARRAYS]
    for hole, types in (("<T>", TYPES), ("<N>", _NUMBERS)):
        if hole in sql:
            return [sql.replace(hole, f"<{name}>") for name in types]
    return [sql]


def _functions(referee: psycopg.Connection, names: dict[int, str]) -> Iterator[Form]:
    rows = referee.execute("""
        SELECT proname, proargtypes::oid[], provariadic, pronargdefaults, prokind, proretset,
               aggkind <> 'n', aggnumdirectargs
        FROM pg_proc LEFT JOIN pg_aggregate ON aggfnoid = oid
        WHERE pronamespace = 'pg_catalog'::regnamespace AND provolatile <> 'v'""")
    for name, oids, variadic, defaults, prokind, is_set, is_ordered, direct in rows:
        if re.fullmatch(_NOT_OF_THEIR_ARGUMENTS, name, re.VERBOSE):
            continue
        types = [names[oid] for oid in oids]
        if variadic:
            types[-1:] = [names[variadic]] * (1 if is_ordered else 2)
        if name == "age" and len(types) == 1:
            continue
        for count in {len(types), len(types) - defaults}:
            holes = [f"<{kind}>" for kind in _suited(name, types[:count])]
            arguments = ", ".join(holes)
            if is_ordered:
                fractions = ", ".join(holes[:direct]).replace("<float8>", "<fraction>")
                sql = f"{name}({fractions}) WITHIN GROUP (ORDER BY {holes[-1]})"
                yield Form(sql, "aggregate")
            elif prokind == "a":
                order = " ORDER BY id" if name.endswith("_agg") else ""
                yield Form(f"{name}({arguments or '*'}{order})", "aggregate")
            elif prokind == "w":
                yield Form(f"{name}({arguments}) OVER (ORDER BY id)", "window")
            else:
                yield Form(f"{name}({arguments})", "set" if is_set else "scalar")


def _suited(function: str, types: list[str]) -> list[str]:
    suited = next((kinds for of, kinds in _SUITED_TEXT.items() if re.fullmatch(of, function)), "")
    if function == "to_char":
        suited = "picture" if types[0] in _NUMBERS else "template"
    texts = iter(suited.split())
    kinds = [next(texts, "-").replace("-", "text") if name == "text" else name for name in types]
    if function == "generate_series":
        return ["small" if kind == "int4" else "endless" for kind in kinds]
    if re.fullmatch(_TAKES_SMALL, function):
        return ["small" if kind in ("int4", "int8") else kind for kind in kinds]
    return kinds


def _operators(referee: psycopg.Connection, names: dict[int, str]) -> Iterator[Form]:
    for name, left, right in referee.execute("SELECT oprname, oprleft, oprright FROM pg_operator"):
        kind = names[right]
        if left and "json" in names[left]:
            kind = {"text": "key", "text[]": "path", "int4": "small"}.get(kind, kind)
        elif kind == "text" and re.fullmatch(r"!?~~?\*?", name):
            kind = "like" if "~~" in name else "regex"
        yield Form(f"<{names[left]}> {name} <{kind}>" if left else f"{name} <{kind}>")


def _casts(referee: psycopg.Connection, names: dict[int, str]) -> Iterator[Form]:
    for source, target in referee.execute("SELECT castsource, casttarget FROM pg_cast"):
        if names[target] in TYPES:
            yield Form(f"<{names[source]}>::{names[target]}")
    for target, spelling in _SPELLINGS.items():
        yield Form(f"<{spelling}>::{target}")
