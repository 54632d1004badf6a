"""Nodes that die, stall or pass their budget, and statements that hurt others."""

import contextlib
import itertools
import os
import random
import shutil
import socket
import struct
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import Future, wait
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import s3
from harness.bystander import MemoryWatch
from harness.cluster import Cluster, wait_until
from harness.scenes import repeating

MIB = 1 << 20
#: Far more than a coordinator's limits allow one user. One that passes it is killed, to spare the
#: machine.
CEILING = 3072 * MIB
LOOKUP = "SELECT count(*) FROM small"
#: It spills, and takes about two seconds.
REPORT = "SELECT count(DISTINCT v), max(length(md5(v::text))) FROM generate_series(1, 3000000) g(v)"
LONG_TASKS = """SELECT max(md5((v + w)::text))
    FROM generate_series(1, 100000000) g(v), generate_series(1, 10000) h(w)"""
ENDLESS_TASKS = """SELECT max(md5((v + w)::text))
    FROM generate_series(1, 10000000000000) g(v), generate_series(1, 10000) h(w)"""
LONG = "generate_series(1, 10000000000) g(v)"


@contextlib.contextmanager
def running(folder: Path, ceiling: int = CEILING, allow=(), **options) -> Iterator[Cluster]:
    """A cluster with the table `small`. Fails if its coordinator dies or passes the ceiling."""
    size = {"workers": 2, "slots": 1, "memory": "256MiB", "disk": "1GiB"} | options
    peak = 0

    def guard() -> None:
        nonlocal peak
        peak = max(peak, cluster.coordinator.peak_memory_bytes)
        if peak > ceiling:
            cluster.coordinator.kill()

    with Cluster(folder / "cluster", [folder, *allow], **size) as cluster, repeating(guard):
        rows = "SELECT * FROM generate_series(1, 1000) g(v)"
        run(cluster, f"CREATE TABLE small WITH (copies = 1) AS {rows}")
        try:
            yield cluster
        finally:
            assert peak <= ceiling, f"the coordinator had {peak // MIB} MiB, and was still growing"
        assert cluster.coordinator.alive


def run(cluster: Cluster, *statements: str, user: str = "eve"):
    """The last statement's rows."""
    with cluster.connect(user=user) as connection:
        for sql in statements:
            cursor = connection.execute(sql)
        return cursor.fetchall() if cursor.description else []


def start(cluster: Cluster, *statements: str, user: str = "eve") -> Future:
    """Like `run`, on a thread that nobody has to wait for."""
    outcome = Future()

    def work() -> None:
        try:
            outcome.set_result(run(cluster, *statements, user=user))
        except psycopg.Error as error:
            outcome.set_exception(error)

    threading.Thread(target=work, daemon=True).start()
    return outcome


def attack(cluster: Cluster, *statements: str, seconds: int = 10) -> None:
    """They may succeed, be refused or time out."""
    wait([start(cluster, f"SET statement_timeout = '{seconds}s'", *statements)], seconds + 30)


def answer(cluster: Cluster, sql: str, seconds: float = 25):
    """What another user gets."""
    asked = start(cluster, sql, user="ann")
    if not wait([asked], seconds).done:
        pytest.fail(f"another user has waited {seconds} s for: {sql}")
    return asked.result()


def assert_serves_others(cluster: Cluster, lookups: int = 8) -> None:
    for _ in range(lookups):
        assert answer(cluster, LOOKUP) == [(1000,)]
        time.sleep(0.5)


def leave_open(connection: psycopg.Connection, name: str, sql: str, fetch: bool = False) -> bool:
    """Declares a cursor, unless that is refused."""
    try:
        connection.execute(f"DECLARE {name} CURSOR WITH HOLD FOR {sql}")
        if fetch:
            connection.execute(f"FETCH 1 FROM {name}")
    except psycopg.Error:
        return False
    return True


