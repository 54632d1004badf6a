"""What an analyst can do in a schema of their own, where the random histories do not reach."""

import concurrent.futures
import threading

import adbc_driver_flightsql.dbapi as adbc
import pandas
import psycopg
import pytest
import sqlalchemy


def test_an_analyst_creates_fills_renames_and_shares(cluster, log_in, ann, ben):
    ann("CREATE TABLE draft (id int PRIMARY KEY, pay int); INSERT INTO draft VALUES (1, 10)")
    ann("CREATE VIEW ids AS SELECT id FROM draft; ALTER TABLE draft RENAME TO staff; ANALYZE")
    ann("INSERT INTO staff VALUES (2, 20)")
    ben = log_in(ben, cluster.coordinators[1])
    assert ben.refusal(f"SELECT * FROM {ann}.ids") == "42501"
    ann(f"GRANT USAGE ON SCHEMA {ann} TO {ben}; GRANT SELECT ON ids TO {ben}")
    assert ben(f"SELECT * FROM {ann}.ids ORDER BY 1") == [(1,), (2,)]
    for sql in [
        "SELECT * FROM {}",
        "COPY {} TO STDOUT",
        "EXPLAIN SELECT * FROM {}",
        "ANALYZE {}",
        "TRUNCATE {}",
    ]:
        assert ben.refusal(sql.format(f"{ann}.staff")) == "42501"
    assert ben.refusal(f"ALTER TABLE {ann}.staff SET (row_count = 5)") == "42501"
    for disguise in [f'"{ann}.staff"', f'public."{ann}.staff"', f'__views."{ann}.ids\u20321"']:
        assert ben.refusal(f"SELECT * FROM {ann}.ids, {disguise}") == "42P01"
    assert [row for row in ben("SHOW TABLES") if row[0] == ann.name] == [(ann.name, "ids")]
    assert ben(f"SELECT name FROM system.tables WHERE schema_name = '{ann}'") == []
    assert ann("SELECT schema_name, name, row_count FROM system.tables") == [(ann.name, "staff", 2)]


def test_the_servers_files_stay_with_administrators(cluster, ann):
    ann("CREATE TABLE t (x int)")
    file = cluster.folder.parent / "t.parquet"
    assert ann.refusal(f"COPY t TO '{file}'") == "42501"
    assert ann.refusal(f"COPY t FROM '{file}'") == "42501"
    assert ann.refusal(f"CREATE EXTERNAL TABLE e STORED AS PARQUET LOCATION '{file}'") == "42501"


def test_tables_of_one_name_in_several_schemas_stay_apart(boss, ann, ben):
    boss("CREATE TABLE same AS SELECT 1 AS k, 'public' AS v")
    ann("CREATE TABLE same (k int PRIMARY KEY, v text); INSERT INTO same VALUES (1, 'a'), (2, 'b')")
    ben("CREATE TABLE same AS SELECT * FROM (VALUES (2, 'x'), (2, 'y')) AS r (k, v)")
    both = f"{ann}.same JOIN {ben}.same ON {ann}.same.k = {ben}.same.k"
    pairs = f"SELECT {ann}.same.v || {ben}.same.v FROM {both} ORDER BY 1"
    assert boss(pairs) == [("bx",), ("by",)]
    inner = f"SELECT FROM same WHERE same.k = {ann}.same.k"
    assert boss(f"SELECT v FROM {ann}.same WHERE EXISTS ({inner})") == [("a",)]
    grouped = f"FROM {ann}.same a JOIN {ben}.same b USING (k) GROUP BY"
    assert boss(f"SELECT a.v {grouped} a.k") == [("b",)]
    assert boss.refusal(f"SELECT b.v {grouped} b.k") == "42803"
    assert boss.refusal(f"SELECT same.v FROM {both}") == "42702"


