"""Expressions whose values, types and SQLSTATEs must be those of a real PostgreSQL."""

from pathlib import Path

import pytest

from tests.fuzz.expressions import run
from tests.fuzz.expressions.rounds import verdict

_TESTS = Path(__file__).parent


@pytest.fixture(scope="module")
def both(tmp_path_factory):
    with run.servers(tmp_path_factory.mktemp("expressions")) as servers:
        yield servers


def test_refereed_queries(both):
    lines = (_TESTS / "sql" / "refereed.txt").read_text().splitlines()
    queries = [f"SELECT {line}" for line in lines if line and not line.startswith("#")]
    wrong = []
    with both.connect() as (ours, referee):
        for sql, expected in zip(queries, referee.answers(queries), strict=True):
            answer = ours.columns(sql)[0]
            if verdict(answer, expected) != "same":
                wrong.append(f"{sql}  is  {answer}  but should be  {expected}")
    assert not wrong, "\n".join(wrong)