SPILLING = {
    "join": (
        "SELECT count(*), sum(a.x), sum(b.y) "
        "FROM (SELECT v, v * 3 AS x FROM generate_series(1, 6000000) g(v)) a "
        "JOIN (SELECT v, v * 5 AS y FROM generate_series(1, 6000000) g(v)) b USING (v)",
        [(6_000_000, 54_000_009_000_000, 90_000_015_000_000)],
    ),
    "window": (
        "SELECT count(*), sum(v), min(n), max(n) "
        "FROM (SELECT v, count(*) OVER () AS n FROM generate_series(1, 12000000) g(v)) x",
        [(12_000_000, 72_000_006_000_000, 12_000_000, 12_000_000)],
    ),
}


@pytest.mark.parametrize(
    ("name", "damage"), [("join", "bit"), ("window", "bit"), ("window", "cut")]
)
def test_c1_a_damaged_spill_file_never_changes_an_answer(tmp_path, name, damage):
    (sql, expected), damaged = SPILLING[name], []

    def damage_one() -> None:
        for path in (cluster.workers[0].dir / "spills").iterdir():
            if not damaged and (size := path.stat().st_size) > 500_000:
                with path.open("r+b") as file:
                    if damage == "cut":
                        file.truncate(0)
                    else:
                        at = size * 5 // 8 // 8 * 8
                        (byte,) = os.pread(file.fileno(), 1, at)
                        os.pwrite(file.fileno(), bytes([byte ^ 1]), at)
                damaged.append(path)

    with running(tmp_path, workers=1, memory="192MiB") as cluster:
        statements = [
            "SET pivotwell.adaptive = off",
            "SET pivotwell.join_strategy = broadcast",
            sql,
        ]
        assert run(cluster, *statements) == expected
        with repeating(damage_one):
            error = (outcome := start(cluster, *statements)).exception(100)
        assert damaged
        if error is None:
            assert outcome.result() == expected
        else:
            assert error.sqlstate != "XX000"


def wide_zstd_table(cluster: Cluster, path: Path, columns: int) -> None:
    draws = random.Random(1)
    column = pa.array([draws.randrange(1 << 20) for _ in range(200)], pa.int64())
    table = pa.table({f"c{at}": column for at in range(columns)})
    lean = {"use_dictionary": False, "write_statistics": False, "store_schema": False}
    pq.write_table(table, path, compression="zstd", **lean)
    run(cluster, f"CREATE EXTERNAL TABLE wide STORED AS PARQUET LOCATION '{path}'")


@pytest.mark.alone
def test_c2_a_wide_zstd_file_keeps_the_budget(tmp_path):
    """It is a race with a watchdog, which the worker loses in most rounds."""
    waiting = "SELECT count(*) FROM system.queries WHERE waiting_for LIKE 'workers%'"
    with running(tmp_path, workers=1, slots=8, memory="512MiB") as cluster:
        wide_zstd_table(cluster, tmp_path / "wide.parquet", 3500)
        (worker,), until = cluster.workers, time.monotonic() + 70
        with MemoryWatch([worker]) as memory:
            while time.monotonic() < until:
                # The pause only has all eight begin together.
                worker.pause()
                wait_until(lambda: cluster.active_workers() == 0, "silence")
                scan = ["SET statement_timeout = '20s'", "SELECT * FROM wide"]
                scans = [start(cluster, *scan, user=f"u{at}") for at in range(8)]
                with contextlib.suppress(TimeoutError):
                    wait_until(lambda: run(cluster, waiting) == [(8,)], "the scans", 10)
                worker.resume()
                wait(scans, 25)
                assert memory.peaks[worker.name] // MIB <= 512
                cluster.restart(worker)
                wait_until(lambda: answer(cluster, LOOKUP), "the worker")


def test_c2_a_small_worker_reads_a_wide_zstd_file(tmp_path):
    with running(tmp_path, workers=1, memory="256MiB") as cluster:
        wide_zstd_table(cluster, tmp_path / "wide.parquet", 3500)
        assert len(run(cluster, "SELECT * FROM wide")) == 200
        assert cluster.own_restarts() == (0, 0)


