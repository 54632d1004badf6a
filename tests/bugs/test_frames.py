"""Every kind of frame against PostgreSQL, in a partition that fits and in one that spills."""

import itertools

import psycopg
import pytest

from harness.cluster import Cluster
from harness.postgres import Postgres
from tests.bugs.test_suite import library

#: With 6 kB in each, they do not fit on the smallest worker.
ROWS = 6000
BIGGEST = 2**63 - 1
#: A key with peers, NULLs and both ends of its type, a usual offset, and one that overflows.
KEYS = {
    "bigint": (f"WHEN 1 THEN {BIGGEST} WHEN 2 THEN -{BIGGEST} ELSE i / 7", "3", str(BIGGEST)),
    "numeric(38,0)": (f"WHEN 1 THEN {9 * 10**37} ELSE i / 7", "3", str(9 * 10**37)),
    "float8": ("WHEN 1 THEN 'NaN' WHEN 2 THEN '-inf'::float8 ELSE i / 7 - 9", "2.5", "1000000"),
    "timestamp": (
        "ELSE timestamp '2024-01-01' + i / 7 * interval '5 hours'",
        "interval '1 month'",
        "interval '3000 years'",
    ),
}


@pytest.fixture(scope="module")
def servers(tmp_path_factory):
    postgres = Postgres(timezone="UTC")
    try:
        with (
            Cluster(tmp_path_factory.mktemp("cluster"), [], 1, memory="192MiB") as cluster,
            cluster.connect() as ours,
            psycopg.connect(postgres.url, autocommit=True) as referee,
        ):
            yield ours, referee
    finally:
        postgres.close()


def results(connection, key: str, calls: list[str], spills: bool = False) -> list[tuple]:
    rows = f"""
        SELECT i, (CASE i % 6 WHEN 0 THEN NULL {KEYS[key][0]} END)::{key} AS k,
            nullif(i % 5, 0) AS v, repeat('x', {6000 if spills else 1}) || i::text AS pad
        FROM generate_series(1, {ROWS}) g(i)"""
    named = ", ".join(f"{call} AS w{at}" for at, call in enumerate(calls))
    names = ", ".join(f"w{at}" for at in range(len(calls)))
    # The pad has to be read above the window, or it would not be carried through it.
    sql = f"SELECT i, ascii(pad), {names} FROM (SELECT i, pad, {named} FROM ({rows}) t) w"
    return sorted(connection.execute(sql).fetchall())


def agree(servers, key: str, calls: list[str]) -> None:
    ours, referee = servers
    expected = results(referee, key, calls)
    assert results(ours, key, calls) == expected
    assert results(ours, key, calls, spills=True) == expected


def frames(offsets: list[str]) -> list[str]:
    """Each pair of bounds that SQL allows, with one of `offsets` in both."""
    kinds = ["UNBOUNDED PRECEDING", "{} PRECEDING", "CURRENT ROW", "{} FOLLOWING"]
    pairs = itertools.product(enumerate(kinds), enumerate([*kinds[1:], "UNBOUNDED FOLLOWING"], 1))
    valid = [f"BETWEEN {start} AND {end}" for (a, start), (b, end) in pairs if a <= b]
    return sorted({frame.replace("{}", offset) for frame in valid for offset in offsets})


@pytest.mark.parametrize("key", KEYS)
@pytest.mark.parametrize("order", ["k", "k NULLS FIRST", "k DESC", "k DESC NULLS LAST"])
def test_q17_no_offset_of_a_range_reaches_the_nulls(servers, key, order):
    windows = [f"OVER (ORDER BY {order} RANGE {frame})" for frame in frames(KEYS[key][1:])]
    agree(servers, key, [f"sum(v) {window}" for window in windows])


def test_many_frames_over_wide_spilled_rows_do_not_run_out_of_memory(servers):
    ours, _ = servers
    windows = [f"OVER (ORDER BY k RANGE {frame})" for frame in frames(KEYS["timestamp"][1:])]
    calls = [f"{call}(v) {window}" for window in windows for call in ("sum", "count", "bit_xor")]
    agree(servers, "timestamp", calls)
    latest = "SELECT max(query_id) FROM system.queries WHERE sql LIKE 'SELECT i, ascii%'"
    reasons = f"SELECT reason FROM system.query_discards WHERE query_id = ({latest})"
    assert ours.execute(reasons).fetchall() == []


