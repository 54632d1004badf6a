"""Open bugs: what fixes have left, and what was found beside them too late to be mended."""

import concurrent.futures
import contextlib
import hashlib
import itertools
import shutil
import sqlite3
import subprocess
import time

import psycopg
import pytest

from harness import disks, paths
from harness.cluster import Cluster, wait_until
from harness.postgres import Postgres
from tests.bugs import known_issue, test_failover, test_operators
from tests.bugs.test_catalog import snapshot
from tests.bugs.test_failover import ask, await_service
from tests.bugs.test_promises import Relay, stage
from tests.bugs.test_recovery import RECOVER, back_up, next_query_id, replace_catalog, started
from tests.bugs.test_sql import agree, cases, ours, outcome, referee, servers
from tests.bugs.test_storage import run
from tests.bugs.test_upgrade import as_user, earlier
from tests.checker import network

__all__ = ["agree", "ours", "referee", "servers"]


@pytest.fixture
def small(tmp_path):
    with test_operators.started(tmp_path, "192MiB") as cluster, cluster.connect() as connection:
        yield connection


def test_s44_a_change_that_one_zone_has_confirmed_outlives_it_and_the_catalog(tmp_path):
    """A refusal would do too, and on a loaded machine one can hide the bug."""
    placed = "SELECT count(*) FROM system.workers WHERE state = 'active' AND zone IS NOT NULL"
    with started(tmp_path, workers=5) as cluster:
        for worker, zone in zip(cluster.workers, "aaabb", strict=True):
            worker.command += ["--zone", zone]
            cluster.restart(worker)
        wait_until(lambda: run(cluster, placed) == [(5,)], "the zones")
        near, far = cluster.workers[:3], cluster.workers[3:]
        backup = back_up(cluster)
        run(cluster, "CREATE VIEW v AS SELECT 0")
        for worker in far:
            worker.pause()
        is_confirmed = (
            ask(cluster, cluster.coordinator, "CREATE OR REPLACE VIEW v AS SELECT 1") == []
        )
        replace_catalog(cluster, backup)
        for node in [cluster.coordinator, *near]:
            shutil.rmtree(node.dir)
        cluster.start()
        run(cluster, RECOVER)
        assert run(cluster, "SELECT * FROM v") == [(int(is_confirmed),)]


def test_s45_a_server_that_hides_its_timeline_gives_no_old_answer(tmp_path):
    """The statements race the coordinator's next round."""
    with contextlib.closing(Postgres()) as postgres:
        with psycopg.connect(postgres.url) as database:
            database.execute("ALTER FUNCTION pg_walfile_name RENAME TO hidden")
        options = {"coordinators": 2, "catalog": "sqlite", "flags": ["--catalog", postgres.url]}
        with (
            started(tmp_path, **options) as cluster,
            concurrent.futures.ThreadPoolExecutor() as pool,
        ):
            writer, other = cluster.coordinators
            run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
            assert ask(cluster, other, "SELECT n FROM t") == [(1,)]
            postgres.lag()
            other.pause()
            run(cluster, "INSERT INTO t VALUES (2)")
            writer.kill()
            postgres.fail_over()
            answers = [pool.submit(ask, cluster, other, "SELECT n FROM t") for _ in range(4)]
            other.resume()
            assert [(1,)] not in [it.result() for it in answers]


def test_s46_a_coordinator_that_sleeps_through_a_restore_in_place_keeps_nothing_of_it(tmp_path):
    """The sleeper's connections stay open. One that it loses meanwhile could hide the bug."""

    def look(at) -> list:
        return [ask(cluster, at, f"SELECT n FROM {it} ORDER BY n") for it in ["t", "lost", "kept"]]

    with (
        test_failover.started(tmp_path) as (cluster, postgres),
        psycopg.connect(postgres.url, autocommit=True) as database,
    ):
        awake, asleep = cluster.coordinators
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        listed = "SELECT tablename FROM pg_tables WHERE schemaname = 'public'"
        tables = [name for (name,) in database.execute(listed)]
        database.execute("CREATE SCHEMA old; SET session_replication_role = replica")
        database.execute(";".join(f"CREATE TABLE old.{it} AS TABLE {it}" for it in tables))
        run(cluster, "CREATE TABLE lost AS SELECT 111 AS n; INSERT INTO t VALUES (2)")
        assert look(asleep) == look(awake)
        asleep.pause()
        awake.kill()
        database.execute(
            ";".join(f"DELETE FROM {it}; INSERT INTO {it} TABLE old.{it}" for it in tables)
        )
        cluster.restart(awake)
        wait_until(lambda: ask(cluster, awake, "SELECT * FROM t") == "55000", "a refusal")
        run(cluster, "ALTER SYSTEM ACCEPT CATALOG")
        run(cluster, "CREATE TABLE kept AS SELECT 222 AS n")
        for n in range(3, 7):
            run(cluster, f"INSERT INTO t VALUES ({n})")
        asleep.resume()
        await_service(cluster, asleep)
        assert look(asleep) == look(awake)


