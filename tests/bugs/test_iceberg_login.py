"""Where the token for an Iceberg catalog goes."""

import json

import psycopg
import pytest

from harness import s3
from harness.cluster import Cluster
from tests.bugs.test_gaps import SMALL


def requests(folder, allowed, asked, prefix=None, owner=None, moved_to=None) -> dict[str, bool]:
    """Each path that a server is asked for, with whether the token came along."""
    seen = {}

    class Rest(s3.Handler):
        def do_GET(self) -> None:
            path = self.path.partition("?")[0]
            seen[path] = "secret" in self.headers.get("Authorization", "")
            if path.endswith("/v1/config"):
                overrides = {"prefix": prefix} if prefix else {}
                self.reply(200, json.dumps({"defaults": {}, "overrides": overrides}).encode())
            elif moved_to and path != moved_to:
                self.send_response(307)
                self.send_header("Location", moved_to)
                self.send_header("Content-Length", "0")
                self.end_headers()
            else:
                self.reply(404, b"{}")

    with s3.Server(Rest) as host:
        environment = {"PIVOTWELL_ICEBERG_TOKEN": "secret"}
        if owner:
            environment["PIVOTWELL_ICEBERG_CATALOG"] = ",".join(host.url + it for it in owner)
        allow = [host.url + it for it in allowed]
        with (
            Cluster(folder, allow, environment=environment, **SMALL) as cluster,
            cluster.connect() as connection,
        ):
            for path in asked:
                with pytest.raises(psycopg.Error):
                    connection.execute(
                        f"CREATE EXTERNAL TABLE t STORED AS ICEBERG LOCATION '{host.url}{path}' "
                        "OPTIONS ('table' 'a.b')"
                    )
    return seen


@pytest.mark.parametrize("prefix", ["../../api ", "../../api\x01", "..%2f..%2fadmin", "..;/..;/x"])
def test_g29_a_prefix_that_leads_out_gets_no_request(tmp_path, prefix):
    assert requests(tmp_path, ["/api"], ["/api"], prefix) == {"/api/v1/config": True}


def test_g29_an_ordinary_prefix_is_followed(tmp_path):
    assert requests(tmp_path, ["/api"], ["/api"], "a/b")["/api/v1/a/b/namespaces/a/tables/b"]


@pytest.mark.parametrize("owner", [[], ["/one"], ["/one", "/two"]])
def test_g29_only_the_catalog_that_it_is_for_sees_the_token(tmp_path, owner):
    both = ["/one", "/two"]
    seen = requests(tmp_path, both, both, owner=owner)
    assert {(path[:4], has) for path, has in seen.items()} == {(it, it in owner) for it in both}


@pytest.mark.parametrize("lure", [{"prefix": "../../two"}, {"moved_to": "/two/moved"}])
def test_g29_a_catalog_cannot_send_its_token_to_another(tmp_path, lure):
    seen = requests(tmp_path, ["/one", "/two"], ["/one"], owner=["/one"], **lure)
    assert seen and all(path.startswith("/one/") for path in seen)
