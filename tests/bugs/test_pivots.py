"""Answers that depend on the plan, on memory or on one lost worker."""

import contextlib
import itertools
import re
import time
from collections.abc import Iterator
from pathlib import Path
from random import Random

import psycopg
import pytest

from benchmarks.hostile.cases import draw
from harness.client import Client
from harness.cluster import Cluster, wait_until
from harness.scenes import attach_queries
from harness.statistics import LIES, Statistics, only
from tests.bugs import known_issue

BLIND = {"sampling": "off", "file_statistics": "off"}
#: It streams the left table of a join, which is then decided row by row.
AS_WRITTEN = {"adaptive": "off", "join_order": "written"}
DEPOTS = "SELECT i AS k FROM range(1100) t(i)"
SCANS = "SELECT i AS id, i % 1000 AS k FROM range(600000) t(i)"


@contextlib.contextmanager
def running(
    folder: Path, workers: int = 2, slots: int = 1, memory: str = "1GiB", **tables: str
) -> Iterator[tuple[Cluster, Client]]:
    """A cluster with an external table for each query, which DuckDB writes."""
    with Cluster(folder / "cluster", [folder], workers, slots, memory, "1GiB") as cluster:
        client = Client(cluster)
        attach_queries(client, folder, 8192, **tables)
        yield cluster, client


def rows_or_refusal(client: Client, sql: str, expected: list[tuple]) -> None:
    with contextlib.suppress(psycopg.errors.FeatureNotSupported):
        assert client.run(sql).rows == expected


def wait_until_idle(client: Client, workers: int) -> None:
    idle = "SELECT count(*) AS n FROM system.workers WHERE state = 'active' AND running_tasks = 0"
    wait_until(lambda: client.records(idle)[0].n == workers, "idle workers")


def test_a1_an_ordered_answer_is_sent_once_beside_a_shared_subplan_that_was_pruned(tmp_path):
    sql = """
        WITH g AS (SELECT k, count(*) AS n FROM scans JOIN depots USING (k) GROUP BY k)
        SELECT id * 500 + unnest(range(500)) AS v FROM (
            SELECT id FROM seeds
            UNION ALL
            SELECT n FROM (SELECT 5 AS n FROM seeds WHERE id < 0) nothing
            JOIN (SELECT n FROM g UNION ALL SELECT k FROM g) twice USING (n)
        ) u ORDER BY v
    """
    seeds = "SELECT i AS id FROM range(2000) t(i)"
    with running(tmp_path, scans=SCANS, depots=DEPOTS, seeds=seeds) as (_, client):
        for settings in {}, BLIND:
            values = [v for (v,) in client.run(sql, **settings).rows]
            assert len(values) == 1_000_000, settings
            assert all(at == v for at, v in enumerate(values)), settings


def test_a2_a_left_join_keeps_every_left_row_under_a_volatile_condition(tmp_path):
    sql = """
        SELECT count(DISTINCT c.id)
        FROM couriers c LEFT JOIN scans s ON s.k = c.k AND random() < 0.002
    """
    couriers = "SELECT i AS id, i % 50 AS k FROM range(1000) t(i)"
    with running(tmp_path, scans=SCANS, couriers=couriers) as (_, client):
        for settings in AS_WRITTEN, {}:
            assert client.run(sql, **settings).rows == [(1000,)], settings


def test_a2_no_kind_of_join_gives_equal_rows_one_fate_under_a_volatile_condition(tmp_path):
    """Each key has 20 couriers and 600 scans, so about 70% of the couriers find a match."""
    on = "s.k = c.k AND random() < 0.002"
    couriers = "SELECT i AS id, i % 50 AS k FROM range(1000) t(i)"
    plans = [{}, {"join_strategy": "broadcast"}] + [{"pivot_chaos": seed} for seed in range(1, 5)]
    with running(tmp_path, scans=SCANS, couriers=couriers) as (_, client):
        for settings in plans:
            for tables in "couriers c FULL JOIN scans s", "scans s FULL JOIN couriers c":
                sql = f"SELECT count(DISTINCT c.id), count(DISTINCT s.id) FROM {tables} ON {on}"
                assert client.run(sql, **settings).rows == [(1000, 600_000)], settings
            sql = f"SELECT count(DISTINCT c.id) FROM scans s RIGHT JOIN couriers c ON {on}"
            assert client.run(sql, **settings).rows == [(1000,)], settings
            for test in "EXISTS", "NOT EXISTS":
                sql = (
                    f"SELECT count(*) FROM couriers c WHERE {test} (SELECT FROM scans s WHERE {on})"
                )
                assert 100 < client.run(sql, **settings).rows[0][0] < 900, settings