def test_s47_an_earlier_view_with_a_star_keeps_its_columns(tmp_path):
    """It is put into the catalog as that version kept it, had it called the column `n`."""
    sql = "SELECT * FROM (SELECT n AS Übergabe FROM (SELECT * FROM t) a WHERE n = 1) b"
    with earlier(tmp_path, "sqlite") as cluster:
        with contextlib.closing(sqlite3.connect(cluster.catalog)) as catalog, catalog:
            catalog.execute(
                "INSERT INTO views SELECT 'star', owner, ?, ?, schema FROM views WHERE name = 'v'",
                [sql, f'SELECT "n" FROM ({sql}) AS __view'],
            )
        cluster.start()
        assert as_user(cluster, "root", "SELECT n FROM star") == [(1,)]


@pytest.mark.parametrize(
    "server",
    [
        "connect_timeout=5 host=127.0.0.1 port=1 password=hunter2",
        "Host=127.0.0.1;Port=1;Password=hunter2",
        "ada:hunter2@127.0.0.1:1",
        "ada:hunter2@127.0.0.1:1/pivotwell",
        "POSTGRES:/ada:hunter2@127.0.0.1",
    ],
)
def test_s48_no_rarer_way_to_name_a_server_is_taken_for_a_file(tmp_path, server):
    with started(tmp_path, workers=1) as cluster:
        backup = back_up(cluster)
    (here := tmp_path / "here").mkdir()
    command = [paths.PROGRAM, "restore", "--catalog", server, "--from", backup]
    said = subprocess.run(command, cwd=here, capture_output=True, text=True, timeout=60).stderr
    assert "URL is not valid" in said and "hunter2" not in said
    assert not list(here.iterdir())


def test_p50_a_file_that_is_put_back_by_hand_gives_out_no_id_again(tmp_path):
    """Nothing is committed after the copy, so no node can tell that it is old."""
    with started(tmp_path, catalog="sqlite") as cluster:
        snapshot(cluster, old := tmp_path / "old.db")
        given = []
        for name in "first", "second":
            cluster.stop()
            cluster.set_catalog_aside(name)
            shutil.copy(old, cluster.catalog)
            # They would refuse the second copy, since the first has given them a new id.
            for worker, file in itertools.product(cluster.workers, disks.CLUSTER_FILES):
                (worker.dir / file).unlink()
            cluster.start()
            given.append(next_query_id(cluster))
        assert given[0] < given[1]


def test_a33_a_limit_beside_a_subquery_takes_the_first_rounds(ours):
    sql = """WITH RECURSIVE r(n) AS (SELECT id FROM a33 WHERE id = 1 UNION ALL SELECT n + 1 FROM r)
        SELECT n FROM r WHERE n >= (SELECT min(id) FROM a33) LIMIT 10"""
    ours.execute("CREATE TABLE a33 AS SELECT g::int AS id FROM generate_series(1, 3000) g")
    for _ in range(40):
        assert outcome(ours, sql) == [(n,) for n in range(1, 11)]


def test_q136_a_correlated_subquery_keeps_the_sign_of_a_zero(agree):
    agree("""SELECT id, (SELECT atan2(x, -u.id) > 0 FROM u ORDER BY u.id LIMIT 1)
        FROM (SELECT id, 0::float8 * (id - 2) AS x FROM t) v ORDER BY id""")


def test_q137_summer_time_all_year_has_one_offset_at_new_year_too(referee, ours):
    """In PostgreSQL the zone leaves its summer time for an hour. `UTC+4` is what it means."""
    sql = """SELECT (ts AT TIME ZONE '{zone}')::text,
        (ts AT TIME ZONE 'UTC' AT TIME ZONE '{zone}' AT TIME ZONE 'UTC')::text
        FROM generate_series(timestamptz '2024-12-31 18:00Z', '2025-01-01 12:00Z', '30 min') ts
        ORDER BY ts"""
    expected = outcome(referee, sql.format(zone="UTC+4"))
    assert len(expected) == 37
    assert outcome(ours, sql.format(zone="EST5EDT,0/0,J365/25")) == expected


