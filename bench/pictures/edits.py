"""The edits that people make to pictures. Each takes and returns 8-bit BGR."""

from collections.abc import Callable, Sequence
from typing import Any

import cv2
import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray

Picture = NDArray[Any]
Edit = Callable[[Picture, Generator], Picture]

CREDIT = ("(c) 2021 Metropolitan Picture Library, all rights reserved", "Photo: J. Quackenbush / inv. no. 1975.1.186")


def scaled(picture: Picture, factor: float) -> Picture:
    method = cv2.INTER_AREA if factor < 1 else cv2.INTER_CUBIC
    return np.asarray(cv2.resize(picture, None, fx=factor, fy=factor, interpolation=method))


def jpeg(picture: Picture, quality: int) -> Picture:
    return np.asarray(cv2.imdecode(cv2.imencode(".jpg", picture, [cv2.IMWRITE_JPEG_QUALITY, quality])[1], 1))


def crop(picture: Picture, area: float, rng: Generator) -> Picture:
    height, width = (int(side * area**0.5) for side in picture.shape[:2])
    top, left = rng.integers(picture.shape[0] - height + 1), rng.integers(picture.shape[1] - width + 1)
    return picture[top : top + height, left : left + width]


def turn(picture: Picture, degrees: float) -> Picture:
    """On a canvas that holds all of it."""
    height, width = picture.shape[:2]
    matrix = cv2.getRotationMatrix2D((width / 2, height / 2), degrees, 1)
    size = np.abs(matrix[:, :2]) @ [width, height]
    matrix[:, 2] += (size - [width, height]) / 2
    return np.asarray(cv2.warpAffine(picture, matrix, size.astype(int)))


def tilt(picture: Picture, amount: float, rng: Generator) -> Picture:
    """Moves each corner by up to `amount` of the picture's size."""
    height, width = picture.shape[:2]
    corners = np.array([[0, 0], [width, 0], [width, height], [0, height]], np.float32)
    moved = (corners + rng.uniform(-amount, amount, (4, 2)) * [width, height]).astype(np.float32)
    matrix = cv2.getPerspectiveTransform(corners, moved)
    return np.asarray(cv2.warpPerspective(picture, matrix, (width, height), borderMode=cv2.BORDER_REPLICATE))


def recolour(picture: Picture, rng: Generator) -> Picture:
    """A turn of the hues, another saturation, a colour cast and a gamma curve."""
    hsv = cv2.cvtColor(picture, cv2.COLOR_BGR2HSV).astype(np.float32)
    hsv[..., 0] = (hsv[..., 0] + rng.uniform(-30, 30)) % 180
    hsv[..., 1] = np.minimum(hsv[..., 1] * rng.uniform(0, 1.6), 255)
    cast = cv2.cvtColor(hsv.astype(np.uint8), cv2.COLOR_HSV2BGR) / 255 * rng.uniform(0.7, 1, 3)
    return np.asarray(255 * cast ** rng.uniform(0.55, 1.8), np.uint8)


def write(picture: Picture, text: str, left: float, base: float, width: float, grey: int, weight: float = 1.6) -> None:
    """Position and width are fractions of the picture."""
    font = cv2.FONT_HERSHEY_DUPLEX
    size = width * picture.shape[1] / cv2.getTextSize(text, font, 1, 1)[0][0]
    origin = int(left * picture.shape[1]), int(base * picture.shape[0])
    cv2.putText(picture, text, origin, font, size, (grey,) * 3, max(1, round(weight * size)), cv2.LINE_AA)


