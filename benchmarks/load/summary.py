"""The figures of one spell of traffic."""

import math
from collections import Counter
from collections.abc import Iterable

from benchmarks.load.traffic import Outcome
from benchmarks.load.yardstick import Yardstick

#: A query's class, by its best time alone.
_CLASSES = {"short": (0, 0.1), "medium": (0.1, 0.5), "heavy": (0.5, math.inf)}


def percentile(values: Iterable[float], percent: float) -> float:
    """The nearest rank, so that an infinite value is never averaged away."""
    ordered = sorted(values)
    return ordered[math.ceil(len(ordered) * percent / 100) - 1]


def throughput(outcomes: list[Outcome]) -> float:
    """Right answers a second, up to the last, so that putting heavy queries off gains nothing."""
    return sum(not o.error for o in outcomes) / max(o.ended for o in outcomes)


def describe(name: str, outcomes: list[Outcome], yardstick: Yardstick, capacity: float) -> str:
    slowdowns = [yardstick.slowdown(outcome) for outcome in outcomes]
    p50, p99, worst = (percentile(slowdowns, percent) for percent in (50, 99, 100))
    rate, late = throughput(outcomes), percentile((o.sent - o.planned for o in outcomes), 99)
    slowest = Counter(
        o.query.template for o, slowdown in zip(outcomes, slowdowns, strict=True) if slowdown >= p99
    )
    lines = [
        f"{name}: {len(outcomes)} queries, {rate:.1f}/s ({rate / capacity:.0%} of capacity), "
        f"slowdown p50 {p50:.2f} p99 {p99:.2f} max {worst:.1f}",
        f"  seconds p50/p99: {_seconds_by_class(outcomes, yardstick)}",
        f"  slowest 1%: {_commonest(slowest)}; sent {1000 * late:.0f} ms late at p99",
    ]
    if errors := Counter(o.error.splitlines()[0][:80] for o in outcomes if o.error):
        lines.append(f"  {errors.total()} ERRORS: {_commonest(errors)}")
    return "\n".join(lines)


def _seconds_by_class(outcomes: list[Outcome], yardstick: Yardstick) -> str:
    cells = []
    for name, (least, most) in _CLASSES.items():
        members = [o for o in outcomes if least <= yardstick.seconds_alone[o.query.sql] < most]
        if seconds := [math.inf if o.error else o.seconds for o in members]:
            p50, p99 = percentile(seconds, 50), percentile(seconds, 99)
            cells.append(f"{len(seconds)} {name} {p50:.3f}/{p99:.2f}")
    return ", ".join(cells)


def _commonest(counts: Counter) -> str:
    return ", ".join(f"{count} {name}" for name, count in counts.most_common(2))


def by_template(outcomes: list[Outcome], yardstick: Yardstick) -> list[dict[str, object]]:
    rows = []
    for template in sorted({outcome.query.template for outcome in outcomes}):
        members = [outcome for outcome in outcomes if outcome.query.template == template]
        alone = [yardstick.seconds_alone[outcome.query.sql] for outcome in members]
        slowdowns = list(map(yardstick.slowdown, members))
        rows.append(
            {
                "template": template,
                "n": len(members),
                "alone p50": percentile(alone, 50),
                "alone sum": sum(alone),
                "slowdown p50": percentile(slowdowns, 50),
                "max": max(slowdowns),
            }
        )
    return rows
