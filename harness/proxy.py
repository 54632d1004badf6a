"""A TCP proxy whose connections can be broken."""

import contextlib
import socket
import threading
import time


class Proxy:
    def __init__(self, target: str):
        host, port = target.rsplit(":", 1)
        self._target, self._pairs, self._unaware = (host, int(port)), [], []
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        threading.Thread(target=self._accept, daemon=True).start()

    def cut(self, tells_server: bool = True) -> None:
        """Otherwise only the client notices, as when a NAT forgets a connection."""
        pairs, self._pairs = self._pairs, []
        for near, far in pairs:
            if not tells_server:
                self._unaware.append(far)
            with contextlib.suppress(OSError):
                near.shutdown(socket.SHUT_RDWR)
        # A call that a driver sends before it has noticed would simply fail.
        time.sleep(1)

    def _accept(self) -> None:
        """It goes on while the target is away, so that its port is never a stranger's."""
        while True:
            near = self._listener.accept()[0]
            try:
                ends = near, socket.create_connection(self._target)
            except OSError:
                near.close()
                continue
            self._pairs.append(ends)
            for pair in [ends, ends[::-1]]:
                threading.Thread(target=self._pass_on, args=pair, daemon=True).start()

    def _pass_on(self, source: socket.socket, target: socket.socket) -> None:
        with contextlib.suppress(OSError):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(65536):
                with contextlib.suppress(OSError):
                    target.sendall(data)
        if target not in self._unaware:
            with contextlib.suppress(OSError):
                target.shutdown(socket.SHUT_RDWR)
