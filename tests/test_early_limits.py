"""A `LIMIT` that keeps the order of its rows does no work for the rows beyond it."""

import psycopg
import pytest

from tests.bugs import known_issue
from tests.bugs.test_sql import agree, both_refuse, cases, ours, referee, servers

__all__ = ["agree", "both_refuse", "ours", "referee", "servers"]

#: Each has 1, 2 and 3 first, and a 9 later.
SOURCES = [
    "generate_series(1, 20) g(n)",
    "generate_series(1, 900000) g(n)",
    "generate_series(1, 3000000) g(n)",
    "unnest(ARRAY[1, 2, 3, 9]) g(n)",
    "(VALUES (1), (2), (3), (9)) g(n)",
    "(SELECT id * id AS n FROM u ORDER BY nullif(id, 3)) g",
]


@pytest.mark.parametrize("source", SOURCES)
@pytest.mark.parametrize(
    "items",
    [
        "10 / (9 - n), (SELECT max(id) FROM u)",
        "(SELECT 10 / (9 - n) FROM u WHERE id = 1)",
        "(SELECT id FROM u WHERE id = 1 OR n = 9)",
    ],
)
def test_a_select_list_with_a_subquery_fails_for_no_later_row(agree, items, source):
    agree(f"SELECT n, {items} FROM {source} LIMIT 3")
    agree(f"SELECT array_agg(n) FROM (SELECT n, {items} FROM {source} LIMIT 2 OFFSET 1) s")


@pytest.mark.parametrize("seed", ["SELECT id FROM u WHERE id = 1", "SELECT 1"])
def test_a_limit_ends_a_recursion_beside_a_correlated_subquery(agree, seed):
    agree(f"""SET statement_timeout = '60s';
        WITH RECURSIVE r(n) AS ({seed} UNION ALL SELECT n + 1 FROM r)
        SELECT n, (SELECT 10 / (9 - n) FROM u WHERE id = 1) FROM r LIMIT 3""")


@cases(
    items="SELECT g, generate_series(1, g) FROM generate_series(1, 90000) g LIMIT 4",
    condition="SELECT g FROM generate_series(1, 90000) g WHERE 10 / (80000 - g) >= 0 LIMIT 3",
)
def test_a_short_series_ends_at_its_limit(agree, sql):
    """The first would have four billion rows."""
    agree(f"SET statement_timeout = '60s'; {sql}")


def test_a_longer_series_ends_at_its_limit(agree):
    agree("SELECT g FROM generate_series(1, 900000) g WHERE 10 / (800000 - g) >= 0 LIMIT 3")


def test_a33_a_limit_is_not_failed_by_a_later_slice(agree):
    agree("SELECT g FROM generate_series(1, 900000) g WHERE 10 / (g < 100000)::int > 0 LIMIT 3")


@cases(
    next_row="SELECT g FROM generate_series(1, 900000) g WHERE 10 / (g < 4)::int > 0 LIMIT 3",
    short="SELECT g FROM generate_series(1, 20) g WHERE 10 / (5 - g) > 0 LIMIT 2 OFFSET 2",
    falling="SELECT g FROM generate_series(20, 1, -1) g WHERE 100 / (g - 5) > 0 LIMIT 3",
    derived="""SELECT * FROM (SELECT 10 / (5 - g) AS q FROM generate_series(1, 20) g) s
        WHERE q > 2 LIMIT 2""",
)
def test_a33_nor_by_any_later_item(agree, sql):
    agree(sql)


@cases(
    taken="LIMIT 5",
    skipped="LIMIT 1 OFFSET 5",
    sorted="ORDER BY g % 7 LIMIT 1",
    reversed="ORDER BY g DESC LIMIT 1",
)
def test_an_item_that_a_limit_needs_still_fails(both_refuse, sql):
    both_refuse(f"SELECT g FROM generate_series(1, 20) g WHERE 10 / (5 - g) > -99 {sql}")


HUGE = "(SELECT generate_series(1, 100000000000) AS g) s"


@cases(
    alone="SELECT generate_series(1, 100000000000) LIMIT 3",
    falling="SELECT generate_series(100000000000, 1, -7) LIMIT 3 OFFSET 9000",
    filtered=f"SELECT g FROM {HUGE} WHERE g % 7 = 0 LIMIT 3",
    failing_later=f"SELECT 10 / (4 - g) FROM {HUGE} WHERE 10 / (5 - g) > 0 LIMIT 3",
    sorted="SELECT generate_series(1, 300000) ORDER BY 1 DESC LIMIT 3",
)
def test_sql33_a_series_in_a_select_list_ends_at_its_limit(agree, sql):
    agree(f"SET statement_timeout = '60s'; {sql}")


