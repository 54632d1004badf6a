"""An empty PostgreSQL server to keep a catalog in, and the faults that can befall it."""

import subprocess

import psycopg

from harness import paths


class Postgres:
    """It runs until `close`, or until this process ends. `settings` are the server's own."""

    def __init__(self, **settings: object):
        options = [f"-c {name}={value}" for name, value in settings.items()]
        self._script = subprocess.Popen(
            [paths.ROOT / "scripts" / "scratch-postgres", *options],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            start_new_session=True,
        )
        self.url = self._script.stdout.readline().strip()
        if not self.url:
            raise RuntimeError("PostgreSQL did not start; scripts/test installs it")

    def crash(self) -> None:
        """It stops without a checkpoint, and must recover from its log."""
        self._order("crash")

    def start(self) -> None:
        self._order("start")

    def lag(self) -> None:
        """Its standby hears of no later commit."""
        self._order("lag")

    def fail_over(self) -> None:
        """It crashes, and its standby takes its place and its address."""
        self._order("fail-over")

    def administer(self, *statements: str) -> None:
        """Runs them from another database, so that they can rename or drop the one of `url`."""
        with psycopg.connect(self.url, dbname="template1", autocommit=True) as connection:
            for statement in statements:
                connection.execute(statement)

    def close(self) -> None:
        self._script.communicate()

    def _order(self, command: str) -> None:
        print(command, file=self._script.stdin, flush=True)
        if self._script.stdout.readline() != "done\n":
            raise RuntimeError(f"PostgreSQL did not {command}")
