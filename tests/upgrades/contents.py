"""What fills a cluster for the tests of upgrades. A version skips the statements it refuses."""

from tests.upgrades import FILES

#: Each type, a value of it, and one that is inserted after the upgrade.
TYPES = {
    "boolean": ("true", "false"),
    "smallint": ("-32768", "7"),
    "integer": ("2147483647", "7"),
    "bigint": ("-9007199254740993", "7"),
    "real": ("1.5", "'NaN'"),
    "double precision": ("0.1", "'-Infinity'"),
    "numeric": ("12345.678", "0.5"),
    "numeric(10, 2)": ("2.5", "1.005"),
    "numeric(5)": ("12345", "1.5"),
    "numeric(38, 20)": ("2.5", "0.25"),
    "numeric(60, 10)": ("12345678901234567890123456789012345.5", "0.25"),
    "numeric(100, 3)": ("1.5", "0.0005"),
    "text": ("'Grüße 🚚'", "''"),
    "varchar": ("'a '", "'b'"),
    "varchar(5)": ("'abc '", "'abcdef'"),
    "char(4)": ("'ab'", "'abcde'"),
    "char": ("'a'", "'b'"),
    "name": ("'a name'", "'b'"),
    "bytea": (r"'\x00ff'::bytea", "''::bytea"),
    "date": ("'2024-02-29'", "'0001-01-01'"),
    "time": ("'12:34:56.789'", "'00:00'"),
    "time(1)": ("'12:34:56.7'", "'01:02:03.26'"),
    "timestamp": ("'2024-02-29 12:34:56.789012'", "'1969-12-31 23:59:59.5'"),
    "timestamp(0)": ("'2024-02-29 12:34:56'", "'2020-01-01 00:00:00.2'"),
    "timestamp(2)": ("'2024-02-29 12:34:56.78'", "'2020-01-01 00:00:00.123'"),
    "timestamp(3)": ("'2024-02-29 12:34:56.789'", "'2020-01-01 00:00:00.1234'"),
    "timestamp(6)": ("'2024-02-29 12:34:56.789012'", "'2020-01-01 00:00:00.1234'"),
    "timestamptz": ("'2024-02-29 12:34:56.789+02'", "'2020-01-01 00:00Z'"),
    "timestamptz(0)": ("'2024-02-29 12:34:56+02'", "'2020-01-01 00:00:00.2Z'"),
    "timestamptz(3)": ("'2024-02-29 12:34:56.789+02'", "'2020-01-01 00:00:00.1234Z'"),
    "interval": ("'1 year 2 days 03:04:05.6'", "'-1 hour'"),
    "interval(1)": ("'1.5 seconds'", "'1.26 seconds'"),
    "uuid": ("'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'", "NULL"),
    "json": ("""'{"b": 1,  "a": [2]}'""", "'[]'"),
    "jsonb": ("""'{"b": 1,  "a": [2]}'""", "'[]'"),
    "bit(3)": ("B'101'", "B'010'"),
    "integer[]": ("ARRAY[1, NULL, 3]", "ARRAY[4]"),
    "text[]": ("ARRAY['a b', NULL, '']", "ARRAY['c']"),
    "varchar(3)[]": ("ARRAY['abc']", "ARRAY['d']"),
    "char(3)[]": ("ARRAY['abc']", "ARRAY['def']"),
    "numeric[]": ("ARRAY[1.5, 2.5]", "ARRAY[0.5]"),
    "numeric(6, 2)[]": ("ARRAY[1.5, 2.25]", "ARRAY[0.5]"),
    "timestamp(0)[]": ("ARRAY[timestamp '2024-02-29 12:34:56']", "NULL"),
}


def table_of(type_: str) -> str:
    return '"of ' + type_ + '"'


