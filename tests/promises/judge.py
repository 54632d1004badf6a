"""Holds a record against the promises, whose numbers are those of PROMISES.md.

Each check yields one verdict for each piece of evidence: None if it held, or else what was wrong.
"""

import collections
import functools
import json
import math
import re
from datetime import datetime
from pathlib import Path

import numpy as np

from tests.checker.writes import row_model
from tests.promises.excuses import WRITES, Failure, is_open
from tests.promises.gateway import SCENARIOS, GatewayFailure

CHECKS = []
CUTS = ("cut_from_workers", "isolate_coordinator")


class Run:
    def __init__(self, folder: Path):
        self.folder = folder
        vars(self).update(json.loads((folder / "run.json").read_text()))
        lines = [
            line for log in folder.glob("client-*.jsonl") for line in log.read_text().splitlines()
        ]
        self.by_id = {it["id"]: it for it in map(json.loads, lines)}
        self.statements = sorted(self.by_id.values(), key=lambda it: it["began"])
        self.history = collections.defaultdict(list)
        for row in sorted(self.after["queries"], key=lambda row: row["submitted_at"]):
            self.history[row["application_name"]].append(row)

    def sent(self, *ops: str) -> list[dict]:
        return [it for it in self.statements if it["op"] in ops and "sent" in it]

    def confirmed(self, *ops: str) -> list[dict]:
        return [it for it in self.sent(*ops) if is_confirmed(it)]

    def failure(self, it: dict) -> Failure:
        return (GatewayFailure if self.plan["scenario"] in SCENARIOS else Failure)(self, it)

    def faults_in(self, began: float, ended: float) -> list[dict]:
        for fault in self.faults:
            fault.setdefault("recovered", math.inf)
        return [f for f in self.faults if f["began"] <= ended and began <= f["recovered"]]

    def workers_of(self, fault: dict) -> list[str]:
        """A coordinator that is cut from the workers has lost them all."""
        cut = fault["kind"] in CUTS
        return [name for name in self.plan["workers"] if cut or name in fault["nodes"]]

    def servers_of(self, it: dict) -> set[str]:
        """The shell may have turned to any coordinator."""
        return set(self.plan["doors"] if it["door"] == "shell" else [it["coordinator"]])

    def away(
        self, it: dict, began: float, ended: float, among: list[dict] | None = None
    ) -> dict[str, float]:
        """The workers that were struck at some time in between, and since when."""
        since = {}
        for f in self.faults_in(began, ended):
            if among is not None and f not in among:
                continue
            if f["kind"] not in CUTS or set(f["nodes"]) & self.servers_of(it):
                for worker in self.workers_of(f):
                    since[worker] = min(since.get(worker, math.inf), f["began"])
        return since

    @functools.cached_property
    def replica_sets(self) -> list[tuple[float, set[str]]]:
        """Each set of the catalog's replicas and when it began, from the coordinators' logs."""
        files = [*self.folder.glob("cluster/logs/*.log"), self.folder / "cluster" / "cluster.log"]
        log = "\n".join(file.read_text(errors="replace") for file in files)
        changes = re.findall(r'(\S+Z) .* the catalog has new replicas workers="(.*)"', log)
        return [
            (datetime.fromisoformat(at).timestamp(), set(names.split(", ")))
            for at, names in sorted(changes)
        ]

    def replicas_at(self, at: float) -> set[str]:
        return next((names for since, names in reversed(self.replica_sets) if since <= at), set())

    def had_rows(self, it: dict) -> bool:
        return it["rows"]["count"] or any(
            row["rows_streamed"] for row in self.history[str(it["id"])]
        )

    def log(self) -> dict[int, list[dict]]:
        pivots = collections.defaultdict(list)
        for row in sorted(self.after["adaptations"], key=lambda row: row["plan_version"]):
            pivots[row["query_id"]].append(row)
        return pivots

    def name(self, it: dict) -> str:
        start = self.plan["began"]
        span = f"{it['began'] - start:.1f} to {it.get('ended', math.inf) - start:.1f} s"
        return f"{it['op']} {it['id']} ({it['door']}, {it['coordinator']}, {span})"


def is_confirmed(it: dict) -> bool:
    return "ended" in it and "error" not in it


