"""The profile names the step that made a query slow, and accounts for the workers' time."""

import concurrent.futures
import contextlib
import re
from collections.abc import Iterator

import psycopg
import pyarrow.parquet
import pytest

from benchmarks.profile_accuracy import QUERIES, measure
from harness import datasets
from harness.client import Client, Result
from harness.cluster import Cluster, wait_until
from harness.database import Database
from harness.shell import Shell
from tests.conftest import TABLES

ENDLESS = "SELECT max(md5(value::text)) FROM generate_series(1, 1000000000000)"
#: For each of the benchmark's queries but the shuffle, the step that must come first.
SLOWEST = {
    "filter": r"Scan scans where md5",
    "expression": r"regexp_replace\(note",
    "fan-out": r"Join j\d .* on s.zone = b.zone",
    "window": r"Window stddev",
    "distinct": r"(Partial a|A)ggregate",
}


@pytest.fixture(scope="module")
def data() -> datasets.DataSet:
    return datasets.from_script(TABLES / "profile.sql")


@pytest.fixture(scope="module")
def database(data, tmp_path_factory) -> Iterator[Database]:
    """Its workers do nothing else, so that all of their processor time is the test's."""
    with (
        Cluster(tmp_path_factory.mktemp("cluster"), [data.folder], workers=3, slots=1) as cluster,
        Database(cluster, data) as database,
    ):
        database.set_statistics(None)
        yield database


def part(result: Result, table: str, order: str = "1") -> list:
    return result.client.records(
        f"SELECT * FROM system.query_{table}"
        f" WHERE application_name = '{result.tag}' ORDER BY {order}"
    )


def explained(client: Client, sql: str, **settings) -> str:
    return "\n".join(line for (line,) in client.run(f"EXPLAIN ANALYZE {sql}", **settings).rows)


@pytest.mark.parametrize("cause", SLOWEST)
def test_the_slow_step_is_named(database, cause):
    steps = part(database.client.run(QUERIES[cause]), "steps", "cpu_seconds DESC")
    assert re.search(SLOWEST[cause], steps[0].step), steps


@pytest.mark.parametrize("cause", QUERIES)
def test_run10_the_steps_add_up_to_the_workers_time(database, cause):
    """How closely the clocks agree is for `benchmarks.profile_accuracy`, on an idle machine."""
    result, measured = measure(database, cause)
    counted = sum(it.cpu_seconds for it in part(result, "steps"))
    for total in (result.record.cpu_seconds, sum(it.cpu_seconds for it in part(result, "workers"))):
        assert total == pytest.approx(counted, abs=1e-4)
    assert 0.5 < counted / measured < 1.5, "time is dropped, or counted twice"


def test_a_shuffle_counts_its_rows_bytes_and_peers(database):
    result = database.client.run(QUERIES["shuffle"], join_strategy="shuffle", adaptive="off")
    record, steps, workers = result.record, part(result, "steps"), part(result, "workers")

    (join,) = (it for it in steps if it.step.startswith("Join"))
    assert join.output_rows == result.rows[0][0]
    assert 0 < join.memory_peak_bytes <= record.memory_peak_bytes
    assert [it.peers for it in workers] == [2, 2, 2]
    received = sum(it.bytes_received for it in workers)
    assert record.bytes_shuffled / 4 < received < record.bytes_shuffled
    # A holder's last replies are reported with its next heartbeat, which may be too late.
    assert 0.7 * received < sum(it.bytes_sent for it in workers) <= 1.01 * received
    assert (record.outputs_discarded, record.detours) == (0, 0)


def test_a_scan_counts_the_stored_bytes_of_only_its_columns(database, data):
    stored = 0
    for file in (data.folder / "scans").glob("*.parquet"):
        footer = pyarrow.parquet.read_metadata(file)
        groups = (footer.row_group(at) for at in range(footer.num_row_groups))
        stored += sum(group.column(1).total_compressed_size for group in groups)
    record = database.client.run("SELECT sum(parcel) FROM scans", sampling="off").record
    assert record.bytes_scanned == pytest.approx(stored, rel=0.05)


@pytest.mark.parametrize(
    ("key", "named"),
    [
        ("customer", r"customer = 'O''Neill & Sons' \(3\d%\)"),
        ("parcel", r"parcel = NULL \(2\d%\)"),
        ("customer, zone", r"customer, zone = 'O''Neill & Sons', 0 \(3\d%\)"),
        ("id", None),
    ],
)
def test_hot_keys_are_named(database, key, named):
    sql = (
        f"SELECT max(n) FROM (SELECT lag(id) OVER (PARTITION BY {key} ORDER BY id) AS n FROM scans)"
    )
    found = re.findall("Hot key: (.*)", explained(database.client, sql))
    assert [bool(re.fullmatch(named or "", it)) for it in found] == [True] * bool(named), found


