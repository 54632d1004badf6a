"""Row policies. PostgreSQL runs the same statements, and must give the same rows and errors."""

import contextlib

import psycopg
import pytest

from harness.postgres import Postgres

SETUP = """
    CREATE SCHEMA {s}; SET search_path = {s};
    CREATE TABLE depots (depot text, manager text);
    INSERT INTO depots VALUES ('Hull', '{ann}'), ('Gent', '{ben}'), ('Oslo', '{ann}');
    CREATE TABLE orders (id int PRIMARY KEY, depot varchar(8),
        kg numeric(6, 1), is_open bool DEFAULT true);
    INSERT INTO orders
        SELECT i, (ARRAY['Hull', 'Gent', 'Oslo', NULL])[i % 4 + 1], i * 1.5, i % 3 > 0
        FROM generate_series(1, 24) g(i);
    CREATE TABLE lines AS SELECT i AS id, i % 24 + 1 AS order_id FROM generate_series(1, 48) g(i);
    CREATE TABLE locked AS SELECT 1 AS id;
    CREATE VIEW everything AS SELECT id FROM orders;
    GRANT USAGE, CREATE ON SCHEMA {s} TO {ann}, {ben};
    GRANT ALL ON ALL TABLES IN SCHEMA {s} TO {ann}, {ben};
    CREATE POLICY own ON orders
        USING (EXISTS (SELECT 1 FROM depots d
            WHERE d.depot = orders.depot AND manager = current_user));
    CREATE POLICY unrouted ON orders FOR SELECT TO {ann} USING (depot IS NULL);
    CREATE POLICY light ON orders AS RESTRICTIVE FOR INSERT WITH CHECK (kg < 100);
    CREATE POLICY still_open ON orders AS RESTRICTIVE FOR UPDATE
        USING (is_open) WITH CHECK (kg >= 0);
    CREATE POLICY closed ON orders AS RESTRICTIVE FOR DELETE USING (NOT is_open);
    CREATE POLICY of_orders ON lines USING (order_id IN (SELECT id FROM orders));
    ALTER TABLE orders ENABLE ROW LEVEL SECURITY;
    ALTER TABLE lines ENABLE ROW LEVEL SECURITY;
    ALTER TABLE locked ENABLE ROW LEVEL SECURITY;
    CREATE TABLE notes (id int PRIMARY KEY, is_shown bool);
    INSERT INTO notes SELECT i, true FROM generate_series(1, 9) g(i);
    GRANT ALL ON notes TO {ann}, {ben};
    CREATE POLICY shown ON notes FOR SELECT USING (is_shown);
    CREATE POLICY adds ON notes FOR INSERT WITH CHECK (true);
    CREATE POLICY changes ON notes FOR UPDATE USING (is_shown) WITH CHECK (true);
    ALTER TABLE notes ENABLE ROW LEVEL SECURITY
"""
MERGE = "MERGE INTO orders o USING (VALUES {}) v(id, depot) ON o.id = v.id "
STATEMENTS = [
    "SELECT * FROM orders",
    "SELECT count(*), max(id), min(kg) FROM orders",
    "SELECT * FROM orders WHERE id = 5",
    "SELECT * FROM orders WHERE 1 / (id - 5) = 0 AND depot <> 'Gent'",
    "SELECT o.id, l.id FROM orders o FULL JOIN lines l ON o.id = order_id",
    "WITH depots AS (SELECT 'Gent' AS depot, current_user AS manager) SELECT id FROM orders",
    "SELECT count(*) FROM everything",
    "SELECT * FROM locked",
    "INSERT INTO locked VALUES (2)",
    "CREATE TABLE mine_{me} AS SELECT * FROM orders; SELECT * FROM mine_{me}",
    "CREATE VIEW seen_{me} AS SELECT id FROM orders; GRANT SELECT ON seen_{me} TO PUBLIC",
    "SELECT * FROM seen_{ann}",
    "INSERT INTO orders VALUES (30, 'Hull', 1)",
    "INSERT INTO orders VALUES (31, 'Hull', 1), (32, 'Gent', 1)",
    "INSERT INTO orders VALUES (33, 'Oslo', 100)",
    "INSERT INTO orders (id) VALUES (34)",
    "INSERT INTO orders VALUES (35, 'Gent', 1) RETURNING *",
    "INSERT INTO orders VALUES (36, 'Hull', 1), (1, 'Hull', 1) ON CONFLICT DO NOTHING",
    "INSERT INTO orders SELECT id + 100, depot, 1 FROM orders WHERE depot IS NOT NULL",
    "INSERT INTO lines VALUES (100, 4)",
    "UPDATE orders SET kg = kg + 1 RETURNING *",
    "UPDATE orders SET kg = -kg",
    "UPDATE orders SET depot = 'Gent' WHERE id < 9",
    "UPDATE orders AS o SET depot = 'Oslo' FROM lines l WHERE l.order_id = o.id AND l.id = 3",
    "UPDATE orders SET kg = (SELECT count(*) FROM orders) WHERE id IN (SELECT id FROM orders)",
    MERGE.format("(8, 'Hull'), (50, 'Oslo')") + "WHEN MATCHED THEN UPDATE SET kg = 3 "
    "WHEN NOT MATCHED THEN INSERT VALUES (v.id, v.depot, 2)",
    MERGE.format("(12, ''), (9, '')") + "WHEN MATCHED THEN UPDATE SET kg = 3",
    MERGE.format("(8, ''), (5, '')") + "WHEN MATCHED THEN DELETE",
    MERGE.format("(12, ''), (9, '')") + "WHEN MATCHED THEN DELETE",
    "DELETE FROM orders WHERE id > 15 RETURNING id",
    "DELETE FROM lines USING orders WHERE orders.id = order_id AND kg > 2",
    # Only a statement that reads its table must be able to read what it writes.
    "INSERT INTO notes VALUES (10, false) RETURNING id",
    "INSERT INTO notes VALUES (11, true) RETURNING *",
    "INSERT INTO notes VALUES (12, false) RETURNING 1",
    "INSERT INTO notes VALUES (13, false) ON CONFLICT DO NOTHING",
    "INSERT INTO notes VALUES (14, false) ON CONFLICT (id) DO NOTHING",
    "UPDATE notes SET is_shown = false WHERE id = 1",
    "UPDATE notes SET is_shown = NOT is_shown",
    "UPDATE notes SET is_shown = false "
    "WHERE EXISTS (SELECT FROM generate_series(1, 2) g WHERE g = id)",
    "MERGE INTO notes USING (VALUES (1)) v(n) ON id = n "
    "WHEN MATCHED THEN UPDATE SET is_shown = false",
    "MERGE INTO notes USING (VALUES (15)) v(n) ON id = n "
    "WHEN NOT MATCHED THEN INSERT VALUES (n, false)",
    "UPDATE notes SET is_shown = false",
    "ALTER TABLE orders DISABLE ROW LEVEL SECURITY",
    "CREATE POLICY mine ON orders USING (true)",
    "DROP POLICY own ON orders",
]


