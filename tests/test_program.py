"""`pivotwell cluster` and `pivotwell sql`, as a person or a script uses them."""

import concurrent.futures
import contextlib
import json
import os
import pty
import re
import signal
import subprocess
from pathlib import Path

import duckdb
import pytest

from harness import paths
from harness.cluster import Cluster, wait_until

ENDLESS = "SELECT value FROM generate_series(1, 1000000000000)"


def pivotwell(*arguments, stdin: str = "") -> subprocess.CompletedProcess:
    command = [paths.PROGRAM, *arguments]
    return subprocess.run(command, input=stdin, capture_output=True, text=True, timeout=120)


def csv(cluster: Cluster, sql: str) -> list[str]:
    shell = pivotwell("sql", "--cluster", cluster.folder, "--format", "csv", "-c", sql)
    assert shell.returncode == 0, shell.stderr
    return shell.stdout.splitlines()


@contextlib.contextmanager
def streaming(cluster: Cluster):
    """A shell that has begun to write an endless answer."""
    command = [paths.PROGRAM, "sql", "--cluster", cluster.folder, "--format", "csv", "-c", ENDLESS]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as shell:
        try:
            assert shell.stdout.readline() == b"value\n"
            assert shell.stdout.readline()
            yield shell
        finally:
            shell.kill()


def launcher_of(cluster: Cluster) -> int:
    stat = Path(f"/proc/{cluster.coordinator.pid}/stat").read_text()
    return int(stat.rpartition(")")[2].split()[1])


@pytest.mark.parametrize("stop", [signal.SIGINT, signal.SIGTERM])
def test_a_signal_stops_paused_and_revived_nodes_too(own_cluster, stop):
    own_cluster.workers[0].pause()
    own_cluster.restart(own_cluster.workers[1], empty_disk=True)
    os.kill(launcher_of(own_cluster), stop)
    wait_until(lambda: not any(node.alive for node in own_cluster.nodes), "the nodes to stop")
    assert not (own_cluster.folder / "cluster.json").exists()


def test_no_node_outlives_a_killed_cluster(own_cluster):
    os.kill(launcher_of(own_cluster), signal.SIGKILL)
    wait_until(lambda: not any(node.alive for node in own_cluster.nodes), "the nodes to die")


def test_tables_and_history_outlive_the_coordinator_and_the_cluster(own_cluster, tmp_path):
    duckdb.sql(f"COPY (FROM range(1000)) TO '{tmp_path}/t.parquet'")
    csv(
        own_cluster,
        f"CREATE EXTERNAL TABLE t STORED AS PARQUET LOCATION '{tmp_path}/t.parquet';"
        "ANALYZE t; ALTER TABLE t SET (row_count = 5)",
    )
    with streaming(own_cluster) as shell:
        own_cluster.coordinator.kill()
        shell.communicate(timeout=60)
        assert shell.returncode == 1
    assert all(worker.alive for worker in own_cluster.workers)

    own_cluster.restart(own_cluster.coordinator, empty_disk=True)
    probe = ["sql", "--cluster", own_cluster.folder, "-c", "SELECT 1"]
    wait_until(lambda: pivotwell(*probe).returncode == 0, "the coordinator")
    remembered = f"""SELECT row_count, state FROM system.tables, system.queries
                     WHERE analyzed_at IS NOT NULL AND sql = '{ENDLESS}'"""
    assert csv(own_cluster, remembered)[1:] == ["5,failed"]

    own_cluster.stop()
    own_cluster.start()
    assert csv(own_cluster, remembered)[1:] == ["5,failed"]
    assert csv(own_cluster, "SELECT count(*) AS n FROM t") == ["n", "1000"]
    assert "public,t" in csv(own_cluster, "SHOW TABLES")