def test_a_view_keeps_its_tables_under_any_name_and_path(boss, ann, ben):
    ann("CREATE TABLE t AS SELECT 1 AS x")
    ann(f"CREATE VIEW v AS SELECT {ann}.t.x, (SELECT max(t.x) FROM {ann}.t) AS y FROM t")
    ann(f"GRANT USAGE ON SCHEMA {ann} TO {ben}; GRANT SELECT ON v TO {ben}")
    ann("ALTER TABLE t RENAME TO u; CREATE TABLE t AS SELECT 2 AS x")
    ben("CREATE TABLE t AS SELECT 3 AS x; CREATE TEMP TABLE u AS SELECT 4 AS x")
    boss(f"ALTER SCHEMA {ann} RENAME TO old_{ann}")
    assert ben(f"SELECT * FROM old_{ann}.v, t, u") == [(1, 1, 3, 4)]


def test_a_view_hides_what_its_owner_may_no_longer_read(ann, ben, new_analyst):
    ann(f"CREATE TABLE secret AS SELECT 1 AS x; GRANT SELECT ON secret TO {ben}")
    ann(f"GRANT USAGE ON SCHEMA {ann} TO {ben}")
    ben(f"CREATE VIEW v AS SELECT * FROM {ann}.secret; GRANT SELECT ON v TO PUBLIC")
    ben(f"GRANT USAGE ON SCHEMA {ben} TO PUBLIC")
    cat = new_analyst("cat")
    assert cat(f"SELECT * FROM {ben}.v") == [(1,)]
    assert "secret" not in str(cat(f"EXPLAIN SELECT * FROM {ben}.v"))
    ann(f"REVOKE SELECT ON secret FROM {ben}")
    error = cat.error(f"SELECT * FROM {ben}.v")
    assert error.sqlstate == "42501" and "secret" not in str(error)
    ben("DROP VIEW v")


def test_a_view_that_has_lost_its_table_takes_no_strangers(boss, ann, ben):
    boss(f"GRANT ALL ON SCHEMA {ann} TO {ben}")
    ann("CREATE TABLE t AS SELECT 1 AS x")
    boss(f"CREATE VIEW {ann}.v AS SELECT * FROM {ann}.t; GRANT SELECT ON {ann}.v TO {ann}")
    ann("DROP TABLE t")
    ben(f"CREATE TABLE {ann}.t AS SELECT 2 AS x")
    assert ann.refusal("SELECT * FROM v") == "42P01"
    ann("DROP TABLE t; CREATE TABLE t AS SELECT 3 AS x")
    assert ann("SELECT * FROM v") == [(3,)]


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT * FROM t",
        "SELECT t.* FROM t",
        "SELECT id FROM t WHERE pay > 5",
        "SELECT id FROM t ORDER BY pay + 1",
        "SELECT id FROM t NATURAL JOIN (SELECT 10 AS pay) AS guess",
        "SELECT second FROM t AS renamed (first, second)",
        "SELECT (SELECT pay) FROM t",
        "SELECT sum(id) OVER (PARTITION BY pay) FROM t",
        "SELECT count(*) FILTER (WHERE pay > 0) FROM t",
        "SELECT pay FROM t TABLESAMPLE BERNOULLI (100)",
        "SELECT j.pay FROM (t CROSS JOIN (SELECT 1) AS one) AS j",
        "FROM t",
        "COPY t TO STDOUT",
        "CREATE TEMP TABLE stolen AS SELECT * FROM t",
        "CREATE TEMP VIEW stolen AS SELECT pay FROM t",
    ],
)
def test_a_column_that_was_not_granted_cannot_be_reached(ann, ben, sql):
    ann(f"CREATE TABLE t AS SELECT 1 AS id, 10 AS pay; GRANT SELECT (id) ON t TO {ben}")
    ann(f"GRANT USAGE ON SCHEMA {ann} TO {ben}")
    ben(f"SET search_path = {ann}")
    assert ben("SELECT id, count(*) FROM t WHERE id > 0 GROUP BY id") == [(1, 1)]
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        if sql.startswith("COPY"):
            with ben.connection.cursor().copy(sql) as copy:
                list(copy)
        else:
            ben(sql)


