"""The console says what happened, or that it does not know, and loses nothing that was typed."""

import json
import re
import urllib.request

import psycopg
import pytest
from playwright.sync_api import Page, expect

from harness.cluster import Cluster, wait_until
from harness.web import ask
from tests.test_console import browser, run_in_editor, running, visit  # noqa: F401
from tests.test_console_editor import USERS, editor, log_in

MANY = "CREATE TABLE many AS SELECT n::int8 FROM generate_series(1, 1000000) t(n)"
# No test sees its end.
ENDLESS = "SELECT max(a.n * b.n % 977) FROM many a, many b WHERE a.n <> b.n"


@pytest.fixture(scope="module")
def pair(tmp_path_factory):
    allowed = [tmp_path_factory.getbasetemp()]
    with Cluster(tmp_path_factory.mktemp("console"), allowed, coordinators=2) as cluster:
        with cluster.connect() as db:
            db.execute(MANY)
        yield cluster


@pytest.fixture
def db(pair):
    with pair.connect() as connection:
        connection.execute("DROP TABLE IF EXISTS w; CREATE TABLE w (id int8)")
        yield connection


@pytest.fixture
def console(pair, visit):  # noqa: F811
    return lambda path, cluster=pair: visit(cluster, path)


@pytest.fixture
def guarded(own_cluster, console) -> Page:
    """The login before an editor."""
    with own_cluster.connect() as db:
        db.execute(USERS)
    return console("/editor", own_cluster)


def saved(db) -> list[int]:
    return [id for (id,) in db.execute("SELECT id FROM w ORDER BY id")]


def statements(page: Page):
    return page.get_by_role("list", name="Statements").get_by_role("listitem")


def go_to(page: Page, name: str) -> None:
    page.get_by_role("navigation").get_by_role("link", name=name).click()


def stored(page: Page) -> str:
    return page.evaluate("JSON.stringify(sessionStorage)")


def check_scripts(page: Page, db, cases: dict[str, tuple[str, list[int]]]) -> None:
    """In a script, `+1` inserts 1. In what is told of it, `+` is that statement's tag."""
    for script, (told, kept) in cases.items():
        db.execute("DROP TABLE w; CREATE TABLE w (id int8)")
        run_in_editor(page, re.sub(r"\+(\d)", r"INSERT INTO w VALUES (\1)", script) + ";")
        expect(statements(page)).to_have_text(told.replace("+", "INSERT 0 1").split("; "))
        status = page.get_by_role("status")
        expect(status).not_to_contain_text("Running")
        assert (saved(db), "saved" in status.inner_text()) == (kept, "saved" in told), script


def test_con1_a_script_that_fails_tells_what_it_saved_before(console, db):
    cases = {
        "BEGIN; +1; COMMIT; SELECT count(*) FROM ww": ("BEGIN; + saved; COMMIT", [1]),
        "+1; COMMIT; BEGIN; +2": ("+ saved; COMMIT; BEGIN; + rolled back", [1]),
        "+1; SELECT 1 / 0": ("+ rolled back", []),
        "BEGIN; +1; COMMIT AND CHAIN; DROP TABLE w; SELECT 1 / 0": (
            "BEGIN; + saved; COMMIT; DROP TABLE rolled back",
            [1],
        ),
    }
    check_scripts(console("/editor"), db, cases)


def test_con15_an_export_is_saved_whatever_becomes_of_its_transaction(console, db, tmp_path):
    export = f"COPY w TO '{tmp_path}/w.csv'"
    cases = {
        f"+1; {export}; SELECT 1 / 0": ("+ rolled back; COPY 1 saved", []),
        f"BEGIN; +1; {export}; ROLLBACK": ("BEGIN; + rolled back; COPY 1 saved; ROLLBACK", []),
    }
    check_scripts(console("/editor"), db, cases)


def test_con6_a_query_hides_nothing_else_that_its_script_did(console, db):
    cases = {
        "BEGIN; +3; SELECT id FROM w; ROLLBACK": ("BEGIN; + rolled back; SELECT 1; ROLLBACK", []),
        "BEGIN; +3; SELECT id FROM w; COMMIT": ("BEGIN; + saved; SELECT 1; COMMIT", [3]),
        "SELECT count(*) FROM w; +5": ("SELECT 1; + saved", [5]),
        "+5; ANALYZE w; SELECT id FROM w": ("+ saved; ANALYZE saved; SELECT 1", [5]),
        "BEGIN; +1; SAVEPOINT s; +2; ROLLBACK TO s; +3; COMMIT": (
            "BEGIN; + saved; SAVEPOINT; + rolled back; ROLLBACK; + saved; COMMIT",
            [1, 3],
        ),
    }
    check_scripts(console("/editor"), db, cases)