def tables_of(write: dict) -> list[str]:
    return write["tables"] if write["op"] == "transaction" else [write.get("table")]


def promise(words: str):
    return lambda check: CHECKS.append((words, check)) or check


def _wrong_rows(run: Run, it: dict, whole: bool) -> str | None:
    query, got = run.plan["queries"][it["query"]], it["rows"]
    if whole and got["count"] != query["count"]:
        return f"{run.name(it)} got {got['count']} rows, not {query['count']}"
    if got["count"] > query["count"]:
        return f"{run.name(it)} got {got['count']} rows of {query['count']}"
    if got["bag"] == query["bag"]:
        in_order = not it["ordered"] or got["order"] == query["order"]
        return None if in_order else f"{run.name(it)} got its rows out of order"
    if whole and not query["limited"]:
        return f"{run.name(it)} got other rows than the answer's"
    rows = np.load(run.folder / "rows" / f"{it['id']}.npy")
    answer = np.load(run.folder / "answers" / f"{it['query']}.npy")
    if it["ordered"] and not np.array_equal(rows, answer[: len(rows)]):
        return f"{run.name(it)} got rows that are not the answer's beginning"
    if extra := collections.Counter(rows.tolist()) - collections.Counter(answer.tolist()):
        return f"{run.name(it)} got {extra.total()} rows that are doubled or not in the answer"
    return None


@promise("A1 A2 A4 A12 A15 F3  a completed query has the exact answer")
def exact_answers(run: Run):
    return (_wrong_rows(run, it, whole=True) for it in run.confirmed("read"))


@promise("A3 B2  the rows before an error are part of the answer")
def partial_answers(run: Run):
    cut_short = [it for it in run.sent("read") if "error" in it and it["rows"]["count"]]
    return (_wrong_rows(run, it, whole=False) for it in cut_short)


@promise("B3  no statement hangs")
def no_hang(run: Run):
    return (None if "ended" in it else f"{run.name(it)} never ended" for it in run.statements)


@promise("A10 B1 B16 C1 C3 C7 C9 D12 D16-18 I3 I5  an error has a documented cause")
def no_needless_failure(run: Run):
    for it in run.statements:
        needless = "error" in it and not run.failure(it).excuse()
        yield f"{run.name(it)}: {it['error']}" if needless else None


@promise("A5  no worker passes its memory budget")
def memory_budget(run: Run):
    return (
        f"{it} had {peak} bytes" if peak > run.budget else None for it, peak in run.peaks.items()
    )


@promise("A7 B15 C5  every pivot is logged, with version, counts and time")
def whole_log(run: Run):
    log = run.log()
    for query in run.after["queries"]:
        pivots, name = log[query["query_id"]], f"query {query['query_id']}"
        versions = {it["plan_version"] for it in pivots if it["kind"] != "spill"}
        if versions != set(range(2, (query["plan_version"] or 1) + 1)):
            yield f"{name} reached version {query['plan_version']}, and logged {sorted(versions)}"
        for it in pivots:
            timely = (
                query["submitted_at"] <= it["occurred_at"] <= (query["finished_at"] or math.inf)
            )
            yield None if timely and it["observed_rows"] is not None else f"{name} logged {it}"
    kept = {(it["query_id"], it["plan_version"], it["kind"]) for it in run.after["adaptations"]}
    earlier = [(it["query_id"], it["plan_version"], it["kind"]) for it in run.before["adaptations"]]
    yield from (
        f"pivot {it} was lost" for it in [*map(tuple, run.pivots_seen), *earlier] if it not in kept
    )
    for it in run.sent("read"):
        for version, kind in re.findall(r"pivot to plan (\d+), (\w+)", it.get("remarks", "")):
            if not any(
                (q["query_id"], int(version), kind) in kept for q in run.history[str(it["id"])]
            ):
                yield f"{run.name(it)} saw a {kind} to version {version} that is not logged"