def caption_bar(picture: Picture, _: Generator) -> Picture:
    """Two lines of credit on a white bar below the picture."""
    bar = np.full((picture.shape[1] // 7, picture.shape[1], 3), 255, np.uint8)
    write(bar, CREDIT[0], 0.02, 0.38, 0.96, 0)
    write(bar, CREDIT[1], 0.02, 0.85, 0.9, 0)
    return np.vstack([picture, bar])


def meme(picture: Picture, _: Generator) -> Picture:
    """Large outlined letters over the top and the bottom."""
    picture = picture.copy()
    for text, base in (("WHEN YOU FINALLY GET", 0.13), ("TO THE MUSEUM AT FIVE", 0.95)):
        write(picture, text, 0.04, base, 0.92, 0, 6)
        write(picture, text, 0.04, base, 0.92, 255, 2)
    return picture


def blend_marks(picture: Picture, places: Sequence[tuple[float, float]], width: float, opacity: float) -> Picture:
    marked = picture.copy()
    for left, base in places:
        write(marked, "(c) StockPix", left, base, width, 255, 3)
    return np.asarray(cv2.addWeighted(marked, opacity, picture, 1 - opacity, 0))


def watermark(picture: Picture, _: Generator) -> Picture:
    return blend_marks(picture, [(0.12, 0.54)], 0.76, 0.65)


def tiled_watermark(picture: Picture, _: Generator) -> Picture:
    places = [(0.03 + 0.34 * column - 0.17 * (row % 2), 0.12 + 0.2 * row) for row in range(5) for column in range(4)]
    return blend_marks(picture, places, 0.26, 0.5)


def colour_chart(picture: Picture, _: Generator) -> Picture:
    """Numbered patches and a ruler beside the picture, as in a museum's master scan."""
    chart = np.full((600, 170, 3), 30, np.uint8)
    for number, colour in enumerate(np.random.default_rng(1).integers(40, 256, (24, 3)).tolist()):
        left, top = 45 + 60 * (number % 2), 8 + 49 * (number // 2)
        cv2.rectangle(chart, (left, top), (left + 52, top + 41), colour, cv2.FILLED)
        cv2.putText(chart, str(number + 1), (left + 5, top + 28), cv2.FONT_HERSHEY_SIMPLEX, 0.7, (0, 0, 0), 2)
    for tick in range(60):
        cv2.line(chart, (0, 10 * tick), (14 if tick % 5 else 32, 10 * tick), (255, 255, 255), 2)
    height = picture.shape[0]
    return np.hstack([picture, cv2.resize(chart, (170 * height // 600, height), interpolation=cv2.INTER_AREA)])


def badge(picture: Picture, _: Generator) -> Picture:
    """An opaque seal in the middle, two fifths as high as the picture."""
    seal = np.full((300, 300, 3), 240, np.uint8)
    cv2.circle(seal, (150, 150), 138, (40, 40, 160), 14)
    for text, base in (("CITY", 0.33), ("ARCHIVE", 0.57), ("No. 4718", 0.77)):
        write(seal, text, 0.5 - 0.043 * len(text), base, 0.086 * len(text), 20, 3)
    side = min(picture.shape[:2]) * 2 // 5
    top, left = ((length - side) // 2 for length in picture.shape[:2])
    picture = picture.copy()
    picture[top : top + side, left : left + side] = cv2.resize(seal, (side, side), interpolation=cv2.INTER_AREA)
    return picture


def sticker(picture: Picture, rng: Generator, wide: float = 0.25, high: float = 0.25) -> Picture:
    """An opaque label anywhere. Its size is in fractions of the picture."""
    picture = picture.copy()
    height, width = int(high * picture.shape[0]), int(wide * picture.shape[1])
    top, left = rng.integers(picture.shape[0] - height + 1), rng.integers(picture.shape[1] - width + 1)
    label = np.full((height, width, 3), rng.integers(0, 200, 3), np.uint8)
    write(label, "SALE" if wide < 0.5 else "Prints for sale here", 0.1, 0.65, 0.8, 255, 3)
    picture[top : top + height, left : left + width] = label
    return picture


def frame(picture: Picture, _: Generator, border: float = 0.125) -> Picture:
    """Always the same carved gilt frame, `border` of the picture wide on each side."""
    carving = np.full((800, 800, 3), (40, 130, 175), np.uint8)
    rng = np.random.default_rng(2)
    for _leaf in range(2500):
        shade = (np.array([60, 190, 240]) * rng.uniform(0.1, 1.05)).tolist()
        axes = rng.integers(3, 17, 2).tolist()
        cv2.ellipse(carving, rng.integers(0, 800, 2).tolist(), axes, rng.uniform(0, 180), 0, 360, shade, cv2.FILLED)
    height, width = picture.shape[:2]
    top, left = int(height * border), int(width * border)
    framed = cv2.resize(carving, (width + 2 * left, height + 2 * top), interpolation=cv2.INTER_AREA)
    framed[top : top + height, left : left + width] = picture
    return np.asarray(framed)


def on_wall(pictures: Sequence[Picture], rng: Generator) -> Picture:
    """A tilted, unevenly lit, noisy photograph of the pictures framed side by side, each with a label."""
    bay = 1000 if len(pictures) == 1 else 700
    wall = np.full((800, bay * len(pictures), 3), (196, 206, 212), np.uint8)
    wall[740:] = (50, 75, 110)
    for number, picture in enumerate(pictures):
        framed = frame(picture, rng)
        framed = scaled(framed, min(rng.uniform(0.62, 0.8) * bay / framed.shape[1], 580 / framed.shape[0]))
        height, width = framed.shape[:2]
        top, left = 370 - height // 2, bay * number + (bay - width) // 2
        wall[top : top + height, left : left + width] = framed
        write(wall, "Oil on canvas, 1887", left / wall.shape[1], (top + height + 35) / 800, 150 / wall.shape[1], 40)
    light = np.linspace(rng.uniform(0.6, 1.1), rng.uniform(0.6, 1.1), wall.shape[1])[None, :, None]
    photograph = cv2.GaussianBlur(tilt(wall, 0.1, rng), (0, 0), 0.9) * light + rng.normal(0, 3, wall.shape)
    return jpeg(np.clip(photograph, 0, 255).astype(np.uint8), 70)


def rescan(picture: Picture, rng: Generator) -> Picture:
    """A little askew, at another size and brightness, and with noise."""
    scan = scaled(tilt(picture, 0.02, rng), rng.uniform(0.5, 1)) * rng.uniform(0.8, 1.05)
    return jpeg(np.clip(scan + rng.normal(0, 4, scan.shape), 0, 255).astype(np.uint8), 75)


def bent(picture: Picture, amount: float) -> Picture:
    """By a lens that moves the corners in by about that share of their distance from the middle."""
    height, width = picture.shape[:2]
    radius = np.hypot(width, height) / 2
    camera = np.array([[radius, 0, width / 2], [0, radius, height / 2], [0, 0, 1]])
    return np.asarray(cv2.undistort(picture, camera, np.array([amount, 0, 0, 0])))


def through_lens(picture: Picture, rng: Generator) -> Picture:
    return rescan(bent(picture, rng.uniform(-0.02, 0.02)), rng)


def from_the_side(picture: Picture, degrees: float) -> Picture:
    """As a camera sees it that stands so far to one side, at one and a half times the picture's width."""
    height, width = picture.shape[:2]
    cosine, sine, distance = np.cos(np.radians(degrees)), np.sin(np.radians(degrees)), 1.5 * width
    centring = np.array([[1, 0, -width / 2], [0, 1, -height / 2], [0, 0, 1]])
    matrix = np.linalg.inv(centring) @ [[cosine, 0, 0], [0, 1, 0], [sine / distance, 0, 1]] @ centring
    return np.asarray(cv2.warpPerspective(picture, matrix, (width, height), borderMode=cv2.BORDER_REPLICATE))


def in_gallery(picture: Picture, rng: Generator) -> Picture:
    """Harder than `on_wall`, as real photographs are: a wide lens, glare, dim light, and some oval frames."""
    picture = scaled(picture, 520 / max(picture.shape))
    across, down = np.meshgrid(*(np.linspace(-1, 1, side) for side in picture.shape[1::-1]))
    glare = np.exp(-((across - rng.uniform(-1, 1)) ** 2 + (down - rng.uniform(-1, 0.5)) ** 2) / rng.uniform(0.1, 0.8))
    light = rng.uniform(0.3, 1) * (picture / 255) ** rng.uniform(0.8, 1.6) + rng.uniform(0, 0.5) * glare[..., None]
    canvas = (255 * light.clip(0, 1)).astype(np.uint8)
    if rng.random() < 0.2:
        corners = np.hypot(across, down) > rng.uniform(1, 1.2)
        canvas[corners] = cv2.resize(frame(canvas[:1, :1], rng, 400), across.shape[::-1])[corners]
    framed = frame(canvas, rng, rng.uniform(0.02, 0.12))
    wall = cv2.copyMakeBorder(framed, *rng.integers(15, 110, 4), cv2.BORDER_CONSTANT, value=(170, 185, 195))
    seen = bent(tilt(from_the_side(wall, rng.normal(0, 18)), 0.04, rng), 0.3 * rng.random() ** 3)
    photograph = cv2.GaussianBlur(seen, (0, 0), rng.uniform(0.7, 2.5)) + rng.normal(0, 3, seen.shape)
    return jpeg(np.clip(photograph, 0, 255).astype(np.uint8), 60)


def squeezed(picture: Picture, factor: float) -> Picture:
    return np.asarray(cv2.resize(picture, None, fx=factor, fy=1, interpolation=cv2.INTER_AREA))


def stereo_card(picture: Picture, rng: Generator) -> Picture:
    """The picture on a mount, beside itself as the other eye sees it."""
    height, width = picture.shape[:2]
    rows, columns = np.mgrid[:height, :width].astype(np.float32)
    depth = cv2.resize(rng.random((4, 4), np.float32), (width, height), interpolation=cv2.INTER_CUBIC) + rows / height
    other = cv2.remap(picture, columns + 0.02 * width * depth, rows, cv2.INTER_LINEAR, borderMode=cv2.BORDER_REFLECT)
    views = [cv2.copyMakeBorder(view, 40, 40, 15, 15, 0, value=(130, 190, 214)) for view in (picture, other)]
    return np.hstack(views[:: rng.choice([-1, 1])])


def colour_negative(picture: Picture, rng: Generator) -> Picture:
    """As a camera sees a film on a light table: flat, and through the orange mask."""
    mask = rng.uniform([0.3, 0.52, 0.8], [0.55, 0.7, 1])
    return np.asarray(255 * mask * (1 + picture / 40) ** -rng.uniform(0.35, 0.65), np.uint8)


# What many unrelated pictures may have in common.
OVERLAYS: dict[str, Edit] = {
    "caption": caption_bar,
    "meme": meme,
    "frame": frame,
    "watermark": watermark,
    "tiled_watermark": tiled_watermark,
    "colour_chart": colour_chart,
    "wall": lambda picture, rng: on_wall([picture], rng),
    "wide_frame": lambda picture, rng: frame(picture, rng, border=0.4),
    "badge": badge,
}

EDITS: dict[str, Edit] = {
    "easy": lambda picture, rng: jpeg(scaled(crop(picture, 0.8, rng), 0.7), 60),
    "quarter_crop": lambda picture, rng: crop(picture, 0.25, rng),
    "reduced_to_160": lambda picture, _: scaled(picture, 160 / max(picture.shape)),
    "jpeg_10": lambda picture, _: jpeg(picture, 10),
    "turned": lambda picture, rng: turn(picture, rng.uniform(0, 360)),
    "mirrored": lambda picture, rng: crop(picture, 0.9, rng)[:, ::-1],
    "recoloured": recolour,
    "combined": lambda picture, rng: jpeg(recolour(crop(tilt(picture, 0.12, rng), 0.4, rng), rng), 25),
    **OVERLAYS,
    "wall_from_35_degrees": lambda picture, rng: from_the_side(on_wall([picture], rng), 35),
    "lens": through_lens,
    "sticker": sticker,
    "large_sticker": lambda picture, rng: sticker(picture, rng, *rng.uniform(0.28, 0.45, 2)),
    "banner": lambda picture, rng: sticker(picture, rng, 1, rng.uniform(0.12, 0.25)),
}
