"""A correlated subquery reads each outer value as it is, though -0 and 0 are equal."""

from tests.bugs.test_sql import agree, cases, ours, referee, servers

__all__ = ["agree", "ours", "referee", "servers"]

ZEROS = """(SELECT id, x, x::real AS r, ARRAY[x, 1, NULL] AS list
    FROM (SELECT id, 0::float8 * (id - 2) AS x FROM t UNION ALL SELECT 9, NULL
        UNION ALL SELECT 10, 'NaN') z) v"""


@cases(
    limit="(SELECT x::text FROM u WHERE u.id >= x LIMIT 1)",
    real="(SELECT r::text FROM u ORDER BY u.id LIMIT 1)",
    array="(SELECT list::text FROM u ORDER BY u.id LIMIT 1)",
    aggregate="(SELECT min(x::text || u.id) FROM u)",
    equal="(SELECT min(x::text || u.id) FROM u WHERE u.id - 1 = x)",
    union="(SELECT min(s) FROM (SELECT x::text AS s UNION ALL SELECT 'z' FROM u) b)",
    window="(SELECT max(s) FROM (SELECT lag(x::text) OVER (ORDER BY u.id) AS s FROM u) b)",
    nested="(SELECT (SELECT min(x::text || w.id) FROM u w WHERE w.id >= u.id) FROM u WHERE id = 1)",
    full="""(SELECT min(s) FROM (SELECT x::text || u.id AS s FROM u) a
        FULL JOIN (SELECT x::text AS e FROM u) b ON s = e)""",
)
def test_the_sign_of_an_outer_zero_is_kept(agree, sql):
    agree(f"SELECT id, {sql} FROM {ZEROS} ORDER BY id")