def test_con2_a_cancelled_script_tells_what_it_saved(console, db):
    page = console("/editor")
    run_in_editor(page, f"INSERT INTO w VALUES (1); COMMIT; INSERT INTO w VALUES (2); {ENDLESS}")
    expect(statements(page)).to_have_count(3)
    page.get_by_role("button", name="Cancel").click()
    expect(page.get_by_role("alert")).to_contain_text("57014")
    expect(page.get_by_role("status")).to_contain_text("1 change saved, 1 change rolled back")
    assert saved(db) == [1]


@pytest.mark.parametrize("ending", ["a late cancel", "a broken link", "a proxy's error"])
def test_con2_a_saved_write_is_never_called_stopped(console, db, ending):
    page, held = console("/editor"), []
    expect(page.get_by_role("complementary", name="Schema")).to_contain_text("many")
    page.route("**/api/sql", lambda route: held.append(route), times=1)
    run_in_editor(page, "INSERT INTO w VALUES (1)")
    status = page.get_by_role("status")
    (route,) = wait_until(lambda: status.inner_text() and held, "the script's request")
    answer = route.fetch()
    assert saved(db) == [1]
    if ending == "a late cancel":
        page.get_by_role("button", name="Cancel").click()
        route.fulfill(response=answer)
        expect(status).to_contain_text("1 change saved")
        expect(page.get_by_role("alert")).to_have_count(0)
    else:
        route.abort() if ending == "a broken link" else route.fulfill(status=504)
        expect(status).to_contain_text("Outcome unknown")
        expect(page.get_by_role("alert")).to_contain_text("may have been saved")


@pytest.mark.parametrize("at", [0, 1])
def test_con2_a_cancel_at_any_coordinator_drops_no_news_of_a_commit(pair, db, at):
    sql = "".join(f"INSERT INTO w VALUES ({2 * n}); COMMIT;" for n in range(50)) + ENDLESS
    here, there = (pair.coordinators[it].doors["http"] for it in (0, at))
    body, headers = json.dumps({"sql": sql, "limit": 1}), {"Content-Type": "application/json"}
    request = urllib.request.Request(f"http://{here}/api/sql", body.encode(), headers)
    with urllib.request.urlopen(request, timeout=60) as reply:
        first = reply.readline()
        key = json.loads(reply.headers["pivotwell-cancel-key"])
        assert ask(there, "/api/sql/cancel", key).status == 200
        events = [json.loads(line) for line in [first, *reply]]
    assert events[-1]["problem"]["sqlstate"] == "57014"
    assert [n for it in events if it.get("fate") == "saved" for n in it["statements"]] == saved(db)


def test_con4_a_row_under_the_pointer_is_kept_current_and_searched(console, pair, db):
    page = console("/?show=active")
    with running(pair.connect(), f"{ENDLESS} + 1"), running(pair.connect(), f"{ENDLESS} + 2"):
        first, second = (page.get_by_role("row").filter(has_text=f"b.n + {n}") for n in (1, 2))
        expect(first).to_be_visible()
        expect(second).to_be_visible()
        first.get_by_role("button", name="Cancel").click()
        expect(first).to_contain_text("cancelled")
        page.get_by_role("searchbox").fill("b.n + 2")
        expect(first).to_have_count(0)
        expect(second).to_be_visible()


def test_con5_a_coordinator_that_hangs_is_not_shown_as_healthy(console, own_cluster):
    page = console("/workers", own_cluster)
    expect(page.locator(".health.good")).to_be_visible()
    own_cluster.coordinators[0].pause()
    old = page.get_by_role("alert").filter(has_text="may be old")
    expect(old).to_contain_text("does not answer")
    expect(page.locator(".health.bad")).to_be_visible()
    own_cluster.coordinators[0].resume()
    expect(old).to_have_count(0)


def test_con7_a_writes_open_page_learns_of_its_rollback(console, db):
    db.execute("BEGIN")
    db.execute("INSERT INTO w VALUES (31)")
    last = "SELECT max(query_id) FROM system.queries WHERE sql = 'INSERT INTO w VALUES (31)'"
    state = console(f"/queries/{db.execute(last).fetchone()[0]}").locator(".heading .state")
    expect(state).to_have_text("finished")
    db.execute("ROLLBACK")
    expect(state).to_have_text("rolled back")


