"""Checks Pivotwell's promises from outside, while nodes fail under load. See README.md."""

import argparse
import collections
import contextlib
import json
import multiprocessing
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

import psycopg.rows

from harness import disks, namespaces, paths
from harness.cluster import Cluster, wait_until
from harness.postgres import Postgres
from tests.checker import network
from tests.checker.writes import row_model
from tests.promises import clients, faults, gateway, judge, power, tamper, workload
from tests.promises.faults import CATALOG, COORDINATOR, DAMAGE, DISK, EVERYTHING, GROUP, WORKER
from tests.promises.relay import Relay

BRIEF, SHORT, MEDIUM = [0.05, 0.5, 0.8, 1.2], [0.2, 1, 2, 4, 7], [0.2, 2, 5, 12, 16]
LONG, GRAVE = [55, 72], COORDINATOR + CATALOG + EVERYTHING
STRIKES = WORKER + COORDINATOR
KILLS = ["kill_workers", "kill_coordinator", "kill_all", "kill_all"]
STALLS = ["pause", "pause_group", "cut_group", "isolate_group"]
BLOWS, RESTART = ["kill", "slow", "cut_pair", *GROUP], ["kill_coordinator"]
ABSENCES = ["kill", "pause", "isolate"]
#: Coordinators, the catalog, the tables' copies, and each lane's kinds of fault and their seconds.
SCENARIOS = {
    "calm": (1, "sqlite", [1, 2, 3], []),
    "one_worker": (1, "sqlite", [1, 2, 3], [(WORKER, SHORT)]),
    "workers": (1, "sqlite", [2, 3], [(WORKER, MEDIUM), ([*WORKER, "kill_workers"], SHORT)]),
    "disks": (1, "sqlite", [2, 3], [(DISK, BRIEF), ([*WORKER, "pause_coordinator"], SHORT)]),
    "coordinators": (3, "sqlite", [2, 3], [(COORDINATOR, MEDIUM), (WORKER + DISK, SHORT)]),
    "storm": (3, "sqlite", [2, 3], [(WORKER + DISK, BRIEF)] * 2 + [(COORDINATOR, BRIEF)]),
    "types": (2, "sqlite", [2, 3], [(WORKER, BRIEF), (["kill", *COORDINATOR], BRIEF)]),
    "blackout": (2, "sqlite", [1, 2, 3], [(EVERYTHING, SHORT), (COORDINATOR, SHORT)]),
    "database": (3, "postgres", [2, 3], [([*CATALOG, "cut_from_database"], MEDIUM), (DISK, BRIEF)]),
    "lossy": (3, "relayed", [2, 3], [(["lose_answers"], MEDIUM), (WORKER + COORDINATOR, BRIEF)]),
    "mixed": (3, "postgres", [2, 3], [(GRAVE, MEDIUM), (WORKER + DISK, SHORT)]),
    "alone": (1, "postgres", [2, 3], [(GRAVE, MEDIUM), (WORKER + DISK, SHORT)]),
    "long": (3, "postgres", [2, 3], [(["pause", "isolate", *GRAVE], LONG)]),
    "long_alone": (1, "postgres", [2, 3], [(["pause_coordinator", "pause_all"], [20, *LONG])]),
    "quorum": (2, "postgres", [2, 3], [(ABSENCES, LONG)] * 2 + [(RESTART + CATALOG, SHORT)]),
    "retirements": (2, "sqlite", [2, 3], [(["retire"], BRIEF), (WORKER + DISK, SHORT)]),
    "backups": (2, "sqlite", [2, 3], [(["back_up"], BRIEF), (WORKER + DISK + COORDINATOR, SHORT)]),
    "recoveries": (2, "sqlite", [2, 3], [(["back_up"], BRIEF), (DISK, BRIEF), (STRIKES, SHORT)]),
    "relays": (1, "sqlite", [2, 3], [(["kill", "kill", "term", "pause"], BRIEF)] * 2),
    "spills": (1, "sqlite", [2, 3], [(DAMAGE, SHORT)] * 2),
    "power": (1, "sqlite", [1, 2, 3], [(KILLS, BRIEF), (["kill"], BRIEF)]),
    "power_shared": (2, "sqlite", [1, 2, 3], [(KILLS, BRIEF), (["kill", *COORDINATOR], BRIEF)]),
    "changes": (3, "postgres", [2, 3], [(GRAVE, SHORT), (WORKER + DISK, SHORT)]),
    "power_changes": (2, "sqlite", [2, 3], [(KILLS, BRIEF), (["kill", *COORDINATOR], BRIEF)]),
    "crowd": (2, "sqlite", [2, 3], [(STALLS, [30]), (BLOWS, SHORT), (BLOWS + RESTART, BRIEF)]),
} | gateway.SCENARIOS
#: Where the default of four is too few. Beyond 16 workers, wide exchanges go through relays.
WORKERS = {"retirements": 5, "recoveries": 8, "relays": 20, "crowd": 64}
#: How many times larger the tables are, so that a query is worth many workers.
SCALES = {"crowd": 11}
#: The scenarios whose readers ask only for some shapes of query.
SHAPES = {"relays": workload.AGGREGATES, "spills": workload.SPILLING, "crowd": workload.SPREAD}
ROLES = ["reader"] * 4 + ["writer"] * 3 + ["auditor"] * 2 + ["clerk"] * 2
#: The scenarios that are named for changes have these clients too.
CORRECTORS = {number: "corrector" for number in range(20, 24)}
#: For what is under way when the last fault has healed.
HANG_SECONDS = 150


