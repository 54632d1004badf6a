"""The units in `deploy/`, unchanged, under a real systemd that has namespaces of its own.

It knows no other service, and sees the machine through an overlay, so it changes nothing outside.

    scripts/python -m pytest -m long tests/promises/test_systemd.py
"""

import contextlib
import os
import re
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path

import psycopg
import pytest

from harness import namespaces, paths
from harness.cluster import wait_until
from tests.checker import network

pytestmark = pytest.mark.long

SYSTEMD = Path("/lib/systemd/systemd")
UNITS = ["pivotwell-coordinator", "pivotwell-gateway", "pivotwell-worker"]
#: Its arguments are an empty folder, the program and `deploy/`. It follows docs/deploying.md.
BOOT = """
set -e
mount -t tmpfs tmpfs $1; cd $1; mkdir upper work root
mount -t overlay overlay -o lowerdir=/,upperdir=upper,workdir=work root
mkdir -p root/units root/data root/target; cp $2 root/target/pivotwell; cp -r $3 root/target/deploy
mount -t tmpfs -o mode=755 tmpfs root/dev
for device in null zero full random urandom tty; do cp -a /dev/$device root/dev/; done
cd root; mkdir dev/pts dev/shm old; mount -t devpts devpts dev/pts; ln -s pts/ptmx dev/ptmx
mount -t proc proc proc; mount --bind -o ro proc/sys proc/sys; mount -t sysfs -o ro sysfs sys
mount -t cgroup2 cgroup2 sys/fs/cgroup
pivot_root . old; umount -l old; cd /target
echo pivotwell.example.com >/etc/hostname
echo 127.0.0.1 localhost pivotwell.example.com >/etc/hosts

./pivotwell certificates --dir nodes
./pivotwell certificates --dir clients --host pivotwell.example.com
useradd --system --no-create-home pivotwell
install pivotwell /usr/local/bin/
install -D -m 644 deploy/pivotwell.toml /etc/pivotwell/pivotwell.toml
install -D -m 600 -o pivotwell -t /etc/pivotwell/nodes nodes/*
install -m 644 deploy/*.service /units/
install -D -m 600 -o pivotwell -t /etc/pivotwell/clients clients/server.*
echo secret >admin-password; install -m 600 -o pivotwell admin-password /etc/pivotwell/

printf 'n\\n1\\n2\\n' >/data/n.csv; chmod 777 /data
for it in sysinit basic multi-user; do echo [Unit] >/units/$it.target; done
mkdir /units/service.d; printf '[Service]\\nStandardOutput=append:/log' >/units/service.d/log.conf
exec env -i container=test SYSTEMD_UNIT_PATH=/units /lib/systemd/systemd --unit multi-user.target
"""


@contextlib.contextmanager
def own_cgroup() -> Iterator[Path]:
    """Below this process's own, for systemd to fill."""
    mounts = Path("/proc/mounts").read_text()
    own = re.search(r"^0::/(.*)", Path("/proc/self/cgroup").read_text(), re.MULTILINE)[1]
    group = Path(re.search(r"(\S+) cgroup2 ", mounts)[1], own, f"pivotwell-{os.getpid()}")
    group.mkdir()
    try:
        yield group
    finally:
        wait_until(lambda: "populated 0" in (group / "cgroup.events").read_text(), "its end")
        for folder, _, _ in os.walk(group, topdown=False):
            os.rmdir(folder)


@pytest.fixture
def inside(tmp_path) -> Iterator[Callable[..., str]]:
    """Runs a command on the machine that systemd manages, and gives its output."""
    network.require()
    if not SYSTEMD.exists():
        pytest.skip("systemd is not installed")
    kinds = ["--mount", "--pid", "--uts", "--ipc", "--cgroup"]
    with namespaces.private(), own_cgroup() as group:
        command = ["sh", "-c", f'echo $$ >{group}/cgroup.procs; exec "$@"', "sh", "unshare", *kinds]
        command += ["--kill-child", "sh", "-c", BOOT, "sh", tmp_path, paths.PROGRAM]
        boot = subprocess.Popen([*command, paths.ROOT / "deploy"], start_new_session=True)
        try:
            child = f"pgrep --parent {boot.pid}"
            first = wait_until(lambda: subprocess.getoutput(child), "its first process")
            wait_until(Path(f"/proc/{first}/root/run/systemd/private").exists, "systemd")
            enter = ["nsenter", "--target", first, *kinds]
            yield lambda *it: subprocess.check_output([*enter, *it], text=True).strip()
            subprocess.run([*enter, "sh", "-c", f"systemctl status {' '.join(UNITS)}; cat /log"])
        finally:
            boot.kill()
            boot.wait()


def test_G7_the_units_run_restart_and_stop_the_nodes(inside):
    def ask(sql: str) -> list[tuple] | None:
        url = "postgresql://admin:secret@127.0.0.1:5432/pivotwell?sslmode=require"
        with psycopg.connect(url, autocommit=True) as connection:
            cursor = connection.execute(sql)
            return cursor.fetchall() if cursor.description else None

    def is_ready() -> bool:
        with contextlib.suppress(psycopg.OperationalError):
            return ask("SELECT state FROM system.workers") == [("active",)]

    def shown(unit: str, name: str) -> str:
        return inside("systemctl", "show", "--value", "--property", name, unit)

    inside("systemctl", "start", *UNITS)
    wait_until(is_ready, "the nodes")
    ask("CREATE EXTERNAL TABLE e (n INT) STORED AS CSV LOCATION '/data/'")
    ask("CREATE TABLE t WITH (copies = 1) AS SELECT n FROM e")
    with pytest.raises(psycopg.Error, match="read-only"):
        ask("COPY t TO '/data/t.parquet'")
    for unit in UNITS:
        status = inside("cat", f"/proc/{shown(unit, 'MainPID')}/status")
        assert {"NoNewPrivs:\t1", "Seccomp:\t2", f"CapBnd:\t{0:016}"} <= set(status.splitlines())
        inside("systemctl", "kill", "--kill-who", "main", "--signal", "KILL", unit)
        wait_until(lambda it=unit: shown(it, "NRestarts") == "1", "a restart")
        wait_until(is_ready, "the nodes")
        assert ask("SELECT sum(n) FROM t JOIN e USING (n)") == [(3,)]
    for unit in reversed(UNITS):
        inside("systemctl", "stop", unit)
        assert (shown(unit, "Result"), shown(unit, "ExecMainStatus")) == ("success", "0")
