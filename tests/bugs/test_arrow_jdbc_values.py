"""A value that Arrow's JDBC driver binds should arrive as itself, or be refused."""

import pytest

from harness import maven
from tests.bugs import known_issue
from tests.bugs.test_arrow_java import (
    ADBC,
    ARROW_IMPORTS,
    OPT_IN,
    cluster,
    db,
    each_jdbc,
    java,
    jdbc,
)

__all__ = ["cluster", "db", "java", "jdbc"]

AT = 'Timestamp.from(java.time.Instant.parse("{}"))'.format
DECIMAL = 'new java.math.BigDecimal("{}")'.format
IN_UTC = 'Calendar.getInstance(TimeZone.getTimeZone("UTC"))'
NOON, REPEATED = "2024-03-01T12:00:00Z", "2024-10-27T00:30:00Z"
#: A column's type, and a call whose value the driver changes.
CHANGED = [
    ("timestamptz", f"setTimestamp(1, {AT(NOON)}, {IN_UTC})"),
    ("timestamptz", f"setTimestamp(1, {AT(REPEATED)})"),
    ("timestamp", 'setTimestamp(1, Timestamp.valueOf("2024-03-01 10:20:30.456789"))'),
    ("date", 'setDate(1, java.sql.Date.valueOf("1500-01-01"))'),
    ("date", 'setDate(1, java.sql.Date.valueOf("0001-01-01"))'),
    ("date", "setDate(1, new java.sql.Date(-43200000L))"),
    ("date", "setInt(1, 20240301)"),
    ("time", 'setDate(1, java.sql.Date.valueOf("2024-03-01"))'),
    ("int", "setLong(1, 5000000000L)"),
    ("smallint", "setInt(1, 70000)"),
    ("bigint", "setDouble(1, 1.7)"),
    ("bigint", 'setBigDecimal(1, new java.math.BigDecimal("18446744073709551617"))'),
    ("int[]", 'setArray(1, c.createArrayOf("BIGINT", new Long[] {5000000000L}))'),
    ("float8", f"setBigDecimal(1, {DECIMAL('1e400')})"),
    ("real", f"setBigDecimal(1, {DECIMAL('-1e400')})"),
    ("float8", f"setObject(1, {DECIMAL('1e40')}, Types.REAL)"),
    ("float8[]", f'setArray(1, c.createArrayOf("DECIMAL", new Object[] {{{DECIMAL("1e400")}}}))'),
]
#: A column's type, the parameter, the call that binds it, and its value.
KEPT = [
    ("text", "?", 'setString(1, "é ")', "é "),
    ("boolean", "?", "setBoolean(1, true)", "true"),
    ("float8", "?", "setDouble(1, 0.1)", "0.1"),
    ("float8", "?::text::float8", 'setString(1, "-Infinity")', "-Infinity"),
    ("numeric", "?", 'setBigDecimal(1, new java.math.BigDecimal("1.25").setScale(20))', "1.25"),
    ("date", "?::text::date", 'setString(1, "1582-10-15")', "1582-10-15"),
    ("time", "?::text::time", 'setString(1, "12:34:56")', "12:34:56"),
    ("bigint", "?::text::bigint", 'setString(1, "9007199254740993")', "9007199254740993"),
    ("timestamptz", "?::text::timestamptz", f'setString(1, "{REPEATED}")', REPEATED),
    ("int", "?", "setNull(1, Types.INTEGER)", None),
]


def insert(jdbc, db, cases) -> list[str]:
    """Inserts each value into a table of its own, and returns a line for each."""
    body = ""
    for at, (own, parameter, call) in enumerate(cases):
        db.execute(f"CREATE OR REPLACE TABLE bound{at} (x {own})")
        body += f"""attempt(() -> {{
            var it = c.prepareStatement("INSERT INTO bound{at} VALUES ({parameter})");
            it.{call};
            it.executeUpdate();
        }});"""
    return jdbc(body, f"{OPT_IN}&timezone=Europe/Berlin", "Europe/Berlin")


