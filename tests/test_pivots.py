"""Each kind of pivot happens to each type of join that allows it, and keeps the answer."""

from collections.abc import Iterator

import pytest

from harness import datasets
from harness.client import Result
from harness.statistics import only
from tests.conftest import TABLES

# Each yields a row of `l`, a row of `r`, or both, as the columns `a` and `b`.
JOINS = {
    "inner": "SELECT l.id AS a, r.id AS b FROM {l} l JOIN {r} r ON l.k = r.k",
    "left": "SELECT l.id AS a, r.id AS b FROM {l} l LEFT JOIN {r} r ON l.k = r.k",
    "right": "SELECT l.id AS a, r.id AS b FROM {r} r RIGHT JOIN {l} l ON l.k = r.k",
    "full": "SELECT l.id AS a, r.id AS b FROM {l} l FULL JOIN {r} r ON l.k = r.k",
    "semi": "SELECT id AS a, v AS b FROM {l} l WHERE {exists}",
    "anti": "SELECT id AS a, v AS b FROM {l} l WHERE NOT {exists}",
    "mark": "SELECT id AS a, v AS b FROM {l} l WHERE v = 0 OR {exists}",
    "not_in": "SELECT id AS a, v AS b FROM {l} l "
    "WHERE k NOT IN (SELECT k FROM {r} r WHERE k IS NOT NULL)",
}

every_join = pytest.mark.parametrize("kind", JOINS)
# All joins but inner and full preserve `l`. Either side may be the one that a pivot is about.
either_way = pytest.mark.parametrize("way", [1, -1], ids=["l", "r"])
no_files = {"file_statistics": "off"}


def join(kind: str, left: str, right: str) -> str:
    exists = f"EXISTS (SELECT 1 FROM {right} r WHERE r.k = l.k)"
    return JOINS[kind].format(l=left, r=right, exists=exists)


def digest(sql: str) -> str:
    """A short answer that any lost, repeated or mismatched row would change."""
    sums = "count(*), count(a), count(b), sum(a), sum(b), sum((a % 1009) * (b % 1013))"
    return f"SELECT {sums} FROM ({sql}) AS joined"


def chaotic_runs(load, sql: str, **settings) -> Iterator[Result]:
    """A seed decides only the odds of a pivot, so a test tries several. Each must be right."""
    database = load(datasets.from_script(TABLES / "pivots.sql"))
    return (database.check(sql, pivot_chaos=seed, **settings) for seed in range(1, 61))


@pytest.fixture
def provoke(load):
    """Runs a query under a lie, checks its answer, and returns the pivots of one kind."""

    def provoke(pivot: str, sql: str, lie=None, **settings) -> list:
        database = load(datasets.from_script(TABLES / "pivots.sql"), lie)
        result = database.check(sql, **settings)
        assert result.pivots(pivot), f"only {[row.reason for row in result.adaptations]}"
        return result.pivots(pivot)

    return provoke


@every_join
@either_way
def test_broadcast_to_shuffle(provoke, kind, way):
    sql = digest(join(kind, *("medium", "large")[::way]))
    pivot, *_ = provoke(
        "broadcast_to_shuffle", sql, only(medium=1e-4), broadcast_limit=200_000, **no_files
    )
    assert (pivot.from_strategy, pivot.to_strategy) == ("broadcast", "shuffle")
    assert pivot.observed_bytes > 200_000


def test_a_side_is_too_big_by_its_bytes_and_not_its_rows(provoke):
    sql = "SELECT max(w.note || l.v), count(*) FROM large l JOIN wide w ON l.k = w.k"
    settings = {"join_strategy": "broadcast", "broadcast_limit": 1_000_000}
    (pivot,) = provoke("broadcast_to_shuffle", sql, only(wide=1e-2), **settings, **no_files)
    assert pivot.observed_rows <= 200


@every_join
@either_way
def test_shuffle_to_broadcast(provoke, kind, way):
    sql = digest(join(kind, *("little", "large")[::way]))
    pivot, *_ = provoke("shuffle_to_broadcast", sql, only(little=1e6, large=1e3), **no_files)
    assert (pivot.from_strategy, pivot.to_strategy) == ("shuffle", "broadcast")
    assert pivot.observed_rows <= 200


