"""A reused plan shows nobody what a new one would not, wherever the catalog was changed."""

import pytest

from harness.plans import plans_reused

LOOKUP = "SELECT word FROM {} WHERE id = {}"
ROWS = "SELECT v AS id, '{}' AS word FROM generate_series(1, 100) g(v)"
DENIED, UNKNOWN_TABLE, UNKNOWN_COLUMN = "42501", "42P01", "42703"


@pytest.fixture(params=[0, 1], ids=["same_coordinator", "other_coordinator"])
def owner(request, cluster, log_in, ann, ben):
    """Ann, whose table `t` Ben may read on the first coordinator."""
    owner = log_in(ann, cluster.coordinators[request.param])
    owner(f"CREATE TABLE t AS {ROWS.format('first')}; ANALYZE t")
    owner(f"GRANT USAGE ON SCHEMA {ann} TO {ben}; GRANT SELECT ON t TO {ben}")
    return owner


@pytest.fixture
def reader(cluster, log_in, ben):
    return log_in(ben, cluster.coordinators[0])


@pytest.fixture
def until_reused(cluster):
    """Checks a user's lookups until one has run by a prepared plan."""

    def until_reused(user, table: str, word: str) -> None:
        before = plans_reused(cluster.coordinators[0])
        for key in range(1, 101):
            assert user(LOOKUP.format(table, key)) == [(word,)]
            if plans_reused(cluster.coordinators[0]) > before + 4:
                return
        pytest.fail("no plan was reused")

    return until_reused


@pytest.mark.parametrize(
    ("change", "refusal"),
    [
        ("REVOKE SELECT ON t FROM {ben}", DENIED),
        ("REVOKE USAGE ON SCHEMA {ann} FROM {ben}", DENIED),
        ("REVOKE SELECT ON t FROM {ben}; GRANT SELECT (id) ON t TO {ben}", DENIED),
        (f"DROP TABLE t; CREATE TABLE t AS {ROWS.format('secret')}", DENIED),
        ("ALTER TABLE t RENAME TO other", UNKNOWN_TABLE),
        ("ALTER TABLE t RENAME COLUMN word TO other", UNKNOWN_COLUMN),
        ("ALTER TABLE t DROP COLUMN word", UNKNOWN_COLUMN),
    ],
)
def test_the_next_lookup_is_refused(owner, reader, until_reused, change, refusal):
    until_reused(reader, f"{owner}.t", "first")
    owner(change.format(ann=owner, ben=reader))
    assert reader.refusal(LOOKUP.format(f"{owner}.t", 1)) == refusal


@pytest.mark.parametrize(
    ("change", "words"),
    [
        ("INSERT INTO t VALUES (1, 'second')", ["first", "second"]),
        ("UPDATE t SET word = 'second' WHERE id = 1", ["second"]),
        ("DELETE FROM t WHERE id = 1", []),
        ("TRUNCATE t", []),
        ("UPDATE t SET word = 'second' WHERE id < 60; VACUUM t", ["second"]),
        ("ALTER TABLE t DROP COLUMN word; ALTER TABLE t ADD COLUMN word int DEFAULT 5", [5]),
    ],
)
def test_the_next_lookup_sees_a_changed_table(owner, reader, until_reused, change, words):
    until_reused(reader, f"{owner}.t", "first")
    for statement in change.split("; "):
        owner(statement)
    assert sorted(reader(LOOKUP.format(f"{owner}.t", 1))) == [(word,) for word in words]


def test_one_users_plan_serves_no_other(cluster, boss, log_in, owner, reader, until_reused):
    until_reused(boss, f"{owner}.t", "first")
    until_reused(reader, f"{owner}.t", "first")
    boss(f"DROP OWNED BY {reader}; DROP USER {reader}; CREATE USER {reader} PASSWORD '{reader}'")
    reader.error(LOOKUP.format(f"{owner}.t", 1))
    namesake = log_in(reader, cluster.coordinators[0])
    assert namesake.refusal(LOOKUP.format(f"{owner}.t", 1)) == DENIED


def test_a_plan_follows_roles(boss, owner, reader, until_reused):
    team, guest, lookup = f"team_{reader}", f"guest_{reader}", LOOKUP.format(f"{owner}.t", 1)
    boss(f"CREATE ROLE {team}; CREATE ROLE {guest}; GRANT {team}, {guest} TO {reader}")
    owner(f"REVOKE SELECT ON t FROM {reader}")
    owner(f"GRANT USAGE ON SCHEMA {owner} TO {team}; GRANT SELECT ON t TO {team}")
    until_reused(reader, f"{owner}.t", "first")
    reader(f"SET ROLE {guest}")
    assert reader.refusal(lookup) == DENIED
    reader(f"SET ROLE {team}")
    until_reused(reader, f"{owner}.t", "first")
    boss(f"REVOKE {team} FROM {reader}")
    assert reader.refusal(lookup) == DENIED
    reader("RESET ROLE")
    assert reader.refusal(lookup) == DENIED


def test_a_name_means_what_the_search_path_finds_now(owner, reader, until_reused):
    reader(f"SET search_path = {reader}, {owner}")
    until_reused(reader, "t", "first")
    reader(f"CREATE TABLE t AS {ROWS.format('own')}; ANALYZE t")
    until_reused(reader, "t", "own")
    reader(f"SET search_path = {owner}, {reader}")
    until_reused(reader, "t", "first")
    reader(f"CREATE TEMP TABLE t AS {ROWS.format('temporary')}; ANALYZE t")
    until_reused(reader, "t", "temporary")
    reader("DISCARD TEMP")
    until_reused(reader, "t", "first")


def test_a_view_hides_what_it_hides_now(owner, reader, until_reused):
    owner(f"CREATE VIEW v AS SELECT * FROM t; GRANT SELECT ON v TO {reader}")
    until_reused(reader, f"{owner}.v", "first")
    owner(f"REVOKE SELECT ON t FROM {reader}")
    owner("CREATE OR REPLACE VIEW v AS SELECT * FROM t WHERE id % 2 = 0")
    for key in range(1, 20):
        assert reader(LOOKUP.format(f"{owner}.v", key)) == [("first",)] * (1 - key % 2)


def test_a_view_on_the_current_user_shows_each_their_own_rows(boss, owner, reader):
    team = f"team_{reader}"
    boss(f"CREATE ROLE {team}; GRANT {team} TO {reader}")
    owner(f"INSERT INTO t {ROWS.format(reader)} UNION ALL {ROWS.format(team)}")
    owner("CREATE VIEW mine AS SELECT * FROM t WHERE word = current_user")
    owner(f"GRANT USAGE ON SCHEMA {owner} TO {team}; GRANT SELECT ON mine TO {team}")
    for role in reader, team, reader:
        reader(f"SET ROLE {role}")
        for key in range(1, 12):
            assert reader(LOOKUP.format(f"{owner}.mine", key)) == [(str(role),)]
            assert boss(LOOKUP.format(f"{owner}.mine", key)) == []
