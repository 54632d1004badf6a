"""A model of the peak hour, to compare orders of service before any is built.

The cluster is one server, and each query's length is known. The lengths are rough guesses for the
peak hour's mix on twelve cores. It runs no engine, so it ranks the orders and predicts nothing.
"""

from dataclasses import dataclass
from random import Random
from statistics import median

#: Weights, and seconds alone.
_MIX = [(300, 0.008), (180, 0.03), (150, 0.003), (140, 0.02), (90, 0.006), (60, 0.15), (50, 0.4)]
_MIX += [(10, 0.3), (8, 0.6), (6, 0.3), (3, 1.5), (2, 2.5), (1, 3)]
_STEP = 0.002


@dataclass(eq=False)
class Query:
    arrival: float
    length: float
    served: float = 0
    #: What an even division would have given it.
    credit: float = 0


#: The query with the least of this is served. With `None`, all are served at once.
_ORDERS = {
    "even shares": None,
    "least served": lambda query, now: query.served,
    "shortest remaining": lambda query, now: query.length - query.served,
    "fair finish": lambda query, now: query.length - query.credit,
    "worst slowdown": lambda query, now: (query.arrival + query.served - now) / query.length,
    "deadline of 3 lengths": lambda query, now: query.arrival + 3 * query.length,
}


def draw(load: float, seed: int, count: int = 1000) -> list[Query]:
    rng, (weights, usual) = Random(seed), zip(*_MIX, strict=True)
    lengths = [rng.choices(usual, weights)[0] * rng.lognormvariate(0, 0.3) for _ in range(count)]
    now, rate = 0.0, load * count / sum(lengths)
    return [Query(now := now + rng.expovariate(rate), length) for length in lengths]


def slowdowns(order, coming: list[Query]) -> list[float]:
    now, present, owed, found = 0.0, [], [], []
    while coming or present:
        if not present and coming[0].arrival > now:
            now, owed = coming[0].arrival, []
        while coming and coming[0].arrival <= now:
            present.append(coming.pop(0))
            owed.append(present[-1])
        for query in owed:
            query.credit += _STEP / len(owed)
        owed = [query for query in owed if query.credit < query.length]
        served = [min(present, key=lambda query, now=now: order(query, now))] if order else present
        for query in served:
            query.served += _STEP / len(served)
        now += _STEP
        for query in [query for query in present if query.served >= query.length]:
            present.remove(query)
            found.append((now - query.arrival) / max(0.1, query.length))
    return sorted(found)


def main() -> None:
    for load in (0.6, 0.72):
        for name, order in _ORDERS.items():
            tails = [slowdowns(order, draw(load, seed))[990] for seed in range(9)]
            print(f"load {load}, {name}: p99 {median(tails):.1f}, worst seed {max(tails):.1f}")


if __name__ == "__main__":
    main()
