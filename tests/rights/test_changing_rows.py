"""Who may update and delete, and what that lets them learn."""

import pytest

MERGE = "MERGE INTO {t} t USING (SELECT 1 AS n) s ON id = n"
UPSERT = "INSERT INTO {t} AS t (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET"


@pytest.fixture
def table(ann, ben) -> str:
    ann("CREATE TABLE t (id int PRIMARY KEY, v int, secret text, UNIQUE (v, secret))")
    ann("INSERT INTO t SELECT n, n, 'hush' FROM generate_series(1, 777) n")
    ann(f"GRANT USAGE ON SCHEMA {ann} TO {ben}")
    return f"{ann}.t"


@pytest.mark.parametrize(
    ("sql", "needed"),
    [
        ("DELETE FROM {t}", ["DELETE"]),
        ("DELETE FROM {t} WHERE id = 1", ["DELETE", "SELECT (id)"]),
        ("DELETE FROM {t} RETURNING *", ["DELETE", "SELECT (id, v)", "SELECT (secret)"]),
        ("DELETE FROM {t} WHERE (SELECT count(*) FROM {t}) > 5", ["DELETE", "SELECT (v)"]),
        ("UPDATE {t} SET v = NULL", ["UPDATE (v)"]),
        ("UPDATE {t} SET v = -id, secret = ''", ["UPDATE (v)", "UPDATE (secret)", "SELECT (id)"]),
        ("UPDATE {t} SET v = NULL RETURNING (SELECT secret)", ["UPDATE", "SELECT (secret)"]),
        ("INSERT INTO {t} (id) VALUES (0) RETURNING v", ["INSERT (id)", "SELECT (v)"]),
        ("INSERT INTO {t} (id) VALUES (1) ON CONFLICT DO NOTHING", ["INSERT (id)"]),
        (
            "INSERT INTO {t} (id) VALUES (1) ON CONFLICT (id) DO NOTHING",
            ["INSERT (id)", "SELECT (id)"],
        ),
        (
            "INSERT INTO {t} (id) VALUES (1) ON CONFLICT ON CONSTRAINT t_pkey DO NOTHING",
            ["INSERT (id)", "SELECT (id)"],
        ),
        (
            "INSERT INTO {t} (id) VALUES (1) ON CONFLICT (id) WHERE v > 0 DO NOTHING",
            ["INSERT (id)", "SELECT (id)", "SELECT (v)"],
        ),
        (f"{UPSERT} v = -t.v", ["INSERT (id)", "UPDATE (v)", "SELECT (id)", "SELECT (v)"]),
        (
            f"{MERGE} WHEN MATCHED AND n > 1 THEN DELETE WHEN MATCHED THEN UPDATE SET v = 0 "
            "WHEN NOT MATCHED THEN INSERT (id) VALUES (n)",
            ["SELECT (id)", "DELETE", "UPDATE (v)", "INSERT (id)"],
        ),
    ],
)
def test_a_change_needs_each_of_its_rights_and_no_other(ann, ben, table, sql, needed):
    for missing in needed:
        ann(f"REVOKE ALL ON t FROM {ben}")
        for right in set(needed) - {missing}:
            ann(f"GRANT {right} ON t TO {ben}")
        assert ben.refusal(sql.format(t=table)) == "42501", missing
    ann(f"GRANT {missing} ON t TO {ben}")
    ben(sql.format(t=table))


def test_an_update_keeps_the_columns_that_it_may_not_read_and_shows_none(ann, ben, table):
    ann(f"GRANT UPDATE (v), SELECT (id) ON t TO {ben}")
    ben(f"UPDATE {table} SET v = 0 WHERE id = 1")
    assert ann("SELECT * FROM t WHERE id = 1") == [(1, 0, "hush")]
    clash = ben.error(f"UPDATE {table} SET v = 0 WHERE id = 2")
    assert clash.sqlstate == "23505"
    assert "hush" not in f"{clash} {ben('SELECT * FROM system.queries')}"


def test_a_right_that_is_revoked_before_the_commit_fails_it(ann, ben, table):
    ann(f"GRANT DELETE ON t TO {ben}")
    ben(f"BEGIN; DELETE FROM {table}")
    ann(f"REVOKE DELETE ON t FROM {ben}")
    assert ben.refusal("COMMIT") == "42501"
    assert ann("SELECT count(*) FROM t") == [(777,)]
