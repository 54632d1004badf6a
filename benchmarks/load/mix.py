"""Draws queries from `freight/peak_hour.toml`, whose head describes the format."""

import math
from collections.abc import Collection, Mapping
from random import Random
from typing import NamedTuple

import tomli

from harness import paths

_FOLDER = paths.ROOT / "benchmarks" / "freight"


class Query(NamedTuple):
    template: str
    sql: str
    user: str


class Mix:
    def __init__(
        self,
        row_counts: Mapping[str, int],
        seed: int,
        users: int = 1,
        without: Collection[str] = (),
    ):
        templates = tomli.loads((_FOLDER / "peak_hour.toml").read_text())["query"]
        self._templates = {it["name"]: it for it in templates if it["name"] not in without}
        self._row_counts, self._rng, self._users = row_counts, Random(seed), users

    def draw(self, count: int) -> list[Query]:
        """Each template gets its exact share, so that no seed is spared the rare, heavy ones."""
        deck = [name for name, t in self._templates.items() for _ in range(t["weight"])]
        names = [deck[(2 * place + 1) * len(deck) // (2 * count)] for place in range(count)]
        self._rng.shuffle(names)
        return [self.instance(name) for name in names]

    def instance(self, name: str) -> Query:
        """A template with its parameters drawn. A few users send most of the queries."""
        template = self._templates[name]
        if "file" in template:
            sql = (_FOLDER / template["file"]).read_text()
        else:
            values = {key: self._value(rule) for key, rule in template["parameters"].items()}
            sql = template["sql"].format(**values)
        return Query(name, sql.strip().rstrip(";"), f"analyst_{zipf(self._rng, self._users, 1)}")

    def _value(self, rule: dict) -> int:
        if "table" not in rule:
            return self._rng.randint(rule["from"], rule["to"])
        last = self._row_counts[rule["table"]]
        rank = zipf(self._rng, last, rule["zipf"])
        return last + 1 - rank if rule.get("newest_first") else rank


def zipf(rng: Random, last: int, exponent: float) -> int:
    """A number from 1 to `last`, n as likely as n to the power of minus `exponent`.

    Inverts the continuous density, and rejects the little by which that overweights each number.
    """
    power = 1 - exponent

    def area(x: float) -> float:
        return x**power / power if power else math.log(x)

    while True:
        drawn = rng.uniform(area(0.5), area(last + 0.5))
        x = (drawn * power) ** (1 / power) if power else math.exp(drawn)
        number = min(max(round(x), 1), last)
        if area(number + 0.5) - drawn <= number**-exponent:
            return number