#: The allocator's background threads lose their cores while they give pages back.
SLOW_PURGES = r"""
#define _GNU_SOURCE
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

int madvise(void *address, size_t length, int advice) {
    char thread[16] = "";
    prctl(PR_GET_NAME, thread);
    if (strcmp(thread, "jemalloc_bg_thd") == 0) usleep(100000);
    return syscall(SYS_madvise, address, length, advice);
}
"""


def test_n47_a_wide_column_that_no_call_reads_fills_no_worker(servers, tmp_path):
    windows = [f"OVER (ORDER BY k RANGE {it})" for it in frames(KEYS["timestamp"][1:])]
    with Cluster(tmp_path, [], 1, memory="192MiB") as cluster, cluster.connect() as ours:
        agree((ours, servers[1]), "timestamp", [f"sum(v) {window}" for window in windows])
        assert "starts again" not in cluster.log_of(cluster.workers[0])


def test_n47_a_slow_purge_fails_no_query_that_fits(servers, tmp_path):
    """The calls read the pad, so the first tries fill the worker, and the last needs their room."""
    windows = [f"OVER (ORDER BY k RANGE {it})" for it in frames(KEYS["timestamp"][1:])]
    calls = [f"count(pad) {window}" for window in windows]
    expected = results(servers[1], "timestamp", calls)
    slow = library(SLOW_PURGES, tmp_path) | {"_RJEM_MALLOC_CONF": "dirty_decay_ms:1000"}
    with (
        Cluster(tmp_path / "cluster", [], 1, memory="192MiB", environment=slow) as cluster,
        cluster.connect() as ours,
    ):
        for _ in range(3):
            assert results(ours, "timestamp", calls, spills=True) == expected
        assert cluster.workers[0].peak_memory_bytes <= 192 << 20


@pytest.mark.parametrize(
    "call",
    [
        "count(*) FILTER (WHERE v > 2)",
        "bit_xor(v)",
        "regr_count(v, i)",
        "first_value(k)",
        "last_value(k)",
        "nth_value(k, 9)",
    ],
)
@pytest.mark.parametrize("units", ["k RANGE", "k GROUPS", "k, i ROWS"])
def test_a4_a_partition_that_spills_has_the_same_frames(servers, call, units):
    agree(servers, "bigint", [f"{call} OVER (ORDER BY {units} {it})" for it in frames(["3"])])


@pytest.mark.parametrize("key", KEYS)
def test_o14_a_range_that_ends_before_it_starts_has_the_peers_of_a_null(servers, key):
    less, more = KEYS[key][1:]
    inverted = [f"{more} FOLLOWING AND {less} FOLLOWING", f"{less} PRECEDING AND {more} PRECEDING"]
    calls = ["count(*)", "sum(v) FILTER (WHERE v > 2)", "first_value(k IS NULL)"]
    pairs = itertools.product(calls, inverted)
    agree(servers, key, [f"{call} OVER (ORDER BY k RANGE BETWEEN {it})" for call, it in pairs])


def test_a4_a_partition_that_spills_has_the_same_ranks(servers):
    calls = ["percent_rank()", "cume_dist()", "rank()", "dense_rank()", "max(v)"]
    agree(servers, "float8", [f"{call} OVER (ORDER BY k)" for call in calls])


@pytest.mark.parametrize("spills", [False, True])
def test_o8_lag_and_lead_pass_over_nulls(servers, spills):
    def nth(candidates: range, count: int, default: int | None) -> int | None:
        values = (i % 5 for i in candidates if i % 5)
        return next(itertools.islice(values, count - 1, None), default)

    calls = ["lead(v)", "lead(v, 5, -1)", "lag(v, 2)", "lag(v, -2)"]
    calls = [f"{call} IGNORE NULLS OVER (ORDER BY i)" for call in calls]
    for i, _, *got in results(servers[0], "bigint", calls, spills):
        after, before = range(i + 1, ROWS + 1), range(i - 1, 0, -1)
        wanted = [(after, 1, None), (after, 5, -1), (before, 2, None), (after, 2, None)]
        assert got == list(itertools.starmap(nth, wanted))
