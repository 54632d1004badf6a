"""Sorts, aggregates and windows at size and under memory pressure."""

import contextlib
import decimal
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.cluster import Cluster

SMALLEST = "192MiB"
NOT_SUPPORTED = "0A000"
OUT_OF_RANGE = "22003"


@contextlib.contextmanager
def started(folder: Path, memory: str = SMALLEST, workers: int = 1):
    with Cluster(folder / "cluster", [folder], workers, memory=memory, disk="1GiB") as cluster:
        yield cluster


@pytest.fixture
def small(tmp_path):
    with started(tmp_path) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def roomy(tmp_path_factory):
    with started(tmp_path_factory.mktemp("roomy"), "2GiB") as cluster:
        yield cluster


def outcome(cluster: Cluster, sql: str):
    """The rows, or the SQLSTATE."""
    with cluster.connect() as connection:
        connection.execute("SET statement_timeout = '90s'")
        try:
            return connection.execute(sql).fetchall()
        except psycopg.Error as error:
            return error.sqlstate


ROWS = 4_000_000
MARK = 0x1122334455667700
MARKED = f"(SELECT i, {MARK} + i % 2 * 2 AS v FROM generate_series(1, {ROWS}) g(i))"
SPILLING = {
    "sort": f"SELECT v, row_number() OVER (ORDER BY i * 7919 % 1000003, i) AS w FROM {MARKED} t",
    "window": f"SELECT v, last_value(greatest(i, {ROWS})) OVER () AS w FROM {MARKED} t",
    "join": f"SELECT (a.v + b.v) / 2 AS v, a.i AS w FROM {MARKED} a JOIN {MARKED} b ON a.i = b.i",
}


def flip_a_bit(file: Path) -> None:
    content = file.read_bytes()
    at = content.find(MARK.to_bytes(8, "little"))
    at = at if at >= 0 else len(content) // 2
    with file.open("r+b") as opened:
        opened.seek(at)
        opened.write(bytes([content[at] ^ 0x10]))


def empty_it(file: Path) -> None:
    os.truncate(file, 0)


def outcome_with_damage(cluster: Cluster, sql: str, damage, others: int = 1):
    """Damages the oldest spill file once there are so many others. Also says whether it got to."""
    done, damaged = threading.Event(), threading.Event()

    def watch() -> None:
        while not done.wait(0.001) and not damaged.is_set():
            with contextlib.suppress(FileNotFoundError):
                files = (cluster.workers[0].dir / "spills").rglob("spill-*")
                files = [file for file in files if file.stat().st_size > 100_000]
                if len(files) > others:
                    damage(min(files, key=lambda file: file.stat().st_mtime_ns))
                    damaged.set()

    watcher = threading.Thread(target=watch)
    watcher.start()
    try:
        return outcome(cluster, sql), damaged.is_set()
    finally:
        done.set()
        watcher.join()


@pytest.mark.parametrize(
    ("operator", "damage"),
    [
        ("sort", flip_a_bit),
        ("sort", empty_it),
        ("window", flip_a_bit),
        ("window", empty_it),
        ("join", flip_a_bit),
    ],
)
def test_o1_a_damaged_spill_file_gives_no_wrong_answer(small, operator, damage):
    sql = f"SELECT count(*), sum(v - {MARK}), max(w) FROM ({SPILLING[operator]}) q"
    right = [(ROWS, ROWS, ROWS)]
    assert outcome(small, sql) == right
    tries = [outcome_with_damage(small, sql, damage) for _ in range(3)]
    assert any(damaged for _, damaged in tries), "nothing was spilled"
    assert [got for got, _ in tries if isinstance(got, list) and got != right] == []


@pytest.mark.parametrize("damage", [flip_a_bit, empty_it])
def test_o1_a_damaged_dictionary_on_disk_gives_no_wrong_answer(small, tmp_path, damage):
    texts = [f"{at:08}" * 1000 for at in range(8000)]
    rows, path = pa.table({"s": texts * 3}), tmp_path / "texts.parquet"
    pq.write_table(rows, path, dictionary_pagesize_limit=1 << 30)
    with small.connect() as connection:
        connection.execute(f"CREATE EXTERNAL TABLE texts STORED AS PARQUET LOCATION '{path}'")
    sql = "SELECT count(*) FROM texts WHERE s = repeat(left(s, 8), 1000)"
    tries = [outcome_with_damage(small, sql, damage, others=0) for _ in range(3)]
    assert any(damaged for _, damaged in tries), "no dictionary went to disk"
    assert [got for got, _ in tries if isinstance(got, list) and got != [(24_000,)]] == []


