"""Forecasts, parking and the weights of groups, as clients see them."""

import contextlib
import re
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from psycopg.rows import namedtuple_row

from harness.cluster import Cluster, wait_until

TABLES = """
    CREATE TABLE parcels AS SELECT i AS id, CASE WHEN i % 2 = 0 THEN 7 ELSE i END AS route
        FROM generate_series(1, 1000000) g(i);
    CREATE TABLE legs AS SELECT i AS id, CASE WHEN i % 2 = 0 THEN 7 ELSE i END AS route
        FROM generate_series(1, 400000) g(i);
    ALTER TABLE parcels SET (row_count = 50);
    CREATE USER root SUPERUSER PASSWORD 'root';
    CREATE USER ada PASSWORD 'ada';
    CREATE USER bob PASSWORD 'bob';
    CREATE USER eve PASSWORD 'eve';
    GRANT SELECT ON parcels, legs TO ada, bob;
    GRANT CREATE ON SCHEMA public TO bob;
    CREATE VIEW pairs AS SELECT p.id * l.id % 977 AS n FROM parcels p JOIN legs l USING (route);
    GRANT SELECT ON pairs TO eve
"""
#: It makes 100 billion pairs, so no test sees its end.
RUNAWAY = "SELECT stddev(p.id * l.id % 977) FROM parcels p JOIN legs l ON p.route = l.route"
#: It takes a second or two in a shuffle's two stages, and has every id of `parcels` once.
SLOW = """SELECT id FROM (SELECT id, max(md5(md5(md5(route::text)))) AS digest FROM parcels
    GROUP BY id) g WHERE md5(md5(digest)) <> ''"""
PARKED = "state = 'parked'"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory) -> Iterator[Cluster]:
    folder = tmp_path_factory.mktemp("cluster")
    with Cluster(folder, workers=3, slots=1, coordinators=2, gateways=1) as cluster:
        with cluster.connect() as first:
            first.execute(TABLES)
        yield cluster


def log_in(cluster: Cluster, user: str, address: str | None = None) -> psycopg.Connection:
    url = f"postgresql://{user}:{user}@{address or cluster.addresses['sql']}/pivotwell"
    return psycopg.connect(url, autocommit=True, row_factory=namedtuple_row)


@pytest.fixture
def root(cluster) -> Iterator[psycopg.Connection]:
    """At another coordinator than the queries."""
    with log_in(cluster, "root", cluster.coordinators[1].doors["sql"]) as connection:
        yield connection


class Running:
    """A statement that another thread waits for."""

    def __init__(self, connection: psycopg.Connection, sql: str, pool: ThreadPoolExecutor):
        self.tag, self.notices = uuid.uuid4().hex, []
        connection.add_notice_handler(self._note)
        connection.execute(f"SET application_name = '{self.tag}'")
        self.answer = pool.submit(connection.execute, sql)

    def _note(self, it: psycopg.errors.Diagnostic) -> None:
        self.notices.append(f"{it.message_primary} {it.message_detail} {it.message_hint}")

    def row(self, reader: psycopg.Connection, where: str = "true"):
        """Waits until its row of `system.queries` passes."""
        sql = f"SELECT * FROM system.queries WHERE application_name = '{self.tag}' AND {where}"
        return wait_until(lambda: reader.execute(sql).fetchone(), where)

    def notice(self, pattern: str) -> str:
        matching = lambda: [it for it in self.notices if re.search(pattern, it)]  # noqa: E731
        return wait_until(matching, pattern)[0]

    @property
    def sqlstate(self) -> str:
        return self.answer.exception(60).sqlstate


@contextlib.contextmanager
def running(cluster: Cluster, user: str, sql: str, before="", address=None) -> Iterator[Running]:
    with log_in(cluster, user, address) as connection, ThreadPoolExecutor(1) as pool:
        connection.execute(before)
        query = Running(connection, sql, pool)
        try:
            yield query
        finally:
            if not query.answer.done():
                connection.cancel_safe()


def refusal(connection: psycopg.Connection, sql: str) -> str:
    with pytest.raises(psycopg.Error) as raised:
        connection.execute(sql)
    return raised.value.sqlstate


@contextlib.contextmanager
def setting(root: psycopg.Connection, role: str, name: str, value) -> Iterator[None]:
    root.execute(f"ALTER ROLE {role} SET pivotwell.{name} = '{value}'")
    try:
        yield
    finally:
        root.execute(f"ALTER ROLE {role} RESET pivotwell.{name}")


def is_idle(root: psycopg.Connection) -> bool:
    return root.execute("SELECT sum(running_tasks) FROM system.workers").fetchone()[0] == 0


@pytest.mark.parametrize("door", ["sql", "gateway"])
def test_a_runaway_join_is_forecast_with_its_hot_key(cluster, root, door):
    with running(cluster, "ada", RUNAWAY, address=cluster.addresses[door]) as query:
        query.notice(r"query \d+ has about .* left: join .* multiplies")
        row = query.row(root, "forecast_reason LIKE '% billion%' AND forecast_seconds_left > 10")
        assert row.progress < 0.5 and "route = 7" in row.forecast_reason


def test_a_finished_query_is_all_done_and_a_failed_one_has_no_forecast(root):
    root.execute("SELECT count(*) FROM legs WHERE id % 3 = 1")
    refusal(root, "SELECT max(1 / (id - 5)) FROM legs")
    ends = root.execute("""SELECT progress, forecast_seconds_left, forecast_reason
        FROM system.queries WHERE user_name = 'root' ORDER BY submitted_at DESC LIMIT 2""")
    assert ends.fetchall() == [(None, None, None), (1, 0, None)]


