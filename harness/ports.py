"""Ports that stay a test's own, also while nothing listens on them.

Each is held by a socket that is bound with `SO_REUSEADDR` and never listens. Linux lets a server
listen beside it, and gives the port to nobody who asks for any free one.
"""

import contextlib
import ctypes
import os
import resource
import socket
from collections.abc import Collection
from pathlib import Path

#: The number of the system call, which is the same on every architecture.
_PIDFD_GETFD = 438

_held_for_good: list[socket.socket] = []


def address_of(bound: socket.socket) -> str:
    return "{}:{}".format(*bound.getsockname())


def reserve(address: str = "127.0.0.1:0") -> socket.socket:
    """Holds a port until the socket is closed. Fails if something listens on it."""
    host, port = address.rsplit(":", 1)
    holder = socket.socket()
    # Without the option, a free port is one that nobody else has reserved.
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, port != "0")
    holder.bind((host, int(port)))
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    return holder


def free_address() -> str:
    """An address for a server to listen on, which is held for as long as this process runs."""
    holder = reserve()
    _held_for_good.append(holder)
    return address_of(holder)


def shared_with(pid: int, addresses: Collection[str]) -> dict[str, socket.socket]:
    """Duplicates the sockets with which a child holds `addresses`, so that they outlast it.

    No new socket can be bound once a server listens. Empty where the system forbids the call.
    """
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    wanted = min(max(soft, 2 * len(addresses)), hard)
    resource.setrlimit(resource.RLIMIT_NOFILE, (wanted, hard))
    shared, syscall = {}, ctypes.CDLL(None).syscall
    with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
        process = os.pidfd_open(pid)
        stack.callback(os.close, process)
        for entry in filter(Path.is_socket, Path(f"/proc/{pid}/fd").iterdir()):
            if (copy := syscall(_PIDFD_GETFD, process, int(entry.name), 0)) < 0:
                continue
            with contextlib.suppress(OSError), socket.socket(fileno=copy) as found:
                if found.family == socket.AF_INET and address_of(found) in addresses:
                    shared[address_of(found)] = found.dup()
    return shared
