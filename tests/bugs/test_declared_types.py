"""Columns, parameters and expressions have one declared type with its modifier."""

import itertools

import pytest

from tests.bugs.test_sql import agree, both_refuse, cases, ours, referee, servers
from tests.bugs.test_statements import two_keys

__all__ = ["agree", "both_refuse", "ours", "referee", "servers"]

_NUMBERS = itertools.count()
LONG = "x" * 70


@pytest.mark.parametrize("cast", ["", "(6)", "(3)", "(0)"])
@pytest.mark.parametrize("declared", ["", "(6)", "(0)"])
@pytest.mark.parametrize("base", ["timestamp", "timestamptz", "time"])
def test_q132_a_cast_of_a_stored_time_is_its_key_only_with_its_precision(
    agree, base, declared, cast
):
    table, key = f"q132_{next(_NUMBERS)}", f"x::{base}{cast}"
    agree(f"""CREATE TABLE {table} (x {base}{declared});
        INSERT INTO {table} VALUES ('2020-01-02 03:04:05');
        SELECT x IS NULL, {key} IS NULL FROM {table}
        GROUP BY GROUPING SETS ((x), ({key})) ORDER BY 1, 2""")


@pytest.mark.parametrize("digits", ["5, -1", "38, 20", "100, 3"])
def test_q132_a_cast_to_the_same_digits_is_the_same_key(agree, digits):
    agree(two_keys(f"n::numeric({digits})", f"numeric({digits})"))


@cases(
    recursion="""WITH RECURSIVE r (k, i) AS (SELECT n, 1 FROM t
        UNION ALL SELECT k, i + 1 FROM r WHERE i < 2) SELECT k FROM r""",
    negative="SELECT n::numeric(5, -1) AS k FROM t",
    twenty="SELECT n::numeric(38, 20) AS k FROM t",
    shared="SELECT k FROM (SELECT n AS k FROM t) l JOIN (SELECT n AS k FROM t) r USING (k)",
    unlike="""SELECT k FROM (SELECT n AS k FROM t) l
        JOIN (SELECT n::numeric(38, 20) AS k FROM t) r USING (k)""",
)
def test_q117_a_copied_number_keeps_its_scale(agree, sql):
    table = f"q117_copy_{next(_NUMBERS)}"
    agree(f"""CREATE TABLE {table} AS {sql} LIMIT 0;
        INSERT INTO {table} VALUES (12.1234567890123456789012); SELECT k::text FROM {table}""")


def test_q117_an_item_of_an_array_of_one_width_keeps_it(agree, both_refuse):
    agree("""CREATE TABLE items AS SELECT (ARRAY[c, c])[1] AS k, ARRAY[c] AS list FROM codes;
        INSERT INTO items (k) VALUES ('b');
        SELECT k, list::text, k = 'b', count(*) OVER (PARTITION BY k) FROM items ORDER BY 1, 2""")
    both_refuse("INSERT INTO items (k) VALUES ('abcde')")


USES = {
    "compared": "SELECT c = $1, $1 IN (c, 'z'), v = $1 FROM codes ORDER BY c",
    "list": "SELECT c IN ($1, 'z'), c IN ($1), c = ANY (ARRAY[$1]) FROM codes ORDER BY c",
    "subquery": "SELECT (SELECT $1) = c, $1 IN (SELECT c FROM codes) FROM codes ORDER BY c",
    "choice": "SELECT concat(coalesce($1, c), '|'), coalesce($1, c) = 'a' FROM codes ORDER BY c",
    "union": """SELECT concat(k, '|'), k = 'a'::char(2)
        FROM (SELECT $1 UNION ALL SELECT c FROM codes) z (k) ORDER BY 1""",
    "values": "SELECT k = c FROM codes, LATERAL (VALUES ($1), (c)) z (k) ORDER BY c, 1",
    "array": "SELECT concat((ARRAY[$1, c])[2], '|') FROM codes ORDER BY c",
}
#: 0 leaves the type to the server.
OIDS = {"none": 0, "text": 25, "varchar": 1043, "bpchar": 1042, "name": 19}


