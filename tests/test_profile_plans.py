"""Whatever a query does, the console's profile of it is whole, and its counts are true."""

import pytest

from harness import datasets
from harness.statistics import mixed
from harness.web import ask

#: Between them: shared subplans, unions, outer, semi and anti joins, windows, and many tables.
QUERIES = ["01", "02", "05", "10", "14", "16", "23", "38", "51", "64", "72", "78", "97"]


@pytest.mark.parametrize("chaos", [0, 7])
def test_every_version_is_a_whole_graph_whose_root_has_the_results_rows(load, chaos):
    database = load(datasets.dataset("tpcds", 0.1), mixed(3))
    queries, counted = datasets.queries("tpcds"), 0
    for name in QUERIES:
        result = database.client.run(queries[name], pivot_chaos=chaos, file_statistics="off")
        path = f"/api/queries/{result.record.query_id}"
        plans = ask(database.cluster.addresses["http"], path).json["picture"]["plans"]
        firsts = [plan["first_version"] for plan in plans] + [result.record.plan_version + 1]
        assert firsts == [1] + [plan["version"] + 1 for plan in plans], name
        for plan in plans:
            ids = {node["id"] for node in plan["nodes"]}
            assert all(ids.issuperset(node["inputs"]) for node in plan["nodes"]), name
            if (rows := plan["nodes"][0]["rows"]) is not None:
                assert rows == len(result.rows), (name, plan["version"])
                counted += 1
    assert counted >= len(QUERIES)
