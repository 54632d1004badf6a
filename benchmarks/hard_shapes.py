"""Queries that tempt an engine to make every pair, or to use one core, each beside a control.

    python -m benchmarks.hard_shapes --scale 10
    python -m benchmarks.hard_shapes hot_key --scale 4 --workers 160 --slots 1 --memory 192MiB

A control does about the same work in a shape that is easy. The tables are freight's, in no order.
Each answer is compared with that of the same query under `pivot_chaos`, or with its control's.
"""

import argparse
import contextlib
import tempfile
from dataclasses import dataclass
from statistics import median

from tabulate import tabulate

from benchmarks import local
from benchmarks.processor import ProcessorTime
from harness import datasets
from harness.answers import canonical_rows
from harness.client import Client
from harness.cluster import Cluster
from harness.statistics import LIES, Statistics


@dataclass(frozen=True)
class Scene:
    hard: str
    control: str
    #: What the catalog says while the hard query runs.
    lie: str | None = None
    has_one_answer: bool = False


_AS_OF = """SELECT s.service, count(*), sum(i.issued_on - s.booked_on) FROM shipments s
    ASOF JOIN invoices i ON {} AND i.issued_on <= s.booked_on GROUP BY 1 ORDER BY 1"""
_LATERAL = """SELECT s.service, count(*), sum({}) FROM shipments s, LATERAL (
        SELECT {} AS days FROM invoices i
        WHERE i.customer_id = s.customer_id AND i.issued_on <= s.booked_on
        ORDER BY i.issued_on DESC LIMIT 1) latest
    GROUP BY 1 ORDER BY 1"""
_BY_SERVICE = "SELECT service, {} FROM shipments GROUP BY 1 ORDER BY 1"
_WINDOW = "SELECT count(*), max(w) FROM (SELECT {} AS w FROM shipments) t"
_LISTED = """SELECT sum(length(ids)) FROM (
    SELECT string_agg(carrier_id::text, ',' ORDER BY price, shipment_id) AS ids
    FROM shipments GROUP BY {}) t"""
_STAR = """SELECT cu.segment, o.region, count(*), sum(p.amount), sum(r.price_per_kg)
    FROM payments p JOIN invoices i ON i.invoice_id = p.invoice_id
    JOIN shipments s ON s.shipment_id = i.shipment_id JOIN scans c ON c.shipment_id = s.shipment_id
    JOIN customers cu ON cu.customer_id = s.customer_id
    JOIN customers bill ON bill.customer_id = i.customer_id
    LEFT JOIN customers par ON par.customer_id = cu.parent_customer_id
    LEFT JOIN contracts k ON k.contract_id = s.contract_id
    LEFT JOIN campaigns g ON g.campaign_id = s.campaign_id
    LEFT JOIN claims cl ON cl.shipment_id = s.shipment_id
    LEFT JOIN shipments ret ON ret.shipment_id = s.return_of_shipment_id
    JOIN lanes l ON l.lane_id = s.lane_id
    JOIN rates r ON r.lane_id = l.lane_id AND s.booked_on BETWEEN r.valid_from AND r.valid_to
    JOIN depots o ON o.depot_id = l.origin_depot_id
    JOIN depots d ON d.depot_id = l.destination_depot_id
    JOIN depots at ON at.depot_id = c.depot_id JOIN vehicles v ON v.vehicle_id = c.vehicle_id
    JOIN depots h ON h.depot_id = v.home_depot_id JOIN carriers vc ON vc.carrier_id = v.carrier_id
    JOIN carriers sc ON sc.carrier_id = s.carrier_id
    JOIN carriers lc ON lc.carrier_id = l.carrier_id
    WHERE coalesce(par.status, '') <> 'x' AND coalesce(k.kind, '') <> 'x'
      AND coalesce(g.kind, '') <> 'x' AND coalesce(cl.status, '') <> 'x'
      AND coalesce(ret.price, 0) >= 0
    GROUP BY 1, 2 ORDER BY 1, 2"""


def _window(call: str, order: str = "") -> Scene:
    even = "PARTITION BY shipment_id % 100000"
    hard, control = (_WINDOW.format(f"{call} OVER ({it} {order})") for it in ("", even))
    return Scene(hard, control)


