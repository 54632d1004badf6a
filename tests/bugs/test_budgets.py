"""Queries that must answer on the smallest worker, since no row of theirs is too large for it."""

import contextlib
import hashlib
from collections import Counter

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster, wait_until
from harness.postgres import Postgres
from tests.bugs.test_operators import outcome, started

ROWS = "SELECT i AS id, i % 997 AS k, md5(i::text) AS pad FROM {} g(i)"
FAT = "(SELECT id, k, repeat(pad, {times}) AS fat FROM {table})"


@contextlib.contextmanager
def with_tables(folder, memory):
    with started(folder, memory) as cluster, cluster.connect() as connection:
        for name, rows in {"many": 20_000, "few": 100}.items():
            series = ROWS.format(f"generate_series(1, {rows})")
            connection.execute(f"CREATE TABLE {name} WITH (copies = 1) AS {series}")
        yield cluster
        assert cluster.workers[0].peak_memory_bytes <= int(memory.removesuffix("MiB")) << 20


@pytest.fixture(scope="module")
def small(tmp_path_factory):
    with with_tables(tmp_path_factory.mktemp("small"), "192MiB") as cluster:
        yield cluster


@pytest.fixture(scope="module")
def roomy(tmp_path_factory):
    with with_tables(tmp_path_factory.mktemp("roomy"), "4096MiB") as cluster:
        yield cluster


def assert_same(small, roomy, sql: str) -> None:
    expected = outcome(roomy, sql)
    assert isinstance(expected, list)
    assert str(outcome(small, sql)) == str(expected)


@pytest.mark.parametrize(("table", "times", "rows"), [("many", 16, 20_000), ("few", 20_000, 100)])
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT count(*) FROM {fat} a RIGHT JOIN {fat} b ON a.id = b.k * 3 AND a.fat <> b.fat",
        "SELECT count(a.fat || b.fat) FROM {fat} a JOIN {fat} b USING (id)",
        "SELECT count(fat) FROM (SELECT DISTINCT ON (id) * FROM {fat} f ORDER BY id, k) x",
        "SELECT count((SELECT fat FROM {fat} b WHERE b.id = a.id)) FROM {table} a",
    ],
    ids=["right_join", "join", "distinct_on", "subquery"],
)
def test_c32_a_value_whose_errors_wait_is_made_in_smaller_batches(small, sql, table, times, rows):
    fat = FAT.format(times=times, table=table)
    assert outcome(small, sql.format(fat=fat, table=table)) == [(rows,)]


def test_c32_a_join_tests_no_more_pairs_at_once_than_a_batch_has_rows(small):
    sql = """SELECT count(*) FROM few a WHERE EXISTS (SELECT FROM many b
        WHERE a.id / 20 = b.id AND length(repeat(a.pad || b.pad, 20000)) > a.id)"""
    with small.connect() as connection:
        assert connection.execute(sql).fetchall() == [(81,)]


def test_c31_a_page_of_every_column_need_not_fit(tmp_path):
    """Each column has a dictionary of 1 MiB, and then pages as large."""
    ids = range(30_000)
    texts = pa.array([None if n % 11 == 0 else f"{n:060}" for n in ids])
    lists = pa.array([[f"{n:020}"] * (n % 3) for n in ids])
    columns = {"id": ids, "list": lists} | {f"c{at}": texts for at in range(60)}
    pq.write_table(pa.table(columns), tmp_path / "wide.parquet", compression="zstd")
    agree = " AND ".join(f"c{at} = lpad(id::text, 60, '0')" for at in range(60))
    greatest = ", ".join(f"c{at}" for at in range(60))
    with started(tmp_path) as cluster, cluster.connect() as connection:
        location = tmp_path / "wide.parquet"
        connection.execute(f"CREATE EXTERNAL TABLE t STORED AS PARQUET LOCATION '{location}'")
        wanted = [n for n in ids if n % 11]
        sql = f"SELECT count(*), sum(id * cardinality(list)) FROM t WHERE {agree}"
        assert outcome(cluster, sql) == [(len(wanted), sum(n * (n % 3) for n in wanted))]
        sql = f"SELECT sum(greatest({greatest})::bigint) FROM t WHERE id % 1000 = 7 AND id > 9000"
        assert outcome(cluster, sql) == [(sum(n for n in wanted if n % 1000 == 7 and n > 9000),)]
        assert cluster.workers[0].peak_memory_bytes <= 192 << 20


