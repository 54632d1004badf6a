"""The console, in headless Chromium. Every page must also keep its content security policy."""

import contextlib
import os
import re
import signal
import socket
import threading
from collections.abc import Iterator

import psycopg
import pytest
from playwright.sync_api import Page, expect

from harness import datasets
from harness.browser import chromium
from harness.cluster import Cluster, wait_until
from harness.database import Database
from harness.statistics import only
from harness.web import ask, log_in
from tests.conftest import TABLES

expect.set_options(timeout=30_000)

PIVOTS = TABLES / "pivots.sql"
JOIN = "SELECT count(*) AS pairs FROM large l JOIN medium m ON l.k = m.k"
# One row, after a hundred billion pairs: no test sees it.
ENDLESS = "SELECT max(l.id * m.id % 977) FROM large l JOIN medium m ON l.v = m.v AND l.k <> m.k"


@pytest.fixture(scope="module")
def browser():
    with chromium() as browser:
        yield browser


@pytest.fixture
def visit(browser):
    """Opens a page of a cluster's console. It may neither throw nor ask anything of elsewhere."""
    complaints = []
    context = browser.new_context(viewport={"width": 1440, "height": 1000})

    def visit(cluster: Cluster, path: str) -> Page:
        origin = f"http://{cluster.addresses['http']}"
        page = context.new_page()
        page.on("pageerror", complaints.append)
        page.on(
            "console", lambda it: re.search("Policy|Trusted", it.text) and complaints.append(it)
        )
        page.on("request", lambda it: it.url.startswith(origin) or complaints.append(it.url))
        page.goto(origin + path)
        return page

    yield visit
    context.close()
    assert not complaints


@pytest.fixture
def own(own_cluster) -> Iterator[Database]:
    database = Database(own_cluster, datasets.from_script(PIVOTS)).__enter__()
    yield database
    database.client.close()
    database.oracle.close()


def run_in_editor(page: Page, sql: str) -> None:
    page.get_by_role("textbox", name="SQL").click()
    page.keyboard.press("Control+a")
    # To type over a selection, Chromium itself would try an inline style.
    page.keyboard.press("Backspace")
    page.keyboard.insert_text(sql)
    page.keyboard.press("Control+Enter")


@contextlib.contextmanager
def running(connection: psycopg.Connection, sql: str) -> Iterator[list[psycopg.Error]]:
    """Runs a query meanwhile. The list gets the error that it ends in."""
    errors = []

    def run() -> None:
        try:
            connection.execute(sql)
        except psycopg.Error as error:
            errors.append(error)

    thread = threading.Thread(target=run)
    thread.start()
    try:
        yield errors
    finally:
        connection.cancel_safe()
        thread.join()
        connection.close()


def test_a_query_is_followed_from_the_editor_through_its_pivot(own, visit):
    own.set_statistics(only(large=1 / 40_000))
    ((pairs,),) = own.check(JOIN, adaptive="off").rows
    page = visit(own.cluster, "/editor")
    run_in_editor(page, f"SET pivotwell.file_statistics = off;\n{JOIN}")
    expect(page.get_by_role("table", name="Rows")).to_have_text(f"pairs{pairs}")

    page.get_by_role("link", name=re.compile(r"Query \d+")).click()
    query = page.url.rsplit("/", 1)[1]
    logged = own.client.records(f"SELECT kind FROM system.adaptations WHERE query_id = {query}")
    pivots = page.get_by_role("region", name="Pivots").get_by_role("button")
    expect(pivots).to_have_count(len(logged))
    expect(pivots.first).to_contain_text("about 2,000,000 and not 50")

    pivots.first.click()
    before, after = page.locator(".side").nth(0), page.locator(".side").nth(1)
    expect(before.locator(".node.scan", has_text="large")).to_contain_text(re.compile("50 →.*▲"))
    expect(after.locator(".node.scan", has_text="large")).not_to_contain_text("▲")
    expect(after.locator(".node.join.changed")).to_have_attribute("title", re.compile(f"{pairs:,}"))
    timeline = page.get_by_role("region", name="Timeline")
    expect(timeline).to_contain_text("scan medium")
    expect(timeline.locator("text", has=page.locator("title")).first).to_be_visible()

    own.cluster.stop()
    own.cluster.start()
    page = visit(own.cluster, f"/queries/{query}")
    expect(page.locator(".node.scan", has_text="large").first).to_contain_text("50 →")


