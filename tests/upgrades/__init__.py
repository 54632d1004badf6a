"""What each released version stored, and what that version itself answered about it.

`made_by_<commit>.tar.xz` has a cluster's folder after a kill, a backup from half-way, and
`answers.json`. To add a version, run `python -m tests.upgrades COMMIT PROGRAM`.
"""

import contextlib
import json
import os
import tarfile
import tempfile
from pathlib import Path

import psycopg
import pyarrow
import pyarrow.parquet

from harness.cluster import Cluster

HERE = Path(__file__).parent
VERSIONS = sorted(path.name[len("made_by_") : -len(".tar.xz")] for path in HERE.glob("*.tar.xz"))
#: The catalogs name their external tables by this path, so it cannot be a test's own.
FILES = Path("/tmp/pivotwell-upgrades")


def archive_of(version: str) -> Path:
    return HERE / f"made_by_{version}.tar.xz"


def cluster_in(folder: Path, **options) -> Cluster:
    """Not yet started. Its history is kept however old the archive gets."""
    _write_files()
    sizes = {"workers": 2, "slots": 1, "memory": "1GiB", "disk": "512MiB"}
    return Cluster(
        folder / "cluster", [FILES], flags=["--history-days", "36500"], **sizes, **options
    )


def unpack(version: str, folder: Path) -> dict:
    """Returns its answers."""
    with tarfile.open(archive_of(version)) as archive:
        archive.extractall(folder, filter="data")
    return json.loads((folder / "answers.json").read_text())


def ask(cluster: Cluster, user: str, sql: str) -> dict:
    """The names of its columns and its rows, as the text that is sent, or else its SQLSTATE."""
    try:
        with contextlib.closing(cluster.connect(user=user, password=user)) as connection:
            result = connection.execute(sql).pgresult
    except psycopg.Error as error:
        return {"error": error.sqlstate or "refused", "message": str(error)}
    columns = range(result.nfields)
    values = [[result.get_value(row, at) for at in columns] for row in range(result.ntuples)]
    rows = [[None if it is None else it.decode() for it in row] for row in values]
    return {"columns": [result.fname(at).decode() for at in columns], "rows": rows}


def _write_files() -> None:
    def write(name: str, writer) -> None:
        if not (path := FILES / name).exists():
            path.parent.mkdir(parents=True, exist_ok=True)
            draft, draft_path = tempfile.mkstemp(dir=FILES)
            with open(draft, "wb") as file:
                writer(file)
            os.replace(draft_path, path)

    for year in 2024, 2025:
        table = pyarrow.table({"id": [year, year + 100], "Depot": ["Köln", None]})
        name = f"scans/year={year}/0.parquet"
        write(name, lambda file, table=table: pyarrow.parquet.write_table(table, file))
    write("rates/0.csv", lambda file: file.write(b'id;rate;note\n1;2.50;"a;b"\n2;;\n'))