SKEWED = """(SELECT CASE WHEN i % 10 > 0 THEN NULL ELSE i % 3000 END AS g, i % 2 AS half, i,
    CASE WHEN i % 7 > 0 THEN i * 7919 % 1000003 END AS n FROM generate_series(1, 1500000) s(i)) t"""
PERCENTILES = """median(n), percentile_cont(0.123) WITHIN GROUP (ORDER BY i::float8 / 3 DESC),
    percentile_cont(1) WITHIN GROUP (ORDER BY n), median(n) FILTER (WHERE g = 10)"""
DISTINCTS = """count(DISTINCT n), count(DISTINCT md5(n::text)), sum(DISTINCT n / 2), avg(i),
    min(n::text), first_value(i ORDER BY n, i), approx_distinct(half), count(*)"""


@pytest.mark.parametrize("calls", [PERCENTILES, DISTINCTS], ids=["percentiles", "distincts"])
@pytest.mark.parametrize("groups", ["", "GROUP BY g ORDER BY g"], ids=["whole", "skewed"])
def test_c27_a_group_need_not_fit_for_a_percentile_or_distinct(small, roomy, calls, groups):
    assert_same(small, roomy, f"SELECT {calls} FROM {SKEWED} {groups}")


def test_c27_nor_under_grouping_sets(small, roomy):
    sql = f"SELECT half, count(DISTINCT n), median(i) FROM {SKEWED} GROUP BY ROLLUP (half)"
    assert_same(small, roomy, f"{sql} ORDER BY half")


@pytest.fixture(scope="module")
def referee():
    with (
        contextlib.closing(Postgres(timezone="UTC")) as postgres,
        psycopg.connect(postgres.url, autocommit=True) as connection,
    ):
        yield connection


@pytest.mark.parametrize(
    "value",
    [
        "n % 5000",
        "md5((n % 70000)::text)",
        "(n % 9000)::text::char(6)",
        "(n % 9000)::varchar(6)",
        "CASE WHEN n % 11 = 0 THEN 'NaN' ELSE n / 7::float8 END",
        "round(n % 4000 / 8.0, 3)",
        "n % 3000 * interval '7 hours'",
        "ARRAY[n % 50, nullif(n % 70, 3)]",
    ],
    ids=["integer", "text", "character", "varchar", "float", "numeric", "interval", "array"],
)
@pytest.mark.parametrize("groups", ["", "GROUP BY ROLLUP (half)"], ids=["whole", "rollup"])
def test_a23_a_group_need_not_fit_for_its_mode_or_a_discrete_percentile(
    small, referee, value, groups
):
    calls = f"""mode() WITHIN GROUP (ORDER BY {value})::text,
        mode() WITHIN GROUP (ORDER BY {value} DESC)::text,
        percentile_disc(0.37) WITHIN GROUP (ORDER BY {value} DESC)::text,
        (percentile_disc(1) WITHIN GROUP (ORDER BY {value}) FILTER (WHERE i < 0))::text"""
    rows = SKEWED.replace("i * 7919", "i::bigint * 7919").replace("1500000", "900000")
    having = f"HAVING percentile_disc(0) WITHIN GROUP (ORDER BY {value}) IS NOT NULL"
    sql = f"SELECT {calls}, sum(i) FROM {rows} {groups} {having} ORDER BY 5"
    assert outcome(small, sql) == referee.execute(sql).fetchall()


def test_c33_text_that_compresses_well_is_written_in_little_memory(small):
    rows = "SELECT repeat(pad, 300) AS fat FROM many"
    with small.connect() as connection:
        connection.execute(f"CREATE TABLE written WITH (copies = 1) AS {rows}")
    assert outcome(small, "SELECT sum(length(fat)) FROM written") == [(20_000 * 9600,)]