def told(connection: psycopg.Connection, sql: str):
    try:
        cursor = connection.execute(sql)
        while cursor.nextset():
            pass
        return cursor.statusmessage, sorted(cursor if cursor.description else [], key=repr)
    except psycopg.Error as error:
        return error.sqlstate


def test_policies_bind_as_in_postgresql(boss, ann, ben):
    names = {"s": f"of_{ann}", "ann": ann, "ben": ben}
    with (
        contextlib.closing(Postgres()) as server,
        psycopg.connect(server.url, autocommit=True) as referee,
    ):
        referee.execute(f"CREATE USER {ann}; CREATE USER {ben}; {SETUP.format(**names)}")
        boss(SETUP.format(**names))
        for sql in STATEMENTS:
            for user in (ann, ben):
                user(f"SET search_path = {names['s']}")
                referee.execute(f"SET ROLE {user}")
                own = sql.format(me=user, **names)
                assert told(user.connection, own) == told(referee, own), (user.name, own)
        referee.execute("RESET ROLE")
        for table in ("orders", "lines", "notes"):
            assert told(boss.connection, f"SELECT * FROM {table}") == told(
                referee, f"SELECT * FROM {table}"
            )


@pytest.fixture
def table(ann, ben) -> str:
    """It is ann's. ben sees its first row, and may write to it."""
    ann(f"""CREATE TABLE t AS FROM (VALUES (1, '{ben}', 10), (2, 'other', 20)) v(id, who, pay);
        CREATE POLICY own ON t USING (t.who = current_user);
        ALTER TABLE t ENABLE ROW LEVEL SECURITY;
        GRANT USAGE ON SCHEMA {ann} TO {ben}; GRANT ALL ON t TO {ben}""")
    return f"{ann}.t"


