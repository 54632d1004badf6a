"""An aggregate that moves below a join in mid-query gives PostgreSQL's answer."""

import contextlib
import math
from collections import Counter

import psycopg
import pytest

from harness.client import Client
from harness.cluster import Cluster, wait_until
from harness.postgres import Postgres
from harness.shell import Shell
from tests.test_takeover import log_of, record_of

#: Keys repeat on every side. Each has NULL keys, keys of its own, and a key with only NULL values.
TABLES = {
    "orders": """SELECT i AS id, nullif(i % 23, 3) AS customer, nullif(i % 4, 0) AS service,
        CASE WHEN i % 23 <> 5 THEN nullif(i % 17, 1) END AS weight, 'n' || (i % 7)::text AS note,
        (i % 9 / 4.0)::float8 AS rate FROM generate_series(1, 400) g(i)""",
    "bills": """SELECT i AS id, nullif(i % 19 + 6, 8) AS customer, nullif(i % 5, 2) AS kind,
        CASE WHEN i % 19 <> 4 THEN nullif(i % 31 * 1.25, 0) END::numeric(12, 2) AS amount,
        (i % 11 * 1.5)::numeric * (CASE WHEN i % 2 = 0 THEN 1.0 ELSE 1 END) AS plain,
        (i::numeric * 1e30)::numeric(36, 0) AS wide, 9000000000000000000 - i AS huge,
        (i % 13 / 8.0)::float8 AS tax, 1.1::float8 ^ (i % 400 - 200) / 3 AS wild,
        i % 3 = 0 AS paid, 'r' || (i % 29)::text AS reference, i % 19 - 18 AS divisor
        FROM generate_series(1, 300) g(i)""",
    "notes": """SELECT i AS id, nullif(i % 6, 4) AS kind, nullif(i % 8, 7) AS pages
        FROM generate_series(1, 40) g(i)""",
}
PAIRS = "FROM orders o {} bills b ON b.customer = o.customer"
INNER, LEFT, FULL = (PAIRS.format(kind) for kind in ("JOIN", "LEFT JOIN", "FULL JOIN"))
TOTALS = "count(*), count(b.amount), sum(b.amount), avg(b.amount), sum(o.weight), avg(o.weight)"
QUERIES = {
    "inner": f"SELECT o.service, {TOTALS} {INNER} GROUP BY 1",
    "no groups": f"SELECT {TOTALS}, min(b.reference), max(o.note) {INNER}",
    "no rows": f"SELECT {TOTALS}, min(b.reference) {INNER} AND b.kind > o.service + 9",
    "both group": f"SELECT o.service, b.kind, {TOTALS} {INNER} GROUP BY 1, 2",
    "by the key": f"SELECT o.customer, {TOTALS} {LEFT} GROUP BY 1",
    "full": f"SELECT b.kind, {TOTALS} {FULL} GROUP BY 1",
    "padding counts": "SELECT o.service, sum(coalesce(b.kind, 100)),"
    f" count(*) FILTER (WHERE b.kind IS NULL), min(coalesce(b.kind, -1)) {LEFT} GROUP BY 1",
    "filters": "SELECT o.service, sum(b.amount) FILTER (WHERE b.paid),"
    f" count(*) FILTER (WHERE o.weight > 8), avg(b.kind) FILTER (WHERE o.weight > b.kind) {LEFT}"
    " GROUP BY 1",
    "numbers": "SELECT o.service, sum(b.plain), avg(b.plain), sum(b.huge), sum(b.wide / 1000),"
    f" avg(b.wide), sum(b.tax), avg(b.tax), sum(o.rate), max(b.tax) {LEFT} GROUP BY 1",
    "extremes": "SELECT o.service, min(b.amount), max(b.reference), bool_and(b.paid),"
    f" bool_or(b.paid), bit_or(b.kind), min(o.note) {FULL} GROUP BY 1",
    "both sides in a call": f"SELECT sum(o.weight * b.kind), count(*) {INNER}",
    "a product": "SELECT o.service, sum(o.weight * b.amount), sum(b.amount * -o.id),"
    f" sum(b.amount::numeric(24, 2) * o.weight), count(*) {FULL} GROUP BY 1",
    "a product in a chain": f"SELECT sum(b.amount * n.pages), sum(o.weight * b.amount) {LEFT}"
    " LEFT JOIN notes n ON n.kind = b.kind",
    "a residual": f"SELECT o.note, {TOTALS} {LEFT} AND b.kind <> o.service GROUP BY 1",
    "distinct calls": "SELECT o.service, count(DISTINCT b.kind), sum(DISTINCT o.weight),"
    f" sum(b.amount) {INNER} GROUP BY 1",
    "distinct": f"SELECT DISTINCT o.service, b.kind {LEFT}",
    "rollup": f"SELECT o.service, b.kind, {TOTALS} {INNER} GROUP BY ROLLUP (1, 2)",
    "chain": f"SELECT o.service, {TOTALS}, sum(n.pages) {INNER}"
    " JOIN notes n ON n.kind = b.kind GROUP BY 1",
    "outer chain": f"SELECT n.pages, {TOTALS}, avg(n.id) {FULL}"
    " LEFT JOIN notes n ON n.kind = b.kind GROUP BY 1",
    "exists": f"SELECT n.id FROM notes n WHERE EXISTS (SELECT 1 {INNER}"
    " WHERE b.kind = n.kind AND o.service = n.pages)",
    # Customer 24 has no orders, and only its bills have a divisor of 0.
    "dropped rows": f"SELECT o.service, sum(100 / b.divisor), count(*) {INNER} GROUP BY 1",
}
#: These see every row of the join.
STAYING = {
    "ordered": f"SELECT o.service, array_agg(b.kind ORDER BY b.kind) {INNER} GROUP BY 1",
    "spread": f"SELECT o.service, var_pop(b.kind) {INNER} GROUP BY 1",
    "volatile": f"SELECT o.service, count(*) {INNER} WHERE random() + b.id + o.id > 0 GROUP BY 1",
}
#: 300,000 rows a side make 9 billion pairs.
SIDE = "SELECT i AS id, i % 10 AS customer, i % 3 AS service FROM generate_series(1, 300000) g(i)"
CHASM = """SELECT a.service, count(*), sum(b.id) FROM many a JOIN many b USING (customer)
    GROUP BY 1"""
