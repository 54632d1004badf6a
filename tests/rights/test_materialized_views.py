"""A materialized view keeps its rows until its owner refreshes it."""

import pytest

MADE = """CREATE TABLE t AS SELECT n, n % 2 AS k FROM generate_series(1, 4) g (n);
    CREATE MATERIALIZED VIEW m (k, total) AS SELECT k, sum(n) FROM t GROUP BY 1 WITH DATA"""
RELATIONS = """SELECT relname, relkind::text FROM pg_class
    WHERE relnamespace = current_schema()::regnamespace ORDER BY 1"""


def test_a_refresh_keeps_its_grants_keys_and_views(ann, ben):
    ann(f"""{MADE}; CREATE UNIQUE INDEX ON m (total); CREATE VIEW v AS SELECT * FROM m;
        COMMENT ON MATERIALIZED VIEW m IS 'Sums'; GRANT USAGE ON SCHEMA {ann} TO {ben};
        GRANT SELECT ON m TO {ben}; ALTER TABLE t RENAME TO u; INSERT INTO u VALUES (5, 1)""")
    assert ben(f"SELECT * FROM {ann}.m ORDER BY 1") == [(0, 6), (1, 4)]
    assert ben.refusal(f"REFRESH MATERIALIZED VIEW {ann}.m") == "42501"
    ann("REFRESH MATERIALIZED VIEW CONCURRENTLY m")
    assert (
        ben(f"SELECT * FROM {ann}.m ORDER BY 1")
        == ann("SELECT * FROM v ORDER BY 1")
        == [(0, 6), (1, 9)]
    )
    assert ann("SELECT obj_description('m'::regclass, 'pg_class')") == [("Sums",)]
    ann("INSERT INTO u VALUES (3, 0)")
    assert ann.refusal("REFRESH MATERIALIZED VIEW m") == "23505"
    assert ann("SELECT * FROM m ORDER BY 1") == [(0, 6), (1, 9)]


def test_its_query_has_the_rights_of_its_owner(ann, ben, boss):
    ann(f"{MADE}; GRANT USAGE ON SCHEMA {ann} TO {ben}; GRANT SELECT ON t TO {ben}")
    ben(f"CREATE MATERIALIZED VIEW own AS SELECT n FROM {ann}.t")
    ann(f"REVOKE SELECT ON t FROM {ben}")
    assert boss.refusal(f"REFRESH MATERIALIZED VIEW {ben}.own") == "42501"
    assert ben.refusal(f"CREATE MATERIALIZED VIEW other AS SELECT * FROM {ann}.t") == "42501"
    ann("ALTER TABLE t DROP k")
    assert f'view "{ann}.m" was made' in str(ann.error("REFRESH MATERIALIZED VIEW m"))
    ann("DROP TABLE t CASCADE")
    assert ann(RELATIONS) == [] and len(ben("SELECT * FROM own")) == 4
    assert "__query" not in str(ben.error("REFRESH MATERIALIZED VIEW own"))


@pytest.mark.parametrize(
    "sql, state",
    [
        ("INSERT INTO m VALUES (1, 1)", "42809"),
        ("DELETE FROM m", "42809"),
        ("TRUNCATE m", "42809"),
        ("ALTER TABLE m DROP total", "42809"),
        ("DROP TABLE m", "42809"),
        ("DROP MATERIALIZED VIEW t", "42809"),
        ("REFRESH MATERIALIZED VIEW t", "42809"),
        ("CREATE OR REPLACE TABLE m AS SELECT 1", "42P07"),
        ("CREATE MATERIALIZED VIEW m AS SELECT 1", "42P07"),
        ("DROP TABLE t RESTRICT", "2BP01"),
        ("REFRESH MATERIALIZED VIEW m WITH NO DATA", "0A000"),
        ("CREATE MATERIALIZED VIEW o AS SELECT 1 / (n - 1) FROM t", "22012"),
        ("CREATE TEMP TABLE p (a int); CREATE MATERIALIZED VIEW o AS SELECT * FROM p", "0A000"),
    ],
)
def test_a_refusal_changes_nothing(ann, sql, state):
    ann(MADE)
    assert ann.refusal(sql) == state
    assert ann(RELATIONS) == [("m", "m"), ("t", "r")] and len(ann("SELECT * FROM m")) == 2


def test_its_query_goes_wherever_it_does(ann, ben, boss):
    ann(f"{MADE}; CREATE MATERIALIZED VIEW IF NOT EXISTS m AS SELECT 1; GRANT SELECT ON t TO {ben}")
    ann("BEGIN; CREATE MATERIALIZED VIEW o AS SELECT 1; REFRESH MATERIALIZED VIEW o; ROLLBACK")
    (statement,) = ann("SHOW CREATE MATERIALIZED VIEW m")[0]
    ann(f"DROP MATERIALIZED VIEW m; {statement}; ALTER MATERIALIZED VIEW m RENAME TO sums")
    boss(f"""ALTER MATERIALIZED VIEW {ann}.sums SET SCHEMA {ben};
        ALTER MATERIALIZED VIEW {ben}.sums OWNER TO {ben}""")
    ann("DELETE FROM t WHERE k = 0")
    assert ben("REFRESH MATERIALIZED VIEW sums; SELECT * FROM sums") == [(1, 4)]
    assert ben("SELECT matviewname, definition LIKE '%sum(n)%' FROM pg_matviews") == [
        ("sums", True)
    ]
    for listing in ("system.tables", "system.grants", "pg_class"):
        assert "__query" not in str(ben(f"SELECT * FROM {listing}"))
    ann("DROP TABLE t")
    ben("DROP MATERIALIZED VIEW sums")
    boss(f"DROP SCHEMA {ann}, {ben}; DROP USER {ann}, {ben}")
