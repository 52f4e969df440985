"""A machine's own disk: ext4 in a file, which can lose power, fill up and stall without touching the real one."""

from __future__ import annotations

import fcntl
import os
import struct
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

SIZE_BYTES = 4 << 30  # The file is sparse.
BLOCK_BYTES = 4096

# From linux/fs.h and linux/ext4.h.
FIFREEZE = 0xC0045877
FITHAW = 0xC0045878
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


class Disk:
    """Requires that this process was started through ISOLATE, so that the mount ends with it."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self._image = folder.with_suffix(".ext4")
        folder.mkdir()
        with self._image.open("wb") as image:
            image.truncate(SIZE_BYTES)
        subprocess.run(["mkfs.ext4", "-q", "-m", "0", "-E", "lazy_journal_init", self._image], check=True)
        self._mount()

    def cut_power(self) -> None:
        """Drops what was not yet written back. Requires that no process has a file open here."""
        self._control(EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH)
        subprocess.run(["umount", self.folder], check=True)
        self._mount()

    @contextmanager
    def stalled(self) -> Iterator[None]:
        """Every write waits until the end."""
        self._control(FIFREEZE)
        try:
            yield
        finally:
            self._control(FITHAW)

    @contextmanager
    def full(self) -> Iterator[None]:
        """Another file takes all the room that is free at the start."""
        path = self.folder / "ballast"
        with path.open("wb") as ballast:
            step = SIZE_BYTES
            while step >= BLOCK_BYTES:
                with suppress(OSError):
                    os.posix_fallocate(ballast.fileno(), path.stat().st_size, step)
                step //= 2
        yield
        path.unlink()

    def _mount(self) -> None:
        subprocess.run(["mount", "-o", "loop,noinit_itable", self._image, self.folder], check=True)

    def _control(self, request: int, flags: int = 0) -> None:
        descriptor = os.open(self.folder, os.O_RDONLY)
        try:
            # On an unmounted folder, the request would reach the real disk.
            if os.fstat(descriptor).st_dev == self._image.stat().st_dev:
                raise RuntimeError(f"{self.folder} is not mounted")
            fcntl.ioctl(descriptor, request, struct.pack("I", flags))
        finally:
            os.close(descriptor)