def printed(result) -> list[tuple]:
    assert not result.error_message
    columns = range(result.nfields)
    return [tuple(result.get_value(row, at) for at in columns) for row in range(result.ntuples)]


@pytest.mark.parametrize(
    "declared, use", [it for it in itertools.product(OIDS, USES) if it != ("none", "subquery")]
)
def test_q133_a_parameter_has_its_declared_type(referee, ours, declared, use):
    def answers(connection) -> list:
        link, sql = connection.pgconn, USES[use].encode()
        assert not link.prepare(b"", sql, [OIDS[declared]]).error_message
        assert not link.describe_prepared(b"").error_message
        values = [b"a ", b"a", LONG.encode(), None]
        return [printed(link.exec_prepared(b"", [value])) for value in values]

    assert answers(ours) == answers(referee)


@pytest.mark.parametrize("test", ["c = $1", "c IN ($1, 'z')", "c = ANY ($1)"])
def test_q133_a_client_can_declare_the_type_that_it_was_told(referee, ours, test):
    def answer(connection) -> tuple:
        link, sql = connection.pgconn, f"SELECT v FROM codes WHERE {test}".encode()
        link.prepare(b"", sql)
        told = link.describe_prepared(b"").param_type(0)
        value = b'{"a   "}' if "ANY" in test else b"a   "
        return told, printed(link.exec_params(sql, [value], [told]))

    assert answer(ours) == answer(referee) == (answer(referee)[0], [(b"a ",)])


@pytest.mark.parametrize("oid", [0, 1009, 1014, 1015], ids=["none", "text", "bpchar", "varchar"])
def test_q133_a_list_of_texts_has_its_type_and_is_tested_in_the_scan(referee, ours, oid):
    sql, values = b"SELECT v FROM codes WHERE c = ANY ($1) ORDER BY c", [b'{"a ",b}']
    answers = [printed(it.pgconn.exec_params(sql, values, [oid])) for it in (ours, referee)]
    assert answers[0] == answers[1]
    plan = printed(ours.pgconn.exec_params(b"EXPLAIN " + sql, values, [oid]))
    assert b"OR c = 'b'" in b"".join(line for (line,) in plan)


@pytest.mark.parametrize("declared", ["text", "varchar"])
@pytest.mark.parametrize(
    "test, value",
    [("id = $1", "2"), ("o = $1 AND id = 2", "f"), ("ts = $1", "2025-03-09 02:30")]
    + [("coalesce($1, n) = n AND id = 2", "2.5"), ("id IN ($1, 99)", "2")]
    + [("$1 = ANY (ARRAY[1, 2]) AND id = 2", "2"), ("ARRAY[id] = $1", "{2}")]
    + [("id = CASE WHEN true THEN $1 ELSE 0 END", "2"), ("id BETWEEN $1 AND 2", "2")],
)
def test_q133_a_parameter_of_text_is_still_read_as_the_type_that_it_meets(
    ours, declared, test, value
):
    """JDBC declares every string a `varchar`. PostgreSQL refuses these."""
    sql = f"SELECT id FROM t, (SELECT c AS code FROM codes LIMIT 1) z WHERE {test}".encode()
    assert printed(ours.pgconn.exec_params(sql, [value.encode()], [OIDS[declared]])) == [(b"2",)]


def test_q133_a_list_of_varchar_is_still_read_as_the_array_that_it_meets(ours):
    sql = b"SELECT DISTINCT id FROM t, codes WHERE ARRAY[id, 7] = $1"
    assert printed(ours.pgconn.exec_params(sql, [b"{2,7}"], [1015])) == [(b"2",)]