def test_inserting_into_a_table_with_keys_needs_no_right_to_read(ann, ben):
    ann(f"CREATE TABLE t (k int PRIMARY KEY); GRANT INSERT ON t TO {ben}")
    ann(f"GRANT USAGE ON SCHEMA {ann} TO {ben}")
    ben(f"BEGIN; INSERT INTO {ann}.t VALUES (1)")
    ann("INSERT INTO t VALUES (2)")
    ben("COMMIT")
    assert ben.refusal(f"INSERT INTO {ann}.t VALUES (2)") == "23505"
    assert ben.refusal(f"SELECT * FROM {ann}.t") == "42501"
    assert ann("SELECT * FROM t ORDER BY k") == [(1,), (2,)]


@pytest.mark.parametrize(
    "change",
    [
        "INSERT INTO t VALUES (2)",
        "TRUNCATE t",
        "CREATE TABLE u (x int)",
        "GRANT ALL ON t TO PUBLIC",
    ],
)
def test_a_commit_checks_rights_again(ann, ben, change):
    ann(f"CREATE TABLE t AS SELECT 1 AS x; GRANT ALL ON t TO {ben} WITH GRANT OPTION")
    ann(f"GRANT ALL ON SCHEMA {ann} TO {ben}")
    ben(f"BEGIN; SET search_path = {ann}; {change}")
    ann(f"REVOKE ALL ON t FROM {ben}; REVOKE CREATE ON SCHEMA {ann} FROM {ben}")
    assert ben.refusal("COMMIT") == "42501"
    assert ann("SELECT * FROM t") == [(1,)] and ann.refusal("SELECT * FROM u") == "42P01"
    assert ann(f"SELECT * FROM system.grants WHERE schema_name = '{ann}'") == []


def test_a_swap_of_names_loses_no_rows_that_came_meanwhile(log_in, ann):
    ann("CREATE TABLE t AS SELECT 1 AS x; CREATE TABLE fresh AS SELECT 5 AS x")
    ann("BEGIN; ALTER TABLE t RENAME TO backup; ALTER TABLE fresh RENAME TO t")
    log_in(ann)("INSERT INTO t VALUES (2)")
    assert ann.refusal("DROP TABLE backup; COMMIT") == "40001"
    assert ann("ROLLBACK; SELECT * FROM t ORDER BY x") == [(1,), (2,)]
    ann("""BEGIN; CREATE TABLE next AS SELECT x + 1 AS x FROM t; ALTER TABLE t RENAME TO backup;
           ALTER TABLE next RENAME TO t; DROP TABLE backup; COMMIT""")
    assert ann("SELECT * FROM t ORDER BY x") == [(2,), (3,)]


def test_a_key_is_checked_in_the_table_that_was_renamed(log_in, ann):
    ann("CREATE TABLE t (k int PRIMARY KEY)")
    ann("BEGIN; INSERT INTO t VALUES (1); ALTER TABLE t RENAME TO u; CREATE TABLE t (k int)")
    log_in(ann)("INSERT INTO t VALUES (1)")
    assert ann.refusal("COMMIT") == "40001"
    assert ann("SELECT * FROM t") == [(1,)]


def test_a_reader_never_gets_the_table_that_swaps_names_with_theirs(cluster, log_in, ann, ben):
    ann("CREATE TABLE a AS SELECT 'open' AS x; CREATE TABLE b AS SELECT 'secret' AS x")
    ann(f"GRANT USAGE ON SCHEMA {ann} TO {ben}; GRANT SELECT, INSERT ON a TO {ben}")
    done = threading.Event()

    def read(coordinator) -> set:
        reader, seen = log_in(ben, coordinator), set()
        while not done.is_set():
            try:
                seen.update(reader(f"SELECT * FROM {ann}.a"))
                reader(f"INSERT INTO {ann}.a VALUES ('open')")
            except (psycopg.errors.InsufficientPrivilege, psycopg.errors.SerializationFailure):
                seen.add("refused")
        return seen

    with concurrent.futures.ThreadPoolExecutor() as pool:
        readers = pool.map(read, cluster.coordinators * 2)
        try:
            for _ in range(200):
                ann("""ALTER TABLE a RENAME TO c; ALTER TABLE b RENAME TO a;
                       ALTER TABLE c RENAME TO b""")
        finally:
            done.set()
        assert set.union(*readers) == {("open",), "refused"}
    assert ann("SELECT * FROM b") == [("secret",)]


