"""A query that comes again with other keys reuses its plan, but never one that no longer holds."""

from collections.abc import Iterator

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.plans import plans_reused

LOOKUP = "SELECT t.id, u.word FROM t JOIN u ON u.id = t.other WHERE t.id = {}"
#: Enough for a plan to be prepared and used.
KEYS = range(1, 9)


@pytest.fixture
def admin(own_cluster) -> Iterator[psycopg.Connection]:
    with own_cluster.connect() as connection:
        connection.execute(
            "CREATE TABLE t AS SELECT v::int AS id, v * 2 AS other"
            " FROM generate_series(1, 40000) g(v);"
            "CREATE TABLE u AS SELECT v AS id, 'w' || v AS word"
            " FROM generate_series(1, 80000) g(v);"
            "ANALYZE"
        )
        yield connection


def check_lookups(connection: psycopg.Connection, word: str = "w") -> None:
    for key in KEYS:
        assert connection.execute(LOOKUP.format(key)).fetchall() == [(key, f"{word}{2 * key}")]


def test_written_and_bound_keys_reuse_a_plan(own_cluster, admin):
    check_lookups(admin)
    assert (written := plans_reused(own_cluster.coordinator)) > 0
    for key in [*KEYS, 32103, 32411, 40001, 2**31 + 1, 2**32 + 1]:
        expected = [(key, f"w{2 * key}")] * (key <= 40000)
        assert admin.execute(LOOKUP.format("%s"), [key]).fetchall() == expected
        assert key != KEYS[-1] or plans_reused(own_cluster.coordinator) > written + len(KEYS)
        assert admin.execute(LOOKUP.format(key)).fetchall() == expected


def test_a_plan_outlasts_small_writes_and_sees_their_rows(own_cluster, admin):
    check_lookups(admin)

    def reuses_after(write: str, key: int, expected: list) -> bool:
        admin.execute(write)
        before = plans_reused(own_cluster.coordinator)
        assert admin.execute(LOOKUP.format(key)).fetchall() == expected
        return plans_reused(own_cluster.coordinator) > before

    assert reuses_after("INSERT INTO t VALUES (90000, 3)", 90000, [(90000, "w3")])
    assert reuses_after("UPDATE u SET word = NULL WHERE id = 3", 90000, [(90000, None)])
    assert reuses_after("DELETE FROM t WHERE id = 5", 5, [])
    assert not reuses_after("DELETE FROM t WHERE id > 100", 6, [(6, "w12")])


def test_a_plan_follows_new_rows_tables_and_views(admin):
    check_lookups(admin)
    with admin.transaction(force_rollback=True):
        admin.execute("INSERT INTO t VALUES (50000, 1)")
        assert admin.execute(LOOKUP.format(50000)).fetchall() == [(50000, "w1")]
        check_lookups(admin)
    assert admin.execute(LOOKUP.format(50000)).fetchall() == []
    check_lookups(admin)
    admin.execute("INSERT INTO t VALUES (50000, 3)")
    assert admin.execute(LOOKUP.format(50000)).fetchall() == [(50000, "w3")]
    admin.execute("ALTER TABLE u RENAME TO words")
    for word in "xy":
        admin.execute(f"CREATE OR REPLACE VIEW u AS SELECT id, '{word}' || id AS word FROM words")
        for _ in range(4):
            check_lookups(admin, word)


def test_a_temporary_table_is_seen_only_by_its_own_session(own_cluster, admin):
    with own_cluster.connect() as one, own_cluster.connect() as other:
        for connection, word in (one, "a"), (other, "b"):
            check_lookups(connection)
            connection.execute(f"CREATE TEMP TABLE u AS SELECT id, '{word}' || id AS word FROM u")
        for connection, word in [(one, "a"), (other, "b"), (admin, "w")] * 2:
            check_lookups(connection, word)


def test_a_plan_outlives_no_right(own_cluster, admin):
    admin.execute("CREATE USER boss SUPERUSER PASSWORD 'a long secret'")
    with own_cluster.connect(user="boss", password="a long secret") as boss:
        boss.execute("CREATE USER ann PASSWORD 'a long secret'")
        boss.execute("GRANT SELECT ON t, u TO ann")
        with own_cluster.connect(user="ann", password="a long secret") as ann:
            check_lookups(ann)
            boss.execute("REVOKE SELECT ON u FROM ann")
            check_lookups(boss)
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                ann.execute(LOOKUP.format(1))


@pytest.mark.parametrize("clock", ["now()", "'now'::timestamptz", "statement_timestamp()"])
def test_the_clock_is_read_at_each_run(own_cluster, admin, clock):
    times = [admin.execute(f"SELECT {clock} FROM t WHERE id = {key}").fetchone() for key in KEYS]
    assert times == sorted(set(times))
    for key in KEYS:
        folded = f"SELECT id FROM t WHERE id = {key} AND {clock} < '2999-01-01'"
        assert admin.execute(folded).fetchall() == [(key,)]
    assert plans_reused(own_cluster.coordinator) == 0


