"""The table of where the time went, from the lines of results. It needs only the standard library.

A limit is the least time that the machines could need. It is 16 cycles at 3.6 GHz for each row of
the tables that a query names. To that a shuffle adds the bytes that the median worker sent, at the
rate of plain TCP in the same run, since sending and computing share a core.
"""

import math
from collections.abc import Iterator
from typing import Any

Line = dict[str, Any]

SECONDS_A_ROW = 16 / 3.6e9
_NOT_WAITS = ("computing", "sending", "disk")
#: A stage that takes less of its query's time is left out.
_LEAST_SHARE = 0.05
_MOST_STAGES = 6
_HEADS = (
    *("Query", "Seconds", "Limit", "Stage", "Workers", "Launched", "Half, 90%, last"),
    *("Computing", "Sending", "Disk", "Waiting", "Why the last was last"),
)
_TRAFFIC_HEADS = ("Template", "Queries", "Alone", "Typical", "Slowest 1%", "Its slowdown", "Failed")


def markdown(heads: tuple[str, ...], rows: list[list[str]]) -> str:
    lines = [list(heads), ["---"] * len(heads), *rows]
    return "\n".join(f"| {' | '.join(line)} |" for line in lines) + "\n" if rows else ""


def tcp_bytes_a_second(lines: list[Line]) -> float:
    """Of the median machine."""
    rates = [it["megabytes_a_second"].get("50") for it in lines if "megabytes_a_second" in it]
    return 1e6 * float(rates[-1]) if rates and rates[-1] else math.nan


def limit(run: Line, lines: list[Line]) -> float:
    cores = next((it["cores"]["50"] for it in reversed(lines) if "cores" in it), 1)
    computing = run.get("table_rows", math.nan) / run["workers"] / cores * SECONDS_A_ROW
    if run["step"] == "load":
        sent = run.get("stored_bytes", 0) / run["workers"]
    else:
        is_shuffle = run["query"].startswith(("unordered", "lost_machine"))
        sent = run.get("by_worker", {}).get("bytes_sent", {}).get("50", 0) * is_shuffle
    return float(computing + (sent / tcp_bytes_a_second(lines) if sent else 0))


def shares(spent: dict[str, float]) -> list[str]:
    """Computing, sending, on disk, and then all waits in one cell."""
    all_ = sum(spent.values()) or 1
    waits = sorted(
        ((it / all_, use) for use, it in spent.items() if use not in _NOT_WAITS), reverse=True
    )
    listed = ", ".join(f"{use} {share:.0%}" for share, use in waits if share >= 0.005)
    return [*(f"{spent.get(use, 0) / all_:.0%}" for use in _NOT_WAITS), listed.replace("_", " ")]


def _rows_of(run: Line, lines: list[Line]) -> Iterator[list[str]]:
    name = f"{run.get('query') or run['table']}, {run.get('variant', 'load')}"
    outcome = "" if run.get("outcome", "right") == "right" else f" **{run['outcome']}**"
    seconds = run["seconds"] + run.get("analyze_seconds", 0)
    first = [name, f"{seconds:.1f}{outcome}", f"{limit(run, lines):.2f}".replace("nan", "")]
    longest = sorted(run["finishes"], key=lambda it: it["launched"] - it["last"])[:_MOST_STAGES]
    shown = [it for it in longest if it["last"] - it["launched"] >= _LEAST_SHARE * seconds]
    for it in sorted(shown or longest[:1], key=lambda it: it["launched"]):
        ends = ", ".join(f"{it[key]:.2f}" for key in ("half", "most", "last"))
        cells = [it["title"], str(it["workers"]), f"{it['launched']:.2f}", ends]
        yield [*first, *cells, *shares(it["spent"]), it["why"]]
        first = ["", "", ""]


def _of_traffic(line: Line) -> str:
    rows = [
        [it["template"], str(it["queries"])]
        + [f"{it[key]:.3f}" for key in ("alone", "typical", "slowest")]
        + [f"{it['slowdown']:.1f}", str(it["failed"])]
        for it in line["by_template"]
    ]
    text = markdown(_TRAFFIC_HEADS, rows)
    if spent := line.get("spent"):
        computing, sending, disk, waits = shares(spent)
        text += (
            f"\nAll slots, for {line['seconds']} s: computing {computing}, sending {sending}, "
            f"on disk {disk}; {waits}. The busiest worker sent {line['busiest_sender']:.1f} times "
            f"the mean. Seconds from 90% of a stage's workers to the last: {line['tail_seconds']}. "
            f"Slot seconds that queries waited, which overlap: {line['waited']}.\n"
        )
    return text


def of_step(step: str, lines: list[Line]) -> str:
    """Empty if the step has run no query."""
    own = [it for it in lines if it["step"] == step and it.get("variant") != "reference"]
    rows = [row for run in own if run.get("finishes") for row in _rows_of(run, lines)]
    tables = [markdown(_HEADS, rows), *(_of_traffic(it) for it in own if "by_template" in it)]
    text = "\n".join(filter(None, tables))
    return f"### {step}, on {own[0]['workers']} workers\n\n{text}" if text else ""