def test_c34_the_coordinator_computes_a_batch_of_small_rows(small):
    rows = ROWS.format("unnest(range(20000))")
    sql = f"SELECT sum(length(repeat(pad, 20))) FROM ({rows}) t"
    assert outcome(small, sql) == [(20_000 * 640,)]


@pytest.mark.parametrize(("rows", "times"), [(3000, 2000), (40, 120_000)])
def test_c35_rows_are_ordered_by_long_keys(small, rows, times):
    sql = f"SELECT id FROM many WHERE id <= {rows} ORDER BY repeat(pad, {times})"
    expected = sorted(range(1, rows + 1), key=lambda n: hashlib.md5(b"%d" % n).hexdigest())
    assert outcome(small, sql) == [(n,) for n in expected]


#: The large values are far apart, and neighbours once they are sorted.
RARE = """(SELECT i, CASE WHEN i % {every} = 0 THEN 'z' || repeat(md5(i::text), {times})
    ELSE nullif(md5((i % 50000)::text), md5('7')) END AS s
    FROM generate_series(1, 100000) g(i)) t"""


@pytest.mark.parametrize(("every", "times"), [(500, 20_000), (4000, 120_000)])
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT sum(i * n) FROM (SELECT i, row_number() OVER (ORDER BY s DESC, i) n FROM {}) x",
        "SELECT count(*), sum(n * length(s)) FROM (SELECT s, sum(i) AS n FROM {} GROUP BY s) x",
    ],
    ids=["sort", "groups"],
)
def test_c36_a_few_large_values_among_many_small(small, roomy, sql, every, times):
    assert_same(small, roomy, sql.format(RARE.format(every=every, times=times)))


def test_c37_a_staged_scan_counts_what_it_spills(tmp_path):
    texts, location = pa.array([f"{n:060}" for n in range(30_000)]), tmp_path / "wide.parquet"
    columns = {f"c{at}": texts for at in range(60)}
    pq.write_table(pa.table(columns), location, compression="zstd")
    with started(tmp_path) as cluster, cluster.connect() as connection:
        connection.execute(f"CREATE EXTERNAL TABLE t STORED AS PARQUET LOCATION '{location}'")
        sql = f"SELECT count(greatest({', '.join(columns)})) FROM t"
        assert connection.execute(sql).fetchall() == [(30_000,)]
        spilled = "SELECT bytes_spilled FROM system.queries WHERE sql = %s AND state = 'finished'"
        rows = wait_until(lambda: connection.execute(spilled, [sql]).fetchall(), "its record")
        assert rows[0][0] > 0


def test_c42_distinct_texts_under_a_cube(tmp_path):
    """Two runs of three failed, by how the rows were sliced."""
    day = "date '1960-01-01' + (id * 8000 / 300000)::int AS day"
    rows = f"SELECT id, {day}, repeat(md5(id::text), 8) AS s FROM generate_series(1, 300000) g(id)"
    counts = "SELECT id, day, count(DISTINCT s) AS n FROM d GROUP BY CUBE (id, day, id % 2)"
    with (
        Cluster(tmp_path, workers=3, slots=1, memory="192MiB") as cluster,
        cluster.connect() as connection,
    ):
        connection.execute(f"CREATE TABLE d AS {rows}")
        for _ in range(3):
            assert outcome(cluster, f"SELECT sum(n) FROM ({counts}) q") == [(2_400_000,)]


FEW_WIDE = """(SELECT id, id / 3000 AS p, id / 7 AS tiny, (id % 10)::numeric / 4 AS n,
    CASE WHEN id % 3000 = 7 THEN repeat('w', 40000) WHEN id % 5 > 0 THEN (id % 97)::text END AS s
    FROM generate_series(0, 5999) g(id)) t"""


