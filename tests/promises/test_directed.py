"""The promises that random faults do not reach, each in a scene of its own.

    scripts/python -m pytest -m long tests/promises/test_directed.py -s

A test is named for its promise in PROMISES.md. Some count seconds, so none is in `scripts/test`.
"""

import contextlib
import hashlib
import itertools
import json
import random
import re
import socket
import sqlite3
import ssl
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
import psycopg
import pyarrow.flight
import pytest

from harness import disks, flight, namespaces, paths, s3
from harness.browser import chromium
from harness.client import Client
from harness.cluster import Cluster, wait_until
from harness.postgres import Postgres
from harness.scenes import repeating
from harness.shell import Shell
from harness.web import ask
from tests.promises import power

pytestmark = pytest.mark.long

ENDLESS = "SELECT count(*) FROM generate_series(1, 1000000000000) t(n) WHERE n % 7 = 3"
ROWS = 400_000
WIDE = f"SELECT n, repeat('x', 500) FROM generate_series(1, {ROWS}) t(n)"
PIVOTS_OF = (
    "system.adaptations a JOIN system.queries USING (query_id) WHERE application_name = '{}'"
)


def noise(rows: int) -> str:
    """About 70 bytes a row, which do not compress."""
    text = " || ".join(f"md5((n + 0.{it})::text)" for it in range(1, 5))
    return f"SELECT n, {text} AS s FROM generate_series(1, {rows}) t(n)"


def started(folder: Path, workers: int = 2, **options) -> Cluster:
    options = {"slots": 1, "memory": "256MiB", "disk": "1GiB", "catalog": "sqlite"} | options
    options["flags"] = [
        "--reboot-wait-seconds",
        "45",
        "--catalog-wait-seconds",
        "45",
        *options.get("flags", []),
    ]
    return Cluster(folder / "cluster", [folder, "s3://lake"], workers, **options)


@pytest.fixture
def cluster(tmp_path):
    with started(tmp_path) as cluster:
        yield cluster


def run(cluster: Cluster, sql: str, coordinator=None) -> list[tuple]:
    with cluster.connect(coordinator) as connection:
        cursor = connection.execute(sql)
        return cursor.fetchall() if cursor.description else []


def error_of(cluster: Cluster, sql: str) -> psycopg.Error:
    with pytest.raises(psycopg.Error) as raised:
        run(cluster, sql)
    return raised.value


@contextlib.contextmanager
def sent(cluster: Cluster, sql: str, tag: str, coordinator=None):
    """The statement runs unread, until the block ends."""
    with contextlib.closing(cluster.connect(coordinator, application_name=tag)) as connection:
        connection.pgconn.send_query(sql.encode())
        yield connection


def of_query(cluster: Cluster, tag: str, column: str):
    rows = run(cluster, f"SELECT {column} FROM system.queries WHERE application_name = '{tag}'")
    return rows[-1][0] if rows else None


def files_under(folder: Path) -> dict[Path, int]:
    return {it: it.stat().st_size for it in folder.rglob("*") if it.is_file()}


def shell(cluster: Cluster, *flags: str) -> subprocess.CompletedProcess:
    command = [paths.PROGRAM, "sql", "--server", cluster.addresses["flight"], *flags]
    return subprocess.run(command, capture_output=True, text=True)


@pytest.mark.parametrize("damage", ["a bit", "its end", "all"])
def test_A4_a_result_that_is_damaged_at_the_coordinator_is_an_error(cluster, damage):
    """Results go to its disk once unread ones have filled their room in memory."""

    def on_disk() -> list[Path]:
        files = files_under(cluster.coordinator.dir)
        return [it for it, size in files.items() if size > 1 << 20]

    with cluster.connect() as connection:
        connection.execute("BEGIN")
        for count in range(8):
            connection.execute(f"DECLARE c{count} CURSOR FOR {WIDE}; FETCH 1 FROM c{count}")
        wait_until(on_disk, "a result on disk")
        time.sleep(2)
        for path in on_disk():
            data = bytearray(path.read_bytes())
            data[-100_000] ^= 1
            path.write_bytes({"a bit": data, "its end": data[:-100_000], "all": b""}[damage])
        errors = 0
        for count in range(8):
            try:
                with connection.transaction():
                    rows = connection.execute(f"FETCH ALL FROM c{count}").fetchall()
                assert len(dict(rows)) == len(rows) == ROWS - 1
                assert all(1 <= n <= ROWS and text == "x" * 500 for n, text in rows)
            except psycopg.errors.DataCorrupted:
                errors += 1
        assert errors


