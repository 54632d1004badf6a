"""Damage is named, by every decoder, and a valid file is never called corrupt."""

import datetime
import hashlib
import random
from decimal import Decimal

import duckdb
import polars
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import parquet
from tests.fuzz import files
from tests.lake.conftest import assert_fails, create

ONE_PAGE = {
    "data_page_size": 1 << 30,
    "dictionary_pagesize_limit": 1 << 30,
    "write_statistics": False,
}


@pytest.fixture(scope="module")
def cluster(lake, tmp_path_factory):
    size = {"workers": 2, "memory": f"{files.BUDGET_MIB}MiB"}
    with lake.new_cluster(tmp_path_factory.mktemp("cluster"), **size) as cluster:
        yield cluster
        assert all(node.alive for node in cluster.nodes)


@pytest.fixture
def attach(client, name, tmp_path):
    def attach(content: bytes) -> None:
        (tmp_path / "it.parquet").write_bytes(content)
        client.execute(create(name, tmp_path).replace("CREATE", "CREATE OR REPLACE"))

    return attach


def large_texts() -> list[str]:
    """32 MB, of which the second half repeats the first."""
    return [random.Random(n % 2_000).randbytes(4_000).hex() for n in range(4_000)]


@pytest.mark.parametrize("version", ["1.0", "2.0"])
@pytest.mark.parametrize(
    ("values", "coded"),
    [
        pytest.param(lambda: range(5_000), False, id="flat"),
        pytest.param(lambda: range(5_000), True, id="dictionary"),
        pytest.param(lambda: [[n] for n in range(5_000)], False, id="nested"),
        pytest.param(large_texts, False, id="streamed"),
        pytest.param(
            lambda: [f"{n}{it}" for n, it in enumerate(large_texts())], True, id="on disk"
        ),
    ],
)
def test_a_wrong_checksum(client, name, attach, values, coded, version):
    options = ONE_PAGE | {"use_dictionary": coded, "data_page_version": version}
    table = pa.table({"v": values()})
    content = bytearray(
        parquet.written(table, compression="none", write_page_checksum=True, **options)
    )
    sql = f"SELECT count(md5(v::text)) FROM {name}"
    attach(content)
    assert client.run(sql).rows == [(len(table),)]
    content[parquet.pages(content)[0].body[-8]] ^= 1
    attach(content)
    assert_fails(client, sql, "XX001", "it.parquet", "checksum")


