"""The rows of one hot key are joined on many workers at once."""

import pytest

from harness import datasets, paths
from harness.cluster import Cluster
from harness.database import Database

DATA = paths.ROOT / "tests" / "tables" / "hot_keys.sql"
TOTALS = "SELECT count(*), count(e.id), sum(e.id), count(p.kind), sum(p.kind + e.weight)"
ON = [
    "e.parcel = p.id",
    "e.parcel = p.id AND e.leg = p.leg",
    "e.parcel = p.id AND e.weight < p.kind",
]
JOINS = [
    *(
        f"{TOTALS} FROM events e {kind} JOIN parcels p ON {{}}"
        for kind in ["", "LEFT", "RIGHT", "FULL"]
    ),
    "SELECT count(*), sum(e.id) FROM events e WHERE EXISTS (SELECT 1 FROM parcels p WHERE {})",
    "SELECT count(*), sum(e.id) FROM events e WHERE NOT EXISTS (SELECT 1 FROM parcels p WHERE {})",
    "SELECT count(*), sum(p.id) FROM parcels p WHERE EXISTS (SELECT 1 FROM events e WHERE {})",
    "SELECT count(*), sum(p.id) FROM parcels p WHERE NOT EXISTS (SELECT 1 FROM events e WHERE {})",
]


@pytest.fixture(scope="module")
def parcels(tmp_path_factory):
    data = datasets.from_script(DATA)
    with (
        Cluster(tmp_path_factory.mktemp("cluster"), [data.folder], workers=4, slots=4) as cluster,
        Database(cluster, data) as database,
    ):
        yield database


@pytest.mark.parametrize("on", ON)
@pytest.mark.parametrize("join", JOINS)
def test_a_join_that_is_split_by_key_keeps_its_answer(parcels, join, on):
    """So small a cluster splits by bucket, unless chaos insists."""

    def splits_by_key(seed: int) -> bool:
        run = parcels.check(join.format(on), broadcast_limit="1kB", pivot_chaos=seed)
        return any("by key" in pivot.reason for pivot in run.pivots("split_skew"))

    # Chaos may move the aggregate below the join, which leaves no hot key. That depends on the
    # order of events, and a seed splits by key with odds of a quarter or more.
    first_six = [splits_by_key(seed) for seed in range(1, 7)]
    assert any(first_six) or any(map(splits_by_key, range(7, 61)))


ASKED = "(SELECT * FROM events WHERE id % 3 = 0) a"
CANDIDATES = "(SELECT * FROM events WHERE id % 4 = 0) b"
NEAREST = [
    f"""SELECT count(*), count(b.{own}), sum(hash_of) FROM {ASKED}
    ASOF LEFT JOIN (SELECT parcel, leg, {own}, {number} AS hash_of FROM {CANDIDATES}) b
    ON {keys} a.{own} {sign} b.{own}"""
    for keys, own, number, sign in [
        ("a.parcel = b.parcel AND", "tick", "tick % 97", ">="),
        ("a.parcel = b.parcel AND a.leg = b.leg AND", "tick", "tick % 89", "<"),
        ("a.parcel = b.parcel AND", "note", "length(note)", ">"),
        ("", "id", "id % 97", "<="),
    ]
] + [
    f"""SELECT count(*), sum(id) FROM {ASKED} WHERE id < 30000 AND {test} (
    SELECT 1 FROM {CANDIDATES}
    WHERE a.parcel IS NOT DISTINCT FROM b.parcel AND b.tick {sign} a.tick
      AND b.id < 60000 AND b.tick BETWEEN 9000 AND 30000)"""
    for test, sign in [("EXISTS", "<"), ("NOT EXISTS", ">=")]
]


@pytest.mark.parametrize("sql", NEAREST)
def test_a_key_that_is_hot_on_both_sides_is_cut_into_ranges(parcels, sql):
    runs = (parcels.check(sql, broadcast_limit="1kB", pivot_chaos=seed) for seed in range(1, 30))
    assert any("into ranges" in it.reason for run in runs for it in run.pivots("split_skew"))
