"""What the engine's own records say of one run of the query."""

import collections
import json
import statistics
import urllib.request
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any

from harness.client import Client
from harness.cluster import Cluster

#: A row of a system table.
Row = dict[str, Any]


@dataclass(frozen=True)
class Counts:
    query: Row
    discards: list[Row]
    workers: list[Row]
    #: How often the query's timeline says each thing of a worker, such as "fell silent".
    verdicts: dict[str, int]

    @classmethod
    def of_latest(cls, cluster: Cluster, client: Client, sql: str) -> "Counts":
        def rows(query: str) -> list[Row]:
            return [row._asdict() for row in client.records(query)]

        (query,) = rows(
            f"SELECT * FROM system.queries WHERE sql = '{sql}' ORDER BY query_id DESC LIMIT 1"
        )
        own = f"WHERE query_id = {query['query_id']}"
        page = f"http://{cluster.addresses['http']}/api/queries/{query['query_id']}"
        with urllib.request.urlopen(page, timeout=60) as reply:
            faults = json.load(reply)["picture"]["timeline"]["faults"]
        return cls(
            query,
            rows(f"SELECT * FROM system.query_discards {own} ORDER BY reason"),
            rows(f"SELECT * FROM system.query_workers {own} ORDER BY worker"),
            dict(collections.Counter(fault["what"][:40] for fault in faults)),
        )

    @property
    def repeated(self) -> float:
        """The share of the processor time that was thrown away, other than by a change of plan."""
        wasted = sum(it["cpu_seconds"] for it in self.discards if it["reason"] != "pivot")
        return float(wasted / self.query["cpu_seconds"])

    def summary(self) -> dict[str, object]:
        reasons = (f"{it['reason']} {it['outputs']}+{it['attempts']}" for it in self.discards)
        return {
            "Outputs discarded": self.query["outputs_discarded"],
            "Repeated": f"{self.repeated:.1%}",
            "Detours": self.query["detours"],
            "Idle, s": _spread(it["idle_seconds"] for it in self.workers),
            "MB sent": _spread(it["bytes_sent"] / 1e6 for it in self.workers),
            "Peers": _spread(it["peers"] for it in self.workers),
            "Why: outputs+attempts": ", ".join(reasons),
            "Verdicts": ", ".join(f"{count} {what}" for what, count in self.verdicts.items()),
        }


def _spread(figures: Iterable[float]) -> str:
    """The median worker's, and the highest."""
    each = list(figures)
    return f"{statistics.median(each):.0f} / {max(each):.0f}"
