"""A disk that can lose power: ext4 in a file, in a mount namespace of the caller's own. It needs root."""

import fcntl
import os
import struct
import subprocess
import time
from pathlib import Path

# As xfstests cuts power: the file system stops at once, and writes neither its journal nor what the kernel has cached.
EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2
LOOP_MAJOR = 7
SIZE = "512M"
UNMOUNT_PATIENCE_S = 10


class Disk:
    def __init__(self, folder: Path) -> None:
        """Takes the place of the folder, with a copy of its files."""
        self.folder, self.image, self.canary = folder, folder.with_suffix(".ext4"), folder / "never-synced"
        subprocess.run(["mkfs.ext4", "-q", "-d", folder, self.image, SIZE], check=True, stdout=subprocess.DEVNULL)
        self.mount()

    def mount(self) -> None:
        subprocess.run(["mount", "-o", "loop", self.image, self.folder], check=True)

    def cut_power(self) -> None:
        with self.canary.open("wb", buffering=0) as canary:
            # The same call would stop the machine's own disk.
            if not self.folder.is_mount() or os.major(os.fstat(canary.fileno()).st_dev) != LOOP_MAJOR:
                raise OSError(f"{self.folder} is not on a disk of its own")
            canary.write(b"lost")
            fcntl.ioctl(canary, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))

    def restore_power(self) -> None:
        """Once the processes that used it are dead. Whoever is reading one's /proc keeps its mapped files open."""
        end = time.monotonic() + UNMOUNT_PATIENCE_S
        while subprocess.run(["umount", self.folder], check=time.monotonic() > end).returncode:
            time.sleep(0.05)
        self.mount()
        if self.canary.exists() and self.canary.read_bytes() == b"lost":
            raise OSError(f"{self.folder} kept a write that was never synced")
        self.canary.unlink(missing_ok=True)
