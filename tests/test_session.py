"""A session beyond its queries: views, `COPY` to the client, `PREPARE`, and the catalog."""

from decimal import Decimal

import psycopg
import pytest
from psycopg import errors


def rows(connection: psycopg.Connection, sql: str, *parameters) -> list[tuple]:
    return connection.execute(sql, parameters or None).fetchall()


def copied(connection: psycopg.Connection, sql: str) -> bytes:
    with connection.cursor().copy(sql) as copy:
        return b"".join(copy)


@pytest.fixture
def views(connection):
    """A connection whose views `v` and `w` are dropped afterwards."""
    yield connection
    connection.execute("DROP VIEW IF EXISTS v, w")


def test_a_view_is_its_query_wherever_it_is_named(small, views):
    views.execute("CREATE VIEW v (key, total) AS SELECT k, sum(v) FROM a GROUP BY k -- by key")
    views.execute("CREATE VIEW w AS SELECT b.id, total FROM b JOIN v ON key = k ORDER BY id DESC")
    with_them = """WITH v (key, total) AS (SELECT k, sum(v) FROM a GROUP BY k),
        w AS (SELECT b.id, total FROM b JOIN v ON key = k) """
    for sql in [
        "SELECT * FROM w x JOIN v ON x.total > v.total",
        "SELECT id, (SELECT max(total) FROM v WHERE key < c.k) FROM c",
    ]:
        small.expect(with_them + sql).check(small.client.run(sql, pivot_chaos=1).rows)
    assert rows(views, "SELECT id FROM public.w LIMIT 2") == [(9,), (5,)]


def test_with_queries_and_views_do_not_capture_each_other(views):
    views.execute("CREATE VIEW v AS SELECT count(*) FROM a")
    assert rows(views, "WITH a AS (SELECT 1) SELECT * FROM v") == [(10,)]
    assert rows(views, "WITH v AS (SELECT count + 1 FROM v) SELECT * FROM v") == [(11,)]


@pytest.mark.parametrize(
    ("sql", "sqlstate"),
    [
        ("CREATE VIEW v AS SELECT 2", "42P07"),
        ("CREATE VIEW a AS SELECT 2", "42P07"),
        ("CREATE OR REPLACE VIEW a AS SELECT 2", "42P07"),
        ("CREATE VIEW x AS SELECT nonsense FROM a", "42703"),
        ("CREATE VIEW x AS SELECT a.id, b.id FROM a, b", "42701"),
        ("CREATE VIEW x (p, q) AS SELECT 1", "42601"),
        ("CREATE VIEW x AS SELECT $1", "42P02"),
        ("CREATE VIEW system.x AS SELECT 1", "42501"),
        ("CREATE OR REPLACE VIEW v AS SELECT * FROM w", "42P17"),
        ("DROP VIEW v, a", "42809"),
        ("DROP VIEW v, nowhere", "42P01"),
    ],
)
def test_a_bad_view_changes_nothing(views, sql, sqlstate):
    views.execute("CREATE VIEW v AS SELECT 1 AS n; CREATE VIEW w AS SELECT * FROM v")
    with pytest.raises(psycopg.Error) as raised:
        views.execute(sql)
    assert raised.value.sqlstate == sqlstate
    assert rows(views, "SELECT * FROM w") == [(1,)]


def test_a_view_keeps_its_columns_and_its_name(small, views):
    views.execute("CREATE VIEW v AS SELECT 1 AS n; CREATE VIEW w AS SELECT * FROM v")
    views.execute("CREATE OR REPLACE VIEW v AS SELECT 5 AS first, 2 AS n")
    assert rows(views, "SELECT * FROM w") == [(2,)]
    with pytest.raises(errors.DuplicateTable):
        views.execute(f"CREATE EXTERNAL TABLE v STORED AS PARQUET LOCATION '{small.tables['a']}'")


def test_a_view_survives_a_restart(own_cluster):
    with own_cluster.connect() as connection:
        connection.execute("CREATE VIEW v AS SELECT sum(n) FROM generate_series(1, 4) t (n)")
    own_cluster.stop()
    own_cluster.start()
    with own_cluster.connect() as connection:
        assert rows(connection, "SELECT * FROM v") == [(10,)]


AWKWARD = """(SELECT * FROM (VALUES (1, E'a\\tb\\\\'), (2, E'"x",\\ny'), (3, ''), (4, NULL))
    t (n, "the,text") ORDER BY n)"""


@pytest.mark.parametrize(
    ("options", "output"),
    [
        ("", '1\ta\\tb\\\\\n2\t"x",\\ny\n3\t\n4\t\\N\n'),
        ("(DELIMITER ',', NULL '-')", '1,a\\tb\\\\\n2,"x"\\,\\ny\n3,\n4,-\n'),
        ("WITH (FORMAT csv, HEADER)", 'n,"the,text"\n1,a\tb\\\n2,"""x"",\ny"\n3,""\n4,\n'),
        (
            "CSV DELIMITER AS ';' ESCAPE '\\' NULL 'none' FORCE QUOTE n",
            '"1";a\tb\\\n"2";"\\"x\\",\ny"\n"3";\n"4";none\n',
        ),
    ],
)
def test_copy_escapes_and_quotes(connection, options, output):
    assert copied(connection, f"COPY {AWKWARD} TO STDOUT {options}").decode() == output


