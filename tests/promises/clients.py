"""Clients, one process each. They judge nothing: they write down what they sent and what came.

A statement gets a line when it begins and another when it ends, so one that hangs is seen.
"""

import contextlib
import json
import logging
import os
import random
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

import adbc_driver_flightsql.dbapi as adbc
import numpy as np
import psycopg
import pyarrow.parquet

from harness import paths
from tests.checker.writes import row_model
from tests.promises import workload

PASSWORD = "checker"
ADMINISTRATORS = ["ada", "bob", "cyd"]
#: May read the views, and none of their tables.
VIEWER = "viewer"
#: Each transaction adds the same rows to both.
BOOKS = ["debits", "credits"]
#: Is updated by replacing it with a query of itself, while rows are inserted.
REVISED = "revised"
REGISTERS = ["reg_a", "reg_b"]
SUMS = "count(*), sum(id)::BIGINT, sum(id * v)::BIGINT"


class Failed(Exception):
    """An error of a client that is not psycopg, whose text may have a SQLSTATE."""


def connect(address: str, user: str = ADMINISTRATORS[0], timeout: int = 3) -> psycopg.Connection:
    url = f"postgresql://{user}:{PASSWORD}@{address}/pivotwell"
    return psycopg.connect(url, autocommit=True, connect_timeout=timeout, prepare_threshold=None)


def ledger_sql(tables: list[str]) -> str:
    return " UNION ALL ".join(f"SELECT '{it}', w, {SUMS} FROM {it} GROUP BY w" for it in tables)


def describe(error: Exception) -> dict:
    """`state` is None if the server said nothing, as when the connection was lost."""
    named = re.search(r"\b(?:ERROR|FATAL|error)[ :\[]+([0-9][0-9A-Z]{4}|XX00\d)\b", str(error))
    state = getattr(error, "sqlstate", None) if isinstance(error, psycopg.Error) else None
    return {"state": state or (named and named[1]), "message": str(error)[:1500]}


