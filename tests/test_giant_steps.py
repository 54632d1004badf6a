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


@pytest.mark.parametrize("grouping", ["", "GROUP BY leg"])
def test_narrowed_discrete_percentiles_are_exact(parcels, grouping):
    """The bits of the greatest and least `bigint`s are those of a NaN."""
    values = {
        "9223372036854775807 - tick": 0.7,
        "tick - 9223372036854775807 DESC": 1,
        "DATE '2024-01-01' + weight": 0.5,
        "TIMESTAMP '2024-01-01' + tick * INTERVAL '1 second'": 0,
        "(weight * 0.25)::numeric(9, 2) DESC": 0.31,
    }
    calls = [f"percentile_disc({at}) WITHIN GROUP (ORDER BY {it})" for it, at in values.items()]
    sql = f"SELECT {', '.join(calls)} FROM events {grouping}"
    results = (parcels.check(sql, pivot_chaos=seed) for seed in range(1, 40))
    assert any(relays(parcels.client, it) >= 2 * RELAYS_OF_A_ROUND for it in results)


@pytest.mark.parametrize(("direction", "winner"), [("", "min"), ("DESC", "max")])
def test_a_mode_is_found_from_the_counts_of_its_values(parcels, direction, winner):
    counts = "SELECT parcel % 9000 g, weight, count(*) n FROM events WHERE weight < 0 GROUP BY 1, 2"
    ranked = f"SELECT *, rank() OVER (PARTITION BY g ORDER BY n DESC) AS place FROM ({counts})"
    mode = f"mode() WITHIN GROUP (ORDER BY weight {direction}) FILTER (WHERE weight < 0)"
    sql = f"SELECT parcel % 9000, {mode} FROM events GROUP BY 1 HAVING min(weight) < 0"
    expected = parcels.expect(
        f"SELECT g, {winner}(weight) FROM ({ranked}) WHERE place = 1 GROUP BY 1"
    )
    expected.check(parcels.client.run(sql).rows)


def test_a_hot_partition_of_a_top_n_is_reduced_where_it_lies(parcels):
    """A fifth of the rows are too few for the scan's tasks to rank any."""
    keys = "CASE WHEN id % 5 = 0 THEN 0 ELSE id END"
    ranked = f"SELECT id, rank() OVER (PARTITION BY {keys} ORDER BY tick) AS place FROM events"
    sql = f"SELECT count(*), sum(id * place) FROM ({ranked}) WHERE place <= 9"
    plans = (parcels.client.run(f"EXPLAIN ANALYZE {sql}", pivot_chaos=it) for it in range(1, 30))
    seed = next(at for at, it in enumerate(plans, 1) if str(it.rows).count("Shortlist") > 1)
    parcels.check(sql, pivot_chaos=seed)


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