def test_old_rows_are_held_to_todays_policies(ann, ben, table):
    ann("ALTER TABLE t SET (retention = '1 hour')")
    ((then,),) = ann("SELECT now()")
    ann(f"UPDATE t SET who = CASE id WHEN 2 THEN '{ben}' END")
    past = f"SELECT id FROM {table} FOR SYSTEM_TIME AS OF '{then}'"
    assert (ben(past), ben(f"SELECT id FROM {table}")) == ([(1,)], [(2,)])
    ann("ALTER POLICY own ON t USING (pay > 10)")
    assert ben(past) == [(2,)]
    # The name is the same, and the column is not.
    ann("""ALTER POLICY own ON t USING (false); ALTER TABLE t DROP COLUMN pay;
        ALTER TABLE t ADD COLUMN pay int; ALTER POLICY own ON t USING (pay > 0)""")
    assert ben.refusal(past) == "42501"
    ann("DROP TABLE t")
    ann("UNDROP TABLE t")
    assert ben(f"SELECT id FROM {table}") == []


def test_no_other_way_shows_a_hidden_row_or_their_number(boss, ann, ben, table):
    with ben.connection.cursor().copy(f"COPY {table} (id) TO STDOUT") as copy:
        assert b"".join(copy) == b"1\n"
    assert ben.refusal(f"SELECT id FROM {table} TABLESAMPLE BERNOULLI (100)") == "0A000"
    assert ben(f"SELECT name FROM system.tables WHERE name LIKE '{ann}%'") == []
    of_class = (
        f"SELECT reltuples <= 0, relrowsecurity FROM pg_class WHERE oid = '{table}'::regclass"
    )
    assert ben(of_class) == [(True, True)]
    assert ben("SELECT * FROM pg_policies") == []
    assert ann("SELECT policyname, roles, cmd, qual FROM pg_policies") == [
        ("own", ["public"], "ALL", "t.who = current_user")
    ]
    ann(f"REVOKE ALL ON t FROM {ben}; GRANT SELECT (id) ON t TO {ben}")
    assert ben(f"SELECT id FROM {table}") == [(1,)]
    assert ben.refusal(f"SELECT who FROM {table}") == "42501"
    boss(f"GRANT pg_read_all_data TO {ben}")
    assert ben(f"SELECT pay FROM {table}") == [(10,)]


def test_a_cached_plan_is_not_shared_and_follows_its_policy(ann, ben, new_analyst, table):
    cy = new_analyst("cy")
    ann(f"GRANT USAGE ON SCHEMA {ann} TO {cy}; GRANT SELECT ON t TO {cy}")
    lookup = f"SET pivotwell.plan_cache = on; SELECT pay FROM {table} WHERE id = 1"
    assert [user(lookup) for user in (ben, ben, cy, cy)] == [[(10,)], [(10,)], [], []]
    ann("DROP POLICY own ON t")
    assert ben(lookup) == []


