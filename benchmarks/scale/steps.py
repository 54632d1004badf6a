"""The steps of the scale benchmark, which the package's head describes."""

import asyncio
import csv
import itertools
import time
from collections import Counter, defaultdict
from datetime import datetime, timedelta
from decimal import Decimal
from pathlib import Path

import psycopg

from benchmarks.load.summary import percentile
from benchmarks.scale import probe
from benchmarks.scale.trial import Trial, in_any_order
from harness import paths
from harness.answers import Expected
from harness.statistics import LIES, Size

#: Named before any was run at scale.
JOINS = (
    "01_correlated_filters",
    "03_correlation_across_a_join",
    "09_late_skew",
    "19_chain",
    "20_star",
)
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

_BALANCED_SHARE = 0.75
_NUMBERS_PER_WORKER = 10_000_000
_BLIND = {"file_statistics": "off"}
_STRATEGY_PIVOTS = ("broadcast_to_shuffle", "shuffle_to_broadcast")
#: It takes under a second, and one run says little.
_REPEATS_OF_REVERSE = 5
_STREAMED_SHIPMENTS = 500_000


def machines(trial: Trial) -> None:
    found = asyncio.run(probe.gather(trial.options.workers, trial.options.may_lack))
    left_out = {each["host"] for each in found if "left_out" in each}
    sound = [each for each in found if each["host"] not in left_out]
    for each in sound:
        each["broken_links"] = len(set(each.get("unreached", ())) - left_out)
    figures = {}
    for name in ("compute_seconds", "connect_seconds", "broken_links", "megabytes_a_second"):
        if values := [each[name] for each in sound if name in each]:
            figures[name] = {p: percentile(values, p) for p in (1, 10, 50, 90, 100)}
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
    made = {name: f"freight('{name}', {trial.scale:g}, {trial.options.seed})" for name in TABLES}
    every = trial.scale * 400
    made["watched"] = f"{made['claims']} WHERE claim_id % {every:.0f} = 0"
    for name, source in made.items():
        trial.client.execute(f"DROP TABLE IF EXISTS {name}")
        began = time.perf_counter()
        _try_twice(trial, f"CREATE TABLE {name} AS SELECT * FROM {source}")
        created = time.perf_counter()
        _try_twice(trial, f"ANALYZE {name}")
        (table,) = trial.client.records(f"SELECT * FROM system.tables WHERE name = '{name}'")
        trial.save(
            table=name,
            rows=table.row_count,
            files=table.files,
            stored_bytes=table.file_bytes,
            seconds=round(created - began, 1),
            analyze_seconds=round(time.perf_counter() - created, 1),
        )
    trial.true_sizes()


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
        trial.save(stored_bytes={p: percentile(held, p) for p in (1, 10, 50, 90, 100)})
        if percentile(held, 10) > _BALANCED_SHARE * sum(held) / len(held):
            return
        time.sleep(3)


def joins(trial: Trial) -> None:
    trial.tell_the_truth()
    _run_joins(trial, "true", _answers(trial))


def misled_joins(trial: Trial) -> None:
    answers, lie = _answers(trial), trial.options.lie
    trial.lie(LIES[lie]({name: trial.true_sizes()[name] for name in TABLES}))
    _run_joins(trial, lie, answers)


def _run_joins(trial: Trial, variant: str, answers: dict[str, Expected]) -> None:
    for _, name in itertools.product(range(trial.options.repeats), JOINS):
        trial.run(name, variant, _freight(name), answers[name], **_BLIND)


def _answers(trial: Trial) -> dict[str, Expected]:
    return {name: _totals(trial, name) or trial.expect(name, _reference(name)) for name in JOINS}


def _totals(trial: Trial, query: str) -> Expected | None:
    """The generator's answer, added up from its parts."""
    options, groups = trial.options, defaultdict(list)
    lines = options.totals.read_text().splitlines() if options.totals else []
    for scale, seed, name, group, count, value in csv.reader(lines):
        if (float(scale), int(seed), name) == (trial.scale, options.seed, query):
            groups[group].append((int(count), int(value)))

    def row(group: str) -> tuple:
        counts, values = zip(*groups[group], strict=True)
        if query == "09_late_skew":
            return group, sum(counts), datetime(1970, 1, 1) + timedelta(seconds=max(values))
        return group, sum(counts), Decimal(sum(values)).scaleb(-2)

    return in_any_order(list(map(row, groups))) if groups else None