def test_a_query_is_parked_for_its_forecast_and_goes_on_at_resume(cluster, root):
    with running(cluster, "ada", RUNAWAY, "SET pivotwell.cpu_budget = '30s'") as query:
        row = query.row(root, "state = 'parked' AND waiting_for LIKE 'RESUME%'")
        assert row.cpu_seconds < 30
        query.notice(rf"parked: .*cpu_budget \(30 s\).*multiplies.*RESUME QUERY {row.query_id}")
        wait_until(lambda: is_idle(root), "its tasks to end")
        with log_in(cluster, "bob") as bob, log_in(cluster, "ada") as ada:
            assert refusal(bob, f"RESUME QUERY {row.query_id}") == "42704"
            ada.execute(f"RESUME QUERY {row.query_id}")
            assert refusal(ada, f"RESUME QUERY {row.query_id}") == "55000"
        query.row(root, f"state = 'running' AND cpu_seconds > {row.cpu_seconds + 2}")


def test_only_an_administrator_passes_the_budget_of_a_group(cluster, root):
    root.execute("CREATE ROLE interns; GRANT interns TO bob")
    with setting(root, "interns", "cpu_budget", "500ms"), log_in(cluster, "bob") as bob:
        with running(cluster, "bob", RUNAWAY, "SET pivotwell.cpu_budget = '1h'") as query:
            resume = f"RESUME QUERY {query.row(root, PARKED).query_id}"
            assert refusal(bob, resume) == "42501"
            root.execute(resume)
            query.row(root, "state = 'running' AND cpu_seconds > 3")
        assert refusal(bob, f"CREATE TABLE copied AS {RUNAWAY}") == "53400"


def test_a_write_is_not_parked(cluster, root):
    sql = f"CREATE TABLE never AS {RUNAWAY}"
    with running(cluster, "bob", sql, "SET pivotwell.cpu_budget = '1ms'") as query:
        row = query.row(root, "state = 'running' AND cpu_seconds > 1")
        assert refusal(root, f"PARK QUERY {row.query_id}") == "55000"


def test_resume_checks_rights_again(cluster, root):
    with running(cluster, "ada", RUNAWAY, "SET pivotwell.cpu_budget = '1ms'") as query:
        resume = f"RESUME QUERY {query.row(root, PARKED).query_id}"
        root.execute("REVOKE SELECT ON legs FROM ada")
        try:
            assert refusal(root, resume) == "42501"
        finally:
            root.execute("GRANT SELECT ON legs TO ada")
        root.execute(resume)


def test_a_timeout_or_its_expiry_ends_a_parked_query(cluster, root):
    budget = "SET pivotwell.cpu_budget = '1ms'"
    with running(cluster, "ada", RUNAWAY, f"{budget}; SET statement_timeout = '1s'") as query:
        assert query.sqlstate == "57014"
    with (
        setting(root, "ada", "max_parked_time", "200ms"),
        running(cluster, "ada", RUNAWAY, budget) as query,
    ):
        assert (
            query.sqlstate == "57014" and "parked for 200 ms" in query.row(root, "error > ''").error
        )


def test_a_views_reader_is_told_nothing_that_its_forecast_knows(cluster, root):
    """Her budget is far below the forecast, and must not park the query for that."""
    sql = "SELECT stddev(n) FROM pairs"
    with (
        running(cluster, "eve", sql, "SET pivotwell.cpu_budget = '30s'") as query,
        log_in(cluster, "eve") as eve,
    ):
        query.row(root, "forecast_seconds_left > 20 AND cpu_seconds > 5 AND state = 'running'")
        own = query.row(eve)
        assert (own.progress, own.forecast_seconds_left, own.forecast_reason) == (None, None, None)
        eve.execute(f"PARK QUERY {own.query_id}")
        query.notice("parked")
        assert [re.sub(r"\d+", "N", it) for it in query.notices] == [
            "query N is parked: it was parked on request None "
            "Run RESUME QUERY N or CANCEL QUERY N in another session, within N.N h."
        ]


def test_the_history_has_the_heaviest_group_of_each_user(cluster, root):
    root.execute("CREATE ROLE finance; CREATE ROLE staff; GRANT finance, staff TO ada")
    assert refusal(root, "ALTER ROLE finance SET pivotwell.weight = 0") == "22023"
    with setting(root, "finance", "weight", 4), setting(root, "staff", "weight", 2):
        for user, group in [("ada", "finance"), ("bob", None)]:
            with running(cluster, user, "SELECT max(route) FROM legs") as query:
                assert query.row(root, "state = 'finished'").group_name == group


def test_a_parked_query_outlasts_a_worker_and_its_coordinator(tmp_path):
    with Cluster(tmp_path, workers=3, slots=1, coordinators=2, gateways=1) as cluster:
        with cluster.connect() as first:
            first.execute(TABLES)
        gateway = cluster.addresses["gateway"]
        with (
            log_in(cluster, "root", gateway) as root,
            running(cluster, "ada", SLOW, "SET pivotwell.cpu_budget = '50ms'", gateway) as query,
        ):
            row = query.row(root, PARKED)
            wait_until(lambda: is_idle(root), "its tasks to end")
            cluster.workers[0].kill()
            next(it for it in cluster.coordinators if it.name == row.coordinator).kill()
            query.row(root, "takeovers > 0 AND state = 'parked' AND waiting_for LIKE 'RESUME%'")
            assert not query.answer.done()
            root.execute(f"RESUME QUERY {row.query_id}")
            ids = sorted(it.id for it in query.answer.result(120))
            assert ids == list(range(1, 1_000_001))
