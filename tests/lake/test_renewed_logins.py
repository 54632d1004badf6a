"""Keys and tokens that expire while the cluster runs. Every endpoint is the test's own."""

import datetime
import json
import shlex
import time

import pyarrow as pa
import pytest

from harness import iceberg, s3
from harness.cluster import Cluster
from tests.lake.conftest import ONE_ROW, assert_fails, create


@pytest.fixture
def catalog(lake, name, tmp_path):
    """One of its own, since its token changes."""
    with iceberg.Catalog(tmp_path, lake.store, f"s3://lake/open/{name}") as catalog:
        catalog.tables.create_namespace("freight")
        rows = pa.table({"id": [1]})
        catalog.tables.create_table("freight.t", rows.schema).append(rows)
        yield catalog


def new_cluster(lake, catalog, folder, **variables) -> Cluster:
    own = {f"PIVOTWELL_ICEBERG_{name}": value for name, value in variables.items()}
    allow = ["s3://lake/open", catalog.url, folder]
    environment = s3.environment(lake.store.url) | own
    return Cluster(folder / "cluster", allow, workers=1, environment=environment)


def test_an_oauth_token_is_renewed_before_it_expires_and_when_it_is_refused(
    lake, catalog, tmp_path
):
    issued = []
    catalog.weather = lambda it: issued.append(it) if "oauth" in it.path else None
    with (
        new_cluster(lake, catalog, tmp_path, CREDENTIAL=iceberg.CREDENTIAL) as cluster,
        cluster.connect() as connection,
    ):

        def tokens_after_a_query() -> int:
            assert connection.execute("SELECT * FROM freight.t").fetchall() == [(1,)]
            return len(issued)

        connection.execute(f"ATTACH '{catalog.url}' AS lake (TYPE iceberg)")
        assert tokens_after_a_query() == 1
        catalog.token, catalog.token_seconds = "revoked", 1
        assert tokens_after_a_query() == 2
        catalog.token_seconds = 3600
        time.sleep(1)
        assert tokens_after_a_query() == 3
        catalog.token, catalog.issue = "revoked", lambda form: (401, str(form))
        text = assert_fails(connection, "SELECT * FROM freight.t", "42501", "401")
        assert "secret" not in text


def test_a_file_with_a_token_is_followed_and_sql_cannot_read_it(lake, catalog, tmp_path):
    file = tmp_path / "token.csv"
    file.write_text(f"{catalog.token}\n")
    with (
        new_cluster(lake, catalog, tmp_path, TOKEN_FILE=str(file)) as cluster,
        cluster.connect() as connection,
    ):
        connection.execute(f"ATTACH '{catalog.url}' AS lake (TYPE iceberg)")
        catalog.token = "the-next"
        assert_fails(connection, "SELECT * FROM freight.t", "42501")
        file.write_text(catalog.token)
        assert connection.execute("SELECT * FROM freight.t").fetchall() == [(1,)]
        assert_fails(connection, create("t", file, "CSV", "OPTIONS ('header' 'false')"), "42501")


def test_keys_of_a_credential_process_are_renewed(lake, name, tmp_path):
    keys, signers = tmp_path / "keys.json", []

    def issue(key: str, seconds: float) -> None:
        expires = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=seconds)
        own = {"AccessKeyId": key, "SecretAccessKey": "secret", "Expiration": expires.isoformat()}
        keys.write_text(json.dumps({"Version": 1} | own))

    class Noting(lake.store.RequestHandlerClass):
        def forward(self) -> None:
            signers.append(self.headers["Authorization"].split("=")[1].partition("/")[0])
            super().forward()

        do_GET = do_HEAD = forward

    (tmp_path / "config").write_text(
        f"[default]\ncredential_process = cat {shlex.quote(str(keys))}\n"
    )
    lake.store.client.put_object(Bucket="lake", Key=f"open/{name}/1.parquet", Body=ONE_ROW)
    with s3.Server(Noting) as store:
        store.moto, store.weather, store.seen = lake.store.moto, lambda _: None, []
        environment = {
            "AWS_CONFIG_FILE": str(tmp_path / "config"),
            "AWS_SHARED_CREDENTIALS_FILE": str(tmp_path / "none"),
            "AWS_REGION": "us-east-1",
            # If the profile were passed over, the rest of the chain would come here too.
            **dict.fromkeys(["AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_STS"], store.url),
            "AWS_METADATA_ENDPOINT": store.url,
        }
        cluster = Cluster(tmp_path / "cluster", ["s3://lake/open"], 1, environment=environment)
        with cluster, cluster.connect() as connection:
            definition = create("t", f"s3://lake/open/{name}/")
            keys.write_text("the secret, but no JSON")
            assert "secret" not in assert_fails(
                connection, definition, "58030", "credential_process"
            )
            issue("FIRST", 0)
            connection.execute(definition)
            assert set(signers) == {"FIRST"}
            issue("SECOND", 3600)
            signers.clear()
            assert connection.execute("SELECT * FROM t").fetchall() == [(1,)]
            keys.unlink()
            assert connection.execute("SELECT * FROM t").fetchall() == [(1,)]
            assert set(signers) == {"SECOND"}
