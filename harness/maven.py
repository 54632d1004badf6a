"""Jars from Maven's repository, fetched on first use by its own client, and cached."""

import subprocess
from pathlib import Path

from harness import datasets


def jar(coordinates: str) -> Path:
    """The jar of `group:artifact:version`."""

    def fetch(folder: Path) -> None:
        options = [f"-Dartifact={coordinates}", f"-DoutputDirectory={folder}"]
        subprocess.run(["mvn", "-q", "-B", "dependency:copy", *options], check=True, cwd=folder)

    return next(datasets.cached(coordinates.replace(":", "-"), fetch).glob("*.jar"))
