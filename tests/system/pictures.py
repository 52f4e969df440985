"""Pictures drawn in code. Different seeds give unrelated ones."""

import io
import random
from pathlib import Path

import numpy as np
from PIL import Image, ImageDraw, ImageEnhance, ImageFilter


def colour(chance):
    return tuple(chance.randrange(256) for _ in range(3))


def picture(seed, size=(480, 360)):
    chance = random.Random(seed)
    image = Image.new("RGB", size, colour(chance))
    pen = ImageDraw.Draw(image)
    for _ in range(160):
        x, y, reach = chance.randrange(size[0]), chance.randrange(size[1]), chance.randrange(8, 60)
        corners = [(x + chance.randint(-reach, reach), y + chance.randint(-reach, reach)) for _ in range(4)]
        pen.polygon(corners, colour(chance))
    return image


def detailed(seed, size=(480, 360)):
    """Its shapes grow with its size, and fill an image's 300 descriptors."""
    chance = np.random.default_rng(seed)
    image = Image.new("RGB", size, (128, 128, 128))
    pen = ImageDraw.Draw(image)
    for _ in range(400):
        x, y = chance.integers(0, size[0]), chance.integers(0, size[1])
        w, h = chance.integers(max(size) // 80, max(size) // 8, 2)
        shape = pen.ellipse if chance.random() < 0.5 else pen.rectangle
        shape([x - w // 2, y - h // 2, x + w // 2, y + h // 2], fill=tuple(map(int, chance.integers(0, 256, 3))))
    return image.filter(ImageFilter.GaussianBlur(0.7))


def rescan(image):
    """The same picture with another id."""
    return ImageEnhance.Brightness(image.crop((5, 4, image.width - 6, image.height - 3))).enhance(1.06)


def save(path, first, *later_pages, **options):
    path = Path(path)
    path.parent.mkdir(parents=True, exist_ok=True)
    first.save(path, **({"save_all": True, "append_images": later_pages} if later_pages else {}), **options)
    return path


def encoded(image, kind="JPEG", **options):
    image.save(file := io.BytesIO(), kind, **options)
    return file.getvalue()