@pytest.mark.parametrize(
    "frame",
    [
        "ORDER BY k RANGE BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING",
        "ORDER BY k RANGE BETWEEN 7 PRECEDING AND 1 PRECEDING",
        "ORDER BY k DESC RANGE BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING",
    ],
)
def test_o2_null_keys_share_one_range_in_a_partition_that_spills(small, roomy, frame):
    """The frame of a row with a NULL key takes in all such rows, so they have one result."""
    sql = f"""
        SELECT min(c), max(c) FROM (
            SELECT k, count(*) OVER ({frame}) AS c
            FROM (SELECT CASE WHEN i % 20 > 0 THEN i END AS k
                FROM generate_series(1, 600000) g(i)) t
        ) q WHERE k IS NULL"""
    count = 600_000 if "UNBOUNDED" in frame else 30_000
    assert outcome(roomy, sql) == [(count, count)]
    assert outcome(small, sql) == [(count, count)]


@pytest.mark.parametrize(
    ("calls", "grouping", "expected"),
    [
        ("bit_xor(DISTINCT x), avg(g)", "GROUP BY g", 3),
        ("bit_xor(DISTINCT x) FILTER (WHERE x < 9)", "GROUP BY g", 3),
        ("bit_xor(DISTINCT x)", "GROUP BY ROLLUP (g)", 3),
        ("regr_count(DISTINCT x, x)", "", 2),
        ("cardinality(array_agg(DISTINCT zero)), avg(g)", "", 1),
    ],
)
def test_o3_distinct_is_obeyed_by_every_aggregate(roomy, calls, grouping, expected):
    rows = "(VALUES (1, 1, 0::float8), (1, 1, '-0'), (1, 2, 0)) t(g, x, zero)"
    got = outcome(roomy, f"SELECT {calls} FROM {rows} {grouping}")
    assert got in (NOT_SUPPORTED, "42000") or got[0][0] == expected


def over_wide_decimals(folder: Path, values: list[int], call: str):
    column = pa.array([decimal.Decimal(value) for value in values], pa.decimal256(76, 0))
    pq.write_table(pa.table({"x": column}), folder / "wide.parquet")
    with started(folder) as cluster, cluster.connect() as connection:
        connection.execute(
            f"CREATE EXTERNAL TABLE wide STORED AS PARQUET LOCATION '{folder}/wide.parquet'"
        )
        return outcome(cluster, f"SELECT {call} FROM wide")


def test_o4_a_sum_of_wide_decimals_does_not_wrap(tmp_path):
    got = over_wide_decimals(tmp_path, [9 * 10**75] * 8, "sum(x)")
    assert got in (OUT_OF_RANGE, [(72 * 10**75,)])


def test_o4_an_average_of_wide_decimals_keeps_its_digits(tmp_path):
    got = over_wide_decimals(tmp_path, [0, 1, 1], "avg(x)")
    assert got == NOT_SUPPORTED or float(got[0][0]) == pytest.approx(2 / 3, rel=1e-12)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT median(x) = 1.5 FROM (VALUES (1::numeric(10,0)), (2)) t(x)",
        "SELECT median(x) = 'NaN' AND median(x) > 0 FROM (VALUES ('inf'::float8), ('-inf')) t(x)",
    ],
)
def test_o5_a_median_is_the_fiftieth_percentile(roomy, sql):
    assert outcome(roomy, sql) == [(True,)]


@pytest.mark.parametrize(
    ("calls", "grouping", "groups"),
    [
        ("count(DISTINCT i::text) AS n, avg(i) AS a", "i % 100000", 100_000),
        ("count(DISTINCT i::text) AS n, 0 AS a", "ROLLUP (i % 100000)", 100_001),
    ],
)
def test_o6_many_small_groups_can_count_distinct_text(roomy, calls, grouping, groups):
    rows = f"SELECT {calls} FROM generate_series(1, 1000000) g(i) GROUP BY {grouping}"
    sql = f"SELECT count(*), min(n), min(a) >= 0 FROM ({rows}) q"
    assert outcome(roomy, sql) == [(groups, 10, True)]


def test_o7_many_small_groups_can_have_a_percentile(small):
    call = "percentile_cont(0.5) WITHIN GROUP (ORDER BY i)"
    rows = f"SELECT {call} AS p FROM generate_series(1, 200000) g(i) GROUP BY i % 100000"
    assert outcome(small, f"SELECT count(*), min(p) FROM ({rows}) q") == [(100_000, 50_001)]


