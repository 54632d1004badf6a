"""`UPDATE`, `DELETE`, `MERGE` and `ON CONFLICT`, most of them refereed by PostgreSQL."""

import contextlib
import datetime
import itertools
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness.cluster import Cluster, wait_until
from harness.postgres import Postgres
from harness.shell import Shell
from tests.bugs import known_issue, on_each_catalog
from tests.fuzz import changes
from tests.fuzz.changes import compare, outcome

TABLES = """
DROP TABLE IF EXISTS t, s;
CREATE TABLE t (id int PRIMARY KEY, v int NOT NULL DEFAULT 5, note varchar(5) UNIQUE);
CREATE TABLE s (id int, v int);
INSERT INTO t VALUES (1, 10, 'a'), (2, 20, 'b'), (3, 0, NULL);
INSERT INTO s VALUES (2, 200), (3, 300), (3, 301), (4, 400)
"""
MERGE = "MERGE INTO t USING (SELECT * FROM s WHERE v <> 301) s ON t.id = s.id"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("changes"), workers=3, coordinators=2) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def postgres():
    with contextlib.closing(Postgres()) as postgres:
        yield postgres


@pytest.fixture
def db(cluster):
    with cluster.connect() as connection:
        connection.execute(TABLES)
        yield connection


@pytest.fixture
def other(cluster):
    with cluster.connect(cluster.coordinators[1]) as connection:
        yield connection


@pytest.fixture
def referee(postgres):
    with psycopg.connect(postgres.url, autocommit=True) as connection:
        connection.execute(TABLES)
        yield connection


def values(connection) -> dict:
    rows = connection.execute("SELECT id, v FROM t WHERE id < 100").fetchall()
    assert len(dict(rows)) == len(rows)
    return dict(rows)


def compact(connection) -> None:
    """Has the small files of `t` merged."""
    files = "SELECT files FROM system.tables WHERE name = 't'"
    for _ in range(8 - connection.execute(files).fetchone()[0]):
        connection.execute("INSERT INTO t (id) SELECT greatest(100, max(id) + 1) FROM t")
    wait_until(lambda: connection.execute(files).fetchone()[0] < 8, "a compaction")


@pytest.mark.parametrize("seed", range(4))
def test_random_statements_leave_the_same_tables(db, referee, seed):
    seen = changes.run(db, referee, seed, 40)
    assert all(seen[tag] for tag in ("INSERT", "UPDATE", "DELETE", "MERGE")), seen