def test_a3_a_join_tells_rows_apart_that_differ_in_the_sign_of_a_zero(tmp_path):
    """`atan2(0, -1)` is pi and `atan2(-0, -1)` is -pi, so only half of the headings match."""
    sql = """
        SELECT count(*) FROM headings h
        WHERE EXISTS (SELECT FROM scans s WHERE s.k = h.k AND atan2(h.y, -1 - s.id) > 0)
    """
    with running(tmp_path, scans=SCANS) as (_, client):
        client.execute("""
            CREATE TABLE headings AS
            SELECT i % 50 AS k, CASE WHEN i < 50 THEN '0'::float8 ELSE '-0'::float8 END AS y
            FROM generate_series(0, 99) t(i)
        """)
        for settings in AS_WRITTEN, {}:
            assert client.run(sql, **settings).rows == [(50,)], settings


def test_a3_the_sign_of_a_zero_counts_in_keys_and_inside_arrays(tmp_path):
    conditions = [
        "s.k = h.k AND atan2(h.ys[1], -1 - s.id) > 0",
        "s.k = h.k AND s.id * 0.0::float8 = h.y AND atan2(h.y, -1 - s.id) > 0",
        "s.k = h.k AND atan2(h.y::real, -1 - s.id) > 0",
    ]
    with running(tmp_path, scans=SCANS) as (_, client):
        client.execute("""
            CREATE TABLE headings AS SELECT k, y, ARRAY[y] AS ys FROM (
                SELECT i % 50 AS k, CASE WHEN i < 50 THEN '0'::float8 ELSE '-0'::float8 END AS y
                FROM generate_series(0, 99) t(i)
            ) signed
        """)
        for on in conditions:
            sql = f"SELECT count(*) FROM headings h LEFT JOIN scans s ON {on} WHERE s.id IS NULL"
            assert client.run(sql).rows == [(50,)], on


@pytest.mark.parametrize(
    "frame", ["UNBOUNDED PRECEDING AND 3 PRECEDING", "3 FOLLOWING AND UNBOUNDED FOLLOWING"]
)
def test_a4_a_window_that_spills_gives_rows_with_a_null_key_all_of_their_peers(tmp_path, frame):
    """A NULL's offset reaches its last peer. NULLs come first, so frames hold 100,000 or all."""
    sql = f"""
        SELECT min(n), max(n) FROM (
            SELECT v, count(*) OVER (ORDER BY v NULLS FIRST RANGE BETWEEN {frame}) AS n
            FROM readings
        ) w WHERE v IS NULL
    """
    readings = "SELECT CASE WHEN i % 12 > 0 THEN i // 12 END AS v FROM range(1200000) t(i)"
    expected = 100_000 if frame.endswith("PRECEDING") else 1_200_000
    for memory in "2GiB", "192MiB":
        (tmp_path / memory).mkdir()
        with running(tmp_path / memory, memory=memory, readings=readings) as (_, client):
            assert client.run(sql).rows == [(expected, expected)], memory


def test_a5_a_with_query_is_computed_once_for_all_rounds_of_a_recursion(tmp_path):
    sql = """
        WITH RECURSIVE draw AS (SELECT random() AS x), walk(n, x) AS (
            SELECT 0, NULL::float8 UNION ALL SELECT n + 1, draw.x FROM walk, draw WHERE n < 5
        )
        SELECT count(DISTINCT x) FROM walk
    """
    with running(tmp_path) as (_, client):
        rows_or_refusal(client, sql, [(1,)])