def set_up(cluster: Cluster, plan: dict, rng: random.Random) -> None:
    folder, copies = plan["folder"], plan["copies"]
    with cluster.connect() as connection:
        run = connection.execute
        for name, rows in plan["sizes"].items():
            location = f"'{folder}/files/{name}/'"
            run(f"CREATE EXTERNAL TABLE e_{name} STORED AS PARQUET LOCATION {location}")
            select = f"SELECT * FROM e_{name}"
            for n in copies:
                run(f"CREATE TABLE s{n}_{name} WITH (copies = {n}) AS {select} LIMIT 0")
                for part in range(4):
                    run(f"INSERT INTO s{n}_{name} {select} WHERE id * 4 / {rows} = {part}")
            for kind in ["e", *(f"s{n}" for n in copies)]:
                lie = max(1, int(rows * rng.choice([1e-3, 1e3])))
                run(f"ANALYZE {kind}_{name}; ALTER TABLE {kind}_{name} SET (row_count = {lie})")
        for n in copies:
            run(f"CREATE TABLE ledger{n} (w BIGINT, id BIGINT, v BIGINT) WITH (copies = {n})")
        run("CREATE TABLE keyed (w BIGINT, id BIGINT PRIMARY KEY, v BIGINT)")
        for name in [*clients.BOOKS, clients.REVISED]:
            run(f"CREATE TABLE {name} (w BIGINT, id BIGINT, v BIGINT)")
        if "changes" in plan["scenario"]:
            run("; ".join(row_model.SET_UP))
        users = [f"{name} SUPERUSER" for name in clients.ADMINISTRATORS] + [clients.VIEWER]
        users += [f"guest{n}" for n, role in enumerate(ROLES) if role == "auditor"]
        run("; ".join(f"CREATE USER {user} PASSWORD '{clients.PASSWORD}'" for user in users))
        for kind in ["e", *(f"s{n}" for n in copies)]:
            tables = {name: f"{kind}_{name}" for name in workload.NAMES}
            run(f"CREATE VIEW {kind}_shown AS {workload.SHOWN.format_map(tables)}")
            run(f"GRANT SELECT ON {kind}_shown TO {clients.VIEWER}")


def all_active(cluster: Cluster) -> None:
    for node in cluster.coordinators:
        wait_until(lambda it=node: cluster.active_workers(it) == len(cluster.workers), "workers")


def load(nemesis: faults.Nemesis, plan: dict, lanes: list, seconds: float) -> None:
    spawn = multiprocessing.get_context("spawn")
    roles = dict(enumerate(ROLES)) | (CORRECTORS if "changes" in plan["scenario"] else {})
    kind = gateway.Client if plan["scenario"] in gateway.SCENARIOS else clients.Client
    processes = [spawn.Process(target=clients.run, args=(*it, plan, kind)) for it in roles.items()]
    threads = [threading.Thread(target=nemesis.lane, args=(n, *it)) for n, it in enumerate(lanes)]
    try:
        for it in processes + threads:
            it.start()
        time.sleep(seconds)
    finally:
        nemesis.stopping.set()
        for thread in threads:
            thread.join()
        (Path(plan["folder"]) / "stop").touch()
        deadline = time.time() + HANG_SECONDS
        for process in processes:
            process.join(max(0, deadline - time.time()))
            if process.is_alive():
                os.killpg(process.pid, signal.SIGKILL)
            elif process.exitcode:
                nemesis.mishaps.append(f"a client exited with {process.exitcode}")


