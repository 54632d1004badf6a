import pytest


@pytest.fixture
def view(connection):
    """The name of a view over `a`."""
    connection.execute("CREATE VIEW big_a AS SELECT id, s AS word FROM a WHERE v >= 30")
    yield "big_a"
    connection.execute("DROP VIEW big_a")
