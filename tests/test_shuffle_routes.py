"""A shuffle gives the same answer by every route, and relays cost no query its room."""

import contextlib
from collections.abc import Iterator

import pytest

from harness.client import Client, Result
from harness.cluster import Cluster

ROWS = 600_000
#: A third of the visits are to customer 0, and the others to each second customer in turn.
VISITS = f"""(SELECT CASE WHEN v % 3 = 0 THEN 0 ELSE v * 2 END AS id, 'visit ' || v % 7 AS kind
    FROM generate_series(1, {ROWS}) g(v))"""
CUSTOMERS = f"(SELECT v AS id, v % 10 AS region FROM generate_series(0, {ROWS}) g(v))"
QUERIES = {
    "join": f"SELECT kind, count(*), sum(region) FROM {VISITS} v JOIN {CUSTOMERS} c USING (id) "
    "GROUP BY kind ORDER BY kind",
    "full_join": f"SELECT count(*), count(kind), count(region) FROM {VISITS} v "
    f"FULL JOIN {CUSTOMERS} c USING (id)",
    "groups": f"SELECT count(*), max(n) FROM (SELECT count(*) AS n FROM {VISITS} v GROUP BY id) t",
}


@pytest.fixture(scope="module")
def client(tmp_path_factory) -> Iterator[Client]:
    with (
        Cluster(tmp_path_factory.mktemp("routes"), workers=5, slots=2) as cluster,
        contextlib.closing(Client(cluster)) as client,
    ):
        yield client


def relays(result: Result) -> int:
    listed = f"SELECT title FROM system.query_stages WHERE query_id = {result.record.query_id}"
    return sum(title == "relay" for (title,) in result.client.records(listed))


@pytest.mark.parametrize("name", QUERIES)
def test_every_route_gives_the_same_answer(client, name):
    plan = {"join_strategy": "shuffle", "broadcast_limit": "64kB"}
    direct = client.run(QUERIES[name], **plan)
    assert relays(direct) == 0
    for route in ["fetch", "grid"]:
        relayed = client.run(QUERIES[name], shuffle_route=route, **plan)
        assert relayed.rows == direct.rows
        assert relays(relayed) > 0


def test_a_join_whose_fetched_ranges_do_not_fit_the_disks_goes_without_them(tmp_path):
    rows = 2_400_000
    side = f"(SELECT md5(value::text) AS k FROM generate_series(1, {rows}))"
    with (
        Cluster(tmp_path, workers=2, slots=1, memory="256MiB", disk="100MiB") as cluster,
        contextlib.closing(Client(cluster)) as client,
    ):
        join = f"SELECT count(*) FROM {side} a JOIN {side} b USING (k)"
        result = client.run(join, join_strategy="shuffle", shuffle_route="fetch")
        assert result.rows == [(rows,)]
        assert relays(result) > 0
