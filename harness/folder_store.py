"""Serves a folder as a bucket, quickly enough to time against, with a delay that can be set.

It knows only what a reader asks: ranges of objects, and listings. It checks no signature, and the
folder must not change. Several processes serve, and send the bytes with `sendfile`.
"""

import bisect
import contextlib
import multiprocessing
import os
import socket
import threading
import time
from pathlib import Path
from urllib.parse import parse_qsl, unquote
from xml.sax.saxutils import escape

_PAGE_KEYS = 1000
_TIME = "Last-Modified: Thu, 01 Jan 2026 00:00:00 GMT"
_PAST_EVERY_KEY = "\U0010ffff"


class FolderStore:
    """The folder is `s3://lake/` for the length of a `with` block."""

    location = "s3://lake"

    def __init__(self, folder: Path, processes: int = 4):
        self._folder = folder
        self._sizes = {
            os.path.relpath(path, folder): os.path.getsize(path)
            for parent, _, names in os.walk(folder)
            for path in (os.path.join(parent, name) for name in names)
        }
        self._keys = sorted(self._sizes)
        self._listener = socket.create_server(("127.0.0.1", 0), backlog=4096)
        self.url = f"http://127.0.0.1:{self._listener.getsockname()[1]}"
        forking = multiprocessing.get_context("fork")
        #: Every request waits this long for its answer.
        self.delay_seconds = forking.Value("d", 0, lock=False)
        #: Every object's ETag. Raising it between queries makes all that was cached useless.
        self.version = forking.Value("q", 1, lock=False)
        self.requests = forking.Value("q", 0)
        self._servers = [forking.Process(target=self._serve, daemon=True) for _ in range(processes)]

    def __enter__(self) -> "FolderStore":
        for server in self._servers:
            server.start()
        return self

    def __exit__(self, *_) -> None:
        for server in self._servers:
            server.kill()
            server.join()
        self._listener.close()

    def _serve(self) -> None:
        while True:
            peer, _ = self._listener.accept()
            peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=self._converse, args=[peer], daemon=True).start()

    def _converse(self, peer: socket.socket) -> None:
        with peer, contextlib.suppress(OSError):
            request = b""
            while received := peer.recv(65536):
                request += received
                if request.endswith(b"\r\n\r\n"):
                    with self.requests.get_lock():
                        self.requests.value += 1
                    if self.delay_seconds.value:
                        time.sleep(self.delay_seconds.value)
                    self._answer(peer, request.decode())
                    request = b""

    def _answer(self, peer: socket.socket, request: str) -> None:
        method, target, _ = request.split(" ", 2)
        path, _, query = target.partition("?")
        key = unquote(path).removeprefix("/lake").removeprefix("/")
        if "list-type=2" in query:
            page = self._page(dict(parse_qsl(query))).encode()
            peer.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%b" % (len(page), page))
            return
        if key not in self._sizes:
            peer.sendall(b"HTTP/1.1 404 Not Found\r\nContent-Length: 0\r\n\r\n")
            return
        start, end, status = 0, self._sizes[key], "200 OK"
        if wanted := request.partition("\r\nrange: bytes=")[2].partition("\r")[0]:
            start, last = map(int, wanted.split("-"))
            status = f"206 Partial Content\r\nContent-Range: bytes {start}-{last}/{end}"
            end = last + 1
        headers = f'ETag: "{self.version.value}"\r\n{_TIME}\r\nContent-Length: {end - start}'
        peer.sendall(f"HTTP/1.1 {status}\r\n{headers}\r\n\r\n".encode())
        with open(f"{self._folder}/{key}", "rb", buffering=0) as file:
            while method == "GET" and start < end:
                start += os.sendfile(peer.fileno(), file.fileno(), start, end - start)

    def _page(self, query: dict[str, str]) -> str:
        prefix, keys, entries = query.get("prefix", ""), self._keys, []
        after = query.get("continuation-token") or query.get("start-after", "")
        at = max(bisect.bisect_right(keys, after), bisect.bisect_left(keys, prefix))
        end = bisect.bisect_left(keys, prefix + _PAST_EVERY_KEY)
        while at < end and len(entries) < _PAGE_KEYS:
            key = keys[at]
            if "delimiter" in query and (slash := key.find("/", len(prefix))) >= 0:
                folder = key[: slash + 1]
                entries.append(
                    f"<CommonPrefixes><Prefix>{escape(folder)}</Prefix></CommonPrefixes>"
                )
                at = bisect.bisect_left(keys, folder + _PAST_EVERY_KEY)
                continue
            entries.append(
                f"<Contents><Key>{escape(key)}</Key><Size>{self._sizes[key]}</Size>"
                f'<ETag>"{self.version.value}"</ETag>'
                "<LastModified>2026-01-01T00:00:00Z</LastModified></Contents>"
            )
            at += 1
        if at < end:
            entries.append(f"<NextContinuationToken>{escape(keys[at - 1])}</NextContinuationToken>")
        return f"<ListBucketResult>{''.join(entries)}</ListBucketResult>"
