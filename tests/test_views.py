"""A view means at every use what it meant when it was made, wherever it is used."""

import contextlib
import sqlite3
import uuid

import psycopg
import pytest

from harness.cluster import Cluster

SMALL = {"workers": 2, "slots": 1, "memory": "256MiB", "disk": "200MB"}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("views"), **SMALL) as cluster:
        yield cluster


@pytest.fixture
def run(cluster):
    """Runs SQL in which `{t}`, `{u}`, `{v}` and `{w}` are the test's own names."""
    names = {letter: f"{letter}_{uuid.uuid4().hex[:8]}" for letter in "tuvw"}
    with cluster.connect() as connection:

        def run(sql: str) -> list[tuple] | None:
            cursor = connection.execute(sql.format(**names))
            return sorted(cursor.fetchall()) if cursor.description else None

        run("CREATE TABLE {t} AS SELECT i id, i * 10 x, i * 100 y FROM generate_series(1, 3) g(i)")
        run("CREATE TABLE {u} AS SELECT 2 id, 7 z")
        yield run


@pytest.mark.parametrize(
    "columns", ["y, x, id", "7 AS z, id, x, y", "x, 0 AS more, y, id::bigint AS id"]
)
@pytest.mark.parametrize(
    "view",
    [
        "(k, p, q) AS SELECT * FROM {t}",
        "(k) AS SELECT {t}.* FROM public.{t} TABLESAMPLE BERNOULLI (100)",
        "AS SELECT 0 a, 0 b, 0 c UNION SELECT * FROM {t}",
        "AS SELECT p FROM {t} AS r (k, p)",
        "AS WITH c (k, p, q) AS (SELECT * FROM {t}) SELECT p FROM c",
        "AS SELECT count(*) FROM {t} NATURAL JOIN (SELECT 2 id, 8 z) o",
        "AS SELECT z, x FROM {t} JOIN {u} USING (id)",
        "AS SELECT id FROM {u} WHERE EXISTS (SELECT 1 FROM {t} WHERE z = 7 AND x > z)",
        "AS SELECT x FROM (SELECT * FROM {t} ORDER BY 1 DESC LIMIT 1) s",
    ],
)
def test_q5_a_view_means_the_same_when_columns_move_or_are_added(run, view, columns):
    run("CREATE VIEW {v} " + view)
    before = run("SELECT * FROM {v}")
    run(f"CREATE OR REPLACE TABLE {{t}} AS SELECT {columns} FROM {{t}}")
    assert run("SELECT * FROM {v}") == before


def test_q5_a_view_means_the_same_when_a_view_below_it_is_replaced(run):
    run("CREATE VIEW {w} AS SELECT x, y FROM {t}; CREATE VIEW {v} (p, q) AS SELECT * FROM {w}")
    run("CREATE OR REPLACE VIEW {w} AS SELECT id, y, x FROM {t} WHERE id = 1")
    assert run("SELECT * FROM {v}") == [(10, 100)]


@pytest.mark.parametrize(
    ("view", "needs_it"),
    [
        ("SELECT id, y FROM {t}", False),
        ("WITH c AS (SELECT * FROM {t}) SELECT y FROM c JOIN {u} USING (id)", False),
        ("SELECT q FROM {t} AS r (k, p, q)", False),
        ("SELECT id FROM {u} WHERE EXISTS (SELECT * FROM {t} WHERE id = 2)", False),
        ("SELECT * FROM {t}", True),
        ("SELECT id FROM {t} WHERE x IS NULL", True),
        ("SELECT sum(x) FROM {t}", True),
        ("SELECT count(*) FROM (SELECT DISTINCT * FROM {t}) s", True),
        ("SELECT count(*) FROM {t} NATURAL JOIN (SELECT 10 x) o", True),
        ("SELECT (SELECT max(id) FROM {t} WHERE x = 10) AS m FROM (SELECT 10 x) o", True),
    ],
)
def test_q5_a_view_fails_only_if_it_needs_a_column_that_is_gone(run, view, needs_it):
    run("CREATE VIEW {v} AS " + view)
    before = run("SELECT * FROM {v}")
    run("CREATE OR REPLACE TABLE {t} AS SELECT id, y FROM {t}")
    if needs_it:
        with pytest.raises(psycopg.errors.UndefinedColumn, match='"x"'):
            run("SELECT * FROM {v}")
        run("CREATE OR REPLACE TABLE {t} AS SELECT id, y, id * 10 AS x FROM {t}")
    assert run("SELECT * FROM {v}") == before