def test_explain_analyze_lists_every_step_that_the_tables_have(database):
    sql = "SELECT max(n) FROM (SELECT lag(id) OVER (PARTITION BY zone) AS n FROM scans)"
    result = database.client.run(f"EXPLAIN ANALYZE {sql}")
    profile = "\n".join(line for (line,) in result.rows).partition("\nProfile")[2]
    steps = part(result, "steps")
    assert [it.step for it in steps if f"  {it.step}\n" not in profile] == []
    assert {it.stage for it in steps} - {None} == {it.stage for it in part(result, "stages")}
    assert re.search(r"Stage s1, window, aggregate: took", profile)


def test_a_spill_is_put_down_to_its_step(data, tmp_path):
    with (
        Cluster(tmp_path, [data.folder], workers=1, slots=1, memory="256MiB") as cluster,
        Database(cluster, data) as small,
    ):
        sql = "SELECT max(n) FROM (SELECT lag(note) OVER (ORDER BY note) AS n FROM scans)"
        result = small.client.run(sql)
        steps = part(result, "steps", "bytes_spilled DESC")
        assert steps[0].step.startswith("Window lag(note")
        assert sum(it.bytes_spilled for it in steps) >= result.record.bytes_spilled > 0
        assert 1 << 20 < steps[0].memory_peak_bytes <= result.record.memory_peak_bytes < 256 << 20


def test_the_slowest_worker_comes_first(database):
    slow = database.cluster.workers[1]
    with slow.slowed(8):
        text = explained(database.client, QUERIES["filter"])
    assert re.search(rf"Slowest workers\n  {slow.name}:", text), text


def slot_seconds(row) -> dict[str, float]:
    uses = row._asdict().items()
    return {name[13:]: it for name, it in uses if name.startswith("slot_seconds_")}


def test_each_stage_tells_when_its_workers_finished_and_what_their_slots_did(database):
    sql = f"EXPLAIN ANALYZE {QUERIES['shuffle']}"
    result = database.client.run(sql, join_strategy="shuffle", adaptive="off")
    stages, text = part(result, "stages"), "\n".join(line for (line,) in result.rows)
    assert text.count("    Launched at ") == len(stages) and "% computing" in text
    for it in stages:
        assert it.launched_after < it.half_finished_after <= it.most_finished_after
        assert it.all_finished_after == pytest.approx(it.launched_after + it.seconds, abs=1e-4)
        # Of at most three workers, 90% are all.
        assert sum(slot_seconds(it).values()) == pytest.approx(it.workers * it.seconds, abs=0.01)
    join = max((it for it in stages if "join" in it.title), key=lambda it: it.cpu_seconds)
    spent = slot_seconds(join)
    assert join.workers == 3 and spent["sending"] > 0 and spent["files"] == 0
    assert spent["computing"] == pytest.approx(join.cpu_seconds, rel=0.3)
    assert sum(slot_seconds(it)["exchange"] for it in part(result, "workers")) > 0


def test_a_query_that_never_ends_has_a_profile_and_one_behind_it_is_queued(tmp_path):
    with (
        Cluster(
            tmp_path, workers=1, slots=1, environment={"PIVOTWELL_MAX_RUNNING": "1"}
        ) as cluster,
        contextlib.closing(Client(cluster)) as client,
        cluster.connect(application_name="first") as first,
        cluster.connect(application_name="second") as second,
    ):

        def cost(name: str, column: str) -> float:
            sql = f"SELECT max({column}) FROM system.queries WHERE application_name = '{name}'"
            return client.records(sql)[0][0] or 0

        first.execute(f"DECLARE c CURSOR WITH HOLD FOR {ENDLESS}")
        second.execute(f"DECLARE c CURSOR WITH HOLD FOR {ENDLESS}")
        wait_until(lambda: cost("second", "queued_seconds") > 2, "the second query to wait")
        wait_until(lambda: cost("first", "cpu_seconds") > 2, "the first query to compute")
        wait_until(
            lambda: cost("first", "queued_seconds") < cost("second", "queued_seconds") / 2,
            "only the second query's wait to grow",
        )
        first.execute("CLOSE c")
        slowest = "SELECT step FROM system.query_steps WHERE application_name = 'first'"
        assert "md5" in client.records(f"{slowest} ORDER BY cpu_seconds DESC")[0].step
        assert cost("first", "cpu_seconds") > 2