def test_many_clusters_start_at_once(tmp_path):
    clusters = [Cluster(tmp_path / str(number), workers=2, slots=1) for number in range(8)]
    with contextlib.ExitStack() as stack, concurrent.futures.ThreadPoolExecutor(8) as pool:
        for cluster in clusters:
            stack.callback(cluster.stop)
        list(pool.map(Cluster.start, clusters))
        for cluster in clusters:
            active = csv(cluster, "SELECT address FROM system.workers WHERE state = 'active'")
            assert sorted(active[1:]) == sorted(worker.address for worker in cluster.workers)


def test_a_folder_in_use_is_refused_and_left_alone(small):
    second = pivotwell("cluster", "--dir", small.cluster.folder, "--port", "0")
    assert second.returncode == 1 and "in use by another cluster" in second.stderr
    assert csv(small.cluster, "SELECT 1 AS one") == ["one", "1"]


@pytest.mark.parametrize(
    ("flag", "value", "says"),
    [("--worker-memory", "1MiB", "at least")],
)
def test_a_cluster_that_cannot_start_says_why(tmp_path, flag, value, says):
    cluster = pivotwell("cluster", "--dir", tmp_path, "--port", "0", flag, value)
    assert cluster.returncode == 1 and says in cluster.stderr
    assert not (tmp_path / "cluster.json").exists()


def test_a_script_stops_at_its_first_error(small):
    script = "SET pivotwell.adaptive = off; SELECT ';' AS a; SELECT * FROM missing; SELECT 2"
    servers = f"127.0.0.1:1,{small.cluster.addresses['sql']}"
    shell = pivotwell("sql", "--server", servers, "--format", "csv", stdin=script)
    assert (shell.returncode, shell.stdout) == (1, "a\n;\n")
    assert shell.stderr.startswith("ERROR 42P01: ") and "\nHINT: " in shell.stderr


def test_json_has_types(small):
    sql = "SET pivotwell.adaptive = on; SELECT 1 AS n, '1' AS s, true AS b, NULL AS x"
    shell = pivotwell("sql", "--cluster", small.cluster.folder, "--format", "json", "-c", sql)
    assert json.loads(shell.stdout) == [{"n": 1, "s": "1", "b": True, "x": None}]


def test_an_interrupt_cancels_the_query(small):
    with streaming(small.cluster) as shell:
        shell.send_signal(signal.SIGINT)
        _, errors = shell.communicate(timeout=60)
        assert shell.returncode == 1 and errors.startswith(b"ERROR 57014")


def test_an_answer_that_nobody_reads_to_its_end_is_not_a_success(small):
    with streaming(small.cluster) as shell:
        shell.stdout.close()
        assert shell.wait(timeout=60) == 1


def test_the_prompt_goes_on_after_an_error(small, tmp_path):
    keyboard, terminal = pty.openpty()
    os.write(keyboard, b"SELECT oops;\n\\format csv\nSELECT 6 *\n7 AS n;\n\\d A\n\\q\n")
    shell = subprocess.run(
        [paths.PROGRAM, "sql", "--cluster", small.cluster.folder],
        stdin=terminal,
        env={"HOME": str(tmp_path), "TERM": "dumb"},
        capture_output=True,
        text=True,
        timeout=120,
    )
    os.close(keyboard)
    os.close(terminal)
    assert shell.returncode == 0 and "ERROR 42703" in shell.stderr
    assert "n\n42\n" in shell.stdout and "\nid,integer" in shell.stdout


def test_the_demo_pivots_survives_and_cleans_up(tmp_path):
    demo = subprocess.run(
        [paths.PROGRAM, "demo"],
        env={"TMPDIR": str(tmp_path)},
        capture_output=True,
        text=True,
        timeout=600,
    )
    assert demo.returncode == 0, demo.stderr
    # A running slice may report before any has committed. `test_midflight.py` has those kept.
    pivot_in_mid_join = r"(broadcast_to_shuffle|swap_sides|reorder_joins)\W+\d+\W+[1-9]"
    assert re.search(pivot_in_mid_join, demo.stdout)
    assert "SIGKILL" in demo.stdout and demo.stdout.count("The answer is the same") == 2
    assert not list(tmp_path.iterdir())
