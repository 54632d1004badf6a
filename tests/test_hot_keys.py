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
    runs = [
        parcels.check(join.format(on), broadcast_limit="1kB", pivot_chaos=seed)
        for seed in range(1, 7)
    ]
    assert any("by key" in pivot.reason for run in runs for pivot in run.pivots("split_skew"))