COUNTING = "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r)"


@cases(
    series=f"SELECT g FROM {HUGE} WHERE g = 5 LIMIT 1",
    recursion=f"{COUNTING} SELECT n FROM r WHERE n = 5 LIMIT 1",
)
def test_sql33_a_limit_gets_the_only_row_that_passes(agree, sql):
    agree(f"SET statement_timeout = '60s'; {sql}")


@cases(
    only_row="SELECT n FROM r JOIN (VALUES (5), (6)) v (n) USING (n) LIMIT 1",
    values="SELECT n FROM r, (VALUES (1), (2)) v (e) LIMIT 4",
    array="SELECT n < 9 FROM r, unnest(ARRAY[1, 2]) e FETCH FIRST 4 ROWS ONLY",
    subquery="SELECT n, current_setting('TimeZone') FROM r WHERE n = (SELECT 5) LIMIT 1",
)
def test_run23_a_limit_ends_a_recursion_beside_constants(agree, sql):
    agree(f"SET statement_timeout = '60s'; {COUNTING} {sql}")


@cases(
    joined="SELECT n FROM r, (VALUES (1), (2)) v (e) LIMIT 4",
    subquery="SELECT n FROM r WHERE n = (SELECT max(n) FROM r) LIMIT 1",
)
def test_run24_a_recursion_that_can_end_stays_on_the_coordinator(ours, sql):
    finite = COUNTING.replace("FROM r)", "FROM r WHERE n < 9000)")
    assert ours.execute(f"EXPLAIN {finite} {sql}").fetchone() == ("On the coordinator:",)


@known_issue("a joined recursion whose condition always holds does not end", fails_with="57014")
def test_run23_also_if_its_condition_always_holds(ours):
    endless = COUNTING.replace("FROM r)", "FROM r WHERE n > 0)")
    ours.execute("SET statement_timeout = '2s'")
    rows = ours.execute(f"{endless} SELECT n FROM r, (VALUES (1), (2)) v (e) LIMIT 2")
    assert rows.fetchall() == [(1,), (1,)]


@pytest.mark.parametrize("step", ["ALL (SELECT n + 1 FROM r)", "SELECT n + 1 FROM r"])
def test_run27_also_if_its_step_is_in_brackets_or_drops_copies(ours, step):
    endless = f"WITH RECURSIVE r (n) AS (SELECT 1 UNION {step})"
    ours.execute("SET statement_timeout = '2s'")
    rows = ours.execute(f"{endless} SELECT n FROM r, (VALUES (1)) v (e) LIMIT 2")
    assert rows.fetchall() == [(1,), (2,)]


ENDLESS = "WITH RECURSIVE r(n) AS (SELECT id FROM u WHERE id = 1 UNION ALL SELECT n + 1 FROM r)"


@cases(
    numbered="SELECT n, row_number() OVER () FROM r LIMIT 3",
    skipped="SELECT n, lag(n) OVER (), lag(n, 2) OVER () FROM r WHERE n % 2 = 0 LIMIT 2 OFFSET 2",
    running="SELECT sum(n) OVER (ROWS UNBOUNDED PRECEDING) FROM r LIMIT 4",
    nested="SELECT m + 1 FROM (SELECT row_number() OVER () AS m FROM r) s LIMIT 1 + 2",
)
def test_n16_a_limit_ends_a_recursion_under_a_window(agree, sql):
    agree(f"SET statement_timeout = '60s'; {ENDLESS} {sql}")


@pytest.mark.parametrize(
    "call",
    [
        "count(*) OVER ()",
        "ntile(2) OVER ()",
        "last_value(n) OVER ()",
        "row_number() OVER (ORDER BY n DESC)",
        "sum(n) OVER (RANGE UNBOUNDED PRECEDING)",
        "sum(n) OVER (ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)",
        "lag(n, -4) OVER ()",
        "lead(n) OVER (ROWS UNBOUNDED PRECEDING)",
    ],
)
def test_a_window_under_a_limit_sees_the_later_rounds_that_it_needs(agree, call):
    agree(f"{ENDLESS[:-1]} WHERE n < 9) SELECT n, {call} FROM r LIMIT 3")