TABLES = {
    "orders": """(id INT PRIMARY KEY, code VARCHAR(4) UNIQUE, qty INT NOT NULL DEFAULT 1,
        price NUMERIC(8, 2) DEFAULT 9.99, note TEXT DEFAULT 'it''s' || ' new',
        due TIMESTAMPTZ DEFAULT '2030-01-01 00:00+01', UNIQUE (qty, note))""",
    "t": "(n INT, x TEXT, c CHAR(3))",
    "named": """(id INT CONSTRAINT named_id PRIMARY KEY, code TEXT, n INT,
        CONSTRAINT one_code UNIQUE (code))""",
    '"with.dot"': "AS SELECT 1 AS n",
    "single": "WITH (copies = 1) AS SELECT 1 AS n",
    "empty": "(n INT NOT NULL)",
    "grown": "AS SELECT 1 AS a",
    "Ämter": "AS SELECT 4 AS Ölstand",
    "übersicht": "(größe INT)",
    '"Mixed Case"': """AS SELECT 1 AS "Key", 'x' AS "two words" """,
    "computed": """AS SELECT 1.5 * 2 AS product, 10 / 4.0 AS quotient, 'a'::varchar(3) AS short,
        'b'::char(3) AS padded, timestamp '2020-01-01 01:02:03'::timestamp(0) AS coarse,
        ARRAY[1, 2] AS list, date '2020-01-01' + 1 AS day""",
    "nested": "AS SELECT named_struct('a', 1, 'b', ARRAY['x']) AS fields",
    "many": "AS SELECT n, n % 7 AS r, md5(n::text) AS h FROM generate_series(1, 500) g(n)",
}
EXTERNAL = {
    "scans": f"STORED AS PARQUET LOCATION '{FILES}/scans/'",
    "declared": f"""(id BIGINT, "Depot" VARCHAR(9)) STORED AS PARQUET LOCATION '{FILES}/scans/'""",
    "rates": f"""(id INT, rate NUMERIC(6, 2), note TEXT) STORED AS CSV LOCATION '{FILES}/rates/'
        OPTIONS ('delimiter' ';')""",
}
VIEWS = {
    "listed": "AS SELECT n, x FROM t WHERE n > 1",
    "renamed": "(a, b) AS SELECT n, x, c FROM t",
    "star": "AS SELECT * FROM t",
    "star_and_capital": "AS SELECT *, n + 1 AS Übergabe FROM t",
    "capital_and_star": "AS SELECT n + 1 AS Ärger, t.*, n + 2 AS Öl FROM t",
    "star_of_capital": "AS SELECT * FROM (SELECT n AS Übergabe, x FROM t) a",
    "star_and_casts": "AS SELECT *, 'k'::char(5), 'l'::varchar(2), '1'::numeric(4, 1) FROM t",
    "star_and_cast_of_other": "AS SELECT single.*, t.x::char(5) FROM single JOIN t USING (n)",
    "star_and_subquery": "AS SELECT *, (SELECT a FROM grown UNION SELECT 1) + 0 FROM t",
    "star_and_unnest": "AS SELECT * FROM t, unnest(ARRAY[7, 8])",
    "star_and_series": "AS SELECT * FROM t, generate_series(1, 2)",
    "star_and_calls": "AS SELECT *, upper(x), CASE WHEN n > 1 THEN 1 END, ARRAY[n] FROM t",
    "star_of_view": "AS SELECT *, 1 AS Éins FROM star_and_capital",
    "star_of_join": "AS SELECT * FROM t JOIN many USING (n)",
    "star_of_union": "AS SELECT *, 1 AS Ä FROM t UNION ALL SELECT *, 2 FROM t",
    "star_of_with": "AS WITH w AS (SELECT *, n AS Ü FROM t) SELECT * FROM w",
    "star_of_grown": "AS SELECT *, a + 1 AS Ändern FROM grown",
    "star_of_files": "AS SELECT *, id AS Ö FROM scans",
    "star_of_computed": "AS SELECT * FROM computed",
    "star_of_orders": "AS SELECT * FROM orders",
    "capital_column": "AS SELECT n AS Übergabe FROM t",
    "capital_table": "AS SELECT größe FROM übersicht",
    "capital_inside": "AS SELECT übergabe FROM (SELECT n AS Übergabe FROM t) a",
    "capital_reference": "AS SELECT ölstand FROM Ämter",
    "capital_in_star": "AS SELECT * FROM Ämter",
    "capital_alias": "AS SELECT ü.n FROM t AS Ü",
    "capital_with": "AS WITH Ü AS (SELECT n FROM t) SELECT * FROM ü",
    "Äußere": "AS SELECT n FROM t",
    "of_capital_view": "AS SELECT * FROM Äußere",
    "totals": """AS SELECT r, count(*), sum(n), min(h), rank() OVER (ORDER BY r)
        FROM many GROUP BY r""",
    "typed": """AS SELECT n::numeric(6, 2) AS p, x::varchar(1) AS v,
        timestamp '2020-01-01 01:02:03'::timestamp(0) AS ts FROM t""",
    "subscript": "AS SELECT c.list[1] FROM computed c",
    '"of.dot"': 'AS SELECT n FROM "with.dot"',
    "of_system": "AS SELECT name, kind FROM system.tables WHERE name = 't'",
}