def test_A13_a_pivot_reads_no_file_of_a_finished_side_again(cluster, tmp_path):
    """Once rows have come, the files of the build side are deleted, and pivots go on."""
    sql = "SELECT a.n, b.s, repeat('x', 300) FROM probe a JOIN build b ON a.n % 5000 + 1 = b.n"
    run(cluster, "CREATE TABLE probe AS SELECT n FROM generate_series(1, 1500000) t(n)")
    for seed in range(1, 11):
        tag, file = f"reuse {seed}", tmp_path / f"build-{seed}.parquet"
        run(cluster, f"COPY ({noise(5000)}) TO '{file}'")
        run(cluster, f"CREATE OR REPLACE EXTERNAL TABLE build STORED AS PARQUET LOCATION '{file}'")
        with cluster.connect(application_name=tag) as connection:
            connection.execute(f"SET pivotwell.pivot_chaos = {seed}")
            connection.execute(f"BEGIN; DECLARE c CURSOR FOR {sql}; FETCH 1 FROM c")
            if run(cluster, f"SELECT 1 FROM {PIVOTS_OF.format(tag)} AND kind = 'swap_sides'"):
                continue
            file.unlink()
            version = of_query(cluster, tag, "plan_version")
            assert connection.execute("MOVE ALL IN c").statusmessage == "MOVE 1499999"
        later = f"{PIVOTS_OF.format(tag)} AND a.plan_version > {version}"
        if run(cluster, f"SELECT 1 FROM {later} AND from_strategy <> to_strategy"):
            return
    pytest.fail("no strategy changed after the files had gone")


def test_B21_a_worker_of_another_cluster_is_refused_and_keeps_its_files(tmp_path):
    with started(tmp_path / "a") as ours, started(tmp_path / "b") as theirs:
        run(theirs, f"CREATE TABLE t AS {noise(1000)}")
        stranger = theirs.workers[0]
        stranger.kill()
        files, command = files_under(stranger.dir / "tables"), list(stranger.command)
        for flag, value in [
            ("--coordinator", ours.coordinator.address),
            ("--certificates", ours.folder / "certificates"),
        ]:
            command[command.index(flag) + 1] = str(value)
            done = subprocess.run(["timeout", "-s9", "8", *command], capture_output=True, text=True)
            assert "another cluster" in done.stderr
            assert ours.active_workers() == 2
            assert files and files_under(stranger.dir / "tables") == files
        theirs.restart(stranger)
        theirs.workers[1].kill()
        assert run(theirs, "SELECT count(*) FROM t") == [(1000,)]


@pytest.mark.parametrize("catalog", ["sqlite", "postgres"])
def test_C8_a_query_whose_owner_died_is_failed_within_about_10_s(tmp_path, catalog):
    with started(tmp_path, coordinators=2, catalog=catalog) as cluster:
        owner, cluster.addresses = cluster.coordinator, cluster.coordinators[1].doors
        with sent(cluster, ENDLESS, "orphan", owner):
            wait_until(lambda: of_query(cluster, "orphan", "state") == "running", "its start")
            owner.kill()
            died = time.monotonic()
            wait_until(lambda: of_query(cluster, "orphan", "state") == "failed", "its end")
        print(f"failed after {time.monotonic() - died:.1f} s")
        assert time.monotonic() - died < 13


def test_C11_a_coordinator_waits_a_minute_for_its_database(tmp_path):
    with started(tmp_path, catalog="postgres") as cluster:
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        cluster.postgres.crash()
        for node in cluster.nodes:
            cluster.restart(node)
        time.sleep(65)
        assert all(node.alive for node in cluster.nodes)
        cluster.postgres.start()
        wait_until(lambda: cluster.active_workers() == 2, "the workers")
        assert run(cluster, "SELECT n FROM t") == [(1,)]


@pytest.mark.parametrize("fault", ["none", "kill"])
def test_C16_a_shell_keeps_its_query_while_its_reader_stops_for_70_s(tmp_path, fault):
    with started(tmp_path, coordinators=2) as cluster, Shell(cluster.coordinators, WIDE) as it:
        stream = it.rows(int, len)
        rows = [next(stream)]
        if fault == "kill":
            cluster.coordinator.kill()
        time.sleep(70)
        assert sorted(rows + list(stream)) == [(n, 500) for n in range(1, ROWS + 1)]


def test_C16_a_query_is_taken_over_127_times(tmp_path):
    """Its client asks each of two coordinators in turn for the rest, and keeps seven rows."""
    with started(tmp_path, coordinators=2) as cluster:
        doors = [
            pyarrow.flight.connect(f"grpc://{it.doors['flight']}") for it in cluster.coordinators
        ]
        doors[0].get_flight_info(flight.query("SELECT n FROM generate_series(1, 9000) t(n)"))
        ((query_id,),), values = run(cluster, "SELECT query_id FROM system.queries"), []
        for turn in range(128):
            rest = pyarrow.flight.FlightDescriptor.for_command(flight.ticket(query_id, len(values)))
            writer, reader = doors[turn % 2].do_exchange(rest)
            values += reader.read_chunk().data[0].to_pylist()[: 7 if turn < 127 else None]
        writer.write_metadata(str(len(values)).encode())
        for chunk in reader:
            values += chunk.data[0].to_pylist()
            writer.write_metadata(str(len(values)).encode())
        assert sorted(values) == list(range(1, 9001))
        assert run(cluster, "SELECT takeovers FROM system.queries") == [(127,)]


