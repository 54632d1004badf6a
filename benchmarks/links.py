"""What broken links, a slow holder and a lost zone cost a shuffled join, on the test bed.

Each fault begins just before a first query, so that query pays for finding it out. It is compared
with the healthy runs just before it. Every answer is checked. It needs root, `nft`, `ip` and `tc`.
"""

import argparse
import contextlib
import dataclasses
import itertools
import math
import random
import statistics
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path

import duckdb
import psycopg
from tabulate import tabulate

from harness import disks
from harness.client import Client
from harness.cluster import wait_until
from harness.testbed import Shape, TestBed

_JOIN = "SELECT count(*), sum(a.v * b.v) FROM {0}_a a JOIN {0}_b b ON a.k = b.k"
#: Primes, so that each table has every key once, in no order.
_STRIDES = {"a": 1_000_000_007, "b": 998_244_353}
_FILES_A_WORKER = 4
_SLOWDOWN = 8
_SETTLING_SECONDS = 600
#: A worker took part if it was busy for this share of the average worker's time.
_TAKING_PART = 0.1

Fault = Callable[[TestBed, random.Random], contextlib.AbstractContextManager[None]]


def links(state: str, share: float, both_ways: bool = True) -> Fault:
    def inflict(bed: TestBed, rng: random.Random):
        pairs = list(itertools.combinations(bed.workers, 2))
        chosen = [rng.sample(pair, 2) for pair in rng.sample(pairs, math.ceil(share * len(pairs)))]
        return bed.links(state, chosen + [pair[::-1] for pair in chosen if both_ways])

    return inflict


def isolated(bed: TestBed, rng: random.Random):
    victims = rng.sample(bed.workers, math.ceil(0.05 * len(bed.workers)))
    return bed.links("cut", [(victim, other) for victim in victims for other in bed.workers])


def cut_off_group(bed: TestBed, rng: random.Random):
    order = rng.sample(bed.workers, len(bed.workers))
    size = math.ceil(0.05 * len(order)) + 2
    return bed.links("cut", itertools.product(order[:size], order[size:]))


def slow_holder(processor: float) -> Fault:
    @contextlib.contextmanager
    def inflict(bed: TestBed, rng: random.Random) -> Iterator[None]:
        machine = bed.machines[rng.choice(bed.workers).name]
        machine.cap(processor, bandwidth=1 / _SLOWDOWN)
        yield
        machine.cap()

    return inflict


@contextlib.contextmanager
def lost_zone(bed: TestBed, rng: random.Random) -> Iterator[None]:
    zone = bed.machines[rng.choice(bed.workers).name].zone
    victims = [worker for worker in bed.workers if bed.machines[worker.name].zone == zone]
    for victim in victims:
        victim.kill()
    yield
    for victim in victims:
        bed.restart(victim)


#: With what it is called, and the most that it should cost.
FAULTS: dict[str, tuple[str, Fault, float | None]] = {
    "cut3": ("3% of pairs cut", links("cut", 0.03), 1.15),
    "cut15": ("15% of pairs cut", links("cut", 0.15), 1.5),
    "isolated": ("5% of workers reach no peer", isolated, 1.5),
    "holder": ("One holder eight times slower", slow_holder(1 / _SLOWDOWN), 1.15),
    "server": ("The same, in bandwidth alone", slow_holder(1), 1.15),
    "one-way": ("3% of pairs cut one way", links("cut", 0.03, both_ways=False), None),
    "slow": ("3% of pairs at 100 kB/s", links("slow", 0.03), None),
    "late": ("15% of pairs 3 s late to open", links("late", 0.15), None),
    "group": ("A group reaches only the coordinator", cut_off_group, None),
    "zone": ("A whole zone lost", lost_zone, 1.5),
}


@dataclasses.dataclass
class Trial:
    seconds: float
    retried: int
    #: Each count's increase on each worker.
    counts: list[dict[str, float]]

    def total(self, name: str) -> float:
        return sum(counts.get(name, 0) for counts in self.counts)

    @property
    def taking_part(self) -> float:
        busy = [counts.get("busy_seconds_total", 0) for counts in self.counts]
        return statistics.mean(it > _TAKING_PART * statistics.mean(busy) for it in busy)


