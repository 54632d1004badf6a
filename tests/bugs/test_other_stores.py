"""What the documents of object stores and of Iceberg allow, and the usual servers never do."""

import json
import re
import time
from pathlib import Path

import pyarrow as pa
import pytest
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.transforms import TruncateTransform

from harness import iceberg, parquet, s3
from harness.cluster import Cluster, wait_until
from harness.folder_store import FolderStore
from tests.bugs.test_gaps import SMALL
from tests.bugs.test_storage import error_of, run

IN_THE_BUCKET = "CREATE EXTERNAL TABLE t STORED AS CSV LOCATION 's3://lake/t/'"


def with_files(folder: Path, count: int) -> Path:
    (folder / "t").mkdir(parents=True)
    for number in range(count):
        (folder / "t" / f"part-{number:05}.csv").write_text("n\n1\n")
    return folder


def reading(store: FolderStore, folder: Path, environment: dict | None = None) -> Cluster:
    environment = environment or s3.environment(store.url)
    return Cluster(folder / "cluster", [store.location], environment=environment, **SMALL)


def test_n24_keys_that_are_renewed_in_their_file_are_used(tmp_path, monkeypatch):
    class Expiring(FolderStore):
        def _answer(self, peer, request: str) -> None:
            if f"token-{self.version.value}" in request:
                return super()._answer(peer, request)
            peer.sendall(b"HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n")

    for name in [*s3.CREDENTIALS, "AWS_PROFILE"]:
        monkeypatch.delenv(name, raising=False)
    file = tmp_path / "credentials"
    keys = "[default]\naws_access_key_id=a\naws_secret_access_key=b\naws_session_token=token-{}"
    file.write_text(keys.format(1))
    with Expiring(with_files(tmp_path / "lake", 1), processes=1) as store:
        environment = {"AWS_ENDPOINT_URL": store.url, "AWS_METADATA_ENDPOINT": store.url}
        environment |= dict.fromkeys(["AWS_SHARED_CREDENTIALS_FILE", "AWS_CONFIG_FILE"], str(file))
        with reading(store, tmp_path, environment) as cluster:
            run(cluster, IN_THE_BUCKET)
            assert run(cluster, "SELECT n FROM t") == [(1,)]
            store.version.value = 2
            assert error_of(cluster, "SELECT n FROM t").sqlstate == "42501"
            file.write_text(keys.format(2))
            wait_until(lambda: not error_of(cluster, "SELECT n FROM t"), "the new keys")


def test_n24_a_bucket_that_lists_in_no_order_is_read_whole(tmp_path):
    class Unordered(FolderStore):
        def _page(self, query: dict[str, str]) -> str:
            if "start-after" in query:
                return "<Error><Code>NotImplemented</Code></Error>"
            keys = [it for it in self._keys if it.startswith(query.get("prefix", ""))]
            keys.sort(key=lambda it: it[::-1])
            start = int(query.get("continuation-token", 0))
            entries = [
                f"<Contents><Key>{it}</Key><Size>{self._sizes[it]}</Size><ETag>1</ETag>"
                "<LastModified>2026-01-01T00:00:00Z</LastModified></Contents>"
                for it in keys[start : start + 100]
            ]
            if more := start + 100 < len(keys):
                entries.append(f"<NextContinuationToken>{start + 100}</NextContinuationToken>")
            entries.append(f"<IsTruncated>{json.dumps(more)}</IsTruncated>")
            return f"<ListBucketResult>{''.join(entries)}</ListBucketResult>"

    with (
        Unordered(with_files(tmp_path / "lake", 250), processes=1) as store,
        reading(store, tmp_path) as cluster,
    ):
        run(cluster, IN_THE_BUCKET)
        assert run(cluster, "SELECT sum(n) FROM t") == [(250,)]


def is_signed_rightly(request: str, url: str) -> bool:
    first, *lines = request.strip().split("\r\n")
    method, target, _ = first.split(" ")
    headers = dict(line.split(": ", 1) for line in lines)
    pattern = r"([\w-]+)/s3/aws4_request, SignedHeaders=(.*), Signature=(.*)"
    region, names, signature = re.search(pattern, headers["authorization"]).groups()
    signed = AWSRequest(method, url + target, {it: headers[it] for it in names.split(";")})
    signed.context["timestamp"] = headers["x-amz-date"]
    signer = S3SigV4Auth(Credentials("", s3.CREDENTIALS["AWS_SECRET_ACCESS_KEY"]), "s3", region)
    text = signer.string_to_sign(signed, signer.canonical_request(signed))
    return signer.signature(text, signed) == signature