def test_C16_an_adopted_query_waits_30_s_for_its_client(tmp_path):
    with started(tmp_path, coordinators=2) as cluster, Shell(cluster.coordinators, WIDE) as it:
        next(it.rows(int, len))
        cluster.coordinator.kill()
        it.process.kill()
        died, cluster.addresses = time.monotonic(), cluster.coordinators[1].doors
        wait_until(lambda: of_query(cluster, it.tag, "finished_at"), "its end", 90)
        print(f"ended after {time.monotonic() - died:.1f} s")
        assert 30 <= time.monotonic() - died < 45


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_C18_a_takeover_adds_at_most_10_s(tmp_path, fault):
    """The longest wait for a row is no less than what was added."""
    with started(tmp_path, coordinators=2) as cluster, Shell(cluster.coordinators, WIDE) as it:
        stream = it.rows(int, len)
        next(stream)
        getattr(cluster.coordinator, fault)()
        times = [time.monotonic(), *(time.monotonic() for _ in stream)]
    longest = max(b - a for a, b in itertools.pairwise(times))
    print(f"the longest wait was {longest:.1f} s")
    assert len(times) == ROWS and longest < 10


@contextlib.contextmanager
def with_little_room(folder: Path, bound: str):
    """80 MiB for each of two workers: by `--disk`, or by a file system that is that small."""
    with contextlib.ExitStack() as stack:
        if bound == "file system":
            power.hide_mounts()
            for name in ("worker-0", "worker-1"):
                stack.enter_context(power.disk_at(folder / "cluster" / name, folder / "disks", 80))
        yield stack.enter_context(started(folder, disk="80MiB" if bound == "flag" else "10GiB"))


@pytest.mark.parametrize("bound", ["flag", "file system"])
def test_D19_full_disks_fail_a_write_and_change_nothing(tmp_path, bound):
    with with_little_room(tmp_path, bound) as cluster:
        run(cluster, f"CREATE TABLE t AS {noise(1000)}")
        for head in ["INSERT INTO t", "CREATE OR REPLACE TABLE t AS", "CREATE TABLE u AS"]:
            error = error_of(cluster, f"{head} {noise(3_000_000)}")
            assert error.sqlstate == "53100", error
            assert run(cluster, "SELECT count(s) FROM t") == [(1000,)]
            assert run(cluster, "SELECT name FROM system.tables WHERE name ~ '^.$'") == [("t",)]
            disks.wait_until_whole(cluster)
        run(cluster, f"INSERT INTO t {noise(200_000)}")
        assert run(cluster, "SELECT count(s) FROM t") == [(201_000,)]


def test_D19_a_full_catalog_disk_fails_a_write_and_changes_nothing(tmp_path):
    power.hide_mounts()
    with (
        power.disk_at(tmp_path / "catalog", tmp_path / "disks", 32) as disk,
        started(tmp_path, flags=["--catalog", disk.folder / "catalog.db"]) as cluster,
    ):
        run(cluster, "CREATE TABLE t AS SELECT 0 AS n")
        subprocess.run(["dd", "if=/dev/zero", f"of={disk.folder}/filler"], capture_output=True)
        sure, unsure = {0}, set()
        for n in range(1, 1000):
            try:
                run(cluster, f"INSERT INTO t VALUES ({n})")
                sure.add(n)
            except psycopg.Error as error:
                print(f"insert {n}: {error.sqlstate} {error}")
                unsure |= {n} if error.sqlstate in (None, "08007") else set()
                break
        else:
            pytest.fail("the catalog never lacked room")
        (disk.folder / "filler").unlink()

        def rows():
            with contextlib.suppress(psycopg.Error):
                return sorted(n for (n,) in run(cluster, "SELECT n FROM t"))

        assert wait_until(rows, "an answer") in (sorted(sure), sorted(sure | unsure))
        run(cluster, "INSERT INTO t VALUES (-1)")
        before = rows()
        cluster.stop()
        cluster.start()
        assert rows() == before


@pytest.mark.parametrize("bound", ["flag", "file system"])
def test_E2_a_query_that_fills_the_disks_fails_alone(tmp_path, bound):
    greedy = (
        f"SELECT max(r) FROM (SELECT rank() OVER (ORDER BY s) AS r FROM ({noise(9_000_000)}) t) u"
    )
    modest = "SELECT count(*) FROM t a JOIN t b USING (s)"
    with with_little_room(tmp_path, bound) as cluster, ThreadPoolExecutor() as threads:
        run(cluster, f"CREATE TABLE t AS {noise(20_000)}")
        used = [0]

        def measure() -> None:
            used.extend(sum(files_under(it.dir).values()) for it in cluster.workers)

        with repeating(measure), cluster.connect(user="another") as other:
            other.execute("SET pivotwell.join_strategy = shuffle")
            error = threads.submit(error_of, cluster, greedy)
            while not error.done():
                assert other.execute(modest).fetchall() == [(20_000,)]
        print(f"at most {max(used) / 2**20:.1f} MiB on a disk")
        assert error.result().sqlstate == "53100", error.result()
        assert max(used) <= 80 << 20
        disks.wait_until_whole(cluster)
        wait_until(lambda: not list(cluster.folder.glob("worker-*/spills/*")), "spills to go")