def test_a_query_s_page_shows_its_slowest_steps_hot_keys_and_workers(own, visit):
    sql = "SELECT max(n) FROM (SELECT lag(id) OVER (PARTITION BY k ORDER BY id) AS n FROM hot_null)"
    query = own.client.run(sql).record.query_id
    steps = f"SELECT step FROM system.query_steps WHERE query_id = {query} ORDER BY seconds DESC"
    page = visit(own.cluster, f"/queries/{query}")
    rows = page.get_by_role("region", name="Steps").get_by_role("row")
    expect(rows.nth(1)).to_contain_text(own.client.records(steps)[0].step)
    expect(rows.filter(has_text="Window lag(id)")).to_contain_text(re.compile(r"\d+%.* m?s.*2M"))
    expect(page.get_by_role("list", name="Hot keys")).to_contain_text("k = NULL (3")
    expect(page.get_by_role("region", name="Slowest workers")).to_contain_text("worker-")
    expect(page.get_by_role("region", name="Where the time went")).to_contain_text("Computing")
    expect(page.get_by_role("region", name="Timeline")).to_contain_text("window")
    expect(page.locator(".figures")).to_contain_text(re.compile(r"Queued.*Processor[\d.]+ m?s"))


def test_a_running_query_shows_its_progress_and_a_fault_and_is_cancelled(own, visit):
    page = visit(own.cluster, "/")
    with running(own.cluster.connect(), ENDLESS) as errors:
        row = page.get_by_role("row").filter(has_text="% 977")
        expect(row).to_contain_text(re.compile(r"running.* of [\d,]+ slices"))
        row.get_by_role("link").click()
        expect(page.locator(".node.join.running").first).to_be_visible()

        workers = visit(own.cluster, "/workers")
        victim = own.cluster.workers[0]
        state = workers.get_by_role("row").filter(has_text=victim.name)
        expect(state).to_contain_text(re.compile(r"active.*[1-9] / 2.*[\d.]+ MiB.*4 GiB"))
        victim.pause()
        expect(state).to_contain_text("silent")
        expect(page.get_by_role("list", name="Faults")).to_contain_text(f"{victim.name}: fell")
        victim.resume()

        page.get_by_role("button", name="Cancel").click()
        expect(page.locator(".state.cancelled")).to_be_visible()
        assert wait_until(lambda: errors, "the client's error")[0].sqlstate == "57014"


def test_n32_a_killed_worker_is_shown_as_lost_until_it_is_back_or_retired(own_cluster, visit):
    back, retired, drained, _ = own_cluster.workers
    page = visit(own_cluster, "/workers")
    os.kill(drained.pid, signal.SIGTERM)
    wait_until(lambda: not drained.alive, "the drain")
    back.kill()
    expect(page.locator(".health.warn")).to_have_text("2 workers, 1 lost")
    own_cluster.restart(back)
    expect(page.locator(".health.good")).to_have_text("3 workers")
    retired.kill()
    expect(page.get_by_text(f"Lost: {retired.name}")).to_be_visible()
    assert "pivotwell_workers_lost 1" in ask(own_cluster.addresses["http"], "/metrics").text
    with own_cluster.connect() as connection:
        connection.execute(f"ALTER WORKER '{retired.name}' RETIRE")
    expect(page.locator(".health.good")).to_have_text("2 workers")


def test_another_coordinators_query_is_shown_and_cancelled(tmp_path, visit):
    data = datasets.from_script(PIVOTS)
    with Cluster(tmp_path, [data.folder], coordinators=2) as cluster, Database(cluster, data):
        page = visit(cluster, "/?show=active")
        with running(cluster.connect(cluster.coordinators[1]), ENDLESS) as errors:
            page.get_by_role("row").filter(has_text="% 977").get_by_role("link").click()
            expect(page.locator(".heading")).to_contain_text("coordinator-1")
            expect(page.locator(".node.join.running").first).to_be_visible()
            page.get_by_role("button", name="Cancel").click()
            assert wait_until(lambda: errors, "the client's error")[0].sqlstate == "57014"