SCENES = {
    "chasm": Scene(
        """SELECT s.service, count(*), sum(i.amount)
        FROM shipments s JOIN invoices i USING (customer_id) GROUP BY 1 ORDER BY 1""",
        """SELECT service, sum(a.n * b.n), sum(a.n * b.amount)
        FROM (SELECT customer_id, service, count(*) n FROM shipments GROUP BY 1, 2) a
        JOIN (SELECT customer_id, count(*) n, sum(amount) amount FROM invoices GROUP BY 1) b
        USING (customer_id) GROUP BY 1 ORDER BY 1""",
        has_one_answer=True,
    ),
    "hot_key": Scene(
        _AS_OF.format("i.customer_id = s.customer_id"),
        _AS_OF.format("i.invoice_id % 1000000 = s.shipment_id % 1000000"),
    ),
    "lateral": Scene(
        _LATERAL.format("days", "i.issued_on - s.booked_on"),
        _LATERAL.format("days - s.booked_on", "i.issued_on"),
        has_one_answer=True,
    ),
    "median": Scene(
        _BY_SERVICE.format(
            "median(price), percentile_cont(0.99) WITHIN GROUP (ORDER BY weight_kg)"
        ),
        _BY_SERVICE.format("median(price)"),
    ),
    "percentile_disc": Scene(
        _BY_SERVICE.format("percentile_disc(0.9) WITHIN GROUP (ORDER BY price)"),
        _BY_SERVICE.format("median(price)"),
    ),
    "mode": Scene(
        _BY_SERVICE.format("mode() WITHIN GROUP (ORDER BY lane_id)"),
        _BY_SERVICE.format("count(DISTINCT lane_id)"),
    ),
    "string_agg": Scene(_LISTED.format("service"), _LISTED.format("shipment_id % 100000")),
    "window_total": _window("price / sum(price)"),
    "window_ntile": _window("ntile(100)", "ORDER BY price, shipment_id"),
    "window_cume_dist": _window("cume_dist()", "ORDER BY price"),
    "window_rank": _window("rank()", "ORDER BY price"),
    **{f"star_{lie}": Scene(_STAR, _STAR, lie, has_one_answer=True) for lie in LIES},
}
_SHUFFLED = ("scans", "shipments", "invoices", "payments")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "python -m benchmarks.hard_shapes",
        description=__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add = parser.add_argument
    add("scenes", nargs="*", default=[""], metavar="PREFIX", help=f"of {', '.join(SCENES)}")
    add("--scale", type=float, default=10)
    add("--disorder", type=float, default=1, help="of the four large tables")
    add("--runs", type=int, default=3)
    add("--limit", type=float, default=60, help="seconds that a run may take")
    add("--verbose", action="store_true", help="print each run's plan, as it ran")
    local.add_size_options(parser, workers=4, slots=3)
    return parser.parse_args()


def load(client: Client, scenes: list[Scene], options: argparse.Namespace) -> Statistics:
    words = {word for it in scenes for word in f"{it.hard} {it.control}".split()}
    tables = [it for it in datasets.FREIGHT_TABLES if words & {it, f"{it})"}]
    for name in tables:
        rows = f"freight('{name}', {options.scale}, 1, {options.disorder * (name in _SHUFFLED)})"
        client.execute(f"CREATE TABLE {name} WITH (copies = 1) AS SELECT * FROM {rows}")
    return Statistics(client, tables)


def measure(
    cluster: Cluster,
    client: Client,
    statistics: Statistics,
    scene: Scene,
    options: argparse.Namespace,
) -> list[float]:
    """The median seconds and processor seconds of the hard query, and then of its control."""
    figures: list[float] = []
    answers = []
    for sql, lie in ((scene.hard, scene.lie), (scene.control, None)):
        statistics.set(LIES[lie] if lie else None)
        runs = []
        for _ in range(options.runs):
            used = ProcessorTime(node.pid for node in cluster.nodes)
            result = client.run(sql, options.limit)
            runs.append((result.seconds, used.seconds()))
        figures += map(median, zip(*runs, strict=True))
        answers.append(canonical_rows(result.rows))
        if options.verbose:
            print(*(it for (it,) in client.run(f"EXPLAIN ANALYZE {sql}").rows), sep="\n")
    if not scene.has_one_answer:
        answers[1] = canonical_rows(client.run(scene.hard, 600, pivot_chaos=1).rows)
    if answers[0] != answers[1]:
        raise SystemExit(f"two answers, {answers[0]} and {answers[1]}, to:\n{scene.hard}")
    return figures


def main() -> None:
    options, rows = parse_options(), []
    scenes = {name: it for name, it in SCENES.items() if name.startswith(tuple(options.scenes))}
    with (
        tempfile.TemporaryDirectory(prefix="pivotwell-shapes-") as nothing,
        local.cluster(nothing, options) as cluster,
        contextlib.closing(Client(cluster)) as client,
    ):
        statistics = load(client, list(scenes.values()), options)
        for name, scene in scenes.items():
            figures = measure(cluster, client, statistics, scene, options)
            rows.append([name, *figures, figures[0] / figures[2], figures[1] / figures[3]])
            print(name, *(f"{it:.2f}" for it in rows[-1][1:]), flush=True)
    titles = ["scene", "seconds", "processor", "control", "processor", "ratio", "of processor"]
    print(tabulate(rows, titles, floatfmt=".2f"))


if __name__ == "__main__":
    main()
