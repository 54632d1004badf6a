"""A statement is grouped as PostgreSQL groups it, and each name means what it means there."""

import pytest

from tests.bugs.test_sql import agree, both_refuse, cases, ours, outcome, referee, servers

__all__ = ["agree", "both_refuse", "ours", "referee", "servers"]

THIRD = "(VALUES (1, 5), (2, 20), (8, 8)) w (id, c)"
LISTS = "(SELECT id, ARRAY[a, b] AS stops FROM t) s"


@pytest.fixture
def alike(referee, ours):
    """The same names, and the same rows in some order."""

    def alike(sql: str) -> None:
        expected, got = (
            ([it.name for it in cursor.description], sorted(cursor.fetchall(), key=str))
            for cursor in (referee.execute(sql), ours.execute(sql))
        )
        assert got == expected

    return alike


@pytest.mark.parametrize(
    "joins",
    [
        "NATURAL JOIN {v} JOIN {w} USING (id)",
        "NATURAL JOIN {v} RIGHT JOIN {w} USING (id)",
        "NATURAL LEFT OUTER JOIN {v} INNER JOIN {w} USING (id)",
        "NATURAL FULL JOIN {v} LEFT JOIN {w} ON w.c = t.b",
        "NATURAL JOIN {v} NATURAL RIGHT JOIN {w} FULL JOIN u USING (id)",
        "LEFT JOIN {v} CROSS JOIN {w} ON t.id = w.id",
        "LEFT JOIN {v} NATURAL JOIN {w} ON t.id = w.id",
        "LEFT JOIN {v} JOIN {w} USING (id) USING (id) RIGHT JOIN u USING (id)",
        "LEFT JOIN {v} JOIN {w} JOIN u ON u.id = w.id ON v.id = u.a ON t.id = v.id",
        "CROSS JOIN {v} RIGHT JOIN {w} ON w.id = t.id + v.id + 6",
    ],
)
def test_sql1_joins_are_done_from_left_to_right(alike, joins):
    alike("SELECT * FROM t " + joins.format(v="(SELECT id, a FROM u) v", w=THIRD))


@cases(
    names=f"SELECT s.stops[2], s.stops[1:2], (s.stops)[1], s.stops[1]::text FROM {LISTS}",
    order=f"SELECT s.id, s.stops[2] FROM {LISTS} ORDER BY stops, id LIMIT 2",
    distinct=f"SELECT DISTINCT ON (stops) s.stops[1] FROM {LISTS} ORDER BY stops",
    derived=f"SELECT stops FROM (SELECT s.stops[2] FROM {LISTS}) q",
    overlaps="SELECT (ts, ts) OVERLAPS (ts, ts) FROM t",
    casts="SELECT 1::float(24), 1::float(25), NULL::timestamp(3) with time zone",
)
def test_sql2_an_item_is_called_what_postgresql_calls_it(alike, sql):
    alike(sql)


@pytest.mark.parametrize(
    "statement",
    [
        "DROP TABLE IF EXISTS pg_catalog.kept",
        "DROP TABLE IF EXISTS absent, pivotwell.pg_catalog.kept",
        "DROP TABLE pg_catalog.public.kept",
        "CREATE OR REPLACE TABLE pg_catalog.kept (n int)",
        "CREATE OR REPLACE TABLE pg_catalog.kept AS SELECT 2 AS n",
        "INSERT INTO pg_catalog.kept VALUES (2)",
        "INSERT INTO pg_catalog.kept (n) VALUES (2)",
    ],
)
def test_rev3_a_name_in_pg_catalog_changes_no_table_of_public(ours, statement):
    ours.execute("CREATE OR REPLACE TABLE kept AS SELECT 1 AS n")
    elsewhere = outcome(ours, statement.replace("pg_catalog", "information_schema"))
    assert outcome(ours, statement) == elsewhere
    assert outcome(ours, "SELECT * FROM kept") == [(1,)]