def test_the_most_wrong_table_comes_first_until_it_is_analyzed(own, visit):
    own.set_statistics(only(large=1 / 40_000, medium=10))
    own.check(JOIN)
    rows = visit(own.cluster, "/tables").get_by_role("row")
    expect(rows.nth(1)).to_contain_text(re.compile("large.*50.*2M.*▲ 40K×"))
    expect(rows.nth(2)).to_contain_text(re.compile("medium.*▼ 10×"))
    rows.nth(1).get_by_role("button", name="Analyze").click()
    expect(rows.nth(1)).to_contain_text("medium")


def test_the_list_says_why_a_query_waits(own, visit):
    page = visit(own.cluster, "/?show=active")
    for worker in own.cluster.workers:
        worker.kill()
    with running(own.cluster.connect(), JOIN) as errors:
        expect(page.get_by_role("row").last).to_contain_text("Waiting for workers: none is active")
        page.get_by_role("button", name="Cancel").click()
        assert wait_until(lambda: errors, "the client's error")[0].sqlstate == "57014"


def test_the_editor_points_at_errors_bounds_answers_and_cancels(load, visit):
    database = load(datasets.from_script(PIVOTS))
    page = visit(database.cluster, "/editor")
    run_in_editor(page, "SELECT id, nonesuch FROM little")
    expect(page.get_by_role("alert")).to_contain_text("42703")
    expect(page.locator(".cm-lintRange-error")).to_have_text("nonesuch")
    run_in_editor(page, "SELECT * FROM large")
    expect(page.get_by_role("status")).to_contain_text("The first 1,000 rows")

    run_in_editor(page, ENDLESS)
    expect(page.locator(".node.join.running").first).to_be_visible()
    page.get_by_role("button", name="Cancel").click()
    unended = (
        "SELECT 1 FROM system.queries WHERE application_name = 'console' AND finished_at IS NULL"
    )
    wait_until(lambda: not database.client.records(unended), "the query to be cancelled")


def test_markup_in_a_query_stays_text(small, visit):
    markup = "<img src=x onerror=alert(1)><script>alert(2)</script>"
    with small.cluster.connect(application_name=markup) as connection:
        connection.execute(f"""SELECT '{markup}' AS "{markup}" FROM generate_series(1, 1)""")
        with pytest.raises(psycopg.Error):
            connection.execute(f'SELECT * FROM "{markup}"')

    def shows_it_as_text(place) -> None:
        expect(place).to_contain_text(markup)
        expect(page.locator("main img[src=x], main script")).to_have_count(0)

    page = visit(small.cluster, "/?search=onerror")
    shows_it_as_text(page.get_by_role("row").filter(has_text="failed").locator(".error"))
    page.get_by_role("row").filter(has_text="finished").get_by_role("link").click()
    shows_it_as_text(page.locator("pre"))
    page.get_by_role("button", name="Open in the editor").click()
    page.get_by_role("button", name="Run").click()
    shows_it_as_text(page.get_by_role("table", name="Rows"))


def test_a_thousand_workers_fit_a_screen_with_the_silent_one_first(small, visit):
    """The rows are made up, by the cluster itself, since a test cannot afford the processes."""
    crowd = """
        SELECT 'worker-' || n AS name, 'host-' || n AS address, 16 AS slots, 9 AS running_tasks,
            CASE n WHEN 617 THEN 'silent' ELSE 'active' END AS state, 2000 AS memory_budget_bytes,
            n AS memory_resident_bytes, n AS memory_peak_bytes
        FROM generate_series(1, 1000) AS t(n)"""
    page = visit(small.cluster, "/")
    page.route("**/api/sql", lambda it: it.continue_(post_data={"sql": crowd, "limit": 1000}))
    page.get_by_role("navigation").get_by_role("link", name="Workers").click()
    squares = page.get_by_role("region", name="Every worker")
    expect(squares.locator("[aria-label=cell] rect")).to_have_count(1000)
    expect(squares).to_be_in_viewport(ratio=1)
    rows = page.get_by_role("row")
    expect(rows).to_have_count(51)
    expect(rows.nth(1)).to_contain_text("worker-617")
    expect(rows.nth(2)).to_contain_text("worker-1000")


