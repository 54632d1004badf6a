"""Tables in a bucket give DuckDB's answers whatever the store does, or fail and say why."""

import collections
import itertools
import random
import threading

import duckdb
import pytest

from harness import datasets, s3
from harness.database import Database
from harness.statistics import LIES
from tests.lake.conftest import assert_fails, create
from tests.test_faults import JOIN

FAULTS = ("slow", "throttle", "error", "drop", "cut")


def storm(seed: int) -> s3.Weather:
    """One request in four goes wrong."""
    rng = random.Random(seed)
    return lambda _: rng.choice(FAULTS) if rng.random() < 0.25 else None


@pytest.fixture
def table(lake, client, name, tmp_path) -> str:
    """Three files of the numbers up to 3,000, under `s3://lake/open/NAME`."""
    for part in range(3):
        rows = f"SELECT range AS n FROM range({part * 1000}, {part * 1000 + 1000})"
        duckdb.sql(f"COPY ({rows}) TO '{tmp_path}/{part}.parquet'")
    lake.store.upload(tmp_path, f"s3://lake/open/{name}")
    client.execute(create(name, f"s3://lake/open/{name}/"))
    return name


def test_joins_that_pivot_in_a_storm(lake, cluster):
    data, faults = datasets.dataset("freight", 0.1), collections.Counter()
    lake.store.upload(data.folder, "s3://lake/open/freight")
    with Database(cluster, data, location="s3://lake/open/freight") as database:
        database.set_statistics(LIES["inverted"])
        pivots = 0
        for seed, sql in list(enumerate(datasets.queries("freight").values(), 1))[::4]:
            with lake.store.under(storm(seed)) as seen:
                pivots += len(database.check(sql, pivot_chaos=seed).adaptations)
            faults.update(fault for _, fault in seen)
    assert pivots > 0
    assert all(faults[fault] > 0 for fault in FAULTS), faults


def test_a_join_outlives_a_worker_within_the_least_memory(lake, tmp_path):
    data = datasets.dataset("tpch", 0.1)
    lake.store.upload(data.folder, "s3://lake/open/tpch")
    with (
        lake.new_cluster(tmp_path, workers=3, memory="192MiB") as cluster,
        Database(cluster, data, location="s3://lake/open/tpch") as database,
        cluster.connect(application_name="victim") as connection,
    ):
        connection.execute("SET pivotwell.pivot_chaos = 1")
        stream = connection.cursor().stream(JOIN)
        rows = [next(stream)]
        victim, *survivors = cluster.workers
        victim.kill()
        database.expect(JOIN).check([*rows, *stream])
        record = "SELECT * FROM system.queries WHERE application_name = 'victim'"
        assert database.client.records(record)[-1].attempts_retried > 0
        assert all(worker.peak_memory_bytes <= 192 << 20 for worker in survivors)


def test_each_query_sees_new_files_and_only_data_files(lake, client, table, tmp_path):
    put = lake.store.client.put_object
    duckdb.sql(f"COPY (SELECT 5000::int AS n, 'new' AS added) TO '{tmp_path}/late.parquet'")
    put(
        Bucket="lake",
        Key=f"open/{table}/a b/+%.parquet",
        Body=(tmp_path / "late.parquet").read_bytes(),
    )
    for other in ("/_SUCCESS", "/_temporary/0.parquet", "/notes.txt", "-old/0.parquet"):
        put(Bucket="lake", Key=f"open/{table}{other}", Body=b"not Parquet")
    put(Bucket="lake", Key=f"open/{table}/a b/", Body=b"")
    assert client.run(f"SELECT count(*), max(n) FROM {table}").rows == [(3001, 5000)]
    client.execute(create(f"{table}_one", f"s3://lake/open/{table}/1.parquet"))
    assert client.run(f"SELECT min(n), max(n) FROM {table}_one").rows == [(1000, 1999)]


@pytest.mark.parametrize(("change", "sqlstate"), [("replace", "58030"), ("remove", "58P01")])
def test_a_file_that_changes_in_mid_query(lake, client, table, change, sqlstate):
    store, key, lock = lake.store.client, f"open/{table}/1.parquet", threading.Lock()
    content = lake.store.objects(f"s3://lake/{key}")[""]

    def after_the_listing(request: s3.Request) -> None:
        with lock:
            if not request.is_listing and change == "remove":
                store.delete_object(Bucket="lake", Key=key)
            elif not request.is_listing:
                store.put_object(Bucket="lake", Key=key, Body=content.replace(b"DuckDB", b"DUCKDB"))

    with lake.store.under(after_the_listing):
        assert_fails(client, f"SELECT sum(n) FROM {table}", sqlstate, key)
    assert client.run(f"SELECT max(n) FROM {table}").rows == [(2999,)]


def test_schemas_that_conflict(lake, client, table, tmp_path):
    duckdb.sql(f"COPY (SELECT 0.5::double AS n) TO '{tmp_path}/3.parquet'")
    lake.store.upload(tmp_path, f"s3://lake/open/{table}")
    assert_fails(client, f"SELECT sum(n) FROM {table}", "42804", "3.parquet")
    assert_fails(client, create("conflicting", f"s3://lake/open/{table}"), "42804", "3.parquet")
    assert_fails(client, "SELECT * FROM conflicting", "42P01")


def test_denied_credentials_are_reported_and_never_shown(lake, cluster, client, table):
    with lake.store.under(lambda _: "deny"):
        texts = [assert_fails(client, create("denied", "s3://lake/open/x"), "42501", "403")]
    with lake.store.under(lambda request: None if request.is_listing else "deny"):
        texts += [assert_fails(client, f"SELECT sum(n) FROM {table}", "42501", ".parquet")]
    secret = s3.CREDENTIALS["AWS_SECRET_ACCESS_KEY"]
    options = f"OPTIONS ('aws.secret_access_key' '{secret}')"
    texts += [assert_fails(client, create("keyed", "s3://lake/open/x", clauses=options), "22023")]
    texts += [assert_fails(client, create("keyed", f"s3://k:{secret}@lake/open/x"), "22023")]
    texts += [str(client.records(f"SELECT * FROM system.{it}")) for it in ("queries", "tables")]
    texts += [str(client.records(f"EXPLAIN ANALYZE SELECT sum(n) FROM {table}"))]
    texts += [cluster.log_of(node) + " ".join(node.command) for node in cluster.nodes]
    for text, secret in itertools.product(texts, s3.CREDENTIALS.values()):
        assert secret not in text


def test_retries_are_bounded(lake, client, table):
    with lake.store.under(lambda _: "throttle") as seen:
        assert_fails(client, f"SELECT sum(n) FROM {table}", "58030", "SlowDown")
    assert len(seen) == 11


def test_no_request_is_made_outside_the_allowed_prefix(lake, client):
    closed = ["s3://lake/closed", "s3://lake/opener", "s3://lake/open/../closed", "s3://other/open"]
    with lake.store.under() as seen:
        for location in [*closed, "s3://lake", f"{lake.store.url}/lake/open", "gs://lake/open"]:
            assert_fails(client, create("outside", location), "42501")
    assert not seen
    assert_fails(client, create("absent", "s3://lake/open/absent"), "58P01", "no Parquet files")