@pytest.mark.parametrize(
    ("call", "greatest"),
    [
        ("first_value(i / 50000) OVER (ORDER BY i / 50000)", 0),
        ("lead(nullif(i, 5)) IGNORE NULLS OVER (ORDER BY i)", 20_000),
        (
            "regr_count(i, i) OVER (ORDER BY i ROWS BETWEEN 0 PRECEDING AND UNBOUNDED FOLLOWING)",
            20_000,
        ),
    ],
)
def test_o8_a_window_whose_frame_does_not_slide_spills(small, call, greatest):
    def of(call: str):
        wide = "SELECT i, repeat('x', 6000) || i::text AS pad FROM generate_series(1, 20000) g(i)"
        rows = f"SELECT pad, {call} AS w FROM ({wide}) t"
        return outcome(small, f"SELECT count(*), max(length(pad)), max(w) FROM ({rows}) q")

    assert of("count(*) OVER (ORDER BY i / 50000)") == [(20_000, 6005, 20_000)]
    assert of(call) == [(20_000, 6005, greatest)]


@pytest.mark.parametrize(
    "call", ["cardinality(array_agg(DISTINCT s))", "length(string_agg(DISTINCT s, '')) / 32"]
)
def test_o12_many_small_groups_can_list_their_distinct_values(small, call):
    texts = "SELECT i, md5((i % 100000)::text) AS s FROM generate_series(1, 200000) g(i)"
    rows = f"SELECT {call} AS n, avg(i) AS a FROM ({texts}) t GROUP BY i % 50000"
    sql = f"SELECT count(*), min(n), max(n), min(a) > 0 FROM ({rows}) q"
    assert outcome(small, sql) == [(50_000, 2, 2, True)]


@pytest.mark.parametrize(
    ("call", "greatest"),
    [
        ("lag(i, 18000) OVER (ORDER BY i)", 2000),
        ("lead(-i, 18000) OVER (ORDER BY i)", -18_001),
        ("nth_value(i, 18000) OVER (ORDER BY i ROWS UNBOUNDED PRECEDING)", 18_000),
        ("count(*) OVER (ORDER BY i ROWS BETWEEN 18000 PRECEDING AND 18000 FOLLOWING)", 20_000),
    ],
)
def test_o13_a_window_that_reaches_far_spills(small, call, greatest):
    wide = "SELECT i, repeat('x', 6000) || i::text AS pad FROM generate_series(1, 20000) g(i)"
    rows = f"SELECT pad, {call} AS w FROM ({wide}) t"
    sql = f"SELECT count(*), max(length(pad)), max(w) FROM ({rows}) q"
    assert outcome(small, sql) == [(20_000, 6005, greatest)]


def test_o9_a_worker_that_has_run_much_of_its_code_can_still_sort(small):
    sql = "SELECT i FROM generate_series(1, 300000) g(i) ORDER BY repeat(md5(i::text), 10)"
    assert len(outcome(small, sql)) == 300_000
    worker = small.workers[0]
    make_code_resident(worker.pid, 112 << 20)
    got = outcome(small, sql)
    assert isinstance(got, list) and len(got) == 300_000, got


def make_code_resident(pid: int, wanted: int) -> None:
    """Some hundred varied queries bring this much of the program in. Reading it is quicker."""

    def resident() -> int:
        status = Path(f"/proc/{pid}/status").read_text()
        return int(status.split("RssFile:")[1].split()[0]) << 10

    program = os.readlink(f"/proc/{pid}/exe")
    with open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
        for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
            if line.endswith(program):
                start, end = (int(address, 16) for address in line.split()[0].split("-"))
                for address in range(start, end, 1 << 20):
                    if resident() < wanted:
                        os.pread(memory.fileno(), min(1 << 20, end - address), address)


def test_o10_grouping_works_beside_more_than_32_keys(roomy):
    keys = ", ".join(f"i % {n}" for n in range(2, 35))
    rows = f"""SELECT grouping(i % 2, i % 34) AS g
        FROM generate_series(1, 1) s(i) GROUP BY ROLLUP ({keys})"""
    assert outcome(roomy, f"SELECT count(*), sum(g) FROM ({rows}) q") == [(34, 35)]