def test_a5_a_with_query_is_computed_once_wherever_a_step_reads_it(tmp_path):
    steps = [
        "SELECT n + 1, (SELECT x FROM draw) FROM walk WHERE n < 5",
        "SELECT n + 1, (SELECT random()) FROM walk WHERE n < 5",
        "SELECT n + 1, (SELECT random() FROM (VALUES (1), (2)) v LIMIT 1) FROM walk WHERE n < 5",
        "SELECT n + 1, twice.x FROM walk, twice WHERE n < 5",
        "(WITH own AS (SELECT random() AS x) SELECT n + 1, own.x FROM walk, own WHERE n < 5)",
    ]
    with running(tmp_path) as (_, client):
        # Without a table, a query runs on the coordinator.
        for step, source in itertools.product(steps, ["", "FROM generate_series(1, 1)"]):
            sql = f"""
                WITH RECURSIVE draw AS (SELECT random() AS x {source}),
                twice AS (SELECT 2 * x AS x FROM draw),
                walk(n, x) AS (SELECT 0, NULL::float8 UNION ALL {step})
                SELECT count(*), count(DISTINCT x) FROM walk
            """
            assert client.run(sql).rows == [(6, 1)], (step, source)
        sql = "WITH draw AS (SELECT random() AS x) SELECT a.x = b.x FROM draw a, draw b"
        assert client.run(sql).rows == [(True,)]


@pytest.mark.parametrize(
    ("first", "second"),
    [("'1'::jsonb", "'1.0'::jsonb"), ("ARRAY['0'::float8]", "ARRAY['-0'::float8]")],
    ids=["jsonb", "array"],
)
def test_a6_a_recursive_union_drops_a_row_that_equals_an_earlier_one(tmp_path, first, second):
    with running(tmp_path) as (_, client):
        plain = f"SELECT count(*) FROM (SELECT {first} UNION SELECT {second}) u"
        assert client.run(plain).rows == [(1,)]
        recursion = f"WITH RECURSIVE r(x) AS (SELECT {first} UNION SELECT {second} FROM r)"
        rows_or_refusal(client, f"{recursion} SELECT count(*) FROM r", [(1,)])


@pytest.mark.parametrize(
    "call",
    ["regr_count(DISTINCT x, 7)", "cardinality(array_agg(DISTINCT x)) + 0 * avg(x)"],
    ids=["regr_count", "array_agg"],
)
def test_a7_an_aggregate_obeys_distinct(tmp_path, call):
    values = "(VALUES ('0'::float8), ('-0'), (1), (1)) v(x)"
    with running(tmp_path) as (_, client):
        assert client.run(f"SELECT count(DISTINCT x) FROM {values}").rows == [(2,)]
        try:
            assert client.run(f"SELECT {call} FROM {values}").rows == [(2,)]
        except psycopg.Error as refusal:
            assert refusal.sqlstate in ("0A000", "42000")


def test_a8_a_runtime_filter_causes_no_error_that_the_reference_run_lacks(tmp_path):
    """Every depot has 600 scans, so nothing is divided by zero."""
    sql = """
        SELECT count(*), sum(per_scan) FROM (
            SELECT d.k, max(d.budget) / count(s.id) AS per_scan
            FROM depots d LEFT JOIN scans s ON s.k = d.k GROUP BY d.k
        ) costs JOIN audited a ON a.k = costs.k
    """
    depots = "SELECT i AS k, 6000 AS budget FROM range(1000) t(i)"
    audited = "SELECT i * 7 AS k FROM range(10) t(i)"
    with running(tmp_path, scans=SCANS, depots=depots, audited=audited) as (_, client):
        for settings in {"adaptive": "off"}, {}:
            assert client.run(sql, **settings).rows == [(10, 100)], settings


def test_a8_nothing_that_can_fail_sees_a_key_that_has_lost_some_of_its_rows(tmp_path):
    """Every key has 600 scans, and they lie together, so a range of keys cuts through one."""
    costs = [
        "SELECT k, 1 / (count(*) / 600) AS v FROM scans GROUP BY k",
        "SELECT DISTINCT k, 1 / (count(*) OVER (PARTITION BY k) / 600) AS v FROM scans",
        "SELECT k, 1 / (SELECT count(*) / 600 FROM scans s WHERE s.k = d.k) AS v FROM depots d",
        """SELECT k, 1 / (k - k) AS v FROM depots d
           WHERE NOT EXISTS (SELECT FROM scans s WHERE s.k = d.k)
           UNION ALL SELECT k, 1 FROM depots""",
    ]
    tables = {
        "scans": "SELECT i AS id, i // 600 AS k FROM range(600000) t(i)",
        "depots": "SELECT i AS k FROM range(1000) t(i)",
        "audited": "SELECT 500 + i AS k FROM range(10) t(i)",
    }
    with running(tmp_path, **tables) as (_, client):
        for cost in costs:
            sql = f"SELECT count(*), sum(v) FROM ({cost}) costs JOIN audited USING (k)"
            for seed in range(4):
                assert client.run(sql, pivot_chaos=seed).rows == [(10, 10)], (cost, seed)