def test_q5_a_column_follows_its_table_only_within_its_kind_of_type(run):
    run("CREATE VIEW {v} AS SELECT x FROM {t} WHERE id = 1; CREATE VIEW {w} AS FROM {v}")
    run("CREATE OR REPLACE TABLE {t} AS SELECT id, x + 0.5 AS x FROM {t}")
    assert run("SELECT * FROM {w}") == [(10.5,)]
    listed = "SELECT data_type FROM information_schema.columns WHERE table_name IN ('{v}', '{w}')"
    assert run(listed) == [("numeric",)] * 2
    run("CREATE OR REPLACE TABLE {t} AS SELECT id, x::text AS x FROM {t}")
    with pytest.raises(psycopg.errors.DatatypeMismatch):
        run("SELECT * FROM {v}")


def test_each_use_of_a_view_draws_anew_and_each_with_query_once(run):
    run("CREATE VIEW {v} AS WITH r AS (SELECT random() n FROM {u}) SELECT a.n, b.n m FROM r a, r b")
    assert run("SELECT a.n = a.m, a.n = b.n FROM {v} a, {v} b") == [(True, False)]
    run("CREATE VIEW {w} AS SELECT random() n FROM {u}")
    assert run("WITH r AS (SELECT * FROM {w}) SELECT a.n = b.n FROM r a, r b") == [(True,)]
    assert run("SELECT a.n = b.n FROM {w} a, {w} b") == [(False,)]


def test_a_subquery_on_a_view_can_be_grouped_by(run):
    run("CREATE VIEW {v} AS SELECT id FROM {u}")
    key = "id IN (SELECT id FROM {v})"
    assert run(f"SELECT {key}, count(*) FROM {{t}} GROUP BY {key}") == [(False, 2), (True, 1)]


def test_x5_only_ascii_letters_fold_in_any_name(run):
    run("CREATE VIEW {v}Ö (Ä) AS WITH Ü AS (SELECT id AS É FROM {u}) SELECT É FROM Ü")
    assert run('SELECT "Ä", {v}Ö.Ä FROM "{v}Ö"') == [(2, 2)]
    with pytest.raises(psycopg.errors.UndefinedTable):
        run("SELECT * FROM {v}ö")


def test_q5_a_view_of_an_earlier_version_is_held_to_the_columns_that_it_finds(tmp_path):
    with Cluster(tmp_path, catalog="sqlite", **SMALL) as cluster, cluster.connect() as connection:
        connection.execute("CREATE TABLE t AS SELECT 1 x, 2 y; CREATE VIEW v (p, q) AS FROM t")
        connection.execute(
            "CREATE VIEW отчёт AS SELECT 'ü' u; CREATE VIEW w AS\nSELECT u FROM отчёт"
        )
    with contextlib.closing(sqlite3.connect(tmp_path / "catalog.db")) as catalog, catalog:
        catalog.execute("UPDATE views SET reads = '{}', query = replace(query, 'отчёт', 'ОТЧЁТ')")
    with Cluster(tmp_path, catalog="sqlite", **SMALL) as cluster, cluster.connect() as connection:
        connection.execute("CREATE OR REPLACE TABLE t AS SELECT y, x FROM t")
        assert connection.execute("SELECT p, q FROM v").fetchall() == [(1, 2)]
        assert connection.execute("SELECT u FROM w").fetchall() == [("ü",)]
