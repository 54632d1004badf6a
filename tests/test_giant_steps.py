"""Many workers find the percentiles of a giant group, and the page at a deep `OFFSET`."""

import pytest

from harness import datasets, paths
from harness.client import Client, Result
from harness.cluster import Cluster
from harness.database import Database

DATA = paths.ROOT / "tests" / "tables" / "hot_keys.sql"
#: A round of narrowing has three, and chaos has two rounds.
RELAYS_OF_A_ROUND = 3
PERCENTILES = """median(weight), count(DISTINCT note), sum(weight),
    percentile_cont(0.99) WITHIN GROUP (ORDER BY tick * 0.5::float8),
    percentile_cont(0.25) WITHIN GROUP (ORDER BY id DESC) FILTER (WHERE tick % 3 = 0)"""


@pytest.fixture(scope="module")
def parcels(tmp_path_factory):
    data = datasets.from_script(DATA)
    folder, shape = tmp_path_factory.mktemp("cluster"), dict(workers=3, slots=2, memory="256MiB")
    with Cluster(folder, [data.folder], **shape) as cluster, Database(cluster, data) as database:
        yield database


def relays(client: Client, result: Result) -> int:
    stages = f"SELECT stage FROM system.query_stages WHERE query_id = {result.record.query_id}"
    return sum(it.stage >= 1 << 30 for it in client.records(stages))


@pytest.mark.parametrize(
    "grouping", ["", "GROUP BY leg", "GROUP BY parcel % 50", "GROUP BY ROLLUP (leg, tick % 2)"]
)
def test_narrowed_percentiles_are_exact(parcels, grouping):
    sql = f"SELECT {PERCENTILES} FROM events {grouping}"
    results = (parcels.check(sql, pivot_chaos=seed) for seed in range(1, 40))
    assert any(relays(parcels.client, it) >= 2 * RELAYS_OF_A_ROUND for it in results)


def test_a_giant_group_among_small_ones_is_narrowed(parcels):
    rows = 6_000_000
    sql = f"""SELECT CASE WHEN n <= 1000 THEN n % 10 ELSE 10 END, median(n),
        percentile_cont(0.999) WITHIN GROUP (ORDER BY n), median(n % 3)
    FROM generate_series(1, {rows}) n GROUP BY 1 ORDER BY 1"""
    result = parcels.client.run(sql)
    top = pytest.approx(1001 + 0.999 * (rows - 1001), abs=1e-6)
    assert result.rows[1] == (1, 496, pytest.approx(990.01), 1)
    assert result.rows[10] == (10, (1001 + rows) / 2, top, 1)
    assert relays(parcels.client, result) >= RELAYS_OF_A_ROUND


@pytest.mark.parametrize(("skip", "limit"), [(1_500_000, 7), (1_999_990, None), (2_000_000, 5)])
def test_many_tasks_find_a_deep_page(parcels, skip, limit):
    """Each key from 0 to 999,999 comes twice."""
    keys = "SELECT n * 7919::int8 % 1000000 AS k FROM generate_series(1, 2000000) n"
    sql = f"SELECT k + 1 FROM ({keys}) ORDER BY k DESC LIMIT {limit or 'ALL'} OFFSET {skip}"
    places = range(skip, 2_000_000)[:limit]
    result = parcels.client.run(sql)
    assert result.rows == [(1_000_000 - place // 2,) for place in places]
    assert relays(parcels.client, result) >= 1, "the edges of a divided window"
