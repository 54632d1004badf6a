"""One machine's end of a network in user space, which costs processor time as rented ones do.

    python tunnel.py FOLDER NUMBER

gives its network namespace the address 198.19.0.NUMBER, and reaches the other ends through
sockets in FOLDER. It needs root.
"""

import contextlib
import fcntl
import hashlib
import os
import socket
import struct
import subprocess
import sys
import threading

_TUNSETIFF, _PLAIN_TUN = 0x400454CA, 0x1001
_MTU = 60_000
_LAST_BYTE_OF_THE_DESTINATION = 19
#: Digests of each packet, at each end. Plain TCP then takes about 13 ns of a core for a byte.
_DIGESTS = 3


def _pay_for(packet: bytes) -> bytes:
    for _ in range(_DIGESTS):
        hashlib.md5(packet)
    return packet


def main(folder: str, number: str) -> None:
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, _TUNSETIFF, struct.pack("16sH", b"tunnel", _PLAIN_TUN))
    commands = f"address add 198.19.0.{number}/24 dev tunnel\nlink set tunnel mtu {_MTU} up\n"
    subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)
    arriving, leaving = (socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) for _ in range(2))
    leaving.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4 << 20)
    with contextlib.suppress(FileNotFoundError):
        os.unlink(f"{folder}/{number}")
    arriving.bind(f"{folder}/{number}")

    def receive() -> None:
        while True:
            os.write(device, _pay_for(arriving.recv(_MTU)))

    threading.Thread(target=receive, daemon=True).start()
    print("ready", flush=True)
    while packet := _pay_for(os.read(device, _MTU)):
        with contextlib.suppress(OSError):
            leaving.sendto(packet, f"{folder}/{packet[_LAST_BYTE_OF_THE_DESTINATION]}")


if __name__ == "__main__":
    main(*sys.argv[1:])