def test_every_way_in_is_checked(ben, table):
    def copy(who: str) -> None:
        with ben.connection.cursor().copy(f"COPY {table} FROM STDIN") as upload:
            upload.write(f"3\t{who}\t0\n")

    def batch(who: str) -> None:
        rows = [(4, str(ben)), (5, who)]
        ben.connection.cursor().executemany(f"INSERT INTO {table} VALUES (%s, %s, 0)", rows)

    def gathered(who: str) -> None:
        ben(f"SET pivotwell.gather_inserts = on; INSERT INTO {table} VALUES (6, '{who}', 0)")

    def update(who: str) -> None:
        ben.connection.execute(f"UPDATE {table} SET who = %s WHERE id = %s", [who, 1])

    for way in (copy, batch, gathered, update):
        with pytest.raises(psycopg.errors.InsufficientPrivilege, match="row-level security"):
            way("other")
        way(str(ben))
    assert ben(f"SELECT id FROM {table} ORDER BY 1") == [(1,), (3,), (4,), (5,), (6,)]


def test_an_owner_who_is_bound_loses_no_row_by_rewriting(boss, ann, table):
    ann("ALTER TABLE t FORCE ROW LEVEL SECURITY; ALTER TABLE t SET (retention = '1 hour')")
    assert ann("SELECT * FROM t") == []
    ((then,),) = ann("SELECT now()")
    for rewrite in [
        "ALTER TABLE t ADD PRIMARY KEY (id)",
        "ALTER TABLE t ADD COLUMN luck float8 DEFAULT random()",
        "ALTER TABLE t CLUSTER BY (pay)",
        f"RESTORE TABLE t TO TIMESTAMP '{then}'",
        "VACUUM FULL t",
    ]:
        ann(rewrite)
        assert boss(f"SELECT count(*) FROM {table}") == [(2,)], rewrite


def test_no_change_gives_a_name_in_a_policy_another_meaning(ann, ben, table):
    seen, outdated = f"SELECT id FROM {ann}.u", "55000"
    ann("ALTER TABLE t RENAME TO u")
    assert ben(seen) == [(1,)]
    ben(f"CREATE VIEW v AS SELECT pay FROM {ann}.u")
    ann("ALTER TABLE u RENAME COLUMN pay TO wage")
    assert ben("SELECT * FROM v") == [(10,)]
    ann("""CREATE TABLE allowed AS SELECT 2 AS id;
        ALTER POLICY own ON u USING (id IN (SELECT id FROM allowed))""")
    assert ben.refusal(seen) == "42501"
    ann(f"GRANT SELECT ON allowed TO {ben}")
    ben("CREATE TABLE allowed AS SELECT 1 AS id")
    assert ben(seen) == [(2,)]
    for change in ["allowed RENAME COLUMN id TO n", "u DROP COLUMN id"]:
        assert ann.refusal(f"ALTER TABLE {change}") == "2BP01"
    # Were `id` now the outer one, every row would pass.
    ann("CREATE OR REPLACE TABLE allowed AS SELECT 2 AS n")
    assert ben.refusal(seen) == outdated
    ann("DROP TABLE allowed")
    assert ben.refusal(seen) == outdated
    ann(f"CREATE TABLE allowed AS SELECT 1 AS id; GRANT SELECT ON allowed TO {ben}")
    assert ben(seen) == [(1,)]
    ann("ALTER POLICY own ON u USING (id IN (SELECT id FROM u))")
    assert ben.refusal(seen) == "42P17"


