"""`pivotwell sql` with its answer in a pipe, so that its reader decides how far it gets."""

import csv
import subprocess
import tempfile
import uuid
from collections.abc import Iterable, Iterator

from harness import paths
from harness.cluster import Node


class Shell:
    """Runs `sql` at the first of `coordinators`. The others are for it to turn to."""

    def __init__(self, coordinators: Iterable[Node], sql: str, **settings):
        #: The `application_name` of its query, which no other shares.
        self.tag = uuid.uuid4().hex
        values = {f"pivotwell.{name}": value for name, value in settings.items()}
        values["application_name"] = self.tag
        script = "".join(f"SET {name} = '{value}'; " for name, value in values.items()) + sql
        servers = ",".join(node.doors["flight"] for node in coordinators)
        self._complaints = tempfile.TemporaryFile("w+")  # noqa: SIM115
        self.process = subprocess.Popen(
            [paths.PROGRAM, "sql", "--server", servers, "--format", "csv", "-c", script],
            stdout=subprocess.PIPE,
            stderr=self._complaints,
            text=True,
        )
        self._lines = csv.reader(self.process.stdout)

    def __enter__(self) -> "Shell":
        return self

    def __exit__(self, *_) -> None:
        self.process.kill()
        self.process.communicate()
        self._complaints.close()

    def rows(self, *types: type) -> Iterator[tuple]:
        """Each field as its column's type. At the end, raises unless the whole answer came."""
        next(self._lines, None)
        for line in self._lines:
            yield tuple(read(field) for read, field in zip(types, line, strict=True))
        if self.process.wait() != 0:
            self._complaints.seek(0)
            raise RuntimeError(self._complaints.read())