def count_rows_across_one_kill(cluster: Cluster, client: Client, sql: str, before_the_kill) -> set:
    """Runs the query once for each worker, and kills that worker after the first row."""
    counts = set()
    for victim in cluster.workers:
        with (
            cluster.connect() as connection,
            contextlib.closing(connection.cursor().stream(sql)) as rows,
        ):
            next(rows)
            before_the_kill()
            victim.kill()
            counts.add(1 + sum(1 for _ in rows))
        cluster.restart(victim)
        wait_until_idle(client, len(cluster.workers))
    return counts


def test_a9_one_lost_worker_fails_no_outer_join_that_selects_a_volatile_value(tmp_path):
    sql = "SELECT d.k, {}, repeat('x', 600) FROM depots d LEFT JOIN scans s ON s.k = d.k"
    scans = "SELECT i AS id, i % 1000 AS k FROM range(300000) t(i)"
    with running(tmp_path, workers=3, scans=scans, depots=DEPOTS) as (cluster, client):

        def held_up_by_its_client() -> None:
            time.sleep(1)
            wait_until_idle(client, 3)

        for value in "s.id", "gen_random_uuid()":
            query = sql.format(value)
            counts = count_rows_across_one_kill(cluster, client, query, held_up_by_its_client)
            assert counts == {300_100}


def test_a9_one_lost_worker_fails_no_outer_join_whose_input_is_volatile(tmp_path):
    """The condition keeps every row, but nothing says so."""
    sql = """
        SELECT d.k, repeat('x', 300) FROM depots d
        LEFT JOIN (SELECT k FROM scans WHERE random() < 2) s ON s.k = d.k
    """
    scans = "SELECT i AS id, i % 1000 AS k FROM range(300000) t(i)"
    with running(tmp_path, workers=3, scans=scans, depots=DEPOTS) as (cluster, client):
        assert count_rows_across_one_kill(cluster, client, sql, lambda: None) == {300_100}


def test_a10_one_lost_worker_fails_no_query_that_reads_a_limit_twice(tmp_path):
    """The first reader streams its rows at once. The second waits for a slow recursion."""
    sql = """
        WITH RECURSIVE slow(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM slow WHERE n < 2000),
        some_scans AS (SELECT id FROM scans LIMIT 10000)
        (SELECT id, repeat('x', 100000) FROM some_scans ORDER BY id LIMIT 5)
        UNION ALL
        SELECT id, '' FROM some_scans WHERE id NOT IN (SELECT -count(*) FROM slow)
    """
    with running(tmp_path, slots=2, scans=SCANS) as (cluster, client):
        for _ in range(4):
            assert count_rows_across_one_kill(cluster, client, sql, lambda: None) == {10_005}


@pytest.mark.parametrize(
    "calls",
    ["percentile_cont(0.5) WITHIN GROUP (ORDER BY v)", "count(DISTINCT s) + avg(v)"],
    ids=["percentile", "distinct_text"],
)
def test_a11_many_small_groups_do_not_exhaust_a_worker(tmp_path, calls):
    """600,000 groups of two rows. The whole table takes about 50 MB."""
    lines = "SELECT i % 600000 AS k, i % 1000 AS v, 'some text ' || i AS s FROM range(1200000) t(i)"
    sql = "SELECT count(x) FROM (SELECT {} AS x FROM lines GROUP BY k) g"
    with running(tmp_path, slots=2, memory="512MiB", lines=lines) as (_, client):
        for measure in "median(v)", calls:
            assert client.run(sql.format(measure)).rows == [(600_000,)]


def test_a12_a_final_aggregate_spills_on_the_smallest_worker(tmp_path):
    lines = """
        SELECT i * 7919 % 600000 AS k, 'text value number ' || i * 613 % 200003 AS s, i % 1000 AS v
        FROM range(1200000) t(i)
    """
    sql = "SELECT count(x) FROM (SELECT {}(v) AS x FROM lines GROUP BY k, s) g"
    with running(tmp_path, slots=2, memory="192MiB", lines=lines) as (_, client):
        for call in "sum", "var_pop":
            assert client.run(sql.format(call)).rows == [(1_200_000,)]


