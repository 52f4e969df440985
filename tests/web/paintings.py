"""Pictures that the browser tests paint for themselves."""

import random
import subprocess

ROOFS = ["#a8432c", "#7c3626", "#c9683a", "#4b4f63"]
WALLS = ["#f4e7c8", "#f0c987", "#e8b4a0", "#ffffff", "#b9d3d9", "#e3d26f"]
TREES = ["#24573a", "#35703f", "#1d4534", "#5d8a3a"]


def house(draw, x, y):
    width, height = draw.randint(34, 70), draw.randint(28, 66)
    yield f'<rect x="{x}" y="{y - height}" width="{width}" height="{height}" fill="{draw.choice(WALLS)}"/>'
    yield f'<path d="M{x - 5} {y - height}h{width + 10}l-{width // 2 + 5} -{draw.randint(14, 30)}z" '
    yield f'fill="{draw.choice(ROOFS)}"/>'
    for _ in range(draw.randint(1, 4)):
        left, top = x + draw.randint(3, width - 12), y - draw.randint(14, height - 3)
        yield f'<rect x="{left}" y="{top}" width="8" height="{draw.randint(8, 14)}" fill="#2b3445"/>'


def village(seed):
    """SVG shapes that fill 800 x 600."""
    draw = random.Random(seed)
    shapes = [f'<rect width="800" height="600" fill="{draw.choice(["#9cc9e8", "#f3c9a0", "#b7c4ea"])}"/>']
    shapes.append(f'<circle cx="{draw.randint(80, 720)}" cy="80" r="42" fill="#ffe07a"/>')
    for _ in range(14):
        shapes.append(f'<ellipse cx="{draw.randint(0, 800)}" cy="{draw.randint(25, 170)}" ')
        shapes.append(f'rx="{draw.randint(25, 70)}" ry="{draw.randint(8, 18)}" fill="#fff" opacity=".8"/>')
    for row, ground in enumerate(["#7f9fa8", "#86ab6c", "#a6bb5e", "#6f9c52", "#c9b85f"]):
        level = 210 + 85 * row
        bend = draw.randint(-70, 40)
        shapes.append(f'<path d="M0 {level}q200 {bend} 400 0t400 0V600H0z" fill="{ground}"/>')
        for _ in range(15):
            x, y = draw.randint(-10, 790), level + draw.randint(20, 65)
            if draw.random() < 0.5:
                shapes.extend(house(draw, x, y))
            else:
                shapes.append(f'<ellipse cx="{x}" cy="{y - 24}" rx="{draw.randint(8, 20)}" ')
                shapes.append(f'ry="{draw.randint(16, 32)}" fill="{draw.choice(TREES)}"/>')
    return "".join(shapes)


def paint(path, shapes, view="0 0 800 600"):
    """`view` is the part to keep: left, top, width and height."""
    drawing = path.with_suffix(".svg")
    width, height = view.split()[2:]
    opening = f'<svg xmlns="http://www.w3.org/2000/svg" width="{width}" height="{height}" viewBox="{view}">'
    drawing.write_text(f"{opening}{shapes}</svg>")
    subprocess.run(["vips", "copy", drawing, path], check=True)
    return path


def mirrored(shapes):
    return f'<g transform="matrix(-1 0 0 1 800 0)">{shapes}</g>'


def on_wall(shapes):
    return (
        '<rect width="800" height="600" fill="#d9d2c5"/><rect y="550" width="800" height="50" fill="#6b4a32"/>'
        '<g transform="matrix(.62 .06 -.02 .66 165 60)">'
        '<rect x="-34" y="-34" width="868" height="668" fill="#b98a2e" stroke="#5e4213" stroke-width="10"/>'
        f'<svg width="800" height="600">{shapes}</svg></g>'
    )
