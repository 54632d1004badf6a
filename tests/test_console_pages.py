"""Workers in trouble stay in sight, and the console's pages lose nothing that was typed or run."""

import pytest
from playwright.sync_api import expect

from harness.cluster import wait_until
from tests.test_console import browser, run_in_editor, running, visit
from tests.test_console_editor import console, db, editor

__all__ = ["browser", "console", "db", "visit"]

LONG = "SELECT max(md5(v::text)) FROM generate_series(1, 100000000000) g(v)"


def test_a_lost_worker_is_shown_until_it_is_back_or_retired(console, db, own_cluster):
    def lost() -> list[str]:
        sql = """SELECT name FROM system.workers
            WHERE state = 'lost' AND state_since > %s AND trouble IS NOT NULL ORDER BY 1"""
        return [name for (name,) in db.execute(sql, [began])]

    page, worker = console("/workers"), own_cluster.workers[0]
    banner, (began,) = page.get_by_role("banner"), db.execute("SELECT now()").fetchone()
    worker.kill()
    wait_until(lambda: lost() == [worker.name], "the loss")
    expect(banner).to_contain_text("1 lost", timeout=20_000)
    expect(page.get_by_role("row").nth(1)).to_contain_text(f"{worker.name}lostSince")
    assert "a worker is in trouble" in own_cluster.log_of(own_cluster.coordinator)

    own_cluster.restart(worker)
    wait_until(lambda: own_cluster.active_workers() == len(own_cluster.workers), "its return")
    assert lost() == []
    worker.kill()
    wait_until(lost, "the second loss")
    db.execute(f"ALTER WORKER '{worker.name}' RETIRE")
    assert lost() == []
    expect(banner).not_to_contain_text("lost", timeout=20_000)


def test_a_paused_coordinator_is_not_shown_as_healthy(console, own_cluster):
    banner = console("/").get_by_role("banner")
    expect(banner).to_contain_text("workers")
    own_cluster.coordinator.pause()
    try:
        expect(banner).to_contain_text("cannot be reached", timeout=30_000)
    finally:
        own_cluster.coordinator.resume()


def test_enter_takes_only_a_completion_that_was_chosen(console, db):
    db.execute("CREATE TABLE fares AS SELECT 1 AS pricey_extra")
    page = console("/editor")
    expect(page.get_by_role("complementary", name="Schema")).to_contain_text("fares")
    run_in_editor(page, "SELECT ")
    page.keyboard.type("pricey")
    expect(page.get_by_role("option", name="pricey_extra")).to_be_visible()
    # The editor ignores Enter for a moment after the list has opened.
    page.wait_for_timeout(200)
    page.keyboard.press("Enter")
    page.keyboard.type("+ pricey")
    page.get_by_role("option", name="pricey_extra").click()
    assert editor(page).inner_text().split() == ["SELECT", "pricey", "+", "pricey_extra"]


def test_a_script_and_its_rows_outlive_a_visit_to_another_page(console):
    page = console("/editor")
    for sql, shown in [("SELECT 6 * 7 AS answer", "answer42"), (LONG, "Running…")]:
        run_in_editor(page, sql)
        for name in ["Workers", "Editor"]:
            page.get_by_role("navigation").get_by_role("link", name=name).click()
        expect(page.get_by_role("main")).to_contain_text(shown)
    page.get_by_role("button", name="Cancel").click()
    expect(page.get_by_role("alert")).to_contain_text("canceling statement due to user request")


def test_opening_a_query_in_the_editor_can_be_undone(console, db):
    db.execute("SELECT count(*) AS earlier FROM freight('depots', 1, 1)")
    (id,) = db.execute("SELECT max(query_id) FROM system.queries").fetchone()
    page = console("/editor")
    run_in_editor(page, "SELECT 'my draft'")
    page.get_by_role("navigation").get_by_role("link", name="Queries").click()
    with page.expect_response(f"**/api/queries?*search=q{id}") as found:
        page.get_by_role("searchbox").fill(f"q{id}")
    assert [query["id"] for query in found.value.json()] == [id]
    page.get_by_role("link", name="AS earlier").click()
    page.get_by_role("button", name="Open in the editor").click()
    expect(editor(page)).to_contain_text("AS earlier")
    page.keyboard.press("Control+z")
    expect(editor(page)).to_have_text("SELECT 'my draft'")
    expect(console(f"/queries/q{id}").get_by_role("heading").first).to_have_text(f"Query {id}")


def test_a_cancelled_query_is_shown_so_under_the_pointer(console, own_cluster):
    with running(own_cluster.connect(), LONG), running(own_cluster.connect(), LONG):
        page = console("/?show=active")
        expect(page.get_by_role("button", name="Cancel")).to_have_count(2, timeout=20_000)
        page.get_by_role("button", name="Cancel").first.click()
        expect(page.get_by_role("row").nth(1)).to_contain_text("cancelled", timeout=20_000)


@pytest.mark.parametrize("path", ["/queries", "/workers/"])
def test_a_page_is_found_as_people_type_its_address(console, path):
    expect(console(path).get_by_role("heading").first).to_have_text(path.strip("/").title())