@each_jdbc
@known_issue(
    "k81: Arrow's JDBC driver converts a value to its parameter's type before it sends it",
    fails_with="stored wrongly: 2024-03-01 11:00:00",
)
def test_a_value_that_the_driver_changes_is_not_stored(jdbc, db):
    insert(jdbc, db, [(own, "?", call) for own, call in CHANGED])
    tables = (db.execute(f"SELECT x::text FROM bound{at}") for at in range(len(CHANGED)))
    wrong = [str(stored) for table in tables for (stored,) in table]
    assert not wrong, f"stored wrongly: {', '.join(wrong)}"


@pytest.mark.parametrize("version", ["19.0.0"])
def test_an_integer_that_is_too_large_for_its_column_is_refused(jdbc, db):
    cases = [("int", "?", "setLong(1, 5000000000L)"), ("smallint", "?", "setInt(1, 70000)")]
    for at, line in enumerate(insert(jdbc, db, cases)):
        assert "22003" in line and db.execute(f"SELECT x FROM bound{at}").fetchall() == [], line


@each_jdbc
def test_other_values_are_stored_as_themselves(jdbc, db):
    assert insert(jdbc, db, [case[:3] for case in KEPT]) == ["ok"] * len(KEPT)
    for at, (own, _, _, value) in enumerate(KEPT):
        is_same = f"SELECT x IS NOT DISTINCT FROM %s::text::{own} FROM bound{at}"
        assert db.execute(is_same, [value]).fetchall() == [(True,)], own


@each_jdbc
@known_issue(
    "Arrow's JDBC driver sends a value that looks right and is not the one that was set",
    fails_with="stored wrongly: old old old old 0( None)?\n",
)
def test_a_value_that_the_driver_drops_is_not_replaced_by_another(jdbc, db):
    old, stream = (
        'setString(1, "old"); it.',
        'setCharacterStream(1, new java.io.StringReader("new"))',
    )
    cases = [
        ("text", old + 'setNull(1, Types.VARCHAR, "text")', None),
        ("text", old + 'setObject(1, "new", Types.VARCHAR, 0)', "new"),
        ("text", old + 'setClob(1, new java.io.StringReader("new"))', "new"),
        ("text", old + stream, "new"),
        ("float8", f"setBigDecimal(1, {DECIMAL('1e-400')})", "1e-400"),
        ("text", stream, "new"),
    ]
    insert(jdbc, db, [(own, "?", call) for own, call, _ in cases])
    wrong = [
        str(stored)
        for at, (_, _, meant) in enumerate(cases)
        for (stored,) in db.execute(f"SELECT x::text FROM bound{at}")
        if stored != meant
    ]
    assert not wrong, f"stored wrongly: {' '.join(wrong)}"


@pytest.mark.parametrize(
    "version",
    [
        pytest.param(
            "18.3.0",
            marks=known_issue(
                "k81: version 18 of Arrow's JDBC driver cuts any number to its parameter's type",
                fails_with=r"found: \['true', 'true', 'true', 'true'\]",
            ),
        ),
        "19.0.0",
    ],
)
def test_a_bound_number_finds_no_other_number(jdbc, db):
    found = jdbc("""
        var find = c.prepareStatement("SELECT a FROM t WHERE a = ?");
        find.setLong(1, 4294967297L); System.out.println(find.executeQuery().next());
        find.setDouble(1, 1.7); System.out.println(find.executeQuery().next());
        var real = c.prepareStatement("SELECT a FROM t WHERE (a / 10.0)::real = ?");
        real.setDouble(1, 0.1); System.out.println(real.executeQuery().next());
        real.setFloat(1, 0.1f); System.out.println(real.executeQuery().next());""")
    assert found == ["false", "false", "false", "true"], f"found: {found}"


def test_flight_sql_client_binds_the_columns_that_it_was_told_of(java, db):
    lines = java(
        maven.class_path(ADBC),
        """
        var allocator = new RootAllocator();
        var flight = FlightClient.builder(allocator, Location.forGrpcInsecure(host, port)).build();
        var c = new FlightSqlClient(flight);
        var find = c.prepare("SELECT a FROM t WHERE a = ?");
        var values = VectorSchemaRoot.create(find.getParameterSchema(), allocator);
        ((IntVector) values.getVector(0)).setSafe(0, 1);
        values.setRowCount(1);
        find.setParameters(values);
        var rows = c.getStream(find.execute().getEndpoints().get(0).getTicket());
        while (rows.next()) System.out.println(rows.getRoot().getVector(0));""",
        ARROW_IMPORTS,
    )
    assert lines == ["[1]"]
