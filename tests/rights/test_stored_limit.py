"""The limit on the bytes in a role's stored tables."""

# About 800 kB, which do not compress.
ROWS = "SELECT random() AS x FROM generate_series(1, 100000)"


def test_it_counts_all_tables_of_their_owner_whoever_writes(boss, ann, ben):
    boss(f"ALTER USER {ann} SET pivotwell.max_stored = '1400kB'")
    ann(f"CREATE TABLE t AS {ROWS}; GRANT INSERT ON t TO {ben}")
    ann(f"GRANT USAGE ON SCHEMA {ann} TO {ben}")
    assert ann.refusal(f"CREATE TEMP TABLE u AS {ROWS}") == "53400"
    assert ben.refusal(f"INSERT INTO {ann}.t {ROWS}") == "53400"
    ann(f"CREATE OR REPLACE TABLE t AS {ROWS}")
    ann(f"TRUNCATE t; CREATE TABLE u AS {ROWS}")
    ben(f"CREATE TABLE t AS {ROWS}; INSERT INTO t {ROWS}")
    boss(f"GRANT {ann} TO {ben}; GRANT CREATE ON SCHEMA {ben} TO {ann}")
    assert ben.refusal(f"ALTER TABLE t OWNER TO {ann}") == "53400"


def test_a_large_write_is_stopped_early(boss, ann):
    boss(f"ALTER USER {ann} SET pivotwell.max_stored = '1MB'")
    assert ann.refusal(f"CREATE TABLE t AS {ROWS.replace('100000', '100000000')}") == "53400"
    [(written,)] = ann("SELECT rows_streamed FROM system.queries WHERE sqlstate = '53400'")
    assert written < 100_000_000


def test_two_transactions_cannot_both_take_the_last_room(boss, log_in, ann):
    boss(f"ALTER USER {ann} SET pivotwell.max_stored = '1400kB'")
    ann(f"BEGIN; CREATE TABLE t AS {ROWS}")
    log_in(ann)(f"CREATE TABLE u AS {ROWS}")
    assert ann.refusal("COMMIT") == "53400"


def test_sec19_a_limit_on_a_group_binds_its_members(boss, ann, ben):
    ops, leads = f"ops_{ann}", f"leads_{ann}"
    boss(f"""CREATE ROLE {ops}; CREATE ROLE {leads}; GRANT {ops} TO {leads};
        ALTER ROLE {ops} SET pivotwell.max_stored = '100kB';
        ALTER ROLE {leads} SET pivotwell.max_stored = '1GB';
        ALTER ROLE {leads} SET pivotwell.max_cursors = 1""")
    boss(f"GRANT {leads} TO {ann}, boss")
    assert ann.refusal(f"CREATE TABLE t AS {ROWS}") == "53400"
    cursors = "BEGIN; DECLARE a CURSOR FOR SELECT 1; DECLARE b CURSOR FOR SELECT 1"
    assert ann.refusal(cursors) == "53400"
    ann("ROLLBACK")
    ben(f"CREATE TABLE t AS {ROWS}")
    boss(f"{cursors}; COMMIT")
    boss(f"ALTER USER {ann} SET pivotwell.max_stored = '1400kB'")
    ann(f"CREATE TABLE t AS {ROWS}")
    boss(f"ALTER USER {ann} RESET ALL")
    assert ann.refusal("INSERT INTO t VALUES (1)") == "53400"
    boss(f"REVOKE {leads} FROM {ann}")
    ann(f"INSERT INTO t {ROWS}")
