"""Tables of released versions keep every value when they are altered and written again."""

import tarfile

import pytest

from harness.cluster import wait_until
from tests.upgrades import HERE, VERSIONS, ask, cluster_in
from tests.upgrades.test_versions import upgraded

#: The one that is left out shows the names of tables.
VIEWS = "SELECT viewname FROM pg_views WHERE viewname <> 'of_system'"
STORED = "SELECT name FROM system.tables WHERE kind = 'stored'"


@pytest.mark.parametrize("version", VERSIONS)
def test_old_tables_and_their_views_are_the_same_after_a_rewrite_and_a_rename(tmp_path, version):
    with upgraded(version, tmp_path, "sqlite") as (cluster, _):

        def rows(sql: str) -> list | str:
            answer = ask(cluster, "root", sql)
            return answer.get("error") or sorted(answer["rows"], key=str)

        views = {name: rows(f'SELECT * FROM "{name}"') for [name] in rows(VIEWS)}
        wait_until(lambda: rows(f"{STORED} AND retained_since IS NULL") == [], "first versions")
        [[then]], names = rows("SELECT now()::text"), rows(STORED)
        for [name] in names:
            before, alter = rows(f'SELECT * FROM "{name}"'), f'ALTER TABLE "{name}"'
            adding = f"{alter} SET (retention = '1 day'); {alter} ADD passing int DEFAULT 7"
            assert "error" not in ask(cluster, "root", adding), name
            altered = rows(f'SELECT * FROM "{name}" WHERE passing = 7')
            assert sorted((row[:-1] for row in altered), key=str) == before, name
            rewrite = f"{alter} DROP passing, ADD dice float DEFAULT random(), DROP dice"
            assert "error" not in ask(cluster, "root", f'{rewrite}; {alter} RENAME TO "old {name}"')
            if [name] == names[0]:
                past = f"""SELECT * FROM "old {name}" FOR SYSTEM_TIME AS OF '{then}'"""
                assert rows(past) == before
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
