"""Values that are equal and look different come out as PostgreSQL shows them."""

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


def test_n8_a_julian_day_has_all_of_its_decimals(agree):
    agree("""SELECT extract(julian FROM ts)::text, extract(julian FROM ts + interval '1 us')::text,
        extract(julian FROM ts::date)::text FROM t ORDER BY id""")
