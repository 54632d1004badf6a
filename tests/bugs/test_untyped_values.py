"""A parameter or a constant of no declared type takes the type that PostgreSQL infers for it."""

import pytest

from tests.bugs.test_declared_types import printed
from tests.bugs.test_sql import agree, ours, referee, servers

__all__ = ["agree", "ours", "referee", "servers"]


CONDITIONS = [
    "$1::text IS NULL OR c = $1",
    "$1::varchar IS NULL OR c = $1",
    "$1::bpchar IS NULL OR c = $1",
    "v = $1 AND c = $1",
    "c = $1 AND v = $1",
    "v::text = $1 AND c = $1",
    "v IN ($1) AND c = $1",
    "v IN ($1, 'z') AND c = $1",
    "v BETWEEN $1 AND 'z' AND c = $1",
    "v = $1 AND c IN ($1, 'z')",
    "$1 = '' OR c = $1",
    "coalesce($1, '') = '' OR c = $1",
    "coalesce($1, v) = '' OR c = $1",
    "length($1) = 0 OR c = $1",
    "lower($1) = 'z' OR c = $1",
    "$1 || 'x' = 'z' OR c = $1",
    "v LIKE $1 AND c = $1",
    "$1 IN (SELECT c FROM codes) AND v <> $1",
    "$1 IN (SELECT max(c) FROM codes WHERE c < 'b') AND v <> $1",
    "$1 IN (SELECT v FROM codes) AND c = $1",
    "($1, 1) IN (SELECT c, 1 FROM codes) AND v <> $1",
    "($1, 1) IN (SELECT v, 1 FROM codes) AND c = $1",
    "$1 = ANY (SELECT c FROM codes) AND v = $1",
    "nullif(v, $1) IS NULL AND c = $1",
    "('{}'::jsonb ->> $1) IS NULL AND c = $1",
    "$1 = ANY (ARRAY[c]) AND v <> $1",
    "c = ANY (ARRAY[$1])",
    "c <> ALL (ARRAY[$1, 'z'])",
    "c = ANY (ARRAY[$1]::varchar[])",
    "c = ANY (ARRAY[$1]::bpchar[])",
    "c = ANY (ARRAY[$1, 'z'::varchar])",
    "CASE $1 WHEN c THEN true END",
    "CASE c WHEN $1 THEN true END",
    "CASE v WHEN $1 THEN c = $1 END",
]


@pytest.mark.parametrize("condition", CONDITIONS)
def test_a_parameter_that_is_inferred_as_text_keeps_its_spaces(agree, condition):
    agree(f"PREPARE asked AS SELECT count(*) FROM codes WHERE {condition}; EXECUTE asked ('a ')")


def answers(connection, sql: str, values: list, oids: list[int] | None = None) -> list:
    """Bound as text and in binary, before and after the statement is described."""
    link, found = connection.pgconn, []
    assert not link.prepare(b"", sql.encode(), oids).error_message
    for _ in range(2):
        found += [printed(link.exec_prepared(b"", values, [it] * len(values))) for it in (0, 1)]
        assert not link.describe_prepared(b"").error_message
    return found


@pytest.mark.parametrize("condition", CONDITIONS)
def test_the_protocol_keeps_the_type_of_the_first_use(referee, ours, condition):
    sql = f"SELECT v FROM codes WHERE {condition} ORDER BY c"
    for value in (b"a ", b"a", None):
        assert answers(ours, sql, [value]) == answers(referee, sql, [value])


@pytest.mark.parametrize("other", [0, 25, 1043], ids=["none", "text", "varchar"])
def test_an_item_of_an_array_takes_the_type_of_another_parameter(referee, ours, other):
    asked = "SELECT v FROM codes WHERE c = ANY (ARRAY[$1, $2])", [b"a ", b"z"], [0, other]
    assert answers(ours, *asked) == answers(referee, *asked)


@pytest.mark.parametrize("first, second", ["vc", "cv"])
def test_a_list_has_the_type_of_its_first_use(agree, first, second):
    agree(f"""PREPARE asked AS SELECT count(*) FROM codes
        WHERE {first} = ANY ($1) AND {second} = ANY ($1); EXECUTE asked ('{{"a "}}')""")


@pytest.mark.parametrize(
    "array",
    ["ARRAY['a ', NULL]", """'{"a ",z}'""", "ARRAY[v]", "ARRAY[c]", "'{}'", "NULL", "ARRAY[]"],
)
def test_a_cast_to_an_array_of_bpchar_has_items_of_that_type(agree, array):
    items = f"{array}::bpchar[]"
    agree(f"""SELECT c = ANY ({items}), v <> ALL ({items}), ({items})[1] || '|',
        cardinality({items}) FROM codes ORDER BY c""")


