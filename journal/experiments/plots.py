"""Draws the plots of figures-of-0.4.0.md from that page's own tables, so that the two cannot disagree.

python3 journal/experiments/plots.py
"""

import re
from html import escape
from itertools import dropwhile, takewhile
from pathlib import Path

JOURNAL = Path(__file__).resolve().parent.parent
PAGE = JOURNAL / "figures-of-0.4.0.md"
WIDTH, LABEL_WIDTH, LONGEST_BAR, ROW_HEIGHT = 660, 230, 290, 24
NUMBER = re.compile(r"\d+(?:\.\d+)?")

def read_column(heading: str) -> dict[str, str]:
    """The cells under `heading`, by the first cell of their row."""
    lines = dropwhile(lambda line: f"| {heading} |" not in line, PAGE.read_text().splitlines())
    headings, _, *rows = ([cell.strip(" *") for cell in line.split("|")[1:-1]] for line in takewhile(bool, lines))
    return {row[0].replace("`", ""): row[headings.index(heading)] for row in rows}

def draw_bars(file: str, title: str, cells: dict[str, str]) -> None:
    """A cell is a median, optionally followed by the least and the most, which are drawn as a line."""
    numbers = {label: [float(number) for number in NUMBER.findall(cell)] for label, cell in cells.items()}
    scale = LONGEST_BAR / max(max(row) for row in numbers.values())
    parts = [
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{ROW_HEIGHT * (len(cells) + 2)}"'
        ' font-family="sans-serif" font-size="13">',
        '<rect width="100%" height="100%" fill="white"/>',
        f'<text x="8" y="20" font-weight="bold">{escape(title)}</text>',
    ]
    for place, (label, row) in enumerate(numbers.items()):
        y = ROW_HEIGHT * (place + 2)
        least, most = (LABEL_WIDTH + scale * value for value in (min(row), max(row)))
        colour = "#b5b5b5" if label.startswith("Faiss") else "#6fa3d6"
        parts += [
            f'<text x="{LABEL_WIDTH - 8}" y="{y}" text-anchor="end">{escape(label)}</text>',
            f'<rect x="{LABEL_WIDTH}" y="{y - 12}" width="{scale * row[0]:.0f}" height="16" fill="{colour}"/>',
            f'<path d="M{least:.0f} {y - 4}H{most:.0f}" stroke="black"/>',
            f'<text x="{most + 6:.0f}" y="{y}">{escape(cells[label])}</text>',
        ]
    (JOURNAL / file).write_text("\n".join([*parts, "</svg>\n"]))

if __name__ == "__main__":
    draw_bars("search-tail.svg", "Search p99 on 16 peers at half of peak load, ms", read_column("search p99, ms"))
    draw_bars("search-cpu.svg", "CPU for a search among 100,000 images, ms", read_column("CPU, ms"))
