"""A user who is demoted or locked out cannot undo that, and a reader sees only her own."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from pyarrow import flight

from harness import disks, web
from harness.cluster import Cluster, wait_until
from harness.flight import query
from tests.bugs.test_security import started
from tests.bugs.test_storage import small_cluster
from tests.gateway.conftest import connect


def log_in(cluster: Cluster, user: str, password: str | None = None) -> psycopg.Connection:
    return cluster.connect(user=user, password=password or user)


def state_of(connection: psycopg.Connection, sql: str) -> str | None:
    try:
        connection.execute(sql)
    except psycopg.Error as error:
        return error.sqlstate or "no connection"
    return None


@pytest.fixture
def cluster(tmp_path):
    with started(tmp_path) as cluster:
        yield cluster


def test_sec3_what_waits_for_a_quorum_does_not_commit_after_a_demotion(cluster):
    waiting = [
        "ALTER USER ada SUPERUSER",
        "CREATE USER mole SUPERUSER PASSWORD 'mole'",
        "GRANT pg_read_all_data TO ada",
        "DROP TABLE staff",
        "ALTER WORKER 'worker-0' RESUME",
    ]
    active = "SELECT count(*) FROM pg_stat_activity WHERE usename = 'ada' AND state = 'active'"
    is_admin = "SELECT is_admin FROM system.users WHERE name = 'ada'"
    with ThreadPoolExecutor(8) as pool, log_in(cluster, "root") as root:
        root.execute("ALTER USER ada SUPERUSER")
        cluster.workers[1].kill()
        short = "SELECT 1 FROM system.tables WHERE files_under_replicated > 0"
        wait_until(lambda: root.execute(short).fetchall(), "the worker to be missed")
        hers = [pool.submit(state_of, log_in(cluster, "ada"), sql) for sql in waiting]
        wait_until(lambda: root.execute(active).fetchone() == (len(waiting),), "her statements")
        demotion = pool.submit(state_of, log_in(cluster, "root"), "ALTER USER ada NOSUPERUSER")
        wait_until(lambda: root.execute(is_admin).fetchone() == (False,), "the demotion")
        cluster.restart(cluster.workers[1])
        assert demotion.result() is None
        assert [it.result() for it in hers] == ["42501"] * len(waiting)
        assert root.execute(is_admin).fetchone() == (False,)


def test_led1_password_null_ends_the_open_sessions(cluster):
    reader, setter = log_in(cluster, "ada"), log_in(cluster, "ada")
    log_in(cluster, "root").execute("ALTER USER ada PASSWORD NULL")
    assert state_of(setter, "ALTER USER ada PASSWORD 'again'") in ["28000", "no connection"]
    assert state_of(reader, "SELECT 1") in ["28000", "no connection"]
    with pytest.raises(psycopg.OperationalError, match="authentication failed"):
        log_in(cluster, "ada", "again")


@pytest.mark.parametrize("between", ["", "COMMIT;"])
def test_sec12_so_it_does_if_a_new_password_follows_at_once(cluster, between):
    root, reader = log_in(cluster, "root"), log_in(cluster, "ada")
    for password in "fresh", "fresher":
        root.execute(
            f"ALTER USER ada PASSWORD NULL; {between} ALTER USER ada PASSWORD '{password}'"
        )
        assert state_of(reader, "SELECT 1") in ["28000", "no connection"]
        reader = log_in(cluster, "ada", password)
        assert state_of(reader, "SELECT * FROM system.workers") is None


def test_nologin_ends_the_open_sessions_even_if_login_follows_at_once(cluster):
    root, reader, writer = log_in(cluster, "root"), log_in(cluster, "ada"), log_in(cluster, "ada")
    root.execute("CREATE TABLE notes (n int); GRANT INSERT ON notes TO ada")
    writer.execute("INSERT INTO notes VALUES (1)")
    writer.execute("BEGIN; INSERT INTO notes VALUES (2)")
    root.execute("ALTER USER ada NOLOGIN; ALTER USER ada LOGIN")
    assert state_of(reader, "SELECT 1") in ["28000", "no connection"]
    assert state_of(writer, "COMMIT") in ["28000", "no connection"]
    log_in(cluster, "ada").execute("INSERT INTO notes VALUES (3)")
    assert sorted(root.execute("SELECT n FROM notes")) == [(1,), (3,)]


@pytest.mark.parametrize(
    "lock_out, readmission", [("NOLOGIN", "LOGIN"), ("PASSWORD NULL", "PASSWORD 'ada'")]
)
def test_a_lock_out_ends_the_connections_of_every_protocol(tmp_path, lock_out, readmission):
    with Cluster(tmp_path, workers=1, gateways=1) as cluster, cluster.connect() as root:
        root.execute("CREATE USER root SUPERUSER PASSWORD 'root'; CREATE USER ada PASSWORD 'ada'")
        relayed = connect(cluster.addresses["gateway"], user="ada", password="ada")
        direct, http = log_in(cluster, "ada"), cluster.addresses["http"]
        cookie = web.log_in(http, "ada", "ada")
        client = flight.connect(f"grpc://{cluster.addresses['flight']}")
        options = flight.FlightCallOptions(headers=[client.authenticate_basic_token("ada", "ada")])
        answer = client.get_flight_info(
            query("SELECT * FROM generate_series(1, 1e8::int)"), options
        )
        assert [state_of(it, "SELECT 1") for it in [direct, relayed]] == [None, None]
        assert web.ask(http, "/api/queries", Cookie=cookie).status == 200
        ended = "SELECT 1 FROM system.queries WHERE sql LIKE '%1e8%' AND error ~ 'locked out'"
        for change in lock_out, readmission:
            root.execute(f"ALTER USER ada {change}")
            for connection in direct, relayed:
                assert state_of(connection, "SELECT 1") in ["28000", "no connection"]
            with pytest.raises(flight.FlightUnauthenticatedError):
                client.get_flight_info(query("SELECT 1"), options)
            # An answer that has begun is ended by the coordinator's next round.
            wait_until(lambda: root.execute(ended).fetchall(), "her answer to end")
            with pytest.raises(flight.FlightUnauthenticatedError):
                client.do_get(answer.endpoints[0].ticket, options).read_chunk()
            assert web.ask(http, "/api/queries", Cookie=cookie).status == 401


@pytest.mark.parametrize(
    "withdrawal, refusal",
    [("REVOKE ALL ON notes FROM ada", "42501"), ("ALTER USER ada PASSWORD NULL", "28000")],
)
def test_no_kind_of_write_that_waits_commits_after_its_author_has_lost_the_right(
    cluster, withdrawal, refusal
):
    """There are enough writers for the last inserts to be gathered."""
    waiting = [
        "UPDATE notes SET n = 10 WHERE n = 1",
        "DELETE FROM notes WHERE n = 2",
        "MERGE INTO notes USING (SELECT 3 AS m) s ON n = m WHEN MATCHED THEN DELETE",
        *["INSERT INTO notes VALUES (4)"] * 9,
    ]
    count = "SELECT count(*) FROM system.queries WHERE user_name = 'ada' AND sql ~ 'notes'"
    groups = "SELECT 1 FROM system.queries WHERE sql ~ 'rows of [0-9]+ inserts into notes'"
    rights = """SELECT has_table_privilege('ada', 'notes', 'INSERT') AND has_password
        FROM system.users WHERE name = 'ada'"""
    with ThreadPoolExecutor(len(waiting) + 1) as pool, log_in(cluster, "root") as root:
        before = {it.name: disks.copies_on(it) for it in cluster.workers}
        root.execute(
            "CREATE TABLE notes WITH (copies = 1) AS SELECT * FROM (VALUES (1), (2), (3)) v(n)"
        )
        (idle,) = (it for it in cluster.workers if disks.copies_on(it) == before[it.name])
        root.execute("GRANT ALL ON notes TO ada")
        sessions = [log_in(cluster, "ada") for _ in waiting]
        idle.kill()
        short = "SELECT 1 FROM system.tables WHERE files_under_replicated > 0"
        wait_until(lambda: root.execute(short).fetchall(), "the worker to be missed")
        hers = [pool.submit(state_of, *it) for it in zip(sessions, waiting, strict=True)]
        wait_until(lambda: root.execute(count).fetchone() == (len(waiting),), "her statements")
        # By the end of writes that began later, hers wait only for their commits.
        root.execute("BEGIN; UPDATE notes SET n = 0; UPDATE notes SET n = 1; ROLLBACK")
        withdrawing = pool.submit(state_of, log_in(cluster, "root"), withdrawal)
        wait_until(lambda: root.execute(rights).fetchone() == (False,), "the withdrawal")
        cluster.restart(idle)
        assert withdrawing.result() is None
        assert {it.result() for it in hers} - {"no connection"} <= {refusal}
        assert sorted(root.execute("SELECT n FROM notes")) == [(1,), (2,), (3,)]
        # A lock-out ends her sessions before their inserts form a group.
        assert root.execute(groups).fetchall() or refusal == "28000"


def test_led1_a_session_cannot_take_back_a_password_that_was_replaced(cluster):
    thief, accomplice = log_in(cluster, "ada"), log_in(cluster, "ada")
    accomplice.execute("BEGIN; ALTER USER ada PASSWORD 'stolen'")
    log_in(cluster, "root").execute("ALTER USER ada PASSWORD 'fresh'")
    assert state_of(thief, "ALTER USER ada PASSWORD 'stolen'") == "42501"
    assert state_of(accomplice, "COMMIT") == "42501"
    with log_in(cluster, "ada", "fresh") as ada:
        ada.execute("ALTER USER ada PASSWORD 'one'")
        ada.execute("BEGIN; ALTER USER ada PASSWORD 'two'; ROLLBACK")
        ada.execute("ALTER USER ada PASSWORD 'three'")
    assert log_in(cluster, "ada", "three").execute("SELECT 1").fetchall() == [(1,)]


def test_rec11_only_an_administrator_sees_the_ids_of_disks(cluster):
    seen = "SELECT count(disk) FROM system.workers"
    assert [log_in(cluster, it).execute(seen).fetchone() for it in ["ada", "root"]] == [(0,), (2,)]


def test_led16_a_view_does_not_tell_its_reader_who_made_it(cluster):
    root, ada = log_in(cluster, "root"), log_in(cluster, "ada")
    root.execute("CREATE VIEW v AS SELECT 1; GRANT SELECT ON v TO ada")
    assert sorted(ada.execute("SELECT rolname FROM pg_roles")) == [("ada",), ("pivotwell",)]
    owner = "SELECT viewowner FROM pg_views WHERE viewname = 'v'"
    assert [it.execute(owner).fetchone() for it in [ada, root]] == [("pivotwell",), ("root",)]


def test_sec3_an_export_is_not_published_after_a_demotion(tmp_path):
    export = f"COPY (SELECT * FROM generate_series(1, 5)) TO '{tmp_path}/a.csv'"
    began = "SELECT 1 FROM system.queries WHERE sql LIKE 'COPY%'"
    demoted = "SELECT 1 FROM system.users WHERE NOT is_admin"
    with ThreadPoolExecutor() as pool, small_cluster(tmp_path, workers=1) as cluster:
        root = cluster.connect()
        for name in "root", "ada":
            root.execute(f"CREATE USER {name} SUPERUSER PASSWORD '{name}'")
        cluster.workers[0].pause()
        exporting = pool.submit(state_of, log_in(cluster, "ada"), export)
        wait_until(lambda: root.execute(began).fetchall(), "the export")
        pool.submit(state_of, log_in(cluster, "root"), "ALTER USER ada NOSUPERUSER")
        wait_until(lambda: root.execute(demoted).fetchall(), "the demotion")
        cluster.workers[0].resume()
        assert (exporting.result(), (tmp_path / "a.csv").exists()) == ("42501", False)


@pytest.mark.parametrize("is_revoked", [False, True])
def test_an_export_through_a_gateway_rests_on_the_role_that_its_author_has_set(
    tmp_path, is_revoked
):
    export = f"COPY (SELECT * FROM generate_series(1, 5)) TO '{tmp_path}/a.csv'"
    began = "SELECT 1 FROM system.queries WHERE sql LIKE 'COPY%'"
    is_admin = "SELECT is_admin FROM system.users WHERE name = 'admins'"
    with (
        ThreadPoolExecutor() as pool,
        Cluster(tmp_path / "cluster", [tmp_path], workers=1, gateways=1) as cluster,
    ):
        root = cluster.connect()
        root.execute("CREATE USER root SUPERUSER PASSWORD 'root'; CREATE USER ada PASSWORD 'ada'")
        root = log_in(cluster, "root")
        root.execute("CREATE ROLE admins SUPERUSER; GRANT admins TO ada")
        ada = connect(cluster.addresses["gateway"], user="ada", password="ada")
        ada.execute("SET ROLE admins")
        cluster.workers[0].pause()
        exporting = pool.submit(state_of, ada, export)
        wait_until(lambda: root.execute(began).fetchall(), "the export")
        if is_revoked:
            pool.submit(state_of, log_in(cluster, "root"), "ALTER ROLE admins NOSUPERUSER")
            wait_until(lambda: root.execute(is_admin).fetchone() == (False,), "the demotion")
        cluster.workers[0].resume()
        outcome = exporting.result(), (tmp_path / "a.csv").exists()
        assert outcome == (("42501", False) if is_revoked else (None, True))