@pytest.fixture(scope="module")
def large(servers):
    with psycopg.connect(servers[1], autocommit=True) as connection:
        connection.execute("CREATE TABLE large AS SELECT id FROM generate_series(1, 200000) id")


@pytest.mark.parametrize("join", ["r LEFT JOIN large", "large RIGHT JOIN r"])
def test_n16_a_limit_ends_a_recursion_that_an_outer_join_keeps(ours, large, join):
    ours.execute("SET statement_timeout = '60s'")
    rows = ours.execute(f"{ENDLESS} SELECT n, id FROM {join} ON id = n - 1 LIMIT 3").fetchall()
    assert rows == [(1, None), (2, 1), (3, 2)]


#: Each with its answer. PostgreSQL may hash the recursion too, and is no referee here.
JOINED = {
    "r JOIN large ON id = n LIMIT 3": [1, 2, 3],
    "large JOIN r ON id = n - 14 LIMIT 4": [15, 16, 17, 18],
    "r JOIN large ON id = n LIMIT 3 OFFSET 62": [63, 64, 65],
    "r JOIN large ON id = n AND id IN (2, 30, 70) LIMIT 3": [2, 30, 70],
    "r JOIN large a ON a.id = n JOIN large b ON b.id = a.id - 20 LIMIT 2": [21, 22],
    "r WHERE n IN (SELECT id * 9 FROM large) LIMIT 3": [9, 18, 27],
    "r WHERE n NOT IN (SELECT id * 2 FROM large) LIMIT 3 OFFSET 7": [15, 17, 19],
    "r WHERE EXISTS (SELECT FROM large WHERE id = n - 15) LIMIT 2": [16, 17],
    "r WHERE NOT EXISTS (SELECT FROM large WHERE id = n AND id % 10 > 0) LIMIT 2": [10, 20],
    "r JOIN (SELECT max(id) m FROM large GROUP BY id / 10) g ON m = n LIMIT 2": [9, 19],
    "r JOIN (SELECT rank() OVER (ORDER BY id / 10) k FROM large) w ON k = n LIMIT 2 OFFSET 18": [
        10,
        20,
    ],
    "(SELECT lead(id) OVER () n FROM r JOIN large ON id = r.n * 3) s LIMIT 2": [6, 9],
}


@pytest.mark.parametrize("strategy", ["auto", "shuffle", "broadcast"])
@pytest.mark.parametrize("rest", JOINED)
def test_run8_a_limit_ends_a_recursion_past_any_join(ours, large, rest, strategy):
    ours.execute(f"SET statement_timeout = '120s'; SET pivotwell.join_strategy = '{strategy}'")
    assert [n for (n,) in ours.execute(f"{ENDLESS} SELECT n FROM {rest}")] == JOINED[rest]


@pytest.mark.parametrize("chaos", range(3))
@pytest.mark.parametrize("rounds", [15, 16, 17, 70])
def test_run8_a_joined_recursion_that_ends_first_yields_each_row_once(ours, large, rounds, chaos):
    ours.execute(f"SET pivotwell.pivot_chaos = {chaos}")
    sql = f"{ENDLESS[:-1]} WHERE n < {rounds}) SELECT n FROM r JOIN large ON id = n LIMIT 99"
    assert [n for (n,) in ours.execute(sql)] == list(range(1, rounds + 1))


def test_run8_all_rounds_meet_the_same_random_rows(ours, large):
    rows = ours.execute(f"""{ENDLESS} SELECT x
        FROM r JOIN (SELECT id, random() x FROM large) s ON id = n % 2 + 1 LIMIT 40""").fetchall()
    assert rows == rows[:2] * 20


@cases(
    lead="SELECT n, lead(n) OVER (), lead(n, 3, 0) OVER (), row_number() OVER () FROM r LIMIT 3",
    lag="SELECT lag(n, -2) OVER (), lead(n, -2) OVER () FROM r LIMIT 2 OFFSET 2",
    frame="SELECT sum(n) OVER (ROWS BETWEEN 1 PRECEDING AND 2 FOLLOWING) FROM r LIMIT 3",
    twice="SELECT lead(m, 2) OVER () FROM (SELECT lead(n) OVER () m FROM r) s LIMIT 3",
)
def test_run8_a_limit_ends_a_recursion_under_a_window_that_looks_ahead(agree, sql):
    agree(f"SET statement_timeout = '60s'; {ENDLESS} {sql}")


