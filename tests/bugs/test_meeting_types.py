"""Values meet in PostgreSQL's type, whether they are written out or bound."""

import psycopg
import pyarrow
import pytest

from harness import flight
from tests.bugs.test_kept_values import cluster
from tests.bugs.test_sql import agree, ours, referee, servers

__all__ = ["agree", "cluster", "ours", "referee", "servers"]

TABLE = """
CREATE TABLE s (id int, ref text, code char(5), kg real, day date, at timestamp, j jsonb,
    rates float8[], loads real[], days date[], seen timestamptz[], tags text[]);
INSERT INTO s VALUES
    (1, 'A-007', 'LHR', 0.1, '2024-03-05', '2024-03-05', '{"1": "one"}', '{1e-20}', '{1234567}',
        '{2024-01-01}', '{2024-10-27 00:30Z}', '{02}'),
    (2, 'B-170', 'MAN', 20, '2024-03-05', '2024-03-05 15:00', '{}', NULL, NULL, '{}', NULL, '{}')
"""


@pytest.fixture(scope="module")
def bound(servers):
    """Compares the rows for these values. A `str` is sent without a type."""

    def bound(sql: str, *values) -> None:
        expected, got = (psycopg.RawCursor(it).execute(sql, values).fetchall() for it in both)
        assert sorted(got, key=repr) == sorted(expected, key=repr)

    both = [psycopg.connect(url, autocommit=True) for url in servers]
    with both[0], both[1]:
        for connection in both:
            connection.execute(f"SET TIME ZONE 'Europe/Berlin'; {TABLE}")
        yield bound


@pytest.mark.parametrize(
    "first, later, value",
    [
        ("ref LIKE '%' || $1 || '%'", "id = $1::int", "007"),
        ("ref LIKE $1", "id = $1::int", "02"),
        ("ref ~ $1", "id = $1::int", "007"),
        ("lower($1)", "id = $1::int", "02"),
        ("concat(ref, $1::text)", "id = $1::int", "02"),
        ("$1 = ANY (tags)", "id = $1::int", "02"),
        ("$1 = ''", "id = $1::int", "2"),
        ("nullif($1, '')", "id = $1::int", "02"),
        ("j ->> $1", "id = $1::int", "1"),
        ("to_timestamp($1)", "$1 / 60", "90"),
        ("$1 AT TIME ZONE 'UTC'", "$1::date", "2024-03-05 12:00Z"),
        ("age($1, at)", "$1::date", "2024-03-05 16:00"),
        ("$1 > ALL (SELECT at FROM s)", "$1::date", "2024-03-05 16:00"),
        ("date_bin('2 hours', at, $1)", "$1::date", "2024-03-05 01:00"),
        ("generate_series($1, at, interval '5 hours')", "$1::date", "2024-03-05 01:00"),
    ],
)
def test_cli9_a_parameter_has_the_type_of_its_first_use(bound, first, later, value):
    bound(f"SELECT {first}, {later} FROM s", value)


@pytest.mark.parametrize(
    "one, other", [("rates", "ARRAY[0.0]"), ("loads", "ARRAY[0.5]"), ("seen", "days")]
)
def test_cli10_arrays_meet_as_their_items_do(bound, one, other):
    bound(f"SELECT coalesce({one}, {other}), CASE id WHEN 2 THEN {other} ELSE {one} END FROM s")
    bound(f"SELECT {other} FROM s UNION SELECT {one} FROM s")
    bound(f"SELECT v.* FROM s, LATERAL (VALUES ({other}), ({one})) v")
    bound(f"SELECT ARRAY[{other}, {one}] FROM s WHERE id = 1")


@pytest.mark.parametrize("own", ["at, at + interval '1h'", "at, interval '1h'", "day - 1, day"])
def test_cli11_a_bound_of_overlaps_keeps_its_time(bound, own):
    sql = f"SELECT id, ({own}) OVERLAPS ({{}}, day + 1) FROM s"
    for start in ("2024-03-05 12:00", "2024-03-04 12:00"):
        bound(sql.format(f"'{start}'"))
        bound(sql.format("$1"), start)


@pytest.mark.parametrize("own", ["day, day + 2", "at, at"])
def test_sql8_overlaps_takes_a_period_of_two_constants(bound, own):
    bound(f"SELECT id, ({own}) OVERLAPS ('2024-03-01', '2024-03-05 01:00') FROM s")
    bound(f"SELECT id, ({own}) OVERLAPS ($1, $2) FROM s", "2024-03-01", "2024-03-05 01:00")


@pytest.mark.parametrize(
    "key, value",
    [("id / {}", 2), ("id > {}", "1"), ("date_trunc({}, at)", "day"), ("{}::text", "x")],
)
def test_cli12_parameters_of_equal_value_are_different_keys(bound, key, value):
    keys = f"{key.format('$1')}, {key.format('$2')}"
    for sets in (f"ROLLUP ({keys})", "CUBE (1, 2)"):
        bound(f"SELECT {keys}, grouping({keys}), count(*) FROM s GROUP BY {sets}", value, value)


def test_cli12_a_parameter_is_a_key_only_if_it_is_listed(bound, agree):
    bound("SELECT $1::text, $2::text, count(*) FROM s GROUP BY ROLLUP (1)", "x", "x")
    agree("""PREPARE p (text) AS SELECT $1, id FROM s GROUP BY ROLLUP ($1, id)
        HAVING grouping($1) = 1;
        EXECUTE p ('x')""")


def test_cli17_an_array_keeps_its_type_under_any(bound):
    bound("SELECT kg = ANY (ARRAY[$1::numeric, $2::numeric]) FROM s", "0.1", "5")
    bound("SELECT code = ANY ($1::text[]) FROM s", '{"LHR  ",a}')
    bound("""SELECT code = ANY ('{"LHR  ",a}'::text[]) FROM s""")
    bound("SELECT at <> ALL (ARRAY[date '2000-01-01', '2024-03-05 00:30']) FROM s")


def test_cli15_bytes_of_a_fixed_size_are_bytes(cluster):
    hashes = pyarrow.record_batch({"h": pyarrow.array([b"LHR"], pyarrow.binary(3))})
    with flight.connect(cluster) as connection, connection.cursor() as cursor:
        cursor.execute("SELECT length($1), $1::text", hashes)
        assert cursor.fetchall() == [(3, r"\x4c4852")]


def test_cli16_a_question_mark_needs_no_space(cluster):
    with flight.connect(cluster) as connection, connection.cursor() as cursor:
        cursor.execute("SELECT * FROM generate_series(1, 9) LIMIT?OFFSET ?", [2, 1])
        assert cursor.fetchall() == [(2,), (3,)]
        with pytest.raises(connection.Error, match="both"):
            cursor.execute("SELECT $1, ?", [1])