@pytest.mark.parametrize(
    "call",
    [
        "max(s) OVER (PARTITION BY p ORDER BY id)",
        "max(s) OVER (ORDER BY id DESC ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING)",
        "nth_value(s, 8) OVER (PARTITION BY p ORDER BY id)",
        "first_value(ARRAY[s]) OVER (PARTITION BY p ORDER BY s DESC NULLS LAST, id)",
        "string_agg(s, ',') OVER (PARTITION BY p ORDER BY id)",
        "array_agg(s) FILTER (WHERE id % 2 = 1) OVER (ORDER BY id RANGE 2000 PRECEDING)",
        "array_agg(id) OVER (ORDER BY id ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)",
        "array_agg(s) OVER (PARTITION BY tiny ORDER BY id)",
        "array_agg(n) FILTER (WHERE id % 9 = 8) OVER (ORDER BY id GROUPS 3000 PRECEDING)",
    ],
)
def test_c43_the_results_of_a_window_need_not_fit_together(small, referee, call):
    rows = f"SELECT id, {call} AS m, lag(id) OVER (PARTITION BY p ORDER BY id) AS l FROM {FEW_WIDE}"
    sql = f"SELECT id, l, md5(m::text) FROM ({rows}) q ORDER BY id"
    assert outcome(small, sql) == referee.execute(sql).fetchall()


def test_c43_nor_those_of_a_partition_on_disk(small):
    rows = "SELECT id, repeat(md5(id::text), 60) AS pad FROM generate_series(1, 20000) g(id)"
    lists = f"SELECT id, pad, array_agg(id) FILTER (WHERE id % 4 = 0) OVER () AS l FROM ({rows}) t"
    sql = f"SELECT sum(cardinality(l)), count(DISTINCT md5(pad)) FROM ({lists}) q"
    assert outcome(small, sql) == [(100_000_000, 20_000)]


@pytest.mark.parametrize("value", ["ARRAY[pad]", "ROW(i, pad)", "('\"' || pad || '\"')::jsonb"])
def test_c44_a_window_that_streams_lets_go_of_the_texts_inside_other_values(small, value):
    rows = "SELECT i, repeat(md5(i::text), 32) AS pad FROM generate_series(1, 150000) g(i)"
    values = f"SELECT i, {value} AS m FROM ({rows}) r"
    lags = f"SELECT m, lag(m) OVER (ORDER BY i) AS before FROM ({values}) t"
    sql = f"SELECT count(*) FROM ({lags}) q WHERE m::text <> before::text"
    assert outcome(small, sql) == [(149_999,)]


LONG_LIST = """(SELECT array_agg(g) AS a, string_agg(g::text, ',') AS s
    FROM generate_series(1, 20000) g) t"""


@pytest.mark.parametrize(
    ("item", "rows"),
    [
        ("u", ", unnest(a) u"),
        ("n", ", unnest(a) WITH ORDINALITY x(u, n)"),
        ("u", "LEFT JOIN LATERAL unnest(a) u ON true"),
        ("u", "JOIN LATERAL (SELECT -v AS u FROM unnest(a) v WHERE v > 0) x ON u < 0"),
        ("a[n]", ", generate_subscripts(a, 1) n"),
        ("u::int", ", regexp_split_to_table(s, ',') u"),
    ],
)
def test_c45_the_items_of_one_long_list(small, item, rows):
    assert outcome(small, f"SELECT abs(sum({item})) FROM {LONG_LIST} {rows}") == [(200_010_000,)]


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT k, u, v FROM t, unnest(a, b) x(u, v)",
        "SELECT k, u, n FROM t LEFT JOIN LATERAL unnest(a) WITH ORDINALITY x(u, n) ON true",
        "SELECT k, u, v FROM t LEFT JOIN LATERAL unnest(a, b) x(u, v) ON true",
        "SELECT k, u FROM t LEFT JOIN LATERAL (SELECT unnest(a) IS NULL AS u) x ON true",
        "SELECT k, u, w FROM t LEFT JOIN LATERAL (SELECT unnest(a) AS u, k AS w) x ON true",
        "SELECT k, u FROM t LEFT JOIN LATERAL unnest(a) u ON u > k",
        "SELECT k, u, v FROM t, unnest(a) u, generate_series(1, u) v WHERE v > k",
        "SELECT k, u, n FROM t, LATERAL (SELECT u, unnest(b) AS n FROM unnest(a) u WHERE u > 1) x",
        "SELECT k, (SELECT sum(u + v) FROM unnest(a) u, generate_series(u, k) v) FROM t",
        "SELECT q, u FROM (SELECT 6 / (k - 2) AS q, a FROM t) s, unnest(a) u",
        "SELECT q, u FROM (SELECT 6 / (k - 1) AS q, a FROM t) s, unnest(a) u WHERE u > 3",
        "SELECT k, u FROM t, unnest(ARRAY[6 / (k - 2)]) u WHERE k <> 2",
    ],
)
def test_c45_short_ones_are_as_in_postgresql(roomy, referee, sql):
    rows = """(1, ARRAY[1, NULL, 3], ARRAY['x']), (2, '{}', '{y,z}'), (3, NULL, NULL),
        (4, '{2,5}', '{}'), (4, '{2,5}', '{}'), (5, '{}', NULL)"""
    sql = f"WITH t(k, a, b) AS (VALUES {rows}) {sql}"
    assert Counter(outcome(roomy, sql)) == Counter(referee.execute(sql).fetchall())