@cases(
    rollup="SELECT (id + 1) * 2, count(*) FROM u GROUP BY ROLLUP ((id + 1) * 2) ORDER BY 1",
    sets="""SELECT (id + 1) * 2, a, count(*) FROM u
        GROUP BY GROUPING SETS (a, (id + 1) * 2, (a, b), ()), CUBE ((a) + (b)) ORDER BY 1, 2, 3""",
    quoted='SELECT * FROM "generate_series"(1, 3::bigint) ORDER BY 1',
    views="""SELECT id::text FROM t
        UNION ALL SELECT viewname FROM pg_views WHERE schemaname = 'public' ORDER BY 1""",
    times="""CREATE TABLE q138 (t timestamp, z timestamptz, s timestamp(0));
        INSERT INTO q138 VALUES ('2020-01-01', '2020-01-02', '2020-01-03');
        SET TIME ZONE 'America/New_York';
        SELECT min((ARRAY[(ARRAY[t, z])[2], s::timestamptz(0)])[2]::timestamptz),
        max(t::timestamptz) FROM q138""",
)
def test_q138_a_rare_form_is_answered(agree, sql):
    agree(sql)


@cases(
    computed="generate_series(1, (SELECT max(n) * 1000000 FROM generate_series(1, 3) n))",
    numbered="generate_series(1, 3000000) WITH ORDINALITY",
    times="generate_series(timestamp '2020-01-01 0:0:1', '2020-02-04 17:20', interval '1 second')",
    beside="(SELECT generate_series(1, 3000000), 1) q",
)
def test_c47_any_long_series_is_made_in_batches(small, sql):
    assert outcome(small, f"SELECT count(*) FROM {sql}") == [(3_000_000,)]


@cases(
    mode="mode() WITHIN GROUP (ORDER BY i % 997)",
    drawn="cardinality(array_agg(i + (random() * 0)::int))",
)
def test_c48_an_aggregate_over_a_subquery_with_wide_keys_fits(small, sql):
    rows = "SELECT i FROM generate_series(1, 100000) i ORDER BY repeat(md5(i::text), 40)"
    assert outcome(small, f"SELECT {sql} > 0 FROM ({rows}) z") == [(True,)]


def test_c48_nor_must_the_keys_fit_with_groups_or_a_filter(small):
    key = "repeat(md5(i::text), 40)"
    sql = f"""SELECT array_agg(nullif(i, 9)) FILTER (WHERE i <> 8),
        string_agg(nullif(i, 9)::text, ',')
        FROM (SELECT i FROM generate_series(1, 30000) i ORDER BY {key} DESC) z
        GROUP BY i > 1 ORDER BY i > 1"""
    rest = sorted(range(2, 30001), key=lambda it: hashlib.md5(b"%d" % it).digest(), reverse=True)
    listed = [None if it == 9 else it for it in rest if it != 8]
    assert outcome(small, sql) == [
        ([1], "1"),
        (listed, ",".join(str(it) for it in rest if it != 9)),
    ]


@known_issue(
    "a subquery that unnests an outer array takes the square of its length",
    fails_with=r"assert \S+ < \(10 \*",
    strict=False,
)
def test_c49_a_subquery_unnests_a_long_array_about_as_quickly_as_a_join(small):
    def seconds(sql: str) -> float:
        began = time.monotonic()
        assert outcome(small, sql) == [(200_010_000,)]
        return time.monotonic() - began

    rows = "(SELECT array_agg(i) AS a FROM generate_series(1, 20000) i) l"
    joined = seconds(f"SELECT sum(u) FROM {rows}, unnest(a) u")
    assert seconds(f"SELECT (SELECT sum(u) FROM unnest(a) u) FROM {rows}") < 10 * joined


def test_c50_max_spool_is_that_of_the_cluster(tmp_path):
    """It also bounds the constants of open queries. Two of these fit, as at one coordinator."""
    endless = (
        "SELECT max(md5(v || repeat('x', 3000000))) FROM generate_series(1, 1000000000000) g(v)"
    )
    known = "SELECT 1 FROM pg_stat_activity WHERE application_name = %s"
    with started(tmp_path, coordinators=2) as cluster, contextlib.ExitStack() as stack:
        run(cluster, "ALTER USER ALL SET pivotwell.max_spool = '7MB'")
        here, there = (
            stack.enter_context(cluster.connect(it, user="bob")) for it in cluster.coordinators
        )
        for name in "one", "two":
            here.execute(f"DECLARE {name} CURSOR WITH HOLD FOR {endless}")
        # Once the second piece of news has come, a whole round has known of both.
        for name in "one", "two":
            here.execute(f"SET application_name = {name}")
            wait_until(lambda name=name: there.execute(known, [name]).fetchall(), "the news")
        for connection in here, there:
            assert outcome(connection, f"DECLARE three CURSOR WITH HOLD FOR {endless}") == "53400"


