"""Neither a late request, nor a process that wakes or dies, harms an export."""

import contextlib
import http.client
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import s3
from harness.cluster import Cluster, wait_until
from harness.preload import preloading
from tests.bugs.test_clocks import WRONG_CLOCK
from tests.bugs.test_files import store, write
from tests.bugs.test_recovery import RECOVER, await_workers, back_up, lose_catalog, started
from tests.bugs.test_storage import SLOW_ROWS, error_of, run
from tests.bugs.test_upgrade import in_catalog

__all__ = ["store"]


@pytest.fixture
def cluster(store, tmp_path):
    for at in range(6):
        write(tmp_path / "s" / f"{at}.parquet", id=range(at * 400_000, (at + 1) * 400_000))
    size = {"workers": 2, "slots": 1, "memory": "256MiB", "disk": "512MiB"}
    allow, environment = ["s3://lake", tmp_path / "s"], s3.environment(store.url)
    with Cluster(tmp_path / "c", allow, environment=environment, **size) as cluster:
        run(cluster, f"CREATE EXTERNAL TABLE s STORED AS PARQUET LOCATION '{tmp_path}/s'")
        yield cluster


class Late:
    """Holds the first such request until `release`. It then arrives, or is lost."""

    def __init__(self, method: str, ending: str, arrives: bool = True):
        self.wanted, self.arrives = (method, True), arrives
        self.ending, self.request, self.may_go = ending, None, threading.Event()

    def __call__(self, request):
        if (request.method, request.path.endswith(self.ending)) == self.wanted and not self.request:
            self.request = request
            self.may_go.wait(150)
            return None if self.arrives else "drop"

    def release(self) -> None:
        if self.request and not self.may_go.is_set():
            self.may_go.set()
        threading.Event().wait(1)


def kill_during(cluster, sql: str, late: Late) -> None:
    with ThreadPoolExecutor() as threads:
        first = threads.submit(error_of, cluster, sql)
        wait_until(lambda: late.request, "the request")
        cluster.restart(cluster.coordinator)
        assert first.result()
    await_workers(cluster, 2)


def count_in(cluster, url: str) -> int:
    run(cluster, f"CREATE OR REPLACE EXTERNAL TABLE e STORED AS PARQUET LOCATION '{url}'")
    return run(cluster, "SELECT count(*) FROM e")[0][0]


def test_ops15_a_dead_exports_move_adds_no_rows_to_the_next_export(cluster, store):
    url, late = f"s3://lake/{uuid.uuid4().hex}/", Late("PUT", "00001.parquet")

    def weather(request):
        # The move is carried out while the next export lists what the dead one has staged.
        if request.is_listing and "_staging" in request.path:
            late.release()
        return late(request)

    with store.under(weather):
        kill_during(cluster, f"COPY s TO '{url}'", late)
        run(cluster, f"COPY (SELECT -1::bigint AS id) TO '{url}'")
    assert count_in(cluster, url) == 1, list(store.objects(url))


def test_ops15_a_failed_export_leaves_no_part_that_is_read(cluster, store):
    """Nobody dies. One move is slow, and the store throttles its repetitions."""
    table = f"s3://lake/{uuid.uuid4().hex}/"
    late = Late("PUT", "00001.parquet")

    def weather(request):
        if request.is_listing and "_staging" in request.path:
            late.release()
        is_again = late.request and (request.method, request.path) == ("PUT", late.request.path)
        return "throttle" if is_again else late(request)

    run(cluster, f"COPY (SELECT -1::bigint AS id) TO '{table}day=1/'")
    with store.under(weather):
        assert error_of(cluster, f"COPY s TO '{table}day=2/'").sqlstate == "58030"
    assert count_in(cluster, table) == 1, list(store.objects(table))


def test_ops15_a_failed_export_gets_no_success(cluster, store):
    url, late = f"s3://lake/{uuid.uuid4().hex}/", Late("PUT", "_SUCCESS")

    def weather(request):
        is_again = late.request and (request.method, request.path) == ("PUT", late.request.path)
        return "throttle" if is_again else late(request)

    with store.under(weather):
        assert error_of(cluster, f"COPY s TO '{url}'").sqlstate == "58030"
        late.release()
    assert list(store.objects(url)) == []


