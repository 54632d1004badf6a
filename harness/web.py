"""Plain requests to a node's HTTP port."""

import http.client
import json
import ssl
from dataclasses import dataclass


@dataclass
class Reply:
    status: int
    headers: http.client.HTTPMessage
    text: str

    @property
    def json(self):
        return json.loads(self.text)


def ask(address: str, path: str, body=None, tls: ssl.SSLContext | None = None, **headers) -> Reply:
    """A GET, or with a `body` a POST of JSON. In a header's name, `_` stands for `-`."""
    if tls:
        connection = http.client.HTTPSConnection(address, timeout=30, context=tls)
    else:
        connection = http.client.HTTPConnection(address, timeout=30)
    headers = {"Content_Type": "application/json"} | headers
    headers = {name.replace("_", "-"): value for name, value in headers.items()}
    try:
        sent = None if body is None else json.dumps(body)
        connection.request("GET" if body is None else "POST", path, sent, headers)
        response = connection.getresponse()
        return Reply(response.status, response.headers, response.read().decode())
    finally:
        connection.close()


def log_in(address: str, user: str, password: str, tls: ssl.SSLContext | None = None) -> str:
    """The cookie of the console's login."""
    reply = ask(address, "/api/login", {"user": user, "password": password}, tls)
    assert reply.status == 200, reply.text
    return reply.headers["set-cookie"].split(";")[0]
