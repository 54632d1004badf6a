"""Today's rights apply to a table's earlier rows, and its owner's limit to their files."""

from harness.cluster import wait_until

DENIED = "42501"


def make(ann, ben) -> str:
    """Returns a clause for the table as it is now."""
    ann(f"GRANT USAGE ON SCHEMA {ann} TO {ben}; CREATE TABLE t AS SELECT 1 AS id, 9 AS pay")
    ann("ALTER TABLE t SET (retention = '1 day')")
    return f"FOR SYSTEM_TIME AS OF '{ann('SELECT now()')[0][0]}'"


def test_the_past_needs_todays_grant(ann, ben):
    then = f"SELECT * FROM {ann}.t {make(ann, ben)}"
    ann(f"DELETE FROM t; GRANT ALL ON t TO {ben}")
    assert ben(then) == [(1, 9)]
    assert ben.refusal(f"RESTORE TABLE {ann}.t TO TIMESTAMP now()") == DENIED
    assert ben.refusal(f"ALTER TABLE {ann}.t SET (retention = '0')") == DENIED
    ann(f"REVOKE SELECT ON t FROM {ben}")
    assert ben.refusal(then) == DENIED


def test_a_grant_on_a_column_does_not_cover_an_earlier_one_of_its_name(ann, ben):
    then = f"FROM {ann}.t {make(ann, ben)}"
    ann(f"GRANT SELECT (id) ON t TO {ben}")
    assert ben(f"SELECT id {then}") == [(1,)] and ben.refusal(f"SELECT pay {then}") == DENIED
    ann("ALTER TABLE t RENAME pay TO secret; ALTER TABLE t ADD pay INT UNIQUE")
    ann(f"GRANT SELECT (pay) ON t TO {ben}")
    assert ben(f"SELECT id {then}") == [(1,)] and ben.refusal(f"SELECT pay {then}") == DENIED


def test_only_its_last_owner_brings_a_table_back_with_its_grants(boss, ann, ben, new_analyst):
    gone = new_analyst("gone")
    make(ann, ben)
    ann(f"GRANT SELECT ON t TO {ben}, {gone}")
    ann("DROP TABLE t")
    boss(f"DROP SCHEMA {gone}; DROP USER {gone}")
    assert ben.refusal(f"UNDROP TABLE {ann}.t") == ben.refusal(f"VACUUM {ann}.t") == "42P01"
    ann("UNDROP TABLE t")
    assert ben(f"SELECT * FROM {ann}.t") == [(1, 9)]
    ann("CREATE OR REPLACE TABLE t AS SELECT 2 AS id")
    boss(f"ALTER TABLE {ann}.t OWNER TO {ben}")
    ben(f"DROP TABLE {ann}.t")
    assert ann.refusal("UNDROP TABLE t") == "42P01"


def test_the_oldest_versions_make_way_within_their_owners_limit(boss, ann):
    noise = "SELECT md5(n::text) AS noise FROM generate_series(1, 10000) n"
    of_table = f"FROM system.tables WHERE name = 't' AND schema_name = '{ann}'"
    ann(f"CREATE TABLE t AS {noise}; ALTER TABLE t SET (retention = '1 day')")
    size, times = ann(f"SELECT file_bytes {of_table}")[0][0], []
    boss(f"ALTER USER {ann} SET pivotwell.max_stored = '{size * 5 // 2}'")
    for _ in range(3):
        times.append(ann("SELECT now()")[0][0])
        ann(f"CREATE OR REPLACE TABLE t AS {noise}")
    wait_until(lambda: ann(f"SELECT retained_bytes {of_table}")[0][0] < 2 * size, "room")
    count = "SELECT count(*) FROM t FOR SYSTEM_TIME AS OF '{}'"
    assert ann(count.format(times[2])) == [(10000,)]
    assert ann.refusal(count.format(times[1])) == "22023"
