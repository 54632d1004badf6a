"""The input of grouping sets is shuffled first, if each task would otherwise make every group."""

from harness import datasets, paths
from harness.cluster import Cluster
from harness.database import Database

ROLLUP = "SELECT {0}, aisle, shop, sum(price) FROM sales GROUP BY ROLLUP ({0}, aisle, shop)"


def test_rows_are_brought_together_by_the_keys_of_one_set(tmp_path):
    data = datasets.from_script(paths.ROOT / "tests" / "tables" / "sales.sql")
    with Cluster(tmp_path, [data.folder], slots=1) as cluster, Database(cluster, data) as database:
        for key in ["item", "popular_item"]:
            sql = ROLLUP.format(key)
            for seed in range(4):
                database.check(sql, pivot_chaos=seed)
            lines = [line for (line,) in database.client.run(f"EXPLAIN ANALYZE {sql}").rows]
            assert any(line.endswith(f"Shuffle by {key}") for line in lines), "\n".join(lines)
