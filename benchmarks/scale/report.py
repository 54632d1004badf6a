"""Tables and a plot from the scale benchmark's files of results, one for each size of cluster.

python -m benchmarks.scale.report benchmarks/results/scale/{16,64,240}.jsonl --plot scaling.svg
"""

import argparse
import json
import math
from pathlib import Path

from matplotlib.figure import Figure
from tabulate import tabulate

from benchmarks.scale import aims, time_table
from benchmarks.scale.aims import ALL_JOINS, MISJUDGED, UNORDERED, seconds
from benchmarks.scale.steps import JOINS

#: The least efficiency that each size of cluster should keep.
_TARGETS = {240: 0.7, 1000: 0.7}


def table(sizes: dict[int, list[dict]]) -> str:
    rows = []
    for query in (*JOINS, *UNORDERED, *MISJUDGED, *ALL_JOINS):
        times = [(seconds(it, query, True), seconds(it, query, False)) for it in sizes.values()]
        rows.append([query, *(cell(*each) for each in times)])
    for title, queries in (("efficiency", JOINS), ("efficiency in no order", UNORDERED)):
        rows.append([title, *(f"{each:.0%}" for each in efficiency(sizes, queries))])
    return tabulate(rows, ["", *(f"{workers} workers" for workers in sizes)], tablefmt="github")


def table_of_resources(sizes: dict[int, list[dict]]) -> str:
    columns = [aims.resources(lines) for lines in sizes.values()]
    names = dict.fromkeys(name for column in reversed(columns) for name in column)
    rows = [[name, *(column.get(name, "not run") for column in columns)] for name in names]
    return tabulate(rows, ["", *(f"{workers} workers" for workers in sizes)], tablefmt="github")


def cell(true: float, false: float) -> str:
    if math.isnan(true):
        return "not run"
    return f"{true:.1f} s, " + ("not run" if math.isnan(false) else f"{false / true:.2f}x")


def efficiency(sizes: dict[int, list[dict]], queries: tuple[str, ...]) -> list[float]:
    """The time on the smallest cluster over the time on each, with true statistics."""
    totals = [aims.total(lines, queries, True) for lines in sizes.values()]
    return [totals[0] / total for total in totals]


def plot(sizes: dict[int, list[dict]], file: Path) -> None:
    figure = Figure(figsize=(7, 3.8), layout="constrained")
    axes, workers = figure.subplots(), list(sizes)
    for query in JOINS:
        axes.plot(workers, efficiency(sizes, (query,)), ".-", linewidth=0.8, label=query)
    axes.plot(
        workers, efficiency(sizes, JOINS), "o-", color="black", linewidth=2.5, label="all five"
    )
    axes.plot(*zip(*_TARGETS.items(), strict=True), "x", color="black", label="targets")
    axes.set(xscale="log", ylim=(0, 1.15), xlabel="one-core workers, each with 180 million rows")
    axes.set(ylabel=f"efficiency, against {workers[0]} workers")
    ticks = sorted({*workers, *_TARGETS})
    axes.set_xticks(ticks, map(str, ticks))
    axes.minorticks_off()
    axes.yaxis.set_major_formatter("{x:.0%}")
    axes.legend(fontsize="small", frameon=False, loc="upper right", ncols=2)
    figure.savefig(file, metadata={"Date": None} if file.suffix == ".svg" else None)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", type=Path, nargs="+")
    parser.add_argument("--plot", type=Path)
    options = parser.parse_args()
    runs = [list(map(json.loads, file.read_text().splitlines())) for file in options.files]
    sizes = dict(sorted((lines[0]["workers"], lines) for lines in runs))
    small, large = sizes[min(sizes)], sizes[max(sizes)]
    heads = ["", f"{max(sizes)} workers", "Aim", ""]
    verdicts = tabulate(aims.verdicts(small, large), heads, "github", disable_numparse=True)
    steps = [
        (it, lines) for lines in sizes.values() for it in dict.fromkeys(it["step"] for it in lines)
    ]
    times = "\n".join(filter(None, (time_table.of_step(*it) for it in steps)))
    print(verdicts, table(sizes), table_of_resources(sizes), times, sep="\n\n")
    if options.plot:
        plot(sizes, options.plot)


if __name__ == "__main__":
    main()