@pytest.mark.parametrize("coordinators", [1, 2])
def test_E3_only_so_many_run_and_only_a_full_queue_refuses(tmp_path, coordinators):
    def states() -> dict[str, int]:
        sql = (
            "SELECT state, count(*) FROM system.queries WHERE application_name = 'many' GROUP BY 1"
        )
        return dict(run(cluster, sql))

    flags = ["--max-running", "2", "--max-queued", "4"]
    with (
        started(tmp_path, coordinators=coordinators, flags=flags) as cluster,
        contextlib.ExitStack() as stack,
    ):
        for count, node in zip(range(1, 8), itertools.cycle(cluster.coordinators)):
            stack.enter_context(sent(cluster, ENDLESS, "many", node))
            due = {"running": min(count, 2), "queued": min(count - 2, 4), "failed": count - 6}
            due = {state: n for state, n in due.items() if n > 0}
            wait_until(lambda due=due: states() == due, str(due))
            # The coordinators count each other's queues five times a second.
            time.sleep(1)
            assert states() == due
        assert run(cluster, "SELECT sqlstate FROM system.queries WHERE state = 'failed'") == [
            ("53000",)
        ]
        running = "SELECT min(query_id) FROM system.queries WHERE state = 'running'"
        for ended in range(1, 5):
            run(cluster, f"CANCEL QUERY {run(cluster, running)[0][0]}")
            due = {"running": 2, "queued": 4 - ended, "failed": 1, "cancelled": ended}
            due = {state: n for state, n in due.items() if n}
            wait_until(lambda due=due: states() == due, str(due))


def test_E9_waiting_for_tells_the_truth(tmp_path):
    def waits(tag: str, reason: str) -> None:
        wait_until(lambda: (of_query(cluster, tag, "waiting_for") or "").startswith(reason), reason)

    with started(tmp_path, flags=["--max-running", "2"]) as cluster:
        run(cluster, f"CREATE TABLE t WITH (copies = 1) AS {noise(10)}")
        with sent(cluster, WIDE, "unread"):
            waits("unread", "the client")
        with sent(cluster, ENDLESS, "first"):
            wait_until(lambda: of_query(cluster, "first", "state") == "running", "its start")
            time.sleep(1)
            assert of_query(cluster, "first", "waiting_for") is None
            with sent(cluster, ENDLESS, "second"):
                waits("second", "slots")
                with sent(cluster, ENDLESS, "third"):
                    waits("third", "admission")
        (holder,) = (it for it in cluster.workers if disks.copies_on(it))
        holder.pause()
        with sent(cluster, "SELECT max(s) FROM t", "read"):
            reasons = set()
            while len(reasons) < 9 and not any("file" in it or "holder" in it for it in reasons):
                reasons.add(wait_until(lambda: of_query(cluster, "read", "waiting_for"), "why"))
                assert not of_query(cluster, "read", "finished_at"), reasons
        for worker in cluster.workers:
            worker.kill()
        with sent(cluster, ENDLESS, "alone"):
            waits("alone", "workers")


def test_E9_a_query_says_that_it_waits_for_a_retry(tmp_path):
    duckdb.sql(f"COPY (SELECT 1 AS n) TO '{tmp_path}/t.parquet'")
    with s3.Store() as store, started(tmp_path, environment=s3.environment(store.url)) as cluster:

        def weather(request: s3.Request) -> str | None:
            return None if request.is_from(cluster.coordinator.pid) else "error"

        store.client.create_bucket(Bucket="lake")
        store.client.upload_file(str(tmp_path / "t.parquet"), "lake", "t/t.parquet")
        run(cluster, "CREATE EXTERNAL TABLE t STORED AS PARQUET LOCATION 's3://lake/t/'")
        with store.under(weather), sent(cluster, "SELECT sum(n) FROM t", "read"):
            wait_until(lambda: "a retry" in (of_query(cluster, "read", "waiting_for") or ""), "it")


def test_E9_a_query_says_that_it_waits_for_the_catalog(tmp_path):
    sql = f"SELECT count(*) FROM ({ENDLESS.replace('count(*)', 'n')}) a JOIN t USING (n)"
    with started(tmp_path) as cluster:
        run(cluster, f"CREATE TABLE t AS {noise(1000)}")
        with (
            sent(cluster, f"SET pivotwell.pivot_chaos = 1; {sql}", "read"),
            contextlib.closing(sqlite3.connect(cluster.catalog, timeout=60)) as catalog,
        ):
            wait_until(lambda: of_query(cluster, "read", "state") == "running", "its start")
            catalog.execute("BEGIN IMMEDIATE")
            why = "the catalog"
            wait_until(lambda: why in (of_query(cluster, "read", "waiting_for") or ""), why)