@promise("A8  trigger counts are true")
def true_counts(run: Run):
    """Tables' sizes are known, and so are a plain join's inputs, until a pivot narrows them."""
    log = run.log()
    for it in run.sent("read"):
        known = run.plan["queries"][it["query"]]
        sides = known.get("sides")
        for query in run.history[str(it["id"])]:
            for at, pivot in enumerate(log[query["query_id"]]):
                reason, observed = pivot["reason"], pivot["observed_rows"]
                if table := re.search(
                    r"of \w+_(\w+) (?:hold|had \d+ rows, so all of it has) (\d+)", reason
                ):
                    true = int(table[2]) == run.plan["sizes"][table[1]] == observed
                elif sides and (side := re.search(r"(?:sealed at|has reached) (\d+) rows", reason)):
                    first = pivot["plan_version"] == 2 and "build side sealed" in reason
                    true = observed in sides if first else int(side[1]) <= max(sides)
                    if fetch := re.match(r"in the fetch of columns from \w+_(\w+),", reason):
                        earlier = log[query["query_id"]][:at]
                        true = _is_count_of_fetch(run, known, fetch[1], side, earlier)
                    true &= "the probe side" in reason or int(side[1]) == observed
                elif (
                    sides
                    and pivot["plan_version"] == 2
                    and re.match(r"100.0% of \w+ yielded", reason)
                ):
                    true = observed <= max(sides)
                else:
                    continue
                true &= pivot["rows_streamed"] <= known["count"]
                yield None if true else f"{run.name(it)}, whose sides are {sides}, logged {pivot}"


def _is_count_of_fetch(run: Run, known: dict, table: str, side: re.Match, earlier: list) -> bool:
    """A fetch of late columns builds on the rows that survive the query's join or its limit.

    Once joins have moved, either side can be what is left of those rows, or of the whole table.
    """
    rows, survivors = int(side[1]), (known["joined"], known["count"])
    moves = [pivot for pivot in earlier if pivot["kind"] in ("swap_sides", "reorder_joins")]
    has_moved = any("so the columns of" not in pivot["reason"] for pivot in moves)
    if f"{{{table}}}" not in known["sql"]:
        return False
    if has_moved or "the probe side" in side.string:
        return rows <= max(*survivors, run.plan["sizes"][table])
    return rows in survivors if "sealed" in side[0] else rows <= max(survivors)


@promise("A11  no join thrashes")
def no_thrash(run: Run):
    log = run.log()
    for it in run.confirmed("read"):
        work = (it["ended"] - it["began"]) * len(run.plan["workers"])
        most = 5 * (4 + 2 * math.log2(1 + work / 0.008)) + 5
        for query in run.history[str(it["id"])] if not it["settings"]["pivot_chaos"] else []:
            joins = collections.Counter(p["join_id"] for p in log[query["query_id"]])
            yield from (
                f"{run.name(it)} pivoted {n} times" if n > most else None for n in joins.values()
            )


@promise("B14 C2 C8 C17  the history agrees with the clients, also after a restart")
def true_history(run: Run):
    for it in run.sent("read", "audit", "append", "replace"):
        # A commit may look for a rival's keys, in a query that has a row of its own.
        rows = [row for row in run.history[str(it["id"])] if not row["sql"].startswith("-- check")]
        finished = [row for row in rows if row["state"] == "finished"]
        got = it["rows"]["count"] if it["op"] == "read" and it["door"] != "export" else 0
        if is_confirmed(it):
            true = any(row["rows_streamed"] >= got for row in finished)
        elif it["door"] == "cursor" and got:
            continue  # The error may be that of a FETCH or a COMMIT, and not of the query.
        else:
            true = not finished or is_open(it) or run.failure(it).lost_its_coordinator()
        yield (
            None if true else f"{run.name(it)} got {got} rows and {it.get('error')}, but has {rows}"
        )
    after = {row["query_id"]: row for row in run.after["queries"]}
    for row in run.before["queries"]:
        if row["finished_at"] and after.get(row["query_id"]) != row:
            yield f"a restart turned {row} into {after.get(row['query_id'])}"


