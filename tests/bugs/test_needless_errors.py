"""Statements that PostgreSQL answers are answered here too, also under faults."""

import pytest

from harness.cluster import Cluster
from tests.bugs import known_issue
from tests.bugs.test_sql import agree, both_refuse, ours, referee, servers

__all__ = ["agree", "both_refuse", "ours", "referee", "servers"]

NOTES = "(VALUES (1, '1', 2), (2, '2', 1), (3, 'n/a', 0)) notes (note, ref, qty)"
PLANS = """(SELECT id, id::text AS name, id * 1.25 AS price, id * interval '1 day' AS step,
    timestamp '2024-01-01' + id * interval '1 hour' AS began FROM t WHERE id = 1) plans"""


@pytest.mark.parametrize(
    "rest",
    [
        "FETCH FIRST (2) ROWS ONLY",
        "OFFSET (1) ROWS FETCH NEXT ((1 + 1) * 1) ROW ONLY",
        "FETCH FIRST (2) ROWS ONLY OFFSET 1",
        "FETCH FIRST (NULL) ROWS ONLY",
    ],
)
def test_gap10_fetch_first_takes_a_count_in_brackets(agree, rest):
    agree(f"SELECT id FROM t ORDER BY id {rest}")
    agree(f"SELECT sum(id) FROM (SELECT id FROM t ORDER BY id {rest}) first_rows")


def test_gap10_fetch_first_takes_a_parameter_as_sqlalchemy_writes_it(ours, referee):
    sql = "SELECT id FROM t ORDER BY id OFFSET (%s::INTEGER) ROWS"
    sql += " FETCH FIRST (%s::INTEGER) ROWS ONLY"
    assert ours.execute(sql, [1, 2]).fetchall() == referee.execute(sql, [1, 2]).fetchall()


def test_gap10_trim_takes_a_side_without_characters(agree):
    agree("SELECT trim(BOTH FROM ' a '), trim(LEADING FROM ' a '), trim(TRAILING FROM E' a\\t ')")


@known_issue("gap10: a column called interval must be quoted", fails_with="42601")
def test_gap10_a_column_can_be_called_interval(agree):
    agree('SELECT interval, 2 FROM (SELECT 1 AS "interval") s')


@pytest.mark.parametrize(
    "item",
    [
        "(SELECT max(a) FROM t WHERE id = ref::int)",
        "(SELECT sum(id) / qty FROM t WHERE id = note)",
        "(SELECT id FROM t WHERE id = 1 OR qty = 0)",
        "(SELECT count(*) FROM t WHERE a IN (SELECT a FROM t WHERE id = ref::int))",
    ],
)
def test_sql28_a_subquery_meets_only_the_rows_of_a_sorted_limit(agree, item):
    agree(f"SELECT {item} FROM {NOTES} ORDER BY note LIMIT 2")
    agree(f"SELECT -qty AS note, {item} FROM {NOTES} ORDER BY note, ref LIMIT 1 OFFSET 1")
    agree(f"""SELECT array_agg(x) FROM (
        SELECT {item} AS x FROM {NOTES} ORDER BY qty = 0, note DESC LIMIT 2) s""")


@pytest.mark.parametrize(
    "item",
    ["(SELECT count(*) FROM t WHERE id < note)", "(SELECT max(a) FROM t WHERE id <= note) + qty"],
)
def test_sql39_the_top_rows_have_no_column_that_nothing_reads(agree, item):
    rows = f"(SELECT note, qty, ref::int AS unread FROM {NOTES}) s"
    agree(f"SELECT note, {item} FROM {rows} ORDER BY note DESC LIMIT 2")


def test_sql28_a_subquery_can_still_be_the_order(agree):
    agree(f"SELECT (SELECT -max(id) FROM t WHERE id <= note) FROM {NOTES} ORDER BY 1 LIMIT 2")


def test_sql29_an_item_with_a_nested_subquery_raises_nothing_for_a_dropped_row(agree):
    item = "SELECT count(*) FROM t WHERE a IN (SELECT a FROM t WHERE id = ref::int)"
    agree(f"SELECT * FROM (SELECT ref, ({item}) x FROM {NOTES}) q WHERE ref <> 'n/a' ORDER BY ref")


@known_issue("sql30: nothing guards an uncorrelated subquery", fails_with="22012")
def test_sql30_a_fallback_that_no_row_needs_raises_nothing(agree):
    fallback = f"(SELECT max(10 / qty) FROM {NOTES})"
    agree(f"SELECT coalesce(a, {fallback}) FROM t WHERE a > 0 ORDER BY 1")


@pytest.mark.parametrize(
    "item",
    [
        "generate_series(began, '2024-01-03', step)",
        "generate_series(began::date, began, step)",
        "generate_series(id, '3')",
        "left(name, '2')",
        "round(price, '1')",
        "generate_series('2024-01-01', began, step)",
        "generate_series(began::timestamptz, '2024-01-03', step)",
        "trunc('1.25', '1'), right(name, '1'), repeat(name, '2'), lpad(name, '3')",
        "split_part(name, '1', '2'), overlay(name PLACING 'x' FROM '1' FOR '1')",
        "ntile('2') OVER (), lag(id, '0') OVER (), nth_value(id, '1') OVER ()",
    ],
)
def test_sql31_arguments_take_their_functions_types(agree, item):
    agree(f"SELECT {item} FROM {PLANS} ORDER BY 1")


@pytest.mark.parametrize(
    "item", ["left(name, name)", "generate_series(id, name)", "left(name, 'x')"]
)
def test_sql31_a_text_is_still_no_number(both_refuse, item):
    both_refuse(f"SELECT {item} FROM {PLANS}")


@pytest.mark.parametrize(
    ("operator", "others", "rows"), [("EXCEPT", 1_000, 599_000), ("INTERSECT", 500_000, 500_000)]
)
def test_p18_a_set_operation_outlives_all_holders_of_its_rows(tmp_path, operator, others, rows):
    side = """SELECT v % 300000 AS k, repeat(md5((v % 300000)::text), 15) AS p
        FROM generate_series(1, {}) g(v)"""
    sql = f"{side.format(600_000)} {operator} ALL {side.format(others)}"
    sql = f"SELECT k, repeat(p, 4) FROM ({sql}) d ORDER BY k"
    with Cluster(tmp_path, workers=2, slots=1) as cluster, cluster.connect() as connection:
        connection.execute(f"BEGIN; DECLARE c CURSOR FOR {sql}")
        assert connection.execute("FETCH 1 FROM c").rowcount == 1
        for worker in cluster.workers:
            worker.kill()
        for worker in cluster.workers:
            cluster.restart(worker)
        assert connection.execute("MOVE ALL IN c").statusmessage == f"MOVE {rows - 1}"