@cases(
    alone="SELECT * FROM pg_catalog.t",
    listed="SELECT * FROM pg_catalog.pg_class, pg_catalog.t",
    joined="SELECT * FROM u JOIN pg_catalog.t USING (id)",
    with_query="WITH q AS (SELECT 1) SELECT * FROM pg_catalog.q",
)
def test_rev3_a_name_in_pg_catalog_reads_nothing_else(ours, sql):
    assert outcome(ours, sql) == "42P01"


@cases(
    hidden="""WITH pg_type AS (SELECT 23 AS oid, 'mine' AS typname)
        SELECT typname::text FROM pg_catalog.pg_type WHERE oid = 23""",
    column="SELECT pg_catalog.pg_type.typname::text FROM pg_catalog.pg_type WHERE oid = 23",
    view="SELECT pg_catalog.pg_tables.tablename::text FROM pg_tables WHERE tablename = 'u'",
    others="""SELECT pg_catalog.abs(-1), 1::pg_catalog.int8, CAST(1 AS pg_catalog.text),
        pg_catalog.date '2024-01-01', 'a' COLLATE pg_catalog."C", 1 OPERATOR(pg_catalog.+) g
        FROM pg_catalog.generate_series(1, 1) g""",
    types="""CREATE TABLE rev3 (a pg_catalog.int4, b pg_catalog.text COLLATE pg_catalog."C");
        SELECT * FROM rev3""",
)
def test_rev3_what_pg_catalog_has_is_found_there(agree, sql):
    agree(sql)


@cases(
    like="SELECT to_char(ts, CASE WHEN a::text LIKE '%d' THEN 'Mon' ELSE 'Dy' END) FROM t",
    number="SELECT to_char(n, CASE WHEN a::text LIKE '%d' THEN '9' ELSE '99.9' END) FROM t",
    made="SELECT to_char(ts, format('%s', 'Mon')), to_char(ts, replace('%a', '%a', 'Dy')) FROM t",
    read="SELECT to_date('2024 03', CASE WHEN v LIKE '%a' THEN '' ELSE 'yyyy mm' END) FROM codes",
)
def test_sql5_only_a_templates_own_text_can_make_it_one_of_strftime(alike, sql):
    alike(sql)


@cases(
    order="SELECT reverse(x) AS x FROM (VALUES ('az'), ('by')) v (x) ORDER BY x COLLATE \"C\"",
    brackets="""SELECT reverse(x) AS x FROM (VALUES ('az'), ('by')) v (x)
        ORDER BY (x) COLLATE "POSIX" DESC""",
    distinct="""SELECT DISTINCT ON (x COLLATE "C") left(x, 1) AS x
        FROM (VALUES ('az'), ('ay')) v (x) ORDER BY x COLLATE "C" """,
    elsewhere="""SELECT v COLLATE "C", c COLLATE "C" = 'a', c::text COLLATE "C" || 'x'
        FROM codes GROUP BY c, v ORDER BY v COLLATE "C" """,
    operator="""SELECT 3 OPERATOR(pg_catalog.*) 2 + 1, 1 + 3 OPERATOR(*) 2,
        OPERATOR(pg_catalog.-) 1 + 2, 1 OPERATOR(pg_catalog.=) ANY (ARRAY[2] || 1)""",
)
def test_sql6_a_collation_and_a_named_operator_leave_their_mark(agree, sql):
    agree(sql)


@cases(
    outer="SELECT ARRAY(SELECT value FROM generate_series(1, 3)) FROM (SELECT 7 AS value) c",
    beside="SELECT value FROM (SELECT 7 AS value) c, generate_series(1, 2)",
    derived="""SELECT ARRAY(SELECT value FROM (SELECT * FROM generate_series(1, 3)) g)
        FROM (SELECT 7 AS value) c""",
    alias="SELECT 1 AS value, count(*) FROM generate_series(1, 3) GROUP BY value",
)
def test_sql7_a_series_hides_no_column_called_value(agree, sql):
    agree(sql)


def test_sql7_a_series_is_still_read_as_value(ours):
    sql = "SELECT sum(value * g) FROM generate_series(1, 3), generate_series(1, 2) g"
    assert outcome(ours, sql) == [(18,)]
    assert outcome(ours, "SELECT value, absent(1) FROM generate_series(1, 3)") == "42883"