def test_ops15_a_slow_delete_takes_no_part_from_a_confirmed_export(cluster, store):
    url = f"s3://lake/{uuid.uuid4().hex}/"
    with store.under(lost := Late("PUT", "_SUCCESS", arrives=False)):
        kill_during(cluster, f"COPY s TO '{url}'", lost)
        lost.release()
    late, is_clearing = Late("POST", "?delete"), threading.Event()

    def weather(request):
        if request.method == "PUT" and request.path.endswith("publishing"):
            is_clearing.set()
        return late(request) if is_clearing.is_set() else None

    with store.under(weather):
        run(cluster, f"COPY s TO '{url}'")
        assert late.request
        assert count_in(cluster, url) == 2_400_000
        late.release()
    assert count_in(cluster, url) == 2_400_000, list(store.objects(url))


def test_ops16_a_replaced_coordinator_deletes_no_part_of_the_next_export(store, tmp_path):
    for at in range(6):
        write(tmp_path / "s" / f"{at}.parquet", id=range(at * 400_000, (at + 1) * 400_000))
    url, has_come, may_go = f"s3://lake/{uuid.uuid4().hex}/", threading.Event(), threading.Event()

    def weather(request):
        """Only tells when to pause. The request is lost, so nothing reaches the store late."""
        if request.method == "PUT" and "/part-" in request.path and not has_come.is_set():
            has_come.set()
            may_go.wait(60)
            return "drop"

    size = {"workers": 2, "slots": 1, "memory": "256MiB", "disk": "512MiB", "coordinators": 2}
    allow, environment = ["s3://lake", tmp_path / "s"], s3.environment(store.url)
    with (
        ThreadPoolExecutor() as threads,
        Cluster(tmp_path / "c", allow, environment=environment, **size) as cluster,
        store.under(weather),
        cluster.connect(cluster.coordinators[1]) as db,
    ):
        old = cluster.coordinator
        run(cluster, f"CREATE EXTERNAL TABLE s STORED AS PARQUET LOCATION '{tmp_path}/s'")
        first = threads.submit(error_of, cluster, f"COPY (SELECT -1::bigint AS id) TO '{url}'")
        wait_until(has_come.is_set, "the first move")
        old.pause()
        may_go.set()

        # Its machine hangs, so it is started on another one, under its name.
        command = list(old.command)
        places = dict.fromkeys(["--sql", "--flight", "--http", "--listen"], "127.0.0.1:0")
        for flag, value in (places | {"--dir": tmp_path / "elsewhere"}).items():
            command[command.index(flag) + 1] = value
        cluster._spawn(command)
        cluster.addresses = cluster.coordinators[1].doors
        wait_until(lambda: not error_of(cluster, f"COPY s TO '{url}'"), "the second export")
        db.execute(f"CREATE EXTERNAL TABLE e STORED AS PARQUET LOCATION '{url}'")
        assert db.execute("SELECT count(*) FROM e").fetchall() == [(2_400_000,)]

        old.resume()
        assert first.result()
        found = db.execute("SELECT count(*) FROM e").fetchall()
        assert found == [(2_400_000,)], list(store.objects(url))


def test_ops22_the_next_export_clears_a_dead_ones_draft(tmp_path):
    (out := tmp_path / "out").mkdir()
    with started(tmp_path) as cluster, ThreadPoolExecutor() as threads:
        to = f"TO '{out}/a.csv' (FORMAT csv)"
        first = threads.submit(error_of, cluster, f"COPY ({SLOW_ROWS}) {to}")
        has_rows = "SELECT 1 FROM system.queries WHERE sql LIKE 'COPY%' AND rows_streamed > 500000"
        wait_until(lambda: run(cluster, has_rows), "its first rows")
        cluster.restart(cluster.coordinator)
        assert first.result()
        await_workers(cluster, 2)
        run(cluster, f"COPY (SELECT 1) {to}")
    assert {it.name: it.stat().st_size for it in out.rglob(".draft-*")} == {}


@pytest.mark.parametrize("failures", [1, 2])
def test_ops24_exports_that_fail_pass_on_the_names_that_a_delete_may_reach(
    cluster, store, failures
):
    def parts() -> set[str]:
        return {it for it in store.objects(url) if "part-" in it and "_staging" not in it}

    url = f"s3://lake/{uuid.uuid4().hex}/"
    with store.under(lost := Late("PUT", "_SUCCESS", arrives=False)):
        kill_during(cluster, f"COPY s TO '{url}'", lost)
        lost.release()
    deleted = parts()
    for _ in range(failures):
        assert error_of(cluster, f"COPY (SELECT 1 / id FROM s) TO '{url}'").sqlstate == "22012"
    assert deleted and not parts()
    run(cluster, f"COPY s TO '{url}'")
    assert (count_in(cluster, url), parts() & deleted) == (2_400_000, set())
    assert not [it for it in store.objects(url) if it.endswith("deleting")]


