"""Plans of a large cluster, in a small one: the broadcast limit is scaled down with the data."""

import pytest

from harness import datasets
from harness.cluster import Cluster
from harness.database import Database
from harness.statistics import LIES
from tests.bugs import known_issue


@pytest.mark.long
def test_a_chain_moves_few_bytes_under_any_catalog(tmp_path):
    """The limit is that of 512 workers of 2.9 GiB, at scale 24 for each.

    The disputed invoices are then too many for a runtime filter, but those with a payment are not.
    """
    data, sql = datasets.dataset("freight", 30), datasets.queries("freight")["19_chain"]
    with (
        Cluster(tmp_path, [data.folder], workers=16, slots=1) as cluster,
        Database(cluster, data) as database,
    ):
        moved = {}
        for name, lie in {"true": None, **LIES}.items():
            database.set_statistics(lie)
            record = database.check(sql, file_statistics="off", broadcast_limit="440KiB").record
            moved[name] = record.bytes_shuffled + record.bytes_broadcast
        assert max(moved.values()) <= 1.5 * moved["true"], moved


@pytest.mark.long
@known_issue("a join in place reads its large side for an empty one", fails_with=r"assert \d+ < ")
def test_an_empty_side_spares_the_scan_of_the_other(tmp_path):
    data, sql = datasets.dataset("freight", 10), datasets.queries("freight")["18_empty_side"]
    with Cluster(tmp_path, [data.folder], slots=3) as cluster, Database(cluster, data) as database:
        shuffled = database.check(sql, join_strategy="shuffle").record.bytes_scanned
        assert database.check(sql).record.bytes_scanned < 1.5 * shuffled


@pytest.mark.long
@known_issue("TPC-H 18 breaks the fifth promise", fails_with=r"assert \d+ < ")
def test_tables_that_are_said_to_be_huge_still_meet_in_place(tmp_path):
    data = datasets.dataset("tpch", 10)
    (sql,) = (sql for name, sql in datasets.queries("tpch").items() if "18" in name)
    with Cluster(tmp_path, [data.folder], slots=3) as cluster, Database(cluster, data) as database:
        moved = database.check(sql).record.bytes_shuffled
        database.set_statistics(LIES["too_large"])
        assert database.check(sql, file_statistics="off").record.bytes_shuffled < 1.5 * moved
