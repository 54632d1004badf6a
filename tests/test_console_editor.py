"""Whose script the console's editor shows, how often it runs it, and how it writes names."""

import re

import pytest
from playwright.sync_api import Page, expect

from harness.cluster import wait_until
from tests.test_console import browser, run_in_editor, visit  # noqa: F401

USERS = "CREATE USER boss SUPERUSER PASSWORD 'x'; CREATE USER ada PASSWORD 'x'"
SECRET = "SELECT 'hunter2'"
FRESH = "system.tables"


@pytest.fixture
def console(own_cluster, visit):  # noqa: F811
    """Opens a tab. All tabs share their cookies."""
    return lambda path: visit(own_cluster, path)


@pytest.fixture
def db(own_cluster):
    with own_cluster.connect() as connection:
        yield connection


def editor(page: Page):
    return page.get_by_role("textbox", name="SQL")


def log_in(page: Page, user: str) -> None:
    page.get_by_label("User", exact=True).fill(user)
    page.get_by_label("Password").fill("x")
    page.get_by_role("button", name="Log in").click()
    expect(page.get_by_role("banner")).to_contain_text(user)


def expect_no_secret(page: Page, user: str) -> None:
    expect(page.get_by_role("banner")).to_contain_text(user)
    expect(page.locator("body")).not_to_contain_text("hunter2", timeout=3000)
    page.get_by_role("navigation").get_by_role("link", name="Editor").click()
    expect(editor(page)).to_contain_text(FRESH, timeout=3000)
    assert "hunter2" not in page.evaluate("JSON.stringify(sessionStorage)")


def editor_of_boss(console, db) -> Page:
    db.execute(USERS)
    page = console("/editor")
    log_in(page, "boss")
    run_in_editor(page, SECRET)
    expect(page.get_by_role("table", name="Rows")).to_contain_text("hunter2")
    return page


def test_the_script_that_made_the_first_users_is_not_shown_to_them(console):
    page = console("/editor")
    run_in_editor(page, f"{USERS}; CREATE USER eve PASSWORD 'hunter2'")
    log_in(page, "ada")
    expect_no_secret(page, "ada")


@pytest.mark.parametrize("where", ["open", "elsewhere"])
def test_a_logout_and_a_login_in_another_tab_clear_this_one(console, db, where):
    page, other = editor_of_boss(console, db), console("/")
    if where == "elsewhere":
        page.goto(page.url.replace("/editor", "/health"))
    other.get_by_role("button", name="Log out").click()
    if where == "open":
        expect(page.get_by_role("button", name="Log in")).to_be_visible()
        assert "hunter2" not in page.evaluate("JSON.stringify(sessionStorage)")
    log_in(other, "ada")
    if where == "elsewhere":
        page.go_back()
    expect_no_secret(page, "ada")


def test_a_tab_whose_cookie_has_become_another_users_starts_afresh(console, db):
    page = editor_of_boss(console, db)
    login = {"user": "ada", "password": "x"}
    assert page.request.post(page.url.replace("/editor", "/api/login"), data=login).ok
    expect_no_secret(page, "ada")


def test_a_login_that_has_ended_keeps_the_script_for_its_own_user_only(console, db, own_cluster):
    page = editor_of_boss(console, db)
    page.reload()
    expect(editor(page)).to_have_text(SECRET)
    page.context.clear_cookies()
    log_in(page, "boss")
    expect(editor(page)).to_have_text(SECRET)

    with own_cluster.connect(user="boss", password="x") as boss:
        boss.execute("CREATE USER root SUPERUSER PASSWORD 'x'")
    with own_cluster.connect(user="root", password="x") as root:
        root.execute("DROP USER boss; CREATE USER boss PASSWORD 'x'")
    log_in(page, "boss")
    expect_no_secret(page, "boss")


@pytest.mark.parametrize("how", ["double click", "slow double click", "held keys"])
def test_one_gesture_runs_a_write_once(console, db, how):
    db.execute("CREATE TABLE t (a int)")
    page, sent = console("/editor"), []
    page.on("request", lambda it: "INSERT" in (it.post_data or "") and sent.append(it))
    editor(page).click()
    page.keyboard.press("Control+a")
    page.keyboard.press("Backspace")
    page.keyboard.insert_text("INSERT INTO t VALUES (1)")
    run, status = page.get_by_role("button", name="Run"), page.get_by_role("status")
    if how == "held keys":
        page.keyboard.down("Control")
        for _ in range(3):
            page.keyboard.down("Enter")
            expect(status).to_contain_text("INSERT 0 1")
    elif how == "double click":
        run.dblclick()
    else:
        run.click()
        expect(status).to_contain_text("INSERT 0 1")
        page.mouse.down(click_count=2)
        page.mouse.up(click_count=2)
    expect(status).to_contain_text("INSERT 0 1")
    assert (len(sent), db.execute("SELECT count(*) FROM t").fetchone()) == (1, (1,))

    run.click()
    wait_until(lambda: db.execute("SELECT count(*) FROM t").fetchone() == (2,), "a second run")


def test_the_history_shows_a_writes_rows_and_its_rollback(console, db):
    db.execute("CREATE TABLE t AS SELECT * FROM generate_series(1, 1200000)")
    page = console("/editor")
    run_in_editor(page, "INSERT INTO t VALUES (4), (5); SELECT 1 / 0")
    expect(page.get_by_role("alert")).to_contain_text("22012")
    rows = console("/").get_by_role("row")
    expect(rows.filter(has_text="INSERT INTO")).to_contain_text("rolled back")
    expect(rows.filter(has_text="CREATE TABLE")).to_contain_text(re.compile(r"finished.*1\.2M"))


def test_analyze_takes_the_one_table_whatever_it_is_called(console, db):
    names = ["table", "verbose", "for", "columns", "cache", "noscan", "Two Words", 'a"b', "a.b"]
    for name in [*names, "bystander"]:
        db.execute('CREATE TABLE "{}" AS SELECT 1 AS a'.format(name.replace('"', '""')))

    def analyzed() -> dict:
        return dict(db.execute("SELECT name, analyzed_at FROM system.tables").fetchall())

    page = console("/tables")
    for name in names:
        before = analyzed()
        row = page.get_by_role("row").filter(has=page.locator(f"strong:text-is('{name}')"))
        row.get_by_role("button", name="Analyze").click()
        wait_until(lambda before=before: analyzed() != before, f"the analysis of {name}", 30)
        expect(row.get_by_role("button")).to_have_text("Analyze")
        assert [it for it, at in analyzed().items() if at != before[it]] == [name]
    with pytest.raises(Exception, match="ANALYZE TABLE without a name"):
        db.execute("ANALYZE table")


def test_a_name_from_the_schema_or_a_completion_is_quoted_if_it_must_be(console, db):
    db.execute("""CREATE TABLE "order" AS SELECT 'own' AS "user" """)
    page = console("/editor")
    run_in_editor(page, "SELECT ")
    schema = page.get_by_role("complementary", name="Schema")
    schema.get_by_text("order", exact=True).click()
    schema.get_by_role("button", name=re.compile("^user text")).click()
    page.keyboard.type(" FROM public.orde")
    page.get_by_role("option", name="order", exact=True).click()
    expect(editor(page)).to_have_text('SELECT "user" FROM public."order"')
    page.keyboard.press("Control+Enter")
    expect(page.get_by_role("table", name="Rows")).to_have_text("userown")
