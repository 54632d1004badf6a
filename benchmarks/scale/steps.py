"""The steps of the scale benchmark, which the package's head describes."""

import asyncio
import contextlib
import itertools
import time
from collections import Counter
from pathlib import Path

import psycopg

from benchmarks.load.summary import percentile
from benchmarks.scale import probe, totals
from benchmarks.scale.trial import Trial, in_any_order, spread
from harness import paths
from harness.answers import Expected
from harness.client import Result
from harness.cluster import wait_until
from harness.statistics import LIES, Size

#: Named before any was run at scale.
JOINS = (
    "01_correlated_filters",
    "03_correlation_across_a_join",
    "09_late_skew",
    "19_chain",
    "20_star",
)
UNORDERED_JOINS = ("03_correlation_across_a_join", "09_late_skew")
TABLES = [
    "scans",
    "shipments",
    "invoices",
    "payments",
    "customers",
    "rates",
    "contracts",
    "claims",
    "lanes",
    "vehicles",
    "depots",
    "campaigns",
    "carriers",
]

#: Seconds, about four times each query's aim, so that no runaway uses up the machines' time.
_LIMITS = {
    **dict(zip(JOINS, (10, 10, 20, 15, 15), strict=True)),
    "unordered 03_correlation_across_a_join": 45,
    "unordered 09_late_skew": 120,
}
_SHARE_BEFORE_THE_LOSS = 0.75
_BALANCED_SHARE = 0.75
_NUMBERS_PER_WORKER = 10_000_000
BLIND = {"file_statistics": "off"}
_STRATEGY_PIVOTS = ("broadcast_to_shuffle", "shuffle_to_broadcast")
#: It takes under a second, and one run says little.
_REPEATS_OF_REVERSE = 5
_STREAMED_SHIPMENTS = 500_000
_MAINTENANCE_SECONDS = 20
#: Scatters a key as the files in `unordered` do, so that its join cannot run in place.
_SCATTERED = " * 123456791 % 68719476731"


def machines(trial: Trial) -> None:
    options = trial.options
    tables = (trial.scale, options.seed) if probe.TOTALS_PROGRAM and not options.totals else None
    found = asyncio.run(probe.gather(options.workers, options.may_lack, tables))
    left_out = {each["host"] for each in found if "left_out" in each}
    sound = [each for each in found if each["host"] not in left_out]
    for each in sound:
        each["broken_links"] = len(set(each.get("unreached", ())) - left_out)
    figures = {"peers": min(probe.MOST_PEERS, len(found) - 1)}
    for name in (
        "cores",
        "compute_seconds",
        "connect_seconds",
        "broken_links",
        "megabytes_a_second",
    ):
        figures[name] = spread([each[name] for each in sound if name in each])
    if tables:
        parts = [each.get("totals") for each in sound]
        figures["totals_missing"] = parts.count(None)
        totals.complete(trial, parts)
    trial.save(machines=len(found), left_out=len(left_out), **figures)
    trial.wait_for_workers(len(sound))


def network(trial: Trial) -> None:
    count = _NUMBERS_PER_WORKER * trial.options.workers
    side = f"(SELECT value AS k, value + 1 AS v FROM generate_series(1::int8, {count}))"
    sql = f"SELECT count(*), max(a.v + b.v) FROM {side} a JOIN {side} b ON a.v = b.k"
    expected = in_any_order([(count - 1, 2 * count + 1)])
    for variant in ("first connections", "connected"):
        trial.run("numbers", variant, sql, expected, join_strategy="shuffle", adaptive="off")


def load(trial: Trial) -> None:
    arguments = f"{trial.scale:g}, {trial.options.seed}"
    if trial.options.disorder:
        arguments += f", {trial.options.disorder}"
    made = {name: f"freight('{name}', {arguments})" for name in (*TABLES, "documents")}
    every = trial.scale * 400
    made["watched"] = f"{made['claims']} WHERE claim_id % {every:.0f} = 0"
    for name, source in made.items():
        trial.client.execute(f"DROP TABLE IF EXISTS {name}")
        first_query, began = trial.last_query() + 1, time.perf_counter()
        _try_twice(trial, f"CREATE TABLE {name} AS SELECT * FROM {source}")
        created = time.perf_counter()
        _try_twice(trial, f"ANALYZE {name}")
        analyzed = time.perf_counter()
        (table,) = trial.client.records(f"SELECT * FROM system.tables WHERE name = '{name}'")
        trial.save(
            table=name,
            rows=table.row_count,
            files=table.files,
            stored_bytes=table.file_bytes,
            seconds=round(created - began, 1),
            analyze_seconds=round(analyzed - created, 1),
            table_rows=table.row_count,
            finishes=trial.finishes(first_query, trial.last_query()),
        )
    trial.true_sizes()
    _wait_for_maintenance(trial)


