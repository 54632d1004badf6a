"""Variants of mended bugs: the types of parameters, and the editor's text."""

from playwright.sync_api import expect

from harness.cluster import wait_until
from tests.bugs.test_declared_types import printed
from tests.bugs.test_recovery import ACCEPT, back_up, replace_catalog, started
from tests.bugs.test_sql import cases, ours, referee, servers
from tests.bugs.test_upgrade import as_user
from tests.test_console import browser, run_in_editor, visit
from tests.test_console_editor import SECRET, editor, log_in

__all__ = ["browser", "ours", "referee", "servers", "visit"]


@cases(
    having="SELECT count(*) FROM codes GROUP BY c, v = $1 HAVING c = $1",
    window="SELECT count(*) OVER (ORDER BY v = $1) FROM codes WHERE c = $1",
    distinct="SELECT DISTINCT ON (c = $1) v = $1 FROM codes",
    unused="WITH w AS (SELECT * FROM codes WHERE v = $1) SELECT c = $1 FROM codes",
    sought="SELECT $1 IN ('y', 'z', c) FROM codes",
    listed="SELECT v IN ($1, c), c = $1 FROM codes",
    between="SELECT $1 BETWEEN v AND c FROM codes",
)
def test_the_uses_of_a_parameter_are_typed_in_the_order_of_postgres(referee, ours, sql):
    def rows(connection) -> list:
        return sorted(printed(connection.pgconn.exec_params(sql.encode(), [b"a "])))

    assert rows(ours) == rows(referee), "other rows"


def test_the_first_row_of_an_insert_types_a_parameter(referee, ours):
    def rows(connection) -> list:
        connection.execute("CREATE TABLE pairs (c char(4), x text)")
        insert = b"INSERT INTO pairs VALUES ($1, 'k'), ('k', $1)"
        printed(connection.pgconn.exec_params(insert, [b"a "]))
        return connection.execute("SELECT x FROM pairs ORDER BY c").fetchall()

    assert rows(ours) == rows(referee), "other rows"


def test_a_new_user_does_not_get_the_script_of_one_that_a_restore_gave_up(tmp_path, visit):
    def is_back() -> bool:
        log = restored.log.read_text()
        return "listening" in log and log.count("the catalog is older") >= 2

    with started(tmp_path) as restored:
        as_user(restored, "root", "CREATE USER root SUPERUSER PASSWORD 'root'")
        backup = back_up(restored)
        as_user(restored, "root", "CREATE USER boss PASSWORD 'x'")
        page = visit(restored, "/editor")
        log_in(page, "boss")
        run_in_editor(page, SECRET)
        expect(page.get_by_role("table", name="Rows")).to_contain_text("hunter2")
        replace_catalog(restored, backup)
        for node in restored.nodes:
            restored.restart(node)
        wait_until(is_back, "the cluster")
        as_user(restored, "root", ACCEPT)
        as_user(restored, "root", "CREATE USER ada PASSWORD 'x'")
        log_in(page, "ada")
        assert "hunter2" not in editor(page).inner_text()