def test_o11_a_sum_that_fits_does_not_overflow_on_the_way(roomy):
    big = 9 * 10**37
    rows = f"(VALUES ('{big}'), ('{big}'), ('-{big}')) t(x)"
    assert outcome(roomy, f"SELECT sum(x::numeric(38,0)) FROM {rows}") == [(big,)]


@pytest.mark.parametrize(
    ("calls", "expected"),
    [
        ("bit_xor(DISTINCT x::smallint), avg(g)", 3),
        ("bit_xor(DISTINCT nullif(x, x)), avg(g)", None),
        ("regr_count(DISTINCT x, zero), avg(g)", 2),
        ("regr_avgx(DISTINCT zero, x), avg(g)", 1.5),
        ("median(DISTINCT x), avg(g)", 1.5),
        ("cardinality(array_agg(DISTINCT zero::real)), avg(g)", 1),
        ("cardinality(array_agg(DISTINCT ROW(g, zero))), avg(g)", 1),
        ("count(DISTINCT repeat('long', 9) || x), avg(g)", 2),
        ("count(DISTINCT x::text) FILTER (WHERE x > 2), avg(g)", 0),
    ],
)
@pytest.mark.parametrize("grouping", ["", "GROUP BY g", "GROUP BY ROLLUP (g)"])
def test_o3_distinct_is_answered_and_not_refused(roomy, calls, grouping, expected):
    rows = (
        "(VALUES (1, 1, 0::float8), (1, 1, '-0'), (1, 2, 0)) t(g, x, zero), generate_series(1, 2)"
    )
    got = outcome(roomy, f"SELECT {calls} FROM {rows} {grouping}")
    assert {row[0] for row in got} == {expected}, got


@pytest.mark.parametrize("sign", [1, -1])
def test_o4_wide_decimals_are_exact_in_groups_and_windows(tmp_path, sign):
    values = [sign * value for value in [9 * 10**75] * 8 + [-9 * 10**75] * 8 + [1] * 2]
    calls = "sum(x) OVER (), avg(x) OVER ()"
    expected = (sign * 2, sign * decimal.Decimal("0.11111111111111111111"))
    assert set(over_wide_decimals(tmp_path, values, calls)) == {expected}


def test_o11_carries_pass_from_partial_sums_to_the_total(roomy):
    value = f"CASE WHEN i <= 500000 THEN 1 ELSE -1 END * '{9 * 10**37}'::numeric(38,0)"
    rows = f"SELECT i % 2 AS g, {value} AS x FROM generate_series(1, 1000000) s(i)"
    assert outcome(roomy, f"SELECT sum(x) FROM ({rows}) t GROUP BY g") == [(0,), (0,)]
    assert outcome(roomy, f"SELECT sum(abs(x)) FROM ({rows}) t") == OUT_OF_RANGE
    big = "SELECT avg((1e17 + i % 2)::numeric(38,20)) FROM generate_series(1, 1000) s(i)"
    assert outcome(roomy, big) == [(10**17 + decimal.Decimal("0.5"),)]


@pytest.mark.parametrize("code_mib", [124, 140])
def test_p13_a_rank_spills_beside_other_work_on_a_worker_that_has_run_much_code(small, code_mib):
    rows = "SELECT i, i % 7 AS g, md5(i::text) AS pad FROM generate_series(1, 200000) s(i)"
    ranks = f"""SELECT a.i, rank() OVER (PARTITION BY b.g % 2 ORDER BY repeat(a.pad, 24)) AS r
        FROM ({rows}) a LEFT JOIN ({rows}) b USING (i)"""
    sql = f"SELECT count(i), min(r) FROM ({ranks}) q"
    make_code_resident(small.workers[0].pid, code_mib << 20)
    with ThreadPoolExecutor(3) as threads:
        assert list(threads.map(outcome, [small] * 6, [sql] * 6)) == [[(200_000, 1)]] * 6


def test_c22_a_query_outlasts_a_spell_of_damage_to_its_spill_files(small):
    """The damage stops after 20 s, or when the query has ended."""
    sql = f"SELECT count(*) FROM ({SPILLING['window']}) q WHERE w > 0"
    with ThreadPoolExecutor() as threads:
        answer, end = threads.submit(outcome, small, sql), time.monotonic() + 20
        while not answer.done() and time.monotonic() < end:
            for file in (small.workers[0].dir / "spills").glob("spill-*"):
                with contextlib.suppress(FileNotFoundError):
                    empty_it(file)
            time.sleep(0.001)
        assert answer.result() == [(ROWS,)]