def _wait_for_maintenance(trial: Trial) -> None:
    """Sorting or compaction that follows the load would slow the first timed queries."""
    sql = "SELECT left(sql, 60) FROM system.queries WHERE finished_at IS NULL"
    sql += " AND user_name = 'pivotwell'"
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: not trial.client.records(sql), "maintenance", _MAINTENANCE_SECONDS)
    trial.save(maintenance_running=trial.client.records(sql))


def _try_twice(trial: Trial, sql: str) -> None:
    """All later steps need the tables. The first failure still counts."""
    try:
        trial.client.execute(sql)
    except psycopg.Error as error:
        trial.failures += 1
        trial.save(statement=sql, outcome="failed", error=f"{error.sqlstate} {error}")
        trial.client.execute(sql)


def balance(trial: Trial) -> None:
    """Waits until workers that have joined after the load hold most of their share."""
    while True:
        workers = trial.client.records("SELECT * FROM system.workers WHERE state = 'active'")
        held = [worker.stored_bytes for worker in workers]
        trial.save(stored_bytes=spread(held))
        if percentile(held, 10) > _BALANCED_SHARE * sum(held) / len(held):
            return
        time.sleep(3)


def joins(trial: Trial) -> None:
    trial.tell_the_truth()
    _run_joins(trial, "true", answers(trial))


def misled_joins(trial: Trial) -> None:
    expected = answers(trial)
    _run_joins(trial, mislead(trial), expected)


def unordered_joins(trial: Trial) -> None:
    trial.tell_the_truth()
    _run_unordered_joins(trial, "true", answers(trial))


def misled_unordered_joins(trial: Trial) -> None:
    expected = answers(trial)
    _run_unordered_joins(trial, mislead(trial), expected)


def routes(trial: Trial) -> None:
    """The statistics stay as they are."""
    name = UNORDERED_JOINS[0]
    query = _unordered(name), answers(trial)[name], _LIMITS[f"unordered {name}"]
    for _, route in itertools.product(range(trial.options.repeats), ("direct", "fetch", "grid")):
        trial.run("unordered route", route, *query, shuffle_route=route, **BLIND)


def mislead(trial: Trial) -> str:
    """Falsifies the statistics of all freight tables, and returns the name of the lie."""
    trial.lie(LIES[trial.options.lie]({name: trial.true_sizes()[name] for name in TABLES}))
    return trial.options.lie


def _run_unordered_joins(trial: Trial, variant: str, expected: dict[str, Expected]) -> None:
    for _, name in itertools.product(range(trial.options.repeats), UNORDERED_JOINS):
        limit = _LIMITS[f"unordered {name}"]
        trial.run(f"unordered {name}", variant, _unordered(name), expected[name], limit, **BLIND)


def _run_joins(trial: Trial, variant: str, expected: dict[str, Expected]) -> None:
    for _, name in itertools.product(range(trial.options.repeats), JOINS):
        limit = _LIMITS[name]
        trial.run(name, variant, freight(name), expected[name], limit, **BLIND)


def answers(trial: Trial) -> dict[str, Expected]:
    return {it: totals.answer(trial, it) or trial.expect(it, _reference(it)) for it in JOINS}


def lost_machine(trial: Trial) -> None:
    """Runs a shuffled join calmly, and again so that --loss-at comes at 75% of that time."""
    name = UNORDERED_JOINS[0]
    query = _unordered(name), answers(trial)[name], _LIMITS[f"unordered {name}"]
    calm = trial.run("lost_machine", "calm", *query, **BLIND)
    wait = trial.options.loss_at - _SHARE_BEFORE_THE_LOSS * calm.seconds - time.time()
    if wait < 0:
        raise TimeoutError(f"--loss-at is {-wait:.0f} s too early")
    time.sleep(wait)
    if struck := trial.run("lost_machine", "struck", *query, **BLIND):
        lost = _lost_workers(trial, struck)
        trial.failures += not lost
        trial.save(
            lost_workers=lost,
            calm_seconds=[round(calm.seconds, 3)],
            seconds_with_a_loss=[round(struck.seconds, 3)] if lost else [],
        )


def _lost_workers(trial: Trial, result: Result) -> list[str]:
    """The query's workers that have gone, restarted or been given up for silent."""
    query, records = f"query_id = {result.record.query_id}", trial.client.records
    reasons = {it.reason for it in records(f"SELECT * FROM system.query_discards WHERE {query}")}
    # A worker that restarted during the query has two rows.
    rows = Counter(it.worker for it in records(f"SELECT * FROM system.query_workers WHERE {query}"))
    states = dict(records("SELECT name, state FROM system.workers"))
    gone = {"lost", "silent"} if "worker_silent" in reasons else {"lost"}
    return [name for name, count in rows.items() if count > 1 or states.get(name, "lost") in gone]


def wrong_way(trial: Trial) -> None:
    """On the plain keys the join turns to running in place. On scattered ones it must shuffle."""
    sql = """
        SELECT i.status, count(*), sum(p.amount), max(p.paid_on), sum(i.amount)
        FROM invoices i JOIN payments p ON p.invoice_id{0} = i.invoice_id{0} GROUP BY i.status
    """
    queries = {"wrong_way": sql.format(""), "unordered wrong_way": sql.format(_SCATTERED)}
    payments = trial.true_sizes()["payments"]
    _misled(trial, queries, trial.options.repeats, payments=payments.times(10e6 / payments.bytes))