@pytest.mark.parametrize("at", ["00001.parquet", "_SUCCESS"])
@pytest.mark.parametrize("refused", [["PUT"], ["PUT", "POST", "DELETE"]], ids=["full", "read-only"])
def test_ops27_a_store_that_stops_taking_writes_does_not_bar_the_folder(
    cluster, store, at, refused
):
    url, has_stopped = f"s3://lake/{uuid.uuid4().hex}/", threading.Event()

    def weather(request):
        if request.method == "PUT" and request.path.endswith(at) and "_staging" not in request.path:
            has_stopped.set()
        return "deny" if has_stopped.is_set() and request.method in refused else None

    with store.under(weather):
        error = error_of(cluster, f"COPY s TO '{url}'")
    assert error
    if refused == ["PUT"]:
        assert error.sqlstate != "08007" and list(store.objects(url)) == []
    run(cluster, f"COPY s TO '{url}'")
    assert count_in(cluster, url) == 2_400_000


@pytest.mark.parametrize("fault", ["a 504", "a reset"])
def test_ops47_a_delete_that_failed_at_once_takes_no_part_of_the_retry(
    cluster, store, monkeypatch, fault
):
    """A gateway gives one delete up, and passes it on later."""
    url, held, relay = f"s3://lake/{uuid.uuid4().hex}/", [], s3._Proxy._relay

    def gateway(self, body: bytes, weather) -> None:
        if held or not self.path.endswith("?delete") or b"/part-00000" not in body:
            return relay(self, body, weather)
        held.append((self.command, self.path, body, dict(self.headers)))
        self.close_connection = True
        if fault != "a reset":
            self.reply(504, b"")

    monkeypatch.setattr(s3._Proxy, "_relay", gateway)
    with store.under(lambda it: "throttle" if it.path.endswith("/part-00001.parquet") else None):
        assert error_of(cluster, f"COPY s TO '{url}'").sqlstate == "58030"
    assert held
    run(cluster, f"COPY s TO '{url}'")
    assert count_in(cluster, url) == 2_400_000
    with contextlib.closing(http.client.HTTPConnection(*store.moto.get_host_and_port())) as bucket:
        bucket.request(*held[0])
        assert bucket.getresponse().status == 200
    assert count_in(cluster, url) == 2_400_000, list(store.objects(url))


DIE_AT_SUCCESS = r"""
#include <fcntl.h>
#include <signal.h>
int rename(const char *from, const char *to) {
    if (strstr(to, "/_SUCCESS") && unlink(getenv("DIE")) == 0) raise(SIGKILL);
    return renameat(AT_FDCWD, from, AT_FDCWD, to);
}
"""


@pytest.mark.parametrize("back", ["after 11 minutes", "after a restore"])
def test_ops48_a_forgotten_coordinators_export_is_cleared(tmp_path, back):
    """The minutes pass by the coordinator's clock."""
    (source := tmp_path / "die.c").write_text(WRONG_CLOCK + DIE_AT_SUCCESS)
    (order := tmp_path / "die").touch()
    environment = preloading(source, tmp_path) | {"CLOCKS": str(tmp_path), "DIE": str(order)}
    with started(tmp_path, catalog="sqlite", environment=environment) as cluster:
        run(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        backup, export = back_up(cluster), f"COPY t TO '{tmp_path}/out/'"
        for _ in range(2):
            cluster.stop()
            cluster.start()
        assert error_of(cluster, export)
        wait_until(lambda: not cluster.coordinator.alive, "its death")
        ids = "SELECT max(id) FROM coordinators"
        dead = in_catalog(cluster, ids)
        if back == "after a restore":
            lose_catalog(cluster, backup)
            run(cluster, RECOVER)
        else:
            (tmp_path / cluster.coordinator.dir.name).write_text("660")
            cluster.restart(cluster.coordinator)
            await_workers(cluster, 2)
        assert in_catalog(cluster, ids) > dead
        run(cluster, export)
        assert {it.name[:5] for it in (tmp_path / "out").iterdir()} == {"_SUCC", "part-"}