def test_E9_pg_stat_activity_tells_the_truth(tmp_path):
    def shows(tag: str, expected: list[tuple]) -> None:
        sql = f"SELECT usename, state FROM pg_stat_activity WHERE application_name = '{tag}'"
        for node in cluster.coordinators:
            wait_until(lambda node=node: run(cluster, sql, node) == expected, str(expected), 10)

    with started(tmp_path, coordinators=2) as cluster:
        with contextlib.closing(cluster.connect(user="ada", application_name="a")) as connection:
            shows("a", [("ada", "idle")])
            connection.execute("BEGIN")
            shows("a", [("ada", "idle in transaction")])
            connection.execute("ROLLBACK")
            connection.pgconn.send_query(ENDLESS.encode())
            shows("a", [("ada", "active")])
        shows("a", [])
        with sent(cluster, ENDLESS, "b", cluster.coordinators[1]):
            shows("b", [("analyst", "active")])
            cluster.coordinators.pop().kill()
            cluster.nodes.pop(1)
            time.sleep(5)
            shows("b", [])


#: Each fails on some row of `t`, unless its guard holds.
GUARDED = [
    "SELECT sum({case}) FROM t",
    "SELECT count(*) FROM t WHERE {guard} AND {risk} > 3",
    "SELECT count(*) FROM t WHERE NOT ({guard}) OR {risk} > 3",
    "SELECT sum({risk}) FILTER (WHERE {guard}) FROM t",
    "SELECT sum(coalesce(CASE WHEN NOT ({guard}) THEN 0 END, {risk})) FROM t",
    "SELECT count(*), sum(u.id) FROM t JOIN u ON u.id = {case}",
    "SELECT count(*), sum(u.id) FROM t LEFT JOIN u ON u.id = k AND ({guard} AND {risk} > u.w)",
    "SELECT count(*) FROM t JOIN u ON u.id = k WHERE CASE WHEN {guard} THEN {risk} > u.w END",
    "SELECT count(*) FROM t JOIN u ON u.id = k WHERE NOT ({guard}) OR {risk} > u.w",
    "SELECT sum(CASE WHEN {guard} THEN {risk} + {risk} ELSE 0 END), max({case}) FROM t",
    "SELECT {case}, count(*) FROM t GROUP BY 1 ORDER BY 1",
    "SELECT DISTINCT k, sum({risk}) FILTER (WHERE {guard}) OVER (PARTITION BY k) FROM t ORDER BY 1",
    "SELECT sum(CASE WHEN {guard} THEN (SELECT max(w) FROM u WHERE u.id = {risk}) END) FROM t",
    "SELECT count(*) FROM t WHERE {case} IN (SELECT id FROM u)",
    "SELECT count(DISTINCT {risk}) FILTER (WHERE {guard}), count(DISTINCT k) FROM t",
    "SELECT n FROM t ORDER BY {case}, n LIMIT 5",
]
RISKS = [
    ("d <> 0", "100 / d"),
    ("s ~ '^[0-9]+$'", "s::int"),
    ("d > 0", "floor(ln(d::float8) * 9)::int"),
    ("n < 30000", "n::smallint::int"),
]


def test_F6_guards_hold_under_every_plan(cluster):
    """PostgreSQL gives the answer. It has no order for AND, so there it gets a CASE."""
    tables = """
        CREATE TABLE t AS SELECT n::int AS n, (n % 90)::int AS k, (n % 7 - 2)::int AS d,
            CASE WHEN n % 5 = 0 THEN 'none' ELSE (n % 80)::text END AS s
        FROM generate_series(1, 60000) g(n);
        CREATE TABLE u AS SELECT n::int AS id, (n % 9)::int AS w
        FROM generate_series(1, 100) g(n)"""
    client, wrong = Client(cluster), []
    with contextlib.closing(Postgres()) as server, psycopg.connect(server.url) as referee:
        client.execute(tables)
        referee.execute(tables)
        for form, (guard, risk) in itertools.product(GUARDED, RISKS):
            case = f"(CASE WHEN {guard} THEN {risk} END)"
            sql = form.format(guard=guard, risk=risk, case=case)
            expected = referee.execute(form.format(guard=guard, risk=case, case=case)).fetchall()
            for settings in [{"adaptive": "off"}, {"pivot_chaos": 1}, {"join_strategy": "shuffle"}]:
                try:
                    rows = client.run(sql, **settings).rows
                except psycopg.Error as error:
                    rows = error
                if rows != expected:
                    wrong.append((sql, settings, rows))
    assert not wrong


