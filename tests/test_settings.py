"""`SET`, `SHOW` and `RESET`, and the settings that a client connects with."""

import psycopg
import pytest
from psycopg import errors


def show(connection: psycopg.Connection, name: str) -> str:
    return connection.execute(f"SHOW {name}").fetchone()[0]


@pytest.mark.parametrize(
    ("name", "default", "given", "shown"),
    [
        ("pivotwell.adaptive", "on", "off", "off"),
        ("pivotwell.adaptive", "on", "'FALSE'", "off"),
        ("Pivotwell.File_Statistics", "on", "0", "off"),
        ("pivotwell.divergence_threshold", "4", "'2.5'", "2.5"),
        ("pivotwell.broadcast_limit", "auto", "'10MB'", "10MB"),
        ("pivotwell.broadcast_limit", "auto", "64KiB", "64KiB"),
        ("pivotwell.broadcast_limit", "auto", "1", "1"),
        ("pivotwell.join_strategy", "auto", "SHUFFLE", "shuffle"),
        ("pivotwell.join_order", "auto", '"written"', "written"),
        ("pivotwell.shuffle_route", "auto", "GRID", "grid"),
        ("pivotwell.pivot_chaos", "0", "42", "42"),
        ("statement_timeout", "0", "90000", "90s"),
        ("statement_timeout", "0", "'2 min'", "2min"),
        ("application_name", "", "'Peak Hour''s'", "Peak Hour's"),
        ("extra_float_digits", "1", "3", "3"),
        ("search_path", '"$user", public', """Sales, "Q1", 'a, b'""", 'sales, "Q1", "a, b"'),
        ("TIME ZONE", "UTC", "'asia/tokyo'", "Asia/Tokyo"),
    ],
)
def test_a_variable_is_set_shown_and_reset(connection, name, default, given, shown):
    for reset in [f"RESET {name}", f"SET {name} TO DEFAULT", "RESET ALL", "DISCARD ALL"]:
        connection.execute(f"SET {name} = {given}")
        assert show(connection, name) == shown
        connection.execute(reset)
        assert show(connection, name) == default


@pytest.mark.parametrize(
    ("assignment", "error"),
    [
        ("pivotwell.adaptive = maybe", errors.InvalidParameterValue),
        ("pivotwell.divergence_threshold = 0.5", errors.InvalidParameterValue),
        ("pivotwell.divergence_threshold = 'NaN'", errors.InvalidParameterValue),
        ("pivotwell.broadcast_limit = '-1'", errors.InvalidParameterValue),
        ("pivotwell.join_strategy = fastest", errors.InvalidParameterValue),
        ("statement_timeout = '3 weeks'", errors.InvalidParameterValue),
        ("pivotwell.adaptiv = on", errors.UndefinedObject),
        ("datafusion.execution.batch_size = 1", errors.UndefinedObject),
        ("TIME ZONE 'Asia/Atlantis'", errors.InvalidParameterValue),
        ("pivotwell.adaptive =", errors.SyntaxError),
    ],
)
def test_a_bad_setting_changes_nothing(connection, assignment, error):
    before = connection.execute("SHOW ALL").fetchall()
    with pytest.raises(error):
        connection.execute(f"SET {assignment}")
    assert connection.execute("SHOW ALL").fetchall() == before


def test_a_transaction_scopes_settings(connection):
    connection.execute("BEGIN; SET pivotwell.pivot_chaos = 1; ROLLBACK")
    assert show(connection, "pivotwell.pivot_chaos") == "0"
    connection.execute("BEGIN; SET pivotwell.pivot_chaos = 2; SET LOCAL pivotwell.pivot_chaos = 3")
    assert show(connection, "pivotwell.pivot_chaos") == "3"
    connection.execute("COMMIT")
    assert show(connection, "pivotwell.pivot_chaos") == "2"


def test_the_settings_of_the_connection_are_its_defaults(small, connection):
    options = "-c pivotwell.adaptive=off --statement-timeout=5s"
    with small.cluster.connect(options=options, application_name="report") as other:
        other.execute("SET pivotwell.adaptive = on; RESET ALL")
        names = ["pivotwell.adaptive", "statement_timeout", "application_name"]
        assert [show(other, name) for name in names] == ["off", "5s", "report"]
        assert show(connection, "pivotwell.adaptive") == "on"


def test_a_bad_setting_refuses_the_connection(small):
    with pytest.raises(psycopg.OperationalError, match="pivotwell.adaptive"):
        small.cluster.connect(options="-c pivotwell.adaptive=maybe")


def test_a_setting_reaches_the_planner(small):
    join = "SELECT count(*) FROM a JOIN b USING (k)"
    assert small.check(join, join_strategy="broadcast", adaptive="off").record.bytes_broadcast
    assert not small.check(join, join_strategy="shuffle", adaptive="off").record.bytes_broadcast
