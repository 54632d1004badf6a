"""What parking repeats of a query's work, and whether two busy groups get their weights.

    scripts/python -m benchmarks.parking --rows 20000000

A shuffled join is parked at half of its progress. Meanwhile nothing happens, a worker is killed, or
its coordinator is. Then two groups of weights 1 and 4 run such joins without a pause.
"""

import argparse
import contextlib
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import psycopg

from benchmarks import local
from harness.cluster import Cluster, wait_until

MOST_REPEATED = 0.05
MOST_SHARE_ERROR = 0.1
WEIGHTS = {"light": 1, "heavy": 4}
_JOIN = """SELECT count(*), max(md5(a.note || b.note)) FROM parcels a JOIN parcels b
    ON a.next = b.id WHERE a.id % {0} = 0 AND b.id % {0} = 0"""
_SECONDS_PARKED = 5


@contextlib.contextmanager
def prepared(options: argparse.Namespace, coordinators: int = 2) -> Iterator[Cluster]:
    shape = {"coordinators": coordinators, "gateways": 1}
    with local.cluster(tempfile.gettempdir(), options, **shape) as cluster:
        with cluster.connect() as first:
            first.execute(f"""CREATE TABLE parcels AS SELECT i AS id, md5(i::text) AS note,
                i::bigint * 7919 % {options.rows} AS next
                FROM generate_series(1, {options.rows}) g(i)""")
            first.execute("CREATE USER root SUPERUSER PASSWORD 'root'")
        yield cluster


def log_in(cluster: Cluster, user: str) -> psycopg.Connection[Any]:
    url = f"postgresql://{user}:{user}@{cluster.addresses['gateway']}/pivotwell"
    return psycopg.connect(url, autocommit=True)


def repeated_share(cluster: Cluster, fault: str) -> float:
    with log_in(cluster, "root") as own, log_in(cluster, "root") as other:

        def latest(columns: str, where: str) -> Any:
            sql = f"SELECT {columns} FROM system.queries WHERE application_name = 'it' AND {where}"
            return wait_until(lambda: other.execute(sql).fetchone(), where, 600)

        expected = own.execute(_JOIN.format(1)).fetchall()
        own.execute("SET application_name = 'it'")
        with ThreadPoolExecutor(1) as pool:
            answer = pool.submit(own.execute, _JOIN.format(1))
            query, owner = latest("query_id, coordinator", "progress > 0.5")
            other.execute(f"PARK QUERY {query}")
            time.sleep(_SECONDS_PARKED)
            if fault == "worker":
                cluster.workers[0].kill()
            if fault == "coordinator":
                next(it for it in cluster.coordinators if it.name == owner).kill()
                latest("1", "takeovers > 0 AND waiting_for LIKE 'RESUME%'")
            time.sleep(_SECONDS_PARKED)
            other.execute(f"RESUME QUERY {query}")
            assert answer.result().fetchall() == expected
        return float(latest("discarded_cpu_seconds / cpu_seconds", "state = 'finished'")[0])


def share_of_the_light(cluster: Cluster, seconds: float) -> float:
    """The light group has three members, and the heavy one has one."""
    stop, members = threading.Event(), {"a": "light", "b": "light", "c": "light", "d": "heavy"}

    def ask(user: str) -> None:
        with log_in(cluster, user) as line, contextlib.suppress(psycopg.errors.QueryCanceled):
            while not stop.is_set():
                line.execute(_JOIN.format(32))

    with log_in(cluster, "root") as root, ThreadPoolExecutor(2 * len(members)) as pool:
        for group, weight in WEIGHTS.items():
            root.execute(f"CREATE ROLE {group}; ALTER ROLE {group} SET pivotwell.weight = {weight}")
            root.execute(f"GRANT SELECT ON parcels TO {group}")
        for user, group in members.items():
            root.execute(f"CREATE USER {user} PASSWORD '{user}'; GRANT {group} TO {user}")
        asking = [pool.submit(ask, user) for user in 2 * list(members)]
        sql = "SELECT group_name, sum(cpu_seconds) FROM system.queries GROUP BY 1"
        # Queries run in the order in which they are due, so the light group's begin late.
        time.sleep(seconds / 4)
        before = dict(root.execute(sql).fetchall())
        time.sleep(seconds)
        used = {group: all - before.get(group, 0) for group, all in root.execute(sql)}
        stop.set()
        for it in asking:
            it.result()
    return float(used["light"] / (used["light"] + used["heavy"]))


def main() -> int:
    parser = argparse.ArgumentParser("python -m benchmarks.parking", description=__doc__)
    parser.add_argument("--rows", type=int, default=20_000_000)
    parser.add_argument("--seconds", type=float, default=60, help="that the groups compete for")
    parser.add_argument("--faults", nargs="*", default=["none", "worker", "coordinator"])
    local.add_size_options(parser, workers=4, slots=1)
    options, shares = parser.parse_args(), []
    for fault in options.faults:
        with prepared(options) as cluster:
            shares.append(repeated_share(cluster, fault))
        print(f"parked, killed {fault}: {shares[-1]:.1%} of its work was repeated", flush=True)
    with prepared(options, coordinators=1) as cluster:
        got, due = share_of_the_light(cluster, options.seconds), 1 / sum(WEIGHTS.values())
    print(f"the light group had {got:.1%} of the processor time, and is due {due:.0%}")
    return int(max(shares, default=0) > MOST_REPEATED or abs(got / due - 1) > MOST_SHARE_ERROR)


if __name__ == "__main__":
    sys.exit(main())