def test_a_bad_policy_is_refused(boss, ann, ben, table):
    for sql, state in {
        "CREATE POLICY own ON t USING (true)": "42710",
        "CREATE POLICY p ON t USING (missing = 1)": "42703",
        "CREATE POLICY p ON t USING (pay)": "42804",
        "CREATE POLICY p ON t USING (sum(pay) > 1)": "42803",
        "CREATE POLICY p ON t USING (true) OR (true)": "42601",
        "CREATE POLICY p ON t USING ()": "42601",
        "CREATE POLICY p ON t FOR SELECT WITH CHECK (true)": "42601",
        "CREATE POLICY p ON t TO nobody USING (true)": "42704",
        "DROP POLICY p ON t": "42704",
    }.items():
        assert ann.refusal(sql) == state, sql
    ann("DROP POLICY IF EXISTS p ON t; DROP POLICY IF EXISTS p ON missing")
    boss(f"CREATE ROLE of_{ben}; ALTER POLICY own ON {table} TO of_{ben}")
    assert boss.refusal(f"DROP ROLE of_{ben}") == "2BP01"
    assert ben(f"SELECT id FROM {table}") == []
    boss(f"GRANT of_{ben} TO {ben}; ALTER POLICY own ON {table} RENAME TO renamed")
    assert ben(f"SELECT id FROM {table}") == [(1,)]


def test_no_statement_stores_the_key_of_a_hidden_row_again(boss, ann, ben, table):
    ann("ALTER TABLE t ADD PRIMARY KEY (id)")
    insert = f"INSERT INTO {table} VALUES (2, '{ben}', 0)"
    assert ben.refusal(f"{insert} ON CONFLICT (id) DO UPDATE SET pay = 1") == "0A000"
    ben(f"{insert} ON CONFLICT DO NOTHING")
    ben(f"{insert} ON CONFLICT (id) DO NOTHING")
    merge = f"""MERGE INTO {table} USING (VALUES (2)) v(n) ON id = n
        WHEN NOT MATCHED THEN INSERT VALUES (n, '{ben}', 0)"""
    for sql in (insert, merge, f"UPDATE {table} SET id = 2"):
        assert ben.refusal(sql) == "23505", sql
    assert boss(f"SELECT id, pay FROM {table} ORDER BY 1") == [(1, 10), (2, 20)]


def test_a_table_from_a_backup_shows_no_row_that_its_policies_hid(boss, ann, ben, table, cluster):
    vault = cluster.folder.parent / f"vault_{ann}"
    boss(f"BACKUP CLUSTER TO '{vault}'")
    boss(f"RESTORE TABLE {table} FROM '{vault}' AS {ann}.restored")
    boss(f"GRANT SELECT ON {ann}.restored TO {ben}")
    assert (ben(f"FROM {ann}.restored"), len(boss(f"FROM {ann}.restored"))) == ([], 2)


def test_a_materialized_view_is_refreshed_as_its_owner(boss, ann, ben, table):
    ann(f"INSERT INTO t VALUES (3, '{boss}', 30)")
    ben(f"CREATE MATERIALIZED VIEW mine AS SELECT id FROM {table}")
    ann(f"INSERT INTO t VALUES (4, '{ben}', 40)")
    boss(f"REFRESH MATERIALIZED VIEW {ben}.mine")
    assert ben("SELECT id FROM mine ORDER BY id") == [(1,), (4,)]
    assert boss("SELECT current_user") == [(str(boss),)]


def test_a_date_that_a_policy_would_read_otherwise_than_its_author_is_refused(ann, ben, table):
    ann("SET DateStyle = 'ISO, DMY'")
    policy = "ALTER POLICY own ON t USING (DATE '2020-01-01' + pay < '{}')"
    for date in ("02/01/2020", "2.1.20", " 02-01-2020 10:00"):
        assert ann.refusal(policy.format(date)) == "0A000"
    ann(policy.format("2020-01-12"))
    assert ben(f"SELECT id FROM {table}") == [(1,)]


def test_a_sum_that_cannot_be_checked_for_double_counting_is_refused_if_it_must_be(ben, table):
    doubled = f"SELECT sum(pay) FROM {table}, generate_series(1, 2)"
    assert ben(doubled) == [(20,)]
    ben("SET pivotwell.double_counting = error")
    assert ben.refusal(doubled) == "0A000"
    assert ben(f"SELECT sum(pay) FROM {table}") == [(10,)]
