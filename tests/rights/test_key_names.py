"""A key keeps the name that CONSTRAINT gave it, and statements find it by that name."""

import pytest

KEYS = "SELECT conname FROM pg_constraint WHERE conrelid = 't'::regclass ORDER BY 1"


@pytest.fixture
def owner(ann):
    ann("CREATE TABLE t (a int CONSTRAINT first PRIMARY KEY, b int, CONSTRAINT second UNIQUE (b))")
    ann("INSERT INTO t VALUES (1, 1)")
    return ann


def test_names_outlast_a_rewrite(owner):
    owner("ALTER TABLE t ADD COLUMN c int, RENAME COLUMN b TO d")
    assert owner(KEYS) == [("first",), ("second",)]


def test_a_key_is_dropped_and_added_by_its_name(owner):
    assert owner.refusal("ALTER TABLE t DROP CONSTRAINT t_pkey") == "42704"
    owner("ALTER TABLE t DROP CONSTRAINT first, DROP CONSTRAINT second")
    assert owner(KEYS) == []
    owner("ALTER TABLE t ADD CONSTRAINT third PRIMARY KEY (b)")
    assert owner(KEYS) == [("third",)]


def test_on_conflict_finds_a_key_by_its_name(owner):
    insert = "INSERT INTO t VALUES (2, 1) ON CONFLICT ON CONSTRAINT {} DO UPDATE SET a = 3"
    assert owner.refusal(insert.format("t_b_key")) == "42704"
    assert owner.refusal(insert.format("first")) == "23505"
    owner(insert.format("second"))
    assert owner("SELECT * FROM t") == [(3, 1)]
