"""`python -m tests.upgrades COMMIT PROGRAM` has that version's program make its archive."""

import json
import shutil
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

from tests.upgrades import archive_of, ask, cluster_in, contents


def make(version: str, program: str, folder: Path) -> None:
    def run(statements: list[str]) -> None:
        for sql in statements:
            if "error" in (answer := ask(cluster, "root", sql)):
                print(f"{sql}\n    {answer['message']}")

    kept = folder / "kept"
    kept.mkdir()
    with cluster_in(folder, program=program, catalog="sqlite") as cluster:
        run(["CREATE USER root SUPERUSER PASSWORD 'root'", *contents.BEFORE_THE_BACKUP])
        backup = [program, "backup", "--catalog", cluster.catalog, "--to", kept / "backup.db"]
        subprocess.run(backup, check=True)
        run([*contents.AFTER_THE_BACKUP, *contents.REMEMBERED])
        for node in cluster.nodes:
            node.kill()
        cluster.stop()
        left_out = shutil.ignore_patterns("*.log", "*.json", "*-shm", "certificates", "logs")
        shutil.copytree(cluster.folder, kept / "cluster", ignore=left_out)
        cluster.start()
        history = [("root", sql) for sql in contents.HISTORY]
        answers = {
            part: [[user, sql, ask(cluster, user, sql)] for user, sql in questions]
            for part, questions in [("history", history), ("questions", contents.QUESTIONS)]
        }
    (kept / "answers.json").write_text(json.dumps(answers))
    with tarfile.open(archive_of(version), "w:xz") as archive:
        for path in kept.iterdir():
            archive.add(path, path.name)


with tempfile.TemporaryDirectory() as name:
    make(sys.argv[1], sys.argv[2], Path(name))
