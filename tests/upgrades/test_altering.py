"""Tables of released versions keep every value when ALTER TABLE writes them again."""

import pytest

from tests.upgrades import VERSIONS, ask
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
