#!/usr/bin/python3
"""Print a Markdown table and write an SVG plot from CSV files that planning_baselines printed."""

import argparse
import csv
from html import escape
from pathlib import Path

Results = dict[str, list[dict[str, str]]]  # The rows of each network.

COLORS = ["#bbbbbb", "#888888", "#e69f00", "#0072b2", "#56b4e9", "#009e73", "#222222"]
LABEL_WIDTH = 120
PANEL_WIDTH = 300
PANEL_GAP = 50
LEGEND_WIDTH = 170
BAR_HEIGHT = 11
HEADER_HEIGHT = 30


def format_table(results: Results) -> str:
    lines = [["Method", *results], ["---"] * (len(results) + 1)]
    for rows in zip(*results.values()):
        lines.append([rows[0]["method"], *(f"{row['minimum']} / {row['total']}" for row in rows)])
    return "\n".join(f"| {' | '.join(cells)} |" for cells in lines)


def draw_text(left: float, baseline: float, text: str, size: int = 12) -> str:
    return f'<text x="{left:.0f}" y="{baseline:.0f}" font-size="{size}">{escape(text)}</text>'


def draw_bar(left: float, top: float, width: float, color: str, label: str) -> str:
    size = f'width="{width:.1f}" height="{BAR_HEIGHT - 1}"'
    text = draw_text(left + width + 4, top + BAR_HEIGHT - 2, label, size=10)
    return f'<rect x="{left}" y="{top}" {size} fill="{color}"/>{text}'


def draw_plot(results: Results) -> str:
    group_height = (len(COLORS) + 1) * BAR_HEIGHT
    lefts = {"minimum": LABEL_WIDTH, "total": LABEL_WIDTH + PANEL_WIDTH + PANEL_GAP}
    legend_left = lefts["total"] + PANEL_WIDTH + PANEL_GAP
    elements = ['<rect width="100%" height="100%" fill="white"/>']
    elements += [draw_text(left, 18, f"{name.title()} coverage") for name, left in lefts.items()]
    for group, (network, rows) in enumerate(results.items()):
        group_top = HEADER_HEIGHT + group * group_height
        elements.append(draw_text(8, group_top + group_height / 2, network))
        for index, (row, color) in enumerate(zip(rows, COLORS)):
            top = group_top + index * BAR_HEIGHT
            for name, left in lefts.items():
                width = PANEL_WIDTH * float(row[name])
                elements.append(draw_bar(left, top, width, color, row[name]))
            if group == 0:
                elements.append(draw_bar(legend_left, top, BAR_HEIGHT, color, row["method"]))
    height = HEADER_HEIGHT + len(results) * group_height
    attributes = f'width="{legend_left + LEGEND_WIDTH}" height="{height}" font-family="sans-serif"'
    return "\n".join(
        [f'<svg xmlns="http://www.w3.org/2000/svg" {attributes}>', *elements, "</svg>\n"]
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tables", type=Path, nargs="+", help="one NETWORK.csv for each network")
    parser.add_argument("--plot", type=Path, required=True)
    arguments = parser.parse_args()
    results = {
        path.stem: list(csv.DictReader(path.read_text().splitlines())) for path in arguments.tables
    }
    arguments.plot.write_text(draw_plot(results))
    print(format_table(results))


if __name__ == "__main__":
    main()