@pytest.mark.parametrize(
    "sql",
    [
        "DELETE FROM t",
        "DELETE FROM t WHERE false RETURNING *",
        "DELETE FROM public.t WHERE public.t.id = 1",
        "DELETE FROM t USING s WHERE s.id = t.id RETURNING t.*",
        "DELETE FROM t USING t u WHERE u.id = t.id + 1 RETURNING *",
        "DELETE FROM t WHERE id NOT IN (SELECT id FROM s)",
        "DELETE FROM t WHERE id IN (SELECT id FROM t ORDER BY v LIMIT 2)",
        "DELETE FROM t WHERE 1 / v > 0",
        "DELETE FROM t WHERE v",
        "DELETE FROM nothing",
        "WITH old AS (SELECT id FROM s) DELETE FROM t WHERE id IN (SELECT * FROM old)",
        "WITH t AS (SELECT 2 AS n) UPDATE t SET v = (SELECT n FROM t)",
        "WITH n AS (SELECT 9 AS id) INSERT INTO t SELECT * FROM n",
        "WITH n AS (SELECT 9 AS id) INSERT INTO t VALUES ((SELECT id FROM n), DEFAULT) RETURNING *",
        "UPDATE t SET (v, note) = (id, v), id = id + 10 RETURNING *",
        "UPDATE t SET (v, note) = ROW(DEFAULT, NULL)",
        "UPDATE t SET (v, note) = (1, 2, 3)",
        "UPDATE t SET (v, note) = (SELECT count(*), max(v) FROM s WHERE id = t.id) RETURNING *",
        "UPDATE t SET (v, note) = (SELECT v, v FROM s WHERE id > t.id ORDER BY v LIMIT 1)",
        "UPDATE t SET (v, note) = (SELECT 9 / t.v, v FROM s WHERE id = t.id) WHERE id = 2",
        "UPDATE t SET (v, note) = (SELECT v, v FROM s WHERE id = t.id) WHERE id = 3",
        "UPDATE t SET (v, note) = (SELECT v, v FROM s WHERE id = t.id) WHERE id = 1",
        "UPDATE t SET (v, note) = (SELECT 1, 2, 3)",
        "UPDATE ONLY t SET v = 1; DELETE FROM ONLY s",
        "INSERT INTO t SELECT 1, 2 ON CONFLICT DO NOTHING",
        "INSERT INTO t WITH x AS MATERIALIZED (SELECT 1 a) SELECT a FROM x ON CONFLICT (id) "
        "DO UPDATE SET v = (WITH x AS MATERIALIZED (SELECT 77 a) SELECT a FROM x)",
        "WITH changes AS (SELECT * FROM t ORDER BY id LIMIT 1) "
        "UPDATE t SET id = 50 FROM changes a, changes b WHERE a.id = t.id",
        "UPDATE t SET v = 1, v = 2",
        "UPDATE t SET v = 100 / v WHERE v <> 0",
        "UPDATE t SET v = n FROM generate_series(1, 2) t2 (n) WHERE n = id",
        "UPDATE t SET v = x.most FROM s, LATERAL (SELECT s.v + 1) x (most) WHERE s.v = t.v * 10",
        "UPDATE t SET v = NULL",
        "UPDATE t SET v = true",
        "UPDATE t SET v = 'many'",
        "UPDATE t SET v = max(v)",
        "UPDATE t SET v = rank() OVER ()",
        "UPDATE t SET v = generate_series(1, 2)",
        "UPDATE t SET v = (SELECT v FROM s WHERE s.id = t.id) WHERE id = 3",
        "UPDATE t SET nobody = 1",
        "UPDATE t SET note = 'too long'",
        "UPDATE t SET note = 'b' WHERE id = 1",
        "UPDATE t SET note = 'z'",
        "UPDATE t SET note = NULL",
        "UPDATE t SET id = 2 WHERE id = 1",
        "UPDATE t SET id = id, note = note",
        "UPDATE t SET v = v + 1 RETURNING 1 / (v - 1)",
        "UPDATE t SET v = v + 1 RETURNING count(*)",
        "UPDATE t SET v = v + 1 RETURNING v, v, 'x', NULL, (SELECT max(v) FROM t)",
        "INSERT INTO public.t VALUES (1, 2), (7, 8) ON CONFLICT (id) "
        "DO UPDATE SET v = public.t.v + excluded.v WHERE public.t.v > 0 RETURNING public.t.id, v",
        "INSERT INTO public.t AS own VALUES (1) ON CONFLICT (id) DO UPDATE SET v = own.v + 1",
        *(
            "INSERT INTO t VALUES (1, 10, 'a'), (2, 21, 'b'), (3, 0, NULL) ON CONFLICT (id) "
            f"DO UPDATE SET v = excluded.v + 1 WHERE {condition} RETURNING t.*"
            for condition in [
                "t IS DISTINCT FROM excluded",
                "t.* IS DISTINCT FROM excluded.*",
                "(public.t.*) IS NOT DISTINCT FROM (excluded.*) AND t.id > 1",
                "ROW(t.*) IS DISTINCT FROM ROW(excluded.*)",
                "t = excluded",
                "t.* <> excluded.* AND EXISTS (SELECT s.* FROM s)",
            ]
        ),
        "INSERT INTO t VALUES (3), (4) ON CONFLICT (id) WHERE v > 0 DO NOTHING RETURNING id",
        "INSERT INTO t VALUES (3) ON CONFLICT (id) WHERE 1 / v > 0 AND (note IS NULL) "
        "DO UPDATE SET v = 9, note = 'n' WHERE t.v = 0",
        "INSERT INTO t VALUES (3) ON CONFLICT (id) WHERE nobody > 0 DO NOTHING",
        "INSERT INTO t VALUES (3) ON CONFLICT WHERE v > 0 DO NOTHING",
        "MERGE INTO t USING s a JOIN s b ON a.v = b.v AND b.v <> 301 ON t.id = a.id "
        "WHEN MATCHED THEN UPDATE SET v = b.v WHEN NOT MATCHED THEN INSERT VALUES (a.id, b.v)",
        "MERGE INTO t USING s a LEFT JOIN s b USING (v) CROSS JOIN (SELECT 2 AS n) c "
        "ON t.id = a.id AND CASE WHEN a.id = n THEN true END WHEN MATCHED THEN DELETE",
        "UPDATE t SET v = 1 FROM s a POSITIONAL JOIN s b",
        "DELETE FROM t USING s POSITIONAL JOIN s b",
        "INSERT INTO t (id) VALUES (7), (8) RETURNING *",
        "INSERT INTO s DEFAULT VALUES RETURNING *",
        "INSERT INTO t VALUES (1) RETURNING id",
        "INSERT INTO t VALUES (1, 1), (5, 1), (5, 2), (6, 1) ON CONFLICT DO NOTHING RETURNING *",
        "INSERT INTO t VALUES (5, 1, 'x'), (6, 1, 'x'), (6, 2, 'y') ON CONFLICT DO NOTHING",
        "INSERT INTO t VALUES (5, 1, 'a') ON CONFLICT (id) DO NOTHING",
        "INSERT INTO t VALUES (1, 1, 'b') ON CONFLICT (id) DO NOTHING",
        "INSERT INTO t SELECT * FROM s ORDER BY v DESC ON CONFLICT (id) DO NOTHING",
        "INSERT INTO s VALUES (1), (1) ON CONFLICT DO NOTHING",
        "INSERT INTO t VALUES (9, 1, 'a') ON CONFLICT (note) DO UPDATE SET id = excluded.id",
        "INSERT INTO t VALUES (2, 1, 'a') ON CONFLICT (note) DO UPDATE SET id = excluded.id",
        "INSERT INTO t VALUES (8), (9) ON CONFLICT (note) DO UPDATE SET v = 0",
        "INSERT INTO t VALUES (1), (1) ON CONFLICT (id) DO UPDATE SET v = 0",
        "INSERT INTO t VALUES (9), (9) ON CONFLICT (id) DO UPDATE SET v = 0",
        "INSERT INTO t VALUES (1) ON CONFLICT ON CONSTRAINT t_pkey DO UPDATE SET v = EXCLUDED.v",
        "INSERT INTO t VALUES (1) ON CONFLICT ON CONSTRAINT nothing DO NOTHING",
        "INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET v = v + 1",
        "INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET v = 1 RETURNING excluded.v",
        "INSERT INTO t VALUES (1) ON CONFLICT (v) DO NOTHING",
        "INSERT INTO t VALUES (1) ON CONFLICT DO UPDATE SET v = 1",
        f"{MERGE} WHEN MATCHED THEN DO NOTHING",
        f"{MERGE} WHEN NOT MATCHED THEN INSERT VALUES (id, v)",
        f"{MERGE} WHEN NOT MATCHED THEN INSERT VALUES (t.id)",
        f"{MERGE} WHEN NOT MATCHED THEN INSERT DEFAULT VALUES",
        f"{MERGE} WHEN NOT MATCHED THEN INSERT VALUES (1)",
        f"{MERGE} WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (2, 9, 'b')",
        f"{MERGE} WHEN MATCHED THEN UPDATE SET v = 1 WHEN NOT MATCHED THEN INSERT VALUES (2)",
        f"{MERGE} WHEN MATCHED AND t.v = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET v = 40 / t.v",
        f"{MERGE} WHEN MATCHED THEN DELETE WHEN MATCHED THEN DELETE",
        "MERGE INTO t USING s ON t.id = s.id WHEN MATCHED THEN DELETE",
        "MERGE INTO t USING s ON t.id = s.id WHEN MATCHED THEN UPDATE SET v = s.v",
        "MERGE INTO t USING s ON t.id = s.id WHEN MATCHED THEN UPDATE SET id = s.id",
        "MERGE INTO t USING s ON t.id = s.id WHEN MATCHED AND s.v > 300 THEN UPDATE SET v = s.v",
    ],
)
def test_a_statement_does_what_it_does_in_postgresql(db, referee, sql):
    compare(db, referee, sql)
    compare(db, referee, "SELECT * FROM t UNION ALL SELECT *, 's' FROM s")