def reverse(trial: Trial) -> None:
    sql = """
        SELECT w.reason, count(*), max(i.amount)
        FROM invoices i JOIN watched w ON w.shipment_id = i.shipment_id GROUP BY w.reason
    """
    watched = trial.true_sizes()["watched"]
    _misled(trial, {"reverse": sql}, _REPEATS_OF_REVERSE, watched=watched.times(1e9 / watched.rows))


def _misled(trial: Trial, queries: dict[str, str], repeats: int, **sizes: Size) -> None:
    """Runs joins with `invoices` that share one answer, with true sizes and then with these."""
    for _ in range(repeats):
        trial.tell_the_truth("invoices", *sizes)
        expected = trial.expect(*next(iter(queries.items())))
        for name, sql in queries.items():
            trial.run(name, "true", sql, expected, **BLIND)
        trial.lie(sizes)
        for name, sql in queries.items():
            trial.run(name, "false", sql, expected, **BLIND)


def thrash(trial: Trial) -> None:
    """The side comes from every worker's share of a large table."""
    sql = f"""
        SELECT s.service, count(*), sum(i.amount)
        FROM shipments s JOIN invoices i ON i.invoice_id = s.shipment_id
        WHERE i.invoice_id % {max(8, trial.scale * 6):.0f} = 7 AND s.priority = 1 GROUP BY s.service
    """
    trial.tell_the_truth("shipments", "invoices")
    expected, settings = trial.expect("thrash", sql), {"join_order": "written", **BLIND}
    sealed = trial.run("thrash", "measure", sql, expected, join_strategy="shuffle", **settings)
    # Among very many workers a broadcast may not pay. The filter is made from the same sealed side.
    size = (sealed.pivots("shuffle_to_broadcast") or sealed.pivots("runtime_filter"))[
        0
    ].observed_bytes
    for excess, first in itertools.product((1, 0, -1), ("broadcast", "shuffle")):
        settings |= {"join_strategy": first, "broadcast_limit": size - excess}
        variant = f"{first} first, {excess:+} bytes"
        result = trial.run("thrash", variant, sql, expected, divergence_threshold=1.01, **settings)
        pivots = result.adaptations if result else []
        changes = Counter(row.join_id for row in pivots if row.kind in _STRATEGY_PIVOTS)
        most = max(changes.values(), default=0)
        trial.failures += most > 2
        trial.save(changes_of_strategy=most)


def extract(trial: Trial) -> dict[str, tuple[str, Expected]]:
    """The streamed queries and their answers. Their rows come from every worker."""
    every = max(1, round(trial.true_sizes()["shipments"].rows / _STREAMED_SHIPMENTS))
    sql = f"""
        SELECT s.shipment_id, s.price, d.city, k.claim_id, k.amount
        FROM shipments s
        JOIN depots d ON d.depot_id = s.origin_depot_id
        LEFT JOIN claims k ON k.shipment_id = s.shipment_id
        WHERE s.shipment_id % {every} = 0
    """
    # The depots stream at once, so the pivots that the counts of `shipments` cause are in
    # mid-stream at any size. If the join starts in place, its own rows stream before it pivots too.
    senders = f"""
        SELECT -depot_id, kind FROM depots
        UNION ALL
        SELECT s.shipment_id, c.segment
        FROM shipments s JOIN customers c ON c.customer_id = s.customer_id
        WHERE s.shipment_id % {every} = 0
    """
    queries = {"extract": sql, "senders": senders}
    return {name: (text, trial.expect(name, text)) for name, text in queries.items()}


def version_split(trial: Trial) -> None:
    """Takes turns between pivots at random moments and pivots that real counts cause."""
    queries, ends_at = extract(trial), time.monotonic() + trial.seconds
    for seed in itertools.count(trial.options.seed):
        first = ("in_place", "shuffle")[(seed - trial.options.seed) % 2]
        forced = {"join_strategy": first, "join_order": "written", "sampling": "off", **BLIND}
        for name, variant, settings in (
            ("senders", f"{first} first", forced),
            ("extract", f"chaos {seed}", {"pivot_chaos": seed}),
        ):
            if time.monotonic() >= ends_at:
                return
            trial.run(name, variant, *queries[name], **settings)


def _unordered(name: str) -> str:
    return (Path(__file__).parent / "unordered" / f"{name}.sql").read_text()


def freight(name: str) -> str:
    return (paths.ROOT / "benchmarks" / "freight" / f"{name}.sql").read_text()


def _reference(name: str) -> str:
    """A plan that cannot change gives a hot key to one task, so some joins are reworded for it."""
    reworded = Path(__file__).parent / "references" / f"{name}.sql"
    return reworded.read_text() if reworded.exists() else freight(name)
