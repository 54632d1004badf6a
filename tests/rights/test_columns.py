"""ALTER TABLE for columns and keys, and unique indexes."""

import concurrent.futures
import contextlib

import psycopg

from harness.postgres import Postgres

from .test_histories import outcome

STEPS = """
    CREATE TABLE t (k int, name varchar(4) NOT NULL, code char(3), price numeric(6, 2), n numeric)
    INSERT INTO t VALUES (1, 'one', 'a', 1.5, 1.50), (2, 'two', NULL, NULL, 1e-30)
    CREATE VIEW v AS SELECT k, name FROM t WHERE k > 0
    ALTER TABLE t ADD COLUMN note text
    ALTER TABLE t ADD note int
    ALTER TABLE t ADD COLUMN IF NOT EXISTS note int
    ALTER TABLE t ADD COLUMN must int NOT NULL
    ALTER TABLE t ADD day date DEFAULT '2026-01-02', ADD rate numeric(4, 1) NOT NULL DEFAULT 1.25
    ALTER TABLE t ADD COLUMN tags text[], ADD COLUMN span interval, ADD COLUMN word text DEFAULT 'w'
    ALTER TABLE t ADD COLUMN same int DEFAULT 1 UNIQUE
    INSERT INTO t (k, name, tags, span) VALUES (2, 'dup', ARRAY['x'], '1 day')
    ALTER TABLE t ADD PRIMARY KEY (k)
    CREATE UNIQUE INDEX by_k ON t (k)
    CREATE UNIQUE INDEX by_name ON t (name)
    CREATE UNIQUE INDEX by_name ON t (name, k)
    CREATE UNIQUE INDEX IF NOT EXISTS by_name ON t (k)
    INSERT INTO t (k, name) VALUES (3, 'dup')
    INSERT INTO t (k, name) VALUES (3, 'too long')
    ALTER TABLE t RENAME COLUMN name TO k
    ALTER TABLE t RENAME COLUMN nowhere TO x
    ALTER TABLE t RENAME name TO label
    INSERT INTO t (k, label) VALUES (3, 'dup')
    ALTER TABLE t ADD COLUMN name text DEFAULT 'other'
    ALTER INDEX by_name RENAME TO by_label
    DROP INDEX by_label
    INSERT INTO t (k, label, price) VALUES (3, 'dup', 2.555)
    ALTER TABLE t ADD PRIMARY KEY (k, label)
    ALTER TABLE t ADD PRIMARY KEY (k, label, day)
    ALTER TABLE t ALTER COLUMN k DROP NOT NULL
    INSERT INTO t (label) VALUES ('null')
    ALTER TABLE t DROP COLUMN code, DROP COLUMN IF EXISTS nowhere
    INSERT INTO t (k, label) VALUES (3, 'dup')
    ALTER TABLE t DROP CONSTRAINT nowhere
    ALTER TABLE t DROP CONSTRAINT t_pkey
    ALTER TABLE t ALTER COLUMN price SET NOT NULL
    ALTER TABLE t ALTER COLUMN rate DROP NOT NULL, ALTER COLUMN rate DROP DEFAULT
    INSERT INTO t (k, label) VALUES (3, 'dup')
    CREATE INDEX ON t (note)
    ALTER TABLE t DROP COLUMN note, ADD COLUMN note int DEFAULT 5
    BEGIN; INSERT INTO t (k, label) VALUES (4, 'own'); ALTER TABLE t DROP COLUMN price; COMMIT
    BEGIN; ALTER TABLE t DROP COLUMN n; ROLLBACK
    ALTER TABLE IF EXISTS nowhere ADD COLUMN x int
"""
QUESTIONS = [
    "SELECT * FROM t",
    "SELECT * FROM v",
    """SELECT column_name::text, is_nullable::text FROM information_schema.columns
       WHERE table_name = 't'""",
    "SELECT indexname::text FROM pg_indexes WHERE tablename = 't'",
]


def test_columns_and_keys_change_as_in_postgresql(ann):
    with (
        contextlib.closing(Postgres(fsync="off")) as postgres,
        psycopg.connect(postgres.url, autocommit=True) as referee,
    ):
        for step in STEPS.strip().splitlines():
            for sql in [step, *QUESTIONS]:
                ours, theirs = (repr(outcome(it, sql)) for it in (ann.connection, referee))
                assert ours == theirs, f"{sql}, after {step}"


def test_a_view_or_a_grant_never_shows_another_column_of_the_same_name(ann, ben):
    ann("CREATE TABLE t AS SELECT 'open' AS a, 'secret' AS b; CREATE VIEW v AS SELECT a FROM t")
    ann(f"GRANT USAGE ON SCHEMA {ann} TO {ben}; GRANT SELECT (a) ON t, v TO {ben}")
    ann("ALTER TABLE t RENAME a TO c; ALTER TABLE t RENAME b TO a")
    assert ben(f"SELECT a FROM {ann}.v") == ben(f"SELECT c FROM {ann}.t") == [("open",)]
    assert ben.refusal(f"SELECT a FROM {ann}.t") == "42501"
    assert ben.refusal(f"ALTER TABLE {ann}.t DROP COLUMN a") == "42501"
    ann("ALTER TABLE t DROP COLUMN c")
    assert ben.refusal(f"SELECT a FROM {ann}.v") == "42703"
    ann("ALTER TABLE t RENAME a TO c")
    assert ben.refusal(f"SELECT c FROM {ann}.t") == "42501"


def test_a_new_default_reads_no_table(ann, ben):
    ann("CREATE TABLE t AS SELECT 1 AS k")
    ben("CREATE TABLE secret AS SELECT 7 AS x")
    for value in ["({})", "ARRAY({})", "7 = ANY({})", "7 IN ({})", "EXISTS({})", "abs({})"]:
        default = value.format(f"SELECT x FROM {ben}.secret")
        refusal = ann.refusal(f"ALTER TABLE t ADD stolen text DEFAULT ({default})::text")
        assert refusal in ("0A000", "42501", "42601"), value


def test_no_confirmed_row_is_lost_while_columns_change(cluster, log_in, ann):
    ann("CREATE TABLE t (k int)")

    def insert(coordinator, keys: range) -> list:
        writer, confirmed = log_in(ann, coordinator), []
        for key in keys:
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                writer(f"INSERT INTO t (k) VALUES ({key})")
                confirmed.append((key,))
        return confirmed

    with concurrent.futures.ThreadPoolExecutor() as pool:
        shares = zip(cluster.coordinators, [range(40), range(40, 80)], strict=True)
        writers = [pool.submit(insert, *share) for share in shares]
        while not all(writer.done() for writer in writers):
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                ann("ALTER TABLE t DROP COLUMN IF EXISTS x, ADD COLUMN x int")
    confirmed = [key for writer in writers for key in writer.result()]
    assert confirmed and ann("SELECT k FROM t ORDER BY k") == confirmed