@pytest.mark.parametrize(
    ("sql", "parameters"),
    [
        ("UPDATE t SET v = %s, note = %s WHERE id = %s RETURNING *", ["7", None, "1"]),
        ("DELETE FROM t WHERE id = ANY(%s) RETURNING id + %s, %s", [[1, 2], 3, datetime.date.max]),
        (
            "INSERT INTO t VALUES (%s, %s) ON CONFLICT (id) DO UPDATE SET v = t.v + %s RETURNING v",
            ["1", "2", "3"],
        ),
        (f"{MERGE} WHEN NOT MATCHED AND %s THEN INSERT VALUES (%s, v - %s)", ["t", "9", "1"]),
    ],
)
def test_parameters_take_the_types_of_their_places(db, referee, sql, parameters):
    numbered = (sql % tuple(f"${n + 1}" for n in range(len(parameters)))).encode()
    types = []
    for connection in db.pgconn, referee.pgconn:
        connection.prepare(b"", numbered)
        described = connection.describe_prepared(b"")
        types.append([described.param_type(n) for n in range(described.nparams)])
        types[-1] += [described.ftype(n) for n in range(described.nfields)]
    assert types[0] == [changes.AS_STORED.get(it, it) for it in types[1]]
    compare(db, referee, sql, parameters)
    compare(db, referee, "SELECT * FROM t")