HUGE = "generate_series(1, 1000000000000000) g(v)"


@pytest.mark.parametrize("how", ["cross_join", "union", "cursors"])
@pytest.mark.alone
def test_c3_the_slices_of_running_plans_do_not_fill_the_coordinator(tmp_path, how):
    with running(tmp_path) as cluster, cluster.connect(user="eve") as connection:
        if how == "cross_join":
            attack(cluster, f"SELECT count(*) FROM {HUGE}, small")
        elif how == "union":
            parts = (f"SELECT v FROM generate_series({at}, {10**15}) g(v)" for at in range(900))
            attack(cluster, f"SELECT count(*) FROM ({' UNION ALL '.join(parts)}) x")
        else:
            for at in range(300):
                leave_open(connection, f"c{at}", f"SELECT count(*) FROM {HUGE}")
        assert_serves_others(cluster, 2)


@pytest.mark.alone
def test_c4_planning_again_keeps_nobody_waiting(tmp_path):
    with running(tmp_path) as cluster:
        columns = ", ".join(f"v AS c{key}" for key in range(12))
        for at in range(4):
            rows = f"generate_series(1, {300 * 4**at}) g(v)"
            run(cluster, f"CREATE TABLE t{at} AS SELECT {columns} FROM {rows}")
            run(cluster, f"ALTER TABLE t{at} SET (row_count = {10 ** (9 - 3 * at)})")
        sql = "SELECT count(*) FROM t0 a0"
        for at in range(1, 250):
            keys = " AND ".join(f"a{at}.c{key} = a0.c{key}" for key in range(12))
            sql += f" JOIN t{at % 4} a{at} ON {keys}"
        star = start(cluster, "SET pivotwell.join_order = written", sql)
        until = time.monotonic() + 40
        while not star.done() and time.monotonic() < until:
            assert_serves_others(cluster, 1)


@pytest.mark.parametrize(("memory", "width"), [("256MiB", 300), ("1GiB", 1000)])
@pytest.mark.alone
def test_c5_an_attempt_that_runs_alone_keeps_nobody_waiting_for_good(tmp_path, memory, width):
    """A full batch of these is refused, and 32 rows fit. With a width of 3 the test passes."""
    text = f"array_to_string(string_to_array(lpad(v::text, 200), NULL), repeat('x', {width}))"
    with running(tmp_path, memory=memory) as cluster, cluster.connect(user="eve") as connection:
        sql = f"SELECT min(length({text})) FROM generate_series(1, 1000000000000) g(v)"
        leave_open(connection, "long", sql)
        assert_serves_others(cluster, 16)


@pytest.mark.alone
def test_c6_a_default_in_copy_from_is_bounded_as_in_insert(tmp_path):
    """The default is small in the zone of the table's creator, and 10 GB in that of the load."""
    count = "1 + 100000 * extract(timezone_hour FROM now())::int"
    default = f"length(replace(repeat('a', {count}), 'a', repeat('b', 100000)))"
    (tmp_path / "one.csv").write_text("1\n")
    with running(tmp_path) as cluster:
        attack(cluster, f"CREATE TABLE t (a int, b bigint DEFAULT {default})")
        zone = "SET TimeZone = 'Africa/Lagos'"
        attack(cluster, zone, "INSERT INTO t (a) VALUES (1)")
        attack(cluster, zone, f"COPY t (a) FROM '{tmp_path}/one.csv' (FORMAT csv)", seconds=20)
        assert_serves_others(cluster, 2)


