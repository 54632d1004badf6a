"""The values that expressions are made of, each as the text that PostgreSQL reads it from.

A kind is a type, or a type with values that suit one argument, such as a regular expression.
"""

import json
from collections.abc import Callable
from dataclasses import dataclass
from random import Random


@dataclass(frozen=True)
class Kind:
    type: str
    draw: Callable[[Random], str]
    #: What its columns are declared as, if not as `type`.
    columns: tuple[str, ...] = ()


def _any(*values: object) -> Callable[[Random], str]:
    return lambda chance: str(chance.choice(values))


def _words(text: str, separator: str | None = None) -> Callable[[Random], str]:
    return _any(*(word.strip() for word in text.split(separator)))


def _either(*draws: Callable[[Random], str]) -> Callable[[Random], str]:
    return lambda chance: chance.choice(draws)(chance)


def _joined(piece: Callable[[Random], str], most: int, between: str = ""):
    return lambda chance: between.join(piece(chance) for _ in range(chance.randint(1, most)))


def _integer(bits: int) -> Callable[[Random], str]:
    top = 2 ** (bits - 1)
    edges = _any(top - 1, -top, 1 - top, top // 2, 100, 255, 256, 2024, -1000, 31, 32, 64)
    return _either(_small, _small, edges, lambda chance: str(chance.randrange(-top, top) >> 5))


def _small(chance: Random) -> str:
    return str(chance.choice((0, 0, 1, 1, 1, 2, 2, 3, 4, 5, 7, 10, 12, -1, -1, -2, -3, -7)))


def _decimal(chance: Random) -> str:
    whole = chance.randrange(10 ** chance.randint(0, 6))
    places = chance.randint(1, 5)
    return f"{chance.choice(('', '', '-'))}{whole}.{chance.randrange(10**places):0{places}}"


def _regex(chance: Random, depth: int = 2) -> str:
    def piece(chance: Random) -> str:
        if depth and chance.random() < 0.3:
            atom = f"({chance.choice(('', '', '', '?:'))}{_regex(chance, depth - 1)})"
        elif chance.random() < 0.12:
            return _REGEX_ODDITIES(chance)
        else:
            atom = _REGEX_ATOMS(chance)
        return atom + (_QUANTIFIERS(chance) if chance.random() < 0.4 else "")

    return _joined(_joined(piece, 3), 2 if chance.random() < 0.4 else 1, "|")(chance)


def _document(chance: Random, depth: int = 2) -> str:
    luck, count = chance.random(), chance.randint(0, 3)
    if depth == 0 or luck < 0.3:
        return _JSON_SCALARS(chance)
    parts = [_document(chance, depth - 1) for _ in range(count)]
    comma = chance.choice((",", ", ", " ,\n"))
    if luck < 0.6:
        return f"[{comma.join(parts)}]"
    return "{" + comma.join(f"{json.dumps(_KEYS(chance))}:{part}" for part in parts) + "}"


def _array(item: Callable[[Random], str]) -> Callable[[Random], str]:
    def element(chance: Random) -> str:
        text = item(chance).replace("\\", "\\\\").replace('"', '\\"')
        return "NULL" if chance.random() < 0.15 else f'"{text}"'

    return lambda chance: "{" + ",".join(element(chance) for _ in range(chance.randint(0, 4))) + "}"


_REGEX_ATOMS = _words(r"""a a a b b ab c A 1 , . . é \d \w \s \D \W \S [ab] [^a] [a-c] [[:alpha:]]
    [[:digit:]] [[:upper:]] [[:space:]] [[:punct:]] [\d,] []a] [a\-] \. \n \\ \x61 \u00e9""")
_REGEX_ODDITIES = _words(r"""^ ^ $ $ \b \B \y \Y \m \M \A \Z \z \1 (?=a) (?!a) (?<=a) (?i) ( ) [ { }
    * \ \p \e \0 \101 [a&&b] [[a]] [b-a] [[:<:]] [[:nope:]] a{2,1} a{,2} a** () \< # ~ &""")
_QUANTIFIERS = _words("* * + + ? ? {2} {1,2} {0,} {0} *? +? ?? {1,2}?")
_KEYS = _any("a", "a", "b", "aa", "", "é", "0", "1")
_JSON_SCALARS = _words(r"""null true false 0 1 9 10 -1 1.0 1.50 1e2 -0 1E-2 12345678901234567890
    "" "a" "b" "A" "10" "é" "\u00e9" "a\nb" "\"" "\/" "\ud83d\ude00" "null" """)
_text = _either(
    _any("", " ", "a", "A", "b", "ab", "abc", "abab", " a ", "a,b,,c", "hello wORLD", "o'neil x-y"),
    _any("é", "Éa", "ß", "ǅ", "İ", "日本語", "😀", "e\u0301", "a\nb", "\ta\n", "a\u00a0", "٣"),
    _any("%", "_", "a\\", "\\", '"', "{a}", "NULL", "1", "-1", "1.5", "100 USD", "t", "$1", ","),
    _any("table function", "divide by zero", "overflow", "coerce", "invalid function"),
    _joined(_any("a", "a", "b", "b", "c", "A", "1", ",", " ", "é", "\n"), 8),
    _joined(_any("a", "b", "ab", "c"), 5),
)
_numeric = _either(
    _words("0 1 -1 2 10 100 0.5 -0.5 1.5 2.5 -2.5 0.1 0.125 0.145 1.005 1.10 99.995 2365 0.0001"),
    _decimal,
)
_float = _either(
    _numeric,
    _numeric,
    _words("NaN Infinity -Infinity -0 1e10 1e15 1e16 1e-5 1e30 -1e30 1e-30 16777217 2147483647.5"),
)
_date = _either(
    _words("""1970-01-01 1969-12-31 2000-01-01 2024-02-29 2023-02-28 2024-12-31 2025-01-31
        2021-01-03 2025-03-09 2025-11-02 1900-03-01 1582-10-10 0001-01-01 9999-12-31"""),
    lambda c: f"{c.randint(1950, 2036)}-{c.randint(1, 12):02}-{c.randint(1, 28):02}",
)
_time = _words("00:00:00 00:00:00 01:30:00 02:30:00 12:00:00 06:07:08.5 23:59:59.999999 17:45:30")
_offset = _words("+00 +00 -05 +05:30 +14 -08")
_interval = _words(
    """0; 1 day; 24 hours; 48 hours; -1 day; 1 month; 30 days; 1 year; 360 days; 1 mon -1 day;
    1 day -42 hours; 90 minutes; -00:00:01.5; 0.000001 seconds; 1 year 2 mons 3 days 04:05:06.7;
    -14 months; 100 hours; 45 days; 1 week; 200 years; -1 day +01:00:00; 1 second""",
    ";",
)
_uuid = _words("""00000000-0000-0000-0000-000000000000 a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11
    A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11 b0eebc999c0b4ef8bb6d6bb9bd380a11""")
_bytea = _words(r"\x \x00 \x61 \x6162 \x616263 \xff00 \xc3a9 \x5c27 \x2061 \x80 abc a\\b \001")


def _timestamp(chance: Random) -> str:
    return f"{_date(chance)} {_time(chance)}"


def _timestamptz(chance: Random) -> str:
    return _timestamp(chance) + _offset(chance)


TYPES = {
    "bool": Kind("bool", _any("true", "false")),
    "int2": Kind("int2", _integer(16)),
    "int4": Kind("int4", _integer(32)),
    "int8": Kind("int8", _integer(64)),
    "numeric": Kind("numeric", _numeric, ("numeric(9,2)", "numeric(18,5)", "numeric(12,0)")),
    "float4": Kind("float4", _float),
    "float8": Kind("float8", _either(_float, _float, _float, _words("1e300 -1e308 5e-324 9e18"))),
    "text": Kind("text", _text),
    "varchar": Kind("varchar", _text, ("varchar",)),
    "bytea": Kind("bytea", _bytea),
    "date": Kind("date", _date),
    "time": Kind("time", _time),
    "timestamp": Kind("timestamp", _timestamp),
    "timestamptz": Kind("timestamptz", _timestamptz),
    "interval": Kind("interval", _interval),
    "uuid": Kind("uuid", _uuid),
    "json": Kind("json", _document),
    "jsonb": Kind("jsonb", _document),
    "int4[]": Kind("int4[]", _array(_small)),
    "text[]": Kind("text[]", _array(_either(_text, _KEYS))),
    "float8[]": Kind("float8[]", _array(_float), ("float8[]",)),
    "date[]": Kind("date[]", _array(_date), ("date[]",)),
}

_SUITED_TEXT = {
    "regex": _regex,
    "flags": _any("", "g", "g", "i", "gi", "n", "m", "s", "x", "c", "ic", "p", "w", "q", "z", "U"),
    "replacement": _joined(_words(r"x - \1 \1 \2 \& \\ $ $1 ${1} \0 \9 \a & é \ "), 3),
    "like": _joined(_words(r"% % % _ _ a a b A é É \% \_ \\ \a \ # . *"), 4),
    "similar": _joined(_words(r'% % _ a a b (a|b) | * + ? {2} [a-c] [^a] . \ # \" #" ^ $ \d ('), 4),
    "escape": _any("\\", "#", "#", "", "a", "%", "é", "ab"),
    "format": _joined(_words("%s %s %I %L %% %1$s %2$s %5s %-5s| %*s %3$L %d % %0$s a"), 3, " "),
    "encoding": _words("hex base64 escape HEX nope"),
    "encoded": _any("", "61", "6162", "6", "6g", "61 62", "YQ==", "YQ", "YW\nJj", "a\\000", "\\"),
    "key": _KEYS,
    "field": _words("""microseconds milliseconds second minute hour day dow isodow doy week month
        quarter year isoyear decade century millennium epoch julian timezone days YEAR nope"""),
    "zone": _words("UTC America/New_York Asia/Kolkata Europe/London EST PST +05 -03:30 UTC+2 Nope"),
    "template": _joined(
        _words("""YYYY YY MM DD HH24 HH12 HH MI SS MS US AM Mon MONTH Month Dy Day FMDay FMDD DDD D
            ID IW IYYY WW W Q J CC TZ OF DDth SSSS - / : "at" """),
        4,
        " ",
    ),
    "picture": _words("""999 999.99 0000 FM999.00 FM990.99 9,999.9 9G999D99 S999 999S 999MI 999PR
        L999 9.99EEEE RN 999th 99V9 .99 FM9999999.999"""),
    # What is cast from text, well spelled or not.
    "bool?": _any("t", "TRUE", " yes ", "n", "on", "of", "o", "1", "0", "2", "tr", "", "overflow"),
    "number?": _either(
        _float,
        _integer(32),
        _any(" 1 ", "+1", "1e3", "1.", ".5", "", "1_0", "0x10", "inf", "1e400", "1,5", "40000"),
        _any("99999999999999999999", "table function", "overflow", "divide by zero", "1 2"),
    ),
    "moment?": _either(
        _date,
        _time,
        _timestamp,
        _timestamptz,
        _words(
            """2025-01-02T03:04:05Z; 20250102; 2025-1-2; 01/02/2025; Jan 2, 2025; 2025-02-30; epoch;
            2025-01-02 24:00; 2025-01-02 3:04 pm; 2025-01-02 03:04:05 America/New_York; infinity;
            2025-01-02 03:04:05.1234567; 2025-01-02 23:59:60; 2025-13-01; 25:00; overflow; 3:04""",
            ";",
        ),
    ),
    "interval?": _either(
        _interval,
        _words("1.5 days; 1.5 months; P1Y2M3DT4H; 1-2; 3 4:05; 1 day ago; 5; 1 d 2 h; x", ";"),
    ),
    "bytea?": _either(_bytea, _any("\\x6", "\\xzz", "\\", "\\9", "é", "\\x61 62")),
    "uuid?": _either(_uuid, _any("{a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11}", "a0ee", "")),
    "json?": _either(_document, _any("", "{", "[1,]", "01", "'a'", " 1 ", "NaN", '"\\u0000"')),
    "array?": _either(
        _array(_small),
        _any("{ 1 , 2 }", "{a b,null}", "{1,}", "{", "1", "[1,2]", '{"a"b}', "{{1},{2}}", " {} "),
    ),
}

KINDS = (
    TYPES
    | {name: Kind("text", draw, ("text",)) for name, draw in _SUITED_TEXT.items()}
    | {
        "small": Kind("int4", _small),
        "fraction": Kind("float8", _words("0 0.1 0.25 0.5 0.5 0.9 1 1.5"), ("float8",)),
        "path": Kind("text[]", _array(_KEYS), ("text[]",)),
    }
)


def draw(chance: Random, kind: str) -> str | None:
    return None if chance.random() < 0.06 else KINDS[kind].draw(chance)


def quoted(value: str | None) -> str:
    return "NULL" if value is None else "'" + value.replace("'", "''") + "'"


def typed(value: str | None, type_name: str) -> str:
    return f"{quoted(value)}::{type_name}"


def constant(chance: Random, kind: str) -> str:
    """A constant as people write one: with a cast, as a bare number, or in quotes alone."""
    value, type_name = draw(chance, kind), KINDS[kind].type
    if chance.random() < 0.35:
        return typed(value, type_name)
    if value and type_name in ("bool", "int4", "int8", "numeric"):
        return f"({value})" if value.startswith("-") else value
    is_bare = type_name == "text" or chance.random() < 0.4
    return quoted(value) if is_bare else typed(value, type_name)
