"""A short form of the rehearsal at full size, judged by counts. The workers are stand-ins."""

import pytest

from benchmarks.rehearsal import clusters
from benchmarks.rehearsal.clusters import Shape
from benchmarks.rehearsal.queries import Rehearsed, rehearse
from harness import datasets

SMALL, LARGE = Shape(64, 1), Shape(16, 32)
BYTES_A_SLOT = 600e6
#: Two joins in place, and two shuffles with hot keys.
QUERIES = {
    name: sql
    for name, sql in datasets.queries("freight").items()
    if name[:2] in ("01", "09", "05", "08")
}
MOST_ATTEMPTS_A_SLOT = 40


def rehearsed_on(shape: Shape) -> dict[str, Rehearsed]:
    with clusters.of_stand_ins("freight", shape, BYTES_A_SLOT, " ".join(QUERIES.values())) as stage:
        return {name: rehearse(stage, name, sql, 120) for name, sql in QUERIES.items()}


@pytest.mark.skipif(not clusters.STAND_INS.exists(), reason="build the example `stand_ins`")
def test_on_many_slots_queries_keep_their_plans_and_write_no_more_for_each_slot():
    small, large = rehearsed_on(SMALL), rehearsed_on(LARGE)
    assert [wall for name in QUERIES for wall in large[name].walls_in_counts(small[name])] == []
    for run in (*small.values(), *large.values()):
        is_shuffle = run.name[:2] in ("05", "08")
        assert list(run.joins) == ["shuffle" if is_shuffle else "in_place"], str(run)
        assert (run.bytes_written > 10 << 20) == is_shuffle, str(run)
        assert 0 < run.attempts <= MOST_ATTEMPTS_A_SLOT * run.shape.all_slots, str(run)