def test_run8_a_row_that_is_kept_has_its_successor_although_a_rounds_rows_tie(ours):
    rows = ours.execute("""WITH RECURSIVE r(n) AS (SELECT id FROM u UNION ALL SELECT n + 9 FROM r)
        SELECT n, lead(n, 2) OVER () FROM r LIMIT 7""").fetchall()
    assert len({later for _, later in rows} - {None}) == 7


@cases(
    numbered="SELECT * FROM (SELECT n, row_number() OVER () k FROM r) s WHERE k > 2 LIMIT 3",
    late="SELECT * FROM (SELECT n, lag(n) OVER () k FROM r) s WHERE k IN (3, 16, 64) LIMIT 3",
    running="""SELECT k FROM (SELECT sum(n) OVER (ROWS UNBOUNDED PRECEDING) k FROM r) s
        WHERE k % 7 = 0 LIMIT 6""",
    twice="""SELECT k, row_number() OVER () FROM (SELECT lag(n) OVER () k FROM r) s
        WHERE k % 9 = 0 LIMIT 3""",
    none_at_first="""SELECT * FROM (SELECT n, row_number() OVER () k FROM r WHERE n > 20) s
        WHERE k > 2 LIMIT 2""",
)
@pytest.mark.parametrize("end", ["", "WHERE n < 17"])
def test_run15_a_limit_ends_a_recursion_past_a_condition_on_a_window(agree, sql, end):
    agree(f"SET statement_timeout = '60s'; {ENDLESS[:-1]} {end}) {sql}")


@pytest.mark.parametrize("chaos", range(3))
@cases(
    outer="SELECT n FROM r LEFT JOIN large ON id = n WHERE n % 9 = 0",
    below="""SELECT k FROM (SELECT row_number() OVER () k FROM r JOIN large ON id = n) s
        WHERE k % 9 = 0""",
    above="SELECT k FROM (SELECT row_number() OVER () k FROM r) s JOIN large ON id * 9 = k",
)
def test_run15_a_limit_ends_a_recursion_past_a_join_and_a_condition(ours, large, sql, chaos):
    ours.execute(f"SET statement_timeout = '60s'; SET pivotwell.pivot_chaos = {chaos}")
    assert ours.execute(f"{ENDLESS} {sql} LIMIT 3").fetchall() == [(9,), (18,), (27,)]


def test_run15_the_rows_of_a_window_keep_their_order_within_a_round(ours, large):
    rows = ours.execute("""WITH RECURSIVE r(n) AS (
            SELECT id FROM large WHERE id <= 9000 UNION ALL SELECT n + 1 FROM r)
        SELECT k FROM (SELECT row_number() OVER () k FROM r) s
        WHERE k > 2 LIMIT 20000 OFFSET 290000""").fetchall()
    assert rows == [(k,) for k in range(290_003, 310_003)]


#: A recursion is first suspended after 16 rounds.
ENDS = ["", "WHERE n < 15", "WHERE n < 16", "WHERE n < 17"]


@cases(
    first="SELECT k FROM (SELECT lead(n) OVER () k FROM r) s WHERE k > 2 LIMIT 1",
    edge="SELECT * FROM (SELECT n, lead(n) OVER () k FROM r) s WHERE n > 13 LIMIT 3",
    missing="""SELECT * FROM (SELECT n, lead(n, 2) OVER () k FROM r) s
        WHERE k IS NULL OR k % 9 = 0 LIMIT 3""",
    far="SELECT * FROM (SELECT n, lag(n, -20) OVER () k FROM r) s WHERE n > 1 LIMIT 2",
    frame="""SELECT k
        FROM (SELECT sum(n) OVER (ROWS BETWEEN 1 PRECEDING AND 2 FOLLOWING) k FROM r) s
        WHERE k > 45 LIMIT 6""",
    twice="""SELECT * FROM (SELECT m, lead(m) OVER () k FROM (SELECT lead(n) OVER () m FROM r) s
        WHERE m % 4 = 0) z WHERE m > 8 LIMIT 3""",
    subquery="""SELECT * FROM (SELECT n, lead(n) OVER () k FROM r) s
        WHERE (SELECT count(*) FROM u WHERE id > k % 8) = 0 LIMIT 3""",
)
@pytest.mark.parametrize("end", ENDS)
def test_run15_a_limit_ends_a_recursion_past_a_condition_on_lead(agree, sql, end):
    agree(f"SET statement_timeout = '60s'; {ENDLESS[:-1]} {end}) {sql}")


