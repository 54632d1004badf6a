"""What the coordinator allows when many queries run at once."""

import contextlib
import functools
import itertools
import multiprocessing
import statistics
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from random import Random

import psycopg

from benchmarks.load import summary
from benchmarks.load.mix import Mix
from benchmarks.load.traffic import Traffic
from benchmarks.rehearsal.clusters import Stage
from benchmarks.rehearsal.queries import LONGEST_CANCEL_SECONDS
from benchmarks.rehearsal.watch import watching
from benchmarks.scale import lookups as of_parcels
from benchmarks.scale.clients import PROCESSES
from benchmarks.scale.peak_hour import LEFT_OUT
from benchmarks.scale.steps import JOINS
from harness import datasets
from harness.cluster import RemoteCluster

_LEAST_QUERIES_A_SECOND = 30
_LEAST_LOOKUPS_A_SECOND = 2000
_MOST_SCHEDULING = 0.5
_MOST_MEMORY = 4 << 30
_USERS = 600
_CLIENTS = 32
_DRAWN = 1000
_CANCELS = 10


def peak_hour(stage: Stage, seconds: float) -> Iterator[str]:
    """Sends the mix from clients that never pause, to workers that take no time. Yields walls."""
    assert stage.set_pace
    stage.set_pace(0)
    queries = Mix({name: it.rows for name, it in stage.sizes().items()}, 1, _USERS, LEFT_OUT).draw(
        _DRAWN
    )
    with Traffic(stage.sql.connect) as traffic:
        traffic.connect_all({it.user for it in queries})
        with watching(stage) as watched:
            outcomes = traffic.for_a_time(itertools.cycle(queries), _CLIENTS, seconds)
    # Short queries end first, so only the time of all that were sent is fair to the mix.
    rate = len(outcomes) / max(it.ended for it in outcomes)
    print(f"the peak hour on {stage.shape}: {rate:.1f} queries a second; {watched}")
    for name in sorted({it.query.template for it in outcomes}):
        times = [it.seconds for it in outcomes if it.query.template == name]
        print(f"  {len(times)} of {name}: typically {statistics.median(times):.2f} s")
    yield from {f"{it.query.template} failed: {it.error}" for it in outcomes if it.error}
    if rate < _LEAST_QUERIES_A_SECOND:
        yield f"the peak hour's mix runs at {rate:.1f} queries a second"


def _look_up(cluster: RemoteCluster, parcels: int, seconds: float, seed: int) -> list[str | None]:
    """The error of each lookup that one process has made."""
    queries = of_parcels.draw(parcels, Random(1))
    with Traffic(cluster.connect) as traffic:
        return [it.error for it in of_parcels.send(queries, seconds, traffic, Random(seed))]


def lookups(stage: Stage, seconds: float) -> Iterator[str]:
    """Those of the scale benchmark, on workers that take no time. Yields walls."""
    assert stage.set_pace
    stage.set_pace(0)
    send = functools.partial(_look_up, stage.sql, stage.sizes()["shipments"].rows, seconds)
    with multiprocessing.get_context("fork").Pool(PROCESSES) as pool, watching(stage) as watched:
        errors = list(itertools.chain(*pool.map(send, range(PROCESSES), 1)))
    rate, each = len(errors) / seconds, 1000 * watched.coordinator_seconds / len(errors)
    print(f"lookups on {stage.shape}: {rate:,.0f} a second, {each:.2f} ms each; {watched}")
    yield from {f"a lookup failed: {it}" for it in errors if it}
    if rate < _LEAST_LOOKUPS_A_SECOND:
        yield f"lookups run at {rate:,.0f} a second"


def long_queries(stage: Stage, count: int, seconds: float) -> Iterator[str]:
    """Keeps so many long joins running at their true pace, beside lookups, and cancels some."""
    assert stage.set_pace
    stage.set_pace(1)
    freight = datasets.queries("freight")
    mix = Mix({name: it.rows for name, it in stage.sizes().items()}, 1)
    stopping, lookups, cancels, errors = False, list[float](), list[float](), set[str]()

    def keep_running(connection: psycopg.Connection, name: str) -> None:
        while not stopping:
            try:
                connection.execute(freight[name].encode())
            except psycopg.errors.QueryCanceled:
                return
            except psycopg.Error as error:
                errors.add(f"{name} failed: {error}")
                return

    with contextlib.ExitStack() as stack:
        pool = stack.enter_context(ThreadPoolExecutor(count))
        *long, short = (
            stack.enter_context(stage.sql.connect(user=f"analyst_{it}")) for it in range(count + 1)
        )
        with watching(stage) as watched:
            running = [pool.submit(keep_running, *it) for it in zip(long, itertools.cycle(JOINS))]
            until = time.monotonic() + seconds
            while (began := time.monotonic()) < until:
                short.execute(mix.instance("track_a_parcel").sql.encode())
                lookups.append(time.monotonic() - began)
                time.sleep(0.02)
            stopping = True
            for connection, query in zip(long[:_CANCELS], running, strict=False):
                began = time.monotonic()
                connection.cancel_safe()
                query.result()
                cancels.append(time.monotonic() - began)
        for connection in long[_CANCELS:]:
            connection.cancel_safe()
    typical, slowest = (1000 * summary.percentile(lookups, it) for it in (50, 99))
    print(f"{count} long queries on {stage.shape}: {watched}")
    print(
        f"  lookups: {typical:.0f} ms, slowest 1% {slowest:.0f}; cancels up to {max(cancels):.2f} s"
    )
    yield from errors
    if watched.memory > _MOST_MEMORY:
        yield f"{count} long queries take {watched.memory >> 20} MiB"
    if (share := watched.scheduling_seconds / watched.seconds) > _MOST_SCHEDULING:
        yield f"{count} long queries keep the scheduling thread {share:.0%} full"
    if watched.steps_over_20_ms:
        yield f"{count} long queries stall others for up to {1000 * watched.longest_step:g} ms"
    if max(cancels) > LONGEST_CANCEL_SECONDS:
        yield f"a cancel among {count} long queries takes {max(cancels):.1f} s"
