"""Installs the tools at their pinned versions, once for each set of pins."""

import fcntl
import hashlib
import importlib
import shutil
import subprocess
import sys
from pathlib import Path
from types import ModuleType

from harness import paths

HERE = Path(__file__).parent


def _installed(name: str, sources: list[Path], commands: list[list[str]]) -> Path:
    """A folder with copies of the `sources`, in which the `commands` have run."""
    digest = hashlib.sha256(b"".join(it.read_bytes() for it in sorted(sources))).hexdigest()
    folder = paths.DATA / f"tool-{name}-{digest[:12]}"
    folder.mkdir(parents=True, exist_ok=True)
    with open(folder / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (folder / "ready").exists():
            for source in sources:
                shutil.copy(source, folder)
            for command in commands:
                subprocess.run(command, cwd=folder, check=True)
            (folder / "ready").touch()
    return folder


def python_programs() -> Path:
    """The folder of `dbt`, `pgcli`, and a `python` that has ibis and ADBC."""
    pip = ["bin/pip", "install", "--quiet", "--no-compile", "--no-deps", "-r", "requirements.txt"]
    commands = [[sys.executable, "-m", "venv", "."], pip]
    return _installed("python", [HERE / "requirements.txt"], commands) / "bin"


def _packages(name: str, pins: str) -> Path:
    pip = ["-m", "pip", "install", "--quiet", "--no-compile", "--no-deps", "--target", "packages"]
    command = [str(python_programs() / "python"), *pip, "-r", pins]
    return _installed(name, [HERE / pins], [command]) / "packages"


def deltalake() -> ModuleType:
    sys.path.append(str(_packages("delta", "deltalake.txt")))
    return importlib.import_module("deltalake")


def duckdb_extensions() -> list[Path]:
    """The files that DuckDB must load to read Iceberg, in this order."""
    return sorted(_packages("duckdb", "duckdb_iceberg.txt").rglob("*.duckdb_extension"))


def node_client() -> Path:
    npm = ["npm", "ci", "--ignore-scripts", "--no-audit", "--no-fund"]
    return _installed("node", [*(HERE / "node").iterdir()], [npm]) / "client.js"


def go_client() -> Path:
    build = ["go", "build", "-buildvcs=false", "-o", "client"]
    return _installed("go", [*(HERE / "go").iterdir()], [build]) / "client"