def _scratch(folder: Path) -> list[Path]:
    return [*folder.glob("outputs/*"), *folder.glob("spills/*")]


def settle(cluster: Cluster, nemesis: faults.Nemesis) -> list[str]:
    """What an idle cluster still has after a while, and should not."""

    def leftovers() -> list[str]:
        time.sleep(0.3)
        unfinished = "SELECT query_id, waiting_for FROM system.queries WHERE finished_at IS NULL"
        found = [f"query {row} has not ended" for row in nemesis.ask(unfinished) or []]
        busy = "SELECT name, state FROM system.workers WHERE running_tasks > 0 OR state <> 'active'"
        found += [f"worker {row}" for row in nemesis.ask(busy) or []]
        tables = "SELECT files, copies FROM system.tables WHERE kind = 'stored'"
        wanted = sorted(copies for files, copies in nemesis.ask(tables) or [] for _ in range(files))
        have = sorted(disks.copy_counts(cluster.workers).values())
        # A backup keeps files that no table has any more.
        lacks = collections.Counter(wanted) - collections.Counter(have)
        if lacks or have != wanted and (not nemesis.backups or have[0] < 2):
            found.append(
                f"{sum(have)} copies of {len(have)} files, not {sum(wanted)} of {len(wanted)}"
            )
        for worker in cluster.workers:
            if files := [it.name for it in _scratch(worker.dir)]:
                found.append(f"{worker.name} has the scratch files {files}")
        return found

    with contextlib.suppress(TimeoutError):
        wait_until(lambda: not leftovers(), "an idle cluster", 90)
        return []
    return leftovers()


def history(cluster: Cluster) -> dict:
    with clients.connect(cluster.coordinator.doors["sql"], timeout=60) as connection:
        cursor = connection.cursor(row_factory=psycopg.rows.dict_row)
        tables = ["queries", "adaptations"]
        return {it: cursor.execute(f"SELECT * FROM system.{it}").fetchall() for it in tables}


def restore(cluster: Cluster, nemesis: faults.Nemesis, plan: dict) -> None:
    """Loses the catalog. Reads the tables of the last backup, or all that the workers know of."""
    recovers = plan["scenario"] == "recoveries"
    backup = nemesis.backups[0 if recovers else -1]
    cluster.stop()
    cluster.set_catalog_aside("lost")
    command = [paths.PROGRAM, "restore", "--catalog", cluster.catalog, "--from", backup["file"]]
    subprocess.run([*command, *disks.adopting(cluster, replays=recovers)], check=True)
    cluster.start()
    doors = {node.name: node.doors for node in cluster.coordinators}
    with clients.connect(cluster.coordinator.doors["sql"], timeout=60) as connection:
        connection.execute(f"ALTER SYSTEM {'RECOVER' if recovers else 'ACCEPT'} CATALOG")
    all_active(cluster)
    client = clients.Client(len(ROLES) + 1, plan | {"doors": doors})
    for name in doors:
        span = [time.time()] * 2 if recovers else [backup["began"], backup["ended"]]
        client.read_tables("restored", client.appended, as_of=span, coordinator=name)


def mount_disks(
    stack: contextlib.ExitStack, folder: Path, coordinators: int, workers: int
) -> dict[str, power.Disk]:
    power.hide_mounts()
    nodes = [f"coordinator-{n}" for n in range(coordinators)]
    nodes += [f"worker-{n}" for n in range(workers)]
    places = {it: folder / "cluster" / it for it in nodes} | {faults.DATABASE: folder / "catalog"}
    return {
        name: stack.enter_context(power.disk_at(place, folder / "disks"))
        for name, place in places.items()
    }