def test_a_merge_can_return_rows_and_change_those_without_a_source(db):
    """PostgreSQL has both from version 17 on."""
    returned = db.execute(
        f"{MERGE} WHEN NOT MATCHED BY SOURCE AND v > 99 THEN DO NOTHING "
        "WHEN NOT MATCHED BY SOURCE THEN UPDATE SET v = -v WHEN MATCHED AND t.v = 0 THEN DELETE "
        "WHEN NOT MATCHED THEN INSERT VALUES (id) RETURNING *"
    )
    assert set(returned) == {(None, None, 1, -10, "a"), (3, 300, 3, 0, None), (4, 400, 4, 5, None)}
    assert values(db) == {1: -10, 2: 20, 4: 5}


def test_keys_are_checked_at_the_end_of_the_statement(db):
    db.execute("UPDATE t SET id = id % 3 + 1")
    assert values(db) == {2: 10, 3: 20, 1: 0}


@pytest.mark.parametrize("chaos", [0, 1, 2])
def test_large_changes_are_exact_whatever_their_plans(db, referee, chaos):
    db.execute(f"SET pivotwell.pivot_chaos = {chaos}")
    for sql in [
        "INSERT INTO t SELECT n, n % 1000 FROM generate_series(10, 400000) n",
        "INSERT INTO s SELECT n * 7, n FROM generate_series(10, 90000) n",
        f"{MERGE} WHEN MATCHED AND s.v % 3 = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET v = s.v "
        "WHEN NOT MATCHED THEN INSERT VALUES (id, v)",
        "UPDATE t SET id = -t.id FROM s WHERE s.v / 2 = t.id",
        "INSERT INTO t SELECT v, id FROM s WHERE id > 9 ON CONFLICT (id) DO UPDATE SET v = t.v + 1",
        "DELETE FROM t USING s WHERE s.id = t.v",
    ]:
        compare(db, referee, sql)
        compare(db, referee, "SELECT count(*), sum(id), sum(v), sum(id::bigint * v % 997) FROM t")
    compare(db, referee, "DELETE FROM t WHERE id % 3 = 0 RETURNING *")


@pytest.mark.parametrize(
    "rule", ["", "ON CONFLICT DO NOTHING", "ON CONFLICT (id) DO UPDATE SET v = 1"]
)
def test_listed_rows_are_returned_in_their_order(db, referee, rule):
    rows = ", ".join(f"({n * 37 % 101 + 4 * (not rule)})" for n in range(101))
    sql = f"INSERT INTO t VALUES {rows} {rule} RETURNING id"
    assert db.execute(sql).fetchall() == referee.execute(sql).fetchall()


def test_a_with_query_that_can_vary_is_not_computed_twice(db):
    sql = "WITH r AS (SELECT random() * 1e9 x) INSERT INTO t SELECT x FROM r RETURNING id"
    assert outcome(db, sql)[0] == "INSERT 0 1"
    assert outcome(db, f"{sql}, (SELECT x FROM r)")[1] == "0A000"


@known_issue("a subquery of WHEN NOT MATCHED sees the target too", fails_with="ambiguous")
def test_a_subquery_of_when_not_matched_sees_only_the_source(db, referee):
    compare(db, referee, f"{MERGE} WHEN NOT MATCHED THEN INSERT VALUES (id, (SELECT v))")


@known_issue("WHERE sees an alias of RETURNING", fails_with="AssertionError.*it was accepted")
def test_where_does_not_see_an_alias_of_returning(db):
    try:
        db.execute("DELETE FROM t WHERE gone = 2 RETURNING id AS gone")
    except psycopg.errors.UndefinedColumn:
        return
    raise AssertionError("it was accepted")


def test_a_volatile_value_is_drawn_once(db):
    returned = db.execute("UPDATE t SET id = -id, v = random() * 1e9 RETURNING id, v").fetchall()
    assert values(db) == dict(returned)


@pytest.mark.parametrize("compacted", [False, True])
def test_changes_to_different_rows_of_a_file_do_not_conflict(db, other, compacted):
    db.execute("BEGIN; UPDATE t SET v = 22 WHERE id = 2")
    other.execute("DELETE FROM t WHERE id = 1")
    if compacted:
        compact(other)
    assert (values(db), values(other)) == ({2: 22, 3: 0}, {2: 20, 3: 0})
    db.execute("UPDATE t SET v = v + 1; COMMIT")
    assert values(other) == {2: 23, 3: 1}


