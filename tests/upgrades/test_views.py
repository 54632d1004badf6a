"""A view whose text is read otherwise by now keeps its columns, and gets PostgreSQL's rows.

`python -m tests.upgrades.test_views PROGRAM` has the program of 3936fd77 make the archive again.
"""

import sys
import tarfile
import tempfile
from pathlib import Path

import pytest

from tests.upgrades import HERE, ask, cluster_in

ARCHIVE = HERE / "views_of_3936fd77.tar.gz"
TABLES = """
CREATE TABLE customers AS SELECT n AS customer, 'c' || n AS name FROM generate_series(1, 3) n;
CREATE TABLE shipments AS
    SELECT n + 10 AS shipment, n AS customer, ARRAY[n, -n] AS stops FROM generate_series(1, 3) n;
CREATE TABLE depots AS SELECT * FROM (VALUES (11, 'Hull'), (99, 'Leeds')) v (shipment, name);
CREATE TABLE scans AS SELECT shipment, 7 AS gate FROM depots
"""
BOTH = "customers NATURAL JOIN shipments"
#: The definition of each view, and then the names of its columns and its rows.
VIEWS = {
    "subscript": ("AS SELECT s.stops[2] FROM shipments s ORDER BY stops LIMIT 1", "s", "-3"),
    "inner_name": (
        "AS SELECT max(s), (SELECT s.stops[1] FROM shipments s ORDER BY s LIMIT 1)"
        " FROM (SELECT s.stops[2] FROM shipments s) q",
        *("max s", "-1 1"),
    ),
    "of_view": ("AS SELECT s + 1 AS t FROM subscript", "t", "-2"),
    "beside_column": (
        "AS SELECT s.stops, s.stops[1], 1::float(10) FROM shipments s WHERE customer = 1",
        *("stops s float8", "{1,-1} 1 1"),
    ),
    "natural_star": (
        f"AS SELECT * FROM {BOTH} JOIN depots USING (shipment)",
        *("customer name shipment stops", "1 c1 11 {1,-1}"),
    ),
    "natural_listed": (
        f"(a, b, c) AS SELECT * FROM {BOTH} RIGHT JOIN scans USING (shipment)",
        *("a b c stops gate", "1 c1 11 {1,-1} 7", "None None 99 None 7"),
    ),
    "matched": ("AS SELECT name FROM customers WHERE name ~ '^' || 'c' || 2", "name", "c2"),
    "qualified": ("AS SELECT count(*) FROM pg_catalog.customers", "count", "3"),
    "series": ("AS SELECT * FROM generate_series(1, 1), generate_series(5, 5) g", "value g", "1 5"),
}


def lines(cluster, sql: str) -> list[str]:
    answer = ask(cluster, "root", sql)
    assert "error" not in answer, (sql, answer)
    return [" ".join(answer["columns"]), *sorted(" ".join(map(str, it)) for it in answer["rows"])]


@pytest.fixture
def upgraded(tmp_path):
    with tarfile.open(ARCHIVE) as archive:
        archive.extractall(tmp_path, filter="data")
    with cluster_in(tmp_path, catalog="sqlite") as cluster:
        yield cluster


def test_old_views_are_upgraded_once_and_new_ones_never(upgraded):
    def read() -> dict:
        return {name: lines(upgraded, f"SELECT * FROM {name}") for name in VIEWS}

    expected = {name: rest for name, (_, *rest) in VIEWS.items()}
    assert read() == expected
    for name in ("subscript", "natural_listed"):
        lines(upgraded, f"CREATE OR REPLACE VIEW new_{name} {VIEWS[name][0]}")
    upgraded.stop()
    upgraded.start()
    assert read() == expected
    assert lines(upgraded, "SELECT * FROM new_subscript") == ["stops", "-3"]
    assert lines(upgraded, "SELECT a FROM new_natural_listed") == ["a", "11", "99"]


def test_old_views_stay_upgraded_when_their_tables_are_renamed(upgraded):
    lines(upgraded, "ALTER TABLE shipments RENAME TO cargo")
    lines(upgraded, "CREATE TABLE shipments AS SELECT 0 AS customer")
    lines(upgraded, "ALTER TABLE scans RENAME COLUMN gate TO door")
    upgraded.stop()
    upgraded.start()
    for name, (_, *expected) in VIEWS.items():
        assert lines(upgraded, f"SELECT * FROM {name}") == expected, name


def make(program: str, folder: Path) -> None:
    with cluster_in(folder, program=program, catalog="sqlite") as cluster, cluster.connect() as db:
        db.execute(TABLES)
        for name, (definition, *_) in VIEWS.items():
            db.execute(f"CREATE VIEW {name} {definition}")

    def kept(member: tarfile.TarInfo) -> tarfile.TarInfo | None:
        return None if member.name.endswith((".log", ".json", "certificates", "logs")) else member

    with tarfile.open(ARCHIVE, "w:gz") as archive:
        archive.add(cluster.folder, "cluster", filter=kept)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        make(sys.argv[1], Path(scratch))
