"""A pivot's counts are true of what its reason names."""

import pytest

from harness import datasets
from harness.cluster import Cluster
from harness.database import Database
from tests.test_late_columns import DATA, QUERIES


@pytest.fixture(scope="module")
def letters(tmp_path_factory):
    data = datasets.from_script(DATA)
    with (
        Cluster(tmp_path_factory.mktemp("cluster"), [data.folder], slots=1) as cluster,
        Database(cluster, data) as database,
    ):
        yield database


def test_a_pivot_of_a_fetch_says_that_it_is_one(letters):
    (pivot,) = letters.check(QUERIES["one table"]).pivots("runtime_filter")
    assert pivot.reason.startswith("in the fetch of columns from letters, ")
    assert pivot.observed_rows == 20
