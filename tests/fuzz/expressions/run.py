"""Starts both engines, and plays rounds on them in several processes."""

import contextlib
import itertools
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

import psycopg

from harness.cluster import Cluster
from harness.postgres import Postgres
from tests.fuzz.expressions.engines import Pivotwell, Referee
from tests.fuzz.expressions.forms import Form, all_forms
from tests.fuzz.expressions.rounds import Round, Tally

_FORMS_IN_A_ROUND = 250


@dataclass(frozen=True)
class Servers:
    ours: str
    referee: str
    zone: str
    #: Another version of ours, which is asked wherever we have an error.
    earlier: str | None = None

    @contextlib.contextmanager
    def connect(self) -> Iterator[tuple[Pivotwell, Referee]]:
        options = {"autocommit": True, "prepare_threshold": None}
        with (
            psycopg.connect(self.ours, **options) as ours,
            psycopg.connect(self.referee, **options) as theirs,
        ):
            for connection in (ours, theirs):
                connection.execute(f"SET TIME ZONE '{self.zone}'")
            referee = Referee(theirs)
            yield Pivotwell(ours, referee.types), referee

    @contextlib.contextmanager
    def round(self, seed: int) -> Iterator[tuple[Round, Referee]]:
        with contextlib.ExitStack() as stack:
            ours, referee = stack.enter_context(self.connect())
            then = self.earlier and replace(self, ours=self.earlier).connect()
            earlier = stack.enter_context(then)[0] if then else None
            yield stack.enter_context(Round(seed, ours, referee, earlier)), referee


@contextlib.contextmanager
def servers(folder: Path, zone: str = "UTC", earlier: Path | None = None) -> Iterator[Servers]:
    with (
        Cluster(folder / "cluster", workers=2, slots=2) as cluster,
        contextlib.closing(Postgres(jit="off", fsync="off", log_min_messages="fatal")) as postgres,
        Cluster(folder / "earlier", workers=2, program=earlier)
        if earlier
        else contextlib.nullcontext() as then,
    ):
        # As here, text is in the order of its code points and all of Unicode's letters are letters.
        with psycopg.connect(postgres.url, autocommit=True) as admin:
            admin.execute("CREATE DATABASE referee TEMPLATE template0 LC_CTYPE 'C.UTF-8'")
        both = Servers(
            cluster.url, f"{postgres.url.rpartition('/')[0]}/referee", zone, then and then.url
        )
        with both.connect() as (_, referee):
            referee.install()
        yield both


def shared_forms(both: Servers, chosen: Callable[[Form], bool]) -> tuple[list[Form], list[Form]]:
    """The chosen forms that we accept, and those that we refuse."""
    with both.round(0) as (probe, referee):
        shared, refused = [], []
        for form in filter(chosen, all_forms(referee.connection)):
            (shared if probe.is_shared(form) else refused).append(form)
        return shared, refused


def play(both: Servers, forms: list[Form], seed: int) -> Tally:
    with both.round(seed) as (round_, _):
        round_.play(forms, _FORMS_IN_A_ROUND)
        return round_.tally


def fuzz(both: Servers, forms: list[Form], seed: int, expressions: int, processes: int) -> Tally:
    """Plays the rounds from `seed` on, until so many expressions of constants are compared."""
    tally, seeds = Tally(), itertools.count(seed)
    counted = "constants" if any(form.role == "scalar" for form in forms) else "columns"
    with ProcessPoolExecutor(processes) as pool:
        playing = [pool.submit(play, both, forms, next(seeds)) for _ in range(processes)]
        while playing:
            tally.add(playing.pop(0).result())
            if tally.counts[counted] < expressions:
                playing.append(pool.submit(play, both, forms, next(seeds)))
    return tally