BY_HAND = """SELECT service, sum(a.n * b.n), sum(a.n * b.ids)
    FROM (SELECT customer, service, count(*) AS n FROM many GROUP BY 1, 2) a
    JOIN (SELECT customer, count(*) AS n, sum(id) AS ids FROM many GROUP BY 1) b USING (customer)
    GROUP BY 1"""


@pytest.fixture(scope="module")
def servers(tmp_path_factory):
    postgres = Postgres(timezone="UTC")
    try:
        with (
            Cluster(tmp_path_factory.mktemp("cluster"), [], 3) as cluster,
            psycopg.connect(postgres.url, autocommit=True) as referee,
        ):
            client = Client(cluster)
            for name, rows in TABLES.items():
                referee.execute(f"CREATE TABLE {name} AS {rows}")
                client.execute(f"CREATE TABLE {name} AS {rows}")
            client.execute(f"CREATE TABLE many AS {SIDE}")
            yield client, referee
            client.close()
    finally:
        postgres.close()


def texts(rows) -> Counter:
    """As text, so that the decimals of a `numeric` count too."""
    return Counter(map(str, map(tuple, rows)))


def pivoted_runs(client: Client, sql: str, wanted: int = 3) -> list:
    """Runs under chaos until that has moved an aggregate in so many runs. Returns all of them."""
    runs = []
    for seed in range(1, 60):
        runs.append(client.run(sql, pivot_chaos=seed, single_task="off"))
        wanted -= bool(runs[-1].pivots("aggregate_early"))
        if not wanted:
            return runs
    pytest.fail("the aggregate has seldom or never moved")


@pytest.mark.parametrize("sql", QUERIES.values(), ids=QUERIES)
def test_the_answer_is_that_of_postgresql(servers, sql):
    client, referee = servers
    expected = texts(referee.execute(sql).fetchall())
    for run in pivoted_runs(client, sql):
        assert texts(run.rows) == expected, [pivot.kind for pivot in run.adaptations]