@every_join
@either_way
def test_swap_sides(provoke, kind, way):
    sql = digest(join(kind, *("little", "large")[::way]))
    provoke("swap_sides", sql, only(little=1e6, large=1e-4), **no_files)


@pytest.mark.parametrize("kind", [kind for kind in JOINS if kind != "full"])
def test_reorder_joins(provoke, kind):
    """The join with `little` turns out to be the one that drops nearly all rows."""
    later = f"SELECT a, b FROM ({join(kind, 'large', 'medium')}) j JOIN little ON a = little.k"
    provoke("reorder_joins", digest(later), only(little=1e7), join_order="written", **no_files)


@pytest.mark.parametrize("kind", [kind for kind in JOINS if kind != "full"])
def test_runtime_filter(provoke, kind):
    provoke("runtime_filter", digest(join(kind, "little", "large")))


def test_a_runtime_filter_passes_a_window_only_on_what_partitions_it(load):
    database = load(datasets.from_script(TABLES / "pivots.sql"))
    for partition, filtered in ("k", True), ("v", False):
        nth = f"row_number() OVER (PARTITION BY {partition} ORDER BY id)"
        sql = digest(join("inner", "little", f"(SELECT k, {nth} AS id FROM large)"))
        assert bool(database.check(sql).pivots("runtime_filter")) == filtered


@pytest.mark.parametrize("kind", [kind for kind in JOINS if kind != "full"])
def test_prune(provoke, kind):
    nobody = "(SELECT * FROM little WHERE id + v < 0)"
    provoke("prune", digest(join(kind, nobody, "large")))


@pytest.mark.parametrize("kind", ["inner", "left", "right", "full"])
def test_resize(provoke, kind):
    """No statistic tells that a computed key has one value, so the join begins as one slice."""
    one_key = "(SELECT id, least(k, 0) + id / 9999 AS k, v FROM {} WHERE id < 10000)"
    provoke("resize", digest(join(kind, one_key.format("large"), one_key.format("medium"))))


@every_join
def test_resize_at_any_moment(load, kind):
    sql = join(kind, "port", "starboard")
    assert any(run.pivots("resize") for run in chaotic_runs(load, sql))


@every_join
@either_way
@pytest.mark.parametrize("skewed", ["hot", "hot_at_last"])
def test_split_skew(provoke, kind, way, skewed):
    provoke("split_skew", digest(join(kind, *(skewed, "medium")[::way])), broadcast_limit=1000)


@every_join
def test_split_skew_of_a_key_that_is_hot_on_both_sides(provoke, kind):
    provoke("split_skew", digest(join(kind, "hot", "warm")), broadcast_limit=1000)


@pytest.mark.parametrize("kind", ["left", "right", "full", "anti", "mark"])
def test_split_skew_of_a_hot_null(provoke, kind):
    provoke("split_skew", digest(join(kind, "hot_null", "medium")), broadcast_limit=1000)


@every_join
@either_way
@pytest.mark.parametrize("pivot", ["broadcast_to_shuffle", "shuffle_to_broadcast"])
def test_strategy_changes_after_rows_reached_the_client(load, pivot, kind, way):
    """Every row of the answer is unique, so one that came twice would make it wrong."""
    sql = join(kind, *("port", "starboard")[::way])
    assert any(
        0 < row.rows_streamed < len(run.rows) and row.slices_kept and row.slices_remaining
        for run in chaotic_runs(load, sql, join_strategy=pivot.split("_")[0])
        for row in run.pivots(pivot)
    )


def test_a_hot_bucket_whose_sides_change_places_keeps_a_key_column_that_comes_twice(load):
    sql = """
        SELECT count(*), count(b.x)
        FROM (SELECT n AS x, n + 1 AS y FROM generate_series(1::int8, 3000000) t(n)) a
        LEFT JOIN (SELECT least(7, n) AS x, least(8, n + 1) AS y, least(6, n - 1) + 1 AS z
                   FROM generate_series(1::int8, 2000000) t(n)) b
            ON a.x = b.x AND a.y = b.y AND a.x = b.z
    """
    database = load(datasets.from_script(TABLES / "pivots.sql"))
    database.check(sql, join_strategy="shuffle", join_order="written", broadcast_limit=1)
