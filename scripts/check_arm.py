"""`make test-arm64`: boots an emulated Arm machine with the package, and compares its pictures' ids with this one's.

It emulates a whole machine, since the extractor reads nothing without a kernel that confines it.
"""

import argparse
import hashlib
import json
import os
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from demo import wallpapers
from local_network import PROGRAM, running_network

# Each as libvips is told to save it.
FORMS = {
    "baseline.jpg": "[Q=85]",
    "progressive.jpg": "[Q=92,interlace]",
    "plain.png": "",
    "plain.gif": "",
    "lossy.webp": "",
    "lossless.webp": "[lossless,effort=0]",
    "jp2k.tif": "[compression=jp2k,tile]",
    "jpeg.tif": "[compression=jpeg]",
    "plain.heic": "",
    "plain.avif": "[effort=0]",
    "lossy.jp2": "",
    "lossy.jxl": "[effort=3]",
    "lossless.jp2": "[lossless]",
    "cmyk.jpg": "",
    "p3.jpg": "",
}
PROFILES = ("cmyk", "p3")
CORES = min(len(os.sched_getaffinity(0)), 8)

# The digest covers the descriptors, of which the id is a hash. docs/formats/features.md has their place.
INIT = """#!/bin/busybox sh
/bin/busybox --install -s /bin 2>/dev/null
export HOME=/tmp PATH=/usr/bin:/bin
mkdir -p /proc /sys /dev /tmp
mount -t proc proc /proc; mount -t sysfs sys /sys; mount -t devtmpfs dev /dev
ip link set lo up
cd /pictures
ls | xargs -n 1 -P {cores} sh -c 'mosaic-extract $0 > /tmp/$0 && count=$(od -An -tu2 -j16 -N2 /tmp/$0) &&
  echo digest $0 $(tail -c +25 /tmp/$0 | head -c $((128 * count)) | sha256sum)'
mosaic cluster up --dir /tmp/network --peers 3
export MOSAIC_TOKEN=$(cat /tmp/network/token)
mosaic publish --peer http://127.0.0.1:7101 {published} 2>&1 | cat
echo answer $(mosaic search --json --peer http://127.0.0.1:7103 {published})
poweroff -f
"""


def make_forms(photograph: Path, folder: Path) -> None:
    stem = re.sub(r"\W", "", photograph.stem, flags=re.A)[:16]
    (folder / f"{stem}-original.jpg").write_bytes(photograph.read_bytes())
    for form, options in FORMS.items():
        profile = ["--export-profile", Path(form).stem] if form.startswith(PROFILES) else []
        target = f"{folder}/{stem}-{form}{options}"
        subprocess.run(["vips", "thumbnail", photograph, target, "1100", *profile], check=True)
    subprocess.run(["vips", "colourspace", f"{stem}-plain.png", f"{stem}-deep.png", "rgb16"], cwd=folder, check=True)


def digest_here(picture: Path) -> str:
    features = subprocess.check_output([PROGRAM.with_name("mosaic-extract"), picture])
    return hashlib.sha256(features[24 : 24 + 128 * int.from_bytes(features[16:18], "little")]).hexdigest()


def boot(system: Path, own_files: Path) -> str:
    """Returns what the machine printed. It has no network."""
    disk = own_files.with_name("initrd")
    for folder in (system, own_files):
        pack = "find . -path ./lib/modules -prune -o -path ./boot -prune -o -print | cpio --quiet -o -H newc"
        with disk.open("ab") as archive:
            subprocess.run(pack, shell=True, cwd=folder, stdout=archive, check=True)
    (kernel,) = system.glob("boot/vmlinuz-*")
    machine = ["-machine", "virt", "-cpu", "cortex-a72", "-smp", str(CORES), "-m", "6G", "-nic", "none"]
    start = ["-kernel", str(kernel), "-initrd", str(disk), "-append", "quiet panic=-1", "-no-reboot", "-nographic"]
    return subprocess.check_output(["qemu-system-aarch64", *machine, *start], stdin=subprocess.DEVNULL, text=True)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("system", type=Path, help="a kernel, busybox and the package's dependencies, unpacked")
    parser.add_argument("package", type=Path)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(CORES) as pool:
        root = Path(scratch) / "root"
        subprocess.run(["dpkg-deb", "--extract", arguments.package, root], check=True)
        (root / "pictures").mkdir()
        list(pool.map(lambda photograph: make_forms(photograph, root / "pictures"), wallpapers()))
        pictures = sorted((root / "pictures").iterdir())
        here = {picture.name: digest for picture, digest in zip(pictures, pool.map(digest_here, pictures), strict=True)}
        with running_network(3) as network:
            network.peers[0].run("publish", pictures[0])
            (expected,) = network.peers[1].ask("search", pictures[0])["results"]
        (root / "init").write_text(INIT.format(cores=CORES, published=pictures[0].name))
        (root / "init").chmod(0o755)
        printed = boot(arguments.system, root)

    print(re.sub(r"^(digest|answer) .*\n", "", printed, flags=re.M))
    there = dict(re.findall(r"^digest (\S+) (\w+)", printed, flags=re.M))
    for form in ("original.jpg", "deep.png", *FORMS):
        alike = [there.get(name) == digest for name, digest in here.items() if name.endswith(f"-{form}")]
        print(f"{form:16} {sum(alike)} of {len(alike)} have the same id")
    answers = re.findall(r"^answer (\{.*)", printed, flags=re.M)
    found = [result["id"] for answer in answers for result in json.loads(answer).get("results", [])]
    print(f"A network of three found {found} on Arm, and {expected['id']} here.")
    return 0 if there == here and found == [expected["id"]] else 1


if __name__ == "__main__":
    sys.exit(main())