class Client:
    READ_DOORS = ("stream", "cursor", "copy", "flight", "flight", "shell", "shell", "shell")
    WRITE_DOORS = ("postgres", "postgres", "postgres", "flight", "shell")

    def __init__(self, number: int, plan: dict):
        self.number, self.plan, self.folder = number, plan, Path(plan["folder"])
        self.rng = random.Random(f"{plan['seed']} {number}")
        self.user = ADMINISTRATORS[number % len(ADMINISTRATORS)]
        self.ledgers = [f"ledger{copies}" for copies in plan["copies"]]
        self.appended = [*self.ledgers, "keyed", *BOOKS, REVISED]
        self.sessions: dict[tuple, tuple] = {}
        self.count = 0

    def run(self, role: str) -> None:
        """`role` names a method, which makes one statement or a few."""
        parent = os.getppid()
        while not (self.folder / "stop").exists() and os.getppid() == parent:
            getattr(self, role)()

    @contextlib.contextmanager
    def statement(self, op: str, **facts):
        self.count += 1
        coordinator = self.rng.choice(list(self.plan["doors"]))
        it = {"id": self.number * 1_000_000 + self.count, "op": op, "door": "postgres"}
        it |= {"coordinator": coordinator, "user": self.user, "began": time.time(), **facts}
        self._note(it)
        try:
            yield it
        except (psycopg.Error, adbc.Error, pyarrow.ArrowException, OSError, Failed) as error:
            it["error"] = describe(error)
            self._hang_up(it)
        self._note(it | {"ended": time.time()})
        if "error" in it:
            time.sleep(0.3)

    def _note(self, it: dict) -> None:
        with (self.folder / f"client-{self.number}.jsonl").open("a") as log:
            log.write(json.dumps(it) + "\n")

    def _hang_up(self, it: dict) -> None:
        if session := self.sessions.pop((it["coordinator"], it["user"]), None):
            session[0].close()

    def _settings(self, it: dict) -> str:
        pick = self.rng.choice
        it["settings"] = {
            "pivot_chaos": pick([0, self.rng.randrange(1, 10**6)]),
            "sampling": pick(["on", "off"]),
            "file_statistics": pick(["on", "off", "off"]),
            "join_strategy": pick(["auto", "auto", "broadcast", "shuffle", "in_place"]),
            "broadcast_limit": pick(["auto", "auto", "200kB"]),
            "adaptive": pick(["on"] * 9 + ["off"]),
        }
        if it["settings"]["adaptive"] == "off":
            it["settings"]["pivot_chaos"] = 0
        settings = [f"SET pivotwell.{name} = '{value}'" for name, value in it["settings"].items()]
        return "; ".join([*settings, f"SET application_name = '{it['id']}'"])

    def _session(self, it: dict, sql: str) -> psycopg.Connection:
        """Most sessions are old, and have lived through faults. `sql` must follow at once."""
        key = (it["coordinator"], it["user"])
        if self.rng.random() < 0.2:
            self._hang_up(it)
        if key not in self.sessions:
            door = self.plan["doors"][it["coordinator"]]["sql"]
            self.sessions[key] = connect(door, it["user"]), it["began"]
        connection, it["connected"] = self.sessions[key]
        connection.execute(self._settings(it))
        it |= {"sql": sql, "sent": time.time()}
        self._note(it)
        return connection

    def _execute(self, it: dict, sql: str) -> psycopg.Cursor:
        return self._session(it, sql).execute(sql)

    def _on_tables(self, sql: str) -> str:
        """Each table is the external one, or a stored one with the same rows."""
        kinds = ["e", *(f"s{copies}" for copies in self.plan["copies"])]
        names = [*workload.NAMES, "shown"]
        return sql.format_map({it: f"{self.rng.choice(kinds)}_{it}" for it in names})

    def reader(self) -> None:
        number = self.rng.randrange(len(self.plan["queries"]))
        query, lines = self.plan["queries"][number], []
        user = VIEWER if "{shown}" in query["sql"] else self.user
        door = self.rng.choice(self.READ_DOORS + ("export",) * (user != VIEWER))
        # A slow reader stops for a while at some row.
        nap = self.rng.choice([0, 0, 0, 0.5, 3]), self.rng.randrange(max(1, query["count"] // 4))
        facts = {"query": number, "door": door, "ordered": query["ordered"], "user": user}
        with self.statement("read", **facts) as it:
            try:
                for line in getattr(self, f"_by_{door}")(it, self._on_tables(query["sql"])):
                    if not lines:
                        it["first_row"] = time.time()
                    if len(lines) == nap[1]:
                        time.sleep(nap[0])
                    lines.append(line)
            finally:
                rows = workload.hashes(lines)
                it["rows"] = workload.digest(rows)
                # Rows that have the digest of the whole answer need not be kept.
                if it["rows"]["bag"] != query["bag"]:
                    np.save(self.folder / "rows" / f"{it['id']}.npy", rows)

    def _by_stream(self, it: dict, sql: str):
        yield from map(workload.line, self._session(it, sql).cursor().stream(sql))

    def _by_cursor(self, it: dict, sql: str):
        connection = self._session(it, sql)
        connection.execute(f"BEGIN; DECLARE c CURSOR FOR {sql}")
        while rows := connection.execute(f"FETCH {self.rng.randint(1, 20000)} FROM c").fetchall():
            yield from map(workload.line, rows)
        connection.execute("COMMIT")

    def _by_copy(self, it: dict, sql: str):
        sql = f"COPY ({sql}) TO STDOUT (FORMAT csv)"
        with self._session(it, sql).cursor().copy(sql) as copy:
            for data in copy:
                yield from bytes(data).splitlines()

    def _by_flight(self, it: dict, sql: str):
        door = self.plan["doors"][it["coordinator"]]["flight"]
        login = {"username": it["user"], "password": PASSWORD}
        connection = adbc.connect(f"grpc://{door}", db_kwargs=login, autocommit=True)
        cursor = connection.cursor()
        try:
            script = f"{self._settings(it)}; {sql}"
            it |= {"sql": sql, "sent": time.time()}
            cursor.execute(script)
            for batch in cursor.fetch_record_batch():
                columns = [column.to_pylist() for column in batch.columns]
                yield from map(workload.line, zip(*columns, strict=True))
        finally:
            for handle in (cursor, connection):
                with contextlib.suppress(adbc.Error, RuntimeError):
                    handle.close()

    def _by_shell(self, it: dict, sql: str):
        doors = self.plan["doors"]
        names = sorted(doors, key=lambda name: name != it["coordinator"])
        command = [paths.PROGRAM, "sql", "--user", it["user"], "--format", "csv"]
        command += ["--server", ",".join(doors[name]["flight"] for name in names)]
        command += ["--progress", "always", "-c", f"{self._settings(it)}; {sql}"]
        it |= {"sql": sql, "sent": time.time()}
        remarks = self.folder / f"shell-{self.number}.txt"
        environment = os.environ | {"PIVOTWELL_PASSWORD": PASSWORD}
        with (
            remarks.open("w") as err,
            subprocess.Popen(command, stdout=subprocess.PIPE, stderr=err, env=environment) as shell,
        ):
            next(shell.stdout, None)
            yield from (line.rstrip(b"\n") for line in shell.stdout)
        it["remarks"] = remarks.read_text()[-4000:]
        if shell.returncode:
            raise Failed(it["remarks"][-1200:])

    def _by_export(self, it: dict, sql: str):
        """What a failed `COPY TO` has left is noted, and not read."""
        target = self.folder / "files" / f"{it['id']}{self.rng.choice(['.csv', ''])}"
        it["ordered"] &= bool(target.suffix)
        try:
            self._execute(it, f"COPY ({sql}) TO '{target}'")
            if target.suffix:
                yield from target.read_bytes().splitlines()
            elif not (target / "_SUCCESS").exists():
                raise Failed("COPY TO was confirmed, and has no _SUCCESS")
            for part in target.glob("*.parquet"):
                columns = pyarrow.parquet.ParquetFile(part).read(use_threads=False).columns
                yield from map(workload.line, zip(*(c.to_pylist() for c in columns), strict=True))
        except psycopg.Error:
            left = [target] if target.is_file() else target.glob("*.parquet")
            it["left"] = [path.name for path in left]
            raise
        finally:
            if target.is_file():
                target.unlink()
            shutil.rmtree(target, ignore_errors=True)

    def writer(self) -> None:
        """Every row that a write makes has the write's id in its column `w`."""
        acts = [self._insert] * 4 + [self._load, self._replace, self._replace, self._claim_keys]
        self.rng.choice(acts)()
        time.sleep(self.rng.random() / 5)

    def _source(self, it: dict) -> str:
        source = self.rng.choice(self.plan["sources"])
        it["sums"] = source["sums"]
        rows = self._on_tables(source["sql"])
        return f"SELECT {it['id']}::BIGINT AS w, id::BIGINT AS id, v::BIGINT AS v FROM ({rows}) t"

    def _write(self, it: dict, sql: str) -> None:
        it["door"] = self.rng.choice(self.WRITE_DOORS)
        if it["door"] == "postgres":
            it["told"] = self._execute(it, sql).rowcount
        else:
            list(getattr(self, f"_by_{it['door']}")(it, sql))

    def _insert(self) -> None:
        with self.statement("append", table=self.rng.choice(self.ledgers)) as it:
            self._write(it, f"INSERT INTO {it['table']} {self._source(it)}")

    def _load(self) -> None:
        ids = range(self.rng.choice([10, 10, 20_000]))
        sums = [len(ids), sum(ids), 2 * sum(ids)]
        with self.statement("append", table=self.rng.choice(self.ledgers), sums=sums) as it:
            path = self.folder / "files" / f"in-{it['id']}.csv"
            path.write_text("".join(f"{it['id']},{n},2\n" for n in ids))
            self._write(it, f"COPY {it['table']} FROM '{path}' (FORMAT csv)")

    def _replace(self) -> None:
        table, copies = self.rng.choice(REGISTERS), self.rng.choice(self.plan["copies"])
        if self.rng.random() < 0.2:
            with self.statement("drop", table=table) as it:
                self._execute(it, f"DROP TABLE IF EXISTS {table}")
            return
        with self.statement("replace", table=table) as it:
            head = f"CREATE OR REPLACE TABLE {table} WITH (copies = {copies}) AS"
            self._write(it, f"{head} {self._source(it)}")

    def _claim_keys(self) -> None:
        """Writers ask for keys near the same moving point, so that they race."""
        first = int((time.time() - self.plan["began"]) * 10) + self.rng.randrange(20)
        ids = range(first, first + self.rng.randint(1, 12))
        sums = [len(ids), sum(ids), sum(ids)]
        with self.statement("append", table="keyed", sums=sums, keys=[ids[0], ids[-1]]) as it:
            rows = ", ".join(f"({it['id']}, {n}, 1)" for n in ids)
            self._write(it, f"INSERT INTO keyed VALUES {rows}")

    def clerk(self) -> None:
        """Writes that rest on more than one statement, or on what they read."""
        self.rng.choice([self._transact] * 4 + [self._add_to_revised] * 2 + [self._revise])()
        time.sleep(self.rng.random() / 3)

    def _transact(self) -> None:
        """`commits` says whether its `COMMIT` was sent. Until then, nothing of it may be seen."""
        ending = self.rng.choice(["COMMIT"] * 4 + ["ROLLBACK", "error", "hang up"])
        with self.statement("transaction", tables=BOOKS, commits=False) as it:
            steps = [f"INSERT INTO {BOOKS[0]} {self._source(it)}"]
            if self.rng.random() < 0.3:
                junk = f"INSERT INTO {BOOKS[1]} VALUES ({it['id']}, 1, 1)"
                steps += ["SAVEPOINT s", junk, "ROLLBACK TO s"]
            own = f"FROM {BOOKS[0]} WHERE w = {it['id']}"
            steps.append(f"INSERT INTO {BOOKS[1]} SELECT * {own}")
            if ending == "error":
                steps.append(f"SELECT 1 / (count(*) - {it['sums'][0]}) {own}")
                it["must_fail"] = True
            if ending in ("COMMIT", "error") and len(steps) <= 3 and self.rng.random() < 0.5:
                it["commits"] = ending == "COMMIT"
                self._execute(it, "; ".join(steps))
                return
            connection = self._session(it, "; ".join(["BEGIN", *steps, ending]))
            for step in ["BEGIN", *steps]:
                connection.execute(step)
                time.sleep(self.rng.choice([0, 0, 0, 0.1, 1]))
            if ending == "hang up":
                self._hang_up(it)
                return
            it["commits"] = ending == "COMMIT"
            self._note(it)
            connection.execute("ROLLBACK" if ending == "ROLLBACK" else "COMMIT")

    def _add_to_revised(self) -> None:
        with self.statement("append", table=REVISED, sums=[2, 4, 14]) as it:
            self._write(it, f"INSERT INTO {REVISED} VALUES ({it['id']}, 1, 2), ({it['id']}, 3, 4)")

    def _revise(self) -> None:
        """It keeps every row and adds one, so it is judged as an insert is."""
        with self.statement("append", table=REVISED, sums=[1, 5, 30], replaces=True) as it:
            kept = f"SELECT w, r.id, r.v FROM {REVISED} r LEFT JOIN {{custs}} c ON r.id = c.id"
            rows = f"{self._on_tables(kept)} UNION ALL SELECT {it['id']}, 5, 6"
            self._execute(it, f"CREATE OR REPLACE TABLE {REVISED} AS {rows}")

    def corrector(self) -> None:
        """Updates, deletes and merges rows, and reads them."""
        if self.rng.random() < 0.3:
            return self.read_changed_rows()
        with self.statement("change") as it:
            (sql,), it["deletes"] = row_model.draw(it["id"], self.rng, 1)
            it["changed"] = row_model.summed(self._execute(it, sql))

    def read_changed_rows(self) -> None:
        with self.statement("read_changed") as it:
            it["changed"] = self._execute(it, row_model.READ).fetchall()

    def auditor(self) -> None:
        """Reads what has been written, and now and then changes a lie or a right."""
        self.rng.choice([self.audit] * 3 + [self._look] * 3 + [self._lie, self._change_right])()
        time.sleep(self.rng.random() / 4)

    def audit(self, everything: bool = False) -> None:
        tables = self.appended
        if not everything:
            tables = self.rng.sample(tables, self.rng.randint(1, len(tables)))
        self.read_tables("audit", tables, last=everything)
        for table in REGISTERS if everything else []:
            self._look(table)

    def read_tables(self, op: str, tables: list[str], **facts) -> None:
        with self.statement(op, tables=tables, **facts) as it:
            it["seen"] = self._execute(it, ledger_sql(tables)).fetchall()

    def _look(self, table: str | None = None) -> None:
        with self.statement("look", table=table or self.rng.choice(REGISTERS)) as it:
            try:
                it["seen"] = self._execute(it, ledger_sql([it["table"]])).fetchall()
            except psycopg.errors.UndefinedTable:
                it["seen"] = None

    def _lie(self) -> None:
        name = self.rng.choice(workload.NAMES)
        rows = max(1, int(self.plan["sizes"][name] * self.rng.choice([1e-4, 1e-3, 1e3, 1e4])))
        with self.statement("lie") as it:
            self._execute(it, self._on_tables(f"ALTER TABLE {{{name}}} SET (row_count = {rows})"))

    def _change_right(self) -> None:
        """Only this client changes the rights of its guest, who then tries them.

        The reader of the views tries too, and has never had that right.
        """
        guest, grants = f"guest{self.number}", self.rng.random() < 0.5
        with self.statement("grant" if grants else "revoke", guest=guest) as it:
            words = ("GRANT", "TO") if grants else ("REVOKE", "FROM")
            self._execute(it, f"{words[0]} SELECT ON e_depots {words[1]} {guest}")
        for user in [guest, guest, VIEWER]:
            with self.statement("try", user=user) as it:
                try:
                    it["allowed"] = bool(self._execute(it, "SELECT id FROM e_depots").fetchall())
                except psycopg.errors.InsufficientPrivilege:
                    it["allowed"] = False


def run(number: int, role: str, plan: dict, kind: type[Client]) -> None:
    os.setpgrp()
    # The drivers complain of each connection that they could not close in good order.
    logging.disable()
    sys.unraisablehook = lambda _: None
    kind(number, plan).run(role)
