"""When a worker runs out of memory or disk, only the culprit fails, if no other has room."""

import contextlib
import shutil
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import namespaces
from harness.cluster import Cluster, wait_until
from harness.shell import Shell
from tests.bugs import known_issue
from tests.bugs.test_operators import outcome
from tests.promises.power import hide_mounts

SORT = "SELECT x, repeat(md5(x::text), 120) AS p FROM generate_series(1, {}) x ORDER BY 2"


def restart_with(cluster, worker, flag, value):
    workers = len(cluster.workers)
    worker.command[worker.command.index(flag) + 1] = value
    worker.kill()
    wait_until(lambda: cluster.active_workers() == workers - 1, "the worker to be missed")
    cluster.restart(worker)
    wait_until(lambda: cluster.active_workers() == workers, "the worker to be back")


@pytest.mark.parametrize("larger", [0, 1])
def test_run4_a_query_answers_on_workers_of_two_sizes(tmp_path, larger):
    with Cluster(tmp_path, workers=2, slots=1, memory="192MiB") as cluster:
        restart_with(cluster, cluster.workers[larger], "--memory", "2GiB")
        median = "SELECT median(x) FROM generate_series(1, 8000000::bigint) x"
        assert outcome(cluster, median) == [(4000000.5,)]
        wide = "SELECT max(length(repeat('x', 20000000 + x))) FROM generate_series(1, 2000000) x"
        assert outcome(cluster, f"{wide} WHERE x % 250000 = 0") == [(22_000_000,)]


@pytest.mark.parametrize(
    "item", ["(array_agg(pad))[1]", "(array_agg(pad ORDER BY id DESC))[1]"], ids=["any", "ordered"]
)
def test_run7_small_lists_spill_although_the_later_rows_are_wider(tmp_path, item):
    with Cluster(tmp_path, [], 2, 1, "192MiB") as cluster, cluster.connect() as db:
        db.execute("""CREATE TABLE t AS SELECT i AS id,
            repeat(md5(i::text), CASE WHEN i > 400000 THEN 150 ELSE 0 END) AS pad
            FROM generate_series(1, 450000) g(i)""")
        firsts = f"SELECT id % 20000, {item} AS a FROM t GROUP BY 1"
        got = db.execute(f"SELECT count(*), max(a) < 'g' FROM ({firsts}) s").fetchall()
        assert got == [(20000, True)]


def test_n21_a_query_goes_on_without_the_worker_whose_disk_it_fills(tmp_path):
    with Cluster(tmp_path, workers=2, slots=1, memory="192MiB", disk="1GiB") as cluster:
        restart_with(cluster, cluster.workers[0], "--disk", "4MiB")
        distinct = "SELECT DISTINCT md5(x::text) FROM generate_series(1, 2000000) x"
        assert outcome(cluster, f"SELECT count(*) FROM ({distinct}) t") == [(2_000_000,)]


def test_big2_a_file_system_that_fills_costs_the_user_who_has_most(tmp_path):
    """One user's idle cursor has most of the room. Another's query needs under half of it."""

    def in_a_mount_namespace():
        hide_mounts()
        with (
            Cluster(tmp_path, workers=1, slots=1, memory="192MiB", disk="1GiB") as cluster,
            contextlib.closing(cluster.connect(user="other")) as other,
        ):
            outputs = cluster.workers[0].dir / "outputs"
            namespaces.run(["mount", "-t", "tmpfs", "-o", "size=1g", "scratch", str(outputs)])
            other.execute(f"BEGIN; DECLARE c CURSOR FOR {SORT.format(60_000)}")
            other.execute("FETCH 1 FROM c")
            state = "SELECT {} FROM system.queries WHERE user_name = 'other'"
            is_idle = state.format("waiting_for LIKE 'the client%'")
            wait_until(lambda: outcome(cluster, is_idle) == [(True,)], "the cursor to rest")
            size = shutil.disk_usage(outputs).used + (64 << 20)
            namespaces.run(["mount", "-o", f"remount,size={size}", str(outputs)])
            distinct = "SELECT DISTINCT repeat(md5(x::text), 8) FROM generate_series(1, 500000) x"
            assert outcome(cluster, f"SELECT count(*) FROM ({distinct}) t") == [(500_000,)]
            with pytest.raises(psycopg.errors.DiskFull):
                other.execute("MOVE ALL FROM c")

    with ThreadPoolExecutor(1) as thread:
        thread.submit(in_a_mount_namespace).result()


