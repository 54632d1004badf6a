"""Draws each query's regret: a dot for every lie, with adaptation on and off."""

from pathlib import Path

import matplotlib
from matplotlib.figure import Figure
from matplotlib.ticker import FuncFormatter, LogLocator, NullFormatter

from benchmarks.report import PROMISED_REGRET
from benchmarks.results import Results

# The part of the benchmark, its `adaptive` setting, a colour, and a shift from the query's tick.
_SERIES = [("static", "off", "#d55e00", -0.15), ("regret", "on", "#0072b2", 0.15)]


def draw(suites: list[Results], path: Path) -> None:
    figure = Figure(figsize=(10, 3.8 * len(suites)), layout="constrained")
    for axes, results in zip(figure.subplots(len(suites), squeeze=False).flat, suites, strict=True):
        _draw_suite(axes, results)
    with matplotlib.rc_context({"svg.fonttype": "none", "svg.hashsalt": "pivotwell"}):
        figure.savefig(path, metadata={"Date": None})


def _draw_suite(axes, results: Results) -> None:
    queries = results.queries
    for part, adaptive, colour, shift in _SERIES:
        if part not in results.setup["parts"]:
            continue
        ratios = [ratio for query in queries for ratio in results.regrets(query, adaptive)]
        labels = {True: f"adaptive = {adaptive}, worst {max(ratios)}", False: "gave up: at least"}
        for exact, marker in ((True, "o"), (False, "^")):
            if dots := [ratio for ratio in ratios if ratio.exact == exact]:
                x, y = [queries.index(dot.query) + shift for dot in dots], [d.value for d in dots]
                axes.plot(x, y, marker, color=colour, ms=4, alpha=0.6, label=labels[exact])
    axes.axhline(PROMISED_REGRET, color="grey", ls="--", lw=1, label=f"{PROMISED_REGRET}x")
    axes.set_title("{suite} at scale {scale:g}".format(**results.setup), loc="left")
    axes.set_ylabel("time with false statistics\nover time with true ones")
    axes.set_yscale("log")
    axes.yaxis.set_major_locator(LogLocator(subs=(1, 2, 5)))
    axes.yaxis.set_major_formatter(FuncFormatter(lambda value, _: f"{value:g}x"))
    axes.yaxis.set_minor_formatter(NullFormatter())
    axes.set_xticks(range(len(queries)), queries, rotation=60, ha="right", fontsize=7)
    axes.spines[["top", "right"]].set_visible(False)
    axes.legend(frameon=False, fontsize=8, ncols=4, loc="lower right", bbox_to_anchor=(1, 1))