def wrong_way(trial: Trial) -> None:
    sql = """
        SELECT i.status, count(*), sum(p.amount), max(p.paid_on), sum(i.amount)
        FROM invoices i JOIN payments p ON p.invoice_id = i.invoice_id GROUP BY i.status
    """
    payments = trial.true_sizes()["payments"]
    _misled(
        trial,
        "wrong_way",
        sql,
        trial.options.repeats,
        payments=payments.times(10e6 / payments.bytes),
    )


def reverse(trial: Trial) -> None:
    sql = """
        SELECT w.reason, count(*), max(i.amount)
        FROM invoices i JOIN watched w ON w.shipment_id = i.shipment_id GROUP BY w.reason
    """
    watched = trial.true_sizes()["watched"]
    _misled(trial, "reverse", sql, _REPEATS_OF_REVERSE, watched=watched.times(1e9 / watched.rows))


def _misled(trial: Trial, name: str, sql: str, repeats: int, **sizes: Size) -> None:
    trial.tell_the_truth()
    expected = trial.expect(name, sql)
    for _ in range(repeats):
        trial.run(name, "true", sql, expected, **_BLIND)
        trial.lie(sizes)
        trial.run(name, "false", sql, expected, **_BLIND)
        trial.tell_the_truth()


def thrash(trial: Trial) -> None:
    """The side comes from every worker's share of a large table."""
    sql = f"""
        SELECT s.service, count(*), sum(i.amount)
        FROM shipments s JOIN invoices i ON i.invoice_id = s.shipment_id
        WHERE i.invoice_id % {trial.scale * 6:.0f} = 7 AND s.priority = 1 GROUP BY s.service
    """
    trial.tell_the_truth()
    expected, settings = trial.expect("thrash", sql), {"join_order": "written", **_BLIND}
    sealed = trial.run("thrash", "measure", sql, expected, join_strategy="shuffle", **settings)
    size = sealed.pivots("shuffle_to_broadcast")[0].observed_bytes
    for excess, first in itertools.product((1, 0, -1), ("broadcast", "shuffle")):
        settings |= {"join_strategy": first, "broadcast_limit": size - excess}
        variant = f"{first} first, {excess:+} bytes"
        result = trial.run("thrash", variant, sql, expected, divergence_threshold=1.01, **settings)
        pivots = result.adaptations if result else []
        changes = Counter(row.join_id for row in pivots if row.kind in _STRATEGY_PIVOTS)
        trial.failures += max(changes.values(), default=0) > 2


def extract(trial: Trial) -> tuple[str, Expected]:
    """Its rows come from every worker, and from all stages of the query."""
    every = max(1, round(trial.true_sizes()["shipments"].rows / _STREAMED_SHIPMENTS))
    sql = f"""
        SELECT s.shipment_id, s.price, d.city, k.claim_id, k.amount
        FROM shipments s
        JOIN depots d ON d.depot_id = s.origin_depot_id
        LEFT JOIN claims k ON k.shipment_id = s.shipment_id
        WHERE s.shipment_id % {every} = 0
    """
    return sql, trial.expect("extract", sql)


def version_split(trial: Trial) -> None:
    sql, expected = extract(trial)
    ends_at, seeds = time.monotonic() + trial.seconds, itertools.count(trial.options.seed)
    while time.monotonic() < ends_at:
        seed = next(seeds)
        trial.run("extract", f"chaos {seed}", sql, expected, pivot_chaos=seed)


def _freight(name: str) -> str:
    return (paths.ROOT / "benchmarks" / "freight" / f"{name}.sql").read_text()


def _reference(name: str) -> str:
    """A plan that cannot change gives a hot key to one task, so some joins are reworded for it."""
    reworded = Path(__file__).parent / "references" / f"{name}.sql"
    return reworded.read_text() if reworded.exists() else _freight(name)