@promise("D1 D4 D6 D7 D8 D24  a write is there once and whole, or not at all")
def whole_writes(run: Run):
    for read in run.confirmed("audit", "look", "restored"):
        for table, id, *sums in read["seen"] or []:
            write = run.by_id.get(id)
            if not write or table not in tables_of(write) or write["began"] > read["ended"]:
                yield f"{run.name(read)} saw rows of {id} in {table}, which nobody had written"
            elif sums != write["sums"]:
                yield f"{run.name(read)} saw {sums} of {run.name(write)}, not {write['sums']}"
            elif "error" in write and not is_open(write):
                yield f"{run.name(read)} saw {run.name(write)}, which had failed: {write['error']}"
            elif not write.get("commits", True):
                yield f"{run.name(read)} saw {run.name(write)}, which never committed"
        yield None
    for it in run.confirmed("append", "replace"):
        told = it.get("told", it["sums"][0])
        yield None if told == it["sums"][0] else f"{run.name(it)} was told of {told} rows"
    for read in run.confirmed("audit"):
        spans = sorted(run.by_id[id]["keys"] for table, id, *_ in read["seen"] if table == "keyed")
        if any(a[1] >= b[0] for a, b in zip(spans, spans[1:], strict=False)):
            yield f"{run.name(read)} saw a key twice"


@promise("A16 A17 D3 D5 D10 C12  a confirmed write stays, and a query reads one snapshot")
def nothing_lost(run: Run):
    audits, done = run.confirmed("audit"), _done(run)
    yield from (_lacking(run, read, read["sent"], done) for read in audits)
    if not any(it["last"] for it in audits):
        yield "the tables could not be read after the last restart"


def _done(run: Run) -> dict[int, float]:
    """A write is known to be done once it is confirmed, or once any query has seen it."""
    writes = run.confirmed("append", "transaction")
    done = {it["id"]: it["ended"] for it in writes if it.get("commits", True)}
    for read in run.confirmed("audit"):
        for _, id, *_ in read["seen"]:
            done[id] = min(done.get(id, math.inf), read["ended"])
    return done


def _lacking(run: Run, read: dict, began: float, done: dict[int, float]) -> str | None:
    seen = {id for _, id, *_ in read["seen"]}
    as_of = max([began, *(run.by_id[id]["sent"] for id in seen)])
    tables = set(read["tables"])
    due = {id for id, at in done.items() if at < as_of and tables & set(tables_of(run.by_id[id]))}
    return f"{run.name(read)} lacks the writes {sorted(due - seen)}" if due - seen else None


@promise("G2 L23  a transaction is in all its tables or in none")
def whole_transactions(run: Run):
    for read in run.confirmed("audit", "restored"):
        seen = {(table, id) for table, id, *_ in read["seen"]}
        due = {(table, id) for _, id in seen for table in tables_of(run.by_id[id])}
        halves = sorted(it for it in due - seen if it[0] in read["tables"])
        yield f"{run.name(read)} saw transactions without {halves}" if halves else None
    for it in run.confirmed("transaction"):
        yield f"{run.name(it)} did not see its own rows" if it.get("must_fail") else None


@promise("D20 D22 I2  a restored backup has the tables as they were while it was made")
def restored_backup(run: Run):
    for read in run.sent("restored"):
        began, ended = read["as_of"]
        if not is_confirmed(read):
            yield f"{run.name(read)} failed: {read.get('error')}"
        elif late := [id for _, id, *_ in read["seen"] if run.by_id[id]["began"] > ended]:
            yield f"{run.name(read)} saw the later writes {late}"
        else:
            yield _lacking(run, read, began, _done(run))


@promise("H3  a view's reader is told nothing of its plan")
def hidden_plans(run: Run):
    """A condition of theirs that met a hidden row would be an error with no documented cause."""
    for it in run.sent("read"):
        if "{shown}" in run.plan["queries"][it["query"]]["sql"]:
            told = it.get("remarks", "") + it.get("error", {}).get("message", "")
            leak = re.search(r"pivot to plan|_ships|_custs|\.parquet", told)
            yield f"{run.name(it)} was told {told}" if leak else None


@promise("D7 C12  OR REPLACE and DROP are atomic, and seen at once everywhere")
def latest_tables(run: Run):
    for read in run.confirmed("look"):
        changes = [it for it in run.sent("replace", "drop") if it["table"] == read["table"]]
        past = [it["sent"] for it in changes if is_confirmed(it) and it["ended"] < read["sent"]]
        possible = [
            it["id"] if it["op"] == "replace" else None
            for it in changes
            if it["began"] < read["ended"]
            and (is_open(it) or is_confirmed(it) and it["ended"] >= max(past, default=0))
        ]
        seen = [None] if read["seen"] is None else [id for _, id, *_ in read["seen"]]
        true = len(seen) == 1 and seen[0] in possible + ([] if past else [None])
        yield None if true else f"{run.name(read)} saw {seen}, not one of {possible}"