FIRST_USES = [
    "'z'::name = $1",
    "$1 IN ('y'::name, 'z')",
    "coalesce($1, 'z'::name)",
    "$1 IN (SELECT 'z'::name)",
    "(SELECT rank() OVER (PARTITION BY $1))",
    "(SELECT $1)",
    "(SELECT x FROM (SELECT ($1) AS x) s)",
    "(WITH w AS (SELECT $1 AS x) SELECT x FROM w)",
    "c IN (SELECT $1)",
    "(SELECT max($1))",
    "(SELECT string_agg('z', $1))",
    "(SELECT max($1) OVER ())",
    "(SELECT rank() OVER (ORDER BY $1))",
    "(SELECT 1 ORDER BY $1)",
    "(SELECT 1 GROUP BY $1)",
    "(VALUES ($1))",
    "trim($1)",
    "position($1 IN 'z')",
    "$1 ~ 'z'",
    "$1 SIMILAR TO 'z'",
    '$1 COLLATE "C" = v',
    *(
        use.replace("@", column)
        for column in ("c", "v", "v::text", "v::name")
        for use in (
            "array_position(ARRAY[@], $1)",
            "array_positions(ARRAY[@], $1)",
            "array_append(ARRAY[@], $1)",
            "array_prepend($1, ARRAY[@])",
            "array_remove(ARRAY[@], $1)",
            "array_replace(ARRAY[@], 'z', $1)",
            "array_to_string(ARRAY[@], $1)",
            "ARRAY[@, $1]",
            "'z' IN (SELECT $1 UNION SELECT @ FROM codes)",
            "'z' IN (SELECT @ FROM codes UNION ALL SELECT $1)",
            "'z' IN (SELECT $1 INTERSECT SELECT @ FROM codes)",
            "'z' IN (SELECT @ FROM codes EXCEPT SELECT $1)",
            "(@, 1) = ($1, 1)",
            "(@, 1) < ($1, 1)",
            "(@, 1) IN (($1, 1), ('z', 2))",
            "@ IS DISTINCT FROM $1",
            "@ || $1",
            "@ LIKE $1",
            "greatest(@, $1)",
            "(SELECT lag(@, 1, $1) OVER () FROM codes LIMIT 1)",
        )
    ),
    *(f"'z' IN (VALUES ('z'::{own}), ($1))" for own in ("char(2)", "varchar", "text", "name")),
]


@pytest.mark.parametrize("first", FIRST_USES)
def test_n6_any_first_use_decides_the_type_of_text(referee, ours, agree, first):
    sql = f"SELECT ({first}) IS NULL, c = $1, v = $1, $1 || '|' FROM codes ORDER BY c"
    for value in ("a ", "a"):
        assert answers(ours, sql, [value.encode()]) == answers(referee, sql, [value.encode()])
        agree(f"DEALLOCATE ALL; PREPARE asked AS {sql}; EXECUTE asked ('{value}')")


@pytest.mark.parametrize(
    "condition, value",
    [
        ("'a'::name = $1 OR c = $1", "a "),
        ("""'z'::"char" = $1 OR c = $1""", "ab"),
        ("(SELECT $1) = c OR c = $1", "a "),
        ("array_position(ARRAY[c], $1) = 1 AND v = $1", "a"),
        ("c IN (SELECT $1 UNION SELECT c FROM codes) AND v = $1", "a"),
    ],
)
def test_n6_a_first_use_decides_for_the_rest_of_its_condition(agree, condition, value):
    agree(f"PREPARE asked AS SELECT v FROM codes WHERE {condition}; EXECUTE asked ('{value}')")


def test_n27_two_untyped_arrays_are_arrays_of_text(agree):
    agree("PREPARE joined AS SELECT array_cat($1, $2); EXECUTE joined ('{a}', '{b}')")


@pytest.mark.parametrize(
    "script",
    [
        "PREPARE cut AS SELECT substring('hello', $1, $2); EXECUTE cut ('2', '3')",
        """PREPARE cut AS SELECT substring('hello', $1, $2); EXECUTE cut ('%#"l+#"%', '#')""",
        "PREPARE cut AS SELECT substring('hello' FROM $1 FOR '3'); EXECUTE cut ('2')",
        "PREPARE cut (text, varchar) AS SELECT substring('hello', $1, $2); EXECUTE cut ('2', '3')",
        "SELECT substring('hello', '2', '3')",
        "SELECT substring(v FROM ('1') FOR ('1')) FROM codes",
    ],
)
def test_two_untyped_arguments_of_substring_are_texts(agree, script):
    agree(script, or_refused=("0A000",))


def test_a_driver_is_told_how_to_pass_positions_to_substring(ours):
    failed = ours.pgconn.exec_params(b"SELECT substring('hello', $1, $2)", [b"2", b"3"])
    assert b"cast one to integer" in failed.error_message


@pytest.mark.parametrize(
    "value, oids",
    [("substring('hello', $1, $2)", it) for it in ([23, 23], [21, 21], [23, 0], [0, 23])]
    + [
        ("substr('hello', $1, $2)", None),
        ("substring('hello', $1::int, $2)", None),
        ("substring('hello', $1, 2), substring('hello' FROM 1 FOR $2)", None),
        ("$1 + 1, substring('hello', $1, $2)", None),
    ],
)
@pytest.mark.parametrize("is_described", [False, True])
def test_an_integer_makes_positions_of_substrings_arguments(
    referee, ours, value, oids, is_described
):
    def answer(link) -> list:
        assert not link.prepare(b"", f"SELECT {value}".encode(), oids).error_message
        assert not (is_described and link.describe_prepared(b"").error_message)
        return printed(link.exec_prepared(b"", [b"2", b"3"]))

    assert answer(ours.pgconn) == answer(referee.pgconn)


@pytest.mark.parametrize("sql", ["SELECT '1' INTERSECT SELECT 1", "SELECT 2 EXCEPT SELECT '1'"])
def test_n27_a_quoted_constant_takes_the_type_of_the_other_side(agree, sql):
    agree(sql)


@pytest.mark.parametrize("test", ["= ANY", "<> ALL"])
def test_sql21_an_array_in_brackets_is_still_of_text(agree, test):
    agree(f"SELECT c {test} (((ARRAY['b ', 'b ']))) FROM codes ORDER BY c")


def test_sql26_a_quoted_array_in_brackets_takes_the_columns_type(agree):
    agree("""SELECT c = ANY (('{"b   "}')), c <> ALL ((('{"b "}'))) FROM codes ORDER BY c""")


@pytest.mark.parametrize("test", ["= ANY", "<> ALL", "< SOME"])
def test_sql27_a_subquery_in_many_brackets_is_no_array(agree, test):
    agree(f"SELECT id {test} ((((SELECT id FROM u)))) FROM t ORDER BY id")