def test_c45_a_row_that_a_later_join_drops_raises_no_error_in_a_function(small):
    items = [
        ", jsonb_array_elements(j) u",
        " LEFT JOIN LATERAL jsonb_array_elements(j) u ON true",
        ", unnest(string_to_array(csv, ',')::int[]) u",
        ", generate_series(1, 6 / n) u",
    ]
    queries = [
        "SELECT u::text FROM docs d{} WHERE d.id = 1",
        "SELECT u::text FROM docs d{} WHERE d.id IN (SELECT id FROM good)",
        "SELECT u::text FROM docs d{} WHERE EXISTS (SELECT FROM good WHERE good.id = d.id)",
        "SELECT u::text FROM docs d{} WHERE d.id = (SELECT max(id) FROM good)",
        "SELECT u::text FROM docs d{}, good g WHERE g.id = d.id",
        "SELECT u::text FROM good JOIN (SELECT id, u FROM docs{}) v USING (id)",
    ]
    with small.connect() as connection:
        connection.execute("CREATE TABLE docs (id int, csv text, j jsonb, n int) WITH (copies = 1)")
        connection.execute("INSERT INTO docs VALUES (1, '1,2', '[1,2]', 3), (2, 'x,y', '{}', 0)")
        connection.execute("CREATE TABLE good WITH (copies = 1) AS SELECT 1 AS id")
        for sql in [query.format(item) for query in queries for item in items]:
            assert sorted(connection.execute(sql).fetchall()) == [("1",), ("2",)], sql


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT generate_series(1, 400000)",
        "SELECT generate_series(0, 262000) ORDER BY generate_series(0, 262000) DESC LIMIT 2",
        "SELECT GENERATE_SERIES(3000000000, -3000000000, -10000) AS n LIMIT 3 OFFSET 599000",
        "SELECT generate_series(1, 1000000) ORDER BY generate_series DESC LIMIT 2",
        "SELECT sum(n), pg_typeof(min(n))::text FROM (SELECT generate_series(1, 3000000) n) q",
    ],
)
def test_c46_a_long_series_in_a_select_list(small, referee, sql):
    assert outcome(small, sql) == referee.execute(sql).fetchall()


def test_q131_a_series_of_bigints_may_be_named_in_capitals(small):
    assert outcome(small, "SELECT * FROM GENERATE_SERIES(1::bigint, 2)") == [(1,), (2,)]


@pytest.mark.parametrize(
    ("count", "call", "first", "step"),
    [
        (24, "count(DISTINCT md5(x::text)) FILTER (WHERE x > {})", 20_000, -1),
        (99, "median(x::float8 + {})", 10_000.5, 1),
    ],
)
def test_run6_the_states_of_one_batch_need_not_fit_in_a_row(small, count, call, first, step):
    calls = ", ".join(map(call.format, range(count)))
    rows = outcome(small, f"SELECT {calls} FROM generate_series(1, 120000) x WHERE x <= 20000")
    assert rows == [tuple(first + step * nth for nth in range(count))]