@promise("D25  a COPY TO that fails leaves nothing")
def failed_exports(run: Run):
    for it in run.sent("read"):
        if "left" in it and not is_open(it):
            yield f"{run.name(it)} left {it['left']}: {it['error']}" if it["left"] else None


@promise("H1 H2 I8  a GRANT or a REVOKE holds at once, at every coordinator")
def rights(run: Run):
    granted, doubtful = collections.defaultdict(bool), collections.defaultdict(set)
    for it in run.sent("grant", "revoke", "try"):
        is_in_effect = "the change is in the catalog" in it.get("error", {}).get("message", "")
        if it["op"] != "try" and (is_confirmed(it) or is_in_effect):
            granted[it["guest"]] = it["op"] == "grant"
        elif it["op"] != "try" and is_open(it):
            doubtful[it["guest"]].add(it["op"] == "grant")
        elif it["op"] == "try" and is_confirmed(it):
            true = it["allowed"] in {granted[it["user"]], *doubtful[it["user"]]}
            yield None if true else f"{run.name(it)} of {it['user']}: allowed is {it['allowed']}"


@promise("B4-B6 B12 B13 C11 D11 D14  nodes recover, and an idle cluster is whole and tidy")
def recovery(run: Run):
    yield from run.troubles + run.leftovers
    yield from (None for fault in run.faults if fault["kind"] != "stall")


@promise("no update is lost, no deleted row comes back, and no read is torn")
def changed_rows(run: Run):
    def event(it: dict) -> row_model.Event:
        outcome = "confirmed" if is_confirmed(it) else "unknown" if is_open(it) else "refused"
        if it["op"] == "read_changed" and outcome == "confirmed":
            outcome = "read"
        times = it["sent"], it.get("ended", math.inf)
        return row_model.Event(
            it["id"], *times, outcome, it.get("changed", []), it.get("deletes", [])
        )

    events = [event(it) for it in run.sent("change", "read_changed")]
    yield from [None] * len(events)
    yield from row_model.violations(events)


def verdicts(run: Run) -> dict[str, list]:
    return {check.__name__: list(check(run)) for _, check in CHECKS}


def report(run: Run) -> bool:
    """Ends on a line for each promise. Returns whether any is broken."""
    found = verdicts(run)
    wrong = {name: list(filter(None, all)) for name, all in found.items()}
    for mishap in run.mishaps:
        print(f"The checker itself failed: {mishap}")
    for name, cases in wrong.items():
        print(*(f"{name}: {case[:700]}\n" for case in cases[:8]), sep="", end="")
    faults = collections.Counter(it["kind"] for it in run.faults)
    errors = [it for it in run.statements if "error" in it and "sent" in it]
    excused = collections.Counter(filter(None, (run.failure(it).excuse() for it in errors)))
    pivots = run.after["adaptations"]
    print(
        f"{run.plan['scenario']}, seed {run.plan['seed']}: "
        f"{sum('sent' in it for it in run.statements)} statements, "
        f"{len(run.confirmed(*WRITES))} confirmed writes, {len(pivots)} pivots "
        f"({sum(bool(it['rows_streamed']) for it in pivots)} after rows had streamed), "
        f"{sum(it['takeovers'] for it in run.after['queries'])} takeovers, "
        f"peak {max(run.peaks.values()) >> 20} of {run.budget >> 20} MiB\n"
        f"faults: {dict(faults)}, of which {sum(it.get('met_queue', 0) for it in run.faults)} "
        f"were seen to meet a queued query; "
        f"{sum(it.get('files', 0) for it in run.faults)} files were damaged\n"
        f"errors that the documents allow: {dict(excused)}"
    )
    for words, check in CHECKS:
        count, broken = len(found[check.__name__]), len(wrong[check.__name__])
        verdict = (
            f"BROKEN {broken} of {count}" if broken else f"held {count}" if count else "not met"
        )
        print(f"{verdict:22}{words}")
    return any(wrong.values())