RARE_TYPES = """
    CREATE TABLE cents (k numeric(10, 2)) WITH (copies = 1);
    INSERT INTO cents VALUES (2.5);
    CREATE TABLE wide (k numeric(38, 20)) WITH (copies = 1);
    INSERT INTO wide VALUES (2.5);
    CREATE TABLE fine (at timestamp) WITH (copies = 1);
    INSERT INTO fine VALUES ('2020-01-01');
    CREATE TABLE coarse (at timestamp(0)) WITH (copies = 1);
    INSERT INTO coarse VALUES ('2020-01-01');
    CREATE TABLE words (v varchar(9), c char(4), n name) WITH (copies = 1);
    INSERT INTO words VALUES ('a ', 'a', NULL)"""
SINCE_THE_FIXES = {
    "SELECT k::text FROM cents JOIN wide USING (k)": ["2.50"],
    "SELECT k::float8 FROM cents JOIN wide USING (k) GROUP BY cents.k": [2.5],
    """SELECT at = fine.at FROM fine JOIN coarse USING (at)
        GROUP BY GROUPING SETS ((at), (fine.at))""": [True, True],
    """SELECT k = 'a'::char(4)
        FROM (SELECT v AS k FROM words UNION ALL SELECT 'b'::name) z""": [False, False],
}
OLDER = {
    "SELECT count(*) FROM (SELECT 'a ' INTERSECT SELECT c FROM words) z": [1],
    "SELECT count(*) FROM (SELECT 'a   ' EXCEPT SELECT c FROM words) z": [0],
    """SELECT count(*) FROM (SELECT NULL AS k UNION ALL SELECT v FROM words) z
        WHERE k = 'a'::char(4)""": [1],
    "SELECT length(coalesce(n, repeat('x', 70), 'none')) FROM words": [63],
}
RARE_CASES = SINCE_THE_FIXES | OLDER


@pytest.mark.parametrize("sql", RARE_CASES, ids=range(len(RARE_CASES)))
def test_q139_rare_types_meet_as_in_postgresql(small, sql):
    small.execute(RARE_TYPES)
    assert [value for (value,) in small.execute(sql)] == RARE_CASES[sql]


@pytest.mark.long
def test_p51_random_rows_outlive_a_long_pause_of_the_only_coordinator(tmp_path):
    """The answer is far more than a coordinator fetches ahead, and the pause outlasts a ping."""
    sql = "SELECT random() AS r, repeat('x', 2000) FROM generate_series(1, 600000)"
    sql = f"SELECT r, repeat(r::text, 100) FROM ({sql}) drawn ORDER BY r"
    with Cluster(tmp_path, workers=2, slots=1) as cluster, cluster.connect() as connection:
        connection.execute(f"BEGIN; DECLARE c CURSOR FOR {sql}")
        assert connection.execute("FETCH 1 FROM c").rowcount == 1
        cluster.coordinator.pause()
        time.sleep(77)
        cluster.coordinator.resume()
        assert connection.execute("MOVE ALL IN c").statusmessage == "MOVE 599999"


@pytest.mark.long
def test_p52_a_commit_that_is_cut_off_from_all_workers_has_lost_no_file(tmp_path):
    """The workers are back during its second wait. To fail for the lack of them would do too."""
    with (
        stage(tmp_path, workers=2, coordinators=2, catalog="postgres") as it,
        contextlib.closing(it.cluster.connect(it.owner)) as connection,
        concurrent.futures.ThreadPoolExecutor() as pool,
    ):
        connection.execute("CREATE TABLE t (n BIGINT)")
        connection.execute("BEGIN; INSERT INTO t VALUES (1)")
        links = [(worker, it.owner) for worker in it.cluster.workers]
        with network.cut(links + [link[::-1] for link in links]):
            committing = pool.submit(connection.execute, "COMMIT")
            time.sleep(73)
        error = committing.exception()
        assert error is None or error.sqlstate == "53000", error
        assert it.run("SELECT n FROM t") == ([] if error else [(1,)])


@pytest.mark.long
def test_p53_a_late_answer_of_the_database_is_not_taken_for_lost_commits(tmp_path):
    """The server drops the transaction that waits for it, and a rival draws the same number."""
    with contextlib.closing(Postgres()) as database:
        relay = Relay(database.url)
        with (
            stage(tmp_path, coordinators=2, catalog="", flags=["--catalog", relay.url]) as it,
            contextlib.closing(it.cluster.connect(it.owner)) as bystander,
            concurrent.futures.ThreadPoolExecutor() as pool,
        ):
            # The parameters that advance the counter `tables` by 1.
            relay.delayed = b"tables" + (8).to_bytes(4) + (1).to_bytes(8)
            creating = pool.submit(it.run, "CREATE TABLE late (n BIGINT)", it.owner)
            assert relay.holds.wait(30)
            assert it.run("CREATE TABLE rival (n BIGINT)", it.witness) == []
            assert outcome(bystander, "SELECT count(*) FROM rival") == [(0,)]
            relay.released.set()
            assert creating.result() == []
            assert outcome(bystander, "SELECT count(*) FROM late") == [(0,)]