def test_q139_an_instant_among_the_texts_of_a_view_keeps_its_authors_zone(ours):
    ours.execute("""SET TIME ZONE 'Asia/Tokyo'; CREATE VIEW listed AS SELECT id FROM t
        WHERE ts AT TIME ZONE 'UTC' = ANY (ARRAY['2025-03-09 10:30', '2000-01-01']);
        SET TIME ZONE 'UTC'""")
    assert ours.execute("SELECT * FROM listed").fetchall() == [(1,)]


@pytest.mark.parametrize("join", ["JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"])
@pytest.mark.parametrize(
    "left, right",
    list(itertools.permutations(["text", "varchar(9)", "char(4)", "char(2)", "name"], 2)),
)
def test_q139_a_shared_text_has_the_type_of_both(agree, join, left, right):
    agree(f"""SELECT concat(k, '|'), k = 'a'::char(3), k = '{LONG}'
        FROM (SELECT v::{left} AS k FROM codes) l
        {join} (SELECT v::{right} AS k FROM codes) r USING (k) ORDER BY 1, 2""")


@cases(
    padded="SELECT count(*) FROM (SELECT v FROM (VALUES ('a'::varchar), ('a ')) z (v) "
    "EXCEPT SELECT 'b'::name) y",
    floats="""SELECT count(*) FROM (SELECT * FROM (VALUES (9007199254740992), (9007199254740993)) z
        EXCEPT SELECT 0::float8) y""",
    names=f"""SELECT count(*) FROM (SELECT '{LONG}'::varchar || id FROM t
        EXCEPT SELECT 'b'::name) y""",
    cut=f"""SELECT count(*) FROM (SELECT ('{LONG}' || id)::varchar FROM t
        EXCEPT SELECT 'b'::name) y""",
)
def test_q139_except_drops_the_copies_that_its_conversion_makes(agree, sql):
    agree(sql)


@cases(
    constant="SELECT coalesce(nullif(v, v), nullif(c, c), 'x ') || '|' FROM codes",
    null="SELECT concat(CASE WHEN v = 'b' THEN c ELSE NULL::text END, '|') FROM codes ORDER BY 1",
    greatest=f"SELECT length(greatest(v, '{LONG}', 'a'::name)) FROM codes",
    case=f"SELECT length(CASE WHEN v = 'b' THEN '{LONG}' ELSE v::name END) FROM codes ORDER BY 1",
    listed="SELECT c IN ('a '::text, 'z'), c IN ('a ', 'z') FROM codes ORDER BY c",
    array="""SELECT c = ANY (ARRAY['a ', 'z']), c <> ALL (ARRAY['a '::text, 'z']),
        c = ANY ('{"a "}'), c = ANY (ARRAY['a '::varchar, 'z']),
        c = ANY (ARRAY['a '::bpchar, 'z']) FROM codes ORDER BY c""",
    looked_up="SELECT 'a ' IN (SELECT c FROM codes)",
)
def test_q139_texts_meet_by_one_rule(agree, sql):
    agree(sql)


@cases(
    coalesce="SELECT coalesce(n, 0) FROM t ORDER BY id",
    case="SELECT CASE WHEN o THEN n ELSE 1.5 END * 2 FROM t ORDER BY id",
    array="SELECT ARRAY[n, 1], greatest(n, 2) FROM t ORDER BY id",
    total="SELECT o, coalesce(sum(n) FILTER (WHERE id > 5), 0) FROM t GROUP BY o ORDER BY o",
    first="SELECT id, coalesce(n, 0) + a, coalesce(n, 7) AS k FROM t ORDER BY k DESC, id LIMIT 3",
    hidden="SELECT least(n, 2) FROM t ORDER BY coalesce(n, 9) DESC LIMIT 2 OFFSET 0",
    subquery="""SELECT coalesce((SELECT max(n) FROM t WHERE t.id = u.id), 0) FROM u
        ORDER BY id DESC LIMIT 3""",
    distinct="SELECT DISTINCT coalesce(n, 7) FROM t ORDER BY 1 LIMIT 9",
    union="SELECT n FROM t WHERE id = 1 UNION SELECT id FROM u ORDER BY 1",
    less="SELECT id FROM u EXCEPT SELECT n FROM t ORDER BY 1",
    renamed="SELECT coalesce(n, 0) AS n FROM t WHERE id = 4 EXCEPT SELECT n FROM t WHERE id = 1",
    derived="WITH w AS (SELECT id, coalesce(n, 0) FROM t) SELECT * FROM w ORDER BY 1",
    constants="SELECT * FROM (VALUES (1.5), (2.25), (3)) v ORDER BY 1",
    shared="SELECT k FROM (SELECT id FROM u) l (k) LEFT JOIN (SELECT n FROM t) r (k) USING (k) "
    "WHERE k < 3 ORDER BY 1",
)
def test_q134_the_outermost_select_list_keeps_each_values_zeros(referee, ours, sql):
    assert printed(ours.pgconn.exec_(sql.encode())) == printed(referee.pgconn.exec_(sql.encode()))