def test_users_log_in_and_see_and_cancel_only_their_own_queries(own, visit):
    cluster, address = own.cluster, own.cluster.addresses["http"]
    own.client.execute(
        "CREATE USER boss SUPERUSER PASSWORD 'b'; CREATE USER ada PASSWORD 'a';"
        "CREATE USER bob PASSWORD 'b'; GRANT SELECT ON large, medium TO ada, bob"
    )
    page = visit(cluster, "/editor")
    for password in ["wrong", "a"]:
        page.get_by_label("User").fill("ada")
        page.get_by_label("Password").fill(password)
        page.get_by_role("button", name="Log in").click()
        if password == "wrong":
            expect(page.get_by_role("alert")).to_contain_text("authentication failed")
    run_in_editor(page, "SELECT * FROM little")
    expect(page.get_by_role("alert")).to_contain_text("42501")
    assert page.evaluate("document.cookie") == ""

    ada, boss = log_in(address, "ada", "a"), log_in(address, "boss", "b")
    with running(cluster.connect(user="bob", password="b"), ENDLESS) as errors:
        active = "/api/queries?show=active"
        (query,) = wait_until(lambda: ask(address, active, Cookie=boss).json, "bob's query")
        path = f"/api/queries/{query['id']}"
        assert {it["user"] for it in ask(address, "/api/queries", Cookie=ada).json} <= {"ada"}
        for cookie, status in [("", 401), ("pivotwell=Ym9zcw", 401), (ada, 404)]:
            assert ask(address, path, Cookie=cookie).status == status
            assert ask(address, f"{path}/cancel", {}, Cookie=cookie).status == status
        assert ask(address, "/api/sql", {"sql": "SELECT 1", "limit": 1}).status == 401
        assert not errors
        assert ask(address, f"{path}/cancel", {}, Cookie=boss).status == 200
        assert wait_until(lambda: errors, "bob's error")[0].sqlstate == "57014"

    with cluster.connect(user="boss", password="b") as connection:
        connection.execute("ALTER USER ada PASSWORD 'another'")
    expect(page.get_by_role("button", name="Log in")).to_be_visible()


def test_other_origins_and_hosts_are_refused(small, browser):
    address = small.cluster.addresses["http"]
    port = address.rsplit(":", 1)[1]
    script = {"sql": "SELECT 'forged'", "limit": 1}
    for headers in [
        {"Origin": "http://evil.test"},
        {"Origin": "http://127.0.0.1:1"},
        {"Origin": "null"},
        {"Sec_Fetch_Site": "same-site"},
        {"Host": f"evil.test:{port}", "Origin": f"http://evil.test:{port}"},
        {"Host": f"localhost.evil.test:{port}"},
    ]:
        assert ask(address, "/api/sql", script, **headers).status == 403, headers
    assert ask(address, "/api/sql", script, Content_Type="text/plain").status == 415
    assert ask(address, "/../../etc/passwd").status == 404
    policy = ask(address, "/", Host=f"localhost:{port}").headers["content-security-policy"]
    assert "default-src 'none'" in policy and "unsafe" not in policy

    # A page whose name has been made to resolve to the coordinator.
    with browser.new_page() as page:
        assert page.goto(f"http://evil.test:{port}/api/queries").status == 403
    assert not small.client.records("SELECT 1 FROM system.queries WHERE sql LIKE '%forged%'")


def test_garbage_and_silent_callers_do_not_keep_others_out(small):
    address = small.cluster.addresses["http"]
    host, port = address.rsplit(":", 1)
    with contextlib.ExitStack() as stack:
        for said in [
            b"",
            b"GET / HT",
            b"\x16\x03\x01",
            b"\xff" * 99,
            b"GET /" + b"a" * 99_999,
        ] * 100:
            caller = stack.enter_context(socket.create_connection((host, int(port))))
            with contextlib.suppress(ConnectionError):
                caller.sendall(said)
        assert ask(address, "/api/queries/18446744073709551615").status == 404
        assert ask(address, "/api/queries?show=nonsense").status == 400
        assert ask(address, "/api/login", {"user": "a" * 9999, "password": ""}).status == 413
        assert ask(address, "/ready").status == 200
