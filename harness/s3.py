"""An S3 server for tests: `moto`, behind a proxy that can delay, throttle, refuse and cut."""

import contextlib
import http.client
import logging
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import boto3
from moto.server import ThreadedMotoServer

CREDENTIALS = {
    "AWS_ACCESS_KEY_ID": "AKIAPIVOTWELLTESTKEY",
    "AWS_SECRET_ACCESS_KEY": "the-secret-of-the-tests",
    "AWS_SESSION_TOKEN": "the-token-of-the-tests",
}

_HOP_HEADERS = ("connection", "content-length", "transfer-encoding", "expect")


def environment(url: str) -> dict[str, str]:
    """What a node needs to reach the store at `url`."""
    return CREDENTIALS | {"AWS_ENDPOINT_URL": url, "AWS_REGION": "us-east-1"}


@dataclass
class Request:
    method: str
    path: str
    #: The port that it came from.
    port: int = 0

    def is_from(self, pid: int) -> bool:
        """Whether that process holds the connection."""
        lines = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
        sockets = {f"socket:[{it[9]}]" for it in lines if it[1].endswith(f":{self.port:04X}")}
        for descriptor in Path(f"/proc/{pid}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                if str(descriptor.readlink()) in sockets:
                    return True
        return False

    @property
    def is_listing(self) -> bool:
        return "list-type=2" in self.path


#: Names what goes wrong with a request: `slow`, `throttle`, `error`, `deny`, `drop` (no answer),
#: `cut` (half an answer), `lose` (it is carried out, and the answer is lost), or `None`.
Weather = Callable[[Request], str | None]


class Server(ThreadingHTTPServer):
    """Serves on loopback for the length of a `with` block."""

    request_queue_size = 1024

    def __init__(self, handler: type[BaseHTTPRequestHandler]):
        super().__init__(("127.0.0.1", 0), handler)
        self.url = f"http://127.0.0.1:{self.server_port}"

    def __enter__(self):
        threading.Thread(target=self.serve_forever, daemon=True).start()
        return self

    def __exit__(self, *_) -> None:
        self.shutdown()
        self.server_close()

    def handle_error(self, *_) -> None:
        """A client may hang up at any time."""


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def reply(self, status: int, body: bytes, headers=(), length: int | None = None) -> None:
        self.send_response_only(status)
        for name, value in [*headers, ("Content-Length", len(body) if length is None else length)]:
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body if self.command != "HEAD" else b"")

    def log_message(self, *_) -> None:
        pass


class Store(Server):
    """`url` is the proxy's, and `client` goes round it."""

    def __init__(self):
        super().__init__(_Proxy)
        logging.getLogger("werkzeug").setLevel(logging.ERROR)
        self.moto = ThreadedMotoServer("127.0.0.1", 0, verbose=False)
        self.moto.start()
        self.direct_url = "http://{}:{}".format(*self.moto.get_host_and_port())
        keys = {name.lower(): value for name, value in CREDENTIALS.items()}
        self.client = boto3.client("s3", "us-east-1", endpoint_url=self.direct_url, **keys)
        self.weather: Weather = lambda _: None
        self.seen: list[tuple[Request, str | None]] = []

    def __exit__(self, *_) -> None:
        super().__exit__()
        self.moto.stop()

    def upload(self, folder: Path, url: str) -> None:
        """Copies all that is under `folder`."""
        bucket, _, prefix = url.removeprefix("s3://").partition("/")
        self.client.create_bucket(Bucket=bucket)
        for file in filter(Path.is_file, folder.rglob("*")):
            key = f"{prefix}/{file.relative_to(folder)}".lstrip("/")
            self.client.put_object(Bucket=bucket, Key=key, Body=file.read_bytes())

    def objects(self, url: str) -> dict[str, bytes]:
        """All that is under `url`, by the rest of its key."""
        bucket, _, prefix = url.removeprefix("s3://").partition("/")
        listed = self.client.list_objects_v2(Bucket=bucket, Prefix=prefix).get("Contents", [])
        keys = [item["Key"] for item in listed]
        bodies = (self.client.get_object(Bucket=bucket, Key=key)["Body"] for key in keys)
        return {k.removeprefix(prefix): body.read() for k, body in zip(keys, bodies, strict=True)}

    @contextlib.contextmanager
    def under(self, weather: Weather = lambda _: None) -> Iterator[list]:
        """Gives the requests of the block, each with what befell it."""
        self.weather, self.seen = weather, []
        try:
            yield self.seen
        finally:
            self.weather, self.seen = (lambda _: None), []


class _Proxy(Handler):
    server: Store

    def forward(self) -> None:
        request = Request(self.command, self.path, self.client_address[1])
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        fault = self.server.weather(request)
        self.server.seen.append((request, fault))
        self.close_connection = fault in ("drop", "cut", "lose")
        if fault == "slow":
            time.sleep(0.3)
        if fault in ("throttle", "error", "deny"):
            self._refuse(fault)
        elif fault != "drop":
            self._relay(body, fault)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward

    def _relay(self, body: bytes, fault: str | None) -> None:
        address = self.server.moto.get_host_and_port()
        with contextlib.closing(http.client.HTTPConnection(*address)) as moto:
            moto.request(self.command, self.path, body, dict(self.headers))
            answer = moto.getresponse()
            content = answer.read()
        headers = [(k, v) for k, v in answer.getheaders() if k.lower() not in _HOP_HEADERS]
        length = int(answer.getheader("Content-Length", len(content)))
        if fault != "lose":
            sent = content[: len(content) // 2] if fault == "cut" else content
            self.reply(answer.status, sent, headers, length)

    def _refuse(self, fault: str) -> None:
        """S3 repeats a request's key and token when it denies it."""
        status, code = {
            "throttle": (503, "SlowDown"),
            "error": (500, "InternalError"),
            "deny": (403, "SignatureDoesNotMatch"),
        }[fault]
        echo = f"<CanonicalRequest>{self.headers}</CanonicalRequest>"
        self.reply(status, f"<Error><Code>{code}</Code>{echo}</Error>".encode())
