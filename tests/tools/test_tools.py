"""Analysts' tools, as real programs, each used by an ordinary user in their own schema."""

import json
import os
import shutil
import subprocess

import psycopg
import pytest

from harness.postgres import Postgres
from tests.rights.conftest import ann, boss, cluster, log_in, new_analyst

from . import install
from .install import HERE

__all__ = ["ann", "boss", "cluster", "log_in", "new_analyst"]


@pytest.fixture
def run(cluster, ann, tmp_path):
    """Runs a program as `ann`, and returns what it prints."""
    host, port = cluster.addresses["sql"].rsplit(":", 1)
    environment = {"PATH": os.environ["PATH"], "HOME": str(tmp_path), "DO_NOT_TRACK": "1"}
    environment |= {"PGHOST": host, "PGPORT": port, "PGDATABASE": "pivotwell"}
    environment |= {"PGUSER": ann.name, "PGPASSWORD": ann.name}

    def run(*command) -> str:
        ended = subprocess.run(
            command, env=environment, cwd=tmp_path, capture_output=True, text=True
        )
        assert ended.returncode == 0, ended.stdout + ended.stderr
        return ended.stdout

    return run


def test_a_dbt_project_is_built_twice(run, ann, tmp_path):
    shutil.copytree(HERE / "dbt", tmp_path, dirs_exist_ok=True)
    dbt, later = install.python_programs() / "dbt", "{factor: 2, last: 3}"
    assert "PASS=15 " in run(dbt, "build", "--vars", "{factor: 1, last: 2}")
    assert "PASS=15 " in run(dbt, "build", "--vars", later)
    assert ann("SELECT * FROM by_depot ORDER BY 1") == [("Köln", 2, 5), ("Oslo, N", 1, 8)]
    assert ann("SELECT * FROM heavy ORDER BY 1") == [(1, "Köln"), (2, "Oslo, N")]
    assert ann("SELECT * FROM weights") == [(13,)] and len(ann("SELECT * FROM totals")) == 2
    assert ann.refusal("INSERT INTO checked VALUES (0)") == "23514"
    assert ann("SELECT * FROM appended ORDER BY 1") == [(1, 2.5), (2, 4), (3, None)]
    for model in ("replaced", "merged"):
        assert ann(f"SELECT * FROM {model} ORDER BY 1") == [(1, 5), (2, 8), (3, None)]
    versions = ann("SELECT kg, dbt_valid_to IS NULL FROM history WHERE id = 1 ORDER BY 1")
    assert versions == [(2.5, False), (5, True)]

    run(dbt, "docs", "generate", "--vars", later)
    nodes = json.loads((tmp_path / "target" / "catalog.json").read_text())["nodes"]
    assert len(nodes) == 12
    assert nodes["model.freight.by_depot"]["columns"]["depot"]["comment"] == "The depot's name."


def test_ibis_stores_queries_and_lists_tables(run):
    assert run(install.python_programs() / "python", HERE / "with_ibis.py").splitlines() == [
        "{'id': 'int64', 'depot': 'string', 'kg': 'float64'}",
        "[{'depot': 'a', 'kg': 5.0, 'n': 3}, {'depot': 'b', 'kg': None, 'n': 1}]",
        "[3]",
        "['parcels', 'totals']",
    ]


def test_adbcs_driver_for_postgres_ingests_and_reads(run, ann):
    run(install.python_programs() / "python", HERE / "with_adbc.py")
    assert ann("SELECT name FROM ingested ORDER BY id") == [("a\tb",), (None,)]


def test_psqlodbc_binds_reads_and_lists(run):
    assert run(install.python_programs() / "python", HERE / "with_odbc.py").splitlines() == [
        "[(1, 'Köln', Decimal('2.50'), datetime.date(2026, 1, 2))]",
        "[('parcels', 'TABLE')]",
        "[('id', 'int4', 10), ('depot', 'varchar', 4), ('kg', 'numeric', 8), ('due', 'date', 10)]",
        "['id']",
        "['id', 'depot', 'due']",
    ]


def test_pgcli_describes_and_queries(run, ann):
    ann(
        "CREATE TABLE parcels (id int PRIMARY KEY, kg numeric); INSERT INTO parcels VALUES (7, 2.5)"
    )
    asked = [r"\dt", r"\d parcels", r"\dn", "SELECT id * kg FROM parcels"]
    printed = run(install.python_programs() / "pgcli", *(f"--command={it}" for it in asked))
    assert all(it in printed for it in ("parcels_pkey", "numeric", ann.name, "17.5")), printed


def test_node_postgres_binds_reads_and_closes(run):
    note = {"id": 1, "tags": ["a", 'b "c"'], "body": {"n": 1}, "at": "2026-01-02T03:04:05.000Z"}
    assert json.loads(run("node", install.node_client())) == {"again": "23505", "rows": [note]}


def test_pgx_copies_batches_and_reads(run):
    assert run(install.go_client()).splitlines() == ["2", '[a b "c"] 197.25']


def test_the_questions_of_graphical_tools_are_answered_as_in_postgres(boss):
    shop = """CREATE SCHEMA shop; SET search_path = shop;
        CREATE TABLE parcels (id int PRIMARY KEY, kg numeric(8, 2) DEFAULT 1);
        CREATE TABLE stops (at timestamptz(3), depot text, code varchar(4), near varchar[]);
        CREATE VIEW heavy AS SELECT * FROM parcels;
        CREATE VIEW places AS SELECT *, depot::varchar(9) AS short, code || 'x' AS more FROM stops;
        COMMENT ON TABLE parcels IS 'Sent'; COMMENT ON COLUMN parcels.kg IS 'Gross';
        COMMENT ON SCHEMA shop IS 'Sales'"""
    postgres = Postgres()
    try:
        with psycopg.connect(postgres.url, autocommit=True) as referee:
            referee.execute(shop)
            boss(shop)
            for sql in (HERE / "catalog_queries.sql").read_text().split(";\n")[:-1]:
                expected = referee.execute(sql).fetchall()
                assert sorted(boss(sql), key=repr) == sorted(expected, key=repr), sql
    finally:
        postgres.close()