def record(folder: Path, args: argparse.Namespace) -> None:
    scenario, seed = args.scenario, args.seed
    coordinators, catalog, copies, lanes = SCENARIOS[scenario]
    lanes = [(args.kinds or own, lengths) for own, lengths in lanes]
    rng = random.Random(seed)
    for part in ["files", "rows", "answers"]:
        (folder / part).mkdir(parents=True)
    scale = SCALES.get(scenario, 1)
    plan = {"folder": str(folder), "scenario": scenario, "seed": seed, "copies": copies}
    plan["sizes"] = workload.sizes(scale)
    with workload.make_tables(folder / "files", seed, plan["sizes"]) as oracle:
        shapes = SHAPES.get(scenario, workload.SHAPES)
        plan["queries"] = workload.make_queries(
            oracle, seed, folder / "answers", shapes, scale, disguise=scenario == "types"
        )
        plan["sources"] = workload.make_sources(oracle, seed, scale)
    # With an odd seed there are fewer places than clients, so faults meet queued queries.
    flags = ["--max-running", str(coordinators + 1 if seed % 2 else 200)]
    flags += ["--reboot-wait-seconds", "45", "--catalog-wait-seconds", "45"]
    workers = args.workers or WORKERS.get(scenario, 4)
    options = {"workers": workers, "slots": 1, "memory": f"{args.mib}MiB", "disk": "2GiB"}
    options |= {"coordinators": coordinators, "catalog": catalog, "flags": flags}
    options["gateways"] = int(scenario in gateway.SCENARIOS)
    with contextlib.ExitStack() as stack:
        stack.enter_context(namespaces.private())
        relay = None
        if catalog == "relayed":
            relay = Relay(stack.enter_context(contextlib.closing(Postgres())).url)
            flags += ["--catalog", relay.url]
        own_disks = {}
        if scenario.startswith("power"):
            own_disks = mount_disks(stack, folder, coordinators, workers)
            flags += ["--catalog", own_disks[faults.DATABASE].folder / "catalog.db"]
        cluster = stack.enter_context(Cluster(folder / "cluster", [folder / "files"], **options))
        (network.give_groups if scenario == "crowd" else network.tell_apart)(cluster)
        all_active(cluster)
        set_up(cluster, plan, rng)
        way_in = {"sql": cluster.gateways[0].address} if cluster.gateways else {}
        plan["doors"] = {node.name: node.doors | way_in for node in cluster.coordinators}
        plan |= {"workers": [node.name for node in cluster.workers], "began": time.time()}
        nemesis = faults.Nemesis(cluster, seed, relay, own_disks)
        watch = threading.Thread(target=nemesis.watch)
        watch.start()
        try:
            load(nemesis, plan, lanes, args.seconds)
            leftovers = settle(cluster, nemesis)
            before = history(cluster)
            nemesis.inflict("kill_all", 0, rng)
            last = clients.Client(len(ROLES), plan)
            last.audit(everything=True)
            if "changes" in scenario:
                last.read_changed_rows()
            for _ in range(3):
                last.reader()
            after = history(cluster)
        finally:
            nemesis.done.set()
            watch.join()
        if nemesis.backups:
            restore(cluster, nemesis, plan)
    seen = {it: getattr(nemesis, it) for it in ["faults", "troubles", "mishaps", "peaks", "copies"]}
    seen |= {"pivots_seen": list(nemesis.pivots_seen), "leftovers": leftovers}
    seen |= {"plan": plan, "before": before, "after": after, "budget": args.mib << 20}
    (folder / "run.json").write_text(json.dumps(seen, default=lambda time: time.timestamp()))
    shutil.rmtree(folder / "files")


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m tests.promises", description=__doc__)
    parser.add_argument("--scenario", choices=SCENARIOS, default="mixed")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=90, help="for which faults are begun")
    parser.add_argument("--workers", type=int, help="by default four, or what the scenario needs")
    parser.add_argument("--mib", type=int, default=256, help="each worker's memory budget")
    parser.add_argument("--kinds", nargs="+", help="of fault, in place of the scenario's")
    parser.add_argument("--folder", type=Path, help="a new one, in which the record is kept")
    parser.add_argument("--judge", type=Path, metavar="FOLDER", help="only judge a record again")
    parser.add_argument("--tamper", action="store_true", help="also show that the judge can fail")
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    folder = (args.judge or args.folder or Path(tempfile.mkdtemp(prefix="promises-"))).resolve()
    if not args.judge:
        if obstacle := network.obstacle():
            print(f"Cannot cut links: {obstacle}.")
            return 2
        try:
            record(folder, args)
        except Exception:
            traceback.print_exc()
            print(f"The run did not reach its end, and was not judged. Its logs are in {folder}")
            return 2
    run = judge.Run(folder)
    fooled = args.tamper and not tamper.all_are_caught(folder)
    broken = judge.report(run)
    if broken or fooled or run.mishaps:
        print(f"The record and the nodes' logs are in {folder}", file=sys.stderr)
    elif not args.folder and not args.judge:
        shutil.rmtree(folder)
    return 1 if broken else 2 if fooled or run.mishaps else 0


if __name__ == "__main__":
    sys.exit(main())