def test_c7_a_file_that_never_opens_holds_up_only_its_query(tmp_path):
    """A FIFO stands for a mount that hangs."""
    (folder := tmp_path / "files").mkdir()
    files = [folder / f"{at}.parquet" for at in range(200)]
    pq.write_table(pa.table({"v": range(100_000), "s": ["x" * 100] * 100_000}), files[0])
    for path in files[1:]:
        shutil.copy(files[0], path)
    with running(tmp_path, slots=2) as cluster:
        with cluster.connect(user="eve") as connection:
            connection.execute(f"CREATE EXTERNAL TABLE t STORED AS PARQUET LOCATION '{folder}/'")
            assert leave_open(connection, "rows", "SELECT * FROM t", fetch=True)
            time.sleep(1)
            for path in files:
                path.unlink()
                os.mkfifo(path)
            connection.execute("SET statement_timeout = '8s'")
            with pytest.raises(psycopg.Error):
                connection.execute("MOVE ALL IN rows")
        assert_serves_others(cluster, 2)


@pytest.mark.parametrize(
    ("memory", "users"),
    [("1GiB", ["eve", "mallory"]), ("192MiB", ["eve"])],
    ids=["two_users", "small_worker"],
)
@pytest.mark.alone
def test_c8_tasks_that_never_end_leave_room_for_a_lookup(tmp_path, memory, users):
    with (
        running(tmp_path, workers=1, slots=2, memory=memory) as cluster,
        contextlib.ExitStack() as stack,
    ):
        connections = [stack.enter_context(cluster.connect(user=user)) for user in users]
        for at in range(12):
            for connection in connections:
                leave_open(connection, f"c{at}", LONG_TASKS)
            time.sleep(0.2)
        assert_serves_others(cluster)


@pytest.mark.alone
def test_c38_a_place_is_taken_back_however_many_users_have_tasks_that_never_end(tmp_path):
    join = "SELECT count(*) FROM small a JOIN (SELECT DISTINCT v % 10 AS v FROM small) b USING (v)"
    tasks = "SELECT running_tasks FROM system.workers"
    with running(tmp_path, workers=1, memory="192MiB") as cluster, contextlib.ExitStack() as stack:
        for at in range(40):
            connection = stack.enter_context(cluster.connect(user=f"u{at}"))
            assert leave_open(connection, "long", ENDLESS_TASKS)
        wait_until(lambda: run(cluster, tasks)[0][0] >= 21, "every place to be taken", 180)
        for _ in range(5):
            assert answer(cluster, LOOKUP) == [(1000,)]
            assert answer(cluster, join) == [(9,)]
        assert run(cluster, "SELECT error FROM system.queries WHERE state = 'failed'") == []


@pytest.mark.alone
@pytest.mark.parametrize("coordinators", [1, 2])
def test_c39_two_users_do_not_keep_every_place_among_the_running(tmp_path, coordinators):
    """The report needs far more than the trial of a queued query."""
    report = "SELECT count(DISTINCT md5(v::text)) FROM generate_series(1, 3000000) g(v)"
    states = "SELECT state, count(*) FROM system.queries WHERE user_name <> 'ann' GROUP BY 1"
    flags = ["--max-running", "10"]
    with (
        running(tmp_path, memory="1GiB", coordinators=coordinators, flags=flags) as cluster,
        cluster.connect(cluster.coordinators[-1], user="eve") as eve,
        cluster.connect(cluster.coordinators[-1], user="mallory") as mallory,
    ):

        def count_running() -> int:
            return dict(run(cluster, states, user="ann")).get("running")

        for at, connection in itertools.product(range(5), [eve, mallory]):
            assert leave_open(connection, f"c{at}", f"SELECT max(md5(v::text)) FROM {LONG}")
        wait_until(lambda: count_running() == 10, "every place to be taken")
        assert answer(cluster, report, 120) == [(3_000_000,)]
        wait_until(lambda: count_running() == 10, "the place to be given again")


