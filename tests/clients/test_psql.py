"""`psql` and its backslash commands."""

import subprocess

import pytest


@pytest.fixture
def psql(small):
    def run(*commands: str) -> list[list[str]]:
        arguments = [part for command in commands for part in ("-c", command)]
        ended = subprocess.run(
            ["psql", small.cluster.url, "-XAtq", *arguments], capture_output=True, text=True
        )
        assert (ended.returncode, ended.stderr) == (0, "")
        return [line.split("|") for line in ended.stdout.splitlines()]

    return run


def test_values_print_as_postgresqls(psql):
    assert psql("SELECT * FROM types WHERE id = 2")[0] == [
        *["2", "f", "-32768", "9007199254740993", "-0.25", "1e+100", "-0.01", "São Paulo"],
        *["1969-12-31", "1969-12-31 23:59:59", "2000-01-01 00:00:00+00", "\\x", "{}"],
    ]


def test_tables_and_views_are_listed_apart(psql, view):
    tables = {tuple(line[:3]) for line in psql(r"\dt")}
    assert {("public", name, "table") for name in ("a", "b", "types")} <= tables
    assert all(schema == "public" and name != view for schema, name, _ in tables)
    assert [line[:3] for line in psql(r"\dv")] == [["public", view, "view"]]
    assert [line[1] for line in psql(r"\dt ty*")] == ["types"]
    assert ["system", "queries"] in [line[:2] for line in psql(r"\dt system.*")]
    assert psql(r"\dt+ a")[0][-2].endswith(" bytes")


def test_a_table_is_described(psql):
    assert [line[:2] for line in psql(r"\d types")] == [
        *[["id", "integer"], ["flag", "boolean"], ["small", "smallint"], ["big", "bigint"]],
        *[["single", "real"], ["dbl", "double precision"], ["price", "numeric(12,2)"]],
        *[["label", "text"], ["day", "date"], ["moment", "timestamp without time zone"]],
        *[["instant", "timestamp with time zone"], ["raw", "bytea"], ["tags", "integer[]"]],
    ]


def test_a_view_is_described_with_its_query(psql, view):
    assert [line[:2] for line in psql(rf"\d+ {view}")][:2] == [["id", "integer"], ["word", "text"]]
    assert psql(rf"\sv {view}")[-1] == ["SELECT id, s AS word FROM a WHERE v >= 30"]


def test_functions_are_listed(psql):
    assert psql(r"\df") == []
    assert [line[1:2] + line[3:] for line in psql(r"\df to_local_time")] == [
        ["to_local_time", "expression", "func"]
    ]
    assert [line[-1] for line in psql(r"\df corr")] == ["agg"]


def test_schemas_and_the_database_are_listed(psql):
    assert [line[0] for line in psql(r"\dn")] == ["public", "system"]
    assert [line[0] for line in psql(r"\l")] == ["pivotwell"]


@pytest.mark.parametrize(
    "command",
    ["d", "d+ a", "df+ upper", "da", "di", "dm", "ds", "du", "dp", "dx", "dT", "dE", "l+"],
)
def test_other_commands_answer(psql, command):
    psql(f"\\{command}")


def test_copy_writes_a_file_on_the_client(psql, tmp_path):
    psql(rf"\copy (SELECT id, label FROM types ORDER BY id) TO '{tmp_path}/t.csv' CSV HEADER")
    assert (tmp_path / "t.csv").read_text() == (
        'id,label\n1,Hamburg\n2,São Paulo\n3,"it\'s, ""quoted"""\n4,""\n5,\n'
    )


def test_rows_are_fetched_in_parts(psql):
    assert psql(r"\set FETCH_COUNT 3", "SELECT id FROM a ORDER BY id") == [
        [str(id)] for id in range(1, 11)
    ]
