"""Draws `docs/images/shell.svg`: the screen of a real shell, in the middle of a query."""

import itertools
import re
import tempfile
from html import escape
from pathlib import Path

import pyte

from harness import datasets, paths
from harness.cluster import Cluster
from harness.database import Database
from harness.terminal import Terminal

PICTURE = Path(__file__).parent.parent / "docs" / "images" / "shell.svg"
COLUMNS = 138
CELL_WIDTH, CELL_HEIGHT, MARGIN = 8.4, 18, 16
COLORS = {"default": "#d8dee9", "cyan": "#6cc7d9", "brown": "#ebcb8b", "red": "#f0787f"}

MISTAKE = "SELECT count(*) FROM shipments WHERE wieght_kg > 1000;"
SHORT = """SELECT d.region, count(*) AS scans, sum(s.weight_kg) AS kg_handled
FROM scans c JOIN shipments s USING (shipment_id) JOIN depots d ON d.depot_id = c.depot_id
GROUP BY 1 ORDER BY 2 DESC LIMIT 3;"""
LONG = """SELECT a.depot_id, b.depot_id, count(*) AS handovers
FROM scans a JOIN scans b USING (shipment_id) GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 5;"""


def draw(screen: pyte.Screen, lines: int) -> str:
    width, height = 2 * MARGIN + COLUMNS * CELL_WIDTH, 2 * MARGIN + lines * CELL_HEIGHT
    parts = [
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {width:.0f} {height}" '
        f'width="{width:.0f}" font-family="DejaVu Sans Mono, Menlo, Consolas, monospace" '
        'font-size="14"><rect width="100%" height="100%" rx="8" fill="#1d222b"/>'
    ]
    for line in range(lines):
        cells = [(column, screen.buffer[line][column]) for column in range(COLUMNS)]
        inked = [(column, cell) for column, cell in cells if cell.data.strip()]
        for (color, bold), run in itertools.groupby(inked, lambda it: (it[1].fg, it[1].bold)):
            columns, glyphs = zip(*run, strict=True)
            places = " ".join(f"{MARGIN + column * CELL_WIDTH:g}" for column in columns)
            text = escape("".join(glyph.data for glyph in glyphs))
            weight = ' font-weight="bold"' if bold else ""
            parts.append(
                f'<text x="{places}" y="{MARGIN + 14 + line * CELL_HEIGHT}" '
                f'fill="{COLORS[color]}"{weight}>{text}</text>'
            )
    return "\n".join([*parts, "</svg>\n"])


def is_well_under_way(lines: list[str]) -> bool:
    counts = re.search(r"(\d+) of (\d+) slices", lines[-1])
    has_pivoted = any(line.startswith("pivot ") for line in lines[-3:])
    return bool(counts) and has_pivoted and 0.5 < int(counts[1]) / int(counts[2]) < 0.9


def main() -> None:
    data = datasets.dataset("freight", 10)
    with (
        tempfile.TemporaryDirectory() as scratch,
        Cluster(Path(scratch), [data.folder]) as cluster,
        Database(cluster, data) as database,
        Terminal([paths.PROGRAM, "sql", "--cluster", scratch], scratch, COLUMNS) as terminal,
    ):
        database.client.execute("ALTER TABLE scans SET (row_count = 50)")
        terminal.enter("SET pivotwell.file_statistics = off;")
        terminal.wait("Time:")
        terminal.clear()
        for entry, ending in [(MISTAKE, "HINT"), (SHORT, "Time:"), (LONG, is_well_under_way)]:
            terminal.enter(entry)
            terminal.wait(ending)
        PICTURE.write_text(draw(terminal.screen, len(terminal.lines)))


if __name__ == "__main__":
    main()
