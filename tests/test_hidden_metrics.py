"""The metrics need no login, so they count no work of a query whose view hides rows."""

import re

from harness.ports import free_address
from harness.web import ask
from tests.bugs.test_security import grant_view, started

#: Shuffles and joins, with an estimate that is far too low.
VIEW = """SELECT count(*) > 0 AS some FROM hidden a JOIN hidden b USING (n)
    WHERE a.n % 1 = 0 AND b.n % 1 = 0 AND a.n % 2 < 2 AND b.n % 2 < 2"""
COUNTS = re.compile(r"^pivotwell_(?:worker_)?(?:bytes|pivots|attempts)\S* .*", re.MULTILINE)


def test_only_a_query_that_may_see_all_rows_is_counted(tmp_path):
    with started(tmp_path) as cluster:
        addresses = [cluster.addresses["http"]]
        for worker in cluster.workers:
            addresses.append(free_address())
            worker.command += ["--http", addresses[-1]]
            cluster.restart(worker)

        def counts() -> list[list[str]]:
            return [sorted(COUNTS.findall(ask(it, "/metrics").text)) for it in addresses]

        with (
            cluster.connect(user="root", password="root") as root,
            cluster.connect(user="ada", password="ada") as ada,
        ):
            root.execute("CREATE TABLE hidden AS SELECT n FROM generate_series(1, 2000000) g(n)")
            grant_view(root, "v", VIEW)
            before = counts()
            assert ada.execute("SELECT * FROM v").fetchall() == [(True,)]
            assert counts() == before
            root.execute("SELECT * FROM v")
            assert all(now != then for now, then in zip(counts(), before, strict=True))
