"""`scripts/package`, and its wheel in a new environment outside the checkout."""

import fcntl
import json
import os
import signal
import subprocess
import sys
import textwrap
from pathlib import Path

import pytest

from harness import paths
from harness.cluster import wait_until

SMALL = 'workers=2, worker_slots=1, worker_memory="512MiB"'


def output(*command, **options) -> str:
    done = subprocess.run(command, capture_output=True, text=True, **options)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


@pytest.fixture(scope="session")
def built(tmp_path_factory, worker_id) -> Path:
    """A folder with the packages, and an environment `venv`. All pytest processes share it."""
    base = tmp_path_factory.getbasetemp()
    folder = (base if worker_id == "master" else base.parent) / "packages"
    with open(folder.with_suffix(".lock"), "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not folder.exists():
            variables = os.environ | {"PIVOTWELL": str(paths.PROGRAM)}
            output(paths.ROOT / "scripts" / "package", folder, env=variables)
            output(sys.executable, "-m", "venv", folder / "venv")
            output(folder / "venv/bin/pip", "install", *folder.glob("*.whl"))
    return folder


def program(built: Path, source: str) -> list:
    return [built / "venv/bin/python", "-I", "-c", "import pivotwell\n" + textwrap.dedent(source)]


def processes_in(folder: Path) -> list[str]:
    found = subprocess.run(["pgrep", "-f", "--", f"--dir.{folder}"], capture_output=True, text=True)
    return found.stdout.split()


def test_the_example_in_the_manual_shows_a_pivot(built, tmp_path):
    example = (paths.ROOT / "docs/python.md").read_text().split("```python\n")[1].split("```")[0]
    small = {"PIVOTWELL_WORKER_SLOTS": "1", "PIVOTWELL_WORKER_MEMORY": "1GiB"}
    check = "\nassert pivots.num_rows > 0"
    output(*program(built, example + check), cwd=tmp_path, env=os.environ | small)


def test_the_wheel_puts_the_program_on_the_path(built):
    assert output(built / "venv/bin/pivotwell", "--version") == output(paths.PROGRAM, "--version")


def test_a_folder_keeps_its_tables_and_serves_one_cluster_at_a_time(built, tmp_path):
    source = f"""
        with pivotwell.cluster("kept", {SMALL}), pivotwell.connect() as db:
            db.sql("CREATE TABLE t (a bigint, b text)")
            db.sql("INSERT INTO t VALUES ($1, $2)", [7, "seven"])
            try:
                pivotwell.cluster("kept")
            except pivotwell.ClusterError as error:
                print("in use" in str(error))
        with pivotwell.cluster("kept", {SMALL}), pivotwell.connect("kept") as db:
            with db.stream("SELECT * FROM generate_series(1, 100000000000)") as batches:
                print(batches.read_next_batch().num_rows > 0)
            print(db.sql("SELECT * FROM t").to_pylist())
    """
    printed = output(*program(built, source), cwd=tmp_path).splitlines()
    assert printed == ["True", "True", "[{'a': 7, 'b': 'seven'}]"]
    assert not processes_in(tmp_path)


@pytest.mark.parametrize(
    ("call", "message"),
    [
        ("cluster(wrokers=2)", "unexpected argument '--wrokers'"),
        ("cluster(worker_memory='lots')", "invalid value 'lots'"),
        ("connect()", "call pivotwell.cluster() first"),
        ("connect('nowhere')", "no cluster is running in nowhere"),
    ],
)
def test_a_mistake_is_named(built, tmp_path, call, message):
    command = program(built, f"pivotwell.{call}")
    done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert "ClusterError" in done.stderr and message in done.stderr


@pytest.mark.parametrize("ending", ["exit", "kill"])
def test_a_cluster_outlives_an_interrupt_and_ends_with_its_python(built, tmp_path, ending):
    source = f"""
        import json, signal, sys
        cluster = pivotwell.cluster({SMALL})
        signal.signal(signal.SIGINT, lambda *_: None)
        print(cluster.dir, flush=True)
        sys.stdin.readline()
        print(json.dumps(pivotwell.connect().sql("SELECT 1 AS a").to_pylist()), flush=True)
        sys.stdin.readline()
    """
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    place = {"cwd": tmp_path, "env": os.environ | {"TMPDIR": str(tmp_path)}}
    with subprocess.Popen(
        program(built, source), start_new_session=True, **pipes, **place
    ) as python:
        folder = Path(python.stdout.readline().strip())
        os.killpg(python.pid, signal.SIGINT)
        print(file=python.stdin, flush=True)
        assert json.loads(python.stdout.readline()) == [{"a": 1}]
        assert len(processes_in(folder)) == 4
        if ending == "kill":
            os.killpg(python.pid, signal.SIGKILL)
    wait_until(lambda: not processes_in(folder), "the cluster to stop")
    assert ending == "kill" or not folder.exists()


def test_the_debian_package_has_the_program_where_its_units_look(built, tmp_path):
    (package,) = built.glob("*.deb")
    output("dpkg-deb", "--raw-extract", package, root := tmp_path / "root")
    units = sorted((root / "lib/systemd/system").iterdir())
    assert [it.name for it in units] == sorted(
        it.name for it in paths.ROOT.glob("deploy/*.service")
    )
    for unit in units:
        start, *_, settings = unit.read_text().split("ExecStart=/")[1].splitlines()[0].split()
        assert output(root / start, "--version") == output(paths.PROGRAM, "--version")
        assert settings in (root / "DEBIAN/conffiles").read_text().split()
    assert "@" not in output("dpkg-deb", "--field", package)
