"""A loss of power on one machine: a folder is a file system of its own, which is stopped dead.

ext4 can be told to drop its journal and all dirty pages, as if its disk had been pulled out. What
was synced is there at the next mount. One sync commits the whole journal, so a folder that a node
forgot to sync can be saved by its next sync of a file. A file's bytes cannot.
"""

import contextlib
import ctypes
import fcntl
import os
import struct
import subprocess
from collections.abc import Iterator
from pathlib import Path

from harness.cluster import wait_until
from harness.namespaces import run

_CLONE_NEWNS = 0x20000
_EXT4_IOC_SHUTDOWN, _WITHOUT_FLUSHING_THE_JOURNAL = 0x8004587D, 2
#: The least that ext4 does unasked.
_OPTIONS = "loop,commit=600,data=writeback,noauto_da_alloc"


def hide_mounts() -> None:
    """Only this thread and what it starts see its later mounts, and they end with the last."""
    if ctypes.CDLL(None, use_errno=True).unshare(_CLONE_NEWNS) != 0:
        raise OSError(ctypes.get_errno(), "cannot make a mount namespace")
    run(["mount", "--make-rprivate", "/"])


class Disk:
    def __init__(self, folder: Path, image: Path):
        self.folder, self._image = folder, image

    def mount(self) -> None:
        run(["mount", "-o", _OPTIONS, self._image, self.folder])

    def unmount(self) -> None:
        """A killed node's children hold its files for a moment longer."""
        umount = ["umount", self.folder]
        wait_until(lambda: not subprocess.run(umount, capture_output=True).returncode, "umount")

    def lose_power(self) -> bool:
        """Its node must be dead. Says whether a write that was not synced is indeed gone."""
        canary = self.folder / "canary"
        canary.write_text("not synced")
        descriptor = os.open(self.folder, os.O_RDONLY)
        fcntl.ioctl(descriptor, _EXT4_IOC_SHUTDOWN, struct.pack("I", _WITHOUT_FLUSHING_THE_JOURNAL))
        os.close(descriptor)
        self.unmount()
        self.mount()
        is_gone = not canary.exists() or canary.read_bytes() != b"not synced"
        canary.unlink(missing_ok=True)
        return is_gone


@contextlib.contextmanager
def disk_at(folder: Path, images: Path, mib: int = 3072) -> Iterator[Disk]:
    """Makes `folder`, on an empty file system whose image is in the folder `images`."""
    image = images / f"{folder.name}.img"
    for it in (folder, images):
        it.mkdir(parents=True, exist_ok=True)
    run(["mkfs.ext4", "-q", "-m", "0", image, f"{mib}M"])
    disk = Disk(folder, image)
    disk.mount()
    try:
        (folder / "lost+found").rmdir()
        yield disk
    finally:
        disk.unmount()
        image.unlink()
