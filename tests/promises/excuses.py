"""When the documents allow a statement to fail. Each excuse needs its cause to be in the record.

A node counts as struck from the blow until it is active again. Waits are taken a little short of
the documented ones, so that no false alarm comes from a clock that is read late.
"""

import re

DEATHS = ("kill_coordinator", "term_coordinator", "kill_all")
SLEEPS = ("pause_coordinator", "pause_all", "isolate_coordinator", "stall")
SILENCES = ("pause_coordinator", "cut_from_database", "isolate_coordinator", "stall")
OUTAGES = ("crash_database", "lose_answers", "cut_from_database", "isolate_coordinator")
LOST = (None, "57P01", "08006")
WRITES = ("append", "replace", "drop", "transaction", "change")
CHANGES = (*WRITES, "lie", "grant", "revoke")
#: These leave a worker within reach of its coordinator, or put the coordinator to sleep as well.
NO_ABSENCES = ("slow", "cut_link", "cut_peers", "cut_pair", "cut_group", "pause_all", "stall")
NO_ABSENCES += ("damage_spills", "damage_outputs")
#: The catalog's own errors. No other excuse for the same SQLSTATE applies to them.
NO_QUORUM = "too few catalog replicas are reachable|but on too few of its replicas"
NO_PROOF = "too few workers have joined to show that the catalog is the latest"
STALE = "the catalog is older than the workers' files"
#: No scenario takes a commit back under a running statement, so nothing excuses these.
LOST_COMMITS = "lost a part of the query's journal|database may have been replaced|failed over to a"


def is_open(it: dict) -> bool:
    """Whether a change that was sent may or may not have happened."""
    unknown = "ended" not in it or "error" in it and it["error"]["state"] in (*LOST, "08007")
    return unknown and it.get("commits", True)


