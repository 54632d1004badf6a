"""A fixed sample of each file's queries, and all of its statements."""

import pytest

from tests.sqllogictest.records import read
from tests.sqllogictest.run import run

#: One query in so many.
SAMPLE = {
    "select1": 5,
    "select2": 5,
    "select3": 15,
    "select4": 25,
    "select5": 25,
    "in1": 1,
    "in2": 1,
}


@pytest.mark.parametrize("name", SAMPLE)
def test_file(own_cluster, name):
    tally = run(own_cluster, name, seed=1, every=SAMPLE[name], clients=2)
    assert not tally.wrong and not tally.failed
    assert tally.passed > 50 and (tally.pivots > 100 or name.startswith("in"))


def test_a_wrong_answer_is_noticed():
    listed = next(it for it in read("in2") if it.expected == ["1", "1", "1"])
    assert listed.accepts([(1,)] * 3)
    assert not any(listed.accepts(rows) for rows in ([(1,)] * 2, [(1,), (1,), (None,)]))
    assert not next(it for it in read("select1") if it.is_query).accepts([(0,)] * 30)