def test_sec9_the_rounds_of_a_wide_recursion_do_not_fill_a_worker(tmp_path):
    names = [f"c{i}" for i in range(800)]
    sql = f"""WITH RECURSIVE r AS (
            SELECT 1 AS stop, 1 AS n, {", ".join(f"{i} AS {it}" for i, it in enumerate(names))}
            UNION ALL SELECT dst, n + 1, {", ".join(names)} FROM r JOIN legs ON src = stop
            WHERE n < 300)
        SELECT * FROM r ORDER BY n DESC LIMIT 1"""
    with Cluster(tmp_path, workers=1, slots=1, memory="192MiB") as cluster, cluster.connect() as db:
        db.execute("""CREATE TABLE legs WITH (copies = 1) AS
            SELECT * FROM (VALUES (1, 2), (2, 3), (3, 1)) z(src, dst)""")
        assert db.execute(sql).fetchall() == [(3, 300, *range(800))]


def test_led11_a_query_that_was_taken_over_keeps_only_its_own_files(tmp_path):
    def files():
        return {it for worker in cluster.workers for it in worker.dir.rglob("*.parquet")}

    sql = "SELECT n, repeat('x', 200) FROM wanted"
    with Cluster(tmp_path, workers=2, slots=1, memory="512MiB", coordinators=2) as cluster:
        first, second = cluster.coordinators
        db = cluster.connect(second)
        db.execute("CREATE TABLE wanted AS SELECT n FROM generate_series(1, 400000) g(n)")
        wanted = files()
        with Shell(cluster.coordinators, sql) as shell:
            rows = shell.rows(int, len)
            numbers = [next(rows)[0]]
            owner = f"""SELECT coordinator FROM system.queries
                WHERE application_name = '{shell.tag}' AND state = 'running'"""
            cluster.restart(first)
            numbers += [next(rows)[0] for _ in range(60_000)]
            db.execute("CREATE OR REPLACE TABLE wanted AS SELECT 0 AS n")
            db.execute("CREATE TABLE other AS SELECT 0 AS n")
            assert files() > wanted
            db.execute("DROP TABLE wanted, other")
            wait_until(lambda: files() <= wanted, "the files that the query does not read to go")
            assert files() == wanted and db.execute(owner).fetchall()
            assert sorted(numbers + [row[0] for row in rows]) == list(range(1, 400_001))
        wait_until(lambda: not files(), "the query's files to go")


def test_led11_a_write_waits_for_the_files_that_a_dead_coordinator_holds(tmp_path):
    fill = """CREATE OR REPLACE TABLE t AS
        SELECT md5(n::text) AS a, md5((-n)::text) AS b FROM generate_series(1, 200000) g(n)"""
    sizes = {"workers": 2, "slots": 1, "memory": "512MiB", "disk": "64MiB"}
    with Cluster(tmp_path, coordinators=2, **sizes) as cluster:
        first, second = cluster.coordinators
        with cluster.connect(second) as db:
            db.execute(fill)
            first.kill()
            for _ in range(6):
                db.execute(fill)


@known_issue("one key's rows must fit one disk", fails_with="DiskFull 53100")
@pytest.mark.long
def test_n21_one_key_has_the_room_that_many_keys_have(tmp_path):
    rows = "SELECT x % {} AS k, md5(x::text) AS pad FROM generate_series(1, 1000000) x"
    sql = f"""SELECT count(earlier)
        FROM (SELECT lag(pad, 1, '') OVER (PARTITION BY k ORDER BY pad) AS earlier FROM ({rows}))"""
    with (
        Cluster(tmp_path, workers=4, slots=1, memory="192MiB", disk="40MiB") as cluster,
        cluster.connect() as db,
    ):
        assert outcome(cluster, sql.format(1000)) == [(1_000_000,)]
        assert db.execute(sql.format(1)).fetchall() == [(1_000_000,)]


@pytest.mark.long
def test_n21_queries_that_fit_a_disk_in_turn_all_end(tmp_path):
    sql = "SELECT repeat(p, 8) FROM (SELECT md5(x::text) p FROM range(250000) t(x)) ORDER BY p"
    with (
        Cluster(tmp_path, workers=1, slots=1, memory="192MiB", disk="192MiB") as cluster,
        ThreadPoolExecutor(6) as pool,
    ):

        def count_rows(user: str) -> str:
            with cluster.connect(user=user) as db:
                db.execute(f"BEGIN; DECLARE c CURSOR FOR {sql}")
                return db.execute("MOVE ALL FROM c").statusmessage

        assert pool.submit(count_rows, "alone").exception() is None
        assert set(pool.map(count_rows, "abcdef")) == {"MOVE 250000"}
