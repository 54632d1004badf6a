"""What operators rely on: the files in `deploy/`, metrics, health, logs and a bounded history."""

import contextlib
import json
import os
import re
import socket
import ssl
import subprocess
import tempfile
from pathlib import Path

import psycopg
import pytest
from prometheus_client.openmetrics.parser import text_string_to_metric_families

from harness import paths
from harness.cluster import Cluster, wait_until
from harness.web import ask, log_in
from tests.checker import network

DEPLOY = paths.ROOT / "deploy"


def scrape(address: str, tls: ssl.SSLContext | None = None) -> dict[str, float]:
    """Each sample, as `name` or `name/label`, read by Prometheus's own parser."""
    families = text_string_to_metric_families(ask(address, "/metrics", tls=tls).text)
    samples = (sample for family in families for sample in family.samples)
    return {"/".join([it.name, *it.labels.values()]): it.value for it in samples}


class Deployment:
    """The units' commands and the example configuration, moved under a folder and to free ports."""

    def __init__(self, root: Path, stack: contextlib.ExitStack):
        self.root, self.stack = root, stack
        self.ports = {str(port): self._reserve() for port in [*range(5432, 5437), 7001, 7002]}
        etc = root / "etc/pivotwell"
        for flags in [[etc / "nodes"], [etc / "clients", "--host", "pivotwell.example.com"]]:
            command = [paths.PROGRAM, "certificates", "--dir", *flags]
            subprocess.run(command, check=True, capture_output=True)
        (etc / "admin-password").write_text("secret\n")
        (etc / "pivotwell.toml").write_text(self._moved("pivotwell.toml"))
        (root / "data").mkdir()
        self.tls = ssl.create_default_context(cafile=etc / "nodes/ca.crt")
        self.tls.load_verify_locations(etc / "clients/root.crt")
        self.tls.check_hostname = False
        self.tls.verify_flags &= ~ssl.VERIFY_X509_STRICT

    def start(self, role: str, confined: bool = False) -> subprocess.Popen:
        unit = self._moved(f"pivotwell-{role}.service")
        command = [paths.PROGRAM, *re.search("^ExecStart=(.*)", unit, re.M)[1].split()[1:]]
        environment = os.environ | dict(re.findall(r"^Environment=(\w+)=(.*)", unit, re.M))
        environment |= {"PIVOTWELL_SLOTS": "2", "PIVOTWELL_MEMORY": "1GiB"}
        if confined:
            command = [*self._confinement(unit), *command[1:]]
        with (self.root / f"{role}.log").open("w") as log:
            process = subprocess.Popen(command, env=environment, stderr=log)
        self.stack.enter_context(process)
        self.stack.callback(process.kill)
        return process

    def address(self, port: int) -> str:
        return f"127.0.0.1:{self.ports[str(port)]}"

    def status(self, port: int, path: str) -> int | None:
        with contextlib.suppress(ConnectionError):
            return ask(self.address(port), path, tls=self.tls).status

    def log(self, role: str) -> list[dict]:
        return [json.loads(line) for line in (self.root / f"{role}.log").read_text().splitlines()]

    def _confinement(self, unit: str) -> list:
        """Runs the program with the user, the rights and the mounts that the unit asks for."""
        asked = "User=pivotwell NoNewPrivileges=yes CapabilityBoundingSet="
        asked += "" if "pivotwell gateway" in unit else " StateDirectory=pivotwell"
        assert {*asked.split(), "PrivateTmp=yes", "ProtectSystem=strict"} <= set(unit.splitlines())
        state, program = self.root / "var/lib/pivotwell", self.root / "pivotwell"
        state.mkdir(0o700, parents=True, exist_ok=True)
        program.touch()
        subprocess.run(["chown", "-R", "nobody", state, self.root / "etc"], check=True)
        script = f"""set -e
            mount --bind {paths.PROGRAM} {program}
            mount --rbind {self.root} {self.root}
            mount --bind {state} {state}
            for mount in / {self.root}; do mount -o remount,bind,ro $mount; done
            mount -t tmpfs tmp /tmp
            cd /
            exec setpriv --reuid=nobody --regid=$(id -g nobody) --clear-groups --no-new-privs \
                --bounding-set=-all {program} "$@" """
        return ["unshare", "--mount", "--propagation=private", "sh", "-c", script, "sh"]

    def _reserve(self) -> str:
        holder = self.stack.enter_context(socket.socket())
        holder.bind(("", 0))
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        return str(holder.getsockname()[1])

    def _moved(self, file: str) -> str:
        text = re.sub(r"(%H|pivotwell\.example\.com):", "127.0.0.1:", (DEPLOY / file).read_text())
        text = re.sub(r"(?<=:)\d{4}\b", lambda port: self.ports[port[0]], text)
        return re.sub(r'(?<=[ "])/(etc|var|data)\b', rf"{self.root}/\1", text)


