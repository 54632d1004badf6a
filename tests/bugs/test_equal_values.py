"""Values that are equal and look different come out as PostgreSQL shows them."""

import pytest

from tests.bugs import known_issue
from tests.bugs.test_sql import agree, cases, ours, referee, servers

__all__ = ["agree", "ours", "referee", "servers"]

ZEROS = "(SELECT id * 0::float8 AS plus, -(id * 0::float8) AS minus FROM t WHERE id = 1) s"


@cases(
    nullif=f"SELECT concat_ws(' ', nullif(minus, 1), nullif(minus, plus)) FROM {ZEROS}",
    greatest=f"SELECT concat_ws(' ', greatest(plus, minus), greatest(minus, plus)) FROM {ZEROS}",
    least=f"SELECT concat_ws(' ', least(plus, minus), least(NULL, minus, plus)) FROM {ZEROS}",
    constants="SELECT concat_ws(' ', nullif('-0'::real, 1), least(0::real, '-0', 'NaN'))",
    drawn_numeric="SELECT nullif((random() * 0)::numeric + 1.500, id + 0.5)::text "
    "FROM t ORDER BY id",
    drawn_interval="SELECT nullif(interval '1 day' * (id + random() * 0), '24 hours') "
    "FROM t ORDER BY id",
)
def test_n8_a_choice_yields_its_operand_as_it_is(agree, sql):
    agree(sql)


def test_sql36_a_julian_day_is_postgres_own_to_20_decimals(agree):
    agree("""SELECT extract(julian FROM ts)::numeric(30, 20)::text,
        extract(julian FROM ts + interval '1 us')::numeric(30, 20)::text,
        extract(julian FROM ts::date)::text FROM t ORDER BY id""")


@known_issue("a Julian day has 20 decimals", fails_with="AssertionError")
def test_n8_a_julian_day_has_all_of_its_decimals(agree):
    agree("""SELECT extract(julian FROM ts)::text, extract(julian FROM ts + interval '1 us')::text,
        extract(julian FROM ts::date)::text FROM t ORDER BY id""")


BOTH_ZEROS = "(SELECT x FROM t, unnest('{0,-0,0,-0,1,1,1}'::float8[]) x WHERE id = 1) s"


@cases(
    stored=f"SELECT mode() WITHIN GROUP (ORDER BY x) = 0 FROM {BOTH_ZEROS}",
    falling=f"SELECT mode() WITHIN GROUP (ORDER BY x::real DESC) = 0 FROM {BOTH_ZEROS}",
    constant="SELECT mode() WITHIN GROUP (ORDER BY x) = 0 "
    "FROM unnest('{0,-0,0,-0,1,1,1}'::float8[]) x",
)
def test_run20_a_mode_counts_both_zeros_as_one_value(agree, sql):
    agree(sql)


@pytest.mark.parametrize(
    "value",
    ["x", "x::real", "ARRAY[x]", "ROW(x, 1)", "(x::int || repeat('.0', s.n::int % 2))::numeric"],
)
@pytest.mark.parametrize(
    "frame", ["", "ORDER BY s.n DESC ROWS BETWEEN 9 PRECEDING AND 9 FOLLOWING"]
)
def test_sql32_a_window_of_distinct_values_has_equal_ones_once(ours, value, frame):
    rows = "t, unnest('{0,-0,1,1}'::float8[]) WITH ORDINALITY s (x, n) WHERE id = 1"
    calls = [f"{name}(DISTINCT {value}) OVER ({frame})" for name in ("count", "array_agg")]
    sql = f"SELECT DISTINCT {calls[0]}, array_length({calls[1]}, 1) FROM {rows}"
    assert ours.execute(sql).fetchall() == [(2, 2)]
