"""Network namespaces, which keep made-up networks apart from the machine's own.

A namespace belongs to a thread, and passes to the threads and processes that it starts.
"""

import contextlib
import ctypes
import os
import subprocess
from collections.abc import Iterator

_CLONE_NEWNET = 0x40000000
_OWN = "/proc/thread-self/ns/net"
_libc = ctypes.CDLL(None, use_errno=True)


def run(command: list[str], text: str = "", **options) -> str:
    done = subprocess.run(command, input=text, text=True, capture_output=True, **options)
    if done.returncode:
        raise subprocess.CalledProcessError(done.returncode, [*command, done.stderr])
    return done.stdout


@contextlib.contextmanager
def private() -> Iterator[None]:
    """Moves this thread to an empty network."""
    with open(_OWN) as home:
        if _libc.unshare(_CLONE_NEWNET) != 0:
            raise OSError(ctypes.get_errno(), "cannot make a network namespace")
        try:
            run(["ip", "link", "set", "lo", "up"])
            yield
        finally:
            _libc.setns(home.fileno(), _CLONE_NEWNET)


class Namespace:
    """The one that this thread is in. It lasts until it is closed and has no process left."""

    def __init__(self) -> None:
        self._descriptor = os.open(_OWN, os.O_RDONLY)
        self.path = f"/proc/{os.getpid()}/fd/{self._descriptor}"

    @contextlib.contextmanager
    def entered(self) -> Iterator[None]:
        with open(_OWN) as home:
            if _libc.setns(self._descriptor, _CLONE_NEWNET) != 0:
                raise OSError(ctypes.get_errno(), "cannot enter a network namespace")
            try:
                yield
            finally:
                _libc.setns(home.fileno(), _CLONE_NEWNET)

    def close(self) -> None:
        os.close(self._descriptor)
