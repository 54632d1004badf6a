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


def class_path(coordinates: str) -> str:
    """For `java -cp`: the jar of `group:artifact:version`, and all that it depends on."""

    def fetch(folder: Path) -> None:
        group, artifact, version = coordinates.split(":")
        (folder / "pom.xml").write_text(
            "<project><modelVersion>4.0.0</modelVersion>"
            "<groupId>test</groupId><artifactId>test</artifactId><version>1</version>"
            f"<dependencies><dependency><groupId>{group}</groupId>"
            f"<artifactId>{artifact}</artifactId><version>{version}</version>"
            "</dependency></dependencies></project>"
        )
        command = ["mvn", "-q", "-B", "dependency:copy-dependencies", f"-DoutputDirectory={folder}"]
        subprocess.run(command, check=True, cwd=folder)

    return f"{datasets.cached(coordinates.replace(':', '-') + '-all', fetch)}/*"