def test_n24_a_key_with_two_slashes_is_read(tmp_path):
    """Past one page, keys are listed in ranges, and with a filter folder by folder."""

    class Checking(FolderStore):
        def _answer(self, peer, request: str) -> None:
            if is_signed_rightly(request, self.url):
                return super()._answer(peer, request)
            peer.sendall(b"HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n")

    keys = [f"t/day=1/00{number:03}.parquet" for number in range(1000)]
    keys += [f"t/day=1/0{it}.parquet" for it in ["1//a", "1/b", "1///c", "2//d", "2/e"]]
    keys += ["t//day=2/a.parquet", "t/day=2//b.parquet", "t/day=2/c.parquet"]
    content = parquet.written(pa.table({"n": [1]}))
    for key in keys:
        (tmp_path / "lake" / key).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / "lake" / key).write_bytes(content)
    store = Checking(tmp_path / "lake", processes=1)
    store._sizes, store._keys = dict.fromkeys(keys, len(content)), sorted(keys)
    with store, reading(store, tmp_path) as cluster:
        run(cluster, IN_THE_BUCKET.replace("CSV", "PARQUET"))
        assert run(cluster, "SELECT sum(n) FROM t") == [(1008,)]
        assert run(cluster, "SELECT sum(n) FROM t WHERE day = 2") == [(3,)]


def test_n24_a_key_with_a_dot_for_a_folder_is_refused_by_name(tmp_path):
    class Dotted(FolderStore):
        def _page(self, query: dict[str, str]) -> str:
            return super()._page(query).replace("t/part-00001", "t/./part-00001")

    with (
        Dotted(with_files(tmp_path / "lake", 2), processes=1) as store,
        reading(store, tmp_path) as cluster,
    ):
        error = error_of(cluster, IN_THE_BUCKET)
    assert error.sqlstate == "0A000" and "t/./part-00001" in error.diag.message_detail


@pytest.fixture
def published(tmp_path):
    """A cluster, a catalog, and the statement that attaches its table of two partitions."""
    tables = SqlCatalog("tests", uri="sqlite://", warehouse=f"file://{tmp_path}/tables")
    tables.create_namespace("a")
    rows = pa.table({"n": [1, 2, 11]})
    table = tables.create_table("a.t", rows.schema)
    with table.update_spec() as spec:
        spec.add_field("n", TruncateTransform(10))
    table.append(rows)
    token = {"PIVOTWELL_ICEBERG_TOKEN": iceberg.TOKEN}
    with (
        iceberg.Published() as catalog,
        Cluster(tmp_path / "c", [catalog.url, tmp_path], environment=token, **SMALL) as cluster,
    ):
        catalog.latest["a", "t"] = table.metadata_location
        place = f"LOCATION '{catalog.url}' OPTIONS ('table' 'a.t')"
        yield cluster, catalog, f"CREATE EXTERNAL TABLE t STORED AS ICEBERG {place}"


def test_n24_an_unknown_transform_is_passed_over(tmp_path, published):
    cluster, _, attach = published
    files = [
        it for it in tmp_path.glob("tables/**/metadata/*") if b"truncate[10]" in it.read_bytes()
    ]
    assert {it.suffix for it in files} == {".json", ".avro"}
    for file in files:
        file.write_bytes(file.read_bytes().replace(b"truncate[10]", b"hilbertcurve"))
    run(cluster, attach)
    assert run(cluster, "SELECT sum(n) FROM t WHERE n IN (2, 11) AND n IS NOT NULL") == [(13,)]


def test_n24_a_catalog_that_asks_for_a_pause_is_given_one(published):
    cluster, catalog, attach = published
    refusals = []

    class Busy(catalog.RequestHandlerClass):
        def do_GET(self) -> None:
            if refusals and time.monotonic() >= refusals[0] + 2:
                return super().do_GET()
            refusals.append(time.monotonic())
            self.reply(503, b"{}", [("Retry-After", "2")])

    catalog.RequestHandlerClass = Busy
    run(cluster, attach)
    assert len(refusals) == 1
    assert run(cluster, "SELECT sum(n) FROM t") == [(14,)]
