"""Row groups that the planner leaves out of a scan never hold a row of the answer."""

import datetime
import decimal
import random

import pyarrow
import pyarrow.parquet
import pytest

from harness.cluster import Cluster
from harness.database import Database
from harness.datasets import DataSet

ROWS = 60_000
#: How the nth row's value grows with n. Most share their first sixteen bytes or cross zero.
COLUMNS = {
    "whole": lambda n: n // 3 - 9_000,
    "day": lambda n: datetime.date(1969, 1, 1) + datetime.timedelta(n // 50),
    "amount": lambda n: decimal.Decimal(n - 30_000) / 100,
    "short": lambda n: f"é{n:06}" if n > 50_000 else f"{n:06}",
    "long": lambda n: f"a long common prefix {n:06}",
}


@pytest.fixture(scope="module")
def ordered(tmp_path_factory):
    folder = tmp_path_factory.mktemp("ordered")
    (folder / "ordered").mkdir()
    # One row group is all NULL, and the others have a few.
    present = [n % 97 != 0 and not 5_000 <= n < 6_000 for n in range(ROWS)]
    columns = {
        name: [value(n) if present[n] else None for n in range(ROWS)]
        for name, value in COLUMNS.items()
    }
    table = pyarrow.table({"n": range(ROWS), **columns})
    pyarrow.parquet.write_table(table, folder / "ordered/all.parquet", row_group_size=1_000)
    with (
        Cluster(tmp_path_factory.mktemp("cluster"), [folder]) as cluster,
        Database(cluster, DataSet(folder)) as database,
    ):
        yield database


def literal(column: str, n: int) -> str:
    value = COLUMNS[column](n)
    return {"whole": "{}", "amount": "{:.2f}", "day": "DATE '{}'"}.get(column, "'{}'").format(value)


@pytest.mark.parametrize("column", COLUMNS)
def test_filters_at_the_edges_of_row_groups(ordered, column):
    draw = random.Random(column)
    for form in [
        "{c} = {a}",
        "{c} < {a}",
        "{a} <= {c}",
        "{c} BETWEEN {a} AND {b}",
        "{c} IN ({a}, {b}, NULL)",
        "{c} NOT IN ({a}, {b})",
        "{c} = {a} OR {c} > {b}",
        "{c} = {a} OR {c} IS NULL",
        "{c} = {a} OR n = 7",
    ]:
        a, b = sorted(draw.randrange(1, 60) * 1_000 + draw.choice([-1, 0]) for _ in range(2))
        condition = form.format(c=column, a=literal(column, a), b=literal(column, b))
        ordered.check(f"SELECT count(*), sum(n) FROM ordered WHERE {condition}")


@pytest.mark.parametrize("column", COLUMNS)
@pytest.mark.parametrize("chaos", [0, 1, 2])
def test_the_keys_of_a_sealed_side(ordered, column, chaos):
    for join in ["a.{c} = b.{c}", "a.{c} IS NOT DISTINCT FROM b.{c}"]:
        ordered.check(
            f"SELECT count(*), sum(b.n) FROM ordered a JOIN ordered b ON {join.format(c=column)} "
            "WHERE a.n IN (6999, 7000, 8051, 9000)",
            pivot_chaos=chaos,
        )