def test_c40_an_administrator_gets_in_when_every_connection_is_taken(tmp_path):
    (password := tmp_path / "password").write_text("sesame")
    flags = ["--max-connections", "2", "--admin-password-file", password]
    with Cluster(tmp_path / "cluster", workers=1, flags=flags) as cluster:
        with cluster.connect(user="admin", password="sesame") as first:
            first.execute("CREATE USER eve PASSWORD 'apple'")
            hoard = [cluster.connect(user="eve", password="apple")]
            with pytest.raises(psycopg.OperationalError, match="too many clients"):
                cluster.connect(user="eve", password="apple")
            with cluster.connect(user="admin", password="sesame") as admin:
                ended = (
                    "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'eve'"
                )
                assert admin.execute(ended).fetchall() == [(True,)]
        hoard[0].close()


def test_c9_unread_cursors_leave_a_workers_memory_to_others(tmp_path):
    """With lists of five values the test passes."""
    collect = "SELECT cardinality(array_agg(v)) FROM generate_series(1, 2000000) g(v)"
    with running(tmp_path, workers=1) as cluster, cluster.connect(user="eve") as connection:
        rows = "SELECT * FROM generate_series(1, 30000000) g(v)"
        connection.execute(f"CREATE TABLE t WITH (copies = 1) AS {rows}")
        connection.execute("SET statement_timeout = '15s'")
        length = 100_000
        for at in range(20):
            assert answer(cluster, collect) == [(2_000_000,)]
            listed = ", ".join(str(-value) for value in range(1, length + 1))
            sql = f"SELECT v FROM t WHERE v NOT IN ({listed})"
            if not leave_open(connection, f"c{at}", sql, fetch=True):
                length = max(length // 2, 1)


@pytest.mark.alone
def test_c10_a_cursor_does_not_keep_a_worn_worker_from_serving_others(tmp_path):
    """Without the cursor the workers restart, and the test passes."""
    unrepeatable = """SELECT d.v, r, repeat('x', 100)
        FROM (SELECT v, random() AS r FROM generate_series(1, 1000) g(v) LIMIT 1000) d
        JOIN generate_series(1, 2000000) h(w) ON d.v = w % 1000 + 1"""
    with running(tmp_path) as cluster, cluster.connect(user="eve") as connection:
        assert answer(cluster, REPORT, 60) == [(3_000_000, 32)]
        assert leave_open(connection, "held", unrepeatable, fetch=True)
        for length in [2_000_000] * 6 + [500_000] * 8 + [100_000] * 10:
            call = f"levenshtein(repeat('a', {length} + v::int % 2), repeat('b', {length}))"
            attack(
                cluster, f"SELECT min({call}) FROM generate_series(1, 100000000) g(v)", seconds=1
            )
        time.sleep(3)
        assert answer(cluster, REPORT, 50) == [(3_000_000, 32)]


@pytest.mark.parametrize(
    ("sql", "rows"),
    [
        ("SELECT DISTINCT * FROM wide", 120_000),
        ("SELECT * FROM wide EXCEPT SELECT * FROM wide WHERE v % 2 = 0", 60_000),
    ],
    ids=["distinct", "except"],
)
def test_c11_grouping_by_forty_short_texts_spills(tmp_path, sql, rows):
    columns = ", ".join(f"md5((v + {at})::text) AS c{at}" for at in range(40))
    with running(tmp_path, slots=2) as cluster:
        series = f"SELECT v, {columns} FROM generate_series(1, 120000) g(v)"
        run(cluster, f"CREATE TABLE wide WITH (copies = 1) AS {series}")
        assert run(cluster, f"SELECT count(*) FROM ({sql}) x") == [(rows,)]


on_many_keys = pytest.mark.parametrize(
    ("sql", "rows"),
    [
        ("SELECT * FROM wide INTERSECT ALL SELECT * FROM wide", 120_000),
        ("SELECT {0} FROM wide GROUP BY GROUPING SETS (({0}), (c0))", 240_000),
    ],
    ids=["intersect_all", "grouping_sets"],
)


@on_many_keys
def test_c26_many_keys_of_text_are_merged_in_little_memory(tmp_path, sql, rows):
    columns = ", ".join(f"md5((v + {at})::text) AS c{at}" for at in range(40))
    sql = sql.format(", ".join(f"c{at}" for at in range(40)))
    with running(tmp_path, slots=2, memory="192MiB") as cluster:
        run(
            cluster, f"CREATE VIEW wide AS SELECT v, {columns} FROM generate_series(1, 120000) g(v)"
        )
        assert run(cluster, f"SELECT count(*) FROM ({sql}) x") == [(rows,)]


@on_many_keys
def test_c31_a_wide_stored_table_is_scanned_after_other_work(tmp_path, sql, rows):
    columns = ", ".join(f"md5((v + {at})::text) AS c{at}" for at in range(40))
    sql = sql.format(", ".join(f"c{at}" for at in range(40)))
    with running(tmp_path, slots=2, memory="192MiB") as cluster:
        series = f"SELECT v, {columns} FROM generate_series(1, 120000) g(v)"
        run(cluster, f"CREATE TABLE wide WITH (copies = 1) AS {series}")
        assert run(cluster, f"SELECT count(*) FROM ({sql}) x") == [(rows,)]


@pytest.mark.alone
def test_c12_a_long_first_line_of_csv_does_not_fill_the_coordinator(tmp_path):
    with running(tmp_path) as cluster:
        (tmp_path / "commas.csv").write_text("," * 15_000_000 + "\n")
        run(cluster, "CREATE TABLE t (a int)")
        attack(cluster, f"COPY t FROM '{tmp_path}/commas.csv' (FORMAT csv)", seconds=40)
        assert_serves_others(cluster, 2)


def file_of_one_group(name: bytes, columns: int, padding: int) -> bytes:
    """A Parquet file with no rows. Decoded, each column has a copy of the group's name."""

    def number(value: int) -> bytes:
        return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + number(value >> 7)

    def named(text: bytes, children: int = 0) -> bytes:
        return number(len(text)) + text + (b"\x15" + number(2 * children)) * bool(children) + b"\0"

    schema = [b"\x48" + named(b"root", 1), b"\x35\x00\x18" + named(name, columns)]
    schema += [b"\x15\x02\x25\x00\x18" + named(b"c%d" % at) for at in range(columns)]
    footer = b"\x15\x02\x19\xfc" + number(len(schema)) + b"".join(schema) + b"\x16\0\x19\x0c\0"
    return b"PAR1" + bytes(padding) + footer + struct.pack("<I", len(footer)) + b"PAR1"


@pytest.mark.alone
def test_c13_footers_that_are_decoded_at_once_are_bounded_together(tmp_path):
    """As on a coordinator with 24 cores."""
    (folder := tmp_path / "files").mkdir()
    pq.write_table(pa.table({"v": [1]}), folder / "good.parquet")
    with running(tmp_path, environment={"RAYON_NUM_THREADS": "24"}) as cluster:
        run(cluster, f"CREATE EXTERNAL TABLE t STORED AS PARQUET LOCATION '{folder}/'")
        (folder / "0.parquet").write_bytes(file_of_one_group(b"g" * 500_000, 3000, 8 * MIB))
        for at in range(1, 96):
            os.link(folder / "0.parquet", folder / f"{at}.parquet")
        attack(cluster, "SELECT count(*) FROM t", seconds=40)
        assert_serves_others(cluster, 2)


@pytest.mark.alone
def test_c14_copy_to_one_wide_file_does_not_fill_the_coordinator(tmp_path):
    """All exports together are meant to have 1 GiB."""
    columns = ", ".join(f"v % 2 + {at} AS c{at}" for at in range(2000))
    rows = f"SELECT {columns} FROM generate_series(1, 40000) g(v)"
    with running(tmp_path, ceiling=1400 * MIB, memory="1GiB") as cluster:
        attack(cluster, f"COPY ({rows}) TO '{tmp_path}/wide.parquet'", seconds=80)
        assert_serves_others(cluster, 2)


@pytest.mark.parametrize("slow", ["wide_header", "silent_store"])
def test_c15_create_external_table_obeys_its_timeout(tmp_path, slow):
    path = tmp_path / "wide.csv"
    path.write_text(",".join(f"c{at}" for at in range(500_000)) + "\n")
    with socket.create_server(("127.0.0.1", 0)) as silent:
        environment = s3.environment(f"http://127.0.0.1:{silent.getsockname()[1]}")
        with running(tmp_path, allow=["s3://bucket"], environment=environment) as cluster:
            location = path if slow == "wide_header" else "s3://bucket/rows/"
            create = f"CREATE EXTERNAL TABLE t STORED AS CSV LOCATION '{location}'"
            created = start(cluster, "SET statement_timeout = '2s'", create)
            wait([created], 25)
            assert created.done(), "it is still running after 25 s"


@pytest.mark.alone
def test_c16_a_listing_ends_with_its_statement(tmp_path):
    """Each folder has two links to the next, so there are 2 ** 30 ways to the one file."""
    folders = [tmp_path / f"level{at}" for at in range(31)]
    for folder in folders:
        folder.mkdir()
    pq.write_table(pa.table({"v": [1]}), folders[0] / "0.parquet")
    with running(tmp_path) as cluster:
        run(cluster, f"CREATE EXTERNAL TABLE t STORED AS PARQUET LOCATION '{folders[0]}/'")
        pq.write_table(pa.table({"v": [1]}), folders[-1] / "1.parquet")
        for folder, below in zip(folders, folders[1:], strict=False):
            (folder / "a").symlink_to(below)
            (folder / "b").symlink_to(below)
        attack(cluster, "SELECT count(*) FROM t", seconds=1)
        time.sleep(3)
        before = cluster.coordinator.processor_seconds
        time.sleep(10)
        assert cluster.coordinator.processor_seconds - before < 2


def test_c17_one_users_constants_do_not_refuse_anothers_query(tmp_path):
    listed = ", ".join(str(7 * at) for at in range(12_000))
    lookup = f"SELECT count(*) FROM small WHERE v IN ({listed})"
    with running(tmp_path) as cluster, cluster.connect(user="eve") as connection:
        assert answer(cluster, lookup) == [(142,)]
        for at, size in enumerate([3_000_000] * 4 + [500_000] * 6 + [70_000] * 8):
            constant = f"SELECT max(strpos(repeat('y', {size}), v::text)) FROM small WHERE v = 1"
            leave_open(connection, f"c{at}", f"SELECT count(*) FROM {HUGE} UNION ALL {constant}")
        assert answer(cluster, lookup) == [(142,)]


def test_c18_a_cancel_does_not_break_a_function_for_others(tmp_path):
    """The cancel comes during a call of 0.3 s, so the next checked allocation is refused. With
    the right padding, that is one in the worker's first look-up of a zone's name."""
    noon = "SELECT count(timestamp '2026-01-01 12:00' AT TIME ZONE {}) FROM small WHERE v = 1"
    with running(tmp_path, workers=1) as cluster:
        (worker,), until = cluster.workers, time.monotonic() + 80
        for width, padding in itertools.product([400, 300, 550, 220], range(29_000, 47_000, 3000)):
            cluster.restart(worker)
            assert answer(cluster, LOOKUP) == [(1000,)]
            call = f"levenshtein(repeat('b', 400000 + v::int), repeat('a', {width} + v::int))"
            length = f"12 + length(repeat('p', {padding} + v::int))"
            sql = noon.format(f"substr('europe/paris', 1 + least(0, {call}), {length})")
            with contextlib.closing(cluster.connect(user="eve")) as connection:
                busy = worker.processor_seconds + 0.06
                connection.pgconn.send_query(sql.encode())
                wait_until(lambda busy=busy: worker.processor_seconds > busy, "the call")
                connection.cancel_safe()
            time.sleep(0.7)
            assert answer(cluster, noon.format("substr('europe/paris', v::int)")) == [(1,)]
            if time.monotonic() > until:
                break


@pytest.mark.alone
def test_c19_unread_cursors_leave_a_sandbox_for_others(tmp_path):
    """Each of eleven users stays within their own limits. No table is read."""
    rows = """WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 1000)
        SELECT n, repeat('x', 100000) FROM r"""

    def declare(connection: psycopg.Connection) -> None:
        for at in range(24):
            leave_open(connection, f"c{at}", rows)

    with running(tmp_path, workers=1) as cluster:
        connections = [cluster.connect(user=f"u{at}") for at in range(11)]
        for connection in connections:
            (thread := threading.Thread(target=declare, args=[connection], daemon=True)).start()
            thread.join(8)
        assert answer(cluster, "SELECT 1") == [(1,)]


@pytest.mark.parametrize(
    "value",
    [
        "narrow_integer('base64', CASE WHEN v <> 7 THEN '' END)",
        "cast_number(TIMESTAMPTZ '2026-01-01', CASE WHEN v <> 7 THEN DATE '2026-01-01' END)",
        "ARRAY[v] NOT ILIKE NULL",
    ],
    ids=["narrow_integer", "cast_number", "ilike"],
)
def test_c20_a_bad_call_is_no_internal_error(tmp_path, value):
    with running(tmp_path, workers=1) as cluster:
        error = start(cluster, f"SELECT count({value}) FROM small").exception(30)
        assert error is None or error.sqlstate != "XX000"


@pytest.mark.alone
def test_c21_a_task_with_many_files_does_not_restart_its_worker_for_ever(tmp_path):
    """Long names stand for more files. A query may cost two restarts before it is named."""
    (folder := tmp_path.joinpath(*["d" * 200] * 18)).mkdir(parents=True)
    for name in "abc":
        pq.write_table(pa.table({"v": [1]}), folder / f"{name}.parquet")
    with running(tmp_path, workers=1, memory="192MiB") as cluster:
        run(cluster, f"CREATE EXTERNAL TABLE t STORED AS PARQUET LOCATION '{folder}/'")
        for name, at in itertools.product("abc", range(45_000)):
            os.link(folder / f"{name}.parquet", folder / f"{name}{at}.parquet")
        with MemoryWatch(cluster.workers) as memory:
            attack(cluster, "SELECT count(*), sum(v) FROM t", seconds=25)
        restarts = cluster.log_of(cluster.workers[0]).count("the worker is ready") - 1
        assert restarts <= 2 and max(memory.peaks.values()) <= 192 * MIB


def test_c23_a_coordinator_whose_log_nobody_reads_goes_on(tmp_path):
    with running(tmp_path, workers=1) as cluster:
        cluster.coordinator.kill()
        with subprocess.Popen(cluster.coordinator.command, stderr=subprocess.PIPE) as process:
            try:
                cluster.coordinator.runs_as(process.pid)
                wait_until(cluster.active_workers, "the worker")
                wait([lookups := start(cluster, *[LOOKUP] * 600)], 90)
                assert lookups.done() and lookups.result() == [(1000,)]
                assert b"query" in process.stderr.read(4096)
            finally:
                process.kill()
        cluster.restart(cluster.coordinator)


def test_c24_large_constants_are_refused_also_if_they_came_before_any_worker(tmp_path):
    calls = ", ".join(f"max(strpos(repeat('{it}', 3000000), v::text))" for it in "wxyz")
    sql = f"SELECT {calls} FROM generate_series(1, 9) g(v)"
    waiting = "SELECT 1 FROM system.queries WHERE waiting_for LIKE 'workers%'"
    with running(tmp_path, workers=1, memory="192MiB") as cluster:
        assert "too large" in str(start(cluster, sql).exception(60))
        cluster.workers[0].kill()
        wait_until(lambda: cluster.active_workers() == 0, "the worker's end")
        outcome = start(cluster, sql)
        wait_until(lambda: run(cluster, waiting), "the query")
        cluster.restart(cluster.workers[0])
        assert "too large" in str(outcome.exception(60))
