"""Groups and windows by a table's order are finished where they are scanned, and stay exact."""

import collections
import datetime
import decimal
import random

import pyarrow
import pyarrow.parquet
import pytest

from harness.client import Client
from harness.cluster import Cluster
from harness.database import Database
from harness.datasets import DataSet

ROWS = 40_000
DIVERTS = "Keep the slice's own"
#: The key of the nth row. Each repeats across the ends of row groups.
KEYS = {
    "whole": lambda n: n // 3 - 6_000,
    "day": lambda n: datetime.date(1960, 1, 1) + datetime.timedelta(n // 7),
    "moment": lambda n: datetime.datetime(1969, 12, 31, 23) + datetime.timedelta(seconds=n // 3),
    "amount": lambda n: decimal.Decimal(n // 3 - 3_000) / 100,
    "short": lambda n: f"é{n // 3:06}" if n > 30_000 else f"{n // 3:06}",
    # Bounds tell only the first sixteen bytes apart.
    "long": lambda n: f"a long prefix{n // 3:05}",
}
FORMS = [
    "SELECT {k}, count(*), sum(n) FROM {t} GROUP BY {k}",
    "SELECT {k}, kind, max(n) FROM {t} GROUP BY kind, {k} HAVING count(*) > 1",
    "SELECT count(DISTINCT {k}) FROM {t}",
    "SELECT {k}, count(DISTINCT kind) FROM {t} GROUP BY {k}",
    "SELECT DISTINCT {k} FROM {t}",
    "SELECT {k}, kind, count(*) FROM {t} GROUP BY ROLLUP ({k}, kind)",
    "SELECT {k}, sum(n) FROM {t} GROUP BY {k} ORDER BY 2 DESC, 1 LIMIT 20",
    "SELECT count(*) FROM (SELECT DISTINCT {k} FROM {t} LIMIT 50)",
    "SELECT n, rank() OVER (PARTITION BY {k} ORDER BY kind), sum(n) OVER (PARTITION BY {k}, kind)"
    " FROM {t}",
    "SELECT n FROM (SELECT n, row_number() OVER (PARTITION BY {k} ORDER BY n DESC) r FROM {t})"
    " WHERE r = 1",
    "SELECT kind, sum(count(*)) OVER (PARTITION BY {k}) FROM {t} GROUP BY {k}, kind",
    "SELECT sum(c * o.n) FROM (SELECT {k}, count(*) c FROM {t} GROUP BY {k}) g"
    " JOIN ordered o USING ({k})",
]
SOURCES = [
    "ordered",
    "(SELECT * FROM ordered WHERE n > 3500 AND n % 5 > 0)",
    "ordered JOIN kinds USING (kind)",
    "ordered LEFT JOIN kinds USING (kind)",
    "ordered FULL JOIN kinds USING (kind)",
    "(SELECT * FROM ordered UNION ALL SELECT * FROM ordered WHERE n % 9 = 0)",
    "(SELECT b.* FROM ordered a JOIN ordered b ON a.whole = b.whole)",
    "(SELECT b.* FROM ordered a LEFT JOIN ordered b ON a.n * 7 % 40000 = b.n)",
]


@pytest.fixture(scope="module")
def database(tmp_path_factory):
    folder, draw = tmp_path_factory.mktemp("own_keys"), random.Random(1)
    # Two rows are far out of order, and one row group has only NULL keys.
    places = [{100: 2_500, 39_000: 37_200}.get(n, n) for n in range(ROWS)]
    places = [None if n % 97 == 0 or 5_000 <= n < 6_000 else n for n in places]
    columns = {k: [None if n is None else key(n) for n in places] for k, key in KEYS.items()}
    ordered = {"n": range(ROWS), "kind": [draw.randrange(3) for _ in places], **columns}
    for name, table in {"ordered": ordered, "kinds": {"kind": [1, 2, 2, 7]}}.items():
        (folder / name).mkdir()
        path = folder / name / "all.parquet"
        pyarrow.parquet.write_table(pyarrow.table(table), path, row_group_size=1_000)
    with (
        Cluster(tmp_path_factory.mktemp("cluster"), [folder]) as cluster,
        Database(cluster, DataSet(folder)) as database,
    ):
        yield database


def plan_of(client: Client, sql: str, **settings) -> str:
    return "\n".join(line for (line,) in client.run(f"EXPLAIN ANALYZE {sql}", **settings).rows)


@pytest.mark.parametrize("form", range(len(FORMS)))
def test_random_keys_sources_and_pivots_give_exact_answers(database, form):
    draw = random.Random(form)
    for source in SOURCES:
        sql = FORMS[form].format(k=draw.choice(list(KEYS)), t=source)
        for _ in range(2):
            database.check(sql, pivot_chaos=draw.randrange(1, 1000))


@pytest.mark.parametrize("key", KEYS)
def test_chaos_finishes_groups_by_each_type_of_key_in_place(database, key):
    sql = FORMS[0].format(k=key, t="ordered")
    plans = {seed: plan_of(database.client, sql, pivot_chaos=seed) for seed in range(1, 9)}
    seeds = [seed for seed, plan in plans.items() if DIVERTS in plan]
    assert seeds
    for seed in seeds:
        database.check(sql, pivot_chaos=seed)


@pytest.mark.parametrize("disorder", [0, 0.01, 1])
def test_a_stored_table_shuffles_little_unless_it_is_scrambled(tmp_path, disorder):
    with Cluster(tmp_path, workers=3, slots=1) as cluster:
        client = Client(cluster)
        client.execute(f"CREATE TABLE t AS SELECT * FROM freight('payments', 10, 3, {disorder})")
        for rows in [
            "SELECT sum(amount) AS paid FROM t GROUP BY invoice_id",
            "SELECT sum(amount) OVER (PARTITION BY invoice_id) AS paid FROM t",
        ]:
            sql = f"SELECT count(*), sum(paid % 7) FROM ({rows})"
            reference, result = client.run(sql, adaptive="off"), client.run(sql)
            assert result.rows == reference.rows
            share = result.record.bytes_shuffled / reference.record.bytes_shuffled
            assert share < 0.6 if disorder < 1 else DIVERTS not in plan_of(client, sql)
        client.close()


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_groups_stay_exact_if_a_worker_fails_after_some_have_streamed(tmp_path, fault):
    sql = "SELECT invoice_id, count(*), repeat('x', 200) FROM t GROUP BY invoice_id"
    with Cluster(tmp_path, workers=3, slots=1) as cluster, cluster.connect() as db:
        db.execute("CREATE TABLE t AS SELECT invoice_id FROM freight('payments', 4, 3, 0.01)")
        assert any(DIVERTS in line for (line,) in db.execute(f"EXPLAIN ANALYZE {sql}"))
        keys = db.execute("SELECT invoice_id FROM freight('payments', 4, 3)").fetchall()
        left = collections.Counter(key for (key,) in keys)
        db.execute(f"BEGIN; DECLARE c CURSOR FOR {sql}")
        rows = db.execute("FETCH 100000 FROM c").fetchall()
        getattr(cluster.workers[0], fault)()
        while rows:
            assert all(left.pop(key) == count for key, count, _ in rows)
            rows = db.execute("FETCH 100000 FROM c").fetchall()
        assert not left
        if fault == "pause":
            cluster.workers[0].resume()