def test_con8_a_logout_that_fails_says_so(guarded):
    log_in(guarded, "ada")
    guarded.route("**/api/logout", lambda route: route.abort(), times=1)
    guarded.get_by_role("button", name="Log out").click()
    expect(guarded.get_by_role("alert")).to_contain_text("still be logged in")
    guarded.get_by_role("button", name="Log out").click()
    expect(guarded.get_by_role("button", name="Log in")).to_be_visible()


def test_n11_the_tabs_storage_has_no_password_and_no_script_after_its_login(guarded):
    log_in(guarded, "boss")
    spellings = ["'hunter2'", "'it''s hunter2'", r"E'\'hunter2'", "$a$hunter2$a$", "/**/'hunter2'"]
    script = "SELECT 'mine';" + "".join(f"ALTER USER eve password {it};" for it in spellings)
    run_in_editor(guarded, script)
    expect(guarded.get_by_role("alert")).to_be_visible()
    assert "mine" in stored(guarded) and "hunter2" not in stored(guarded)
    guarded.context.clear_cookies()
    expect(guarded.get_by_role("button", name="Log in")).to_be_visible()
    assert "mine" not in stored(guarded)
    log_in(guarded, "boss")
    expect(editor(guarded)).to_have_text(script)
    guarded.reload()
    expect(editor(guarded)).to_contain_text("SELECT 'mine';ALTER USER eve password ?;")


def test_n11_nor_a_password_that_is_mistyped_or_commented_out(console):
    page = console("/editor")
    spellings = ["= 'hunter2'", '"hunter2"', "U&'hunter2'"]
    script = "".join(f"ALTER USER eve password {it};" for it in spellings)
    run_in_editor(page, f"{script} /* CREATE USER eve PASSWORD 'a''hunter2'; */ SELECT 'mine';")
    expect(page.get_by_role("alert")).to_be_visible()
    assert "mine" in stored(page) and "hunter2" not in stored(page)


def test_con16_a_burst_of_events_is_not_drawn_one_by_one(console):
    page, count = console("/editor"), 1000
    done = '{"event": "done", "tag": "SET", "truncated": false, "changes": false}\n'
    page.route("**/api/sql", lambda it: it.fulfill(body=done * count + '{"event": "end"}\n'))
    page.evaluate("""() => {
        window.lengths = new Set();
        const note = () => lengths.add(document.querySelectorAll(".statements li").length);
        new MutationObserver(note).observe(document.body, {childList: true, subtree: true});
    }""")
    run_in_editor(page, "SELECT 1;")
    expect(page.locator(".statements li")).to_have_count(count)
    assert page.evaluate("lengths.size") < count / 2


def test_con9_opening_a_query_in_the_editor_keeps_the_script_and_runs_only_the_query(console, db):
    page, script = console("/editor"), "SELECT count(*) FROM w; INSERT INTO w VALUES (1)"
    run_in_editor(page, script)
    expect(page.get_by_role("status")).to_contain_text("saved")
    page.get_by_role("link", name=re.compile(r"Query \d+")).click()
    page.get_by_role("button", name="Open in the editor").click()
    expect(editor(page)).to_contain_text(script)
    page.get_by_role("button", name="Run").click()
    expect(page.get_by_role("table", name="Rows")).to_have_text("count1")
    expect(page.get_by_role("status")).to_contain_text("1 row")
    assert saved(db) == [1]


def test_n46_a_script_goes_on_while_another_page_is_shown(console, db):
    page = console("/editor")
    run_in_editor(page, f"{ENDLESS} + 46")
    expect(page.locator(".node.join.running").first).to_be_visible()
    go_to(page, "Queries")
    expect(page.get_by_role("row").filter(has_text="b.n + 46").first).to_contain_text("running")
    go_to(page, "Editor")
    expect(page.get_by_role("status")).to_have_text("Running…")
    page.get_by_role("button", name="Cancel").click()
    expect(page.get_by_role("alert")).to_contain_text("57014")


def test_con10_a_long_value_is_shown_whole(console):
    page = console("/editor")
    run_in_editor(page, "SELECT repeat('abcdefghi ', 30) || 'END', repeat('x', 900) || 'END'")
    cells = page.get_by_role("cell").filter(has_text="END")
    expect(cells).to_have_count(2)
    overflow = """cell => {
        const text = document.createRange();
        text.selectNodeContents(document.createTreeWalker(cell, NodeFilter.SHOW_TEXT).nextNode());
        return text.getBoundingClientRect().right - cell.getBoundingClientRect().right;
    }"""
    assert all(cell.evaluate(overflow) <= 0 for cell in cells.all())


