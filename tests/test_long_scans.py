"""Scans of so many files that their slices are cut on demand give the same rows as any other."""

import random

import pyarrow
import pyarrow.parquet
import pytest

from harness.cluster import Cluster
from harness.database import Database
from harness.datasets import DataSet

#: More than the planner tests before it cuts, and more than one event cuts.
FILES = 4_500


@pytest.fixture(scope="module")
def parts(tmp_path_factory):
    """`n` rises from file to file. Each file has a narrow range of `scrambled`, in no order."""
    folder = tmp_path_factory.mktemp("long")
    (folder / "parts").mkdir()
    for number, place in enumerate(random.Random(0).sample(range(FILES), FILES)):
        rows = range(1 + number % 7 * 3)
        columns = {
            "n": [100 * number + row for row in rows],
            "scrambled": [100 * place + row for row in rows],
        }
        pyarrow.parquet.write_table(pyarrow.table(columns), folder / f"parts/{number:05}.parquet")
    with (
        Cluster(tmp_path_factory.mktemp("cluster"), [folder]) as cluster,
        Database(cluster, DataSet(folder)) as database,
    ):
        database.check("SELECT * FROM parts WHERE n = 0")
        yield database


@pytest.mark.parametrize(
    "condition",
    ["true", "n BETWEEN 1005 AND 400003", "scrambled = 222200", "scrambled = 222299"],
)
def test_each_matching_row_is_read_once(parts, condition):
    parts.check(f"SELECT count(*), sum(n) FROM parts WHERE {condition}")


def test_a_limit_that_the_first_slices_do_not_meet(parts):
    parts.check("SELECT count(*) FROM (SELECT n FROM parts WHERE n % 100 = 0 LIMIT 4400) t")


@pytest.mark.parametrize("chaos", [0, 1, 2, 3])
def test_pivots_keep_the_uncut_rows(parts, chaos):
    parts.check(
        "SELECT count(*), sum(a.n), sum(b.n) FROM parts a FULL JOIN parts b ON a.n = b.scrambled",
        pivot_chaos=chaos,
    )