class Failure:
    """A statement that ended in an error, and the faults that it met."""

    def __init__(self, run, it: dict):
        self.run, self.it = run, it
        self.state, self.message = it["error"]["state"], it["error"]["message"]
        self.lasted, self.rows = it["ended"] - it["began"], it.get("rows", {}).get("count", 0)
        self.several = len(run.plan["doors"]) > 1
        self.is_shell_query = it["door"] == "shell" and it["op"] == "read"
        #: It is promised to outlive its coordinator.
        self.moves = self.is_shell_query and self.several
        self.faults = run.faults_in(it["began"], it["ended"])

    def own(self, *kinds: str, faults: list[dict] | None = None) -> list[dict]:
        """The faults of these kinds, or of any, that struck its coordinator or the database."""
        nodes = self.run.servers_of(self.it) | {"database"}
        met = [f for f in faults or self.faults if nodes & set(f["nodes"])]
        return [f for f in met if f["kind"] in kinds or not kinds]

    def excuse(self) -> str | None:
        """The documented reason for the error, if there is one."""
        if re.search(f"{STALE}|{LOST_COMMITS}", self.message):
            return None
        if re.search(NO_QUORUM, self.message):
            return self._no_quorum()
        if NO_PROOF in self.message:
            return self._no_proof()
        if self.lost_its_coordinator():
            return "its coordinator died"
        tries = [self._silence, self._database, self._lost_rows, self._workers, self._file]
        return next(filter(None, (attempt() for attempt in [*tries, self._key, self._own])), None)

    def lost_its_coordinator(self) -> bool:
        """The shell outlives one of several. Otherwise it reports what it finds after a restart."""
        since_login = self.run.faults_in(
            self.it.get("connected", self.it["began"]), self.it["ended"]
        )
        states = (*LOST, "40001", "55000") if self.is_shell_query else LOST
        deaths = self.own(*(["kill_all"] if self.moves else DEATHS), faults=since_login)
        return self.state in states and bool(deaths)

    def _no_quorum(self) -> str | None:
        if self.state not in ("53000", "08007") or self.it["op"] not in CHANGES:
            return None
        waited = self._waited_for_replicas(lambda away, size: 2 * away >= size)
        return "the catalog had no commit quorum for 45 s" if waited else None

    def _no_proof(self) -> str | None:
        """A proof is due after a fault of the coordinator or the database, until workers answer."""
        if self.state != "55000" or not self._waited_for_replicas(lambda n, size: 2 * n > size):
            return None
        since = min(f["began"] for f in self._absences())
        earlier = self.run.faults_in(since, self.it["ended"])
        is_due = self.own(*DEATHS, *SLEEPS, *OUTAGES, faults=earlier)
        return "the catalog had no proof for 45 s" if is_due else None

    def _absences(self) -> list[dict]:
        return [f for f in self.faults if f["kind"] not in NO_ABSENCES and self.run.workers_of(f)]

    def _waited_for_replicas(self, are_too_many) -> bool:
        """Whether too many of the catalog's replicas were away at every moment of the wait."""
        end, absences = self.it["ended"] - 1, self._absences()

        def lacks_replicas(at: float) -> bool:
            replicas = self.run.replicas_at(at)
            away = replicas & self.run.away(self.it, at, at, absences).keys()
            return bool(replicas) and are_too_many(len(away), len(replicas))

        return self.lasted >= 43 and all(lacks_replicas(end - n / 10) for n in range(421))

    def _silence(self) -> str | None:
        door, asleep = self.it["door"], self.own(*SLEEPS)
        nobody = not self.several or self.own("pause_all", "stall")
        unsent = "sent" not in self.it or nobody and "could not connect" in self.message
        if self.state is None and unsent and (asleep or "timeout expired" in self.message):
            return "the client did not wait for its login"
        if door == "shell" and self.state == "08006" and nobody and asleep and self.lasted >= 58:
            return "no coordinator served the shell for 60 s"
        if self.moves:
            return None
        if door == "shell" and self.state == "08006" and asleep and self.lasted >= 2.5:
            return "the shell gave up a silent coordinator, and sends no write twice"
        long = [f for f in self.own(*SILENCES) if f["recovered"] - f["began"] >= 8]
        if self.several and self.state in ("55006", "40001") and long:
            return "its coordinator was silent for 10 s"
        struck = any(self.it["coordinator"] in f["nodes"] for f in self.faults)
        if self.several and door == "flight" and self.state in ("57P03", "55006") and struck:
            return "a driver was sent on to another coordinator"
        return None

    def _database(self) -> str | None:
        if not self.own(*OUTAGES):
            return None
        if self.state == "08007" and (self.it["op"] in CHANGES or self.it["door"] == "export"):
            return "the catalog's answer was lost"
        if self.state == "25006" and "opened while the server was unavailable" in self.message:
            return "a driver connected while the catalog's database was away"
        # Each FETCH is a new statement. A login's error has no SQLSTATE in libpq.
        is_running = self.rows and self.it["door"] != "cursor"
        wait = 43 if is_running else 0 if self.own("lose_answers") else 4.5
        is_away = self.state == "57P03" or self.state is None and "catalog database" in self.message
        return "the catalog's database was away" if is_away and self.lasted >= wait else None

    def _lost_rows(self) -> str | None:
        if self.state != "40001":
            return None
        if self.it["op"] in WRITES:
            disks = sum(f["kind"] in ("empty", "roll_back") for f in self.faults)
            return "an uncommitted file lost all its copies" if disks >= 2 else None
        workers = {worker for f in self.faults for worker in self.run.workers_of(f)}
        moved = bool(self.moves and self.own())
        if self.it["op"] != "read" or len(workers) + moved < 2:
            return None
        if self.run.plan["queries"][self.it["query"]]["unrepeatable"] and self.run.had_rows(
            self.it
        ):
            return "unrepeatable rows were lost twice"
        is_late = moved and self.rows and self.lasted >= 5 and "did not come" not in self.message
        return "a page was half printed" if is_late else None

    def _workers(self) -> str | None:
        if self.state != "53000":
            return None
        end, workers = self.it["ended"], self.run.plan["workers"]
        total = [f for f in self.faults if self.run.workers_of(f) == workers]
        if total and all(f["kind"] == "pause_all" for f in total):
            return None  # A coordinator must not blame the workers for its own pause.
        missed = [end - since for since in self.run.away(self.it, end - 3, end).values()]
        well, waited = len(workers) - len(missed), max([self.lasted, *missed])
        if any(min(f["recovered"], end) - f["began"] >= 43 for f in total) or (
            well == 0 and waited >= 43
        ):
            return "there was no worker for 45 s"
        is_short = well < 3 and self.it["op"] in WRITES and waited >= 14
        return "there were fewer workers than copies" if is_short else None

    def _file(self) -> str | None:
        """Every worker that had the file must have been away. They are waited for 45 s."""
        file, end = re.search(r"[\w-]+\.parquet", self.message), self.it["ended"]
        if self.state != "58030" or not file:
            return None
        stays = self.run.copies.get(file[0], [])
        holders = {name for name, first, last in stays if first < end - 1.5 and last > end - 1}
        # A client that was not reading hears of the error late.
        away = self.run.away(self.it, end - (5 if self.it["op"] == "read" else 1.5), end)
        if not holders or not holders <= away.keys():
            return None
        waited = end - min(away[it] for it in holders)
        return "a file's holders were away for 45 s" if waited >= 43 else None

    def _own(self) -> str | None:
        if self.it.get("must_fail") and self.state == "22012":
            return "the transaction was meant to fail"
        if self.state != "40001" or self.it.get("table") != "revised":
            return None
        rivals = [
            other
            for other in self.run.sent("append")
            if other["table"] == "revised"
            and other["began"] < self.it["ended"]
            and other.get("ended", self.it["ended"]) > self.it["began"]
        ]
        return "it met another write in each of eight tries" if len(rivals) > 8 else None

    def _key(self) -> str | None:
        if self.state != "23505" or "keys" not in self.it:
            return None
        first, last = self.it["keys"]
        for other in self.run.statements:
            if "keys" in other and other is not self.it and other["began"] < self.it["ended"]:
                meets = other["keys"][0] <= last and first <= other["keys"][1]
                if meets and ("error" not in other or is_open(other)):
                    return "its key was taken"
        return None