def make_tables(folder: Path, workers: int, rows_a_worker: int) -> list[tuple]:
    """Returns the join's answer."""
    rows, per_file = workers * rows_a_worker, math.ceil(rows_a_worker / _FILES_A_WORKER)
    with duckdb.connect(config={"threads": 4}) as db:
        for name, stride in _STRIDES.items():
            (folder / name).mkdir(parents=True)
            for start in range(0, rows, per_file):
                numbers = f"range({start}, {min(rows, start + per_file)}) t(i)"
                part = f"SELECT i * {stride} % {rows} AS k, i % 1000 AS v FROM {numbers}"
                db.execute(f"COPY ({part}) TO '{folder / name}/{start}.parquet'")
            db.execute(f"CREATE VIEW external_{name} AS FROM '{folder / name}/*.parquet'")
        return db.execute(_JOIN.format("external")).fetchall()


def trial(bed: TestBed, client: Client, kind: str, answer: list[tuple], timeout: float) -> Trial:
    before = [machine.counts() for machine in bed.machines.values()]
    result = client.run(_JOIN.format(kind), timeout, join_strategy="shuffle")
    assert result.rows == answer, f"{result.rows} is not {answer}"
    after = [machine.counts() for machine in bed.machines.values()]
    grown = [
        {k: new[k] - old.get(k, 0) for k in new} for old, new in zip(before, after, strict=True)
    ]
    return Trial(result.seconds, result.record.attempts_retried, grown)


def settle(bed: TestBed, client: Client) -> None:
    """Until the cluster has noticed by itself that all is well again."""

    def is_well() -> bool:
        workers = client.records("SELECT * FROM system.workers WHERE state = 'active'")
        return sum(not getattr(it, "broken_links", 0) for it in workers) == len(bed.workers)

    wait_until(is_well, "the cluster to heal", _SETTLING_SECONDS)
    disks.wait_until_whole(bed, _SETTLING_SECONDS)


def measure(bed: TestBed, client: Client, kind: str, name: str, answer, options) -> list:
    title, inflict, aim = FAULTS[name]
    settle(bed, client)
    healthy = [trial(bed, client, kind, answer, options.timeout) for _ in range(options.repeats)]
    usual = statistics.median(it.seconds for it in healthy)
    with inflict(bed, random.Random(f"{options.seed} {name}")):
        try:
            first, *later = (
                trial(bed, client, kind, answer, options.timeout)
                for _ in range(1 + options.repeats)
            )
        except psycopg.Error as error:
            return [title, kind, usual, f"error {error.sqlstate}", None, aim]
    row = [title, kind, usual, first.seconds / usual]
    row += [statistics.median(it.seconds for it in later) / usual, aim]
    row += [f"{min(it.taking_part for it in [first, *later]):.0%}", first.retried]
    row += [first.total("sent_bytes") / healthy[-1].total("sent_bytes")]
    return [*row, f"{first.total('forwarded_bytes_total') / first.total('sent_bytes'):.1%}"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    Shape().add_flags(parser)
    parser.add_argument(
        "--rows", type=int, default=1_000_000, help="of each table, for each worker"
    )
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS))
    kinds = ["external", "stored"]
    parser.add_argument("--tables", nargs="+", choices=kinds, default=kinds)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--timeout", type=float, default=100, help="seconds for a query")
    parser.add_argument("--log", type=Path, help="where to keep the nodes' log")
    options = parser.parse_args()
    shape = Shape.from_flags(options)

    rows = []
    with tempfile.TemporaryDirectory(prefix="pivotwell-bench-") as scratch:
        data = Path(scratch) / "data"
        answer = make_tables(data, shape.workers, options.rows)
        bed = TestBed(Path(scratch) / "cluster", shape, [data])
        bed.log = options.log or bed.log
        with bed, contextlib.closing(Client(bed)) as client:
            for machine in bed.machines.values():
                machine.cap()
            for name in _STRIDES:
                external = f"external_{name} STORED AS PARQUET LOCATION '{data / name}/'"
                client.execute(f"CREATE EXTERNAL TABLE {external}; ANALYZE external_{name}")
                if "stored" in options.tables:
                    client.execute(f"CREATE TABLE stored_{name} AS SELECT * FROM external_{name}")
            trial(bed, client, options.tables[0], answer, options.timeout)
            for name, kind in itertools.product(options.faults, options.tables):
                rows.append(measure(bed, client, kind, name, answer, options))
                print(*rows[-1], flush=True)
    headers = ["Fault", "Tables", "Healthy, s", "First query", "Later", "Aim", "Taking part"]
    headers += ["Retried", "Bytes sent", "Detoured"]
    print(shape, tabulate(rows, headers, "github", floatfmt=".2f"), sep="\n\n")


if __name__ == "__main__":
    main()
