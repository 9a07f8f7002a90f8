"""A file system in an image file, which can forget what wasn't synced as a machine's disk does."""

import fcntl
import os
import struct
import subprocess
import time
from pathlib import Path

from network import tool

_BYTES = 8 << 30
_LOOP_MAJOR = 7
# EXT4_IOC_SHUTDOWN, with EXT4_GOING_FLAGS_NOLOGFLUSH.
_SHUT_DOWN, _WITHOUT_FLUSHING = 0x8004587D, 2
_BUSY_SECONDS_MAX = 30


class Disk:
    """Needs a mount namespace, whose end unmounts it."""

    def __init__(self, path: Path) -> None:
        self.path, self._image = path, path.with_suffix(".img")
        path.mkdir(parents=True)
        self._format()

    def lose_unsynced_writes(self) -> None:
        """Nothing that is written from now on is kept either, until `recover` or `replace`."""
        descriptor = os.open(self.path, os.O_RDONLY)
        try:
            device = os.fstat(descriptor).st_dev
            # On the wrong file system, this call would take the whole machine down.
            if os.major(device) != _LOOP_MAJOR or device == self._image.stat().st_dev:
                raise RuntimeError(f"{self.path} isn't the mounted image")
            fcntl.ioctl(descriptor, _SHUT_DOWN, struct.pack("I", _WITHOUT_FLUSHING))
        finally:
            os.close(descriptor)

    def recover(self) -> None:
        self._unmount()
        self._mount()

    def replace(self) -> None:
        self._unmount()
        self._image.unlink()
        self._format()

    def _format(self) -> None:
        with self._image.open("wb") as image:
            image.truncate(_BYTES)
        tool("mkfs.ext4", "-q", "-E", "lazy_journal_init=1", str(self._image))
        self._mount()

    def _mount(self) -> None:
        # Left to itself, ext4 would commit every 5 s, and would sync a file that is renamed over another.
        tool("mount", "-o", "loop,noinit_itable,commit=60,noauto_da_alloc", str(self._image), str(self.path))

    def _unmount(self) -> None:
        """Killed processes may take a moment to let go of their files."""
        until = time.monotonic() + _BUSY_SECONDS_MAX
        while subprocess.run(["umount", self.path], capture_output=True, check=time.monotonic() > until).returncode:
            time.sleep(0.05)
