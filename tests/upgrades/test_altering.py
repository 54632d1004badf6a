"""Tables of released versions keep every value when ALTER TABLE writes them again."""

import tarfile

import pytest

from tests.upgrades import HERE, VERSIONS, ask, cluster_in
from tests.upgrades.test_versions import upgraded

#: The one that is left out shows the names of tables.
VIEWS = "SELECT viewname FROM pg_views WHERE viewname <> 'of_system'"


@pytest.mark.parametrize("version", VERSIONS)
def test_old_tables_and_their_views_are_the_same_after_a_rewrite_and_a_rename(tmp_path, version):
    with upgraded(version, tmp_path, "sqlite") as (cluster, _):

        def rows(sql: str) -> list | str:
            answer = ask(cluster, "root", sql)
            return answer.get("error") or sorted(answer["rows"], key=str)

        views = {name: rows(f'SELECT * FROM "{name}"') for [name] in rows(VIEWS)}
        for [name] in rows("SELECT name FROM system.tables WHERE kind = 'stored'"):
            before = rows(f'SELECT * FROM "{name}"')
            for change in ["ADD passing int, DROP passing", f'RENAME TO "old {name}"']:
                assert "error" not in ask(cluster, "root", f'ALTER TABLE "{name}" {change}'), name
            assert rows(f'SELECT * FROM "old {name}"') == before, name
        assert views and {name: rows(f'SELECT * FROM "{name}"') for name in views} == views


def test_an_old_nul_outlasts_changes_of_other_columns(tmp_path):
    """The archive's program had its check for NUL taken out, as the versions before that check."""
    with tarfile.open(HERE / "with_a_nul.tar.gz") as archive:
        archive.extractall(tmp_path, filter="data")
    with cluster_in(tmp_path, catalog="sqlite") as cluster:
        for sql, error in [
            ("UPDATE t SET kg = kg + 1", None),
            (
                "MERGE INTO t USING (SELECT 1) v ON id = 1 WHEN MATCHED THEN UPDATE SET kg = 0",
                None,
            ),
            ("ALTER TABLE t ADD PRIMARY KEY (id)", None),
            ("UPDATE t SET note = note || '!'", "22021"),
            ("INSERT INTO t SELECT id + 2, note, kg FROM t", "22021"),
        ]:
            assert ask(cluster, "root", sql).get("error") == error, sql
        marked = r"SELECT regexp_replace(note, '\x00', '#'), kg FROM t ORDER BY id"
        assert ask(cluster, "root", marked)["rows"] == [["LHR#lost", "0"], ["OSL", "8"]]
