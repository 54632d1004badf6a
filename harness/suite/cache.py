"""Builds and test data that outlive a checkout, so that a fresh clone starts warm.

Cargo decides what to rebuild by paths and file times. A clone has new ones, and a target folder
that checkouts share can even keep another checkout's code. So Cargo always builds one copy of the
sources, in which a file is written, and gets a new time, exactly when its content differs.
"""

import contextlib
import fcntl
import hashlib
import os
import shutil
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

#: All that Cargo and the Rust tests read. Those start PostgreSQL with a script of the harness.
BUILD_SOURCES = (
    *("Cargo.toml", "Cargo.lock", ".cargo", "clippy.toml", "crates", "console"),
    *("scripts/scratch-postgres", "harness/__init__.py", "harness/ports.py"),
)
#: What decides the content of data sets whose names do not.
_DATA_SOURCES = (
    *("harness/datasets.py", "harness/requirements.txt"),
    *("benchmarks/**/*.ddl", "crates/freight/**/*.*"),
)
_GENERATED = {"node_modules", "__pycache__"}
_UNUSED_SECONDS = 7 * 24 * 3600


def folder() -> Path:
    """`scripts/python` and `scripts/check-room` find it by the same rule."""
    home = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache")
    return Path(os.environ.get("PIVOTWELL_CACHE") or home / "pivotwell").resolve()


def _files(root: Path, entries: Iterable[str]) -> Iterator[Path]:
    for entry in entries:
        if (root / entry).is_file():
            yield Path(entry)
        for parent, folders, names in os.walk(root / entry, followlinks=True):
            folders[:] = set(folders) - _GENERATED
            yield from (Path(parent, name).relative_to(root) for name in names)


def mirror(source: Path, copy: Path) -> None:
    """Makes `copy` hold the build's sources and nothing else. Equal files keep their times."""
    wanted = {it for it in _files(source, BUILD_SOURCES) if (source / it).exists()}
    for parent, _, names in os.walk(copy, topdown=False):
        for path in (Path(parent, name) for name in names):
            if path.relative_to(copy) not in wanted:
                path.unlink()
        if not os.listdir(parent):
            os.rmdir(parent)
    for name in wanted:
        content, path = (source / name).read_bytes(), copy / name
        if not path.exists() or path.read_bytes() != content:
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(content)
        shutil.copymode(source / name, path)


@contextlib.contextmanager
def sources(checkout: Path) -> Iterator[Path]:
    """The copy of a checkout's sources. No other checkout builds until the block ends."""
    cache = folder()
    cache.mkdir(parents=True, exist_ok=True)
    with open(cache / "sources.lock", "w") as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            print(f"Waiting for another run that builds in {cache}.", flush=True)
            fcntl.flock(lock, fcntl.LOCK_EX)
        mirror(checkout, cache / "sources")
        yield cache / "sources"


def data(checkout: Path) -> Path:
    """A folder for the data sets, which is a new one whenever their generators have changed."""
    digest = hashlib.sha256()
    for path in sorted(it for pattern in _DATA_SOURCES for it in checkout.glob(pattern)):
        digest.update(f"{path.relative_to(checkout)}\0".encode() + path.read_bytes())
    own = folder() / f"data-{digest.hexdigest()[:12]}"
    own.mkdir(parents=True, exist_ok=True)
    own.touch()
    for other in folder().glob("data-*"):
        if other.stat().st_mtime < time.time() - _UNUSED_SECONDS:
            shutil.rmtree(other, ignore_errors=True)
    return own