@pytest.mark.long
@pytest.mark.parametrize(
    "call",
    [
        "mode() WITHIN GROUP (ORDER BY v)",
        "percentile_disc(0.5) WITHIN GROUP (ORDER BY s)",
        pytest.param(
            "array_agg(s)",
            marks=known_issue(
                "array_agg fails with 53200 if its result outgrows a worker's row",
                fails_with="53200: the query needs more than a worker's",
            ),
        ),
    ],
)
def test_a23_a_total_that_collects_its_rows_spills_beside_many_small_groups(tmp_path, call):
    lines = """
        SELECT i * 7919 % 600000 AS k, 'text value number ' || i * 613 % 200003 AS s, i % 1000 AS v
        FROM range(1200000) t(i)
    """
    sql = f"SELECT count(x) FROM (SELECT {call} AS x FROM lines GROUP BY ROLLUP (k, s)) g"
    with running(tmp_path, slots=2, memory="192MiB", lines=lines) as (_, client):
        assert client.run(sql).rows == [(1_800_001,)]


def test_a13_bit_xor_of_distinct_values_can_be_grouped(tmp_path):
    sql = """
        SELECT k % 2, bit_xor(DISTINCT id % 7), avg(id) > 0 FROM scans GROUP BY 1 ORDER BY 1
    """
    with running(tmp_path, scans=SCANS) as (_, client):
        rows_or_refusal(client, sql, [(0, 7, True), (1, 7, True)])


def test_a14_a_derived_table_with_unnest_can_name_a_result_after_its_input(tmp_path):
    inner = "SELECT unnest(ARRAY[k, k]) AS u, k + 1 AS k FROM depots"
    with running(tmp_path, depots=DEPOTS) as (_, client):
        assert len(client.run(inner).rows) == 2200
        assert len(client.run(f"SELECT * FROM ({inner}) d").rows) == 2200


def stands_above(plan: list[str], upper: str, lower: str) -> bool:
    depths = [len(line) - len(line.lstrip()) for line in plan]
    for at in (at for at, line in enumerate(plan) if f"Join {upper} " in line):
        end = next((n for n in range(at + 1, len(plan)) if depths[n] <= depths[at]), len(plan))
        if any(f"Join {lower} " in line for line in plan[at:end]):
            return True
    return False


@pytest.mark.parametrize("first_seed", range(1, 700, 100))
def test_a15_every_change_of_the_join_order_is_logged(tmp_path, first_seed):
    """As written, j2 is above j1. About one seed in fifty turns them round and logs nothing."""
    sql = """
        EXPLAIN ANALYZE SELECT count(*)
        FROM (SELECT * FROM a WHERE NOT EXISTS (SELECT FROM b WHERE b.k = a.k)) a JOIN c USING (m)
    """
    tables = {
        "a": "SELECT i % 500 AS k, i % 700 AS m FROM range(3000) t(i)",
        "b": "SELECT i % 250 AS k FROM range(8000) t(i)",
        "c": "SELECT i % 900 AS m FROM range(3000) t(i)",
    }
    with running(tmp_path, **tables) as (_, client):
        for seed in range(first_seed, min(first_seed + 100, 700)):
            plan = [
                line for (line,) in client.run(sql, pivot_chaos=seed, join_order="written").rows
            ]
            is_logged = any("reorder_joins" in line for line in plan)
            assert is_logged or not stands_above(plan, "j1", "j2"), f"seed {seed}"


@pytest.mark.parametrize("seed", [2014, 2028])
def test_a19_a_triangle_with_no_statistics_makes_no_more_paths_than_with_true_ones(tmp_path, seed):
    """In the first a busy node stands out in a sample. In the second none does."""
    _, case = draw(seed, 1)
    data, sql = case.write(tmp_path, 2), case.sql(Random(seed).choice(case.trees()))
    with running(tmp_path, workers=4, slots=1) as (_, client):
        for name, folder in data.tables.items():
            client.execute(f"CREATE EXTERNAL TABLE {name} STORED AS PARQUET LOCATION '{folder}/'")

        def rows_of_joins() -> int:
            plan = "\n".join(line for (line,) in client.run(f"EXPLAIN ANALYZE {sql}").rows)
            return sum(map(int, re.findall(r"Join .*, rows=(\d+)", plan)))

        blind = rows_of_joins()
        client.execute("ANALYZE")
        assert blind <= 1.5 * rows_of_joins()


