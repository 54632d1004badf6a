"""Which plain numerics may be rounded to the 20 decimals of Flight SQL and of Parquet exports."""

from decimal import ROUND_HALF_UP, Decimal, localcontext

import psycopg
import pyarrow.parquet as pq
import pytest

from harness import flight
from harness.cluster import Cluster
from tests.bugs import known_issue

LONG = "0.1234567890123456789012345"
TABLES = f"""
CREATE TABLE t (id int, v numeric, price numeric, wide numeric(38, 25), l numeric[], s text);
INSERT INTO t VALUES (1, {LONG}, 1.25, {LONG}, ARRAY[1, {LONG}], '{LONG}');
CREATE TABLE kept AS SELECT 1.5 * (id / 7.0) * 1.01 AS v FROM t;
CREATE VIEW shown AS SELECT id, v AS w, price / 7 * 1.01 AS share FROM t
"""
#: A computed value of 22 decimals.
SHARE = "price / 7 * 1.01"

STORED = [
    *(
        f"SELECT {it} AS x FROM t"
        for it in [
            "v",
            "-v",
            "abs(v)",
            "v + 1",
            "v * id",
            "-1 * v * 2",
            "v * sign(v)",
            "v * CASE WHEN id > 0 THEN 1 ELSE -1 END",
            "sum(v * id)",
            "v + id * 2",
            "v + id / 2",
            "v + id * 1.5 * 0.5",
            "sum(v)",
            "max(v)",
            "array_agg(v)",
            "l",
            "l[2]",
            "unnest(l)",
            "named_struct('a', v)",
            "coalesce(v, 0)",
            "coalesce(v, 1 / 3.0)",
            f"CASE WHEN id = 1 THEN v ELSE {SHARE} END",
            "first_value(v) OVER (ORDER BY id / 3.0)",
            "(SELECT max(v) FROM t)",
            "wide + price",
            "s::numeric",
        ]
    ),
    f"SELECT '{LONG}'::numeric + price AS x FROM t",
    "SELECT * FROM kept",
    "SELECT w FROM shown",
    f"SELECT {SHARE} AS share, v FROM t",
    f"SELECT {SHARE} AS x FROM t UNION ALL SELECT v FROM t",
    "SELECT v FROM t GROUP BY ROLLUP (id, v)",
    "SELECT DISTINCT ON (id) v FROM t",
    f"SELECT b.v FROM (SELECT id, {SHARE} AS v FROM t) a JOIN t b USING (id)",
    f"SELECT v FROM (SELECT {SHARE} AS v FROM t) a FULL JOIN t b USING (v)",
    "SELECT x FROM t, LATERAL (SELECT v AS x) z",
    """WITH RECURSIVE r(n, a, b) AS (SELECT 1, 1 / 3.0, v FROM t
        UNION ALL SELECT n + 1, b, a FROM r WHERE n < 2) SELECT a FROM r""",
]
COMPUTED = [
    "SELECT 1 / 3.0 AS x",
    "SELECT (1 / 3.0) * (2 / 3.0) AS x",
    *(
        f"SELECT {it} AS x FROM t"
        for it in [
            "avg(id)",
            "avg(v)",
            "avg(v) OVER ()",
            "v / 3",
            "v * v",
            "v * price",
            "v ^ 2",
            "sqrt(v)",
            "id / 30000.0",
            f"price + {SHARE}",
            f"sum({SHARE})",
            f"coalesce({SHARE}, 0)",
            f"CASE WHEN v > 0 THEN {SHARE} END",
            f"(SELECT max({SHARE}) FROM t)",
            "round(v, 20)",
            "price",
            "1.500000000000000000000000::numeric",
        ]
    ),
    "SELECT share FROM shown ORDER BY w LIMIT 1",
    f"WITH q AS (SELECT id, {SHARE} AS v FROM t) SELECT q.v FROM t JOIN q USING (id)",
    f"SELECT {SHARE} AS x FROM t GROUP BY 1 UNION SELECT 0",
    f"SELECT DISTINCT x FROM (SELECT unnest(ARRAY[{SHARE}]) AS x FROM t) z",
]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    allowed = [tmp_path_factory.getbasetemp()]
    with Cluster(tmp_path_factory.mktemp("cluster"), allow=allowed, workers=2) as cluster:
        with cluster.connect() as db:
            db.execute(TABLES)
        yield cluster


@pytest.fixture(params=["flight", "file", "folder"])
def take(request, cluster, tmp_path):
    """Gives the answer to a query as an Arrow table, by one of the ways out."""

    def take(sql: str):
        if request.param == "flight":
            with flight.connect(cluster) as connection, connection.cursor() as cursor:
                cursor.execute(sql)
                return cursor.fetch_arrow_table()
        path = f"{tmp_path}/out" + (".parquet" if request.param == "file" else "/")
        with cluster.connect() as db:
            db.execute(f"COPY ({sql}) TO '{path}' (FORMAT parquet)")
        return pq.read_table(path)

    return take


@pytest.mark.parametrize("sql", STORED)
def test_q62_a_stored_numeric_is_not_rounded(take, tmp_path, sql):
    with pytest.raises(Exception, match=r"with 2\d decimals would be rounded") as refusal:
        take(sql)
    assert "round(column, 20)" in str(refusal.value)
    assert isinstance(refusal.value, psycopg.errors.NumericValueOutOfRange) or refusal.match(
        "22003"
    )
    assert not list(tmp_path.rglob("*.parquet"))


@pytest.mark.parametrize("sql", COMPUTED)
def test_q62_a_computed_numeric_has_20_decimals(take, cluster, sql):
    with cluster.connect() as db, localcontext(prec=60):
        wanted = {it.quantize(Decimal("1e-20"), ROUND_HALF_UP) for (it,) in db.execute(sql)}
    table = take(sql)
    assert set(table[0].to_pylist()) == wanted
    assert not any(b"pivotwell" in key for key in table.schema.field(0).metadata or {})


@known_issue("a share beside a stored numeric is refused", fails_with="would be rounded")
def test_n43_a_computed_value_is_rounded_beside_a_stored_one(take):
    table = take(f"SELECT coalesce({SHARE}, price) AS x FROM t")
    assert table[0].to_pylist() == [Decimal("0.18035714285714285714")]


JULIAN = "extract(julian FROM timestamp '2024-01-01 00:00:01')"


def test_sql36_a_stored_julian_day_is_taken(take, cluster):
    with cluster.connect() as connection:
        connection.execute(f"CREATE OR REPLACE TABLE days AS SELECT {JULIAN} AS x")
    assert take("SELECT x FROM days")[0].to_pylist() == [Decimal("2460311.00001157407407407407")]


def test_q62_the_hints_ways_keep_every_digit(take):
    table = take("SELECT v::text AS a, v::numeric(38, 25) AS b FROM t")
    assert table.to_pylist() == [{"a": LONG, "b": Decimal(LONG)}]


def test_q62_wide_decimals_keep_38_decimals_and_round_no_more(cluster):
    wide = {"adbc.flight.sql.rpc.call_header.pivotwell.arrow_numeric": "decimal256"}
    with flight.connect(cluster, **wide) as connection, connection.cursor() as cursor:
        cursor.execute("SELECT v FROM t")
        assert cursor.fetchall() == [(Decimal(LONG),)]
        with pytest.raises(Exception, match="41 decimals would be rounded"):
            cursor.execute("SELECT v + 1e-41 FROM t")
            cursor.fetchall()