@pytest.mark.parametrize("method", ["BERNOULLI", "SYSTEM"])
def test_F7_a_seeded_sample_is_the_same_under_every_plan_and_fault(tmp_path, method):
    """Each worker in turn comes back with an empty disk, so that every file is made again."""
    sample = f"t TABLESAMPLE {method} (30) REPEATABLE (5)"
    with started(tmp_path, 4) as cluster, ThreadPoolExecutor() as threads:
        client = Client(cluster)
        client.execute(f"CREATE TABLE t AS {noise(1_000_000)}")
        taken = sorted(client.run(f"SELECT n FROM {sample}").rows)
        sql, retried = f"SELECT t.n FROM {sample} JOIN t whole USING (s)", 0
        for seed, worker in enumerate(cluster.workers * 2, 1):
            answer = threads.submit(client.run, sql, pivot_chaos=seed)
            time.sleep(random.Random(seed).random() / 4)
            cluster.restart(worker, empty_disk=True)
            assert sorted(answer.result().rows) == taken
            retried += answer.result().record.attempts_retried
            disks.wait_until_whole(cluster)
        assert retried


def test_F9_every_error_has_a_sqlstate(cluster):
    """Statements are spoiled a word at a time, and sent by both protocols."""
    run(cluster, "CREATE TABLE t AS SELECT 1 AS n, 'a' AS s, 0 AS d, 1 AS k")
    run(cluster, "CREATE TABLE u AS SELECT 1 AS id, 1 AS w")
    texts = [it.format(guard="d = 0", risk="100 / d", case="s::int") for it in GUARDED]
    texts += ["INSERT INTO t VALUES (1, 'b', 2, 3)", "COPY t TO '/nowhere/t.csv' (FORMAT csv)"]
    texts += ["SET pivotwell.adaptive = on", "FETCH 1 FROM c", "GRANT SELECT ON t TO nobody"]
    texts += ["CREATE EXTERNAL TABLE e STORED AS PARQUET LOCATION '/nowhere'"]
    rng, words, errors = random.Random(1), " ".join(texts).split(), 0
    with cluster.connect() as connection:
        for _ in range(2000):
            parts = rng.choice(texts).split()
            parts[rng.randrange(len(parts))] = rng.choice(words)
            try:
                connection.execute(sql := " ".join(parts))
            except psycopg.Error as error:
                assert re.fullmatch("[0-9A-Z]{5}", error.sqlstate or ""), sql
                errors += 1
                if errors % 10 == 0:
                    assert error.sqlstate in shell(cluster, "-c", sql).stderr, sql
    assert errors > 1000


def test_F18_the_freight_data_depend_only_on_seed_scale_and_row(cluster, tmp_path):
    def generated(name: str, seed: int, parts: int) -> dict[str, str]:
        command = [paths.PROGRAM, "generate", "--scale", "0.05", "--seed", str(seed)]
        for part in reversed(range(parts)):
            share = ["--out", tmp_path / name, "--part", str(part), "--parts", str(parts)]
            subprocess.run(command + share, check=True, capture_output=True)
        return {it.name: digest(it) for it in (tmp_path / name).iterdir() if it.is_dir()}

    def digest(folder: Path) -> str:
        rows = duckdb.sql(f"SELECT t::text FROM '{folder}/*.parquet' t ORDER BY 1").fetchall()
        return hashlib.md5(str(rows).encode()).hexdigest()

    whole = generated("whole", 3, 1)
    assert len(whole) == 14
    assert generated("parts", 3, 7) == whole
    assert generated("other", 4, 1)["scans"] != whole["scans"]
    for name in whole:
        run(
            cluster,
            f"CREATE EXTERNAL TABLE {name} STORED AS PARQUET LOCATION '{tmp_path}/whole/{name}/'",
        )
        made = f"SELECT * FROM freight('{name}', 0.05, 3)"
        read = f"SELECT * FROM {name}"
        assert not run(cluster, f"({made} EXCEPT ALL {read}) UNION ALL ({read} EXCEPT ALL {made})")


VALUES = """true | NULL::int | -7::smallint | 9223372036854775807 | 1.50 | 0.1::float8 + 0.2::float8
| 1e100::float8 | 1e-7::real | 'NaN'::float8 | '-Infinity'::real | -0.0::float8 | 'a,"b"' | E'a\\nb'
| 'é😀' | '\\x00ff'::bytea | DATE '0044-03-15 BC' | TIME '23:59:59.5'
| TIMESTAMPTZ '2025-06-01 12:00+02' | ARRAY[1, NULL]
| TIMESTAMP '2025-01-02 03:04:05.06' | INTERVAL '1 year 2 months -3 days 04:05:06.7'
| ARRAY['a b', '', 'NULL', 'c"d'] | ARRAY[1.5::float8, 'NaN'] | ARRAY[DATE '2025-01-01']
| '{"b": 1, "a": [true]}'::jsonb | '{"b":  1}'::json
| 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'::uuid"""