@pytest.mark.parametrize("rows", ["unnest(listed)", "generate_series(1, cardinality(listed))"])
def test_sql13_an_ungrouped_column_of_a_subquery_is_refused(both_refuse, rows):
    both_refuse(f"""SELECT a, item, count(*) FROM (SELECT a, {rows} AS item
        FROM (SELECT a, array_agg(id) AS listed FROM t GROUP BY a) g) q GROUP BY a""")


@cases(
    offset="(SELECT id FROM t ORDER BY id LIMIT 3) OFFSET 2",
    order="(SELECT id FROM t LIMIT 2) ORDER BY b",
    skipped="(SELECT id FROM t OFFSET 2) ORDER BY b LIMIT 3",
    values="(VALUES (3), (2), (1) LIMIT 2) ORDER BY 1",
    twice="((SELECT id FROM t FETCH FIRST 3 ROWS ONLY) OFFSET 1) ORDER BY id DESC",
    union="(SELECT id FROM t UNION SELECT id FROM u LIMIT 2) ORDER BY 1 DESC",
)
def test_led8_clauses_after_brackets_belong_to_the_query_inside(agree, sql):
    agree(sql)


def test_led8_a_clause_that_is_given_twice_applies_to_the_result(ours):
    assert outcome(ours, "(SELECT id FROM t ORDER BY id LIMIT 2) ORDER BY id DESC") == [(2,), (1,)]


@pytest.mark.parametrize(
    "value",
    [
        *(f"'ab' {operator} 'a' || 'b'" for operator in ("~", "!~*", "~~", "!~~")),
        "ARRAY[1] @> ARRAY[2] IS NULL",
        "ARRAY[1] <@ ARRAY[2] = false",
        "NOT EXISTS (SELECT 1) IS NULL",
        "'a' ~ 'b' IN (false)",
        "1 + 1 IS DISTINCT FROM 2 OR true",
    ],
)
def test_led9_operators_bind_as_in_postgresql(agree, value):
    agree(f"SELECT {value}")


@pytest.mark.parametrize("test", ["LIKE", "NOT ILIKE", "SIMILAR TO"])
def test_led10_the_cast_of_an_escape_is_carried_out(agree, test):
    escapes = [
        "' '::char",
        "'!x'::char",
        "' x'::varchar(1)",
        "' '::text",
        "NULL::text",
        "' ' || ''",
    ]
    agree("SELECT " + ", ".join(f"'a b' {test} 'a %' ESCAPE {it}" for it in escapes))


NOTES = """CREATE TABLE IF NOT EXISTS notes AS
    SELECT * FROM (VALUES (1, '2'), (2, 'n/a'), (3, '7')) v (id, ref);"""
IS_NUMBER = "n.ref ~ '^[0-9]+$'"


@pytest.mark.parametrize(
    "test", [f"{IS_NUMBER} AND u.id = n.ref::int", "n.id <> 2 AND u.id = 2 / (n.id - 2)"]
)
@pytest.mark.parametrize(
    "rest",
    [
        "({}) FROM notes n",
        "ARRAY({}) FROM notes n",
        "20 IN ({}) FROM notes n",
        "b FROM notes n LEFT JOIN LATERAL ({} LIMIT 1) z ON true",
    ],
)
def test_sql11_a_guard_holds_for_the_key_of_a_subquery(agree, test, rest):
    agree(f"{NOTES} SELECT n.id, {rest.format(f'SELECT b FROM u WHERE {test}')} ORDER BY 1")


@pytest.mark.parametrize("test", ["a IN ({})", "EXISTS ({} AND u.a = t.a)", "a = ({})"])
def test_sql12_a_case_guards_a_subquery_inside_a_subquery(agree, test):
    inner = test.format("SELECT a FROM u WHERE u.id = n.ref::int")
    agree(f"""{NOTES} SELECT CASE WHEN {IS_NUMBER} AND n.id > 0
        THEN (SELECT count(*) FROM t WHERE {inner}) END FROM notes n ORDER BY id""")