@pytest.fixture(scope="module")
def pivoted(pair) -> int:
    """A query whose first pivot names a table with digits in its name."""
    with pair.connect() as db:
        db.execute('CREATE TABLE "Big Sales 2024" AS SELECT * FROM many')
        db.execute("CREATE TABLE few AS SELECT * FROM many WHERE n <= 5000")
        db.execute('ALTER TABLE "Big Sales 2024" SET (row_count = 10)')
        db.execute('SELECT count(*) FROM "Big Sales 2024" JOIN few USING (n)')
        return db.execute("SELECT max(query_id) FROM system.adaptations").fetchone()[0]


def test_con11_a_pivots_reason_keeps_the_digits_of_a_name(console, pivoted):
    pivots = console(f"/queries/{pivoted}").get_by_role("region", name="Pivots")
    expect(pivots).to_contain_text("Big Sales 2024 hold 1,000,000 rows")


def test_con14_a_pivots_card_and_its_line_give_one_time(console, pivoted):
    def after_a_wait(route) -> None:
        detail = route.fetch().json()
        first = detail["pivots"][0]
        detail["pivots"], detail["query"]["submitted_at"] = [first], first["occurred_at"] - 5000
        detail["picture"]["began_at"] = first["occurred_at"] - 2000
        detail["picture"]["timeline"]["seconds"] = 4
        route.fulfill(json=detail)

    page = console("/")
    page.route(f"**/api/queries/{pivoted}", after_a_wait)
    page.goto(f"{page.url}queries/{pivoted}")
    expect(page.get_by_role("region", name="Pivots").get_by_text("5 s", exact=True)).to_be_visible()
    timeline = page.get_by_role("region", name="Timeline")
    tick = timeline.get_by_text("5 s", exact=True).bounding_box()
    line = timeline.locator("[stroke-dasharray] line").bounding_box()
    assert tick["x"] < line["x"] < tick["x"] + tick["width"]
    page.unroute_all(behavior="wait")


def test_con12_the_tables_say_that_there_are_more_and_are_found_in_any_case(console, own_cluster):
    with own_cluster.connect() as db:
        db.execute("".join(f'CREATE TABLE "Big {n}" (a int);' for n in range(201)))
    page = console("/tables", own_cluster)
    expect(page.get_by_role("status")).to_contain_text("The first 200 of 201")
    page.get_by_role("searchbox").fill("bIG 99")
    expect(page.get_by_role("row").locator("strong")).to_have_text(["Big 99"])


def test_con13_the_editor_says_that_a_view_hides_the_plan(guarded, own_cluster):
    with own_cluster.connect(user="boss", password="x") as boss:
        boss.execute("CREATE TABLE t AS SELECT * FROM generate_series(1, 9) g(a)")
        boss.execute("CREATE VIEW v AS SELECT a FROM t WHERE a < 3; GRANT SELECT ON v TO ada")
    log_in(guarded, "ada")
    run_in_editor(guarded, "SELECT * FROM v")
    guarded.get_by_role("button", name="Plan", exact=True).click()
    expect(guarded.get_by_role("region", name="Plan")).to_contain_text("hidden by a view")


def test_con3_a_query_that_died_with_its_coordinator_has_its_costs_and_nothing_running(
    console, tmp_path
):
    with Cluster(tmp_path, workers=2, slots=1, coordinators=2) as cluster:
        here, owner = cluster.addresses["http"], cluster.coordinators[1]
        db = cluster.connect(owner)
        db.execute(MANY)
        db.pgconn.send_query(ENDLESS.encode())
        (query,) = wait_until(lambda: ask(here, "/api/queries?search=977").json, "the query")
        path = f"/queries/{query['id']}"

        def cpu_of_steps() -> float:
            profile = ask(here, f"/api{path}").json["picture"]
            return sum(it["cpu_seconds"] for it in profile["breakdown"]["steps"]) if profile else 0

        wait_until(lambda: cpu_of_steps() > 0.5, "a saved profile")
        of_steps = cpu_of_steps()
        # What it has recorded before a query's end is in the history by then.
        with cluster.connect(owner) as other, pytest.raises(psycopg.errors.UndefinedColumn):
            other.execute("SELECT nonesuch FROM many")
        owner.kill()
        db.close()
        page = console(path, cluster)
        expect(page.locator(".heading .state")).to_have_text("failed", timeout=60_000)
        detail = ask(here, f"/api{path}")
        assert '"running"' not in detail.text and '"dismissed"' in detail.text
        assert detail.json["query"]["cpu_seconds"] >= of_steps - 0.001