BEFORE_THE_BACKUP = [
    "CREATE USER ada PASSWORD 'ada'",
    "CREATE USER bob PASSWORD 'bob'",
    "CREATE USER auditor PASSWORD 'auditor'",
    "CREATE USER gone PASSWORD 'gone'",
    "CREATE USER locked PASSWORD 'locked'",
    "CREATE USER returned PASSWORD 'returned'",
    "ALTER USER returned PASSWORD NULL",
    "GRANT pg_read_all_data TO auditor",
    "ALTER USER ada SET statement_timeout = '15min'",
    "ALTER USER ALL SET pivotwell.divergence_threshold = 8",
    *(f"CREATE TABLE {table_of(it)} (n INT, v {it})" for it in TYPES),
    *(f"INSERT INTO {table_of(it)} VALUES (1, {v}), (2, NULL)" for it, (v, _) in TYPES.items()),
    *(f"CREATE TABLE {name} {rest}" for name, rest in TABLES.items()),
    *(f"CREATE EXTERNAL TABLE {name} {rest}" for name, rest in EXTERNAL.items()),
    "INSERT INTO t VALUES (1, 'one', 'abc'), (2, 'two', NULL)",
    "INSERT INTO orders (id, code) VALUES (1, 'a')",
    "INSERT INTO named VALUES (1, 'a', 0)",
    "INSERT INTO übersicht VALUES (5)",
    "CREATE TABLE dropped AS SELECT 1 AS n",
    *(f"CREATE VIEW {name} {rest}" for name, rest in VIEWS.items()),
    "GRANT SELECT ON listed, star_and_capital, scans TO ada",
    "GRANT SELECT ON t TO bob",
    "GRANT SELECT ON single TO PUBLIC",
    "ANALYZE many",
    "ALTER TABLE scans SET (row_count = 50, size_bytes = 4000)",
]
AFTER_THE_BACKUP = [
    "INSERT INTO t VALUES (3, 'three', 'def')",
    "INSERT INTO orders VALUES (2, 'bb', 2, 0.5, NULL, NULL)",
    "CREATE OR REPLACE TABLE grown AS SELECT 0 AS added, 1 AS a",
    "DROP TABLE dropped",
    "DROP USER gone",
    "ALTER USER locked PASSWORD NULL",
    "ALTER USER returned PASSWORD 'returned'",
    "REVOKE SELECT ON t FROM bob",
]
#: These are for the history: one that pivots, and one that fails.
REMEMBERED = [
    """SET application_name = remembered; SET pivotwell.pivot_chaos = 3;
        SELECT count(*) FROM many a JOIN many b USING (r) JOIN many c ON a.n = c.n""",
    "SET application_name = remembered; SELECT 1 / (n - 1) FROM t",
]
HISTORY = [
    """SELECT query_id, user_name, sql, state, error, submitted_at, finished_at, plan_version,
        rows_streamed, bytes_shuffled FROM system.queries WHERE application_name = 'remembered'""",
    """SELECT query_id, a.plan_version, kind, reason, observed_rows, occurred_at
        FROM system.adaptations a JOIN system.queries USING (query_id)
        WHERE application_name = 'remembered'""",
]

DECLARED_TYPES = """SELECT relname, format_type(atttypid, atttypmod) FROM pg_class c
    JOIN pg_attribute ON attrelid = c.oid WHERE relname LIKE 'of %' AND attname = 'v'"""

#: Each has a user and a statement. They are asked in this order, and the later ones write.
QUESTIONS = [
    *(("root", f"SELECT * FROM {it}") for it in [*TABLES, *EXTERNAL, *VIEWS, "äußere", "dropped"]),
    *(("root", f"SELECT * FROM {table_of(it)}") for it in TYPES),
    *(("root", f"SELECT n FROM {table_of(it)} WHERE v = {v}") for it, (v, _) in TYPES.items()),
    ("root", DECLARED_TYPES),
    ("root", "SELECT n FROM many WHERE n BETWEEN 250 AND 252"),
    ("root", "SELECT name, kind, copies FROM system.tables"),
    ("root", "SELECT name, row_count FROM system.tables WHERE name IN ('many', 'scans')"),
    *(
        (user, f"SELECT count(*) FROM {it}")
        for user in ["ada", "bob", "auditor", "gone"]
        for it in ["listed", "star_and_capital", "scans", "t", "single"]
    ),
    *((user, "SELECT n FROM single") for user in ["locked", "returned"]),
    ("root", "SELECT conname FROM pg_constraint WHERE conrelid = 'named'::regclass"),
    ("ada", "SHOW statement_timeout"),
    ("bob", "SHOW pivotwell.divergence_threshold"),
    ("ada", "CREATE TABLE hers (n INT)"),
    ("root", "INSERT INTO orders (id, qty) VALUES (3, 3)"),
    ("root", "INSERT INTO orders (id, qty) VALUES (4, NULL)"),
    ("root", "SELECT * FROM orders"),
    ("root", "INSERT INTO orders (id, qty) VALUES (1, 5)"),
    ("root", "INSERT INTO orders (id, code, qty) VALUES (6, 'a', 6)"),
    *(("root", f"INSERT INTO {table_of(it)} VALUES (3, {v})") for it, (_, v) in TYPES.items()),
    *(("root", f"SELECT v FROM {table_of(it)} WHERE n = 3") for it in TYPES),
]