@pytest.mark.parametrize(
    "lie",
    [LIES["too_small"], only(documents=1e-3), only(claims=1e3)],
    ids=["all", "wide", "narrow"],
)
def test_a25_a_few_wide_rows_are_not_moved_on_the_catalogs_word(tmp_path, lie):
    tables = {
        "documents": "SELECT i AS k, repeat(md5(i::text), 4000) AS body FROM range(300) t(i)",
        "claims": "SELECT i AS k, left(md5(i::text), 6) AS word FROM range(60000) t(i)",
    }
    sql = "SELECT count(*), sum(strpos(body, word)) FROM documents JOIN claims USING (k)"
    with running(tmp_path, workers=4, **tables) as (_, client):
        Statistics(client, tables).set(lie)
        result = client.run(sql, file_statistics="off")
        assert result.rows == [(300, 300)]
        # The documents have 38 MB.
        assert result.record.bytes_shuffled + result.record.bytes_broadcast < 10e6


#: 160 MB in memory, and under 1 MB in the file.
FORMS = {"forms": "SELECT i AS k, repeat(md5((i % 10)::text), 100) AS body FROM range(50000) t(i)"}
MONTH = "SELECT i + {} AS k, repeat(md5(i::text), 700) AS body FROM range(300) t(i)"
MONTHS = {f"m{n}": MONTH.format(300 * n) for n in range(8)}


@pytest.mark.parametrize("wide", [FORMS, MONTHS], ids=["dictionary", "union"])
def test_a25_nor_are_wide_rows_whose_tables_look_small(tmp_path, wide):
    tables = wide | {
        "claims": "SELECT i AS k, left(md5(i::text), 6) AS word FROM range(60000) t(i)"
    }
    united = " UNION ALL ".join(f"SELECT * FROM {name}" for name in wide)
    sql = f"SELECT count(*), sum(strpos(body, word)) FROM ({united}) u JOIN claims USING (k)"
    with running(tmp_path, workers=4, **tables) as (_, client):
        catalog = Statistics(client, tables)
        for lie in LIES["too_small"], only(claims=1e3):
            catalog.set(lie)
            record = client.run(sql, file_statistics="off").record
            assert record.bytes_shuffled + record.bytes_broadcast < 10e6


#: Round d of each has the numbers from 2^d to 2^(d+1) - 1, and `endless` has no last one.
ROUNDS = """
    WITH RECURSIVE endless(n, d) AS (
        SELECT id, 0 FROM staff WHERE id = 1
        UNION ALL SELECT (2 * n + id - 1) % 1000000007, d + 1 FROM endless JOIN staff ON id <= 2
    ), tree(n, d) AS (
        SELECT id, 0 FROM staff WHERE id = 1
        UNION SELECT id, d + 1 FROM tree JOIN staff ON id / 2 = n
    )
"""


@pytest.mark.parametrize("settings", [{}, {"adaptive": "off"}, {"pivot_chaos": 7}], ids=str)
def test_a32_a_recursion_is_read_round_by_round(tmp_path, settings):
    depths = [n.bit_length() - 1 for n in range(1, 256)]
    cases = {
        "SELECT d FROM tree": depths,
        "SELECT d + 1 FROM tree WHERE n % 2 = 0": [d + 1 for d in depths[1::2]],
        "SELECT d FROM tree OFFSET 100": depths[100:],
        "SELECT d FROM tree LIMIT 1000": depths,
        "SELECT d FROM endless LIMIT 40": depths[:40],
        "SELECT d FROM endless WHERE n % 2 = 0 LIMIT 9 OFFSET 10": depths[1::2][10:19],
        "SELECT sum(d) FROM (SELECT * FROM endless LIMIT 17) e JOIN staff ON id = n": [
            sum(depths[:17])
        ],
    }
    with running(tmp_path, 3, 2, staff="SELECT i AS id FROM range(1, 256) t(i)") as (_, client):
        for (sql, expected), _ in itertools.product(cases.items(), range(4)):
            assert [d for (d,) in client.run(ROUNDS + sql, **settings).rows] == expected, sql