def test_run15_no_condition_meets_a_row_whose_successor_is_still_to_come(agree):
    agree(f"""SET statement_timeout = '60s'; {ENDLESS}
        SELECT k FROM (SELECT lead(n, 1, 0) OVER () k FROM r) s WHERE 20 / k = 0 LIMIT 2""")


LATEST = "LATERAL (SELECT id FROM u WHERE id <= n % 9 ORDER BY id DESC LIMIT 1)"
#: Each reads the rows of the recursion twice or more.
CORRELATED = dict(
    latest=f"SELECT n, id FROM r, {LATEST} z LIMIT 20",
    padded=f"SELECT n FROM r LEFT JOIN {LATEST} z ON true WHERE id IS NULL LIMIT 3",
    two=f"""SELECT n, z.id, y.id FROM r, {LATEST} z,
        LATERAL (SELECT id FROM t WHERE id > z.id ORDER BY id LIMIT 1) y LIMIT 3 OFFSET 11""",
    total="SELECT n, c FROM r, LATERAL (SELECT count(*) c FROM u WHERE id < n % 9) z LIMIT 18",
    condition="SELECT n FROM r WHERE (SELECT sum(id) FROM u WHERE id < n % 9) = 3 LIMIT 3",
    having="""SELECT n FROM r WHERE NOT EXISTS (
        SELECT FROM u WHERE id > n % 9 HAVING count(*) > 0) LIMIT 5""",
    union="""SELECT n FROM r WHERE 7 IN (
        SELECT id FROM u WHERE id < n % 9 UNION SELECT b FROM t WHERE id = n % 9) LIMIT 5""",
    window=f"""SELECT * FROM (SELECT n, lead(id) OVER () k FROM r, {LATEST} z) s
        WHERE k = 7 LIMIT 5""",
)


@cases(**CORRELATED)
@pytest.mark.parametrize("end", ["", "WHERE n < 17"])
def test_run16_a_limit_ends_a_recursion_beside_any_correlation(agree, sql, end):
    agree(f"SET statement_timeout = '60s'; {ENDLESS[:-1]} {end}) {sql}")


@cases(**CORRELATED)
def test_run16_pivots_change_no_row_of_a_suspended_recursion(ours, referee, sql):
    ours.execute("SET statement_timeout = '60s'; SET pivotwell.pivot_chaos = 1")
    sql = f"{ENDLESS} {sql}"
    assert ours.execute(sql).fetchall() == referee.execute(sql).fetchall()


@pytest.mark.parametrize(
    "rows",
    [
        "(SELECT n FROM r WHERE EXISTS (SELECT FROM stops WHERE a = n)) s",
        "(SELECT n FROM r JOIN stops ON a = n) s",
        "(SELECT n FROM r JOIN stops ON a = n LIMIT 150) s",
    ],
)
def test_run21_a_page_of_a_joined_recursion_has_its_own_rounds(ours, rows):
    ours.execute("""SET statement_timeout = '60s'; CREATE TABLE IF NOT EXISTS stops AS
        SELECT a, a * 37 % 90 AS b FROM generate_series(0, 299) a; ANALYZE stops""")
    lookup = "LATERAL (SELECT b FROM stops WHERE a <= n ORDER BY a DESC LIMIT 1) z"
    for skip in 0, 9:
        sql = f"{ENDLESS} SELECT n, b FROM {rows} LEFT JOIN {lookup} ON true LIMIT 9 OFFSET {skip}"
        assert ours.execute(sql).fetchall() == [
            (n, n * 37 % 90) for n in range(skip + 1, skip + 10)
        ]


def test_run16_a_limit_that_is_read_twice_ends_a_recursion_beside_random_rows(ours, large):
    ours.execute("SET statement_timeout = '60s'")
    rows = ours.execute(f"""{ENDLESS}, first AS (
            SELECT n, x FROM r JOIN (SELECT id, random() x FROM large) s ON id = n % 2 + 1 LIMIT 20)
        SELECT count(*), max(a.n) FROM first a JOIN first b USING (x)""").fetchall()
    assert rows == [(200, 20)]
