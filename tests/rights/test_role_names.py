"""The catalog tells a user of their own roles and of owners, but never an administrator's name."""

import pytest


@pytest.fixture
def shared(boss, ann, ben, new_analyst) -> str:
    """A schema of the administrator's, whose table Ben and a third user may read."""
    schema, third = f"shared_{ben}", new_analyst("cat")
    boss(f"CREATE SCHEMA {schema}; CREATE TABLE {schema}.t (a int)")
    boss(f"GRANT USAGE ON SCHEMA {schema} TO {ben}; GRANT SELECT ON {schema}.t TO {ben}, {third}")
    ann(f"CREATE TABLE t (a int); GRANT USAGE ON SCHEMA {ann} TO {ben}; GRANT SELECT ON t TO {ben}")
    return schema


def test_an_administrator_is_shown_as_the_cluster(boss, ann, ben, shared):
    for question in [
        "SELECT tableowner FROM pg_tables WHERE schemaname = '{}'",
        "SELECT schema_owner FROM information_schema.schemata WHERE schema_name = '{}'",
        "SELECT DISTINCT grantor FROM system.grants WHERE schema_name = '{}'",
    ]:
        assert boss(question.format(shared)) == [("boss",)]
        assert ben(question.format(shared)) == [("pivotwell",)]
        assert ben(question.format(ann)) == [(str(ann),)]


def test_a_list_of_grants_leaves_out_those_to_others(boss, ben, shared):
    question = f"SELECT relacl FROM pg_class WHERE oid = '{shared}.t'::regclass"
    assert sorted(ben(question)[0][0]) == [f"{ben}=r/pivotwell", "pivotwell=arwdDxt/pivotwell"]
    assert len(boss(question)[0][0]) == 3


def test_oids_do_not_list_the_logins(boss, ann, ben, shared):
    calls = ", ".join(f"pg_get_userbyid({oid})" for (oid,) in boss("SELECT oid FROM pg_roles"))
    names = {it for it in ben(f"SELECT {calls}")[0] if not it.isdigit()}
    assert names == {"pivotwell", str(ann), str(ben)}
    assert ben("SELECT to_regrole('boss')") == [(None,)]


def test_a_question_about_rights_confirms_no_name(ben):
    assert ben.refusal("SELECT pg_has_role('unheard_of', 'member')") == "42704"
    assert ben.refusal("SELECT pg_has_role('boss', 'member')") == "42704"


def test_an_owner_may_ask_about_those_who_have_its_grants(ann, ben, shared):
    question = "SELECT has_table_privilege('{}', '{}.t', 'select')"
    assert ann(question.format(ben, ann)) == [(True,)]
    assert ann.refusal(question.format("boss", ann)) == "42704"