def test_G5_the_shell_spells_values_as_psql_does_on_postgresql(cluster):
    items = ", ".join(f"{it} AS c{n}" for n, it in enumerate(VALUES.split("|")))
    sql = f"SELECT {items} FROM generate_series(1, 2)"
    with contextlib.closing(Postgres(timezone="UTC")) as server:
        expected = subprocess.check_output(["psql", server.url, "--csv", "-c", sql], text=True)
    assert shell(cluster, "--format", "csv", "-c", sql).stdout == expected


@pytest.mark.parametrize("cause", ["an error", "a kill"])
def test_G5_an_incomplete_json_answer_is_not_closed(cluster, cause):
    sql = f"SELECT n, repeat('x', 500), 1 / ({ROWS} - n) FROM generate_series(1, {ROWS}) t(n)"
    command = [paths.PROGRAM, "sql", "--server", cluster.addresses["flight"], "--format", "json"]
    with subprocess.Popen([*command, "-c", sql], stdout=subprocess.PIPE, text=True) as it:
        text = it.stdout.readline()
        if cause == "a kill":
            cluster.coordinator.kill()
        text += it.stdout.read()
    assert it.returncode and not text.rstrip().endswith("]")


MARKUP = "<img src=//elsewhere.test/a onerror=alert(1)><b id=made>"


def test_G6_H10_the_console_shows_things_as_text_and_asks_nothing_of_elsewhere(cluster):
    origin, asked = f"http://{cluster.addresses['http']}", []
    client = Client(cluster)
    client.execute(f'CREATE TABLE "{MARKUP}" AS SELECT \'a\' AS "{MARKUP}"')
    with cluster.connect(user=MARKUP, application_name=MARKUP) as connection:
        with contextlib.suppress(psycopg.Error):
            connection.execute(f"""SELECT ("{MARKUP}" || '{MARKUP}')::int FROM "{MARKUP}" """)
        connection.execute(f'SELECT * FROM "{MARKUP}" a JOIN "{MARKUP}" b USING ("{MARKUP}")')
    *_, (failed,), (joined,) = run(cluster, "SELECT query_id FROM system.queries ORDER BY 1")
    pages = {"/": "<img", "/tables": "<img", "/workers": "worker-1", "/editor": "Run"}
    pages |= {f"/queries/{failed}": "invalid input", f"/queries/{joined}": "j1"}
    with chromium() as browser:
        page = browser.new_page()
        page.on("request", lambda it: asked.append(it.url))
        for path, text in pages.items():
            page.goto(origin + path)
            wait_until(lambda text=text: text in page.inner_text("body"), f"{text} in {path}")
            assert not page.locator("#made, img[onerror]").count()
    assert not [it for it in asked if not it.startswith((origin, "data:"))]


def test_H10_the_console_refuses_other_origins_and_hosts(cluster):
    address = cluster.addresses["http"]
    port = address.split(":")[1]
    strangers = [{"Origin": it} for it in ["null", "http://evil.test", "http://127.0.0.1:1"]]
    strangers += [{"Origin": f"http://{address}.evil.test"}, {"Sec_Fetch_Site": "same-site"}]
    hosts = ["evil.test", "localhost.evil.test", "127.0.0.1.evil.test", "127.0.0.1@evil.test"]
    strangers += [{"Host": f"{it}:{port}", "Origin": f"http://{it}:{port}"} for it in hosts]
    for headers in strangers:
        assert ask(address, "/api/queries", **headers).status == 403, headers
        assert ask(address, "/api/login", {}, **headers).status == 403, headers
    assert ask(address, "/api/queries", Origin=f"http://{address}").status == 200


def test_G7_health_metrics_logs_and_pruning(tmp_path):
    def metric(name: str) -> float:
        text = ask(address, "/metrics").text
        return float(re.search(rf"^pivotwell_{re.escape(name)} (.*)", text, re.M)[1])

    environment = {"PIVOTWELL_HISTORY_QUERIES": "3", "PIVOTWELL_LOG_FORMAT": "json"}
    with started(tmp_path, 3, catalog="postgres", environment=environment) as cluster:
        address = cluster.addresses["http"]
        run(cluster, f"CREATE TABLE t WITH (copies = 3) AS {noise(1000)}")
        streamed = metric("rows_streamed_total")
        with sent(cluster, ENDLESS, "long"):
            wait_until(lambda: metric("queries_running") == 1, "a running query")
            for _ in range(5):
                run(cluster, "SELECT n FROM t WHERE s <> 'a secret'")
            assert metric("rows_streamed_total") - streamed == 5000
            count = "SELECT count(*) FROM system.queries"
            wait_until(lambda: run(cluster, count)[0][0] <= 4, "pruning", 90)
            assert of_query(cluster, "long", "state") == "running"
        lines = list(map(json.loads, cluster.log_of(cluster.coordinator).splitlines()))
        assert sum(it["message"] == "query began" and "query" in it for it in lines) == 7
        assert "a secret" not in "".join(map(cluster.log_of, cluster.nodes))
        cluster.workers[0].kill()
        wait_until(lambda: metric("files_under_replicated") > 0, "a file to be short")
        assert metric('workers{state="active"}') == 2
        assert [ask(address, it).status for it in ("/health", "/ready")] == [200, 200]
        cluster.postgres.crash()
        wait_until(lambda: ask(address, "/ready").status == 503, "it not to be ready")
        assert ask(address, "/health").status == 200
        cluster.postgres.start()
        wait_until(lambda: ask(address, "/ready").status == 200, "it to be ready")