@pytest.mark.parametrize("format", ["text", "binary"])
@pytest.mark.parametrize("table", ["types", "nothing"])
def test_copy_gives_the_rows_of_a_select(small, connection, table, format):
    types = [
        column.type_code for column in connection.execute(f"SELECT * FROM {table}").description
    ]
    cursor = connection.cursor()
    with cursor.copy(f"COPY {table} TO STDOUT (FORMAT {format})") as copy:
        copy.set_types(types)
        found = list(copy.rows())
    small.expect(f"SELECT * FROM {table}").check(found)
    assert cursor.rowcount == len(found)


def test_copy_keeps_the_order_of_many_rows_and_of_wide_ones(connection):
    sql = """SELECT n, repeat('x', CASE WHEN n % 50000 < 8 THEN 900000 ELSE 1 END)
        FROM generate_series(1, 200000) t (n) ORDER BY n"""
    lines = copied(connection, f"COPY ({sql}) TO STDOUT").splitlines()
    assert [int(line.split(b"\t")[0]) for line in lines] == list(range(1, 200_001))


@pytest.mark.parametrize(
    ("sql", "error"),
    [
        ("COPY (SELECT id / v FROM a) TO STDOUT", errors.DivisionByZero),
        ("COPY a (nonsense) TO STDOUT", errors.UndefinedColumn),
        ("COPY a TO STDOUT (FORMAT xml)", errors.InvalidParameterValue),
        ("COPY a TO STDOUT (DELIMITER 'ab')", errors.InvalidParameterValue),
        ("COPY (DROP TABLE a) TO STDOUT", errors.FeatureNotSupported),
    ],
)
def test_a_copy_that_fails_says_so(connection, sql, error):
    with pytest.raises(error):
        copied(connection, sql)
    assert rows(connection, "SELECT count(*) FROM a") == [(10,)]


def test_a_prepared_query_runs_until_it_is_deallocated(connection):
    connection.execute("PREPARE q (numeric(4, 1)) AS SELECT id, $1 FROM a WHERE s = $2 AND id > $1")
    assert rows(connection, "EXECUTE q (2, 'a' || 'nt')") == [(8, Decimal("2.0"))]
    assert connection.execute("EXECUTE q (3.5, 'cat')", prepare=True).fetchone()[0] == 4
    assert rows(connection, "SELECT name FROM pg_prepared_statements") == [("q",)]
    for sql, error in [
        ("PREPARE q AS SELECT 1", errors.DuplicatePreparedStatement),
        ("PREPARE r AS SELECT nonsense", errors.UndefinedColumn),
        ("EXECUTE q (1)", errors.SyntaxError),
        ("EXECUTE q (1, (SELECT max(s) FROM b))", errors.SyntaxError),
        ("DEALLOCATE q; EXECUTE q (1, 'x')", errors.InvalidSqlStatementName),
    ]:
        with pytest.raises(error):
            connection.execute(sql)


def test_settings_are_read_and_set_by_functions(connection):
    def adaptive() -> str:
        return rows(connection, "SELECT current_setting('pivotwell.adaptive') FROM a LIMIT 1")[0][0]

    assert rows(connection, "SELECT set_config(%s, %s, false)", "pivotwell.adaptive", "no") == [
        ("off",)
    ]
    with connection.transaction():
        connection.execute("SELECT pg_catalog.set_config('pivotwell.adaptive', 'on', true)")
        assert adaptive() == "on"
    assert adaptive() == "off"
    assert rows(connection, "SELECT current_setting('nonsense', true)") == [(None,)]
    for sql in ["SELECT current_setting('nonsense')", "SELECT current_setting('nonsense') FROM a"]:
        with pytest.raises(errors.UndefinedObject):
            connection.execute(sql)


def test_the_session_is_known_within_any_query(connection):
    sql = "SELECT current_user, current_schema, current_database(), pg_typeof(price) FROM types"
    assert rows(connection, sql)[0] == (connection.info.user, "public", "pivotwell", "numeric")


def test_information_schema_has_postgresqls_types(views):
    views.execute("CREATE VIEW v AS SELECT price, tags, id FROM types")
    sql = """SELECT table_type, column_name, data_type, udt_name, numeric_precision, numeric_scale
        FROM information_schema.tables
        JOIN information_schema.columns USING (table_schema, table_name)
        WHERE table_schema = 'public' AND table_name = 'v' ORDER BY ordinal_position"""
    assert rows(views, sql) == [
        ("VIEW", "price", "numeric", "numeric", 12, 2),
        ("VIEW", "tags", "ARRAY", "_int4", None, None),
        ("VIEW", "id", "integer", "int4", 32, 0),
    ]


def test_the_catalog_joins_with_tables_and_knows_names_from_oids(connection):
    sql = """SELECT attname, attrelid::regclass, atttypid::regtype::text
        FROM pg_attribute WHERE attrelid = 'public.a'::regclass AND attnum = 4"""
    assert rows(connection, sql) == [("s", "a", "text")]
    assert rows(connection, "SELECT count(*) FROM pg_class JOIN c ON relname = 'a'") == [(5,)]
    sql = "SELECT count(*), max(indnatts), (SELECT count(*) FROM pg_trigger) FROM pg_index"
    assert rows(connection, sql) == [(0, None, 0)]
