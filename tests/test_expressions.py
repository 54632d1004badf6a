"""Expressions whose values, types and SQLSTATEs must be those of a real PostgreSQL."""

import zlib
from pathlib import Path
from uuid import UUID

import pyarrow.parquet as pq
import pytest
from psycopg.errors import FeatureNotSupported
from psycopg.types.json import Jsonb

from tests.fuzz.expressions import run
from tests.fuzz.expressions.excuses import EXCUSES
from tests.fuzz.expressions.rounds import ALLOWED, VERDICTS, verdict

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


def test_random_expressions(both):
    """Of a third of the forms. `python -m tests.fuzz.expressions` makes a long run of all."""
    forms, _ = run.shared_forms(both, lambda form: zlib.crc32(form.sql.encode()) % 3 == 0)
    tally = run.fuzz(both, forms, seed=1, expressions=8_000, processes=1)
    assert not tally.differences, tally.report([v for v in VERDICTS if v not in ALLOWED], 1)
    assert len(forms) > 700 and tally.counts["same"] > 16_000


def test_each_excuse_is_a_listed_difference():
    listed = " ".join((_TESTS.parent / "docs" / "dialect.md").read_text().split())
    assert [words for words in EXCUSES if words not in listed] == []


def test_json_and_uuids_are_stored_loaded_and_exported(connection, tmp_path):
    key = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"
    connection.execute("CREATE TABLE documents (id uuid, body jsonb, raw json)")
    connection.execute(f"INSERT INTO documents VALUES ('{key.upper()}', '{{\"b\":1e1}}', '[ 1]')")
    connection.execute(f"COPY documents TO '{tmp_path}/one.csv' (FORMAT csv)")
    connection.execute(f"COPY documents FROM '{tmp_path}/one.csv' (FORMAT csv)")
    connection.execute(f"COPY documents TO '{tmp_path}/two.parquet'")
    connection.execute(f"COPY documents FROM '{tmp_path}/two.parquet'")
    assert (tmp_path / "one.csv").read_text() == f'{key},"{{""b"": 10}}",[ 1]\n'
    assert pq.read_table(tmp_path / "two.parquet")["body"].to_pylist() == ['{"b": 10}'] * 2
    sql = "SELECT id, body, raw, (1, id) IS NULL FROM documents WHERE id = %s AND body = %s"
    for binary in (False, True):
        rows = connection.execute(sql, [UUID(key), Jsonb({"b": 10.0})], binary=binary).fetchall()
        assert rows == [(UUID(key), {"b": 10}, [1], False)] * 4
    connection.execute("DROP TABLE documents")


def test_a_quoted_constant_beside_stored_and_written_bytes(connection):
    connection.execute("CREATE TABLE blobs AS SELECT '\\x80'::bytea AS b")
    sql = "SELECT b IN ('\\x61'::bytea, '\\x80'), greatest(b, '\\x81', '\\x61'::bytea) FROM blobs"
    assert connection.execute(sql).fetchall() == [(True, b"\x81")]
    connection.execute("DROP TABLE blobs")


def test_stored_characters_are_padded(both):
    tests = [
        "c = 'a'",
        "c = 'a  '",
        "c IN ('ab ', 'x')",
        "c LIKE 'a'",
        "c LIKE 'a_ '",
        "c LIKE 'a%'",
    ]
    queries = [f"SELECT count(*) FROM codes WHERE {test}" for test in [*tests, "c::text = 'a '"]]
    queries += [
        "SELECT concat(c, length(c)) FROM codes ORDER BY c",
        "SELECT count(*) FROM codes GROUP BY c ORDER BY c",
        "SELECT count(*) FROM codes a JOIN codes b USING (c) WHERE c = 'a '",
        "SELECT count(*) FROM (SELECT c FROM codes UNION SELECT 'a') u",
        "SELECT max(c) || min(c) FROM (SELECT lag(c) OVER (ORDER BY c) AS c FROM codes) w",
    ]
    with both.connect() as (ours, referee):
        for engine in (ours, referee):
            engine.connection.execute("CREATE TABLE codes (c char(3))")
            engine.connection.execute("INSERT INTO codes VALUES ('a'), ('a  '), ('ab   '), (NULL)")
            engine.connection.execute("INSERT INTO codes SELECT c FROM codes")
        assert [ours.columns(sql)[0] for sql in queries] == referee.answers(queries)


def test_what_would_mistake_the_dimensions_of_an_array_is_refused(connection):
    square = "(ARRAY[ARRAY[1, 2], ARRAY[3, 4]])"
    items = [square + subscripts for subscripts in ("[1:1][1:1]", "[1:2][2]", "[1][1:2]")]
    for item in items:
        with pytest.raises(FeatureNotSupported):
            connection.execute(f"SELECT {item}")
    assert connection.execute(f"SELECT {square}[1]").fetchall() == [(None,)]
    for item in [f"unnest({square})", f"* FROM unnest({square})"]:
        assert connection.execute(f"SELECT {item}").fetchall() == [(1,), (2,), (3,), (4,)]
    assert connection.execute(f"SELECT {square}[2][1], (ARRAY[5])[1]").fetchall() == [(3, 5)]
