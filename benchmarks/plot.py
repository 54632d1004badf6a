"""Draws each query's worst regret, with adaptation on and off, in a panel for each suite.

scripts/python -m benchmarks.plot regret.svg journal/results/{tpch,freight}-20-regret.csv
"""

import sys
from pathlib import Path

import matplotlib
from matplotlib.figure import Figure
from matplotlib.ticker import FuncFormatter, LogLocator, NullFormatter

from benchmarks import medians
from benchmarks.report import PROMISED_REGRET
from benchmarks.results import Results

# The part of the benchmark, its `adaptive` setting, a colour, and a shift from the query's tick.
_SERIES = [("static", "off", "#d55e00", -0.1), ("regret", "on", "#0072b2", 0.1)]


def draw(benchmarks: list[Results], path: Path) -> None:
    suites: dict[str, list[Results]] = {}
    for results in benchmarks:
        suites.setdefault(results.setup["suite"], []).append(results)
    figure = Figure(figsize=(10, 3.8 * len(suites)), layout="constrained")
    panels = figure.subplots(len(suites), squeeze=False).flat
    for axes, suite in zip(panels, suites, strict=True):
        _draw_suite(axes, suite, suites[suite])
    save(figure, path)


def save(figure: Figure, path: Path) -> None:
    """The same figure makes the same file, with its text as text."""
    with matplotlib.rc_context({"svg.fonttype": "none", "svg.hashsalt": "pivotwell"}):
        figure.savefig(path, metadata={"Date": None})


def _draw_suite(axes, suite: str, benchmarks: list[Results]) -> None:
    queries = sorted({query for results in benchmarks for query in results.queries})
    for part, adaptive, colour, shift in _SERIES:
        for results in (results for results in benchmarks if part in results.setup["parts"]):
            ratios = [max(results.regrets(query, adaptive)) for query in results.queries]
            label = f"adaptive = {adaptive}, scale {results.setup['scale']:g}: worst {max(ratios)}"
            for exact, marker, text in ((True, "o", label), (False, "^", "gave up: at least")):
                if dots := [ratio for ratio in ratios if ratio.exact == exact]:
                    x = [queries.index(dot.query) + shift for dot in dots]
                    axes.plot(x, [dot.value for dot in dots], marker, c=colour, ms=5, label=text)
    axes.axhline(PROMISED_REGRET, color="grey", ls="--", lw=1, label=f"{PROMISED_REGRET}x")
    axes.set_title(suite, loc="left")
    axes.set_ylabel("worst time with false statistics\nover time with true ones")
    axes.set_yscale("log")
    axes.yaxis.set_major_locator(LogLocator(subs=(1, 2, 5)))
    axes.yaxis.set_major_formatter(FuncFormatter(lambda value, _: f"{value:g}x"))
    axes.yaxis.set_minor_formatter(NullFormatter())
    axes.set_xticks(range(len(queries)), queries, rotation=60, ha="right", fontsize=7)
    axes.spines[["top", "right"]].set_visible(False)
    axes.legend(frameon=False, fontsize=8, ncols=4, loc="lower right", bbox_to_anchor=(1, 1))


if __name__ == "__main__":
    draw([medians.load(Path(path)) for path in sys.argv[2:]], Path(sys.argv[1]))
