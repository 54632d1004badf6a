"""What a takeover adds to a query of a few seconds, as `pivotwell sql` sees it.

Each faulted run is paired with an undisturbed one just before it. The owner is struck at a random
moment, and a paused one stays so until the query has ended. Every answer is checked.
"""

import argparse
import contextlib
import random
import time
from collections.abc import Iterator
from statistics import median

from benchmarks import local
from benchmarks.faults import FAULTS
from harness import datasets
from harness.cluster import wait_until
from harness.database import Database
from harness.shell import Shell

_JOIN = """
SELECT a.depot_id, count(*), sum(b.scan_id - a.scan_id)
FROM scans a JOIN scans b ON a.shipment_id = b.shipment_id AND a.scan_id < b.scan_id
JOIN shipments s ON s.shipment_id = a.shipment_id
WHERE s.shipment_id % 2 = 0
GROUP BY 1
"""


def _run(database: Database) -> tuple[float, int]:
    """Its seconds and its takeovers."""
    started = time.perf_counter()
    with Shell(database.cluster.coordinators, _JOIN, file_statistics="off") as shell:
        rows = list(shell.rows(int, int, int))
        seconds = time.perf_counter() - started
    database.expect(_JOIN).check(rows)
    asked = f"SELECT takeovers FROM system.queries WHERE application_name = '{shell.tag}'"
    return seconds, sum(record.takeovers for record in database.client.records(asked))


def measure(options: argparse.Namespace, catalog: str) -> Iterator[str]:
    rng = random.Random(options.seed)
    data = datasets.dataset("freight", options.scale)
    with contextlib.ExitStack() as stack:
        shape = {"coordinators": 2, "catalog": catalog}
        cluster = stack.enter_context(local.cluster(data.folder, options, **shape))
        owner, cluster.addresses = cluster.coordinator, cluster.coordinators[1].doors
        db = stack.enter_context(Database(cluster, data, options.workers * options.slots))
        db.expect(_JOIN)
        for fault in ("kill", "pause"):
            usuals, added, taken = [], [], 0
            for _ in range(options.repeats):
                wait_until(lambda: cluster.active_workers(owner) == options.workers, "the owner")
                usual, _ = _run(db)
                with FAULTS[fault](cluster, owner, usual * rng.uniform(0.1, 0.8)):
                    seconds, takeovers = _run(db)
                print(f"{fault}: {usual:.2f} s -> {seconds:.2f} s, {takeovers} takeovers")
                usuals.append(usual)
                added.append(seconds - usual)
                taken += takeovers > 0
            yield (
                f"{fault} of the owner: adds {median(added):.2f} s to {median(usuals):.2f} s "
                f"(worst {max(added):.2f} s; {taken} of {len(added)} taken over)"
            )