def test_snappy_whose_copies_reach_far_back(client, name, attach):
    """As Go's compressor writes it."""
    texts = large_texts()
    schema = pa.schema([pa.field("v", pa.string(), nullable=False)])
    options = ONE_PAGE | {"use_dictionary": False, "data_page_version": "1.0"}
    content = parquet.written(pa.table([texts], schema=schema), **options)
    half = b"".join(len(it).to_bytes(4, "little") + it.encode() for it in texts[:2_000])
    body = parquet.varint(2 * len(half)) + b"\xfc" + (len(half) - 1).to_bytes(4, "little") + half
    body += (b"\xff" + len(half).to_bytes(4, "little")) * (len(half) // 64)
    (page,) = parquet.pages(content)

    def resized(part: bytes, beside: int) -> bytes:
        old, new = (parquet.varint(2 * (beside + size)) for size in (len(page.body), len(body)))
        assert len(old) == len(new) and old in part
        return part.replace(old, new)

    head, tail = content[: page.body.start], content[page.body.stop :]
    attach(resized(head, 0) + body + resized(tail, len(page.header)))
    digests = sorted(hashlib.md5(it.encode()).hexdigest() for it in texts)
    assert client.run(f"SELECT md5(v) FROM {name} ORDER BY 1").rows == [(it,) for it in digests]


@pytest.mark.parametrize("encoding", ["DELTA_BYTE_ARRAY", "DELTA_LENGTH_BYTE_ARRAY"])
def test_a_count_that_nothing_backs(client, name, attach, encoding):
    """The library would allocate four terabytes for it."""
    options = {"use_dictionary": False, "compression": "none", "column_encoding": encoding}
    content = parquet.written(pa.table({"v": [f"text {n}" for n in range(2_000)]}), **options)
    sizes = parquet.varint(128) + parquet.varint(4)
    at = content.index(sizes + parquet.varint(2_000)) + len(sizes)
    attach(content[:at] + parquet.varint(2**40) + content[at + 6 :])
    assert_fails(client, f"SELECT max(v) FROM {name}", "XX001", "it.parquet")


def test_a_footer_with_counts_that_nothing_backs(client, name, tmp_path):
    content = parquet.written(pa.table({"v": range(100)}))
    rows_then_groups = b"\x16" + parquet.varint(200) + b"\x19\x1c"
    at = content.index(rows_then_groups, parquet.footer(content).start)
    many_groups = content[: at + 4] + b"\xfc" + parquet.varint(2**31 - 1) + content[at + 10 :]
    at = content.rindex(b"\x16" + parquet.varint(200))
    fewer_rows = content[: at + 1] + parquet.varint(198) + content[at + 3 :]
    for damaged in [many_groups, fewer_rows]:
        (tmp_path / "it.parquet").write_bytes(damaged)
        assert_fails(client, create(name, tmp_path), "XX001", "it.parquet")


def test_damaged_files(cluster, tmp_path):
    findings, outcomes = files.fuzz(cluster, tmp_path, range(1, 301))
    assert not findings
    assert outcomes["error XX001"] > 100 and outcomes["the same rows"] > 10, outcomes


def test_an_interval_keeps_its_months(client, name, tmp_path):
    interval = "INTERVAL '14 months 2 days 3 seconds'"
    duckdb.sql(f"COPY (SELECT {interval} AS i, [{interval}] AS many) TO '{tmp_path}/it.parquet'")
    client.execute(create(name, tmp_path))
    sql = f"SELECT DATE '2026-01-01' + i, DATE '2026-01-01' + many[1] FROM {name}"
    assert client.run(sql).rows == [(datetime.datetime(2027, 3, 3, 0, 0, 3),) * 2]


def test_dictionaries_that_arrow_noted(client, name, attach):
    """The keys of each part have 8 bits, and all parts together have more values than that."""
    values = [pa.array(range(first, first + 100)) for first in (0, 100, 200)]
    parts = [pa.DictionaryArray.from_arrays(pa.array(range(100), pa.int8()), it) for it in values]
    columns = {
        "number": pa.chunked_array(parts),
        "inner": pa.chunked_array(pa.StructArray.from_arrays([it], ["a"]) for it in parts),
        "price": pa.array([Decimal("1.5")] * 300).dictionary_encode(),
        "truth": pa.array([True] * 300).dictionary_encode(),
    }
    attach(parquet.written(pa.table(columns)))
    sql = f"SELECT count(DISTINCT number), max(t.inner.a), sum(price) FROM {name} t WHERE truth"
    assert client.run(sql).rows == [(300, 299, 450)]


def test_a_type_that_only_polars_has(client, name, tmp_path):
    polars.DataFrame({"v": polars.Series([5], dtype=polars.Int128)}).write_parquet(tmp_path / "it")
    assert_fails(client, create(name, tmp_path), "0A000", f"{tmp_path}/it")


@pytest.mark.parametrize(
    "notes", [{"version": "2.4.8"}, {"version": "3.5.1", "legacyDateTime": "", "timeZone": "UTC"}]
)
def test_dates_in_sparks_legacy_calendar(client, name, attach, notes):
    """The days since 1970 are those that Spark wrote for these dates."""
    days = {"0001-01-01": -719_164, "1500-03-01": -171_595, "1582-10-04": -141_428, "1970-01-02": 1}
    dates = pa.array(days.values(), pa.int32()).cast(pa.date32())
    instants = pa.array([it * 86_400 * 10**6 for it in days.values()], pa.timestamp("us", "UTC"))
    table = pa.table({"d": dates, "s": pa.StructArray.from_arrays([dates], ["d"]), "at": instants})
    sink = pa.BufferOutputStream()
    with pq.ParquetWriter(sink, table.schema, store_schema=False) as writer:
        writer.write_table(table, row_group_size=1)
        writer.add_key_value_metadata({f"org.apache.spark.{it}": notes[it] for it in notes})
    attach(sink.getvalue().to_pybytes())
    for day in days:
        assert client.run(f"SELECT (s).d::text FROM {name} WHERE d = '{day}'").rows == [(day,)]
    sql = f"SELECT count(*) FROM {name} t WHERE t.at::date = d"
    if "timeZone" in notes:
        assert client.run(sql).rows == [(len(days),)]
    else:
        assert_fails(client, sql, "0A000", "it.parquet", "legacy calendar")