def test_what_depends_on_a_keys_value_is_planned_for_each(admin):
    for sql in [
        "SELECT * FROM (SELECT id FROM t UNION ALL SELECT 6) s WHERE id = {}",
        "SELECT id, 'id = {0} ' FROM t WHERE id = {0}",
        "SELECT id = {} FROM t WHERE id = 6",
        "SELECT id FROM t WHERE id = {} OR id = 6 ORDER BY 1",
        "SELECT id FROM t WHERE NOT id = {} AND id < 9 ORDER BY 1",
        "SELECT id FROM t WHERE id = {} + 1",
        "SELECT id FROM t WHERE id = {} AND id IN (5, 6)",
        "SELECT t.id, u.id FROM t, u WHERE t.id = {} AND u.id IN (32103)",
        "SELECT u.id FROM t LEFT JOIN u ON u.id = t.id AND u.id = {} WHERE t.id = 6",
        "SELECT t.id, u.id FROM t, u WHERE t.id = {} AND u.id = (7102938475610032103)",
        "SELECT id FROM t WHERE id = 6 -- AND id = {}",
    ]:
        answers = [admin.execute(sql.format(key)).fetchall() for key in KEYS]
        admin.execute("SET pivotwell.adaptive = off")
        assert answers == [admin.execute(sql.format(key)).fetchall() for key in KEYS], sql
        admin.execute("RESET pivotwell.adaptive")


def test_a_plan_follows_the_sessions_settings(own_cluster, admin):
    sql = (
        "SELECT '2020-01-01 00:00Z'::timestamptz::text, '01/02/2020'::date::text"
        " FROM t WHERE id = {}"
    )
    for setting, row in [
        ("TIME ZONE 'UTC'", ("2020-01-01 00:00:00+00", "2020-01-02")),
        ("TIME ZONE 'Asia/Tokyo'", ("2020-01-01 09:00:00+09", "2020-01-02")),
        ("DateStyle = 'ISO, DMY'", ("2020-01-01 09:00:00+09", "2020-02-01")),
    ]:
        admin.execute(f"SET {setting}")
        assert {admin.execute(sql.format(key)).fetchone() for key in KEYS} == {row}
    assert (before := plans_reused(own_cluster.coordinator)) > 0
    admin.execute("SET pivotwell.single_task = off")
    check_lookups(admin)
    assert plans_reused(own_cluster.coordinator) == before


def test_what_varies_from_run_to_run_still_does(own_cluster, admin):
    for value in "random()", "gen_random_uuid()", "clock_timestamp()":
        sql = f"SELECT {value} FROM t WHERE id = 1"
        assert len({admin.execute(sql).fetchone() for _ in KEYS}) == len(KEYS)
    with own_cluster.connect() as other:
        for connection in [admin] * len(KEYS) + [other]:
            row = connection.execute("SELECT pg_backend_pid() FROM t WHERE id = 1").fetchone()
            assert row == connection.execute("SELECT pg_backend_pid()").fetchone()


def test_an_external_table_is_listed_at_each_run(own_cluster, admin, tmp_path):
    (folder := tmp_path / "outside").mkdir()
    pq.write_table(pa.table({"id": range(100)}), folder / "a.parquet")
    admin.execute(f"CREATE EXTERNAL TABLE outside STORED AS PARQUET LOCATION '{folder}/'")
    count = "SELECT count(*) FROM outside WHERE id = {}"
    assert [admin.execute(count.format(key)).fetchone() for key in KEYS] == [(1,)] * len(KEYS)
    assert plans_reused(own_cluster.coordinator) > 0
    (folder / "a.parquet").unlink()
    pq.write_table(pa.table({"id": [*range(50)] * 2}), folder / "b.parquet")
    assert admin.execute(count.format(3)).fetchone() == (2,)


def test_a_drop_takes_no_row_that_a_reused_plan_has_missed(own_cluster, admin):
    with admin.transaction():
        check_lookups(admin)
    admin.execute("BEGIN")
    reused = plans_reused(own_cluster.coordinator)
    assert admin.execute(LOOKUP.format(50000)).fetchall() == []
    assert plans_reused(own_cluster.coordinator) == reused + 1
    with own_cluster.connect() as other:
        other.execute("INSERT INTO t VALUES (50000, 1)")
    with pytest.raises(psycopg.errors.SerializationFailure):
        admin.execute("DROP TABLE t; COMMIT")
    assert admin.execute(LOOKUP.format(50000)).fetchall() == [(50000, "w1")]
