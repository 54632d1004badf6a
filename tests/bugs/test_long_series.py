"""Series and values that are too long for one row or one batch, beside PostgreSQL."""

from tests.bugs import known_issue
from tests.bugs.test_sql import agree, cases, ours, referee, servers

__all__ = ["agree", "ours", "referee", "servers"]


@cases(
    beside="SELECT count(*), sum(g) FROM (SELECT generate_series(1, 300000) AS g, 'a') s",
    drawn="""SELECT count(DISTINCT r) > 1000
        FROM (SELECT generate_series(1, 300000), random() AS r) s""",
    numbered="SELECT sum(g * n) FROM generate_series(4000000, 1, -2) WITH ORDINALITY s (g, n)",
    lateral="SELECT count(*), sum(g) FROM t, generate_series(id, a / 10 * 2000000) g",
    padded="""SELECT count(*), sum(g)
        FROM t LEFT JOIN generate_series(id, a / 10 * 2000000) g ON true""",
    instants="""SET TIME ZONE 'Europe/Berlin'; SELECT count(*), max(g) FROM (SELECT
        generate_series(timestamptz '2020-01-01', '2021-02-01', interval '1 minute') AS g) s""",
    numerics="""SELECT count(*), min(g)::text, sum(g)
        FROM (SELECT generate_series(1, 200, 0.0010000000) AS g, 1) s""",
)
def test_c47_a_long_series_has_every_item_once(agree, sql):
    agree(sql)


@cases(
    ordered="""SELECT id, md5(array_agg(g)::text)
        FROM t, generate_series(8189 + id, 0, -1) g GROUP BY 1 ORDER BY 1""",
    skipped="SELECT g FROM generate_series(1, (SELECT 3000 * max(id) FROM t)) g OFFSET 8190",
    extreme="SELECT generate_series(9223372036854775800 + id, 9223372036854775807, 3) FROM t "
    "ORDER BY 1",
    null_or_empty="SELECT generate_series(n, a, 1.125)::text FROM t ORDER BY 1",
    months="SELECT generate_series(ts, ts + interval '1 year', '1 month') FROM t ORDER BY 1",
    drawn_once="""SELECT count(*) = max(g)
        FROM (SELECT generate_series(1, 20000 + (random() * 50000)::int) AS g) s""",
    guarded="""SELECT CASE WHEN a <> 2 THEN (SELECT sum(g) FROM generate_series(1, 9, a - 2) g) END
        FROM t ORDER BY id""",
)
def test_the_parts_of_a_series_do_not_show(agree, sql):
    agree(sql)


@known_issue("long series side by side fail with 53200", fails_with="AssertionError.*53200")
def test_c47_long_series_may_stand_side_by_side(agree):
    agree("SELECT count(*) FROM (SELECT generate_series(1, 300000), generate_series(2, 300001)) s")


NUMBERS = "(SELECT generate_series(1, 9000) AS i) n"


@cases(
    summed=f"SELECT sum(length(repeat(md5(i::text), 500))) FROM {NUMBERS}",
    tested=f"SELECT count(*) FROM {NUMBERS} WHERE repeat(md5(i::text), 500) LIKE 'a%'",
    selected=f"SELECT max(left(x, 3)) FROM (SELECT rpad(i::text, 16000) AS x FROM {NUMBERS}) s",
)
def test_c34_a_query_of_no_table_makes_many_long_values(agree, sql):
    agree(sql)


LISTED = "(SELECT ARRAY(SELECT generate_series(1, 20000)) AS l) o"


@cases(
    series="""SELECT count(*), sum(g)
        FROM (SELECT 1 AS a) o LEFT JOIN LATERAL generate_series(a, 20000) g ON true""",
    array=f"SELECT count(*), sum(g) FROM {LISTED}, unnest(l) g",
    numbered=f"SELECT g, n FROM {LISTED}, unnest(l) WITH ORDINALITY u (g, n) ORDER BY -g LIMIT 2",
    joined=f"""SELECT g, k, count(*) OVER () FROM {LISTED}, (VALUES (3), (4)) v (k), unnest(l) g
        ORDER BY 1 DESC, 2 LIMIT 3""",
    still_read="""SELECT g, l[g], m FROM (VALUES (ARRAY[2, 1], ARRAY[5])) o (l, m), unnest(l) g
        WHERE m <> l ORDER BY 1""",
)
def test_run22_the_items_of_a_list_do_not_each_carry_it(agree, sql):
    agree(sql)


def test_run25_nor_the_text_that_they_were_split_from(agree):
    agree("""SELECT count(*), max(g)
        FROM (SELECT repeat('ab,', 20000) AS s) o, unnest(string_to_array(s, ',')) g""")