def test_a_lost_worker_s_outputs_are_counted_and_the_profile_outlives_a_restart(data, tmp_path):
    sql = """SELECT count(*) FROM scans a JOIN scans b
             ON a.id = b.id AND md5(md5(a.note || b.note)) < '1'"""
    with Cluster(tmp_path, [data.folder], workers=3, slots=1) as cluster:
        with (
            Database(cluster, data) as own,
            contextlib.closing(Client(cluster)) as observer,
            concurrent.futures.ThreadPoolExecutor() as threads,
        ):
            running = threads.submit(own.client.run, sql, join_strategy="shuffle", adaptive="off")
            joining = "SELECT 1 FROM system.query_steps WHERE step LIKE 'Join%'"
            wait_until(lambda: observer.records(joining), "the join to begin")
            cluster.workers[0].kill()
            result = running.result()
            record, discards = result.record, part(result, "discards")
        cluster.stop()
        cluster.start()
        with contextlib.closing(Client(cluster)) as client:
            again = Result(client, sql, result.tag, [], 0)
            assert (again.record, part(again, "discards")) == (record, discards)

    lost = [it for it in discards if it.reason in ("worker_left", "unreadable")]
    assert sum(it.outputs for it in lost) == record.outputs_discarded > 0
    assert sum(it.cpu_seconds for it in discards) == pytest.approx(
        record.discarded_cpu_seconds, abs=1e-4
    )
    assert 0 < sum(it.cpu_seconds for it in lost) < record.cpu_seconds / 2
    assert record.idle_seconds > 0


def test_a_query_s_profile_is_only_its_user_s_and_shows_nothing_that_a_view_hides(data, tmp_path):
    tables = [f"system.query_{it}" for it in ("stages", "steps", "workers", "discards")]
    costs = """cpu_seconds, queued_seconds, bytes_scanned, memory_peak_bytes, discarded_cpu_seconds,
               outputs_discarded, idle_seconds, detours"""
    with Cluster(tmp_path, [data.folder], workers=2, slots=1) as cluster:
        with cluster.connect() as anybody:
            for name in data.tables:
                location = f"'{data.folder}/{name}/'"
                anybody.execute(
                    f"CREATE EXTERNAL TABLE {name} STORED AS PARQUET LOCATION {location}"
                )
            anybody.execute(
                """CREATE VIEW ranks AS SELECT lag(id) OVER (PARTITION BY customer ORDER BY id) AS n
                   FROM scans;
                   CREATE USER root WITH SUPERUSER PASSWORD 'root'; CREATE USER ada PASSWORD 'ada';
                   GRANT SELECT ON ranks TO ada; GRANT SELECT ON bands TO ada"""
            )
        with (
            cluster.connect(user="ada", password="ada") as ada,
            cluster.connect(user="root", password="root") as root,
        ):

            def seen_by(reader: psycopg.Connection) -> list:
                return [reader.execute(f"SELECT * FROM {it}").fetchall() for it in tables]

            root.execute("SELECT sum(id) FROM scans")
            text = str(ada.execute("EXPLAIN ANALYZE SELECT max(n) FROM ranks").fetchall())
            assert not re.search("Neill|scans|customer|rocessor", text)
            assert seen_by(ada) == [[]] * 4 and "Neill" in str(seen_by(root))
            history = ada.execute(f"SELECT {costs} FROM system.queries WHERE sql LIKE '%ranks'")
            assert history.fetchall() == [(None,) * 8]

            ada.execute("SELECT sum(id) FROM bands")
            assert "Scan bands" in str(seen_by(ada)) and "scans" not in str(seen_by(ada))


def test_a_query_that_is_taken_over_keeps_what_it_had_cost(tmp_path):
    with (
        Cluster(tmp_path, workers=1, slots=1, coordinators=2) as cluster,
        cluster.connect(cluster.coordinators[1]) as watcher,
        Shell(cluster.coordinators, ENDLESS) as shell,
    ):

        def cpu_seconds(table: str, condition: str) -> float:
            sql = f"""SELECT sum(cpu_seconds) FROM system.{table}
                      WHERE application_name = '{shell.tag}' AND {condition}"""
            return watcher.execute(sql).fetchone()[0] or 0

        wait_until(lambda: cpu_seconds("queries", "true") > 5, "the query to compute")
        cluster.coordinator.kill()
        inherited = "step = 'Work before the takeover'"
        before = wait_until(lambda: cpu_seconds("query_steps", inherited), "the takeover")
        assert 2.5 < before <= cpu_seconds("queries", "takeovers = 1")