def test_a_sum_of_floats_keeps_its_bits(servers):
    client, _ = servers
    terms = [term for (term,) in client.run(f"SELECT b.wild {INNER}").rows]
    assert math.fsum(terms) != sum(terms), "too easy to sum"
    for run in pivoted_runs(client, f"SELECT sum(b.wild) {INNER}", wanted=5):
        assert run.rows == [(math.fsum(terms),)]


@pytest.mark.parametrize("sql", STAYING.values(), ids=STAYING)
def test_an_aggregate_that_must_see_every_pair_stays(servers, sql):
    client, _ = servers
    runs = [client.run(sql, pivot_chaos=seed, single_task="off") for seed in range(1, 13)]
    assert not any(run.pivots("aggregate_early") for run in runs)


@pytest.mark.parametrize(
    ("sampling", "reason"), [("on", "the samples show"), ("off", "sealed at 300000 rows")]
)
def test_repeated_keys_move_the_aggregate_before_any_pair_is_made(servers, sampling, reason):
    client, _ = servers
    sql = CHASM
    if sampling == "off":
        # Without a sample, only statistics can tell that the probe side has the same few keys.
        client.execute("CREATE TABLE analyzed AS SELECT * FROM many")
        client.execute("ANALYZE analyzed")
        sql = CHASM.replace("many", "analyzed")
    run = client.run(sql, timeout_seconds=30, sampling=sampling)
    assert sorted(run.rows) == sorted(client.run(BY_HAND).rows)
    assert reason in run.pivots("aggregate_early")[0].reason


def test_a_sum_of_products_makes_no_pairs(servers):
    client, _ = servers
    sql = "SELECT sum(a.id::numeric(20, 1) * b.id) FROM many a JOIN many b USING (customer)"
    run = client.run(sql, timeout_seconds=30)
    assert run.rows == [(sum(sum(range(it, 300001, 10)) ** 2 for it in range(1, 11)),)]
    assert run.pivots("aggregate_early")


def test_one_busy_key_moves_it_once_its_pairs_are_counted(servers):
    client, _ = servers
    # Most keys are unique, so no count but that of the pairs shows the 10 billion that key 0 makes.
    side = "(SELECT service, id, CASE WHEN id > 200000 THEN 0 ELSE id END AS k FROM many)"
    run = client.run(
        f"SELECT count(*), sum(b.id) FROM {side} a JOIN {side} b USING (k)", timeout_seconds=30
    )
    busy, others = sum(range(200_001, 300_001)), sum(range(1, 200_001))
    assert run.rows == [(100_000**2 + 200_000, 100_000 * busy + others)]
    assert "it has made" in run.pivots("aggregate_early")[0].reason


def test_a_join_that_does_not_fan_out_keeps_its_plan(servers):
    client, _ = servers
    run = client.run("SELECT a.service, sum(b.id) FROM many a JOIN many b USING (id) GROUP BY 1")
    assert len(run.rows) == 3 and not run.pivots("aggregate_early")


def test_the_answer_outlives_its_coordinator_and_a_worker(tmp_path):
    """The answer is too long for the pipe, so the query still runs whenever the two are killed."""
    rows, groups, keys = 3_000_000, 3000, 10
    sql = f"""SELECT a.i % {groups}, count(*), sum(b.i), repeat('x', 10000)
        FROM generate_series(1, {rows}) a(i) JOIN generate_series(1, 100000) b(i)
        ON a.i % {keys} = b.i % {keys} GROUP BY 1"""
    with (
        Cluster(tmp_path / "cluster", workers=3, coordinators=2) as cluster,
        Shell(cluster.coordinators, sql) as shell,
    ):
        cluster.addresses = cluster.coordinators[1].doors
        with contextlib.closing(Client(cluster)) as watcher:
            wait_until(
                lambda: "aggregate_early" in [row.kind for row in log_of(watcher, shell.tag)],
                "the pivot",
            )
            cluster.workers[0].kill()
            cluster.coordinators[0].kill()
            answer = sorted(shell.rows(int, int, int, len))
            assert record_of(watcher, shell.tag).takeovers > 0
    each, sums = rows // groups, [sum(range(key or keys, 100_001, keys)) for key in range(keys)]
    assert answer == [(it, each * 10_000, each * sums[it % keys], 10_000) for it in range(groups)]
