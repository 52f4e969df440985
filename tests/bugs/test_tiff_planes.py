"""P1, P2, P5: a grey TIFF in planes is indexed as a viewer shows it, or refused."""

import io
import struct
from functools import partial

import numpy as np
from PIL import Image

from .peers import patiently
from .pictures import detailed, encoded

PICTURE = detailed(1, (300, 220)).convert("L")
GREY = np.array(PICTURE)[..., None] / 255
BANDS = np.dstack([GREY, GREY[::-1], GREY[:, ::-1]])
# The pixels, whether in tiles, and tags.
KINDS = {
    "float-bands": (BANDS.astype("f4"), False, {262: [1], 338: [0, 0]}),
    "signed-bands": ((BANDS * 32767).astype("i2"), False, {262: [1], 338: [0, 0]}),
    "white-is-zero-with-alpha": ((np.dstack([1 - GREY, GREY * 0 + 1]) * 255).astype("u1"), False, {262: [0], 338: [2]}),
    "one-band-of-16-bits-in-tiles": ((GREY * 65535).astype("u2"), True, {262: [1]}),
}


def tiff(pixels, in_tiles, tags):
    file, (height, width, channels), offsets, sizes = bytearray(b"II*\0\0\0\0\0"), pixels.shape, [], []
    padded = np.pad(pixels, ((0, -height % 128), (0, -width % 128), (0, 0))) if in_tiles else pixels
    across = 128 if in_tiles else width
    for plane in np.split(padded, channels, axis=2):
        for top in range(0, height, 128):
            for left in range(0, width, across):
                offsets.append(len(file))
                file += plane[top : top + 128, left : left + across].tobytes()
                sizes.append(len(file) - offsets[-1])
    fields = {256: [width], 257: [height], 258: [8 * pixels.itemsize] * channels, 259: [1], 277: [channels]}
    fields |= {284: [2], 339: [{"u": 1, "i": 2, "f": 3}[pixels.dtype.kind]] * channels, **tags}
    fields |= {322: [128], 323: [128], 324: offsets, 325: sizes} if in_tiles else {278: [128], 273: offsets, 279: sizes}
    entries = b""
    for tag, values in sorted(fields.items()):
        is_long = tag in (256, 257, 273, 279, 324, 325)
        data = struct.pack(f"<{len(values)}{'I' if is_long else 'H'}", *values)
        if len(data) > 4:
            file += data
            data = struct.pack("<I", len(file) - len(data))
        entries += struct.pack("<HHI4s", tag, 4 if is_long else 3, len(values), data)
    struct.pack_into("<I", file, 4, len(file))
    return bytes(file + struct.pack("<H", len(fields)) + entries + bytes(4))


def misread(site):
    """The kinds that are accepted, and whose thumbnail is not the picture."""
    peer, *_ = site.found(3)
    wrong = {}
    for name, kind in KINDS.items():
        answer = patiently(partial(peer.publish, tiff(*kind), name=name))
        if answer.status == 200:
            thumbnail = Image.open(io.BytesIO(peer.get(answer.body["id"], "/thumbnail").body))
            one, other = (np.array(i.convert("L").resize((24, 24), Image.BOX)).ravel() for i in (thumbnail, PICTURE))
            likeness = np.corrcoef(one, other)[0, 1]
            print(name, likeness, "found:", answer.body["id"] in peer.search(encoded(PICTURE, "PNG")).ids)
            wrong |= {name: round(likeness, 2)} if likeness < 0.9 else {}
    return wrong


def test_a_grey_tiff_in_planes_is_read_rightly_or_refused(site):
    assert not misread(site)