@cases(
    total="SELECT sum(CASE WHEN o THEN n ELSE 0 END) FROM t",
    derived="SELECT sum(k) FROM (SELECT coalesce(n, 0) AS k FROM t) z",
    joined="SELECT avg(k * 2) FROM (SELECT id, coalesce(n, 0) AS k FROM t) z JOIN u USING (id)",
    union="SELECT sum(n) FROM (SELECT n FROM t UNION ALL SELECT a FROM u) z",
)
def test_q134_a_sum_of_choices_adds_up_decimals(ours, sql):
    _, zeros, *totals = (line for (line,) in ours.execute(f"EXPLAIN {sql}").fetchmany(4))
    assert "round(" in zeros
    assert all("ggregate" in it and "AS NUMERIC" not in it for it in totals)


@cases(
    rounded="SELECT round(max(coalesce(n, 0)), 1), min(coalesce(n, 0))::numeric(9, 1) FROM t",
    decided="SELECT max(n - coalesce(n, 0)) FROM t",
    first="SELECT id FROM (SELECT id, coalesce(n, 0) AS k FROM t) z ORDER BY k LIMIT 2",
    condition="SELECT id FROM t WHERE coalesce(n, 0) > 1",
    key="SELECT id FROM t ORDER BY coalesce(n, 0) LIMIT 2",
)
def test_q134_a_choice_whose_zeros_cannot_show_stays_a_decimal(ours, sql):
    """A plain `numeric` is many times slower."""

    def is_plain(query: str) -> bool:
        return "AS NUMERIC" in "".join(line for (line,) in ours.execute(f"EXPLAIN {query}"))

    assert is_plain("SELECT coalesce(n, 0) FROM t") and not is_plain(sql)


@pytest.mark.parametrize(
    "first",
    [
        "age($1, ts)",
        "age(ts, $1)",
        "age($1, ts::timestamptz)",
        "age($1, ts::date)",
        "date_bin('1 hour', $1, ts)",
        "date_bin('1 hour', ts, $1)",
        "(SELECT count(*) FROM generate_series($1, ts, interval '100 days'))",
        "(SELECT count(*) FROM generate_series($1, ts, '100 days'))",
        "(SELECT count(*) FROM generate_series(ts, $1, interval '-100 days'))",
        "(SELECT count(*) FROM generate_series($1, ts::date, interval '100 days'))",
        "date '2024-01-02' IN ($1, ts)",
        "ts - $1",
    ],
)
def test_cli21_a_function_of_time_decides_a_parameters_type(referee, ours, first):
    sql = f"""SELECT {first}, age(ts::timestamptz, $1), $1 AT TIME ZONE 'UTC' FROM t ORDER BY id"""
    for it in (ours, referee):
        it.execute("SET timezone = 'Asia/Kolkata'")
    got, expected = (
        printed(it.pgconn.exec_params(sql.encode(), [b"2024-01-02 10:00+02"]))
        for it in (ours, referee)
    )
    assert got == expected
