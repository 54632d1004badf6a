"""Runs `pivotwell cluster` for as long as this Python process wants it."""

import atexit
import contextlib
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Iterator, Sequence
from importlib import metadata
from pathlib import Path

Value = str | int | os.PathLike[str]

_SECONDS_BETWEEN_LOOKS = 0.02

#: The clusters that this process has started and not stopped, the oldest first.
running: list["Cluster"] = []


class ClusterError(RuntimeError):
    """A cluster could not be started or found."""


class Cluster:
    """A running cluster. It stops at `stop()`, after a `with` block, or when Python ends."""

    #: The folder of its catalog, stored tables and logs.
    dir: Path
    #: For PostgreSQL clients, as in `psycopg.connect(cluster.url)`.
    url: str
    #: For a browser.
    console: str

    def __init__(self, folder: Path | None, flags: list[str]) -> None:
        with contextlib.ExitStack() as cleanup:
            scratch = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="pivotwell-")))
            self.dir = folder or scratch / "cluster"
            cleanup.enter_context(_started([f"--dir={self.dir}", *flags], scratch / "messages"))
            addresses = addresses_in(self.dir)
            self._cleanup = cleanup.pop_all()
        self.url = f"postgresql://{addresses['sql']}/pivotwell"
        self.console = f"http://{addresses['http']}/"
        self._owner = os.getpid()
        running.append(self)
        atexit.register(self.stop)

    def stop(self) -> None:
        """Stops the nodes, and deletes the cluster's folder if it is a temporary one."""
        # A forked child inherits this object, but the cluster stays its parent's.
        if self in running and self._owner == os.getpid():
            running.remove(self)
            self._cleanup.close()

    def __enter__(self) -> "Cluster":
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()

    def __repr__(self) -> str:
        return f"<Pivotwell cluster at {self.url}, with its console at {self.console}>"


def cluster(dir: str | os.PathLike[str] | None = None, **flags: Value | Sequence[Value]) -> Cluster:
    """Starts a cluster on free ports, and returns once it takes queries.

    Its tables are kept in `dir`. Without one they are deleted when it stops. Keywords are the flags
    of `pivotwell cluster`, as in `workers=2, worker_memory="1GiB", allow_path=["/data"]`.
    """
    arguments = []
    for name, given in {"port": 0, **flags}.items():
        for value in given if isinstance(given, list | tuple) else [given]:
            text = str(value).lower() if isinstance(value, bool) else value
            arguments.append(f"--{name.replace('_', '-')}={text}")
    return Cluster(None if dir is None else Path(dir).expanduser().absolute(), arguments)


def addresses_in(folder: Path) -> dict[str, str]:
    """The addresses `sql`, `flight` and `http` of the cluster that runs in `folder`."""
    try:
        description = json.loads((folder / "cluster.json").read_text())
    except FileNotFoundError:
        raise ClusterError(f"no cluster is running in {folder}") from None
    return {name: description[name] for name in ("sql", "flight", "http")}


@contextlib.contextmanager
def _started(flags: list[str], messages: Path) -> Iterator[None]:
    # Both processes get their own session, so that interrupting a cell does not stop the cluster.
    with messages.open("wb") as output:
        program = subprocess.Popen(
            [_program(), "cluster", *flags],
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            start_new_session=True,
        )
    # This one's input ends if Python is killed, as a notebook's kernel is at a restart.
    watcher = subprocess.Popen(
        ["/bin/sh", "-c", f"read _; kill {program.pid}"],
        stdin=subprocess.PIPE,
        start_new_session=True,
    )
    try:
        # A `cluster.json` is no sign of readiness: it may be another cluster's, or left by a crash.
        while b"Pivotwell is ready" not in messages.read_bytes():
            if program.poll() is not None:
                raise ClusterError(messages.read_text().strip())
            time.sleep(_SECONDS_BETWEEN_LOOKS)
        yield
    finally:
        watcher.kill()
        watcher.communicate()
        program.terminate()
        program.wait()


def _program() -> Path:
    """The wheel's own program, even if its environment is not on the path."""
    (program,) = (file for file in metadata.files("pivotwell") or [] if file.name == "pivotwell")
    return Path(program.locate()).resolve()