def test_the_example_deployment_runs_and_can_be_watched(tmp_path):
    with contextlib.ExitStack() as stack:
        site = Deployment(tmp_path, stack)
        site.start("worker")
        wait_until(lambda: site.status(7002, "/health") == 200, "the worker")
        assert site.status(7002, "/ready") == 503
        site.start("coordinator")
        wait_until(lambda: site.status(5435, "/ready") == 200, "the coordinator")
        wait_until(lambda: site.status(7002, "/ready") == 200, "the worker to have joined")

        url = f"postgresql://admin:secret@{site.address(5433)}/pivotwell?sslmode=require"
        with psycopg.connect(url, autocommit=True) as connection:
            connection.execute("SET pivotwell.join_strategy = shuffle")
            series = "generate_series(1, 1000)"
            connection.execute(f"SELECT * FROM {series} a(n) JOIN {series} b(n) USING (n)")
            with pytest.raises(psycopg.errors.DivisionByZero):
                connection.execute(f"SELECT 1 / (n - 500) FROM {series} a(n)")

        console, tls = site.address(5435), site.tls
        cookie = log_in(console, "admin", "secret", tls)
        named = {"Cookie": cookie, "Host": "pivotwell.example.com"}
        failed, joined = ask(console, "/api/queries", tls=tls, **named).json

        metrics = scrape(console, tls) | scrape(site.address(7002), tls)
        assert metrics["pivotwell_queries_total/finished"] == 1
        assert metrics["pivotwell_queries_total/failed"] == 1
        assert metrics["pivotwell_pivots_total/shuffle_to_broadcast"] == 1
        assert metrics["pivotwell_workers/active"] == 1
        assert metrics["pivotwell_worker_attempts_total/failed"] >= 1
        assert 0 < metrics["pivotwell_worker_memory_resident_bytes"] < 2**30
        alerted = set(re.findall(r"pivotwell_\w+", (DEPLOY / "alerts.yml").read_text()))
        assert alerted <= {name.split("/")[0] for name in metrics}

        def logged(role: str, query: dict) -> list[str]:
            return [it["message"] for it in site.log(role) if it.get("query") == f"q{query['id']}"]

        assert set(logged("coordinator", joined)) == {"query began", "pivot", "query ended"}
        assert "an attempt failed" in logged("worker", failed)


def test_the_nodes_work_within_what_their_units_allow():
    """As far as `unshare` and `setpriv` can stand in for systemd. It needs root."""
    network.require()
    with contextlib.ExitStack() as stack:
        root = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/var/tmp")))
        root.chmod(0o755)
        site = Deployment(root, stack)
        (root / "data/n.csv").write_text("n\n1\n2\n")
        (root / "data").chmod(0o777)
        nodes = [site.start(role, confined=True) for role in ["coordinator", "gateway", "worker"]]
        wait_until(lambda: site.status(5435, "/ready") == 200 and site.log("gateway"), "the nodes")
        url = f"postgresql://admin:secret@{site.address(5432)}/pivotwell?sslmode=require"
        with psycopg.connect(url, autocommit=True) as connection:
            connection.execute(
                f"CREATE EXTERNAL TABLE e (n INT) STORED AS CSV LOCATION '{root}/data/'"
            )
            connection.execute("CREATE TABLE t WITH (copies = 1) AS SELECT n FROM e")
            assert connection.execute("SELECT sum(n) FROM t JOIN e USING (n)").fetchone() == (3,)
            with pytest.raises(psycopg.Error, match="read-only"):
                connection.execute(f"COPY t TO '{root}/data/t.parquet'")
        for node in reversed(nodes):
            node.terminate()
            assert node.wait(60) == 0


def test_a_coordinator_without_workers_is_healthy_but_not_ready(own_cluster):
    address = own_cluster.addresses["http"]
    for worker in own_cluster.workers:
        worker.kill()
    wait_until(lambda: ask(address, "/ready").status == 503, "the workers to be missed")
    assert ask(address, "/ready").json["status"] == "no worker is active"
    assert ask(address, "/health").status == 200


def test_the_history_is_pruned_to_what_the_configuration_says(tmp_path):
    file = tmp_path / "pivotwell.toml"
    file.write_text("history-queries = 5\n[cluster]\nhistory-queries = 3\nworkers = 9\n")
    cluster = Cluster(tmp_path / "cluster", workers=1, environment={"PIVOTWELL_CONFIG": str(file)})

    def kept() -> list[str]:
        with cluster.connect() as connection:
            rows = connection.execute("SELECT sql FROM system.queries ORDER BY query_id")
            return [sql.split()[3] for (sql,) in rows]

    with cluster:
        assert len(cluster.workers) == 1, "a flag overrides the file"
        with cluster.connect() as connection:
            for number in range(10):
                connection.execute(f"SELECT n + {number} FROM generate_series(1, 3) AS t(n)")
        cluster.stop()
        cluster.start()
        wait_until(lambda: kept() == ["7", "8", "9"], "the history to be pruned")


@pytest.mark.parametrize(
    ("text", "complaint"),
    [
        ("[worker]\nmemroy = '1GiB'", "has no flag --memroy"),
        ("slot = 4", "no command has a flag --slot"),
        ("[workers]\nslots = 4", "[workers] is none of"),
        ("[worker]\nmemory = 'lots'", '"lots" is not a value for memory'),
        ("[worker]\nslots = [1, 2]", "takes one value"),
        ("slots = = 4", "line 1"),
    ],
)
def test_a_mistake_in_the_configuration_is_named(tmp_path, text, complaint):
    (tmp_path / "it.toml").write_text(text)
    command = [paths.PROGRAM, "worker", "--config", tmp_path / "it.toml"]
    ended = subprocess.run(command, capture_output=True, text=True, timeout=30, cwd=tmp_path)
    assert ended.returncode == 1 and "it.toml" in ended.stderr and complaint in ended.stderr