def test_H6_nodes_speak_only_mutual_tls(cluster, tmp_path):
    def is_served(node, keys: Path | None, secure: bool = True) -> bool:
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
        tls.set_alpn_protocols(["h2"])
        if keys:
            tls.load_cert_chain(keys / "tls.crt", keys / "tls.key")
        host, port = node.address.split(":")
        with contextlib.suppress(OSError), socket.create_connection((host, port), 15) as plain:
            link = tls.wrap_socket(plain) if secure else plain
            link.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0")
            return link.recv(9)[3:5] == b"\4\0"
        return False

    subprocess.run([paths.PROGRAM, "certificates", "--dir", tmp_path / "other"], check=True)
    for node in cluster.nodes:
        assert is_served(node, cluster.folder / "certificates")
        assert not is_served(node, tmp_path / "other")
        assert not is_served(node, None)
        assert not is_served(node, None, secure=False)


def test_H6_beyond_loopback_there_is_a_certificate_a_user_and_no_plain_login(tmp_path):
    keys, password = tmp_path / "keys", tmp_path / "password"
    subprocess.run([paths.PROGRAM, "certificates", "--dir", keys, "--host", "a.test"], check=True)
    password.write_text("secret")
    tls = ["--tls-certificate", keys / "server.crt", "--tls-key", keys / "server.key"]
    user, host = ["--admin-password-file", password], "192.0.2.1"
    with namespaces.private():
        namespaces.run(["ip", "address", "add", host, "dev", "lo"])
        for number, flags in enumerate([[], tls, user]):
            with (
                pytest.raises(RuntimeError),
                started(tmp_path / str(number), flags=["--public", *flags]),
            ):
                pass
        with started(tmp_path, flags=["--public", *tls, *user]) as cluster:
            ports = {name: it.rpartition(":")[2] for name, it in cluster.addresses.items()}
            url = f"postgresql://admin:secret@{host}:{ports['sql']}/pivotwell"
            psycopg.connect(url, sslmode="require").close()
            with pytest.raises(psycopg.OperationalError):
                psycopg.connect(url, sslmode="disable")
            with pytest.raises(pyarrow.ArrowException):
                plain = pyarrow.flight.connect(f"grpc://{host}:{ports['flight']}")
                plain.authenticate_basic_token("admin", "secret")
            with contextlib.suppress(ConnectionError):
                login = {"user": "admin", "password": "secret"}
                assert ask(f"{host}:{ports['http']}", "/api/login", login).status != 200


def test_H9_store_credentials_pass_through_no_sql_error_or_other_node(tmp_path):
    duckdb.sql(f"COPY (SELECT 1 AS n) TO '{tmp_path}/t.parquet'")
    create = "CREATE EXTERNAL TABLE {} STORED AS PARQUET LOCATION 's3://lake/t/'"
    with s3.Store() as store, started(tmp_path, environment=s3.environment(store.url)) as cluster:
        store.client.create_bucket(Bucket="lake")
        store.client.upload_file(str(tmp_path / "t.parquet"), "lake", "t/t.parquet")
        run(cluster, create.format("t"))
        told = [run(cluster, it) for it in ["EXPLAIN ANALYZE SELECT n FROM t", "SHOW ALL"]]
        statements = [create.format("u"), "COPY t TO 's3://lake/out/'", "ANALYZE t"]
        for fault, sql in itertools.product(["deny", "error"], statements):
            with store.under(lambda _, fault=fault: fault):
                error = error_of(cluster, sql).diag
                told += [error.message_primary, error.message_detail, error.message_hint]
        told += [run(cluster, f"SELECT * FROM system.{it}") for it in ["queries", "tables"]]
        # Workers that lack credentials of their own must not be lent the coordinator's.
        store.client.upload_file(str(tmp_path / "t.parquet"), "lake", "t/u.parquet")
        for worker in cluster.workers:
            bare = [f"--unset={name}" for name in s3.CREDENTIALS]
            worker.command[:0] = ["env", *bare, "AWS_EC2_METADATA_DISABLED=true"]
            cluster.restart(worker)
        wait_until(lambda: cluster.active_workers() == 2, "the workers")
        told.append(error_of(cluster, "SELECT sum(n) FROM t"))
        written = b"".join(it.read_bytes() for it in files_under(cluster.folder))
    for secret in s3.CREDENTIALS.values():
        assert secret not in str(told) and secret.encode() not in written