def test_truncate_keeps_keys_defaults_and_grants_and_is_rolled_back(ann, ben):
    ann("CREATE TABLE t (k int PRIMARY KEY, v int DEFAULT 7); INSERT INTO t VALUES (1, 1)")
    ann(f"CREATE TABLE u AS SELECT * FROM t; GRANT SELECT ON t TO {ben}")
    ann(f"GRANT USAGE ON SCHEMA {ann} TO {ben}")
    assert ann("BEGIN; TRUNCATE t, u; SELECT * FROM t UNION ALL SELECT * FROM u") == []
    assert ann("ROLLBACK; SELECT * FROM t") == [(1, 1)]
    ann("TRUNCATE TABLE t; INSERT INTO t (k) VALUES (1)")
    assert ben(f"SELECT * FROM {ann}.t") == [(1, 7)]
    assert ann.refusal("INSERT INTO t VALUES (1, 2)") == "23505"


def test_a_role_that_owns_something_is_locked_out_and_not_dropped(boss, log_in, ann, ben):
    ann("CREATE TABLE t AS SELECT 1 AS x")
    assert boss.refusal(f"DROP USER {ann}") == "2BP01"
    boss(f"ALTER USER {ann} NOLOGIN")
    # The session has ended, and may be closed before it can say so.
    assert ann.refusal(f"ALTER USER {ann} LOGIN PASSWORD 'again'") in ["28000", None]
    with pytest.raises(psycopg.OperationalError, match="authentication failed"):
        log_in(ann)
    boss(f"REASSIGN OWNED BY {ann} TO {ben}; DROP USER {ann}")
    assert ben(f"SELECT * FROM {ann}.t") == [(1,)]


def test_a_former_member_loses_the_role_that_they_have_set(boss, ann, ben):
    ann("CREATE TABLE t AS SELECT 1 AS x")
    boss(f"GRANT {ann} TO {ben}")
    assert ben(f"SET ROLE {ann}; SELECT * FROM t") == [(1,)]
    boss(f"REVOKE {ann} FROM {ben}")
    assert ben.refusal("SELECT * FROM t") == "42501"
    assert ben("RESET ROLE; SELECT current_user") == [(ben.name,)]


def test_what_an_administrator_made_in_public_outlasts_their_power(boss, ann, ben):
    boss(f"ALTER USER {ann} SUPERUSER")
    ann(
        "CREATE TABLE public.base AS SELECT 1 AS x; CREATE VIEW public.report AS SELECT * FROM base"
    )
    boss(f"GRANT SELECT ON report TO {ben}; ALTER USER {ann} NOSUPERUSER")
    assert ben("SELECT * FROM report") == [(1,)]
    assert ann.refusal("SELECT * FROM base") == ann.refusal("DROP TABLE base") == "42501"


def test_pandas_and_sqlalchemy_work_in_an_analysts_schema(cluster, ann):
    engine = sqlalchemy.create_engine(
        "postgresql+psycopg://",
        creator=lambda: psycopg.connect(cluster.url, user=ann.name, password=ann.name),
        poolclass=sqlalchemy.NullPool,
    )
    frame = pandas.DataFrame({"city": ["Aachen", "Zug"]})
    for _ in range(2):
        frame.to_sql("cities", engine, if_exists="replace")
    ann("COMMENT ON TABLE cities IS 'Towns'; COMMENT ON COLUMN cities.city IS 'Its name'")
    assert sorted(pandas.read_sql_table("cities", engine).city) == list(frame.city)
    inspector = sqlalchemy.inspect(engine)
    assert inspector.default_schema_name == ann.name
    assert [it["column_names"] for it in inspector.get_indexes("cities")] == [["index"]]
    assert inspector.get_table_comment("cities") == {"text": "Towns"}
    assert [it["comment"] for it in inspector.get_columns("cities")] == [None, "Its name"]


