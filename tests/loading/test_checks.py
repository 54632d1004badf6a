"""`CHECK` keeps out the rows that it does in PostgreSQL, by every way of writing."""

import psycopg
import pytest

from .test_copy_from_stdin import send

TABLE = """CREATE TABLE t (id int PRIMARY KEY, kg numeric(4, 1) CHECK (kg > 0), code char(3),
    due date DEFAULT '2026-01-01',
    CONSTRAINT known CHECK (code IN ('OSL', 'B') OR due > '2030-01-01'));
    INSERT INTO t VALUES (1, 1, 'B'), (2, NULL, NULL);
    CREATE TABLE s AS SELECT n, n - 3 AS kg FROM generate_series(1, 6) g (n)"""
MERGE = "MERGE INTO t USING s ON id = n"


def outcome(connection, sql: str):
    try:
        connection.execute(sql)
    except psycopg.Error as error:
        return error.sqlstate, error.sqlstate == "23514" and str(error).split('"')[:4][-1]
    return sorted(connection.execute("SELECT * FROM t").fetchall(), key=repr)


@pytest.mark.parametrize(
    "sql",
    [
        "INSERT INTO t VALUES (3, 0.04)",
        "INSERT INTO t VALUES (3, 0.05, 'B  '), (4, 1, NULL)",
        "INSERT INTO t VALUES (3, 1, 'x')",
        "INSERT INTO t VALUES (3, 1, 'x', '2031-01-01')",
        "INSERT INTO t SELECT n + 2, kg FROM s",
        "INSERT INTO t SELECT n + 2, kg FROM s WHERE n > 3",
        "INSERT INTO t SELECT a.n + 2, a.kg FROM s a JOIN s b ON a.n = b.n + 3",
        "INSERT INTO t SELECT 3, -1 FROM s WHERE n > 9",
        "INSERT INTO t VALUES (1, 2) ON CONFLICT (id) DO UPDATE SET kg = t.kg - excluded.kg",
        "INSERT INTO t VALUES (3, -2) ON CONFLICT DO NOTHING RETURNING id",
        "UPDATE t SET kg = kg - 1",
        "UPDATE t SET kg = kg - 1 WHERE id = 2",
        "UPDATE t SET code = 'OSL' RETURNING *",
        "DELETE FROM t WHERE id = 1",
        f"{MERGE} WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (n, s.kg)",
        f"{MERGE} WHEN MATCHED THEN DELETE WHEN NOT MATCHED AND n > 3 THEN INSERT VALUES (n, s.kg)",
        "ALTER TABLE t ADD CHECK (id < 2)",
        "ALTER TABLE t ADD CHECK (id < 3); INSERT INTO t VALUES (3)",
        "ALTER TABLE t ADD n int DEFAULT 5 CHECK (n > id); UPDATE t SET id = id + 3",
        "ALTER TABLE t ADD CONSTRAINT known CHECK (true)",
        "ALTER TABLE t DROP CONSTRAINT t_kg_check; UPDATE t SET kg = -1",
        "ALTER TABLE t DROP due; UPDATE t SET code = 'x'",
        'ALTER TABLE t RENAME kg TO "G"; ALTER TABLE t ADD kg int DEFAULT 1; UPDATE t SET "G" = 0',
        "UPDATE t SET kg = 0.1; ALTER TABLE t ALTER kg TYPE int",
        "TRUNCATE t; INSERT INTO t VALUES (1, 0)",
        "ALTER TABLE t ADD CHECK (due < now() + '90 years'); UPDATE t SET due = '3000-01-01'",
        "DROP TABLE t; CREATE TABLE t (c char(2) CHECK (c > 'a')); INSERT INTO t VALUES ('b')",
        "DROP TABLE t; CREATE TABLE t (j jsonb CHECK (j ? 'a')); INSERT INTO t VALUES ('[\"a\"]')",
        "DROP TABLE t; CREATE TABLE t (n numeric CHECK (n > 0)); INSERT INTO t VALUES (1.50)",
        "DROP TABLE t; CREATE TABLE t (s text CHECK (s IS NOT NULL)); INSERT INTO t VALUES (NULL)",
        "ALTER TABLE t ADD n numeric CHECK (n * 3 <> 1.5); UPDATE t SET n = id / 4.0",
        "CREATE TABLE u (a int CHECK (b > 0))",
        "CREATE TABLE u (a int CHECK (a))",
        "CREATE TABLE u (a int CHECK (sum(a) > 0))",
        "CREATE TABLE u (a int CHECK (a IN (SELECT 1)))",
    ],
)
def test_a_write_ends_as_in_postgres(ours, referee, sql):
    for connection in ours, referee:
        connection.execute(TABLE)
    got, expected = outcome(ours, sql), outcome(referee, sql)
    # PostgreSQL has other words for the rows that are there when a check is added.
    assert got == expected or expected == ("23514", "t") and got[0] == "23514"


def test_a_load_and_a_batch_are_checked(ours):
    ours.execute(TABLE)
    with pytest.raises(psycopg.errors.CheckViolation):
        send(ours, "COPY t (id, kg) FROM STDIN", b"3\t1\n4\t-1\n")
    with pytest.raises(psycopg.errors.CheckViolation), ours.transaction():
        ours.cursor().executemany("INSERT INTO t VALUES (%s, %s)", [(3, 1), (4, 0)])
    ours.execute("SET pivotwell.gather_inserts = on")
    assert outcome(ours, "INSERT INTO t VALUES (3, 0)") == ("23514", "t_kg_check")
    assert ours.execute("SELECT count(*) FROM t").fetchone() == (2,)


def test_the_catalog_shows_them(ours, referee):
    asked = """SELECT conname, contype::text, conkey, relchecks FROM pg_constraint
        JOIN pg_class c ON c.oid = conrelid WHERE conrelid = 't'::regclass ORDER BY 1"""
    for connection in ours, referee:
        connection.execute(TABLE)
    assert ours.execute(asked).fetchall() == referee.execute(asked).fetchall()
    (statement,) = ours.execute("SHOW CREATE TABLE t").fetchone()
    assert "CONSTRAINT t_kg_check CHECK (kg > 0)" in statement
    ours.execute(f"DROP TABLE t; {statement}")
    assert ours.execute(asked).fetchall() == referee.execute(asked).fetchall()
