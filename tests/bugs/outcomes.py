"""Faults at chosen calls to the catalog, and what is found afterwards."""

import contextlib
import re
import socket
import threading
from collections.abc import Callable
from urllib.parse import urlparse

import psycopg

from harness.cluster import Cluster, Node, wait_until


def rows_or_none(cluster: Cluster, sql: str, node: Node | None = None) -> list | None:
    with contextlib.suppress(psycopg.Error), cluster.connect(node, connect_timeout=5) as session:
        cursor = session.execute(sql)
        return cursor.fetchall() if cursor.description else []
    return None


def recovered(cluster: Cluster, sql: str, node: Node | None = None) -> list:
    """The rows of `sql`, once the operator has done what the documents ask after a failover."""

    def attempt():
        rows_or_none(cluster, "ALTER SYSTEM RECOVER CATALOG", node)
        return rows_or_none(cluster, sql, node)

    return wait_until(attempt, "the recovery")


class Link(contextlib.AbstractContextManager):
    """Stands between one coordinator and PostgreSQL, and can break at a `COMMIT`."""

    def __init__(self, cluster: Cluster, node: Node, statement: bytes):
        self._statement, self._port = statement, urlparse(cluster.catalog).port
        self._listener, self._sockets = socket.create_server(("127.0.0.1", 0)), []
        self._plan, self._up, self.struck = None, threading.Event(), threading.Event()
        self._up.set()
        threading.Thread(target=self._accept, daemon=True).start()
        url = cluster.catalog.replace(f":{self._port}/", f":{self._listener.getsockname()[1]}/")
        node.command[node.command.index("--catalog") + 1] = url
        cluster.restart(node)
        wait_until(lambda: cluster.active_workers(node) == len(cluster.workers), "the workers")

    def strike(self, before: Callable, after: Callable) -> None:
        """Calls these around the next commit that has the statement, whose answer is then lost."""
        self._plan = before, after

    def __exit__(self, *_) -> None:
        self._sockets.append(self._listener)
        self._break_all()
        for it in self._sockets:
            it.close()

    def _accept(self) -> None:
        with contextlib.suppress(OSError):
            while near := self._listener.accept()[0]:
                self._up.wait()
                try:
                    far = socket.create_connection(("127.0.0.1", self._port))
                except OSError:
                    near.close()
                    continue
                self._sockets += [near, far]
                for ends in (near, far), (far, near):
                    threading.Thread(target=self._carry, args=ends, daemon=True).start()

    def _carry(self, source: socket.socket, target: socket.socket) -> None:
        name, is_aimed_at = None, False
        with contextlib.suppress(OSError):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                self._up.wait()
                if prepared := re.search(rb"(s\d+\0)" + self._statement, data):
                    name = prepared[1]
                is_aimed_at |= bool(name) and name in data
                if b"COMMIT\0" in data and is_aimed_at and self._plan:
                    (before, after), self._plan = self._plan, None
                    self._up.clear()
                    before()
                    target.sendall(data)
                    after()
                    self._break_all()
                    self._up.set()
                    self.struck.set()
                    return
                is_aimed_at &= b"COMMIT\0" not in data
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)

    def _break_all(self) -> None:
        for it in self._sockets:
            with contextlib.suppress(OSError):
                it.shutdown(socket.SHUT_RDWR)
