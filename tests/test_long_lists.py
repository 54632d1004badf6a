"""Lists of a long series keep their order on a small worker."""

import pytest

from harness.cluster import Cluster


@pytest.fixture(scope="module")
def db(tmp_path_factory):
    folder = tmp_path_factory.mktemp("lists")
    with Cluster(folder, workers=1, slots=1, memory="256MiB") as cluster, cluster.connect() as db:
        yield db


@pytest.mark.parametrize(
    ("series", "items"),
    [("1, 2000000", (1, 1500000, 2000000)), ("2000000, 1, -1", (2000000, 500001, 1))],
)
def test_a_series_of_integers_is_its_own_key(db, series, items):
    listed = f"SELECT array_agg(v) AS l FROM generate_series({series}) g(v)"
    assert db.execute(f"SELECT l[1], l[1500000], l[2000000] FROM ({listed}) t").fetchall() == [
        items
    ]


def test_a_text_that_fits_a_row_is_made_from_a_series(db):
    sql = "SELECT length(string_agg(v::text, ',')) FROM generate_series(1, 1000000) g(v)"
    assert db.execute(sql).fetchall() == [(6_888_895,)]


@pytest.mark.parametrize(
    ("item", "series", "expected"),
    [
        ("value % 3 AS int", "generate_series(1::bigint, 6)", [1, 2, 0, 1, 2, 0]),
        ("value AS text", "range(9, 12)", ["9", "10", "11"]),
        ("value AS int", "generate_series(-2147483649, -2147483648)", [None, -2147483648]),
    ],
)
def test_a_try_cast_of_a_series_keeps_the_order_of_the_series(db, item, series, expected):
    sql = f"SELECT array_agg(x) FROM (SELECT TRY_CAST({item}) AS x FROM {series}) s"
    (items,) = db.execute(sql).fetchone()
    assert items == expected