def test_flight_sql_lists_only_what_its_user_has_a_right_on(cluster, ann, ben):
    ann("CREATE TABLE t (x int); CREATE VIEW v AS SELECT * FROM t")
    ben("CREATE TABLE t (x int)")
    login = {"username": ann.name, "password": ann.name}
    with adbc.connect(
        f"grpc://{cluster.addresses['flight']}", db_kwargs=login, autocommit=True
    ) as connection:
        (database,) = connection.adbc_get_objects(depth="tables").read_all().to_pylist()
    schemas = {
        it["db_schema_name"]: it["db_schema_tables"] for it in database["catalog_db_schemas"]
    }
    assert sorted(it["table_name"] for it in schemas[ann.name]) == ["t", "v"]
    assert ben.name not in schemas


def test_the_audit_log_has_logins_and_what_was_committed(cluster, boss, ann, ben):
    with pytest.raises(psycopg.OperationalError):
        cluster.connect(user=ann.name, password="sesame")
    ann(f"CREATE TABLE t (x int); GRANT SELECT (x) ON t TO {ben}; CREATE TEMP TABLE own (x int)")
    ann("BEGIN; CREATE TABLE undone (x int); ROLLBACK")
    ann(f"ALTER TABLE t RENAME TO u; TRUNCATE u; DROP TABLE u; ALTER USER {ann} PASSWORD 'sesame'")
    entries = f"SELECT action, object, detail FROM system.audit WHERE user_name = '{ann}'"
    entries += " ORDER BY occurred_at, event_id"
    assert boss(entries) == ann(entries) and ben(entries) == []
    assert boss(entries) == [
        ("LOGIN", None, "127.0.0.1"),
        ("FAILED LOGIN", None, "127.0.0.1"),
        ("CREATE TABLE", f"{ann}.t", None),
        ("GRANT", f"table {ann}.t", f"SELECT (x) TO {ben}"),
        ("ALTER TABLE", f"{ann}.t", f"RENAME TO {ann}.u"),
        ("TRUNCATE TABLE", f"{ann}.u", None),
        ("DROP TABLE", f"{ann}.u", None),
        ("ALTER ROLE", ann.name, "PASSWORD"),
    ]


def test_dropping_a_column_cascades_to_the_views_that_need_it(ann, ben):
    ann(f"""CREATE TABLE t AS SELECT 1 AS a, 2 AS b, 3 AS c;
        CREATE VIEW of_a AS SELECT a FROM t; CREATE VIEW by_b AS SELECT a FROM t WHERE b > 0;
        CREATE VIEW above AS SELECT a FROM by_b; CREATE MATERIALIZED VIEW kept AS SELECT b FROM t;
        CREATE TEMP VIEW mine AS SELECT b FROM t;
        GRANT USAGE ON SCHEMA {ann} TO {ben}; GRANT SELECT ON t TO {ben}""")
    ben(f"CREATE VIEW theirs AS SELECT a, b FROM {ann}.t")
    assert ben.refusal(f"ALTER TABLE {ann}.t DROP COLUMN b CASCADE") == "42501"
    assert ann.refusal("ALTER TABLE t DROP COLUMN b RESTRICT") == "2BP01"
    ann("ALTER TABLE t DROP COLUMN c RESTRICT")
    ann("BEGIN; ALTER TABLE t DROP COLUMN b CASCADE; ROLLBACK")
    assert ben("SELECT * FROM theirs") == [(1, 2)]
    ann("ALTER TABLE t DROP COLUMN b CASCADE")
    assert ann("SELECT * FROM of_a, kept") == [(1, 2)]
    for user, view in [(ann, "by_b"), (ann, "above"), (ann, "mine"), (ben, "theirs")]:
        assert user.refusal(f"SELECT * FROM {view}") == "42P01", view