@pytest.mark.parametrize("compacted", [False, True])
@pytest.mark.parametrize("next_statement", ["COMMIT", "SELECT * FROM t"])
@pytest.mark.parametrize("rival", ["UPDATE t SET v = 7 WHERE id = 2", "DELETE FROM t WHERE id = 2"])
def test_the_second_change_to_a_row_fails(db, other, compacted, next_statement, rival):
    db.execute("BEGIN; UPDATE t SET v = v + 1")
    if compacted:
        compact(other)
    other.execute(rival)
    before = values(other)
    assert outcome(db, next_statement)[:2] == ("error", "40001")
    db.execute("ROLLBACK")
    assert values(db) == before


@pytest.mark.parametrize(
    "rewrite",
    [
        "ALTER TABLE t ADD COLUMN more float DEFAULT random()",
        "CREATE OR REPLACE TABLE t AS SELECT * FROM t",
    ],
)
@pytest.mark.parametrize("deletes_first", [False, True])
def test_a_rewrite_of_the_table_revives_no_row(db, other, rewrite, deletes_first):
    delete = "DELETE FROM t WHERE id = 1"
    db.execute(f"BEGIN; {rewrite if deletes_first else delete}")
    other.execute(delete if deletes_first else rewrite)
    assert outcome(db, "COMMIT")[:2] == ("error", "40001")
    assert (1 in values(db)) != deletes_first


def test_a_key_that_is_updated_clashes_with_one_inserted_meanwhile(db, other):
    db.execute("BEGIN; UPDATE t SET id = 9 WHERE id = 1")
    other.execute("INSERT INTO t VALUES (9)")
    assert outcome(db, "COMMIT")[:2] == ("error", "40001")
    db.execute("BEGIN; INSERT INTO t VALUES (8)")
    other.execute("UPDATE t SET id = 8 WHERE id = 1")
    assert outcome(db, "COMMIT")[:2] == ("error", "40001")


def test_a_repeatable_read_notices_a_delete(db, other):
    db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM t")
    other.execute("DELETE FROM t WHERE id = 1")
    assert outcome(db, "SELECT * FROM t")[:2] == ("error", "40001")


def test_a_long_transaction_changes_its_own_rows_while_their_files_are_merged(db):
    db.execute("BEGIN")
    for n in range(10, 55):
        db.execute(f"INSERT INTO t VALUES ({n}, 0), ({-n}, 0)")
        db.execute(f"DELETE FROM t WHERE id = {3 - n}; UPDATE t SET v = v + 1 WHERE id IN (3, {n})")
    db.execute("COMMIT")
    kept = dict.fromkeys(range(10, 55), 1) | dict.fromkeys([-52, -53, -54], 0)
    assert values(db) == {1: 10, 2: 20, 3: 45} | kept


def test_statements_that_meet_on_one_row_run_again_and_none_is_lost(db, cluster):
    def count(client: int) -> list[int]:
        sql = [
            "UPDATE t SET v = v + %s WHERE id = 3 RETURNING v",
            "INSERT INTO t VALUES (3) ON CONFLICT (id) DO UPDATE SET v = t.v + %s RETURNING v",
        ][client % 3 == 0]
        with cluster.connect(cluster.coordinators[client % 2]) as connection:
            return [connection.execute(sql, [1]).fetchone()[0] for _ in range(15)]

    with ThreadPoolExecutor(6) as threads:
        assert sorted(itertools.chain(*threads.map(count, range(6)))) == list(range(1, 91))
    assert values(db) == {1: 10, 2: 20, 3: 90}


@on_each_catalog
def test_a_takeover_has_the_deletes_before_its_query_and_no_later_ones(tmp_path, catalog):
    with (
        Cluster(tmp_path, workers=3, coordinators=2, catalog=catalog) as cluster,
        cluster.connect(cluster.coordinators[1]) as admin,
    ):
        admin.execute("CREATE TABLE t AS SELECT n FROM generate_series(1, 400000) n")
        admin.execute("DELETE FROM t WHERE n % 10 = 0")
        with Shell(cluster.coordinators, "SELECT n, repeat(n::text, 60) FROM t") as shell:
            stream = shell.rows(int, len)
            rows = list(itertools.islice(stream, 1000))
            admin.execute("DELETE FROM t WHERE n % 100 = 1")
            admin.execute("DELETE FROM t WHERE n > 200000")
            cluster.coordinators[0].kill()
            rows += stream
        taken = "SELECT takeovers FROM system.queries WHERE application_name = %s"
        assert admin.execute(taken, [shell.tag]).fetchone()[0] > 0
    assert sorted(n for n, _ in rows) == [n for n in range(400000) if n % 10]
